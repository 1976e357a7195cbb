"""HTTP wire types for the rotation and revocation of signing keys."""

from typing import Literal

import msgspec

from lattice_exchange.protocol.api import RequestBody
from lattice_exchange.protocol.signatures import KeyCertificate, SignedDocument


class NodeKey(msgspec.Struct, frozen=True):
    """A signing key. What a `retired` one has signed stays valid until it is `revoked`."""

    key_id: str
    node_id: str | None
    status: Literal["active", "retired", "revoked"]


class CandidateKey(msgspec.Struct, frozen=True):
    """The raw public key that a node will sign with once the root key has certified it."""

    node_id: str
    public_key: bytes


class KeyActivation(RequestBody, frozen=True):
    """The root key's certificate for a `CandidateKey`."""

    certificate: KeyCertificate


class RootStatement(RequestBody, frozen=True):
    """A `KeyRevocation` or `AcceptedDocuments` that the root key has signed."""

    signed: SignedDocument
