"""Two nodes' directories on one store."""

import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.parties.directory import Directory, ExpiredTokenError, build_action
from lattice_exchange.protocol.api_operator import (
    AdmissionRequest,
    MarketSettings,
    PartyUpdate,
    SettingsUpdate,
)
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.config import SqliteConfig, open_store


@pytest.fixture
def run_scenario(tmp_path):
    async def run_on_new_store(scenario):
        store = await open_store(SqliteConfig(str(tmp_path / "store.db")))
        try:
            await scenario(store, *(Directory(store, hash_secret("operator")) for _ in range(2)))
        finally:
            await store.close()

    return lambda scenario: asyncio.run(run_on_new_store(scenario))


def test_suspension_revocation_and_key_replacement_apply_at_once_on_another_node(run_scenario):
    async def change_party(_, first, second):
        old_key = (await first.admit_party(AdmissionRequest("b", "buyer"))).api_key
        assert (await second.authenticate_key(old_key)).party_id == "b"
        new_key = (await first.admit_party(AdmissionRequest("b", "buyer"))).api_key
        with pytest.raises(LatticeError, match=r"^unauthenticated"):
            await second.authenticate_key(old_key)

        await first.update_party("b", PartyUpdate(status="suspended"))
        with pytest.raises(LatticeError, match=r"^forbidden"):
            await second.authenticate_key(new_key)
        await first.update_party("b", PartyUpdate(status="active"))
        assert (await second.authenticate_key(new_key)).role == "buyer"

        await first.update_party("b", PartyUpdate(status="revoked"))
        with pytest.raises(LatticeError, match=r"^unauthenticated"):
            await second.authenticate_key(new_key)
        with pytest.raises(LatticeError, match="permanently revoked"):
            await second.update_party("b", PartyUpdate(status="active"))
        with pytest.raises(LatticeError, match="revoked"):
            await second.admit_party(AdmissionRequest("b", "buyer"))

    run_scenario(change_party)


def test_delayed_change_cannot_undo_a_later_one_of_the_same_target(run_scenario):
    async def apply_late(_, first, second):
        await first.admit_party(AdmissionRequest("b", "buyer"))
        old_version = first.version
        api_key = (await first.admit_party(AdmissionRequest("b", "buyer"), old_version)).api_key
        await first.update_settings(SettingsUpdate(settlement_paused=True), old_version)

        for delayed_change in (
            second.admit_party(AdmissionRequest("b", "buyer"), old_version),
            second.update_party("b", PartyUpdate(status="suspended"), old_version),
            second.update_settings(SettingsUpdate(settlement_paused=False), old_version),
        ):
            with pytest.raises(LatticeError, match=r"^version_conflict"):
                await delayed_change

        await second.admit_party(AdmissionRequest("another", "buyer"), old_version)
        assert (await second.authenticate_key(api_key)).party_id == "b"
        assert second.settings.settlement_paused

    run_scenario(apply_late)


def test_delayed_admission_does_not_revoke_the_key_of_a_later_join(run_scenario):
    async def admit_after_join(_, first, second):
        request = AdmissionRequest("s", "seller")
        join_token = (await first.admit_party(request)).join_token
        old_version = first.version
        await first.redeem_join_token(join_token, "key-hash")

        with pytest.raises(LatticeError, match=r"^version_conflict"):
            await second.admit_party(request, old_version, "delayed-request")

        assert second.get_seller_key_hash("s") == "key-hash"
        await second.admit_party(request, second.version, "new-request")
        assert second.get_seller_key_hash("s") != "key-hash"

    run_scenario(admit_after_join)


def test_backlog_of_admissions_shares_writes_and_keeps_each_partys_order(run_scenario):
    async def admit_concurrently(store, first, second):
        await first.admit_party(AdmissionRequest("b", "buyer"))
        store.write_documents = AsyncMock(wraps=store.write_documents)

        *admissions, _, _, refusal = await asyncio.gather(
            *[first.admit_party(AdmissionRequest(f"b{index}", "buyer")) for index in range(200)],
            first.update_party("b", PartyUpdate(status="revoked")),
            first.update_party("b", PartyUpdate(paused=True)),
            first.update_party("b", PartyUpdate(status="active")),
            return_exceptions=True,
        )

        assert store.write_documents.await_count == 2
        assert refusal.code == "invalid_request"
        for admission in admissions:
            identity = await second.authenticate_key(admission.api_key)
            assert identity.party_id == admission.party.party_id
        assert (second.get_party("b").status, second.get_party("b").paused) == ("revoked", True)

    run_scenario(admit_concurrently)


