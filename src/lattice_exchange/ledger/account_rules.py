"""Deposits, withdrawals, suspension of an account and the pause of settlement."""

from collections.abc import Mapping
from typing import Literal

import msgspec
from msgspec.structs import replace

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.authorization import Authorization
from lattice_exchange.ledger.idempotency import Outcome, find_outcome, record_refusal
from lattice_exchange.ledger.spending_rules import (
    THRESHOLD_DETAIL,
    WINDOW_KEYS,
    is_in_window,
    plan_transfer,
    plan_unapproved_transfer,
)
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import EXTERNAL_ACCOUNT_ID, Account, EntryKind, Posting, Transfer
from lattice_exchange.ledger.validation import (
    MAX_TOTAL_CENTS,
    validate_account_id,
    validate_integer,
    validate_text,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


def require_active_account(account: Account) -> None:
    """Refuse if `account` is suspended."""
    if account.is_suspended:
        raise LatticeError(ErrorCode.ACCOUNT_SUSPENDED, f"{account.account_id} is suspended")


def require_available_funds(account: Account, amount_cents: int) -> None:
    """Refuse unless `account` has `amount_cents` available."""
    if account.available_cents < amount_cents:
        raise LatticeError(
            ErrorCode.INSUFFICIENT_FUNDS,
            f"{amount_cents=} exceeds available_cents={account.available_cents}",
        )


class TransferFunds(msgspec.Struct, frozen=True):
    """Move money into or out of the market. All accounts share one namespace of keys.

    A key is often a bank's reference that somebody types, so its other spellings are refused. They
    are not treated as repeats, which would silently drop a distinct transfer of the same amount.

    Attributes:
        key_name: The API key that requested it.
        approved_by: The second key, if one has approved it.
        threshold_cents: The limit on recent transfers of `kind` without `approved_by`, if any.
        refusal: If set, it becomes the outcome of an unused `idempotency_key`, and no funds move.
        confirmed_at: The time of the lost transfer that this one repeats, if any. It then counts
            against `threshold_cents` if it is recent, and is never refused by it.
    """

    kind: Literal[EntryKind.DEPOSIT, EntryKind.WITHDRAWAL]
    account_id: str
    amount_cents: int
    idempotency_key: str
    allow_suspended: bool = False
    key_name: str | None = None
    approved_by: str | None = None
    threshold_cents: int | None = None
    authorization: Authorization | None = None
    refusal: LatticeError | None = None
    confirmed_at: float | None = None

    def __post_init__(self) -> None:
        validate_account_id(self.account_id)
        validate_integer("amount_cents", self.amount_cents, minimum=1)
        validate_text(idempotency_key=self.idempotency_key)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        spelling_key = keys.build_transfer_spelling_key(self.idempotency_key)
        account_key = keys.ACCOUNT_PREFIX + self.account_id
        return [self._build_outcome_key(), spelling_key, account_key, WINDOW_KEYS[self.kind]]

    def apply_to_state(self, state: LedgerState) -> Transfer:
        outcome_key, request = self._build_outcome_key(), f"{self.kind} {self.amount_cents}"
        outcome = find_outcome(state, outcome_key, request)
        if outcome is not None and outcome.transfer is not None:
            return outcome.transfer
        if self.authorization is not None:
            self.authorization.require_current(state.head.pause_version, state.now)
        authors = {"key_name": self.key_name, "approved_by": self.approved_by}
        details, window = {name: value for name, value in authors.items() if value}, None
        if self.threshold_cents is not None and self.approved_by is None:
            if self.confirmed_at is None:
                # Its refusal is not stored, because the approved transfer has the same key.
                window = plan_unapproved_transfer(
                    state, self.kind, self.amount_cents, self.threshold_cents
                )
                details[THRESHOLD_DETAIL] = str(self.threshold_cents)
            elif is_in_window(self.confirmed_at, state.now):
                window = plan_transfer(state, self.kind, self.amount_cents)
                # Every release's verification rejects a window above the entry's threshold.
                total_cents = sum(window.cents_by_hour.values())
                details[THRESHOLD_DETAIL] = str(max(self.threshold_cents, total_cents))
        self._claim_key(state)
        try:
            self._check_funds(state)
        except LatticeError as refusal:
            record_refusal(state, outcome_key, request, refusal)
            raise
        if self.kind is EntryKind.DEPOSIT:
            change_cents = self.amount_cents
            state.head.deposited_cents += self.amount_cents
        else:
            change_cents = -self.amount_cents
            state.head.withdrawn_cents += self.amount_cents
        postings = [
            Posting(self.account_id, available_cents=change_cents),
            Posting(EXTERNAL_ACCOUNT_ID, available_cents=-change_cents),
        ]
        if window is not None:
            state.put_row(WINDOW_KEYS[self.kind], window)
        receipt = state.append_entry(self.kind, self.idempotency_key, postings, details)
        account = state.get_account(self.account_id)
        transfer = Transfer(self.kind, self.amount_cents, account, receipt)
        state.put_row(outcome_key, Outcome(request, transfer=transfer))
        return transfer

    def _claim_key(self, state: LedgerState) -> None:
        spelling_key = keys.build_transfer_spelling_key(self.idempotency_key)
        if (used_spelling := state.get_row(spelling_key, str)) is not None:
            cause = (
                "for a transfer of another party"
                if used_spelling == self.idempotency_key
                else f"as {used_spelling!r}, which differs only in spacing, case or Unicode form"
            )
            raise LatticeError(
                ErrorCode.IDEMPOTENCY_CONFLICT, f"idempotency_key was already used {cause}"
            )
        state.put_row(spelling_key, self.idempotency_key)

    def _check_funds(self, state: LedgerState) -> None:
        if self.refusal is not None:
            raise self.refusal
        if self.kind is EntryKind.WITHDRAWAL:
            account = state.get_account(self.account_id)
            if not self.allow_suspended:
                require_active_account(account)
            require_available_funds(account, self.amount_cents)
        elif state.head.deposited_cents + self.amount_cents > MAX_TOTAL_CENTS:
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED, f"total deposits would exceed {MAX_TOTAL_CENTS} cents"
            )

    def _build_outcome_key(self) -> str:
        return keys.build_transfer_outcome_key(self.account_id, self.idempotency_key)


