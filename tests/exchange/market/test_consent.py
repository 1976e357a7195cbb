"""A seller's newest policy holds on every node, whatever happens to its connections."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.gateway.consent import Consent
from lattice_exchange.exchange.gateway.presence import Presence, PresenceView
from lattice_exchange.exchange.gateway.relay_messages import AuditRequest
from lattice_exchange.ledger.policy_rules import PolicyVersion, SellerPolicy
from lattice_exchange.protocol.gateway import seller_messages as messages
from tests.exchange.market.harness import BUDGET, BUYER_ID, NO_PILOTS, run_with_market, wait_until

EXCLUDING_POLICY = replace(NO_PILOTS, approved_buyer_ids=("another-buyer",))


def build_heartbeat(policy, sequence_number, commitment_id=None):
    return messages.Heartbeat(commitment_id, policy, BUDGET, sequence_number=sequence_number)


def build_report(heartbeat, **fields):
    defaults = {"seller_id": "seller", "node_id": "", "gateway_url": "", "connected_at": 0.0}
    return Presence(heartbeat=heartbeat, **defaults | fields)


async def send_policy(seller, policy):
    """Return once the seller's gateway has handled a heartbeat with `policy`."""
    seller.policy = policy
    await seller.channel.send_notification(messages.Heartbeat(seller.commitment_id, policy, BUDGET))
    await seller.send_request(messages.Hello(), messages.Welcome)


def test_report_that_arrives_late_restores_no_older_policy_or_spending():
    view = PresenceView("node", "")
    newer = replace(build_heartbeat(EXCLUDING_POLICY, 2), budget=replace(BUDGET, spent_epsilon=7.0))
    view.set_report("running", "seller", build_report(newer, received_at=1.0))
    view.set_report("running", "seller", None)

    older = build_report(build_heartbeat(NO_PILOTS, 1), connected_at=2.0, received_at=2.0)
    view.set_report("resumed", "seller", older)

    assert view.sellers["seller"].heartbeat == newer
    assert view.get_unavailable_reason("seller", None, BUYER_ID) == "buyer_not_approved"


def test_earlier_session_never_outranks_a_later_one():
    view, heartbeat = PresenceView("node", ""), build_heartbeat(NO_PILOTS, 1)
    view.set_report("stopped", "seller", build_report(heartbeat, session_number=1, connected_at=9))
    later = build_report(heartbeat, session_number=2, is_responsive=False)

    view.set_report("running", "seller", later)
    assert view.get_unavailable_reason("seller", None) == "unresponsive"
    view.set_report("running", "seller", None)
    assert view.get_unavailable_reason("seller", None) == "offline"


def test_closed_connection_of_a_copy_does_not_discard_the_original():
    view = PresenceView("node", "")
    original = build_report(messages.Heartbeat(None, NO_PILOTS, BUDGET), instance_id="original")
    copy = build_report(
        messages.Heartbeat(None, messages.DENY_ALL, BUDGET), instance_id="copy", connected_at=1.0
    )
    view.set_report("first", "seller", original)
    view.set_report("second", "seller", copy)

    view.set_report("second", "seller", None)

    assert view.sellers["seller"].instance_id == "original"


def test_copy_cannot_override_the_original_while_its_gateway_restarts():
    view = PresenceView("restarted", "")
    original = build_report(
        build_heartbeat(EXCLUDING_POLICY, 1), node_id="restarted", instance_id="original"
    )
    copy = build_report(
        build_heartbeat(NO_PILOTS, 2), node_id="restarted", instance_id="copy", connected_at=1.0
    )

    view.set_report("previous run", "seller", original)
    view.set_local("seller", copy)

    assert view.get_unavailable_reason("seller", None, BUYER_ID) == "policy_unconfirmed"
    assert view.has_declined_buyer("seller", BUYER_ID)


def test_later_process_of_a_cloned_machine_cannot_override_the_original():
    """The instance IDs differ only in a start time, as after a restart on one machine."""
    view = PresenceView("node", "")
    original = build_report(build_heartbeat(EXCLUDING_POLICY, 1), instance_id="abc.1")
    clone = build_report(build_heartbeat(NO_PILOTS, 2), instance_id="abc.2", connected_at=1.0)

    view.set_report("running", "seller", original)
    view.set_local("seller", clone)

    assert view.has_declined_buyer("seller", BUYER_ID)


def test_unknown_policy_approves_nobody():
    assert PresenceView("node", "").has_declined_buyer("seller", BUYER_ID)


