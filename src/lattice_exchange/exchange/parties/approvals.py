"""The operator's requests that need a second key, and the rules for deciding them."""

import secrets
from collections.abc import Callable
from typing import Literal, get_args

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.parties.named_keys import KeyIndex
from lattice_exchange.protocol.api import PRIMARY_KEY_NAME, Identity, RequestBody
from lattice_exchange.protocol.api_access import Approval, ApprovalAction, TransferAction
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.text.formatting import format_time
from lattice_exchange.store.base import StoreError

OPERATOR_IDENTITY = Identity(role="operator", party_id="operator")
APPROVAL_LIFETIME_SECONDS = 86_400
MAX_PENDING_COUNT = 1_000
_TRANSFER_ACTIONS = get_args(TransferAction)
_TRANSIENT_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)

Decision = Literal["approved", "rejected"]


class ApprovalIndex:
    """The state that the directory's log gives."""

    def __init__(self, keys: KeyIndex, clock: Callable[[], float], operator_key_hash: str) -> None:
        self._operator_key_hash = operator_key_hash
        self._keys = keys
        self._clock = clock
        self._approvals: dict[str, Approval] = {}
        self._open_approvals: dict[str, Approval] = {}
        self._request_versions: dict[str, int] = {}
        self._former_key_ids: set[str] = set()

    def apply_approval(
        self, approval: Approval, operator_key_hash: str | None, version: int
    ) -> None:
        """Add an approval, or replace its state. An open one ends with its primary key.

        Otherwise a request of a stolen primary key would appear to be its successor's.
        """
        if _is_open(approval) and operator_key_hash != self._operator_key_hash:
            self._former_key_ids.add(approval.approval_id)
        if approval.failure_reason is not None:  # See `encode_status`.
            approval = replace(approval, status="failed")
        self._approvals[approval.approval_id] = approval
        if _is_open(approval):
            self._open_approvals[approval.approval_id] = approval
        else:
            self._open_approvals.pop(approval.approval_id, None)
        self._request_versions.setdefault(approval.approval_id, version)

    def get_request_version(self, approval_id: str) -> int:
        """Return the directory's version at the request, which is the state that it changes."""
        return self._request_versions[approval_id]

    def is_open(self, approval_id: str, expected_status: str | None = None) -> bool:
        """Return whether the log has the request and lacks its end, even if it has expired."""
        stored = self._approvals.get(approval_id)
        return stored is not None and _is_open(stored) and expected_status in (None, stored.status)

    def list_open_transfers(self) -> list[Approval]:
        """Return the transfers whose end the log lacks, expired ones included."""
        return [x for x in self._open_approvals.values() if x.action in _TRANSFER_ACTIONS]

    def has_completed_duplicate(self, approval: Approval) -> bool:
        """Return whether another approval of the same request and key is completed."""
        content = msgspec.json.encode(approval.request)
        return any(
            (x.status, x.action, x.requested_by)
            == ("completed", approval.action, approval.requested_by)
            and x.approval_id != approval.approval_id
            and msgspec.json.encode(x.request) == content
            for x in self._approvals.values()
        )

    def is_usable(self, approval: Approval) -> bool:
        """Return whether `approval` is open, and neither it nor one of its keys has ended."""
        key_names = filter(None, (approval.requested_by, approval.decided_by))
        return (
            _is_open(approval)
            and approval.expires_at > self._clock()
            and approval.approval_id not in self._former_key_ids
            and all(self._keys.is_active(OPERATOR_IDENTITY, name) for name in key_names)
        )

    def require_usable(self, approval_id: str) -> None:
        """Raise `version_conflict` unless the approval `is_usable`."""
        if not self.is_usable(approval := self.require_approval(approval_id)):
            status = "expired" if _is_open(approval) else approval.status
            raise build_ended_error(replace(approval, status=status))

    def list_approvals(self) -> list[Approval]:
        """Return all approvals, newest first."""
        return [self.require_approval(approval_id) for approval_id in reversed(self._approvals)]

    def require_approval(self, approval_id: str) -> Approval:
        """Return the approval with its current status, or raise `not_found`.

        Only the ledger can tell that an approved transfer has expired without an effect.
        """
        if (approval := self._approvals.get(approval_id)) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"no request has {approval_id=}")
        if not _is_open(approval) or self.is_usable(approval) or is_approved_transfer(approval):
            return approval
        return replace(approval, status="expired")

    def plan_approval(
        self, action: ApprovalAction, request: RequestBody, key_name: str
    ) -> Approval:
        """Return the pending or approved approval of exactly this request, or else a new one."""
        content = msgspec.json.encode(request)
        for approval in reversed(self._open_approvals.values()):
            if (
                (approval.action, approval.requested_by) == (action, key_name)
                and msgspec.json.encode(approval.request) == content
                and self.is_usable(approval)
            ):
                return approval
        now = self._clock()
        return Approval(
            approval_id=f"apr_{secrets.token_hex(8)}",
            action=action,
            request=msgspec.to_builtins(request),
            requested_by=key_name,
            created_at=now,
            expires_at=now + APPROVAL_LIFETIME_SECONDS,
        )

    def require_new_request(self, approval: Approval) -> None:
        """Raise unless the pending `approval` is still to be stored."""
        if approval.approval_id in self._approvals:
            raise build_approval_error(approval)
        pending = [x for x in self._open_approvals.values() if x.status == "pending"]
        is_full = len(pending) >= MAX_PENDING_COUNT  # `is_usable` is far slower.
        if is_full and sum(map(self.is_usable, pending)) >= MAX_PENDING_COUNT:
            message = f"{MAX_PENDING_COUNT:,} requests already await an approval"
            raise LatticeError(ErrorCode.LIMIT_EXCEEDED, message)

    def require_second_approver(self) -> None:
        """Refuse unless an active key other than the primary one can approve."""
        keys = self._keys.list_keys(OPERATOR_IDENTITY)
        if not any(key.status == "active" and "approve" in key.scopes for key in keys):
            message = "approval_threshold_cents needs a named key with the scope approve"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)

    def build_decision(self, approval_id: str, decision: Decision, caller: Identity) -> Approval:
        """Return the approval after `decision`, or refuse. The ledger ends approved transfers."""
        approval = self.require_approval(approval_id)
        can_end = decision == "rejected" and not is_approved_transfer(approval)
        if approval.status != "pending" and not (approval.status == "approved" and can_end):
            raise build_ended_error(approval)
        self._keys.require_active_identity(caller, caller.key_name)
        if decision == "approved":
            requester = self._keys.require_active_identity(caller, approval.requested_by)
            if self._find_controlling_key(requester) == caller.key_name:
                raise LatticeError(
                    ErrorCode.FORBIDDEN,
                    f"the key {caller.key_name!r} made this request or created the key that did, "
                    "so another key must approve it",
                )
        return replace(approval, status=decision, decided_by=caller.key_name)

    def _find_controlling_key(self, requester: Identity) -> str:
        """A key that cannot approve is created by one key alone, which can keep its secret."""
        lineage = self._keys.list_lineage(requester)
        return next((key.name for key in lineage if "approve" in key.scopes), PRIMARY_KEY_NAME)