class SetAccountSuspended(msgspec.Struct, frozen=True):
    """Block or unblock an account's payments and withdrawals. Refunds still reach it.

    A command with a lower `version` than the account's is a delayed one, and has no effect.
    """

    account_id: str
    is_suspended: bool
    version: int

    def __post_init__(self) -> None:
        validate_account_id(self.account_id)
        validate_integer("version", self.version, minimum=0)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return [keys.ACCOUNT_PREFIX + self.account_id]

    def apply_to_state(self, state: LedgerState) -> Account:
        previous = state.get_account(self.account_id)
        if self.version < previous.suspension_version:
            return previous
        account = replace(previous, is_suspended=self.is_suspended, suspension_version=self.version)
        state.put_row(keys.ACCOUNT_PREFIX + self.account_id, account)
        if account.is_suspended != previous.is_suspended:
            details = {"state": "suspended" if self.is_suspended else "active"}
            state.append_entry(EntryKind.SUSPENSION, self.account_id, details=details)
        return account


class SetSettlementPaused(msgspec.Struct, frozen=True):
    """Stop or resume all holds and payouts. Voids, releases and transfers continue.

    A command with a lower `version` than the head's is a delayed one, and has no effect.
    """

    is_paused: bool
    version: int

    def __post_init__(self) -> None:
        validate_integer("version", self.version, minimum=0)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return []

    def apply_to_state(self, state: LedgerState) -> None:
        if self.version < state.head.pause_version:
            return
        state.head.pause_version = self.version
        state.put_row(keys.HEAD_KEY, state.head)
        if state.head.is_paused != self.is_paused:
            state.head.is_paused = self.is_paused
            details = {"state": "paused" if self.is_paused else "active"}
            state.append_entry(EntryKind.PAUSE, "settlement", details=details)
