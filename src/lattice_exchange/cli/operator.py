"""`lattice operator`: the schema, parties, funds, settings and audits."""

from itertools import islice
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from lattice_exchange.cli.connection import (
    DEFAULT_LIMIT,
    LimitOption,
    connect_client,
    store_connection_options,
)
from lattice_exchange.cli.file_options import (
    ClassNamesOption,
    EncodingOption,
    ExcludedColumnsOption,
    LabelColumnOption,
    SchemaVersionOption,
)
from lattice_exchange.cli.output import JsonOption, print_result, print_statement, show_progress
from lattice_exchange.cli.trace_output import print_traces
from lattice_exchange.client import OperatorClient
from lattice_exchange.protocol.api_operator import PartyStatus, SettingsUpdate
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.protocol.text.formatting import format_time

app = typer.Typer(callback=store_connection_options)

AmountOption = Annotated[int, typer.Option(min=1)]
TransferKeyOption = Annotated[
    str, typer.Option(help="Such as the bank reference. A repeat changes nothing.")
]
RootKeyOption = Annotated[
    Path, typer.Option("--root-key", help="The market's keys/signing.key. It is never sent.")
]


@app.command("publish-schema")
def publish_schema(
    context: typer.Context,
    reference: Annotated[Path, typer.Argument(help="The public reference set.")],
    encoder: Annotated[str, typer.Option(help="The model that computes the features.")],
    encoder_version: str = "1",
    encoder_file: Annotated[
        Path | None, typer.Option(help="The ONNX file that `lattice embed` downloads.")
    ] = None,
    probe_directory: Annotated[
        Path | None, typer.Option("--probes", help="A directory of up to 32 public images.")
    ] = None,
    class_names: ClassNamesOption = None,
    max_dimension: Annotated[
        int | None, typer.Option(help="Columns of the sketch, up to 256.")
    ] = None,
    label_column: LabelColumnOption = None,
    excluded_columns: ExcludedColumnsOption = None,
    encoding: EncodingOption = None,
    schema_version: SchemaVersionOption = FIRST_SCHEMA_VERSION,
    as_json: JsonOption = False,
) -> None:
    """Fit a public transform on a reference set. A further schema takes the next version."""
    with show_progress("Publishing the schema"):
        schema = connect_client(context, OperatorClient).publish_schema(
            reference,
            class_names=class_names,
            encoder=encoder,
            encoder_version=encoder_version,
            encoder_file=encoder_file,
            probe_directory=probe_directory,
            max_dimension=max_dimension,
            schema_version=schema_version,
            label_column=label_column,
            excluded_columns=excluded_columns or (),
            encoding=encoding,
        )
    print_result(schema, as_json=as_json)


@app.command("admit")
def admit_party(
    context: typer.Context,
    role: Literal["buyer", "seller"],
    party_id: str,
    display_name: Annotated[str, typer.Option("--name")] = "",
    as_json: JsonOption = False,
) -> None:
    """Issue an API key, and a 7-day join token to a seller. A repeat replaces both."""
    admission = connect_client(context, OperatorClient).admit_party(party_id, role, display_name)
    print_result(admission, as_json=as_json, text_fields=("api_key", "join_token"))


