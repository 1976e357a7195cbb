"""The content of quotes, and the valuation jobs that produce them."""

import math
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, ValuationJob
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import SignedDocument, decode_document, verify_document
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History

# The reasons for an omission that make a quote `partial`, from docs/reference/quotes.md.
UNAVAILABILITY_REASONS = frozenset(
    {
        *("offline", "unresponsive", "paused", "buyer_not_approved", "paused_by_operator"),
        *("suspended", "revoked", "not_listed", "audit_overdue", "commitment_changing"),
        *("evidence_pending", "evidence_invalid", "second_node"),
        *("presence_unconfirmed", "policy_unconfirmed", "other_schema"),
    }
)

# The documented bound between processors, and the error of a float.
MAX_DELIVERABLE_DIFFERENCE_POINTS = 0.201


def decode_quote(call: Call) -> Quote:
    """Return the quote that `call` received."""
    return decode_document(call.quote, Quote)


def index_quotes(history: History) -> dict[str, Quote]:
    """Return the issued quotes by ID."""
    documents = [call.quote for call in history.list_calls("request_quote")]
    documents += [call.job.quote for call in history.calls if call.job]
    quotes = (decode_document(signed, Quote) for signed in documents if signed)
    return {quote.quote_id: quote for quote in quotes}


def is_signed(
    document: SignedDocument | None, document_type: type[msgspec.Struct], public_key: bytes
) -> bool:
    """Return whether `document` has a valid signature of `public_key`."""
    try:
        return document is not None and bool(verify_document(document, document_type, public_key))
    except LatticeError:
        return False


def check_quotes(history: History, quotes: dict[str, Quote]) -> Iterator[Violation]:
    """Each quote is signed, answers its request, and reads back unchanged from any node."""
    for call in history.list_calls("request_quote", outcome="success"):
        yield from _check_quote(call, call.quote, history.public_key)
        if quotes[(quote := decode_quote(call)).quote_id] != quote:
            yield Violation("quote", f"{call.format_summary()} reuses the ID {quote.quote_id}")
    for call in history.list_calls("get_quote"):
        has_changed = call.quote is not None and decode_quote(call) != quotes[call.subject]
        if has_changed or call.code == "not_found":
            message = f"{call.format_summary()} does not return the issued quote"
            yield Violation("durability", message)


def check_equal_offers(history: History) -> Iterator[Violation]:
    """Equal evidence has one deliverable gain for a task, on any node and with any `estimate`.

    `check_history` omits this, because the market's prior moves while the first sellers enroll.
    """
    groups = defaultdict(list)
    for quote in index_quotes(history).values():
        evidence = frozenset((x.commitment_id, frozenset(x.pilot_ids)) for x in quote.lines)
        groups[quote.task_id, evidence].append((quote.deliverable_gain, quote.quote_id))
    for (_, evidence), gains in groups.items():
        if evidence and max(gains)[0] - min(gains)[0] > MAX_DELIVERABLE_DIFFERENCE_POINTS:
            yield Violation("quote", f"equal evidence has the gains {min(gains)} and {max(gains)}")


def check_jobs(history: History) -> Iterator[Violation]:
    """A key names one job, which ends with one result and never returns to `pending`."""
    calls_by_job: dict[tuple[str, str], list[Call]] = defaultdict(list)
    job_ids: dict[tuple[str, str], str] = {}
    for call in history.list_calls("submit_job", "get_job", outcome="success"):
        calls_by_job[call.party_id, call.job.job_id].append(call)
        if call.kind == "submit_job":
            job_id = job_ids.setdefault((call.party_id, call.idempotency_key), call.job.job_id)
            if job_id != call.job.job_id:
                yield Violation("job", f"{call.format_summary()} starts a second job")
    for call in history.list_calls("get_job"):
        if call.code == "not_found":
            yield Violation("job", f"{call.format_summary()} after the job was accepted")
    for (_, job_id), calls in calls_by_job.items():
        final_calls = [call for call in calls if call.job.status != "pending"]
        results: set[ValuationJob] = {call.job for call in final_calls}
        if len(results) != 1:
            yield Violation("job", f"{job_id} has {len(results)} results")
            continue
        end_time, [job] = min(call.end for call in final_calls), results
        if any(call.job != job and call.start > end_time for call in calls):
            yield Violation("job", f"{job_id} is pending after its result")
        if job.quote is not None:
            submission = next(call for call in calls if call.kind == "submit_job")
            yield from _check_quote(submission, job.quote, history.public_key)
        elif job.error.code != "seller_unavailable":
            yield Violation("job", f"{job_id} failed with {job.error}")


def _check_quote(call: Call, signed: SignedDocument, public_key: bytes) -> Iterator[Violation]:
    quote = decode_document(signed, Quote)
    requirements = _evaluate_quote(call.quote_request, quote) | {
        "is signed": is_signed(signed, Quote, public_key),
        "names its buyer": quote.buyer_id == call.party_id,
    }
    for requirement in (text for text, is_met in requirements.items() if not is_met):
        yield Violation("quote", f"{call.format_summary()}: expected a quote that {requirement}")


def _evaluate_quote(request: QuoteRequest, quote: Quote) -> dict[str, bool]:
    sold_ids = [line.seller_id for line in quote.lines]
    named_ids = sold_ids + [seller.seller_id for seller in quote.omitted]
    has_unavailable = any(seller.reason in UNAVAILABILITY_REASONS for seller in quote.omitted)
    low, high = quote.gain_interval
    gains = (low, high, quote.predicted_gain, quote.deliverable_gain, quote.priced_gain)
    budget_cents = math.inf if request.budget_cents is None else request.budget_cents
    return {
        "names its task": quote.task_id == request.task_id,
        "has the requested estimate": quote.estimate == request.estimate or not sold_ids,
        "has lines that sum to its price": (
            sum(line.amount_cents for line in quote.lines) == quote.price_cents
        ),
        "has no line below its reserve": all(
            line.amount_cents >= line.reserve_cents >= 0 for line in quote.lines
        ),
        "names each seller once": len(named_ids) == len(set(named_ids)),
        "accounts for each requested seller": (
            request.is_search or set(named_ids) == set(request.seller_ids)
        ),
        "sells only requested sellers": set(sold_ids) <= set(request.seller_ids or sold_ids),
        "keeps to the seller limit": len(sold_ids) <= (request.max_seller_count or math.inf),
        "keeps to the budget": quote.price_cents <= budget_cents,
        "is partial if and only if a seller is unavailable": (
            (quote.status == "partial") == has_unavailable
        ),
        "is complete under require_all": not (request.require_all and has_unavailable),
        "has its predicted gain in its interval": low <= quote.predicted_gain <= high,
        "prices no more than is deliverable": (
            0 <= quote.priced_gain <= max(quote.deliverable_gain, 0)
        ),
        "has gains rounded to a tenth": all(gain == round(gain, 1) for gain in gains),
    }
