"""Moves all stored records to another schema. Each keeps its IDs, label and spent budget.

The new rows are written beside the old ones, and one transaction ends every segment and names the
new schema. `discard_uncommitted_data` then destroys the rows of whichever schema is not named.
"""

import numpy as np

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.protocol.files import sync_path, write_private_file
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.seller_messages import Welcome
from lattice_exchange.seller.records.changes.delisting import Delisting, DelistingReporter
from lattice_exchange.seller.records.changes.new_features import (
    FeatureOptions,
    FeatureReport,
    adopt_identities,
    build_report_fields,
    match_new_features,
    measure_exports,
    require_recognizable_erasures,
)
from lattice_exchange.seller.records.identifiers import describe_rows
from lattice_exchange.seller.records.matching import FileMatch, build_refusal
from lattice_exchange.seller.records.record_index import RecordIndex
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.records.source_file import (
    SourceFile,
    write_file_rows,
)
from lattice_exchange.seller.state import reserves, segments
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import LIVE_STATES, CountedRows, CountRelease, Export


class SchemaChangeReport(FeatureReport, frozen=True):
    """The result of `change_schema`."""

    schema_version: int
    encoder: str
    encoder_version: str
    moved_count: int


def change_schema(
    state: SellerState,
    welcome: Welcome,
    source: SourceFile | None,
    options: FeatureOptions = FeatureOptions(),  # noqa: B008 (immutable)
    *,
    allows_partial: bool = False,
    is_dry_run: bool = False,
) -> SchemaChangeReport:
    """Adopt the schema of `welcome`, with the features that `source` has for each stored record.

    The caller holds `lock_data_directory`, because a running node's workers keep their schema.

    Args:
        source: None if the node stores no record.
        allows_partial: Proceed even if some listed records cannot pay for another sketch.

    Raises:
        LatticeError: The schema lacks a class, an erased record would be unblocked, or the file is
            invalid, lacks a stored record or contradicts its label or patient. Nothing changes.
    """
    schema = _decode_schema(welcome)
    with open_store_for_writing(state) as old_store:
        # A restored exchange may have published another schema under the same version.
        has_prefix = not old_store.file_prefix
        store, index = RecordStore(state, schema, has_prefix=has_prefix), old_store.map_index()
        if schema.hash == old_store.schema.hash:
            raise build_refusal(f"the node already has schema_version={schema.version}")
        _convert_index(index, old_store.schema, schema)
        match = _match_file(store, index, source)
        if match:
            _require_new_features(match, old_store.schema)
        require_recognizable_erasures(index, match, options)
        rows = np.flatnonzero(index.is_stored)
        measured = []
        if match and source and not options.clips_extreme_rows:
            measured = measure_exports(match, source, match.is_stored)
        delisting = _predict_delisting(old_store)
        if delisting.relistable_count < delisting.delisted_count and not allows_partial:
            raise build_refusal(
                f"only {delisting.relistable_count} of the {delisting.delisted_count} listed "
                "records have budget for another sketch. Raise the ceiling, or pass --allow-partial"
            )
        if not is_dry_run:
            store.create_row_files()
            if match and source:
                write_file_rows(store, source, match.records, match.is_stored, match.row_indices)
                adopt_identities(match, match.is_stored)
            write_private_file(state.get_schema_file(schema.hash), welcome.schema or b"")
            sync_path(state.directory)
            with commit_index(store, index, "update"):
                _commit_schema(state, welcome, measured)
                with state.edit_settings() as settings:
                    settings.prefixed_schema_hash = schema.hash if store.file_prefix else None
    with state.open_dry_run():
        reserves.spend_reserves(state)
        fields = build_report_fields(state, match, index.metadata[rows], delisting)
    return SchemaChangeReport(
        schema_version=schema.version,
        encoder=schema.encoder,
        encoder_version=schema.encoder_version,
        moved_count=len(rows),
        **fields,
    )


def _decode_schema(welcome: Welcome) -> Schema:
    schema = decode_record(welcome.schema or b"", Schema)
    if schema.hash != welcome.schema_hash:
        raise build_refusal(f"the received schema does not have the hash {welcome.schema_hash}")
    return schema


def _convert_index(index: RecordIndex, old_schema: Schema, schema: Schema) -> None:
    """Renumber the labels. The test of the classes reads no label, so its result discloses none."""
    if schema.input_width != old_schema.input_width:
        index.token_scalings = np.empty((0, 3, schema.input_width))
    if not (is_stored := index.is_stored).any():
        return
    class_ids = {normalize_label(name): number for number, name in enumerate(schema.class_names)}
    if missing := [x for x in old_schema.class_names if normalize_label(x) not in class_ids]:
        raise build_refusal(f"schema_version={schema.version} lacks the classes {missing}")
    new_ids = np.array([class_ids[normalize_label(name)] for name in old_schema.class_names])
    labels = index.metadata["label"]
    labels[is_stored] = new_ids[labels[is_stored]]


def _match_file(
    store: RecordStore, index: RecordIndex, source: SourceFile | None
) -> FileMatch | None:
    is_missing, match = index.is_stored, None
    if source is not None:
        match = match_new_features(store, index, source)
        is_missing[match.row_indices[match.is_stored]] = False
    if len(missing_rows := np.flatnonzero(is_missing)):
        (first,) = describe_rows(index, store.state.get_all(Export), missing_rows[:1])
        is_unnamed = index.find_unnamed_records(index.identities["record"][missing_rows])
        action = "Run `assign-ids` first" if is_unnamed.any() else "Add their rows, or `erase` them"
        raise build_refusal(
            f"the file must have the new features of every stored record, and lacks "
            f"{len(missing_rows)}, first {first}. {action}"
        )
    return match


def _require_new_features(match: FileMatch, old_schema: Schema) -> None:
    """Refuse exactly the stored features, if the two schemas name different encoders."""
    schema = match.store.schema
    encoders = {(x.encoder, x.encoder_version) for x in (old_schema, schema)}
    if len(encoders) == 1 or "unspecified" in (old_schema.encoder, schema.encoder):
        return
    stored = match.index.identities["fingerprint"][match.row_indices[match.is_stored]]
    if len(stored) and (stored == match.records.identities["fingerprint"][match.is_stored]).all():
        raise build_refusal(
            f"the file has the unchanged features of encoder {old_schema.encoder!r}, version "
            f"{old_schema.encoder_version!r}. Embed the images with {schema.encoder!r}, version "
            f"{schema.encoder_version!r}"
        )


def _predict_delisting(old_store: RecordStore) -> Delisting:
    reporter = DelistingReporter(old_store, old_store.map_metadata()["label"])
    for number in reporter.remaining_rows:
        reporter.add_ending(number, "the node changes its schema")
    return reporter.build_report(spends_reserves=True)


def _commit_schema(state: SellerState, welcome: Welcome, measured: list[Export]) -> None:
    segments.end_segments(state, [x.sequence_number for x in state.list_segments(*LIVE_STATES)])
    segments.withdraw_listing(state)
    reserves.spend_reserves(state)
    scales = {x.export_id: (x.magnitude, x.mean_excess) for x in measured}
    for export in state.get_all(Export):
        export.magnitude, export.mean_excess = scales.get(export.export_id, (0.0, 0.0))
        state.put_document(export, export.export_id)
    if state.get_document(CountRelease) is not None:  # Both are indexed by the old classes.
        state.put_document(CountRelease())
        state.delete_document(CountedRows, "")
    with state.edit_settings() as settings:
        settings.schema_hash = welcome.schema_hash
        settings.reference_class_counts = welcome.reference_class_counts
