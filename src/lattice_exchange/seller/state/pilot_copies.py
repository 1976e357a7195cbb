"""The results of the node's solo pilots, which a restored exchange needs again.

They are computed from updates that have left the node, so sending them costs no privacy budget.
"""

from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import (
    MAX_PILOT_COPY_COUNT,
    PilotCopy,
    PilotCopyList,
)
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import StoredPilotCopy, TrainingSession
from lattice_exchange.seller.state.segments import find_table_batches


def store_pilot_copy(state: SellerState, copy: PilotCopy) -> None:
    """Keep the newest pilots that the node has paid for, each with its highest generation count."""
    with state.open_transaction():
        session = state.get_document(TrainingSession, copy.pilot_id)
        if session is None or not session.next_round_index:
            raise RefusedError(RefusalCode.UNKNOWN_PILOT)
        if session.request.commitment_id != copy.table_id:
            raise RefusedError(RefusalCode.CONFLICT)
        stored = state.get_all(StoredPilotCopy)
        if item := next((x for x in stored if x.copy.pilot_id == copy.pilot_id), None):
            if copy.generation_count > item.copy.generation_count:
                number = item.sequence_number
                state.put_document(StoredPilotCopy(number, copy), number)
            return
        if len(stored) >= MAX_PILOT_COPY_COUNT:
            state.delete_document(StoredPilotCopy, stored[0].sequence_number)
        sequence_number = stored[-1].sequence_number + 1 if stored else 1
        state.put_document(StoredPilotCopy(sequence_number, copy), sequence_number)


def list_pilot_copies(state: SellerState) -> list[PilotCopy]:
    """Return the copies of the offered segments, oldest first, and delete the withdrawn ones."""
    with state.open_transaction():
        if state.get_settings().pause_reason is not None:  # A restore may have lost a withdrawal.
            raise RefusedError(RefusalCode.PAUSED)
        copies = []
        for item in state.get_all(StoredPilotCopy) if state.get_listing().is_offered else ():
            if find_table_batches(state, item.copy.table_id) is None:
                state.delete_document(StoredPilotCopy, item.sequence_number)
            else:
                copies.append(item.copy)
    return copies


def describe_pilot_copies(state: SellerState) -> PilotCopyList:
    """Return the IDs and generation counts of `list_pilot_copies`."""
    counts = {copy.pilot_id: copy.generation_count for copy in list_pilot_copies(state)}
    return PilotCopyList(tuple(counts), {key: count for key, count in counts.items() if count > 1})


def get_pilot_copy(state: SellerState, pilot_id: str) -> PilotCopy:
    """Return one of `list_pilot_copies`, or refuse."""
    for copy in list_pilot_copies(state):
        if copy.pilot_id == pilot_id:
            return copy
    raise RefusedError(RefusalCode.UNKNOWN_PILOT)