def test_sequence_number_of_a_revoked_key_does_not_bind_the_next_key():
    stolen = Consent(build_heartbeat(NO_PILOTS, 2**53), "revoked key", received_at=1.0)
    current = Consent(build_heartbeat(EXCLUDING_POLICY, 1), "new key", received_at=2.0)

    assert current.is_newer_than(stolen)
    assert not stolen.is_newer_than(current)


@run_with_market()
async def test_new_node_knows_the_policy_of_an_offline_seller(market):
    approving, excluding = await market.add_seller(), await market.add_seller()
    for seller, policy in [(approving, NO_PILOTS), (excluding, EXCLUDING_POLICY)]:
        await send_policy(seller, policy)
        await seller.close_connection()
    await wait_until(lambda: not market.nodes[0].presence.unstored_consent_ids)

    await market.start_node()
    await market.nodes[1].presence_feed.poll_rosters()

    policies = [market.nodes[1].presence.get_policy(x.seller_id) for x in (approving, excluding)]
    assert policies == [NO_PILOTS, EXCLUDING_POLICY]


@run_with_market(node_count=2)
async def test_store_keeps_the_higher_sequence_number(market):
    newer = Consent(build_heartbeat(EXCLUDING_POLICY, 2), "key", received_at=1.0)
    older = Consent(build_heartbeat(NO_PILOTS, 1), "key", received_at=2.0)

    for node, consent in zip(market.nodes, (newer, older), strict=True):
        node.presence.apply_consent("seller", consent)
        await node.presence_feed.consents.store_consent("seller")

    assert await market.nodes[0].store.get_object("consent/seller", Consent) == newer


@run_with_market()
async def test_excluded_buyer_cannot_settle_while_the_seller_is_offline(market):
    excluding, slow = await market.add_listed_seller(), await market.add_listed_seller()
    answer_allowed = slow.block_requests(messages.PossessionChallenge)
    payment = await market.hold_payment([excluding, slow])
    request = AuditRequest(excluding.seller_id, excluding.commitment_id, payment.hold_sequence)
    assert (await market.nodes[0].possession_auditor.audit_for_payment(request)).outcome == "passed"

    await send_policy(excluding, EXCLUDING_POLICY)
    await excluding.close_connection()
    await market.wait_for_reason(excluding, "offline")
    answer_allowed.set()

    assert (await market.wait_for_payment(payment)).void_reason == "buyer_not_approved"


@run_with_market()
async def test_exclusion_voids_a_payment_that_waits_for_an_audit(market):
    seller = await market.add_listed_seller()
    seller.block_requests(messages.PossessionChallenge)
    payment = await market.hold_payment([seller])

    await send_policy(seller, EXCLUDING_POLICY)

    assert (await market.wait_for_payment(payment)).void_reason == "buyer_not_approved"


@pytest.mark.parametrize(
    ("old_policy", "new_policy", "expected_reason"),
    [(NO_PILOTS, EXCLUDING_POLICY, "buyer_not_approved"), (EXCLUDING_POLICY, NO_PILOTS, None)],
)
@run_with_market(node_count=2)
async def test_settlement_uses_the_policy_that_precedes_the_audit_answer(
    market, monkeypatch, old_policy, new_policy, expected_reason
):
    seller = await market.add_listed_seller(node_index=0)
    await send_policy(seller, old_policy)
    await market.wait_for_reason(seller, None if expected_reason else "buyer_not_approved")
    # Only the settlement itself can learn of the change: no roster has it, and no sweep runs.
    monkeypatch.setattr(market.nodes[0].presence, "pop_local_changes", dict)
    for node in market.nodes:
        monkeypatch.setattr(node.payments, "sweep_payments", lambda _: asyncio.sleep(0))
    seller.overrides[messages.PossessionChallenge] = lambda _: send_policy(seller, new_policy)

    payment = await market.pay_quote([seller], node_index=1)

    assert payment.void_reason == expected_reason


@run_with_market()
async def test_seller_behind_the_stored_sequence_number_is_greeted_again(market):
    seller = await market.add_seller()
    seller.is_sending_heartbeats = False
    await seller.channel.send_notification(build_heartbeat(EXCLUDING_POLICY, 7))

    await seller.channel.send_notification(build_heartbeat(NO_PILOTS, 3))
    await seller.connection.wait_closed()
    await seller.connect_to_gateway()

    assert seller.welcome.sequence_number == 7
    assert market.nodes[0].presence.get_policy(seller.seller_id) == EXCLUDING_POLICY