@app.command("parties")
def list_parties(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the buyers and sellers."""
    parties = connect_client(context, OperatorClient).list_parties()
    columns = ("party_id", "role", "display_name", "status", "paused", "quota")
    print_result(parties, as_json=as_json, text_fields=columns)


@app.command("set-status")
def set_party_status(
    context: typer.Context, party_id: str, status: PartyStatus, as_json: JsonOption = False
) -> None:
    """Suspend, reactivate or revoke a party, with immediate effect. Revocation is final."""
    party = connect_client(context, OperatorClient).update_party(party_id, status=status)
    print_result(party, as_json=as_json)


@app.command("pause-seller")
def pause_seller(context: typer.Context, seller_id: str, as_json: JsonOption = False) -> None:
    """Omit a seller from new quotes. It stays connected."""
    party = connect_client(context, OperatorClient).update_party(seller_id, paused=True)
    print_result(party, as_json=as_json)


@app.command("resume-seller")
def resume_seller(context: typer.Context, seller_id: str, as_json: JsonOption = False) -> None:
    """Undo `pause-seller`."""
    party = connect_client(context, OperatorClient).update_party(seller_id, paused=False)
    print_result(party, as_json=as_json)


@app.command("set-quota")
def set_quota(
    context: typer.Context,
    buyer_id: Annotated[str | None, typer.Argument(help="Default: the market's default.")] = None,
    tasks_per_day: Annotated[int | None, typer.Option(help="New tasks in 24 hours.")] = None,
    pending_valuation_count: Annotated[
        int | None, typer.Option("--pending-valuations", help="Concurrent valuations.")
    ] = None,
    free_deliveries_per_day: Annotated[
        int | None, typer.Option(help="Purchases that credit covers in full, in a UTC day.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Change one buyer's quota, or the default. Limits that are not given stay."""
    client = connect_client(context, OperatorClient)
    version = client.get_directory_version()
    quota_by_id = {party.party_id: party.quota for party in client.list_parties()}
    limits = {
        "tasks_per_day": tasks_per_day,
        "pending_valuation_count": pending_valuation_count,
        "free_deliveries_per_day": free_deliveries_per_day,
    }
    quota = msgspec.structs.replace(
        quota_by_id.get(buyer_id or "") or client.get_settings().default_quota,
        **{name: limit for name, limit in limits.items() if limit is not None},
    )
    if buyer_id is None:
        client.update_settings(SettingsUpdate(default_quota=quota), directory_version=version)
    else:
        client.update_party(buyer_id, quota=quota, directory_version=version)
    print_result(quota, as_json=as_json)


@app.command("deposit")
def record_deposit(
    context: typer.Context,
    party_id: str,
    amount_cents: AmountOption,
    idempotency_key: TransferKeyOption,
    as_json: JsonOption = False,
) -> None:
    """Record money that entered the market."""
    client = connect_client(context, OperatorClient)
    account = client.record_deposit(party_id, amount_cents, idempotency_key=idempotency_key)
    print_result(account, as_json=as_json)


@app.command("withdraw")
def record_withdrawal(
    context: typer.Context,
    party_id: str,
    amount_cents: AmountOption,
    idempotency_key: TransferKeyOption,
    as_json: JsonOption = False,
) -> None:
    """Record money that left the market."""
    client = connect_client(context, OperatorClient)
    account = client.record_withdrawal(party_id, amount_cents, idempotency_key=idempotency_key)
    print_result(account, as_json=as_json)


@app.command("account")
def show_account(context: typer.Context, party_id: str, as_json: JsonOption = False) -> None:
    """Show the balance of a buyer or seller."""
    print_result(connect_client(context, OperatorClient).get_account(party_id), as_json=as_json)


@app.command("statement")
def export_statement(context: typer.Context, party_id: str, as_json: JsonOption = False) -> None:
    """Print every debit and credit of a buyer or seller as CSV, newest first."""
    print_statement(
        connect_client(context, OperatorClient).iterate_statement(party_id), as_json=as_json
    )


@app.command("settings")
def update_settings(
    context: typer.Context,
    cents_per_point: Annotated[int | None, typer.Option(help="The tariff.")] = None,
    reserve_share: Annotated[float | None, typer.Option(help="Between 0 and 1.")] = None,
    quote_lifetime_seconds: float | None = None,
    min_validation_row_count: Annotated[int | None, typer.Option("--min-validation-rows")] = None,
    settlement_paused: Annotated[
        bool | None, typer.Option("--pause-settlement/--resume-settlement")
    ] = None,
    approval_threshold_cents: Annotated[
        int | None, typer.Option(help="Deposits or withdrawals in 24 hours by one key.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show the market's settings, after changing those that are given."""
    client = connect_client(context, OperatorClient)
    update = SettingsUpdate(
        cents_per_point=cents_per_point,
        reserve_share=reserve_share,
        quote_lifetime_seconds=quote_lifetime_seconds,
        min_validation_row_count=min_validation_row_count,
        settlement_paused=settlement_paused,
        approval_threshold_cents=approval_threshold_cents,
    )
    is_empty = update == SettingsUpdate()
    settings = client.get_settings() if is_empty else client.update_settings(update)
    print_result(settings, as_json=as_json)


@app.command("failed-audits")
def list_failed_audits(
    context: typer.Context, limit: LimitOption = DEFAULT_LIMIT, as_json: JsonOption = False
) -> None:
    """List the failed audits."""
    audits = list(islice(connect_client(context, OperatorClient).iterate_failed_audits(), limit))
    columns = ("audit_id", "seller_id", "kind", "reason", "review_decision")
    print_result(audits, as_json=as_json, text_fields=columns)


@app.command("review-audit")
def review_audit(
    context: typer.Context,
    audit_id: str,
    decision: Literal["uphold", "reinstate"],
    note: str = "",
    as_json: JsonOption = False,
) -> None:
    """Record a decision on a failed audit."""
    report = connect_client(context, OperatorClient).review_audit(audit_id, decision, note)
    print_result(report, as_json=as_json)


@app.command("approvals")
def list_approvals(
    context: typer.Context, limit: LimitOption = DEFAULT_LIMIT, as_json: JsonOption = False
) -> None:
    """List the requests that have needed a second key, newest first."""
    approvals = list(islice(connect_client(context, OperatorClient).iterate_approvals(), limit))
    columns = ("approval_id", "status", "requested_by", "decided_by", "action", "request")
    print_result(approvals, as_json=as_json, text_fields=columns)


@app.command("approve")
def approve_request(context: typer.Context, approval_id: str, as_json: JsonOption = False) -> None:
    """Approve another key's request, which then takes effect. Its requester repeats an `admit`."""
    approval = connect_client(context, OperatorClient).approve_request(approval_id)
    print_result(approval, as_json=as_json)


@app.command("reject")
def reject_request(context: typer.Context, approval_id: str, as_json: JsonOption = False) -> None:
    """Reject a pending request."""
    approval = connect_client(context, OperatorClient).reject_request(approval_id)
    print_result(approval, as_json=as_json)


@app.command("actions")
def list_actions(
    context: typer.Context, limit: LimitOption = DEFAULT_LIMIT, as_json: JsonOption = False
) -> None:
    """List the logged operator actions."""
    actions = list(islice(connect_client(context, OperatorClient).iterate_actions(), limit))
    columns = ("created_at", "action", "target", "key_name", "approved_by", "parameters")
    print_result(actions, as_json=as_json, text_fields=columns)


@app.command("finalize-upgrade")
def finalize_upgrade(
    context: typer.Context,
    ignore_offline_nodes: Annotated[
        bool, typer.Option("--ignore-offline-nodes", help="Even if one ran the previous release.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Start the formats of the release that all nodes run. It cannot be undone."""
    client = connect_client(context, OperatorClient)
    with show_progress("Converting the earlier records"):
        status = client.finalize_upgrade(ignore_offline_nodes=ignore_offline_nodes)
    print_result(status, as_json=as_json)


@app.command("node-keys")
def list_node_keys(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the nodes' signing keys."""
    print_result(connect_client(context, OperatorClient).list_node_keys(), as_json=as_json)


@app.command("rotate-key")
def rotate_key(
    context: typer.Context, node_id: str, root_key_file: RootKeyOption, as_json: JsonOption = False
) -> None:
    """Have a running node replace its signing key. What the old key signed stays valid."""
    key = connect_client(context, OperatorClient).rotate_key(node_id, root_key_file)
    print_result(key, as_json=as_json)


@app.command("revoke-key")
def revoke_key(
    context: typer.Context,
    key_id: str,
    root_key_file: RootKeyOption,
    force: Annotated[
        bool,
        typer.Option("--force", help="Also an unlisted key, or an active one: its node stops."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Refuse all that a key signs from now on. The documents of past payments stay valid."""
    with show_progress("Listing the documents of all payments"):
        keys = connect_client(context, OperatorClient).revoke_key(
            key_id, root_key_file, force=force
        )
    print_result(keys, as_json=as_json)


@app.command("trace")
def show_traces(
    context: typer.Context,
    request_id: Annotated[str | None, typer.Argument(help="Or a trace ID.")] = None,
    limit: Annotated[int, typer.Option(min=1, max=100)] = 20,
    as_json: JsonOption = False,
) -> None:
    """Show where a request's time went. Without an ID, list the latest slow requests."""
    result = connect_client(context, OperatorClient).find_traces(request_id, limit=limit)
    if as_json:
        print_result(result, as_json=True)
    else:
        print_traces(result, has_spans=request_id is not None)


@app.command("status")
def show_status(context: typer.Context, as_json: JsonOption = False) -> None:
    """Show every node, replica and seller."""
    status = connect_client(context, OperatorClient).get_cluster_status()
    if as_json:
        print_result(status, as_json=True)
        return
    node_columns = (
        "node_id",
        "api_url",
        "release",
        "cluster_version",
        "worker_count",
        "queued_job_count",
    )
    seller_columns = (
        "seller_id",
        "state",
        "online",
        "quotable",
        "row_count",
        "reason",
        "connection_problem",
    )
    print_result(status.nodes, as_json=False, text_fields=node_columns)
    for node in status.offline_nodes:
        print(f"{node.node_id} has been offline since {format_time(node.heartbeat_at)}")
    if status.nodes and all(x.cluster_version < x.latest_version for x in status.nodes):
        print("every node is upgraded; run `lattice operator finalize-upgrade`")
    for node in status.nodes:
        if node.certificate_warning is not None:
            print(f"{node.node_id}: {node.certificate_warning}")
    print()
    print_result(status.replicas, as_json=False)
    if status.archive_warning is not None:
        print(status.archive_warning)
    elif status.archive_lag_seconds is not None:
        print(f"the archive is at most {status.archive_lag_seconds:.1f} s behind")
    print()
    print_result(status.sellers, as_json=False, text_fields=seller_columns)
