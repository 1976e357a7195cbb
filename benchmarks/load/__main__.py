"""Prepares and runs a workload, on one machine or many. See docs/measurements/workloads.md.

The exit status of `run` and `report` is 1 if any answer was wrong.
"""

import os

# Before NumPy is imported. The driver has a thread or a process for each concurrent task.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")

import argparse
import resource
import signal
import sys
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import msgspec

from benchmarks.load.harness import commands, deployment, records
from benchmarks.load.harness.report import Report
from benchmarks.load.harness.setup import (
    ONLY_HOST_NAME,
    Host,
    Layout,
    Setup,
    create_local_layout,
)
from benchmarks.load.harness.workloads import WORKLOADS
from benchmarks.load.markets.__main__ import add_size_options, get_size_fields
from benchmarks.load.markets.generation import MARKET_SPECS


def parse_arguments() -> argparse.Namespace:
    """Read the command line."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.load", description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, description: str) -> argparse.ArgumentParser:
        subparser = subparsers.add_parser(name, help=description, description=description)
        subparser.add_argument("directory", type=Path)
        subparser.add_argument("--host", default=ONLY_HOST_NAME, help="its name in the layout")
        return subparser

    prepare = add_command("prepare", "enroll a market; on many machines, run it on each")
    add = prepare.add_argument
    add("--workload", choices=WORKLOADS, help="creates the directory")
    add("--size", choices=("small", "full"), default="small")
    add_size_options(prepare)
    add("--exports", type=int, default=36, help="of `aged`, in three years; 0 is a fresh market")
    add("--layout", type=Path, help="TOML; only write the directory that each host needs a copy of")

    defaults = commands.RunOptions
    add = add_command("run", "send the load from this host, and print the report").add_argument
    add("--rate", type=float, nargs="+", default=[], help="sessions an hour, for each period")
    add("--seconds", type=float, nargs="+", default=[], help="length of each period")
    add("--session-seconds", type=float, help="replaces the workload's")
    add(
        "--drain-seconds",
        type=float,
        default=defaults.drain_seconds,
        help="later answers count as unfinished",
    )
    add("--processes", type=int, default=defaults.process_count, help="of the driver")
    add("--start-at", type=float, help="Unix time at which several driver hosts start")
    add(
        "--fault",
        nargs=3,
        action="append",
        default=[],
        metavar=("SECONDS", "ACTION", "PROCESS"),
        help=f"one of {', '.join(commands.FAULT_ACTIONS)}, for node-0, replica-1 and so on",
    )
    add(
        "--sample-size",
        type=int,
        default=defaults.sample_size,
        help="tasks that run after the load; 0 for none",
    )
    scopes = ("first-answers", "requests", "captured-gain")
    add(
        "--sample-scope",
        choices=scopes,
        default=defaults.sample_scope,
        help="each includes the previous",
    )

    add = add_command("report", "print the report of the enrollment, or of a run").add_argument
    add("--run", type=int, help="its index, from 0")
    add("--results", type=Path, help="the results of all hosts; default: DIRECTORY/results")
    add_command("start", "start whatever is not running on this host")
    add_command("stop", "stop this host's processes")
    arguments = parser.parse_args()
    if arguments.command == "run":
        if len(arguments.rate) != len(arguments.seconds):
            parser.error("--rate and --seconds need the same number of values")
        if unknown := {action for _, action, _ in arguments.fault} - commands.FAULT_ACTIONS.keys():
            parser.error(f"--fault has the unknown actions {unknown}")
    return arguments


def build_setup(arguments: argparse.Namespace) -> Setup:
    """Return the setup that the options of `prepare` describe."""
    workload, layout_file = WORKLOADS[arguments.workload], arguments.layout
    sizes = (workload.small_sizes if arguments.size == "small" else {}) | get_size_fields(arguments)
    layout = layout_file and msgspec.toml.decode(layout_file.read_bytes(), type=Layout)
    export_count = arguments.exports if workload.day_seconds else 0
    sizes["encoder_version"] = 2 if export_count else 1
    return Setup(
        workload_name=arguments.workload,
        market_spec=replace(MARKET_SPECS[workload.market_name], **sizes),
        layout=layout or create_local_layout(),
        export_count=export_count,
    )


def build_run_options(host: Host, arguments: argparse.Namespace) -> commands.RunOptions:
    """Return the options of the directory's next run."""
    previous = records.iterate_records(host.results_directory)
    return commands.RunOptions(
        run_index=1 + max((getattr(record, "run_index", -1) for record in previous), default=-1),
        periods=list(zip(arguments.rate, arguments.seconds, strict=True)),
        session_seconds=arguments.session_seconds,
        drain_seconds=arguments.drain_seconds,
        process_count=arguments.processes,
        start_time=arguments.start_at,
        faults=[(float(seconds), *others) for seconds, *others in arguments.fault],
        sample_size=arguments.sample_size,
        sample_scope=arguments.sample_scope,
    )


def print_report(host: Host, results_directory: Path, run_index: int | None) -> int:
    """Print a report, and return the exit status."""
    report = Report(host, results_directory, run_index)
    print(report.describe_setup(), report.format_text(), sep="\n\n", flush=True)
    return 1 if report.count_violations() else 0


def main() -> int:
    """Run one command. On one machine, `prepare` and `run` stop all processes at their end."""
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    host = Host(arguments.directory.resolve(), arguments.host)
    is_only_host, run_index = host.name == ONLY_HOST_NAME, None
    with ExitStack() as stack:
        match arguments.command:
            case "report":
                results_directory = arguments.results or host.results_directory
                return print_report(host, results_directory, arguments.run)
            case "start":
                commands.start_host(host)
                return 0
            case "stop":
                deployment.stop_host(host)
                return 0
            case "prepare":
                if arguments.workload:
                    deployment.provision_market(host.directory, build_setup(arguments))
                if arguments.layout:
                    return 0
                if is_only_host:
                    stack.callback(deployment.stop_host, host)
                commands.prepare_host(host)
                if not is_only_host:
                    commands.start_host(host)
                    return 0
            case "run":
                options = build_run_options(host, arguments)
                if is_only_host:
                    stack.callback(deployment.stop_host, host)
                commands.start_host(host)
                commands.run_workload(host, options)
                run_index = options.run_index
    return print_report(host, host.results_directory, run_index)


if __name__ == "__main__":
    sys.exit(main())
