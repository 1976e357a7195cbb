"""No named key spends more than its monthly limit, or works after its revocation."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from testing.faults.checker.escrow_model import Timeline
from testing.faults.checker.violations import Violation
from testing.faults.history import History


class SpendingModel:
    """What each key and the keys below it have spent at every position, within one month."""

    def __init__(self, history: History, timeline: Timeline) -> None:
        self.keys = {key.name: key for keys in history.named_keys.values() for key in keys}
        # By key name, each position of a change with the cents spent until then.
        self.totals: dict[str, list[tuple[int, int]]] = defaultdict(lambda: [(0, 0)])
        changes = [
            (position, cents, payment.key_name)
            for payment in history.payments
            for kind, cents in [
                ("hold", payment.amount_cents),
                ("void", -payment.amount_cents),
                ("refund", -payment.refunded_cents),
            ]
            if (position := timeline.steps[payment.payment_id].get(kind))
        ]
        for position, cents, key_name in sorted(changes):
            for name in self.list_lineage(key_name):
                self.totals[name].append((position, self.totals[name][-1][1] + cents))

    def list_lineage(self, name: str | None) -> list[str]:
        """Return `name` and the named keys above it."""
        return [name, *self.list_lineage(self.keys[name].created_by)] if name in self.keys else []

    def get_limit(self, name: str) -> float:
        """Return the key's limit in cents."""
        limit_cents = self.keys[name].monthly_limit_cents
        return math.inf if limit_cents is None else limit_cents

    def find_excess_position(self, key_name: str, price_cents: int, floor: int) -> int | None:
        """Return the first position from `floor` at which the key cannot pay `price_cents`."""
        positions = []
        for name in self.list_lineage(key_name):
            totals = self.totals[name]
            first_index = bisect_right(totals, floor, key=lambda total: total[0]) - 1
            positions += [
                max(position, floor)
                for position, cents in totals[first_index:]
                if cents + price_cents > self.get_limit(name)
            ]
        return min(positions, default=None)


def check_named_keys(history: History, timeline: Timeline) -> Iterator[Violation]:
    """Check totals and revocations. `linearize_calls` checks each `spending_limit_exceeded`."""
    model = SpendingModel(history, timeline)
    for name, key in model.keys.items():
        totals = [cents for _, cents in model.totals[name]]
        if max(totals) > model.get_limit(name) or totals[-1] != key.spent_cents:
            yield Violation("named_key", f"{key} has spent {totals}")
    key_names = defaultdict(set)
    for call in history.list_calls("pay"):
        key_names[call.subject].add(call.key_name)
    for payment in history.payments:
        key_name = payment.key_name if payment.key_name in model.keys else None
        if key_name not in key_names.get(payment.quote_id, [None]):
            yield Violation("named_key", f"{payment.payment_id} has {payment.key_name=}")
    for call in history.list_calls("create_named_key", outcome="success"):
        if call.key_name not in model.keys:
            yield Violation("durability", f"the key of {call.format_summary()} is lost")
    revocations = history.list_calls("revoke_named_key")
    for call in history.list_calls("use_named_key"):
        calls = [x for x in revocations if x.key_name in model.list_lineage(call.key_name)]
        is_revoked = any(x.outcome == "success" and x.end < call.start for x in calls)
        if call.outcome == "success" and is_revoked:
            yield Violation("named_key", f"{call.format_summary()} with a revoked key")
        if call.code == "unauthenticated" and not any(x.start < call.end for x in calls):
            yield Violation("refusal", f"{call.format_summary()} without a revocation")
