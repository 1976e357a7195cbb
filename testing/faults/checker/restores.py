"""A restore of the archive keeps each receipt, model, event and transfer that a client has seen."""

from msgspec.structs import replace

from testing.faults.history import RESTORE_KIND, Call, History

# Bounds the archive's lag before the loss.
MAX_LAG_SECONDS = 10.0


def forget_unarchived_results(history: History) -> History:
    """Return `history` with an unknown outcome for each answer that a restore may have undone.

    Those show a hold, a refusal, a delivery's progress or the credit in a quote, which do not wait
    for the archive.
    """
    calls = history.calls
    for fault in (fault for fault in history.faults if fault.kind == RESTORE_KIND):
        recent_calls = [x for x in calls if fault.start - MAX_LAG_SECONDS < x.end < fault.end]
        forgotten_ids = {id(call) for call in recent_calls if _may_be_unarchived(call)}
        held_ids = {x.payment.payment_id for x in recent_calls if _shows_hold(x)}
        forgotten_ids |= {id(x) for x in calls if x.code == "not_found" and x.subject in held_ids}
        unknown = {"outcome": "unknown", "code": "no_response", "payment": None, "delivery": None}
        calls = [replace(call, **unknown) if id(call) in forgotten_ids else call for call in calls]
    return replace(history, calls=calls)


def _may_be_unarchived(call: Call) -> bool:
    is_refused = call.kind == "pay" and call.outcome == "refusal"
    return is_refused or _shows_hold(call) or call.kind in ("get_delivery", "request_quote")


def _shows_hold(call: Call) -> bool:
    return call.payment is not None and call.payment.status == "held"
