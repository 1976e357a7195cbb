"""Converts the documents of format 4, in which each added file was a batch."""

from msgspec.structs import replace

from lattice_exchange.seller.state import documents
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import CountRelease, Export
from lattice_exchange.seller.state.segments import get_committed_stop_index


class Batch(documents.Batch):
    """That of formats 1 to 4, which also describes the file."""

    source: str = ""
    magnitude: float = 0.0
    mean_excess: float = 0.0


def create_exports(state: SellerState) -> None:
    """Store one export for each batch. Call this before any batch is stored again."""
    for batch in state.get_all(Batch):
        export = Export(
            export_id=batch.batch_id,
            batch_id=batch.batch_id,
            checkpoint_id=batch.batch_id,
            source=batch.source,
            start_index=batch.start_index,
            stop_index=batch.stop_index,
            record_count=batch.record_count,
            magnitude=batch.magnitude,
            mean_excess=batch.mean_excess,
        )
        state.put_document(export, export.export_id)


def convert_documents(state: SellerState) -> None:
    """Complete the exports. Each is alone in a closed batch, with its ID and spending."""
    sequence_number = Accountant(state).get_checkpoint().manifest_sequence
    for export in state.get_all(Export):
        batch = state.get_batch(export.batch_id)
        export.erasure_sequence_number = sequence_number if batch.is_erased else None
        export.is_withdrawn = batch.is_withdrawn
        state.put_document(export, export.export_id)
        if batch.is_committed:
            batch.committed_stop_index = batch.stop_index
        state.put_document(batch, batch.batch_id)
    if (release := state.get_document(CountRelease)) and release.inputs:
        release.inputs = replace(release.inputs, stop_index=get_committed_stop_index(state))
        state.put_document(release)
