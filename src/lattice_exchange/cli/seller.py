"""`lattice seller`: run a clinic's node and decide what it releases."""

import asyncio
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from lattice_exchange.cli.output import (
    JsonOption,
    print_fields,
    print_result,
    show_progress,
)
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formatting import format_time
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.node.joining import CONFIG_FILE_NAME, join_market
from lattice_exchange.seller.node.node import run_node
from lattice_exchange.seller.records import ingestion
from lattice_exchange.seller.records.erasure import erase_records
from lattice_exchange.seller.records.ingestion import DEFAULT_MAX_RECORDS_PER_PATIENT, SourceFile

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
    int, typer.Option(help="Keep this many records of a patient. Sketch noise grows in proportion.")
]

DEFAULT_CONFIG = Path(CONFIG_FILE_NAME)
DEFAULT_TIMEOUT_SECONDS = 900.0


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
            directory, token=token, ca_file=ca_file, gateway_urls=gateway_urls, proxy_url=proxy_url
        )
    )
    result = {"seller_id": config.seller_id, "config": directory / CONFIG_FILE_NAME}
    print_result(result, as_json=as_json)


@app.command("run")
def run_seller(config: ConfigOption = DEFAULT_CONFIG) -> None:
    """Run the node until it is interrupted."""
    run_node(load_config(config))


@app.command("check")
def check_file(
    file: FileArgument,
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    max_records_per_patient: PatientLimitOption = DEFAULT_MAX_RECORDS_PER_PATIENT,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Report what `add` would keep and drop. Nothing is stored or sent."""
    columns = ColumnNames(label=label_column, patient=patient_column)
    with _open_clinic(config) as clinic, show_progress("Checking") as update_progress:
        source = SourceFile(file, columns, max_records_per_patient, update_progress)
        report = ingestion.check_file(clinic.state, source)
    print_result(report, as_json=as_json)


@app.command("add")
def add_batch(
    file: FileArgument,
    label_column: LabelOption = None,
    patient_column: PatientOption = None,
    max_records_per_patient: PatientLimitOption = DEFAULT_MAX_RECORDS_PER_PATIENT,
    is_never_released: Annotated[
        bool,
        typer.Option("--never-released", help="After a restore: no lost batch had these records."),
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Store a file's new records as a batch with its own budget. `commit` then lists them."""
    columns = ColumnNames(label=label_column, patient=patient_column)
    with _open_clinic(config) as clinic, show_progress("Ingesting") as update_progress:
        source = SourceFile(file, columns, max_records_per_patient, update_progress)
        report = ingestion.ingest_file(clinic.state, source, is_never_released=is_never_released)
    print_result(report, as_json=as_json)


@app.command("commit")
def commit_records(
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List all stored records under a new commitment. Its sketch spends privacy budget."""
    with _open_clinic(config) as clinic:
        clinic.request_enrollment()
        with show_progress("Enrolling"):
            status = clinic.wait_for_listing(timeout_seconds)
    if status.enrollment_problem is not None and not status.is_enrolling:
        raise LatticeError(ErrorCode.AUDIT_FAILED, f"not listed: {status.enrollment_problem}")
    print_result(status, as_json=as_json)


@app.command("reissue")
def reissue_commitment(
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Give the commitment a new ID, which invalidates its open quotes. Nothing is released."""
    with _open_clinic(config) as clinic:
        clinic.request_reissue()
        print_result(clinic.wait_for_listing(timeout_seconds), as_json=as_json)


@app.command("retire")
def retire_commitment(
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Delist the commitment and end all training on it. The records stay."""
    with _open_clinic(config) as clinic:
        clinic.retire_listing()
        print_result(clinic.wait_for_listing(timeout_seconds), as_json=as_json)


@app.command("erase")
def erase_selected_records(
    patient_ids: Annotated[list[str] | None, typer.Option("--patient", help="A patient.")] = None,
    records: Annotated[Path | None, typer.Option(help="A file of the records.")] = None,
    batch_ids: Annotated[list[int] | None, typer.Option("--batch", help="A whole batch.")] = None,
    label_column: LabelOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Overwrite records and retire the commitment. `commit` then lists the remaining ones."""
    if not (patient_ids or records or batch_ids):
        raise LatticeError(ErrorCode.INVALID_REQUEST, "give --patient, --records or --batch")
    columns = ColumnNames(label=label_column)
    with _open_clinic(config) as clinic, show_progress("Erasing") as update_progress:
        report = erase_records(
            clinic.state,
            patient_ids=patient_ids or (),
            source=SourceFile(records, columns, report_progress=update_progress)
            if records
            else None,
            batch_ids=batch_ids or (),
        )
    if report.unmatched_count:
        raise LatticeError(
            ErrorCode.NOT_FOUND,
            f"erased {report.erased_count} records, but {report.unmatched_count} of the named "
            "patients and rows match nothing that was added: check each --patient, and give "
            "--records the same export that was added",
        )
    print_result(report, as_json=as_json)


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
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Replace the list of approved buyers, of approved purposes, or both."""
    if (buyer_ids and all_buyers) or not (buyer_ids or all_buyers or purposes):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "give --purpose, or one of --buyer and --all-buyers"
        )
    changes: dict[str, object] = {}
    if buyer_ids or all_buyers:
        changes["approved_buyer_ids"] = sorted(set(buyer_ids)) if buyer_ids else None
    if purposes:
        changes["approved_purposes"] = sorted(set(purposes) - {"none"})
    _update_policy(config, as_json, **changes)


@app.command("pause")
def pause_node(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Stop quotes, training and enrollment. Audits are still answered."""
    _update_policy(config, as_json, paused=True)


@app.command("resume")
def resume_node(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Undo `pause`."""
    _update_policy(config, as_json, paused=False)


@app.command("ceiling")
def set_ceiling(
    epsilon: float, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """Set the lifetime privacy ceiling of every batch: EPSILON at delta 1e-6."""
    with _open_clinic(config) as clinic:
        clinic.set_ceiling(epsilon)
        print_result(clinic.get_status(), as_json=as_json)


@app.command("status")
def show_status(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Show the connection, the listing and the policy."""
    with _open_clinic(config) as clinic:
        print_result(clinic.get_status(), as_json=as_json)


@app.command("budget")
def show_budget(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """Show each batch's spent epsilon, and the rho that it has left for each purpose."""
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
def _open_clinic(config_file: Path) -> Iterator[Clinic]:
    with closing(Clinic(load_config(config_file))) as clinic:
        yield clinic


def _update_policy(config_file: Path, as_json: bool, **changes: object) -> None:
    with _open_clinic(config_file) as clinic:
        clinic.update_policy(**changes)
        print_result(clinic.get_status(), as_json=as_json)


def _format_entry(entry: msgspec.Struct) -> dict[str, Any]:
    fields = msgspec.structs.asdict(entry)
    return fields | {"time": format_time(fields["time"])}
