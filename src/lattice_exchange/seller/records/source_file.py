"""Reads a clinic's labelled feature file into table rows and identities."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from itertools import compress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.parameters import MAX_ROW_COUNT
from lattice_exchange.datasets.columns import normalize_name
from lattice_exchange.datasets.feature_order import align_features
from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.reader import stream_table
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.datasets.table import MISSING_CATEGORY, ColumnNames, Table
from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.extreme_rows import FeatureSummary
from lattice_exchange.seller.records.fingerprints import (
    COARSE_DECIMAL_COUNTS,
    fingerprint_records,
    fingerprint_rounded_records,
)
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_index import (
    IDENTITY_DTYPE,
    TOKEN_COUNT,
    Entries,
    IdRole,
    Keys,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore, Rows
from lattice_exchange.seller.records.rounding import estimate_decimal_steps, estimate_rounding_steps
from lattice_exchange.seller.records.spellings import IdHasher, SpelledIds, find_keys
from lattice_exchange.seller.records.token_probes import TokenProber
from lattice_exchange.seller.records.tokens import (
    TokenHasher,
    select_similar_scalings,
    update_token_scalings,
)

RECORD_ID_COLUMN = "record_id"
# Known and erased records are skipped, so a file may exceed a table's limit.
MAX_FILE_ROW_COUNT = 4 * MAX_ROW_COUNT


@dataclass(frozen=True)
class SourceFile:
    """A labelled feature file and how to read it.

    Attributes:
        report_progress: Receives the completed and the total amount of the file.
    """

    path: Path
    columns: ColumnNames = ColumnNames()  # noqa: RUF009 (immutable)
    report_progress: Callable[[int, int], None] | None = None

    def read_blocks(self, schema: Schema) -> Iterator[Table]:
        """Yield the file's blocks, with their features in the order of `schema`."""
        columns = self.columns
        if columns.record is None and normalize_name(columns.patient or "") != RECORD_ID_COLUMN:
            columns = replace(columns, record=RECORD_ID_COLUMN, optional_roles=("record",))
        for block in stream_table(
            self.path,
            columns=columns,
            expected_width=schema.input_width,
            report_progress=self.report_progress,
        ):
            if block.first_row_index + len(block.features) > MAX_FILE_ROW_COUNT:
                raise LatticeError(
                    ErrorCode.LIMIT_EXCEEDED, f"a file may have at most {MAX_FILE_ROW_COUNT} rows"
                )
            yield align_features(block, schema.input_width, schema.feature_names)


@dataclass(frozen=True)
class FileRecords:
    """The table row, class index and `IDENTITY_DTYPE` entry of each row of a file.

    Attributes:
        ids: The file's ID columns. Their keys in `identities` start as those of `find_keys`.
        other_tokens: The tokens under each of the node's scalings but the file's own.
        nearby_tokens: See `TokenProber.find_nearby_tokens`. Empty if the node knows no record.
        has_coarse_probes: See `TokenProber.find_coarse_rows`. Empty if `nearby_tokens` is.
        rounded_fingerprints: See `fingerprint_rounded_records`. Empty if `nearby_tokens` is.
        rounding_error: See `TokenHasher.estimate_rounding_error`. It is the largest of all blocks.
        decimal_error: The same for fixed decimals only. Unlike an inferred grid, it limits matches.
        summary: Empty if the labels were not read.
    """

    rows: Rows
    labels: NDArray[np.int8]
    identities: Entries
    ids: dict[IdRole, SpelledIds]
    other_tokens: list[Keys]
    nearby_tokens: Keys
    has_coarse_probes: BoolArray
    rounded_fingerprints: Keys
    rounding_error: float
    decimal_error: float
    summary: FeatureSummary


