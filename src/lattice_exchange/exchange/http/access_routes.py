"""Handlers for named API keys and for approvals."""

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.http.endpoints import (
    ApiCall,
    Cursor,
    Endpoint,
    PageSize,
    RequestId,
    implement_route,
)
from lattice_exchange.exchange.http.operator_routes import (
    record_deposit,
    record_withdrawal,
    update_settings,
)
from lattice_exchange.exchange.paging import slice_page
from lattice_exchange.exchange.parties import key_commands
from lattice_exchange.exchange.parties.approvals import (
    Decision,
    build_ended_error,
    build_failure,
    is_approved_transfer,
    is_final_refusal,
)
from lattice_exchange.exchange.parties.directory import hash_request
from lattice_exchange.ledger.spending_rules import get_monthly_spending
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Page, RequestBody
from lattice_exchange.protocol.api_access import (
    ApiKey,
    ApiKeyRequest,
    Approval,
    ApprovalAction,
    CreatedApiKey,
)
from lattice_exchange.protocol.api_operator import SettingsUpdate, TransferRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


@implement_route(api_routes.CREATE_API_KEY)
async def create_api_key(
    call: ApiCall, data: ApiKeyRequest, request_id: RequestId = None
) -> CreatedApiKey:
    """Create a key with no more rights than the caller's. Its secret is shown only here."""
    request_hash = hash_request(request_id, call.identity, data)
    secret = call.derive_secret("lxk", request_id, request_hash)
    return await key_commands.create_key(
        call.services.directory,
        call.identity,
        data,
        secret,
        request_hash,
        call.api_key,
        call.approval_id,
    )


@implement_route(api_routes.LIST_API_KEYS)
async def list_api_keys(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[ApiKey]:
    """List the named keys of the caller's owner, in order of their names."""
    await call.services.directory.refresh_state()
    keys = call.services.directory.keys.list_keys(call.identity)
    return slice_page(await _add_spending(call, keys), lambda key: key.name, cursor, limit)


@implement_route(api_routes.REVOKE_API_KEY)
async def revoke_api_key(call: ApiCall, name: str) -> ApiKey:
    """Revoke a key and the keys that it created, on every node at once."""
    services = call.services
    key = await key_commands.revoke_key(
        services.directory, call.identity, name, call.caller.require_access
    )
    await services.suspensions.apply_revocation(call.identity)
    await services.revocation_copy.save_copy()
    return (await _add_spending(call, [key]))[0]


@implement_route(api_routes.LIST_APPROVALS)
async def list_approvals(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[Approval]:
    """List the requests that have needed a second key, newest first."""
    await call.services.directory.refresh_state()
    approvals = call.services.directory.approvals.list_approvals()
    approval_ids = [approval.approval_id for approval in approvals]
    remaining = approvals[approval_ids.index(cursor) + 1 :] if cursor in approval_ids else approvals
    return Page(remaining[:limit], remaining[limit - 1].approval_id if remaining[limit:] else None)


@implement_route(api_routes.APPROVE_REQUEST)
async def approve_request(call: ApiCall, approval_id: str) -> Approval:
    """Approve another key's request, and carry it out. A repeat resumes it after a failure.

    An admission is not carried out, because it returns secrets: its requester repeats it.
    """
    directory = call.services.directory
    approval = await _decide_request(call, approval_id, "approved")
    if approval.status == "approved" and approval.action in _ENDPOINTS_BY_ACTION:
        try:
            await _run_request(call, approval)
        except LatticeError as refusal:
            if not is_final_refusal(refusal):
                raise
            if is_approved_transfer(approval):
                await call.services.withdrawals.reconcile_approvals(approval_id)
            else:
                await directory.end_approval(build_failure(approval, refusal))
            # A concurrent repeat may have completed it.
            if directory.approvals.require_approval(approval_id).status != "completed":
                raise
    approval = directory.approvals.require_approval(approval_id)
    if approval.status not in ("approved", "completed"):
        raise build_ended_error(approval)
    return approval


@implement_route(api_routes.REJECT_REQUEST)
async def reject_request(call: ApiCall, approval_id: str) -> Approval:
    """Reject a request that has not taken effect."""
    approvals = call.services.directory.approvals
    await call.services.withdrawals.reconcile_approvals(approval_id)
    try:
        return await _decide_request(call, approval_id, "rejected")
    except LatticeError as refusal:
        if refusal.code is not ErrorCode.VERSION_CONFLICT:
            raise
    if is_approved_transfer(approval := approvals.require_approval(approval_id)):
        await call.services.withdrawals.reject_transfer(call.caller, approval)
        if (approval := approvals.require_approval(approval_id)).status != "completed":
            return approval
    if (approval.status, approval.decided_by) != ("rejected", call.identity.key_name):
        raise build_ended_error(approval)
    return approval


async def _run_request(call: ApiCall, approval: Approval) -> None:
    """Call the handler of an approved request as its requester, in the state that it saw."""
    directory, approval_id = call.services.directory, approval.approval_id
    endpoint, request_type = _ENDPOINTS_BY_ACTION[approval.action]
    directory.approvals.require_usable(approval_id)
    requester = directory.keys.require_active_identity(call.identity, approval.requested_by)
    # Concurrent repeats must not turn the completed request into a new one.
    options: dict[str, object] = (
        {} if request_type is TransferRequest else {"request_id": approval_id}
    )
    if endpoint is update_settings:
        options["directory_version"] = directory.approvals.get_request_version(approval_id)
    requester_call = ApiCall(call.services, requester, approval_id=approval_id)
    await endpoint.handler(
        requester_call, msgspec.convert(approval.request, request_type), **options
    )


async def _decide_request(call: ApiCall, approval_id: str, decision: Decision) -> Approval:
    directory, key_name = call.services.directory, call.identity.key_name
    action = "approve_request" if decision == "approved" else "reject_request"
    await directory.append_entry(
        lambda: directory.build_approval_entry(
            action,
            directory.approvals.build_decision(approval_id, decision, call.identity),
            key_name,
        ),
        request_hash=hash_request(approval_id, action, key_name),
        precondition=call.caller.require_access,
    )
    return directory.approvals.require_approval(approval_id)


async def _add_spending(call: ApiCall, keys: list[ApiKey]) -> list[ApiKey]:
    if call.identity.role != "buyer":
        return keys
    activity = await call.services.ledger.get_activity(call.identity.party_id)
    _, spent_cents_by_key = get_monthly_spending(activity, call.services.clock())
    return [replace(key, spent_cents=spent_cents_by_key.get(key.name, 0)) for key in keys]


_ENDPOINTS_BY_ACTION: dict[ApprovalAction, tuple[Endpoint, type[RequestBody]]] = {
    "record_deposit": (record_deposit, TransferRequest),
    "record_withdrawal": (record_withdrawal, TransferRequest),
    "update_settings": (update_settings, SettingsUpdate),
    "create_api_key": (create_api_key, ApiKeyRequest),
}
ENDPOINTS = [
    create_api_key,
    list_api_keys,
    revoke_api_key,
    list_approvals,
    approve_request,
    reject_request,
]
