"""Withdrawals and deposits, and the end of their approvals.

The ledger stores one outcome for a transfer's idempotency key, and that outcome decides how its
approval ends. An approved transfer is therefore stopped by storing a refusal for its key.
"""

import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.parties.accounts import build_account_id
from lattice_exchange.exchange.parties.approvals import build_failure, is_final_refusal
from lattice_exchange.exchange.parties.callers import Caller
from lattice_exchange.exchange.parties.directory import Directory, LogEntry
from lattice_exchange.exchange.parties.transfer_log import log_transfer
from lattice_exchange.exchange.settlement.confirmations import Confirmations, report_unknown_outcome
from lattice_exchange.ledger.authorization import Authorization
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Transfer
from lattice_exchange.protocol.api_access import Approval, ApprovalAction, TransferAction
from lattice_exchange.protocol.api_operator import TransferRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors, suppress_error


@dataclass(kw_only=True)
class WithdrawalService:
    """A request is `completed` only once a restore would keep its transfer."""

    directory: Directory
    ledger: Ledger
    confirmations: Confirmations

    async def record_transfer(
        self, caller: Caller, action: TransferAction, request: TransferRequest
    ) -> Transfer:
        """Move the funds, or store a request for a second key and raise `approval_required`."""
        directory, key_name = self.directory, caller.identity.key_name
        plan_approval = partial(directory.approvals.plan_approval, action, request, key_name)
        approval = plan_approval()
        account_id = self._get_account_id(request)
        await self.confirmations.admit_transfer(account_id, request.idempotency_key)

        async def submit(authorization: Authorization) -> Transfer:
            nonlocal approval
            if (approval := plan_approval()).status == "approved":
                expires_at = min(authorization.expires_at, approval.expires_at)
                authorization = replace(authorization, expires_at=expires_at)
            return await self._bind_transfer(action, request)(
                key_name=key_name,
                approved_by=approval.decided_by,
                threshold_cents=self.directory.settings.approval_threshold_cents,
                authorization=authorization,
            )

        def build_entry() -> LogEntry:
            if directory.approvals.has_completed_duplicate(planned := plan_approval()):
                raise LatticeError(ErrorCode.VERSION_CONFLICT, "the request has been completed")
            return directory.build_request_entry(planned)

        try:
            transfer = await caller.commit_command(submit)
        except LatticeError as refusal:
            if refusal.code is ErrorCode.APPROVAL_REQUIRED:
                with prefix_errors(refusal.message), suppress_error(ErrorCode.VERSION_CONFLICT):
                    await directory.append_entry(build_entry, precondition=caller.require_access)
                return await caller.commit_command(submit)  # It returns the stored transfer.
            if approval.status == "approved" and is_final_refusal(refusal):
                await self._end_approval(build_failure(approval, refusal))
            raise
        if directory.approvals.is_open(approval.approval_id):  # It may have needed no approval.
            await directory.end_approval(await self._describe_outcome(approval, transfer))
        return transfer

    async def reject_transfer(self, caller: Caller, approval: Approval) -> None:
        """End an approved transfer as rejected, unless the ledger has decided it."""
        rejected = replace(approval, status="rejected", decided_by=caller.identity.key_name)
        await caller.commit_command(partial(self._end_approval, rejected))

    async def reconcile_approvals(self, approval_id: str | None = None) -> None:
        """End the transfers that the ledger has decided or that have expired, or only one."""
        directory = self.directory
        await directory.refresh_state()
        approvals = directory.approvals.list_open_transfers()
        approvals = [x for x in approvals if approval_id in (None, x.approval_id)]
        requests = map(decode_request, approvals)
        has_outcomes = await self.ledger.check_transfer_outcomes(
            [(self._get_account_id(request), request.idempotency_key) for request in requests]
        )
        for approval, has_outcome in zip(approvals, has_outcomes, strict=True):
            expired = replace(approval, status="expired")
            is_usable = directory.approvals.is_usable(approval)
            if has_outcome or (approval.status == "approved" and not is_usable):
                await self._end_approval(expired)
            elif not is_usable:
                await directory.end_approval(expired, expected_status="pending")

    async def _end_approval(
        self, ended: Approval, authorization: Authorization | None = None
    ) -> None:
        """Log `ended` once its transfer is impossible, or else what the ledger has decided."""
        request = decode_request(ended)
        approval = self.directory.approvals.require_approval(ended.approval_id)
        message = ended.failure_reason or f"the request {ended.approval_id} is {ended.status}"
        if ended.status == "rejected":
            message += f" by {ended.decided_by!r}"
        refusal = LatticeError(ErrorCode.INVALID_REQUEST, message)
        try:
            transfer = await self._bind_transfer(ended.action, request)(
                authorization=authorization, refusal=refusal
            )
        except LatticeError as error:
            if not is_final_refusal(error):
                raise
            if (stored := _decode_refusal(approval, error)) is not None:
                ended = stored
            elif ended.status != "failed":
                ended = build_failure(approval, error)
        else:
            ended = await self._describe_outcome(approval, transfer)
        await self.directory.end_approval(ended)

    async def _describe_outcome(self, approval: Approval, transfer: Transfer) -> Approval:
        """The transfer that has the request's idempotency key may be another request's."""
        with report_unknown_outcome():
            ((entry, _),) = await self.ledger.get_entries([transfer.receipt.journal_sequence])
            await self.confirmations.confirm_transfer(entry.sequence)
        await log_transfer(self.directory, entry)
        is_same_key = entry.details.get("key_name") == approval.requested_by
        is_duplicate = self.directory.approvals.has_completed_duplicate(approval)
        if is_same_key and not is_duplicate and entry.timestamp <= approval.expires_at:
            return replace(approval, status="completed")
        verb = "deposited" if approval.action == "record_deposit" else "withdrawn"
        message = f"another request has already {verb} with idempotency_key={entry.reference!r}"
        return build_failure(approval, LatticeError(ErrorCode.IDEMPOTENCY_CONFLICT, message))

    def _bind_transfer(
        self, action: ApprovalAction, request: TransferRequest
    ) -> Callable[..., Awaitable[Transfer]]:
        """Return the ledger's method for `action`, with the arguments that `request` gives."""
        party = self.directory.require_party(request.party_id)
        # A revocation is permanent, so the block on withdrawals would strand the balance.
        withdraw = partial(self.ledger.record_withdrawal, allow_suspended=party.status == "revoked")
        return partial(
            self.ledger.record_deposit if action == "record_deposit" else withdraw,
            build_account_id(party),
            request.amount_cents,
            idempotency_key=request.idempotency_key,
        )

    def _get_account_id(self, request: TransferRequest) -> str:
        return build_account_id(self.directory.require_party(request.party_id))


def _decode_refusal(approval: Approval, refusal: LatticeError) -> Approval | None:
    """Return the rejection or expiry of `approval` that `_end_approval` stored as `refusal`."""
    pattern = f"the request {approval.approval_id} is (?:expired|rejected by '([^']+)')"
    if (match := re.match(pattern, refusal.message)) is None:
        return None
    if match[1] is None:
        return replace(approval, status="expired")
    return replace(approval, status="rejected", decided_by=match[1])


def decode_request(approval: Approval) -> TransferRequest:
    """Return the body of a transfer's request."""
    return msgspec.convert(approval.request, TransferRequest)
