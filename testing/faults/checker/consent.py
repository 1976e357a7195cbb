"""A clinic's approvals, purposes and pauses hold, and each stated cause of an omission is true.

No rule here depends on how fast a change spreads. A payment that starts after a change obeys it,
and a node that has shown a change never shows an earlier policy again.
"""

import bisect
import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.gateway.seller_messages import Policy
from testing.faults.checker.access import CLOCK_MARGIN_SECONDS
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History

SOLD = "sold"
OFFERED = "offered"


class _Version(NamedTuple):
    """A policy that may have been in force during [`start`, `replaced_by`]."""

    policy: Policy
    start: float
    replaced_by: float


def check_consent(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """Every payment and quote is explained by the policies that the clinics had set."""
    versions = _list_versions(history)
    yield from _check_payments(history, quotes, versions)
    yield from _check_quotes(history, versions)


def list_final_payments(history: History) -> list[Payment]:
    """Return each payment that a call or the final state shows as settled or voided."""
    payments = [*filter(None, (call.payment for call in history.calls)), *history.payments]
    return list({item.payment_id: item for item in payments if item.status != "held"}.values())


def _list_versions(history: History) -> dict[str, list[_Version]]:
    """One clinic's commands do not overlap, and each has applied when it returns."""
    versions = defaultdict(lambda: [_Version(Policy(), -math.inf, math.inf)])
    for call in history.list_calls("set_policy"):
        earlier = versions[call.party_id]
        earlier[-1] = earlier[-1]._replace(replaced_by=call.end)
        earlier.append(_Version(call.policy, call.start, math.inf))
    return versions


def _check_payments(
    history: History, quotes: dict[str, Quote], versions: dict[str, list[_Version]]
) -> Iterator[Violation]:
    pay_calls = sorted(history.list_calls("pay"), key=lambda call: -call.start)
    start_times = {call.subject: call.start for call in pay_calls}
    end_times = {
        call.payment.quote_id: call.end
        for call in sorted(history.calls, key=lambda call: -call.end)
        if call.payment and call.payment.status != "held"
    }
    payments = {payment.quote_id: payment for payment in list_final_payments(history)}
    for quote_id in payments.keys() & start_times.keys() & quotes.keys():
        payment, quote, end = (
            payments[quote_id],
            quotes[quote_id],
            end_times.get(quote_id, math.inf),
        )
        # A clinic's wider policy may take any time to arrive, so any earlier one explains a void.
        start = -math.inf if payment.void_reason else start_times[quote_id]
        is_explained = _build_predicate(payment.void_reason or SOLD, quote.buyer_id, quote)
        explained_count = sum(
            any(
                version.start <= end
                and start <= version.replaced_by
                and is_explained(version.policy)
                for version in versions[line.seller_id]
            )
            for line in payment.lines
        )
        if payment.void_reason is None and explained_count < len(payment.lines):
            yield Violation("consent", f"{payment.payment_id} settled against a clinic's policy")
        elif payment.lines and not explained_count:
            yield Violation("refusal", f"{payment.payment_id} has a false {payment.void_reason=}")


def _check_quotes(history: History, versions: dict[str, list[_Version]]) -> Iterator[Violation]:
    # By run of a node and seller: the end of each call, and the latest version shown until then.
    shown: dict[tuple, list[tuple[float, int]]] = defaultdict(lambda: [(-math.inf, 0)])
    for call in sorted(history.list_calls("request_quote"), key=lambda call: call.end):
        quote = call.quote and decode_quote(call)
        for seller_id, outcome in _list_outcomes(call, quote):
            earlier = shown[call.node_index, _count_restarts(history, call), seller_id]
            _, min_index = earlier[bisect.bisect(earlier, (call.start, 0)) - 1]
            if outcome == "policy_unconfirmed":  # An earlier process may have any earlier policy.
                min_index = 0
            is_explained = _build_predicate(outcome, call.party_id, quote)
            indices = [
                index
                for index, version in enumerate(versions[seller_id])
                if index >= min_index and version.start <= call.end and is_explained(version.policy)
            ]
            if not indices or not _may_be_absent(history, call, seller_id, outcome):
                yield Violation("consent", f"{call.format_summary()}: {seller_id} is {outcome}")
            else:
                earlier.append((call.end, max(indices[0], earlier[-1][1])))


def _list_outcomes(call: Call, quote: Quote | None) -> list[tuple[str, str]]:
    """Return each seller that the answer names, with `OFFERED` or the reason for its omission."""
    if quote is None:
        return re.findall(r"([\w.-]+) \((\w+)\)", call.unavailable_message or "")
    offered = [(line.seller_id, OFFERED) for line in quote.lines]
    return offered + [(seller.seller_id, seller.reason) for seller in quote.omitted]


def _build_predicate(outcome: str, buyer_id: str, quote: Quote | None) -> Callable[[Policy], bool]:
    """Return whether a policy explains `outcome`. Any policy explains one that is not about it."""
    is_about_one_seller = quote is not None and len(quote.lines) + len(quote.omitted) == 1
    has_pilots = is_about_one_seller and bool(quote.pilot_ids)

    def is_explained(policy: Policy) -> bool:
        is_approved = policy.approved_buyer_ids is None or buyer_id in policy.approved_buyer_ids
        are_pilots_approved = "pilot" in policy.approved_purposes
        is_permitted = is_approved and (are_pilots_approved or not has_pilots)
        return {
            SOLD: is_permitted,
            OFFERED: is_permitted and not policy.paused,
            "buyer_not_approved": not is_approved,
            "purpose_not_approved": not are_pilots_approved,
            "paused": policy.paused,
            "policy_unconfirmed": policy.paused or not (is_approved and are_pilots_approved),
        }.get(outcome, True)

    return is_explained


def _may_be_absent(history: History, call: Call, seller_id: str, outcome: str) -> bool:
    """No run starts a second node, and only a fault or the operator disconnects a seller.

    Only a seller's own fault leaves the report of an earlier process, with another policy.
    """
    if outcome == "policy_unconfirmed":
        return any(
            fault.target in (seller_id, "") and fault.start - CLOCK_MARGIN_SECONDS < call.end
            for fault in history.faults
        )
    if outcome != "offline":
        return outcome != "second_node"
    return any(fault.start - CLOCK_MARGIN_SECONDS < call.end for fault in history.faults) or any(
        other.party_id == seller_id and other.start < call.end
        for other in history.list_calls("set_status")
    )


def _count_restarts(history: History, call: Call) -> int:
    return sum(
        fault.target == f"exchange-{call.node_index}"
        and "pause" not in fault.kind
        and fault.end < call.end
        for fault in history.faults
    )
