"""A former key verifies the node's own documents, and another's only if the root lists them."""

import asyncio
from dataclasses import replace

import msgspec
import pytest

from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.signing.key_files import REPLACED_KEYS_NAME, KeyFiles
from lattice_exchange.exchange.signing.ring_store import RingStore
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.migrations.node_copies.receipt_copies import (
    read_receipt_copies,
)
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRevocation, KeyRing
from lattice_exchange.protocol.signatures import hash_payload
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.config import SqliteConfig


def provision_key(directory):
    keys = MarketKeys.load_or_create(directory / "keys")
    keys.issue_signing_key(key_file := directory / "node" / "signing.key", "node")
    return keys, KeyFiles(key_file, keys.root_signer.public_key)


def sign_receipt(signer, payment_id):
    fields = dict.fromkeys(["payment_id", "quote_id", "buyer_id", "journal_hash"], payment_id)
    fields |= {"amount_cents": 0, "lines": [], "journal_sequence": 2, "replica_count": 1}
    return signer.sign_document(Receipt(**fields, status="settled"))


@pytest.mark.parametrize("deleted_pattern", [REPLACED_KEYS_NAME, "key-ring-*.json"])
def test_node_reads_its_receipt_copies_after_two_root_replacements(tmp_path, deleted_pattern):
    keys, files = provision_key(tmp_path)
    foreign_signer = provision_key(tmp_path / "other")[1].load_signer()
    for payment_id, signer in [("own", files.load_signer()), ("foreign", foreign_signer)]:
        (tmp_path / f"{payment_id}.json").write_bytes(
            msgspec.json.encode(sign_receipt(signer, payment_id))
        )
    for _ in range(2):
        keys.replace_root_key()
        keys, files = provision_key(tmp_path)
    for path in (tmp_path / "node").glob(deleted_pattern):
        path.unlink()

    receipts, paths = read_receipt_copies(tmp_path, DocumentVerifier.read_files(files))

    assert [receipt.payment_id for receipt in receipts] == ["own"]
    assert [path.stem for path in paths] == ["foreign"]


def test_former_key_of_an_untrusted_document_needs_a_list_of_the_current_root(tmp_path):
    old_keys, old_files = provision_key(tmp_path)
    receipts = [sign_receipt(old_files.load_signer(), name) for name in "abcd"]
    root_signer = old_keys.replace_root_key()
    list_signers = [root_signer, root_signer, old_keys.root_signer]
    accepted_lists = tuple(
        signer.sign_document(AcceptedDocuments([], hash_payload(Receipt, receipt.payload)))
        for signer, receipt in zip(list_signers, receipts, strict=False)
    )
    verifier = DocumentVerifier.read_files(provision_key(tmp_path)[1])

    verifier = replace(verifier, accepted_lists=accepted_lists)

    assert [verifier.is_valid(x, Receipt) for x in receipts] == [True, True, False, False]


def test_import_accepts_a_receipt_that_only_the_saved_ring_lists(tmp_path):
    keys, files = provision_key(tmp_path)
    receipts = [sign_receipt(files.load_signer(), name) for name in ("stored", "saved", "forged")]
    sign_document, key_id = keys.root_signer.sign_document, receipts[0].key_id
    stored_list, saved_list = (
        sign_document(AcceptedDocuments([key_id], hash_payload(Receipt, receipt.payload)))
        for receipt in receipts[:2]
    )
    saved_ring = KeyRing({}, {key_id: sign_document(KeyRevocation(key_id))}, saved_list)

    async def load_verifier():
        async with connect_store(SqliteConfig(str(tmp_path / "store")), may_create=True) as store:
            await RingStore(store, files.root_public_key).put_accepted_documents(stored_list)
            return await DocumentVerifier.load_keys(store, files, saved_ring)

    verifier = asyncio.run(load_verifier())

    assert [verifier.is_valid(x, Receipt) for x in receipts] == [True, True, False]
