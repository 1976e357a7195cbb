"""Handlers for the key ring. Each change needs a signature of the offline root key."""

from functools import partial

from msgspec.structs import replace

from lattice_exchange.exchange.http.endpoints import (
    ApiCall,
    Cursor,
    PageSize,
    Upload,
    implement_route,
)
from lattice_exchange.exchange.paging import slice_page
from lattice_exchange.exchange.parties.directory import build_action_put
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_signing import (
    CandidateKey,
    KeyActivation,
    NodeKey,
    RootStatement,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRevocation, KeyRing
from lattice_exchange.protocol.signatures import verify_root_document


@implement_route(api_routes.GET_KEY_RING)
async def get_key_ring(call: ApiCall) -> KeyRing:
    """Return the nodes' keys, the revocations, and the documents that outlast those."""
    signer = call.services.signer
    await signer.refresh_ring()
    key_ring = signer.key_ring
    accepted_documents = await signer.ring_store.find_accepted_documents(key_ring)
    if key_ring.revocations and accepted_documents is None:
        raise LatticeError(
            ErrorCode.UNAVAILABLE,
            "a revocation is incomplete; if this lasts, the operator must repeat "
            "`lattice operator revoke-key`",
        )
    endorsements = await signer.ring_store.read_endorsements() if key_ring.revocations else {}
    return replace(key_ring, accepted_documents=accepted_documents, endorsements=endorsements)


@implement_route(api_routes.LIST_NODE_KEYS)
async def list_node_keys(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 1_000
) -> Page[NodeKey]:
    """List every key that a node has signed with or that is revoked, by node ID and key ID."""
    return slice_page((await _list_node_keys(call)).items, _format_key_cursor, cursor, limit)


@implement_route(api_routes.GET_CANDIDATE_KEY)
async def get_candidate_key(call: ApiCall) -> CandidateKey:
    """Return the key that this node has generated for its next rotation."""
    return CandidateKey(call.services.config.node_id, call.services.signer.get_candidate_key())


@implement_route(api_routes.ACTIVATE_NODE_KEY)
async def activate_node_key(call: ApiCall, data: KeyActivation) -> NodeKey:
    """Make this node sign with its candidate key, and destroy its previous key."""
    services, key_id = call.services, data.certificate.key_id
    node_id = services.config.node_id
    action = build_action_put(
        services.clock(), "rotate_key", node_id, call.identity.key_name, key_id=key_id
    )
    await call.caller.commit_write(
        partial(services.signer.activate_key, data.certificate, [action])
    )
    await services.nodes.publish_heartbeat()
    return NodeKey(key_id, node_id, "active")


@implement_route(api_routes.REVOKE_NODE_KEY)
async def revoke_node_key(call: ApiCall, data: RootStatement) -> NodeKey:
    """Refuse a key on every node at once. Then publish the accepted documents."""
    signer = call.services.signer
    key_id = verify_root_document(data.signed, KeyRevocation, signer.public_key).key_id
    action = build_action_put(call.services.clock(), "revoke_key", key_id, call.identity.key_name)
    revocation = KeyRing({}, {key_id: data.signed})
    await call.caller.commit_write(partial(signer.extend_ring, revocation, [action]))
    certificate = signer.key_ring.certificates.get(key_id)
    return NodeKey(key_id, certificate.node_id if certificate else None, "revoked")


@implement_route(api_routes.LIST_DOCUMENT_DIGESTS)
async def list_document_digests(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[bytes]:
    """List the digests of the signed documents of `limit` payments, for `AcceptedDocuments`."""
    return await call.services.issued_documents.list_digests(cursor, limit)


@implement_route(api_routes.PUBLISH_ACCEPTED_DOCUMENTS)
async def publish_accepted_documents(call: ApiCall, data: Upload[RootStatement]) -> Page[NodeKey]:
    """Complete the revocations with the list of the documents that stay valid."""
    signer = call.services.signer
    accepted = verify_root_document(data.signed, AcceptedDocuments, signer.public_key)
    await signer.refresh_ring()
    if key_ids := signer.key_ring.revocations.keys() - set(accepted.revoked_key_ids):
        message = f"the list predates the revocation of key {min(key_ids)}; repeat the command"
        raise LatticeError(ErrorCode.VERSION_CONFLICT, message)
    await call.caller.commit_write(partial(signer.ring_store.put_accepted_documents, data.signed))
    return await _list_node_keys(call)


async def _list_node_keys(call: ApiCall) -> Page[NodeKey]:
    await call.services.signer.refresh_ring()
    key_ring = call.services.signer.key_ring
    keys = {
        x.key_id: NodeKey(x.key_id, x.node_id, "retired") for x in key_ring.certificates.values()
    }
    # A node that has not run since the root key was replaced still has its last heartbeat.
    has_former_root = bool(call.services.signer.verifier.former_root_keys)
    for node in await call.services.nodes.read_current_statuses():
        if node.key_id is not None and (node.key_id in keys or not has_former_root):
            keys[node.key_id] = NodeKey(node.key_id, node.node_id, "active")
    for key_id in key_ring.revocations:
        keys[key_id] = NodeKey(key_id, keys[key_id].node_id if key_id in keys else None, "revoked")
    return Page(sorted(keys.values(), key=_format_key_cursor), None)


def _format_key_cursor(key: NodeKey) -> str:
    return f"{key.node_id or ''}!{key.key_id}"


ENDPOINTS = [
    get_key_ring,
    list_node_keys,
    get_candidate_key,
    activate_node_key,
    revoke_node_key,
    list_document_digests,
    publish_accepted_documents,
]
