"""Writes embedded images as a Parquet table that `datasets` reads."""

import os
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from lattice_exchange.datasets.encoder_ids import ENCODER_COLUMN_NAME, ENCODER_ID_PREFIX
from lattice_exchange.datasets.limits import get_block_row_count
from lattice_exchange.embedding.encoder import Encoder
from lattice_exchange.embedding.label_sheets import ImageRecord


def write_record_file(
    path: Path,
    records: Sequence[ImageRecord],
    read_features: Callable[[ImageRecord], bytes],
    encoder: Encoder,
) -> None:
    """Atomically replace `path` with the non-empty `records`. Only its owner can read it."""
    names = [name for name, value in records[0]._asdict().items() if value is not None]
    text_fields = [(name, pa.string()) for name in (*names, ENCODER_COLUMN_NAME)]
    schema = pa.schema([*text_fields, ("features", pa.list_(pa.float32(), encoder.width))])
    block_row_count = get_block_row_count(encoder.width)
    temporary_path = path.with_name(f"{path.name}.partial")
    temporary_path.touch(mode=0o600)
    try:
        with temporary_path.open("wb") as file:
            with pq.ParquetWriter(
                file, schema, use_dictionary=[ENCODER_COLUMN_NAME], write_page_checksum=True
            ) as writer:
                for start in range(0, len(records), block_row_count):
                    block = records[start : start + block_row_count]
                    values = np.frombuffer(b"".join(map(read_features, block)), np.float32)
                    # A file name can have bytes that are not UTF-8.
                    arrays = [
                        [
                            getattr(record, name).encode(errors="backslashreplace")
                            for record in block
                        ]
                        for name in names
                    ]
                    arrays.append([ENCODER_ID_PREFIX + encoder.sha256] * len(block))
                    arrays.append(pa.FixedSizeListArray.from_arrays(values, encoder.width))
                    writer.write_table(pa.table(arrays, schema=schema))
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
