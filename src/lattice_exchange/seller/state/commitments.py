"""State transitions of commitments and training sessions, shared by the node and the clinic."""

import msgspec

from lattice_exchange.protocol.seller_messages import derive_reissued_id
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    PENDING_STATES,
    Commitment,
    CommitmentState,
    Reservation,
    TrainingSession,
)

MANIFEST_FILE = "manifest.bin"
ANSWER_FILE = "answer.bin"
OPENING_FILE = "opening.bin"
ROW_INDEX_FILE = "row_indices.bin"


def find_by_id(
    state: SellerState, commitment_id: str, *states: CommitmentState
) -> Commitment | None:
    """Return the commitment in one of `states` that has, had or is about to get this ID."""
    for commitment in state.get_all(Commitment):
        known_ids = list(commitment.commitment_ids)
        if commitment.pending_request == "reissue":
            known_ids.append(derive_reissued_id(known_ids[-1]))
        if commitment_id in known_ids and commitment.state in states:
            return commitment
    return None


def mark_listed(state: SellerState, sequence_number: int) -> None:
    """Record that the exchange lists this commitment in place of the previous one."""
    with state.edit_commitment(sequence_number) as commitment:
        previous = state.find_commitment("listed")
        if previous is not None and previous.sequence_number != sequence_number:
            previous.state, previous.pending_request = "replaced", None
            state.put_document(previous, previous.sequence_number)
        commitment.state = "listed"


def retire_commitment(state: SellerState, sequence_number: int) -> None:
    """Stop answering for a commitment at once. The node then tells the exchange."""
    with state.edit_commitment(sequence_number) as commitment:
        if commitment.pending_request == "reissue":  # The exchange may list either ID.
            commitment.commitment_ids += (derive_reissued_id(commitment.commitment_ids[-1]),)
        may_be_listed = commitment.commitment_ids and commitment.state != "replaced"
        commitment.pending_request = "retire" if may_be_listed else None
        commitment.state = "retired"
        close_sessions(state, commitment.commitment_ids)


def retire_all_commitments(state: SellerState) -> None:
    """Retire every commitment for which the node would still answer or train."""
    with state.open_transaction():
        close_sessions(state)  # A rejected commitment may also have open sessions.
        while commitment := state.find_commitment(*PENDING_STATES, "listed", "replaced"):
            retire_commitment(state, commitment.sequence_number)


def abandon_enrollment(state: SellerState) -> None:
    """Replace an enrollment that has no stored answer with a request for a new one."""
    with state.open_transaction():
        commitment = state.find_commitment(*PENDING_STATES)
        if commitment is not None and commitment.commitment_id is None:
            retire_commitment(state, commitment.sequence_number)
            with state.edit_settings() as settings:
                settings.is_enrollment_requested = True


def close_session(state: SellerState, session: TrainingSession) -> None:
    """Refuse all further rounds of `session`, and delete its update, input map and reservation."""
    with state.open_transaction():
        session.is_closed, session.latest_update = True, b""
        session.request = msgspec.structs.replace(session.request, input_map=b"")
        state.put_document(session, session.request.pilot_id)
        state.delete_document(Reservation, session.request.pilot_id)


def close_sessions(state: SellerState, commitment_ids: tuple[str, ...] | None = None) -> None:
    """Close the sessions on `commitment_ids`, or all sessions."""
    with state.open_transaction():
        for session in state.get_all(TrainingSession):
            is_selected = commitment_ids is None or session.request.commitment_id in commitment_ids
            if is_selected and not session.is_closed:
                close_session(state, session)


def delete_unused_secrets(state: SellerState) -> None:
    """Delete the noise and blinding factors of commitments that can no longer be audited."""
    for commitment in state.get_all(Commitment):
        if commitment.state not in (*PENDING_STATES, "listed"):
            directory = state.get_commitment_directory(commitment.sequence_number)
            for name in (OPENING_FILE, ROW_INDEX_FILE):
                (directory / name).unlink(missing_ok=True)
