"""The monthly limits of buyers' API keys, and the limit on transfers by one operator key."""

import time
from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import BuyerActivity, EntryKind, Payment, WithdrawalWindow
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.text.formatting import format_cents

# In the `details` of a deposit or a withdrawal that counts against the threshold.
THRESHOLD_DETAIL = "approval_threshold_cents"
WINDOW_KEYS = {
    EntryKind.DEPOSIT: keys.DEPOSIT_WINDOW_KEY,
    EntryKind.WITHDRAWAL: keys.WITHDRAWAL_WINDOW_KEY,
}
_WINDOW_HOURS = 24


def get_monthly_spending(activity: BuyerActivity, now: float) -> tuple[int, dict[str, int]]:
    """Return the current month's index and spending by key. A late clock reopens no month."""
    date = time.gmtime(now)
    month_index = 12 * (date.tm_year - 1970) + date.tm_mon - 1
    if month_index > activity.month_index:
        return month_index, {}
    return activity.month_index, activity.spent_cents_by_key


def read_monthly_spending(state: LedgerState, buyer_id: str) -> tuple[int, dict[str, int]]:
    """Return `get_monthly_spending` for the buyer's row."""
    return get_monthly_spending(state.get_activity(buyer_id), state.now)


def require_spending_limits(
    state: LedgerState, buyer_id: str, amount_cents: int, limits: Mapping[str, int | None]
) -> None:
    """Refuse if `amount_cents` would take a key past its entry in `limits`."""
    _, spent_cents_by_key = read_monthly_spending(state, buyer_id)
    for key_name, limit_cents in limits.items():
        spent_cents = spent_cents_by_key.get(key_name, 0)
        if limit_cents is not None and spent_cents + amount_cents > limit_cents:
            raise LatticeError(
                ErrorCode.SPENDING_LIMIT_EXCEEDED,
                f"the key {key_name!r} has spent {format_cents(spent_cents)} of its monthly limit "
                f"of {format_cents(limit_cents)}, and the price is {format_cents(amount_cents)}",
            )


def record_spending(state: LedgerState, previous: Payment | None, payment: Payment) -> None:
    """Charge the change from `previous` to `payment` to its keys, unless its month has ended."""
    change_cents = payment.spent_cents - (previous.spent_cents if previous else 0)
    activity = state.get_activity(payment.buyer_id)
    if not (change_cents and payment.charged_key_names) or (
        payment.month_index < activity.month_index
    ):
        return
    is_same_month = payment.month_index == activity.month_index
    spending = Counter(activity.spent_cents_by_key if is_same_month else {})
    spending.update(dict.fromkeys(payment.charged_key_names, change_cents))
    activity = replace(
        activity, month_index=payment.month_index, spent_cents_by_key=dict(+spending)
    )
    state.put_row(keys.ACTIVITY_PREFIX + payment.buyer_id, activity)


def add_transfer(window: WithdrawalWindow, now: float, amount_cents: int) -> WithdrawalWindow:
    """Return `window` with a transfer. It keeps whole hours, which cover 24 to 25 hours."""
    hour = int(now // 3_600)
    recent = {x: cents for x, cents in window.cents_by_hour.items() if x >= hour - _WINDOW_HOURS}
    return WithdrawalWindow(recent | {hour: recent.get(hour, 0) + amount_cents})


def is_in_window(timestamp: float, now: float) -> bool:
    """Return whether `add_transfer` at `now` keeps a transfer that was added at `timestamp`."""
    return timestamp // 3_600 >= now // 3_600 - _WINDOW_HOURS


def plan_transfer(state: LedgerState, kind: EntryKind, amount_cents: int) -> WithdrawalWindow:
    """Return the window of `kind` after a transfer without an approval."""
    stored = state.get_row(WINDOW_KEYS[kind], WithdrawalWindow) or WithdrawalWindow()
    return add_transfer(stored, state.now, amount_cents)


def plan_unapproved_transfer(
    state: LedgerState, kind: EntryKind, amount_cents: int, threshold_cents: int
) -> WithdrawalWindow:
    """Return the window of `kind` after a transfer, or raise `approval_required`.

    All parties and keys share the window, so dividing a transfer among them gains nothing.
    """
    window = plan_transfer(state, kind, amount_cents)
    if (total_cents := sum(window.cents_by_hour.values())) > threshold_cents:
        raise LatticeError(
            ErrorCode.APPROVAL_REQUIRED,
            f"{kind}s without an approval would total {format_cents(total_cents)} in "
            f"{_WINDOW_HOURS} hours, above the threshold of {format_cents(threshold_cents)}",
        )
    return window
