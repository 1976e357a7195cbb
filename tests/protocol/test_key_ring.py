"""A node's key signs under the root, and after its revocation only for listed documents."""

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lattice_exchange.client import verify_provenance, verify_quote, verify_receipt
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.key_ring import (
    AcceptedDocuments,
    Endorsement,
    KeyRevocation,
    KeyRing,
    read_key_ring,
    verify_unrevoked,
)
from lattice_exchange.protocol.signatures import DocumentSigner, hash_payload, verify_root_document


class Offer(msgspec.Struct):
    issued_at: float


def create_node_signer(issuer):
    private_key = Ed25519PrivateKey.generate()
    certificate = issuer.certify_key("node", private_key.public_key().public_bytes_raw())
    return DocumentSigner(private_key, certificate)


def build_ring(*documents, list_signer=None):
    digests = b"".join(hash_payload(Offer, document.payload) for document in documents)
    return KeyRing(
        {signer.key_id: signer.certificate for signer in (STOLEN, VALID)},
        {STOLEN.key_id: ROOT.sign_document(KeyRevocation(STOLEN.key_id))},
        (list_signer or ROOT).sign_document(AcceptedDocuments([STOLEN.key_id], digests)),
    )


def build_endorsing_ring(endorser, endorsed, indexed):
    digest, index_digest = (hash_payload(Offer, x.payload) for x in (endorsed, indexed))
    endorsements = {index_digest.hex(): endorser.sign_document(Endorsement(digest))}
    return replace(build_ring(), endorsements=endorsements)


ROOT = DocumentSigner(Ed25519PrivateKey.generate())
STOLEN, VALID = create_node_signer(ROOT), create_node_signer(ROOT)
EARLIER, BACKDATED = STOLEN.sign_document(Offer(100.0)), STOLEN.sign_document(Offer(1.0))


@pytest.mark.parametrize(
    ("signed", "key_ring"),
    [
        (EARLIER, None),
        (EARLIER, build_endorsing_ring(VALID, EARLIER, EARLIER)),
        (EARLIER, build_ring(EARLIER)),
        (VALID.sign_document(Offer(100.0)), build_ring()),
        (replace(VALID.sign_document(Offer(100.0)), certificate=None), build_ring()),
        (ROOT.sign_document(Offer(100.0)), build_ring()),
    ],
)
def test_valid_document_is_accepted(signed, key_ring):
    assert verify_unrevoked(signed, Offer, ROOT.public_key, key_ring) == Offer(100.0)


@pytest.mark.parametrize(
    ("signed", "key_ring"),
    [
        (BACKDATED, build_ring(EARLIER)),
        (BACKDATED, build_endorsing_ring(STOLEN, BACKDATED, BACKDATED)),
        (BACKDATED, build_endorsing_ring(VALID, EARLIER, BACKDATED)),
        (replace(BACKDATED, key_id=VALID.key_id), build_ring(EARLIER)),
        (replace(BACKDATED, certificate=None), build_ring(EARLIER)),
        (replace(BACKDATED, key_id=VALID.key_id, certificate=VALID.certificate), build_ring()),
        (replace(BACKDATED, payload="\ud800"), build_ring(EARLIER)),
        (BACKDATED, build_ring(BACKDATED, list_signer=VALID)),
        (EARLIER, replace(build_ring(), accepted_documents=None)),
        (create_node_signer(STOLEN).sign_document(Offer(1.0)), None),
        (create_node_signer(VALID).sign_document(Offer(1.0)), build_ring()),
    ],
)
def test_forged_document_is_refused(signed, key_ring):
    with pytest.raises(LatticeError) as raised:
        verify_unrevoked(signed, Offer, ROOT.public_key, key_ring)
    assert raised.value.code is ErrorCode.INVALID_SIGNATURE


def test_node_key_cannot_revoke():
    revocation = STOLEN.sign_document(KeyRevocation(VALID.key_id))

    with pytest.raises(LatticeError, match="not signed by key"):
        verify_root_document(revocation, KeyRevocation, ROOT.public_key)


def test_saved_ring_is_read_and_another_file_is_refused(tmp_path):
    path, key_ring = tmp_path / "ring.json", build_ring(EARLIER)
    path.write_text(msgspec.json.encode(key_ring).decode(), encoding="utf-16")
    assert read_key_ring(path) == key_ring

    path.write_bytes(msgspec.json.encode(EARLIER))
    with pytest.raises(LatticeError, match="is no key ring"):
        read_key_ring(path)


def test_revoked_key_is_not_accepted_by_default():
    fields = dict.fromkeys(["payment_id", "quote_id", "buyer_id", "journal_hash"], "forged")
    fields |= {"amount_cents": 0, "lines": [], "journal_sequence": 2, "replica_count": 1}
    forged = STOLEN.sign_document(Receipt(**fields, status="settled"))

    for verify in (verify_receipt, verify_quote, verify_provenance):
        with pytest.raises(TypeError, match="key_ring"):
            verify(forged, ROOT.public_key)
