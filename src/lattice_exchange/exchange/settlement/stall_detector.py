"""Finds the payments that stay at one step, by counting sweeps instead of comparing clocks."""

from lattice_exchange.ledger.types import Payment

SWEEP_INTERVAL_SECONDS = 1.0

_STALLED_SWEEP_COUNT = 3


class StallDetector:
    """Counts the consecutive sweeps in which each payment appears."""

    def __init__(self) -> None:
        self._sweep_counts: dict[str, int] = {}

    def find_stalled(self, payments: list[Payment], *, is_overdue: bool = False) -> list[Payment]:
        """Record one sweep, and return those of `payments` that have stalled.

        Args:
            payments: All payments that are at the step now.
            is_overdue: Whether they are known to have waited, which makes all of them stalled.
        """
        increment = _STALLED_SWEEP_COUNT if is_overdue else 1
        counts = self._sweep_counts = {
            payment.payment_id: self._sweep_counts.get(payment.payment_id, 0) + increment
            for payment in payments
        }
        return [item for item in payments if counts[item.payment_id] >= _STALLED_SWEEP_COUNT]
