"""`lattice cluster`: a whole market on this machine."""

import shlex
import signal
from pathlib import Path
from typing import Annotated

import typer

from lattice_exchange.cli.option_checks import is_option_given
from lattice_exchange.cli.output import JsonOption, print_fields, print_result, show_progress
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.cluster import (
    ClusterOptions,
    LocalCluster,
    processes,
    read_state,
    restart_options,
    stop_cluster,
)
from lattice_exchange.simulation.cluster.options import DEFAULT_DEPOSIT_CENTS, LOCAL_TASKS_PER_DAY
from lattice_exchange.simulation.cluster.state import STATE_FILE_NAME, read_own_state
from lattice_exchange.store.archive_locations import resolve_location

app = typer.Typer()

StateOption = Annotated[
    Path, typer.Option("--state", help="Holds the cluster's keys, data, logs and cluster.json.")
]


@app.command("up")
def start_cluster(
    context: typer.Context,
    market_directory: Annotated[Path, typer.Option("--market", help="A market directory.")],
    state_directory: StateOption,
    node_count: Annotated[
        int | None,
        typer.Option("--nodes", min=1, help="Exchange nodes. Default: 1."),
    ] = None,
    replica_count: Annotated[
        int | None,
        typer.Option("--replicas", help="3 (MongoDB, the default) or 1 (embedded SQLite)."),
    ] = None,
    worker_count: Annotated[
        int | None,
        typer.Option("--workers", min=1, help="Workers in each node. Default: by core count."),
    ] = None,
    deposit_cents: Annotated[
        int, typer.Option(min=0, help="The one-time deposit of each buyer.")
    ] = DEFAULT_DEPOSIT_CENTS,
    tasks_per_day: Annotated[
        int, typer.Option(min=1, help="New tasks that each buyer may create in 24 hours.")
    ] = LOCAL_TASKS_PER_DAY,
    wait_for_pilots: Annotated[
        bool, typer.Option(help="Wait for the first pilots, which MLP quotes need to be accurate.")
    ] = True,
    archive: Annotated[
        str | None,
        typer.Option(
            help="A directory or s3://BUCKET/PREFIX. Default: STATE/archive with replicas."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Start whatever is not running, and wait until each seller is listed or rejected."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Cleans up as after Ctrl-C.
    options = ClusterOptions(
        node_count=node_count,
        replica_count=replica_count,
        worker_count=worker_count,
        deposit_cents=deposit_cents,
        tasks_per_day=tasks_per_day,
        wait_for_pilots=wait_for_pilots,
        exchange_settings={"archive": resolve_location(archive, Path.cwd())} if archive else {},
    )
    if is_restart := (state_directory / STATE_FILE_NAME).exists():
        restart_options.require_applicable_counts(
            read_own_state(state_directory.resolve()), options
        )
    cluster = LocalCluster(market_directory, state_directory, options)
    with show_progress("Enrolling sellers") as update_progress:
        statuses = cluster.start(update_progress)
    with cluster.create_operator_client() as operator:
        if is_restart and is_option_given(context, "tasks_per_day"):
            restart_options.update_task_quota(operator, tasks_per_day)
        if is_restart and is_option_given(context, "deposit_cents"):
            restart_options.apply_initial_deposit(operator, cluster.state, deposit_cents)
    unlisted = {
        status.seller_id: status.connection_problem or status.reason or "it offers no listing"
        for status in statuses
        if status.state != "listed" or status.connection_problem
    }
    summary = {
        "state_file": cluster.state_directory / STATE_FILE_NAME,
        "api_urls": cluster.state.api_urls,
        "console_url": f"{cluster.state.api_urls[0]}/console",
        "replica_count": cluster.state.replica_count,
        "buyer_count": len(cluster.state.buyer_api_keys),
        "listed_seller_count": len(statuses) - len(unlisted),
    }
    if as_json:
        print_result(summary | {"rejected_sellers": unlisted}, as_json=True)
    else:
        print_fields(summary | {f"rejected {id_}": reason for id_, reason in unlisted.items()})


@app.command("down")
def shut_down_cluster(state_directory: StateOption) -> None:
    """Stop every process. The data stays, and `up` resumes from it."""
    stop_cluster(state_directory.resolve())


@app.command("status")
def show_status(state_directory: StateOption, as_json: JsonOption = False) -> None:
    """List the processes, and whether each is running."""
    rows = [
        {
            "role": record.role,
            "id": record.id,
            "pid": record.pid,
            "running": processes.is_running(record),
            "log_file": record.log_file,
        }
        for record in read_state(state_directory).list_processes()
    ]
    print_result(rows, as_json=as_json)


@app.command("env")
def print_environment(
    state_directory: StateOption,
    party_id: Annotated[str, typer.Argument(help="A buyer ID, a seller ID or 'operator'.")],
) -> None:
    """Print the shell exports that connect the other commands as one party."""
    state = read_state(state_directory)
    api_keys = {"operator": state.operator_api_key} | state.buyer_api_keys | state.seller_api_keys
    if party_id not in api_keys:
        raise LatticeError(ErrorCode.NOT_FOUND, f"the cluster has no party {party_id!r}")
    variables = {
        "LATTICE_API_URLS": " ".join(state.api_urls),
        "LATTICE_CA_FILE": state.ca_file,
        "LATTICE_API_KEY": api_keys[party_id],
    }
    for name, value in variables.items():
        print(f"export {name}={shlex.quote(value)}")
