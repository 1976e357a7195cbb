"""A transfer's idempotency key is unique in the market."""

import asyncio

import pytest

from lattice_exchange.ledger.account_rules import TransferFunds
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.verification import verify_store
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.config import SqliteConfig

pytestmark = pytest.mark.anyio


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


async def test_key_that_an_earlier_release_repeated_verifies_and_stays_used(store, monkeypatch):
    async def record_deposit(account_id):
        return await Ledger(store).record_deposit(account_id, 5, idempotency_key="wire/1")

    with monkeypatch.context() as patch:
        patch.setattr(TransferFunds, "_claim_key", lambda *_: None)
        transfers = [await record_deposit("buyer:a"), await record_deposit("buyer:b")]

    assert [await record_deposit("buyer:a"), await record_deposit("buyer:b")] == transfers
    with pytest.raises(LatticeError, match="idempotency_conflict"):
        await record_deposit("buyer:c")
    assert not (await verify_store(store)).problems