def test_concurrent_updates_on_two_nodes_both_apply_and_are_logged(run_scenario):
    async def update_concurrently(_, first, second):
        await asyncio.gather(
            first.update_settings(SettingsUpdate(cents_per_point=7)),
            second.update_settings(SettingsUpdate(reserve_share=0.5)),
        )
        await first.refresh_state()

        assert (first.settings.cents_per_point, first.settings.reserve_share) == (7, 0.5)
        assert len((await first.list_actions(None, 10)).items) == 2

    run_scenario(update_concurrently)


def test_repeated_action_is_logged_once(run_scenario):
    async def log_on_both_nodes(_, first, second):
        for directory in (first, second):
            action = build_action(
                directory.read_time(), "record_deposit", "b", None, amount_cents=5
            )
            await directory.log_action(action, once_key="7")

        (action,) = (await first.list_actions(None, 10)).items

        assert action.parameters == {"amount_cents": "5"}

    run_scenario(log_on_both_nodes)


def test_join_token_binds_exactly_one_key(run_scenario):
    async def redeem_concurrently(_, first, second):
        token = (await first.admit_party(AdmissionRequest("s", "seller"))).join_token

        outcomes = await asyncio.gather(
            first.redeem_join_token(token, "key-0"),
            second.redeem_join_token(token, "key-1"),
            return_exceptions=True,
        )

        assert outcomes.count("s") == 1
        accepted_key = f"key-{outcomes.index('s')}"
        assert await first.redeem_join_token(token, accepted_key) == "s"
        assert first.get_seller_key_hash("s") == accepted_key

    run_scenario(redeem_concurrently)


@pytest.mark.parametrize("is_redeemed", [False, True])
def test_join_token_expires_and_a_new_admission_replaces_it(run_scenario, monkeypatch, is_redeemed):
    async def redeem_late(_, first, second):
        admission = await first.admit_party(AdmissionRequest("s", "seller"))
        if is_redeemed:
            monkeypatch.setattr(time, "time", lambda: admission.join_token_expires_at - 1)
            assert await second.redeem_join_token(admission.join_token, "key") == "s"
        monkeypatch.setattr(time, "time", lambda: admission.join_token_expires_at)

        with pytest.raises(ExpiredTokenError):
            await second.redeem_join_token(admission.join_token, "key")

        renewed = await first.admit_party(AdmissionRequest("s", "seller"))
        assert await second.redeem_join_token(renewed.join_token, "key") == "s"

    run_scenario(redeem_late)


def test_store_holds_no_secret(run_scenario):
    async def admit_seller(store, first, _):
        admission = await first.admit_party(AdmissionRequest("s", "seller"))

        stored = b"".join([document.value async for document in store.iterate_documents("")])

        assert hash_secret(admission.api_key).encode() in stored
        assert admission.api_key.encode() not in stored
        assert admission.join_token.encode() not in stored

    run_scenario(admit_seller)


def test_upgrade_keeps_the_chosen_settings_and_replaces_the_old_defaults(run_scenario):
    async def change_settings(_, old_node, new_node):
        old_node.settings = MarketSettings(reserve_share=0.05)
        await old_node.update_settings(SettingsUpdate(cents_per_point=7))
        await new_node.refresh_state()
        assert new_node.settings == MarketSettings(cents_per_point=7)

        await old_node.update_settings(SettingsUpdate(reserve_share=0.05))
        await old_node.update_settings(SettingsUpdate(cents_per_point=8))
        await new_node.refresh_state()
        assert new_node.settings == MarketSettings(cents_per_point=8, reserve_share=0.05)

    run_scenario(change_settings)
