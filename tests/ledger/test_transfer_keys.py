"""A transfer's idempotency key is unique in the market."""

import asyncio

import pytest

from lattice_exchange.ledger.account_rules import TransferFunds
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.migrations.store import transfer_spellings
from lattice_exchange.migrations.store.runner import migrate_store
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.config import SqliteConfig

pytestmark = pytest.mark.anyio

REFERENCE = "Stra\u00dfe caf\u00e9-7310"
OTHER_SPELLINGS = [
    f"{REFERENCE} ",
    f" {REFERENCE}",
    f"{REFERENCE}\n",
    f"{REFERENCE}\u200b",
    f"{REFERENCE}\ufe0f",
    *(REFERENCE.replace(" ", spacing) for spacing in ("", "  ", "\u00a0")),
    REFERENCE.upper(),
    REFERENCE.replace("\u00e9", "e\u0301"),
    REFERENCE.replace("7", "\uff17"),
]


@pytest.fixture
def store_config(tmp_path):
    return SqliteConfig(str(tmp_path / "store.sqlite3"))


async def test_one_key_on_two_nodes_credits_one_of_two_parties(store, other_store):
    outcomes = await asyncio.gather(
        Ledger(store).record_deposit("buyer:a", 5, idempotency_key="wire"),
        Ledger(other_store).record_deposit("buyer:b", 5, idempotency_key="wire"),
        return_exceptions=True,
    )

    codes = [outcome.code for outcome in outcomes if isinstance(outcome, LatticeError)]
    assert codes == ["idempotency_conflict"]
    assert (await Ledger(store).get_head()).deposited_cents == 5


@pytest.mark.parametrize("spelling", OTHER_SPELLINGS, ids=ascii)
async def test_another_spelling_of_a_key_moves_no_funds(store, spelling):
    ledger = Ledger(store)
    await ledger.record_deposit("buyer:a", 5, idempotency_key=REFERENCE)

    for record_transfer, account_id in [
        (ledger.record_deposit, "buyer:a"),
        (ledger.record_deposit, "buyer:b"),
        (ledger.record_withdrawal, "buyer:a"),
    ]:
        with pytest.raises(LatticeError, match=f"already used as '{REFERENCE}'|printable"):
            await record_transfer(account_id, 5, idempotency_key=spelling)

    assert (await ledger.get_head()).journal_sequence == 1


async def test_keys_that_differ_visibly_are_distinct(store):
    ledger = Ledger(store)

    for key in ("wire-1/23", "wire-12/3", "wire_1/23", "wire-01/23", "w\u00edre-1/23"):
        await ledger.record_deposit("buyer:a", 1, idempotency_key=key)

    assert (await ledger.get_account("buyer:a")).available_cents == 5


async def test_key_that_an_earlier_release_repeated_verifies_and_stays_used(store, monkeypatch):
    async def record_deposit(account_id, key):
        return await Ledger(store).record_deposit(account_id, 5, idempotency_key=key)

    def store_owner(command, state):
        if command.account_id == "buyer:a":  # Only release 0.3.0 stored an owner.
            state.put_row(f"ledger/transfer-owner/{command.idempotency_key}", command.account_id)

    requests = [("buyer:a", "wire/1"), ("buyer:a", "Wire/1 "), ("buyer:b", "wire/1")]
    requests.append(("buyer:b", "WIRE/2"))
    with monkeypatch.context() as patch:
        patch.setattr(TransferFunds, "_claim_key", store_owner)
        transfers = [await record_deposit(*request) for request in requests]
    monkeypatch.setattr(transfer_spellings, "_BATCH_KEY_COUNT", 3)

    await migrate_store(store)

    assert [await record_deposit(*request) for request in requests] == transfers
    for request in [("buyer:c", "wire/1"), ("buyer:a", " WIRE/1"), ("buyer:b", "wire/2")]:
        with pytest.raises(LatticeError, match="idempotency_conflict"):
            await record_deposit(*request)
    assert not (await verify_store(store)).problems
    assert not await store.scan_documents("ledger/transfer-owner/")
