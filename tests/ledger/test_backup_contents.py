"""A backup has all confirmed data, and a store serves nothing until its restore ends."""

import asyncio
import time

import msgspec
import pytest

from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.journal_replay import verify_documents
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import PaymentLine
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import restore_backup, write_backup

pytestmark = pytest.mark.anyio

DEPOSIT_CENTS, PRICE_CENTS, REFUND_CENTS = 5_000_000, 3_000_000, 1_000_000


@pytest.fixture
async def stores(tmp_path):
    opened_stores = [await SqliteStore.open(tmp_path / f"{index}.sqlite3") for index in range(2)]
    yield opened_stores
    await asyncio.gather(*(store.close() for store in opened_stores))


async def record_purchase(store):
    ledger = Ledger(store)
    await ledger.record_deposit("buyer:b", DEPOSIT_CENTS, idempotency_key="wire")
    await ledger.publish_commitment("s", "commitment-1")
    payment = await ledger.hold_payment(
        buyer_id="b",
        idempotency_key="order",
        quote_id="quote-1",
        quote_expires_at=time.time() + 3600,
        amount_cents=PRICE_CENTS,
        lines=[PaymentLine("s", "commitment-1", PRICE_CENTS)],
    )
    await ledger.settle_payment(payment.payment_id, ["commitment-1"])
    await ledger.release_credits(payment.payment_id, {"s": REFUND_CENTS})


async def fail_write(*_):
    raise StoreError(ErrorCode.OUTCOME_UNKNOWN, "injected")


@pytest.mark.parametrize(
    ("prefix", "value", "wrong_value"),
    [
        ("ledger/statement/buyer", DEPOSIT_CENTS, DEPOSIT_CENTS + 1),
        ("ledger/statement/seller", None, None),
        ("ledger/history/", None, None),
        ("ledger/buyer-history/", None, None),
        ("ledger/idempotency/transfer", DEPOSIT_CENTS, DEPOSIT_CENTS + 1),
        ("ledger/idempotency/transfer", None, None),
        ("ledger/idempotency/buyer", "quote-1", "quote-3"),
        ("ledger/payment/", "quote-1", "quote-3"),
        ("ledger/payment/", "commitment-1", "commitment-3"),
        ("ledger/payment/", REFUND_CENTS, REFUND_CENTS + 1),
    ],
)
async def test_verification_finds_a_changed_or_deleted_row(stores, prefix, value, wrong_value):
    await record_purchase(stores[0])

    def iterate_damaged_documents(documents):
        for document in documents:
            if not document.key.startswith(prefix):
                yield document
            elif value is not None:
                damaged = document.value.replace(*map(msgspec.msgpack.encode, (value, wrong_value)))
                yield msgspec.structs.replace(document, value=damaged)

    assert not (await verify_store(stores[0])).problems
    assert verify_documents(iterate_damaged_documents(await stores[0].scan_documents(""))).problems


async def test_partly_restored_store_authenticates_and_admits_nobody(stores, tmp_path, monkeypatch):
    admission = await Directory(stores[0], "").admit_party(AdmissionRequest("b", "buyer"))
    await write_backup(stores[0], tmp_path / "backup")
    monkeypatch.setattr(stores[1], "import_documents", fail_write)
    with pytest.raises(StoreError):
        await restore_backup(stores[1], tmp_path / "backup")
    directory = Directory(stores[1], hash_secret("operator-key"))

    with pytest.raises(LatticeError, match="incomplete restore"):
        await directory.admit_party(AdmissionRequest("acme", "buyer"))
    for api_key in (admission.api_key, "operator-key"):
        with pytest.raises(LatticeError, match="incomplete restore"):
            await directory.authenticate_key(api_key)


async def test_backup_writes_through_a_symbolic_link(stores, tmp_path):
    (link := tmp_path / "latest").symlink_to(tmp_path / "backup")

    await write_backup(stores[0], link)

    assert link.is_symlink()
    assert (tmp_path / "backup").exists()
