"""An approval ends in a true state, and applies only to the state that was approved."""

import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.http import access_routes, operator_routes
from lattice_exchange.exchange.parties.approvals import APPROVAL_LIFETIME_SECONDS
from lattice_exchange.exchange.parties.directory import LOG_PREFIX, LogEntry, hash_request
from lattice_exchange.ledger.types import build_buyer_account_id
from lattice_exchange.protocol.api_operator import AdmissionRequest, SettingsUpdate, TransferRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.recovery.ledger_verification import verify_store
from tests.exchange.market.access_harness import (
    call_route,
    create_key,
    hold_first_call,
    hold_ledger_command,
)
from tests.exchange.market.harness import BUYER_ID, DEPOSIT_CENTS, run_with_market

THRESHOLD_CENTS, AMOUNT_CENTS = 100, 500
TRANSFER = TransferRequest(party_id=BUYER_ID, amount_cents=AMOUNT_CENTS, idempotency_key="wire")


class Staff:
    """Two keys that can approve. Calls go to the first node."""

    def __init__(self, market):
        self.node, self.keys = market.nodes[0], {"primary": market.keys.operator_api_key}

    async def set_threshold(self):
        for name in ("alice", "bob"):
            scopes = "transfer administer approve"
            self.keys[name] = await create_key(self.node, self.keys["primary"], name, scopes)
        await self.update_settings(approval_threshold_cents=THRESHOLD_CENTS)
        return self

    def call_route(self, key_name, endpoint, **arguments):
        return call_route(self.node, self.keys[key_name], endpoint, **arguments)

    def update_settings(self, **changes):
        data = SettingsUpdate(**changes)
        return self.call_route("primary", operator_routes.update_settings, data=data)

    async def create_request(self, key_name, endpoint, data):
        with pytest.raises(LatticeError, match="approval_required"):
            await self.call_route(key_name, endpoint, data=data)
        return self.node.directory.approvals.list_approvals()[0].approval_id

    def request_withdrawal(self, key_name="alice", amount_cents=AMOUNT_CENTS):
        data = replace(TRANSFER, amount_cents=amount_cents)
        return self.create_request(key_name, operator_routes.record_withdrawal, data)

    def approve_request(self, approval_id):
        return self.call_route("bob", access_routes.approve_request, approval_id=approval_id)

    def get_approval(self, approval_id):
        return self.node.directory.approvals.require_approval(approval_id)

    async def get_debit_cents(self):
        account = await self.node.ledger.get_account(build_buyer_account_id(BUYER_ID))
        return DEPOSIT_CENTS - account.available_cents


@run_with_market()
async def test_withdrawal_is_completed_after_a_crash_that_follows_its_debit(market):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal()
    with hold_first_call(market.ledger, "get_entries") as (arrived, _):
        call = asyncio.create_task(staff.approve_request(approval_id))
        await arrived.wait()
        call.cancel()
    await staff.call_route("primary", access_routes.revoke_api_key, name="alice")

    await staff.node.withdrawals.reconcile_approvals()

    assert await staff.get_debit_cents() == AMOUNT_CENTS
    assert staff.get_approval(approval_id).status == "completed"
    assert (await staff.approve_request(approval_id)).status == "completed"


@run_with_market()
async def test_repeat_that_overlaps_the_approval_keeps_its_approver(market):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal()

    with hold_ledger_command(staff.node) as (repeat_arrived, repeat_released):
        repeat = asyncio.create_task(
            staff.call_route("alice", operator_routes.record_withdrawal, data=TRANSFER)
        )
        await repeat_arrived.wait()
        with hold_first_call(market.ledger, "get_entries") as (arrived, released):
            decision = asyncio.create_task(staff.approve_request(approval_id))
            await arrived.wait()  # The approver has debited, and the repeat logs the completion.
            repeat_released.set()
            await repeat
            released.set()
            await decision

    approval = staff.get_approval(approval_id)
    assert (approval.status, approval.decided_by) == ("completed", "bob")