@pytest.mark.parametrize("is_acknowledged", [True, False], ids=["request", "heartbeat"])
@run_with_market(node_count=2)
async def test_applied_policy_voids_a_payment_that_has_passed_its_checks(
    market, monkeypatch, is_acknowledged
):
    seller, other = await market.add_listed_seller(), await market.add_listed_seller()
    node, is_released, checked_ids = market.nodes[1], asyncio.Event(), set()
    settle_payment = node.ledger.settle_payment

    async def settle_after_release(payment_id, *arguments):
        checked_ids.add(payment_id)
        await is_released.wait()
        return await settle_payment(payment_id, *arguments)

    for item in market.nodes:
        monkeypatch.setattr(item.ledger, "settle_payment", settle_after_release)
        monkeypatch.setattr(item.payments, "_void_if_declined", AsyncMock())
    payments = [await market.hold_payment([item], node_index=1) for item in (seller, other)]
    await wait_until(lambda: len(checked_ids) == 2)

    seller.is_sending_heartbeats = False
    heartbeat = build_heartbeat(EXCLUDING_POLICY, 1, seller.commitment_id)
    if is_acknowledged:
        await seller.send_request(messages.ApplyPolicy(heartbeat))
    else:
        await send_policy(seller, EXCLUDING_POLICY)
        await wait_until(lambda: not market.nodes[0].presence.unstored_consent_ids)
    is_released.set()

    reasons = [(await market.wait_for_payment(payment)).void_reason for payment in payments]
    assert reasons == ["buyer_not_approved", None]


@run_with_market()
async def test_status_shows_a_failed_renewal_and_only_to_the_seller_its_buyers(market):
    seller, statuses = await market.add_seller(), market.nodes[0].seller_statuses
    seller.is_sending_heartbeats = False
    heartbeat = messages.Heartbeat(None, EXCLUDING_POLICY, BUDGET, has_renewal_problem=True)
    await seller.channel.send_notification(heartbeat)
    await seller.send_request(messages.Hello(), messages.Welcome)

    (status,) = await statuses.list_seller_statuses([seller.seller_id])

    assert "cannot renew its certificate" in status.connection_problem
    assert status.approved_buyer_ids is None
    own_status = await statuses.get_own_status(seller.seller_id)
    assert own_status.approved_buyer_ids == EXCLUDING_POLICY.approved_buyer_ids


@run_with_market()
async def test_status_shows_no_spending_that_a_crash_of_the_node_would_lose(market):
    seller, node = await market.add_seller(), market.nodes[0]
    budget = replace(BUDGET, spent_epsilon=7.0)
    store_heartbeat, is_store_open = node.presence_feed.consents._store_heartbeat, asyncio.Event()

    async def store_when_open(seller_id):
        await is_store_open.wait()
        await store_heartbeat(seller_id)

    node.presence_feed.consents._store_heartbeat = store_when_open
    seller.is_sending_heartbeats = False
    await seller.channel.send_notification(messages.Heartbeat(None, NO_PILOTS, budget))
    await seller.send_request(messages.Hello(), messages.Welcome)
    assert node.presence.find_heartbeat(seller.seller_id).budget == budget
    asyncio.get_running_loop().call_later(0.5, is_store_open.set)

    (status,) = await node.seller_statuses.list_seller_statuses([seller.seller_id])

    stored = await node.store.get_object(f"consent/{seller.seller_id}", Consent)
    assert status.remaining_budget["spent_epsilon"] == 7.0
    assert stored is not None
    assert stored.heartbeat.budget == budget


@run_with_market()
async def test_delayed_write_of_an_intermediate_policy_has_no_effect(market):
    seller = await market.add_seller()
    seller.is_sending_heartbeats = False
    for sequence_number in (1, 3):
        heartbeat = build_heartbeat(EXCLUDING_POLICY, sequence_number)
        await seller.send_request(messages.ApplyPolicy(heartbeat))
    version = PolicyVersion(market.nodes[0].router.sessions[seller.seller_id].key_hash, 2, 2e9)

    await market.ledger.record_policy(seller.seller_id, SellerPolicy(version, (NO_PILOTS,), 2e9))

    assert (await market.ledger.get_policy(seller.seller_id)).policies == (EXCLUDING_POLICY,)


@run_with_market()
async def test_seller_continues_above_the_policy_version_of_a_restored_ledger(market):
    policy = SellerPolicy(PolicyVersion("key", 7, 0.0), (NO_PILOTS,), 0.0)
    await market.ledger.record_policy("seller", policy)

    get_number = market.nodes[0].presence_feed.consents.get_sequence_number

    assert [await get_number("seller", key) for key in ("key", "next key")] == [7, 0]
