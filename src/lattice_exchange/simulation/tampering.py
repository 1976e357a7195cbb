"""Changes to a seller's disk that its node does not expect."""

from contextlib import closing
from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.record_store import ROWS_FILE, RecordStore, load_schema
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state.database import SellerState


def change_committed_record(data_directory: Path) -> None:
    """Flip one bit in one record of the listed table of the seller in `data_directory`."""
    with closing(SellerState(data_directory)) as state:
        segments = state.list_segments("verified")
        if not segments:
            raise LatticeError(ErrorCode.NOT_FOUND, f"{data_directory} has no listed commitment")
        store, segment = RecordStore(state, load_schema(state)), segments[0]
        *_, rows = SegmentStore(store, segment.sequence_number).read_version(segment.version_number)
    offset = store.schema.dimension * int(rows.row_indices.max())
    with (data_directory / "records" / ROWS_FILE).open("r+b") as file:
        file.seek(offset)
        (value,) = file.read(1)
        file.seek(offset)
        file.write(bytes([value ^ 1]))