def read_records(
    source: SourceFile, store: RecordStore, index: RecordIndex, *, reads_labels: bool = True
) -> FileRecords:
    """Read all of `source`, and make its scaling the first of `index.token_scalings`."""
    schema, key = store.schema, store.state.get_settings().fingerprint_key
    projection = ExactProjection(schema.transform)
    row_bytes, label_bytes, identity_bytes, token_bytes = (bytearray() for _ in range(4))
    hashers: list[TokenHasher] = []
    id_hashers: dict[IdRole, IdHasher] = {}
    summary = FeatureSummary()
    nearby_bytes, coarse_bytes, rounded_bytes = (bytearray() for _ in range(3))
    rounding_error, decimal_error, prober = 0.0, 0.0, None
    for block in source.read_blocks(schema):
        if not hashers:
            scalings = index.token_scalings if len(index.identities) else index.token_scalings[:0]
            index.token_scalings = update_token_scalings(scalings, block.features)
            hashers = [TokenHasher(key, scaling) for scaling in index.token_scalings]
            if len(index.identities):
                is_similar = select_similar_scalings(index.token_scalings)
                prober = TokenProber(index.identities, list(compress(hashers, is_similar)))
        if reads_labels:
            offset = block.first_row_index
            labels = encode_labels(block.labels, schema.class_names, first_row_index=offset)
            label_bytes += labels.astype(np.int8).tobytes()
            summary.add_block(block.features, labels)
        row_bytes += projection.quantize_features(block.features).tobytes()
        entries = _identify_records(block, hashers[0], key)
        identity_bytes += entries.tobytes()
        if prober is not None:
            nearby_bytes += prober.find_nearby_tokens(block.features, entries["tokens"]).tobytes()
            coarse_bytes += prober.find_coarse_rows(block.features).tobytes()
            rounded_bytes += fingerprint_rounded_records(block.features, key).tobytes()
            errors = [
                hashers[0].estimate_rounding_error(block.features, estimate_steps(block.features))
                for estimate_steps in (estimate_rounding_steps, estimate_decimal_steps)
            ]
            rounding_error = max(rounding_error, errors[0])
            decimal_error = max(decimal_error, errors[1])
        if tokens := [
            hasher.compute_tokens(block.features, covers_bfloat16=True) for hasher in hashers[1:]
        ]:
            token_bytes += np.stack(tokens, axis=1).tobytes()
        if block.patients is not None:
            id_hashers.setdefault("patient", IdHasher(index, "patient", key)).add_ids(
                block.patients
            )
        if block.record_ids is not None:
            id_hasher = id_hashers.setdefault("record_id", IdHasher(index, "record_id", key))
            id_hasher.add_ids(block.record_ids, MISSING_CATEGORY)
    identities = np.frombuffer(identity_bytes, IDENTITY_DTYPE)
    ids = {role: id_hasher.build_ids() for role, id_hasher in id_hashers.items()}
    for role, column in ids.items():
        identities[role] = find_keys(index, role, column)
    token_shape = (len(identities), len(hashers[1:]), TOKEN_COUNT)
    return FileRecords(
        np.frombuffer(row_bytes, np.int8).reshape(-1, schema.dimension),
        np.frombuffer(label_bytes, np.int8),
        identities,
        ids,
        list(np.frombuffer(token_bytes, np.uint64).reshape(token_shape).swapaxes(0, 1)),
        np.frombuffer(nearby_bytes, np.uint64).reshape(-1, TOKEN_COUNT),
        np.frombuffer(coarse_bytes, bool),
        np.frombuffer(rounded_bytes, np.uint64).reshape(-1, len(COARSE_DECIMAL_COUNTS)),
        rounding_error,
        decimal_error,
        summary,
    )


def _identify_records(block: Table, hasher: TokenHasher, key: bytes) -> Entries:
    identities = np.zeros(len(block.features), IDENTITY_DTYPE)
    identities["fingerprint"] = fingerprint_records(block.features, key)
    identities["tokens"] = hasher.compute_tokens(block.features, covers_bfloat16=True)
    return identities
