"""Quotes and payments use only commitments that are current.

A quote or a finished reissue shows that a commitment was current at some instant of the call. A
replaced commitment never returns, so it is certainly replaced once a call that began after it was
first seen has ended with another one.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from lattice_exchange.protocol.api_payments import PaymentLine
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine
from testing.faults.checker.access import find_first_start_times
from testing.faults.checker.linearizability import Linearization
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History


class _CommitmentLifetimes:
    def __init__(self, history: History) -> None:
        self._replaced_by: dict[str, float] = {}
        self._current_until: dict[str, float] = defaultdict(lambda: -math.inf)
        self._first_reissue_times: dict[str, float] = defaultdict(lambda: math.inf)
        for seller_id in history.cheating_seller_ids + history.forging_seller_ids:
            self._first_reissue_times[seller_id] = -math.inf  # A failed audit delists it.
        self._erasures = list(_iterate_erasures(history.list_calls("reissue")))
        sightings: dict[str, list[tuple[str, Call]]] = defaultdict(list)
        for call in history.list_calls("request_quote", outcome="success"):
            for line in decode_quote(call).lines:
                sightings[line.seller_id].append((line.commitment_id, call))
        for call in history.list_calls("reissue", "change_schema"):
            first_time = self._first_reissue_times[call.party_id]
            self._first_reissue_times[call.party_id] = min(first_time, call.start)
            if call.value is not None:
                sightings[call.party_id].append((call.value, call))
        for seller_sightings in sightings.values():
            self._add_seller(sorted(seller_sightings, key=lambda sighting: sighting[1].end))

    def list_replaced_sellers(
        self, lines: Sequence[QuoteLine | PaymentLine], time: float
    ) -> list[str]:
        """Return the sellers of `lines` whose commitment was certainly replaced before `time`."""
        return [
            line.seller_id
            for line in lines
            if self._replaced_by.get(line.commitment_id, math.inf) < time
        ]

    def may_be_replaced(self, lines: Sequence[QuoteLine | PaymentLine], time: float) -> bool:
        """Return whether a commitment of `lines` may have been replaced before `time`."""
        return any(
            max(self._current_until[line.commitment_id], self._first_reissue_times[line.seller_id])
            < time
            for line in lines
        )

    def may_be_erased(self, lines: Sequence[PaymentLine], time: float) -> bool:
        """Return whether an erasure may have destroyed a table of `lines` before `time`.

        The seller then refuses audits as `superseded`, although the commitment stays listed until
        the erasure's proof has been verified.
        """
        return any(
            call.party_id == line.seller_id
            and call.start < time
            and call.value != line.commitment_id
            and self._current_until[line.commitment_id] < published_time
            for line in lines
            for call, published_time in self._erasures
        )

    def _add_seller(self, sightings: list[tuple[str, Call]]) -> None:
        first_seen_times: dict[str, float] = {}
        for commitment_id, call in sightings:
            self._current_until[commitment_id] = max(self._current_until[commitment_id], call.start)
            for other_id, first_seen_time in list(first_seen_times.items()):
                if other_id != commitment_id and first_seen_time < call.start:
                    self._replaced_by[other_id] = call.end
                    del first_seen_times[other_id]
            if commitment_id not in self._replaced_by:
                first_seen_times.setdefault(commitment_id, call.end)


def _iterate_erasures(replacements: list[Call]) -> Iterator[tuple[Call, float]]:
    """Yield each erasure, with the end of the first confirmed replacement that includes it."""
    for index, call in enumerate(replacements):
        if call.subject == "erase":
            later_calls = (x for x in replacements[index:] if x.party_id == call.party_id)
            yield call, next((x.end for x in later_calls if x.outcome == "success"), math.inf)


def check_commitments(
    history: History, linearization: Linearization, quotes: dict[str, Quote]
) -> Iterator[Violation]:
    """No quote, hold or settlement follows a replacement, and no refusal precedes it."""
    lifetimes = _CommitmentLifetimes(history)
    for call in history.list_calls("request_quote", outcome="success"):
        lines = decode_quote(call).lines
        if seller_ids := lifetimes.list_replaced_sellers(lines, call.start):
            yield Violation(
                "commitment", f"{call.format_summary()} names old commitments: {seller_ids}"
            )
    first_start_times = find_first_start_times(history)
    for call in history.list_calls("pay", outcome="refusal"):
        lines, start = quotes[call.subject].lines, first_start_times[call.idempotency_key]
        # The ledger checks commitments before credits, so this code shows that they have passed.
        if call.code == "quote_outdated" and lifetimes.list_replaced_sellers(lines, start):
            yield Violation("commitment", f"{call.format_summary()} ignores a replacement")
        if call.code == "commitment_replaced" and not lifetimes.may_be_replaced(lines, call.end):
            yield Violation("refusal", f"{call.format_summary()}, but its commitments were current")
    for payment in history.payments:
        lines = payment.lines
        for kind, earliest, latest in linearization.iterate_step_windows(payment.payment_id):
            seller_ids = lifetimes.list_replaced_sellers(lines, earliest)
            if kind in ("hold", "settlement") and seller_ids:
                message = f"the {kind} of {payment.payment_id} follows a reissue by {seller_ids}"
                yield Violation("commitment", message)
            is_claimed = kind == "void" and payment.void_reason == "commitment_replaced"
            if is_claimed and not (
                lifetimes.may_be_replaced(lines, latest)
                or lifetimes.may_be_erased(payment.lines, latest)
            ):
                message = f"{payment.payment_id} was voided, but its commitments were current"
                yield Violation("refusal", message)
