"""Ends training sessions and mixtures, for the node and the clinic."""

import msgspec

from lattice_exchange.protocol.gateway.training_messages import SOLO_PILOT_PREFIX, MixtureAnswer
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import MixtureRelease, Reservation, TrainingSession


def close_session(state: SellerState, session: TrainingSession) -> None:
    """Refuse all further rounds of `session`, and delete its update, input map and reservation."""
    with state.open_transaction():
        session.is_closed, session.latest_update = True, b""
        session.request = msgspec.structs.replace(session.request, input_map=b"")
        state.put_document(session, session.request.pilot_id)
        state.delete_document(Reservation, session.request.pilot_id)


def close_sessions(
    state: SellerState, batch_ids: set[int] | None = None, *, keeps_paid_solo_pilots: bool = False
) -> None:
    """Close the sessions and unsent mixtures that read any of `batch_ids`, or all of them."""
    with state.open_transaction():
        close_mixtures(state, batch_ids, includes_sent=False)
        for session in state.get_all(TrainingSession):
            is_selected = batch_ids is None or not batch_ids.isdisjoint(session.batch_ids)
            is_kept = keeps_paid_solo_pilots and _is_paid_solo_pilot(session)
            if is_selected and not is_kept and not session.is_closed:
                close_session(state, session)


def close_mixture(state: SellerState, release: MixtureRelease) -> None:
    """Delete the answer of `release`, which is then empty. Its cost is not refunded."""
    with state.open_transaction():
        release.state = "closed"
        state.put_document(release, release.pilot_id)
        state.delete_document(MixtureAnswer, release.pilot_id)


def close_mixtures(state: SellerState, batch_ids: set[int] | None, *, includes_sent: bool) -> None:
    """Close the mixtures that read any of `batch_ids`, or all. Call this in a transaction."""
    for release in state.get_all(MixtureRelease):
        is_selected = batch_ids is None or not batch_ids.isdisjoint(release.batch_ids)
        if is_selected and release.state != "closed" and (includes_sent or release.state != "sent"):
            close_mixture(state, release)


def _is_paid_solo_pilot(session: TrainingSession) -> bool:
    request = session.request
    is_solo = request.purpose == "pilot" and request.pilot_id.startswith(SOLO_PILOT_PREFIX)
    return is_solo and session.next_round_index > 0
