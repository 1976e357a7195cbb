"""Ends training sessions, for the node and the clinic."""

import msgspec

from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Reservation, TrainingSession


def close_session(state: SellerState, session: TrainingSession) -> None:
    """Refuse all further rounds of `session`, and delete its update, input map and reservation."""
    with state.open_transaction():
        session.is_closed, session.latest_update = True, b""
        session.request = msgspec.structs.replace(session.request, input_map=b"")
        state.put_document(session, session.request.pilot_id)
        state.delete_document(Reservation, session.request.pilot_id)


def close_sessions(state: SellerState, batch_ids: set[int] | None = None) -> None:
    """Close the sessions that train on any of `batch_ids`, or all sessions."""
    with state.open_transaction():
        for session in state.get_all(TrainingSession):
            is_selected = batch_ids is None or not batch_ids.isdisjoint(session.batch_ids)
            if is_selected and not session.is_closed:
                close_session(state, session)