@run_with_market()
async def test_completion_is_logged_once_beside_a_node_of_the_previous_release(market):
    staff = await Staff(market).set_threshold()
    approval_id, directory = await staff.request_withdrawal(), staff.node.directory
    completed = await staff.approve_request(approval_id)

    # Release 0.4.0 appends this entry after its debit, whatever the request's status is by then.
    await directory.append_entry(
        lambda: directory.build_approval_entry("complete_request", completed, "alice"),
        request_hash=hash_request(approval_id, "complete_request"),
    )

    actions = [item.action for item in (await directory.list_actions(None, 100)).items]
    assert actions.count("complete_request") == 1


@pytest.mark.parametrize("status", ["rejected", "expired"])
@run_with_market()
async def test_approved_withdrawal_that_has_ended_moves_no_funds(market, status):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal()

    with hold_ledger_command(staff.node) as (arrived, released):
        call = asyncio.create_task(staff.approve_request(approval_id))
        await arrived.wait()
        if status == "rejected":
            await staff.call_route("primary", access_routes.reject_request, approval_id=approval_id)
        else:
            now = staff.node.clock() + APPROVAL_LIFETIME_SECONDS
            with patch.object(staff.node.directory.approvals, "_clock", lambda: now):
                await staff.node.withdrawals.reconcile_approvals()
        released.set()
        with pytest.raises(LatticeError, match=f"is {status}"):
            await call

    assert staff.get_approval(approval_id).status == status
    assert await staff.get_debit_cents() == 0


@pytest.mark.parametrize("first_to_log", ["approver", "sweep"])
@run_with_market()
async def test_rejection_that_the_ledger_has_stored_is_logged_as_one(market, first_to_log):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal()

    with hold_ledger_command(staff.node) as (debit_arrived, debit_released):
        approval = asyncio.create_task(staff.approve_request(approval_id))
        await debit_arrived.wait()
        with hold_first_call(staff.node.directory, "end_approval") as (arrived, released):
            rejection = asyncio.create_task(
                staff.call_route("primary", access_routes.reject_request, approval_id=approval_id)
            )
            await arrived.wait()
            if first_to_log == "sweep":
                await staff.node.withdrawals.reconcile_approvals()
            debit_released.set()
            with pytest.raises(LatticeError, match="is rejected"):
                await approval
            released.set()
            rejected = await rejection

    assert (rejected.status, rejected.decided_by) == ("rejected", "primary")
    assert await staff.get_debit_cents() == 0


@run_with_market()
async def test_pending_withdrawal_that_needed_no_approval_is_completed(market):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal()
    data = SettingsUpdate(approval_threshold_cents=AMOUNT_CENTS)
    await staff.approve_request(
        await staff.create_request("alice", operator_routes.update_settings, data)
    )

    await staff.call_route("alice", operator_routes.record_withdrawal, data=TRANSFER)

    with pytest.raises(LatticeError, match="is completed"):
        await staff.call_route("bob", access_routes.reject_request, approval_id=approval_id)


@run_with_market()
async def test_repeat_that_races_with_the_approval_makes_no_second_request(market):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal()

    with hold_first_call(staff.node.directory, "append_entry") as (arrived, released):
        repeat = staff.call_route("alice", operator_routes.record_withdrawal, data=TRANSFER)
        call = asyncio.create_task(repeat)
        await arrived.wait()
        await staff.approve_request(approval_id)
        released.set()
        account = await call

    assert account.available_cents == DEPOSIT_CENTS - AMOUNT_CENTS
    assert [x.status for x in staff.node.directory.approvals.list_approvals()] == ["completed"]


@run_with_market()
async def test_refused_withdrawal_fails_with_its_reason(market):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal(amount_cents=DEPOSIT_CENTS + 1)

    for _ in range(2):
        with pytest.raises(LatticeError, match="insufficient_funds"):
            await staff.approve_request(approval_id)

    approval = staff.get_approval(approval_id)
    assert approval.status == "failed"
    assert approval.failure_reason.startswith("insufficient_funds")
    last_entry = (await staff.node.store.scan_documents(LOG_PREFIX))[-1].decode(LogEntry)
    assert last_entry.approval.status == "rejected"  # Release 0.4.0 decodes it.


