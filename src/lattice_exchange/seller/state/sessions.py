"""Ends training sessions, for the node and the clinic."""

import msgspec

from lattice_exchange.protocol.training_messages import SOLO_PILOT_PREFIX
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Reservation, TrainingSession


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
    """Close the sessions that train on any of `batch_ids`, or all sessions."""
    with state.open_transaction():
        for session in state.get_all(TrainingSession):
            is_selected = batch_ids is None or not batch_ids.isdisjoint(session.batch_ids)
            is_kept = keeps_paid_solo_pilots and _is_paid_solo_pilot(session)
            if is_selected and not is_kept and not session.is_closed:
                close_session(state, session)


def _is_paid_solo_pilot(session: TrainingSession) -> bool:
    request = session.request
    is_solo = request.purpose == "pilot" and request.pilot_id.startswith(SOLO_PILOT_PREFIX)
    return is_solo and session.next_round_index > 0
