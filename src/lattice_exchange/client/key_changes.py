"""The operator's side of a rotation and of a revocation, where the root key signs."""

import re
from pathlib import Path

from lattice_exchange.client.errors import InputError, classify_errors
from lattice_exchange.client.network.transport import Transport
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_signing import KeyActivation, NodeKey, RootStatement
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRevocation
from lattice_exchange.protocol.signatures import DocumentSigner, compute_key_id, load_signer


def load_root_signer(root_key_file: Path, public_key: bytes) -> DocumentSigner:
    """Read `root_key_file`, which must hold the private key of `public_key`."""
    try:
        with classify_errors():
            root_signer = load_signer(root_key_file)
    except OSError as error:
        raise InputError(ErrorCode.INVALID_FILE, f"{root_key_file}: {error.strerror}") from None
    if root_signer.public_key != public_key:
        raise InputError(
            ErrorCode.INVALID_FILE,
            f"{root_key_file} holds key {root_signer.key_id}, but the market's root key is "
            f"{compute_key_id(public_key)}",
        )
    return root_signer


def rotate_key(transport: Transport, node_id: str, root_signer: DocumentSigner) -> NodeKey:
    """Certify and activate the candidate key of `node_id`, which `transport` alone reaches."""
    candidate = transport.call_route(api_routes.GET_CANDIDATE_KEY)
    if candidate.node_id != node_id:
        message = f"the api_url of {node_id=} reaches {candidate.node_id!r}"
        raise InputError(ErrorCode.INVALID_REQUEST, message)
    certificate = root_signer.certify_key(node_id, candidate.public_key)
    return transport.call_route(api_routes.ACTIVATE_NODE_KEY, KeyActivation(certificate))


def require_unused_key(keys: list[NodeKey], key_id: str) -> None:
    """Refuse a `key_id` that is mistyped, or that a node signs with."""
    if (key := next((key for key in keys if key.key_id == key_id), None)) is None:
        problem = "is not in `lattice operator node-keys`; `force` revokes it regardless"
    elif key.status == "active":
        problem = f"is in use by {key.node_id}; rotate it first, or `force` that node to stop"
    else:
        return
    raise InputError(ErrorCode.INVALID_REQUEST, f"{key_id=} {problem}")


def revoke_key(transport: Transport, key_id: str, root_signer: DocumentSigner) -> list[NodeKey]:
    """Revoke `key_id`, and only then list the documents, so that none that it signed is missed."""
    if not re.fullmatch(r"[0-9a-f]{16}", key_id):
        message = f"key_id must be 16 lowercase hexadecimal digits, got {key_id!r}"
        raise InputError(ErrorCode.INVALID_REQUEST, message)
    revocation = root_signer.sign_document(KeyRevocation(key_id))
    transport.call_route(api_routes.REVOKE_NODE_KEY, RootStatement(revocation))
    keys = transport.iterate_items(api_routes.LIST_NODE_KEYS)
    revoked_key_ids = [key.key_id for key in keys if key.status == "revoked"]
    # Sorting hides the order of the payments.
    digests = b"".join(sorted(transport.iterate_items(api_routes.LIST_DOCUMENT_DIGESTS)))
    statement = RootStatement(
        root_signer.sign_document(AcceptedDocuments(revoked_key_ids, digests))
    )
    return transport.call_route(api_routes.PUBLISH_ACCEPTED_DOCUMENTS, statement).items
