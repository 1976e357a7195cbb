"""`lattice seller`: run a clinic's node and decide what it releases."""

import asyncio
import sqlite3
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, redirect_stdout, suppress
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from lattice_exchange.cli.file_options import (
    EncodingOption,
    ExcludedColumnsOption,
    SchemaVersionOption,
)
from lattice_exchange.cli.option_checks import require_exclusive_options
from lattice_exchange.cli.output import (
    JsonOption,
    print_fields,
    print_result,
    show_progress,
)
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.migrations.seller.directory import (
    load_migrated_config,
    migrate_data_directory,
)
from lattice_exchange.migrations.seller.id_assignment import assign_ids
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.text.formatting import format_time
from lattice_exchange.seller.clinic import Clinic, NodeStatus
from lattice_exchange.seller.node.joining import (
    CONFIG_FILE_NAME,
    download_schema,
    join_market,
    upload_checkpoint,
)
from lattice_exchange.seller.node.node import run_node
from lattice_exchange.seller.records.changes import ingestion
from lattice_exchange.seller.records.changes.batch_removal import discard_batch
from lattice_exchange.seller.records.changes.corrections import correct_records
from lattice_exchange.seller.records.changes.erasure import ErasureRequest, erase_records
from lattice_exchange.seller.records.changes.feature_replacement import replace_features
from lattice_exchange.seller.records.changes.id_links import link_ids
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions
from lattice_exchange.seller.records.changes.new_features import FeatureOptions
from lattice_exchange.seller.records.changes.schema_change import change_schema
from lattice_exchange.seller.records.commit_plan import CommitPlan, require_complete_plan
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.seller.state.accountant import RESTORE_PAUSE_REASON
from lattice_exchange.seller.state.database import RESTORE_ADVICE
from lattice_exchange.seller.state.locks import is_node_running, lock_data_directory
from lattice_exchange.seller.state.segments import find_quotable_id, is_publication_deferred

app = typer.Typer(help="Run a clinic's node and decide what it releases.", no_args_is_help=True)

ConfigOption = Annotated[
    Path, typer.Option("--config", envvar="LATTICE_SELLER_CONFIG", help="The node's TOML file.")
]
TimeoutOption = Annotated[
    float, typer.Option("--timeout-seconds", min=0, help="How long to wait for a running node.")
]
FileArgument = Annotated[Path, typer.Argument(help="Labelled features: NPZ, NPY, CSV or Parquet.")]
LabelOption = Annotated[str | None, typer.Option(help="Default: found by its usual names.")]
PatientOption = Annotated[
    str | None,
    typer.Option(help="Makes the patient the unit of privacy. Default: found by its usual names."),
]
PatientLimitOption = Annotated[
    int | None,
    typer.Option(
        help="Sketches read this many records of a patient, and their noise grows in proportion. "
        "All records are stored and used in training. Default: the previous batch's, or 2."
    ),
]
RecordOption = Annotated[
    str | None, typer.Option(help="Identifies a record across exports. Default: record_id.")
]
WithoutPatientsOption = Annotated[
    bool, typer.Option("--without-patients", help="Each record is the only one of its patient.")
]
NeverReleasedOption = Annotated[
    bool, typer.Option("--never-released", help="After a restore: no lost batch had these records.")
]
ExtremeRowsOption = Annotated[
    bool,
    typer.Option("--clip-extreme-rows", help="Scale down rows far from all others, not refuse."),
]
ErasedImagesOption = Annotated[
    bool,
    typer.Option(
        "--erased-images-excluded",
        help="Each image that was erased without an ID is deleted, or erased under its ID.",
    ),
]
DistinctIdsOption = Annotated[
    Path | None,
    typer.Option(
        "--distinct-ids",
        help="A CSV file with a column record_id or patient_id: IDs that only resemble others.",
    ),
]
ConflictsOption = Annotated[
    Path | None,
    typer.Option("--write-conflicts", help="List the IDs that resemble others in a new CSV file."),
]
DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Only report what would happen.")]
NoWaitOption = Annotated[
    bool, typer.Option("--no-wait", help="Only queue the request, even for a stopped node.")
]