@run_with_market()
async def test_only_one_of_two_requests_with_one_reference_is_completed(market):
    staff = await Staff(market).set_threshold()
    approval_ids = [await staff.request_withdrawal(name) for name in ("alice", "primary")]

    await staff.approve_request(approval_ids[0])
    with pytest.raises(LatticeError, match="another request has already withdrawn"):
        await staff.approve_request(approval_ids[1])

    assert [staff.get_approval(x).status for x in approval_ids] == ["completed", "failed"]
    assert await staff.get_debit_cents() == AMOUNT_CENTS


@pytest.mark.parametrize("change", [{"settlement_paused": True}, {"approval_threshold_cents": 0}])
@run_with_market()
async def test_approved_settings_do_not_undo_a_later_change(market, change):
    staff = await Staff(market).set_threshold()
    data = SettingsUpdate(approval_threshold_cents=AMOUNT_CENTS, settlement_paused=False)
    approval_id = await staff.create_request("alice", operator_routes.update_settings, data)
    settings = await staff.update_settings(**change)

    with pytest.raises(LatticeError, match="version_conflict"):
        await staff.approve_request(approval_id)

    assert staff.node.directory.settings == settings
    assert staff.get_approval(approval_id).status == "failed"
    approval_id = await staff.create_request("alice", operator_routes.update_settings, data)
    assert (await staff.approve_request(approval_id)).status == "completed"


@pytest.mark.parametrize("is_rejected", [False, True])
@run_with_market()
async def test_approved_admission_ends_with_a_rejection_or_a_later_admission(market, is_rejected):
    staff, data = await Staff(market).set_threshold(), AdmissionRequest(BUYER_ID, "buyer")
    approval_id = await staff.create_request("alice", operator_routes.admit_party, data)
    await staff.approve_request(approval_id)
    if is_rejected:
        await staff.call_route("primary", access_routes.reject_request, approval_id=approval_id)
    else:
        await staff.node.directory.admit_party(data)

    expected_code = "approval_required" if is_rejected else "version_conflict"
    with pytest.raises(LatticeError, match=expected_code):
        await staff.call_route("alice", operator_routes.admit_party, data=data)

    assert staff.get_approval(approval_id).status == ("rejected" if is_rejected else "failed")


@pytest.mark.parametrize("status", ["completed", "rejected"])
@run_with_market()
async def test_divided_deposit_awaits_a_second_key(market, status):
    staff, endpoint = await Staff(market).set_threshold(), operator_routes.record_deposit
    first, second = (TransferRequest(BUYER_ID, THRESHOLD_CENTS, key) for key in ("first", "second"))
    await staff.call_route("alice", endpoint, data=first)
    # Withdrawals have their own total.
    withdrawal = replace(first, idempotency_key="withdrawal")
    await staff.call_route("alice", operator_routes.record_withdrawal, data=withdrawal)
    approval_id = await staff.create_request("alice", endpoint, second)

    with hold_ledger_command(staff.node) as (arrived, released):
        call = asyncio.create_task(staff.approve_request(approval_id))
        await arrived.wait()
        if status == "rejected":
            await staff.call_route("primary", access_routes.reject_request, approval_id=approval_id)
        released.set()
        await asyncio.gather(call, return_exceptions=True)
    with suppress(LatticeError):
        await staff.call_route("alice", endpoint, data=second)

    assert staff.get_approval(approval_id).status == status
    assert await staff.get_debit_cents() == (-THRESHOLD_CENTS if status == "completed" else 0)
    assert (await verify_store(staff.node.store)).problems == []


@run_with_market()
async def test_one_key_cannot_fund_a_buyer_above_the_threshold(market):
    staff = await Staff(market).set_threshold()

    with suppress_error(ErrorCode.APPROVAL_REQUIRED):
        await staff.call_route("alice", operator_routes.record_deposit, data=TRANSFER)

    assert await staff.get_debit_cents() == 0


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the creator may keep an earlier approver's secret"
)
@run_with_market()
async def test_key_whose_secret_the_requester_has_received_cannot_approve(market):
    staff = await Staff(market).set_threshold()
    approval_id = await staff.request_withdrawal("primary")

    with suppress_error(ErrorCode.FORBIDDEN):
        await staff.approve_request(approval_id)

    assert await staff.get_debit_cents() == 0
