"""Gives stored records other features. Each keeps its patient, its label and its spent budget."""

from functools import partial

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.changes.delisting import DelistingReporter
from lattice_exchange.seller.records.changes.new_features import (
    FeatureOptions,
    FeatureReport,
    adopt_identities,
    build_report_fields,
    match_new_features,
    measure_exports,
    require_recognizable_erasures,
)
from lattice_exchange.seller.records.matching import FileMatch, build_refusal
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.records.similarity import (
    SimilarityOptions,
    find_similar_features,
    require_no_conflicts,
)
from lattice_exchange.seller.records.source_file import (
    SourceFile,
    read_full_width_rows,
)
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.segments import end_segments


class ReplacementReport(FeatureReport, frozen=True):
    """The result of `replace_features`. An unchanged record differs at most by rounding."""

    replaced_count: int
    unchanged_count: int


def replace_features(
    state: SellerState,
    source: SourceFile,
    similarity: SimilarityOptions,
    options: FeatureOptions = FeatureOptions(),  # noqa: B008 (immutable)
    *,
    withdraws_evidence: bool | None = None,
    is_dry_run: bool = False,
) -> ReplacementReport:
    """Store the features of `source` for the records that its IDs name.

    Args:
        withdraws_evidence: True ends each segment with a replaced record, so that `commit` can
            sketch it again. False only masks those records, as an erasure would. None ends the
            wholly replaced segments, and refuses a partly replaced one.

    Raises:
        LatticeError: The file is invalid, contradicts a label or patient, gives a record the
            features of another, names no stored record, or would unblock an erased one.
            Nothing changes.
    """
    with open_store_for_writing(state) as store:
        index = store.map_index()
        match = match_new_features(store, index, source)
        if not match.is_stored.any():
            raise LatticeError(ErrorCode.NOT_FOUND, "no row has the ID of a stored record")
        is_replaced = _find_replaced_rows(match)
        conflicts = [find_similar_features(match, is_replaced)]
        require_no_conflicts(match, conflicts, similarity, partial(source.read_ids, store.schema))
        rows = match.row_indices[is_replaced]
        if len(rows):
            require_recognizable_erasures(index, match, options)
        exports = [] if options.clips_extreme_rows else measure_exports(match, source, is_replaced)
        reporter = DelistingReporter(store, index.metadata["label"])
        ended_numbers = _select_ended_segments(reporter, rows, withdraws_evidence)
        if len(rows) and not is_dry_run:
            _stage_features(match, source, is_replaced)
            with commit_index(store, index, "update", is_correction=True):
                for export in exports:
                    state.put_document(export, export.export_id)
                end_segments(state, ended_numbers)
    return ReplacementReport(
        replaced_count=len(rows),
        unchanged_count=int(match.is_stored.sum()) - len(rows),
        **build_report_fields(state, match, index.metadata[rows], reporter.build_report()),
    )


def _find_replaced_rows(match: FileMatch) -> BoolArray:
    """Return the rows of stored records, except those that rounding has barely changed."""
    shown = match.records.identities[match.is_stored]
    stored = match.index.identities[match.row_indices[match.is_stored]]
    is_replaced = match.is_stored & match.find_other_features(max_distance=0)
    # A table row is clipped, so only the tokens show every change of scale.
    has_other_tokens = (shown["tokens"] != stored["tokens"]).all(axis=1)
    is_replaced[match.is_stored] |= has_other_tokens & (
        shown["fingerprint"] != stored["fingerprint"]
    )
    return is_replaced


def _select_ended_segments(
    reporter: DelistingReporter, replaced_rows: IntArray, withdraws_evidence: bool | None
) -> list[int]:
    numbers = []
    for number, rows in reporter.remaining_rows.items():
        count = np.isin(rows, replaced_rows).sum()
        if withdraws_evidence is None and 0 < count < len(rows):
            raise build_refusal(
                f"the file replaces {count} of the {len(rows)} records of "
                f"segment {number}. Pass --keep-listing to keep its sketch on sale and use the "
                "new features in training, or --withdraw to end it, so that `commit` sketches it "
                "again with the remaining budget. --dry-run shows what that can afford"
            )
        if count and withdraws_evidence is not False:
            reporter.add_ending(number, "its features are replaced")
            numbers.append(number)
    return numbers


def _stage_features(match: FileMatch, source: SourceFile, is_replaced: BoolArray) -> None:
    store, records = match.store, match.records
    blocks = read_full_width_rows(source, store.schema, records, is_replaced)
    store.stage_replacements((match.row_indices[i], records.rows[i], x) for i, x in blocks)
    adopt_identities(match, is_replaced)