DEFAULT_CONFIG = Path(CONFIG_FILE_NAME)
DEFAULT_TIMEOUT_SECONDS = 900.0
UPDATE_TIMEOUT_SECONDS = 120.0
_CHECKPOINT_TIMEOUT_SECONDS = 30.0
_UNSTORED_ERASURE_WARNING = (
    "the exchange has no record of the erasure, so until the node connects, a restore of the whole "
    "machine undoes it unnoticed"
)
_PENDING_POLICY_WARNING = (
    "the change applies to every new payment, but the exchange has not confirmed it: until the "
    "node reaches the exchange, a held payment whose audit the node has answered can still settle"
)


@app.command("join")
def join_exchange(
    token: Annotated[str, typer.Option(envvar="LATTICE_JOIN_TOKEN", help="From the operator.")],
    ca_file: Annotated[Path, typer.Option(help="The market's root certificate.")],
    gateway_urls: Annotated[list[str], typer.Option("--gateway-url", help="Repeat for each.")],
    directory: Annotated[Path, typer.Option(help="Where the node keeps everything.")] = Path(),
    proxy_url: Annotated[
        str | None,
        typer.Option(help="An HTTP proxy, kept in the configuration. Default: HTTPS_PROXY."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Generate the node's key, obtain its certificate and write its configuration."""
    config = asyncio.run(
        join_market(
            directory,
            token=token,
            ca_file=ca_file,
            gateway_urls=gateway_urls,
            proxy_url=proxy_url,
            prepare_data_directory=migrate_data_directory,
        )
    )
    result = {"seller_id": config.seller_id, "config": directory / CONFIG_FILE_NAME}
    print_result(result, as_json=as_json)


@app.command("run")
def run_seller(config: ConfigOption = DEFAULT_CONFIG) -> None:
    """Run the node until it is interrupted."""
    try:
        run_node(load_migrated_config(config))
    except sqlite3.DatabaseError as error:
        raise _build_storage_error(error) from None


@app.command("check", help="Report what `add` would store and skip. Nothing is stored or sent.")
@app.command("add")
def add_file(
    context: typer.Context,
    file: FileArgument,
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    record_column: RecordOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    max_records_per_patient: PatientLimitOption = None,
    has_no_patients: WithoutPatientsOption = False,
    is_never_released: NeverReleasedOption = False,
    has_only_new_records: Annotated[
        bool,
        typer.Option("--only-new-records", help="It has no image that is stored without an ID."),
    ] = False,
    distinct_ids_file: DistinctIdsOption = None,
    conflicts_file: ConflictsOption = None,
    clips_extreme_rows: ExtremeRowsOption = False,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Store a file's new records. `commit` lists them."""
    columns = _name_columns(label_column, patient_column, record_column, excluded_columns, encoding)
    is_dry_run |= context.info_name == "check"
    with _open_clinic(config) as clinic:
        options = IngestionOptions(
            max_records_per_patient=max_records_per_patient,
            has_no_patients=has_no_patients,
            is_never_released=is_never_released,
            has_only_new_records=has_only_new_records,
            clips_extreme_rows=clips_extreme_rows,
            uses_feature_hashes=clinic.config.uses_feature_hashes,
            similarity=SimilarityOptions(distinct_ids_file, conflicts_file, encoding),
        )
        with show_progress("Reading") as update_progress:
            source = SourceFile(file, columns, update_progress)
            report = ingestion.ingest_file(clinic.state, source, options, is_dry_run=is_dry_run)
        _print_report(report, as_json, commitment_id=find_quotable_id(clinic.state))


@app.command("link-ids")
def link_listed_ids(
    file: Annotated[
        Path,
        typer.Argument(help="A CSV file with the columns record_id or patient_id, and same_as."),
    ],
    encoding: EncodingOption = None,
    distinct_ids_file: DistinctIdsOption = None,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """State that two IDs name one record, or one patient."""
    with _open_clinic(config) as clinic:
        report = link_ids(
            clinic.state,
            file,
            distinct_ids_file=distinct_ids_file,
            encoding=encoding,
            is_dry_run=is_dry_run,
        )
        if not is_dry_run:
            _wait_for_update(clinic, UPDATE_TIMEOUT_SECONDS)
        _print_report(report, as_json)


@app.command("correct-records")
def correct_stored_records(
    file: Annotated[
        Path,
        typer.Argument(help="An export, or a CSV file of only record_id, and label or patient_id."),
    ],
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    record_column: RecordOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    distinct_ids_file: DistinctIdsOption = None,
    conflicts_file: ConflictsOption = None,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Give stored records the labels and patients of a file."""
    columns = _name_columns(label_column, patient_column, record_column, excluded_columns, encoding)
    with _open_clinic(config) as clinic:
        with show_progress("Correcting") as update_progress:
            report = correct_records(
                clinic.state,
                SourceFile(file, columns, update_progress),
                SimilarityOptions(distinct_ids_file, conflicts_file, encoding),
                uses_feature_hashes=clinic.config.uses_feature_hashes,
                is_dry_run=is_dry_run,
            )
        if not is_dry_run:
            _wait_for_update(clinic, UPDATE_TIMEOUT_SECONDS)
        _print_report(report, as_json, commitment_id=find_quotable_id(clinic.state))


@app.command("replace-features")
def replace_stored_features(
    file: FileArgument,
    withdraws_evidence: Annotated[
        bool | None,
        typer.Option(
            "--withdraw/--keep-listing",
            help="Whether each segment with a replaced record ends, so that `commit` sketches it "
            "again. Default: end the wholly replaced ones, and refuse a partly replaced one.",
            show_default=False,
        ),
    ] = None,
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    record_column: RecordOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    distinct_ids_file: DistinctIdsOption = None,
    conflicts_file: ConflictsOption = None,
    clips_extreme_rows: ExtremeRowsOption = False,
    are_erased_images_excluded: ErasedImagesOption = False,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Give stored records the features of a file. They keep their spent budget.

    Try --dry-run first: it shows what the new listing can afford.
    """
    columns = _name_columns(label_column, patient_column, record_column, excluded_columns, encoding)
    with _open_clinic(config) as clinic:
        with show_progress("Replacing") as update_progress:
            report = replace_features(
                clinic.state,
                SourceFile(file, columns, update_progress),
                SimilarityOptions(distinct_ids_file, conflicts_file, encoding),
                FeatureOptions(
                    clips_extreme_rows,
                    are_erased_images_excluded,
                    clinic.config.uses_feature_hashes,
                ),
                withdraws_evidence=withdraws_evidence,
                is_dry_run=is_dry_run,
            )
        if not is_dry_run:
            _wait_for_update(clinic, UPDATE_TIMEOUT_SECONDS)
        _print_report(report, as_json, commitment_id=find_quotable_id(clinic.state))


@app.command("change-schema")
def change_stored_schema(
    schema_version: SchemaVersionOption,
    file: Annotated[
        Path | None, typer.Argument(help="The new features of every stored record, with its ID.")
    ] = None,
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    record_column: RecordOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    allows_partial: Annotated[
        bool, typer.Option("--allow-partial", help="Even if some cannot be listed again.")
    ] = False,
    clips_extreme_rows: ExtremeRowsOption = False,
    are_erased_images_excluded: ErasedImagesOption = False,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Move a stopped node and its records to another schema. They keep their spent budget.

    The listing ends for ever, and the reserve pays for the new one. Try --dry-run first.
    """
    columns = _name_columns(label_column, patient_column, record_column, excluded_columns, encoding)
    with _open_clinic(config) as clinic, ExitStack() as stack:
        if is_node_running(clinic.state.directory):
            raise LatticeError(ErrorCode.INVALID_REQUEST, "stop the node before `change-schema`")
        stack.callback(lock_data_directory(clinic.state.directory).release)
        welcome = asyncio.run(download_schema(clinic.config, clinic.state, schema_version))
        with show_progress("Converting") as update_progress:
            report = change_schema(
                clinic.state,
                welcome,
                SourceFile(file, columns, update_progress) if file else None,
                FeatureOptions(
                    clips_extreme_rows,
                    are_erased_images_excluded,
                    clinic.config.uses_feature_hashes,
                ),
                allows_partial=allows_partial,
                is_dry_run=is_dry_run,
            )
        _print_report(report, as_json)


@app.command("assign-ids")
def assign_missing_ids(
    file: FileArgument,
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    record_column: RecordOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    distinct_ids_file: DistinctIdsOption = None,
    conflicts_file: ConflictsOption = None,
    is_dry_run: DryRunOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Give the records that have no IDs those of the rows with exactly their features."""
    columns = _name_columns(label_column, patient_column, record_column, excluded_columns, encoding)
    options = SimilarityOptions(distinct_ids_file, conflicts_file, encoding)
    with _open_clinic(config) as clinic:
        with show_progress("Reading") as update_progress:
            source = SourceFile(file, columns, update_progress)
            report = assign_ids(clinic.state, source, options, is_dry_run=is_dry_run)
        if not is_dry_run:
            _wait_for_update(clinic, UPDATE_TIMEOUT_SECONDS)
        _print_report(report, as_json)


@app.command("discard-batch")
def discard_added_batch(
    batch_id: Annotated[int, typer.Argument(help="As `add` and `budget` print it.")],
    is_dry_run: DryRunOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Undo an `add` that was not committed. Its records can be added again."""
    with _open_clinic(config) as clinic:
        _print_report(discard_batch(clinic.state, batch_id, is_dry_run=is_dry_run), as_json)


@app.command("commit")
def commit_records(
    context: typer.Context,
    is_dry_run: DryRunOption = False,
    allows_partial: Annotated[
        bool,
        typer.Option("--allow-partial", help="Accept that a large class or a batch is omitted."),
    ] = False,
    is_queued: NoWaitOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List the added records, or buffer them until they are enough for a segment.

    It first prints what that costs, and what will be listed, buffered and left out.
    """
    require_exclusive_options(context, "is_dry_run", "is_queued", "timeout_seconds")
    with _open_clinic(config) as clinic:
        plan = None  # `initial_data_file` has none, because the node adds it later.
        if is_dry_run or not clinic.request_initial_listing():
            plan = clinic.plan_commit()
            if is_dry_run:
                _print_report(plan, as_json)
                if plan.omissions and not (allows_partial or as_json):
                    _print_warnings(["`commit` refuses this plan without --allow-partial"])
                return
            if not as_json:
                _print_plan(plan)
            require_complete_plan(plan, allows_partial=allows_partial)
            clinic.request_commit()
        with show_progress("Enrolling"):
            status = (
                clinic.get_status() if is_queued else _wait_for_request(clinic, timeout_seconds)
            )
    if not is_queued and (status.enrollment_problem or status.commitment_id is None):
        problem = status.enrollment_problem or "the listing was retired meanwhile"
        raise LatticeError(ErrorCode.AUDIT_FAILED, f"not listed: {problem}")
    _print_report(status, as_json, plan=plan)


@app.command("reissue")
def reissue_commitment(
    context: typer.Context,
    is_queued: NoWaitOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Give the commitment a new ID, which invalidates its open quotes. Nothing is released."""
    require_exclusive_options(context, "is_queued", "timeout_seconds")
    with _open_clinic(config) as clinic:
        clinic.request_reissue()
        status = clinic.get_status() if is_queued else _wait_for_request(clinic, timeout_seconds)
    if not is_queued and status.commitment_id is None:
        raise LatticeError(ErrorCode.NOT_FOUND, f"not listed: {status.enrollment_problem}")
    _print_report(status, as_json)


@app.command("retire")
def retire_commitment(
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Delist the commitment and end all training on it. `commit` lists it again at no cost."""
    with _open_clinic(config) as clinic:
        clinic.retire_listing()
        _print_report(_wait_for_update(clinic, timeout_seconds), as_json)


@app.command("erase")
def erase_selected_records(
    context: typer.Context,
    patient_ids: Annotated[list[str] | None, typer.Option("--patient", help="A patient.")] = None,
    record_ids: Annotated[list[str] | None, typer.Option("--record-id", help="A record.")] = None,
    files: Annotated[
        list[Path] | None, typer.Option("--records", help="A file of records.")
    ] = None,
    batch_ids: Annotated[
        list[int] | None, typer.Option("--batch", help="All records of one `add`.")
    ] = None,
    withdraws_evidence: Annotated[
        bool,
        typer.Option(
            "--withdraw",
            help="Also stop selling every sketch and pilot that covers --batch. Their other "
            "records leave the listing, so try --dry-run first.",
        ),
    ] = False,
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    record_column: RecordOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    allows_unmatched: Annotated[
        bool,
        typer.Option(
            "--allow-unmatched",
            help="Erase although some names match nothing, and keep those from being added later.",
        ),
    ] = False,
    is_offline: Annotated[
        bool,
        typer.Option(
            "--offline",
            help="Succeed without the exchange, although a restore of this machine could then undo "
            "the erasure unnoticed.",
        ),
    ] = False,
    is_dry_run: DryRunOption = False,
    timeout_seconds: TimeoutOption = UPDATE_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Destroy records, and keep them from being added again. The others stay listed."""
    require_exclusive_options(context, "is_dry_run", "timeout_seconds")
    if not (patient_ids or record_ids or files or batch_ids):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "give --patient, --record-id, --records or --batch"
        )
    if withdraws_evidence and not batch_ids:
        raise LatticeError(ErrorCode.INVALID_REQUEST, "--withdraw needs --batch")
    columns = _name_columns(label_column, patient_column, record_column, excluded_columns, encoding)
    if columns != ColumnNames() and not files:
        raise LatticeError(ErrorCode.INVALID_REQUEST, "the options for columns need --records")
    with _open_clinic(config) as clinic:
        with show_progress("Erasing") as update_progress:
            sources = [SourceFile(file, columns, update_progress) for file in files or ()]
            request = ErasureRequest(
                patient_ids or (),
                record_ids or (),
                sources,
                batch_ids or (),
                withdraws_evidence,
                requires_matches=not allows_unmatched,
            )
            report = erase_records(clinic.state, request, is_dry_run=is_dry_run)
        if not is_dry_run:
            _wait_for_erasure(clinic, timeout_seconds)
        offline_cause = None if is_dry_run or is_offline else _store_decisions(clinic)
        if not is_dry_run and clinic.acknowledge_restore():
            _print_warnings([RESTORE_PAUSE_REASON])
        if not (is_dry_run or offline_cause or clinic.is_decision_stored()):
            _print_warnings([_UNSTORED_ERASURE_WARNING])
        commitment_id = find_quotable_id(clinic.state)
        is_pending = clinic.state.get_settings().is_erasure_pending
    if offline_cause:
        similar = (f"{record.reference} is {record.origin}" for record in report.similar_records)
        problem = (
            f"erased {report.erased_count} records, but {_UNSTORED_ERASURE_WARNING}. Repeat the "
            f"command once the exchange is reachable, or pass --offline. Cause: {offline_cause}"
        )
        raise LatticeError(
            ErrorCode.OUTCOME_UNKNOWN, "; ".join([problem, *report.warnings, *similar])
        )
    _print_report(report, as_json, commitment_id=commitment_id, is_erasure_pending=is_pending)


def _name_columns(
    label: str | None,
    patient: str | None,
    record: str | None,
    excluded: list[str] | None,
    encoding: str | None,
) -> ColumnNames:
    return ColumnNames(
        label=label,
        patient=patient,
        record=record,
        excluded=tuple(excluded or ()),
        encoding=encoding,
    )


def _wait_for_erasure(clinic: Clinic, timeout_seconds: float) -> None:
    status = _wait_for_update(clinic, timeout_seconds)
    if not clinic.wait_for_erasure(0 if status.has_pending_request else timeout_seconds):
        warning = "the erasure is pending until the exchange acknowledges it"
        _print_warnings([f"{warning}, which `lattice seller status` shows"])


def _store_decisions(clinic: Clinic) -> str | None:
    """Have the exchange store the node's checkpoint, or return why it has not."""
    if clinic.is_decision_stored():
        return None
    if is_node_running(clinic.state.directory):
        is_stored = clinic.wait_for_stored_decision(_CHECKPOINT_TIMEOUT_SECONDS)
        return None if is_stored else "the running node has not reached a gateway"
    try:
        with ExitStack() as stack:
            stack.callback(lock_data_directory(clinic.state.directory).release)
            asyncio.run(upload_checkpoint(clinic.config, clinic.state))
    except (LatticeError, OSError) as error:
        return str(error)
    return None


@app.command("approve")
def approve_uses(
    buyer_ids: Annotated[
        list[str] | None, typer.Option("--buyer", help="Approve only these buyers.")
    ] = None,
    all_buyers: Annotated[bool, typer.Option("--all-buyers", help="Approve every buyer.")] = False,
    purposes: Annotated[
        list[str] | None,
        typer.Option("--purpose", help="Approve only these: pilot, training, or none."),
    ] = None,
    timeout_seconds: TimeoutOption = 30.0,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Replace the list of approved buyers, of approved purposes, or both."""
    if (buyer_ids and all_buyers) or not (buyer_ids or all_buyers or purposes):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "give --purpose, or one of --buyer and --all-buyers"
        )
    if purposes and "none" in purposes and set(purposes) != {"none"}:
        raise LatticeError(ErrorCode.INVALID_REQUEST, "--purpose none excludes other purposes")
    changes: dict[str, object] = {}
    if buyer_ids or all_buyers:
        changes["approved_buyer_ids"] = sorted(set(buyer_ids)) if buyer_ids else None
    if purposes:
        changes["approved_purposes"] = sorted(set(purposes) - {"none"})
    _apply_policy(config, as_json, timeout_seconds, **changes)


@app.command("set-min-price")
def set_min_price(
    cents: Annotated[int, typer.Argument(min=0, help="0 removes the minimum.")],
    timeout_seconds: TimeoutOption = 30.0,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Decline new quotes in which this clinic's share of the list price is below CENTS."""
    _apply_policy(config, as_json, timeout_seconds, min_price_cents=cents)


def _apply_policy(config: Path, as_json: bool, timeout_seconds: float, **changes: object) -> None:
    with _open_clinic(config) as clinic:
        clinic.update_policy(**changes)
        if not clinic.wait_for_policy(timeout_seconds) and clinic.has_enrolled():
            _print_warnings([_PENDING_POLICY_WARNING])
        _print_report(clinic.get_status(), as_json)


@app.command("pause")
def pause_node(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Stop quotes, training and enrollment. Audits are still answered."""
    _set_paused(config, as_json, is_paused=True)


@app.command("resume")
def resume_node(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Undo `pause`."""
    _set_paused(config, as_json, is_paused=False)


@app.command("ceiling")
def set_ceiling(
    epsilon: float, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """Set the lifetime privacy ceiling of every batch: EPSILON at delta 1e-6."""
    with _open_clinic(config) as clinic:
        clinic.set_ceiling(epsilon)
        _print_warnings(
            f"batch {budget.batch_id} has already spent epsilon {budget.spent_epsilon:.3g}"
            for budget in {x.budget_id: x for x in reversed(clinic.list_budgets())}.values()
            if budget.spent_epsilon > epsilon
        )
        _print_report(clinic.get_status(), as_json)


@app.command("reserve")
def set_reserve(
    is_kept: Annotated[
        bool,
        typer.Option(
            "--keep/--give-up",
            help="--give-up is final for the records that have spent anything.",
            show_default=False,
        ),
    ],
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Keep 30% of the budget for one change of encoder, or use it for pilots and training."""
    with _open_clinic(config) as clinic:
        clinic.set_reserve(is_kept=is_kept)
        _print_report(clinic.get_status(), as_json)


@app.command("status")
def show_status(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Show the connection, the listing and the policy."""
    with _open_clinic(config) as clinic:
        _print_report(clinic.get_status(), as_json)


@app.command("budget")
def show_budget(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Show each added file's spent epsilon, its rho left for each purpose, and its reserve."""
    with _open_clinic(config) as clinic:
        print_result(clinic.list_budgets(), as_json=as_json)


@app.command("sent")
def list_sent_messages(
    limit: Annotated[int | None, typer.Option(min=1, help="Show only the latest.")] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List every message that ever left the node. --json adds their fields and digests."""
    with _open_clinic(config) as clinic:
        rows = [_format_entry(entry) for entry in clinic.state.list_sent_messages(limit)]
    if not as_json:
        rows = [
            {name: row[name] for name in ("time", "message_type", "byte_count")} for row in rows
        ]
    print_result(rows, as_json=as_json)


@app.command("statement")
def show_statement(
    timeout_seconds: TimeoutOption = 30.0,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Show the balance, earnings and audit results, as of the stated time."""
    with _open_clinic(config) as clinic:
        stored = clinic.fetch_statement(timeout_seconds)
        if clinic.state.get_settings().is_statement_requested:
            _print_warnings(
                ["the node could not fetch a statement, so this is the last stored one"]
            )
    statement = stored.statement
    balance = {
        "time": format_time(stored.time),
        "available_cents": statement.available_cents,
        "held_cents": statement.held_cents,
    }
    tables = {
        "earnings": [_format_entry(earning) for earning in statement.earnings],
        "audits": [_format_entry(audit) for audit in statement.audits],
    }
    if as_json:
        print_result(balance | tables, as_json=True)
        return
    print_fields(balance)
    for title, rows in tables.items():
        print(f"\n{title.capitalize()}")
        print_result(rows, as_json=False)


@contextmanager
def _open_clinic(config_file: Path, *, is_resuming: bool = False) -> Iterator[Clinic]:
    """Yield the clinic, and report a storage failure after a decision as `outcome_unknown`."""
    has_decided = has_finished = False
    try:
        with closing(Clinic(load_migrated_config(config_file))) as clinic:
            if clinic.acknowledge_restore():
                if is_resuming:
                    raise LatticeError(
                        ErrorCode.INVALID_REQUEST, f"still paused: {RESTORE_PAUSE_REASON}"
                    )
                _print_warnings([RESTORE_PAUSE_REASON])
            decision_count = clinic.state.get_settings().decision_count
            try:
                yield clinic
                has_finished = True
            finally:
                has_decided = clinic.state.get_settings().decision_count != decision_count
    except BrokenPipeError:  # The reader of the output has exited, which is no storage failure.
        raise
    except (OSError, sqlite3.DatabaseError, LatticeError) as error:
        if isinstance(error, LatticeError) and not (
            has_decided and error.code is ErrorCode.INVALID_FILE
        ):
            raise
        if not has_decided:
            raise _build_storage_error(error) from None
        if has_finished:  # Only the checkpoint file is behind, until the next command or release.
            _print_warnings([f"the change is in force, but a restore could miss it: {error}"])
            return
        raise LatticeError(
            ErrorCode.OUTCOME_UNKNOWN,
            f"the change may already be in force, but a later write failed: {error}. Free disk "
            "space, and repeat the command",
        ) from None


def _build_storage_error(error: Exception) -> LatticeError:
    message = f"the data directory: {error}"
    if isinstance(error, OSError) and error.filename:
        message = f"{error.filename}: {error.strerror}"
    elif type(error) is sqlite3.DatabaseError:  # Its subclasses are not about the file's content.
        message += f"; {RESTORE_ADVICE}"
    return LatticeError(ErrorCode.INVALID_FILE, message)


def _wait_for_request(clinic: Clinic, timeout_seconds: float) -> NodeStatus:
    """Return the status once the node has carried out a request, or raise if it cannot."""
    status = clinic.wait_for_listing(timeout_seconds)
    if status.is_enrolling or status.has_pending_request:
        command = "resume" if status.is_running else "run"
        raise LatticeError(
            ErrorCode.UNAVAILABLE,
            f"the node is {'paused' if status.is_running else 'not running'}, so the request stays "
            f"queued until `lattice seller {command}`; pass --no-wait to only queue it",
        )
    return status


def _wait_for_update(clinic: Clinic, timeout_seconds: float) -> NodeStatus:
    """Wait for the exchange to learn of a change that is already in force on the node."""
    with suppress(LatticeError):
        clinic.wait_for_listing(timeout_seconds, includes_enrollment=False)
    status = clinic.get_status()
    if status.has_pending_request:
        action = "tells the exchange when it connects"
        if clinic.state.get_settings().pause_reason is not None and status.segment_count:
            action = "tells the exchange after `lattice seller resume`"
        elif is_publication_deferred(clinic.state):
            action = "lists the segments that the exchange has lost after `lattice seller resume`"
        _print_warnings([f"the change is in force, and the node {action}"])
    return status


def _print_report(report: msgspec.Struct, as_json: bool, **extra_fields: object) -> None:
    """Print `report`. As text, its entries form tables and its `warnings` only go to stderr."""
    fields: dict[str, Any] = msgspec.structs.asdict(report) | extra_fields
    if as_json:
        print_result(fields, as_json=True)
    else:
        if fields.get("approved_buyer_ids", ()) is None:  # A dash would read as no buyer.
            fields["approved_buyer_ids"] = "all buyers"
        tables = ("classes", "similar_records")
        names = [name for name in fields if name not in (*tables, "warnings", "omissions", "plan")]
        print_result(fields, as_json=False, text_fields=names)
        for rows in filter(None, map(fields.get, tables)):
            print()
            print_result(rows, as_json=False)
    _print_warnings(() if as_json else fields.get("warnings", ()))


def _print_warnings(warnings: Iterable[str]) -> None:
    for warning in warnings:
        print(f"warning: {warning}", file=sys.stderr)


def _print_plan(plan: CommitPlan) -> None:
    with redirect_stdout(sys.stderr):
        print("Plan")
        _print_report(plan, as_json=False)
        print()


def _set_paused(config_file: Path, as_json: bool, *, is_paused: bool) -> None:
    with _open_clinic(config_file, is_resuming=not is_paused) as clinic:
        clinic.update_policy(paused=is_paused)
        _print_report(clinic.get_status(), as_json)


def _format_entry(entry: msgspec.Struct) -> dict[str, Any]:
    fields = msgspec.structs.asdict(entry)
    return fields | {"time": format_time(fields["time"])}
