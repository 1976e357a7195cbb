"""What `replace_features` and `change_schema` share: both give known records other features."""

from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.gateway.message_types import Purpose
from lattice_exchange.seller.records import extreme_rows
from lattice_exchange.seller.records.changes.delisting import Delisting
from lattice_exchange.seller.records.keys import find_members
from lattice_exchange.seller.records.matching import FileMatch, build_refusal
from lattice_exchange.seller.records.record_index import NO_BUDGET, NO_PATIENT, Entries, RecordIndex
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.source_file import SourceFile, measure_row_sizes, read_records
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Export


@dataclass(frozen=True)
class FeatureOptions:
    """The clinic's statements about a file of new features.

    Attributes:
        clips_extreme_rows: See `IngestionOptions`.
        are_erased_images_excluded: No later file has an erased image that only its old features
            identify, unless its record ID has been erased too.
        uses_feature_hashes: See `SellerConfig`.
    """

    clips_extreme_rows: bool = False
    are_erased_images_excluded: bool = False
    uses_feature_hashes: bool = False


class FeatureReport(msgspec.Struct, frozen=True, kw_only=True):
    """What new features mean for the file's other rows, the listing and the budget.

    Attributes:
        unknown_count: Rows of records that were never added, which are left to `add`.
        ended_segments: The sequence numbers of the segments that leave the listing for ever.
        relistable_count: Their records that have budget for another sketch.
        sketch_rho: The rho of that sketch, if there is one.
        pilot_rho: The least that a changed record has left for pilots.
        training_rho: The same for training jobs.
    """

    unknown_count: int
    erased_count: int
    ended_segments: tuple[int, ...]
    relistable_count: int
    sketch_rho: float | None
    pilot_rho: float | None
    training_rho: float | None
    warnings: tuple[str, ...]


def match_new_features(store: RecordStore, index: RecordIndex, source: SourceFile) -> FileMatch:
    """Read `source`, and refuse it if it contradicts a stored label or patient."""
    match = FileMatch(store, index, read_records(source, store, index), has_stored_features=False)
    match.require_consistent_repeats()
    match.require_stored_labels()
    match.require_stored_patients(match.patient_keys != NO_PATIENT)
    return match


def require_recognizable_erasures(
    index: RecordIndex, match: FileMatch | None, options: FeatureOptions
) -> None:
    """Refuse the change if `add` could afterwards take an erased image for a new one."""
    erased = index.erased_records
    is_lost = find_members(erased["record"], index.list_identities()["record"])
    is_lost &= ~find_members(erased["patient"], index.erased_patients)
    if match:
        is_lost &= ~find_members(erased["record"], match.record_keys)
    if not options.uses_feature_hashes:  # Otherwise a later file may omit the record ID.
        is_lost &= index.find_unnamed_records(erased["record"])
    if is_lost.any() and not options.are_erased_images_excluded:
        raise build_refusal(
            f"`add` recognizes {len(np.unique(erased['record'][is_lost]))} "
            "erased records only by their old features, so it would accept them with new ones. Run "
            "`assign-ids` on their old features, and keep their rows in this file. Or delete those "
            "images or `erase` their record IDs, and then pass --erased-images-excluded"
        )


def adopt_identities(match: FileMatch, is_replaced: BoolArray) -> None:
    """Index the new features of the replaced and the erased rows. The old ones stay known."""
    index, identities, rows = match.index, match.records.identities, match.row_indices[is_replaced]
    is_erased = match.is_erased & find_members(match.record_keys, index.erased_records["record"])
    index.former_identities = np.concatenate(
        [index.former_identities, index.identities[rows], identities[is_erased]]
    )
    for name in ("fingerprint", "tokens"):
        index.identities[name][rows] = identities[name][is_replaced]


def measure_exports(match: FileMatch, source: SourceFile, is_replaced: BoolArray) -> list[Export]:
    """Refuse extreme rows. Return the exports that the file holds whole, with their new scale."""
    sizes = measure_row_sizes(
        source, match.store.schema, match.records, match.index.token_scalings[:0]
    )
    measured, others, order = [], [], np.argsort(match.row_indices)
    sorted_indices = match.row_indices[order]
    for export in match.store.state.get_all(Export):
        members = order[
            slice(*sorted_indices.searchsorted([export.start_index, export.stop_index]))
        ]
        if 0 < match.is_stored[members].sum() == export.record_count:
            extreme_rows.record_export_scale(export, sizes, members)
            measured.append(export)
        else:
            others.append(export)
    extreme_rows.require_ordinary_rows(sizes.distances, is_replaced, others)
    return measured


def build_report_fields(
    state: SellerState, match: FileMatch | None, changed: Entries, delisting: Delisting
) -> dict[str, Any]:
    """Return the fields of a `FeatureReport`, given the metadata of the `changed` rows."""
    budget = Accountant(state).get_budget()
    budget_ids = set(np.unique(changed["budget_batch_id"]).tolist()) - {NO_BUDGET}

    def compute_least_rho(purpose: Purpose) -> float | None:
        return min((budget.compute_remaining_rho(key, purpose) for key in budget_ids), default=None)

    return {
        "unknown_count": int(match.is_new.sum()) if match else 0,
        "erased_count": int(match.is_erased.sum()) if match else 0,
        "ended_segments": delisting.ended_segments,
        "relistable_count": delisting.relistable_count,
        "sketch_rho": delisting.sketch_rho,
        "pilot_rho": compute_least_rho("pilot"),
        "training_rho": compute_least_rho("training"),
        "warnings": delisting.warnings,
    }
