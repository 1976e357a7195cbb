"""Audits gate every payout, faults never count as fraud, and privacy budget never returns."""

import math
from collections import defaultdict
from collections.abc import Iterator

from lattice_exchange.protocol.api_operator import SellerStatus
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote
from testing.faults.checker.access import CLOCK_MARGIN_SECONDS
from testing.faults.checker.linearizability import Linearization
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History

EPSILON_TOLERANCE = 1e-9
HOLD_SECONDS = 600.0
MIN_AUDITED_POINTS = 0.5


def check_audits(history: History, linearization: Linearization) -> Iterator[Violation]:
    """No seller is credited that cannot have passed an audit after the hold."""
    stops = [fault for fault in history.faults if fault.stops_seller]
    for payment in history.payments:
        payment_id, seller_ids = payment.payment_id, {line.seller_id for line in payment.lines}
        windows = list(linearization.iterate_step_windows(payment_id))[:2]
        start, end = (windows[0][1], windows[-1][2]) if windows else (-math.inf, math.inf)
        stopped_ids = {
            fault.target
            for fault in stops
            if fault.start + CLOCK_MARGIN_SECONDS < start and end < fault.end - CLOCK_MARGIN_SECONDS
        }
        unaudited_ids = seller_ids & {*stopped_ids, *history.cheating_seller_ids}
        if payment.status == "settled" and unaudited_ids:
            yield Violation("audit", f"{payment_id} credited {sorted(unaudited_ids)}")
        yield from _check_void_reason(history, payment, start, end)


def check_sellers(history: History) -> Iterator[Violation]:
    """Only a cheating seller is marked, and no seller exceeds its ceiling or regains budget."""
    for report in history.failed_audits:
        # A pilot's noise can fall short by chance, but absence fails no audit.
        is_chance = report.kind == "outcome" and "buyer's task" in report.reason
        is_forged = report.kind == "outcome" and report.seller_id in history.forging_seller_ids
        if not (is_chance or is_forged or report.seller_id in history.cheating_seller_ids):
            yield Violation("seller", f"an honest seller has {report}")
    exposed_ids = {report.seller_id for report in history.failed_audits if report.kind != "outcome"}
    dishonest_ids = {*history.cheating_seller_ids, *history.forging_seller_ids}
    spent_epsilons = defaultdict(list)
    for call in history.list_calls("get_cluster_status", outcome="success"):
        for seller in call.cluster_status.sellers:
            is_honest = seller.seller_id not in dishonest_ids
            is_exposed = seller.seller_id in exposed_ids and call.start > history.idle_time
            is_excluded = seller.state in ("rejected", "delisted", "locked")
            if is_honest and is_excluded and not _is_changing_schema(history, call, seller):
                yield Violation("seller", f"{call.format_summary()} reports {seller}")
            if is_exposed and seller.state == "listed":
                yield Violation("audit", f"{seller.seller_id} is listed after a failed audit")
            if budget := seller.remaining_budget:
                spent_epsilons[seller.seller_id].append((call.start, budget["spent_epsilon"]))
                if budget["spent_epsilon"] > budget["ceiling_epsilon"] + EPSILON_TOLERANCE:
                    yield Violation("seller", f"{seller.seller_id} exceeds its ceiling: {budget}")
    for seller_id, samples in spent_epsilons.items():
        final_epsilon, peak_epsilon = max(samples)[1], max(epsilon for _, epsilon in samples)
        if final_epsilon < peak_epsilon - EPSILON_TOLERANCE:
            yield Violation("seller", f"{seller_id} has {final_epsilon=} after {peak_epsilon=}")


def check_outcome_audits(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """A failed outcome audit voids its payment, and each such void has a report.

    A run with forging sellers audits every payment that it may, so they earn nothing for a pilot.
    """
    reports = [report for report in history.failed_audits if report.kind == "outcome"]
    failed_ids = {report.payment_id for report in reports}
    for payment in history.payments:
        payment_id, quote = payment.payment_id, quotes.get(payment.quote_id)
        if payment.void_reason == "outcome_audit_failed" and payment_id not in failed_ids:
            yield Violation("refusal", f"{payment_id} was voided without a failed outcome audit")
        if payment.status != "settled" or quote is None:
            continue
        is_forged = quote.paid_gain - quote.surrogate_gain > MIN_AUDITED_POINTS and any(
            line.seller_id in history.forging_seller_ids and line.pilot_ids and line.amount_cents
            for line in quote.lines
        )
        if is_forged or payment_id in failed_ids:
            yield Violation("audit", f"{payment_id} settled without passing an outcome audit")


def _is_changing_schema(history: History, call: Call, seller: SellerStatus) -> bool:
    """Return whether `call` shows `seller` as `retired` between its move and its next listing."""
    moves = [x for x in history.list_calls("change_schema") if x.party_id == seller.seller_id]
    if not moves or (seller.state, seller.reason) != ("delisted", "retired"):
        return False
    listings = [
        (other, status.commitment_id)
        for other in history.list_calls("get_cluster_status", outcome="success")
        for status in other.cluster_status.sellers
        if (status.seller_id, status.state) == (seller.seller_id, "listed")
    ]
    old_ids = {key for other, key in listings if other.end < moves[0].end}
    relisting_times = [other.end for other, key in listings if key not in old_ids]
    return moves[0].start < call.end and call.start < min([*relisting_times, history.idle_time])


def _check_void_reason(
    history: History, payment: Payment, start: float, end: float
) -> Iterator[Violation]:
    """`payment` was held for at most [start, end]."""
    is_honest = all(line.seller_id not in history.cheating_seller_ids for line in payment.lines)
    if payment.void_reason == "audit_failed" and is_honest:
        yield Violation("seller", f"{payment.payment_id} was voided for a failed audit")
    if payment.void_reason == "hold_expired" and end - start < HOLD_SECONDS:
        yield Violation("refusal", f"{payment.payment_id} has a false {payment.void_reason=}")