def build_approval_error(approval: Approval) -> LatticeError:
    """Return the answer to a request whose `approval` is pending."""
    return LatticeError(
        ErrorCode.APPROVAL_REQUIRED,
        f"this needs a second key, which must approve {approval.approval_id} "
        f"by {format_time(approval.expires_at)}",
    )


def build_ended_error(approval: Approval) -> LatticeError:
    """Return the answer to a decision that the status of `approval` does not allow."""
    reason = f": {approval.failure_reason}" if approval.failure_reason else ""
    message = f"{approval.approval_id} is {approval.status}{reason}"
    return LatticeError(ErrorCode.VERSION_CONFLICT, message)


def build_failure(approval: Approval, refusal: LatticeError) -> Approval:
    """Return `approval` after `refusal` has ended it."""
    return replace(approval, status="failed", failure_reason=f"{refusal.code}: {refusal.message}")


def encode_status(approval: Approval) -> Approval:
    """Return `approval` as the log stores it. Release 0.4.0 cannot decode the status `failed`."""
    return replace(approval, status="rejected") if approval.status == "failed" else approval


def is_final_refusal(error: LatticeError) -> bool:
    """Return whether `error` refuses a request, as opposed to leaving it undecided."""
    return not isinstance(error, StoreError) and error.code not in _TRANSIENT_CODES


def is_approved_transfer(approval: Approval) -> bool:
    """Return whether the ledger may have carried out `approval` without the log's knowledge."""
    return approval.status == "approved" and approval.action in _TRANSFER_ACTIONS


def _is_open(approval: Approval) -> bool:
    return approval.status in ("pending", "approved")
