"""Runs one host's share of a market that spans many machines (docs/measurements/scaling.md)."""

import argparse
import json
import resource
import socket
from pathlib import Path

import msgspec
import uvloop

from benchmarks.load.multi_host import deployment, scripted_sellers
from benchmarks.load.multi_host.events import EVENTS
from benchmarks.load.multi_host.layout import Host, Layout
from benchmarks.load.multi_host.periods import Period, run_periods
from benchmarks.load.multi_host.results import summarize_results
from lattice_exchange.simulation.cluster import processes, read_state
from testing.faults.deployment import create_shared_keys


def parse_arguments() -> argparse.Namespace:
    """Read the command line, which differs between hosts only in `--host`."""
    parser = argparse.ArgumentParser("python -m benchmarks.load.multi_host", description=__doc__)
    parser.add_argument("--layout", type=Path, default="layout.toml", help="the fields of `Layout`")
    parser.add_argument("--host", default=socket.gethostname(), help="its name in the layout")
    parser.add_argument("--state", type=Path, default="state")
    add_command = parser.add_subparsers(dest="command", required=True).add_parser
    add = add_command("keys", help="create the keys that every host needs a copy of").add_argument
    add("directory", type=Path)
    add = add_command("deploy", help="configure and start this host").add_argument
    add("--keys", type=Path, required=True)
    add = add_command("wait", help="wait until all sellers are quotable and piloted").add_argument
    add("--timeout-seconds", type=float, default=600)
    add_command("resize", help="run only the first nodes").add_argument("node_count", type=int)
    add_command("stop", help="kill this host's processes")
    add = add_command("run", help="a list has a value for each period, or one for all").add_argument
    add("--start-at", type=float, required=True, help="Unix time of the first period")
    add("--rate", type=float, nargs="+", required=True, help="quotes an hour of all hosts")
    add("--seconds", type=float, nargs="+", default=[60.0])
    add("--event", choices=EVENTS, nargs="+", default=["none"])
    add("--ranking-size", type=int, nargs="+", default=[0], help="0 ranks all sellers")
    add("--drain-seconds", type=float, default=10, help="later answers count as unfinished")
    add("--faulty-share", type=float, default=0.05)
    add("--seed", type=int, default=0)
    add("--output", type=Path, required=True)
    add_command("list-scripted", help="admit and list the scripted sellers, on one host")
    add_command("connect-scripted", help="hold this host's scripted sessions")
    add = add_command("change-scripted", help="measure without and with changes").add_argument
    add("--start-at", type=float, required=True)
    add("--seconds", type=float, default=60)
    add("--output", type=Path, required=True)
    add = add_command("report", help="summarize the output of all hosts").add_argument
    add("files", type=Path, nargs="+")
    return parser.parse_args()


def build_periods(arguments: argparse.Namespace) -> list[Period]:
    """Return consecutive periods, each followed by its drain."""
    periods, start_time = [], arguments.start_at
    for index, rate in enumerate(arguments.rate):
        seconds, event, ranking_size = (
            values[min(index, len(values) - 1)]
            for values in (arguments.seconds, arguments.event, arguments.ranking_size)
        )
        periods.append(
            Period(start_time, seconds, arguments.drain_seconds, rate, event, ranking_size)
        )
        start_time += seconds + arguments.drain_seconds + 2  # The drivers then read the catalogue.
    return periods


def run_host_command(arguments: argparse.Namespace) -> None:
    """Run a command that concerns this host's processes."""
    layout = msgspec.toml.decode(arguments.layout.read_bytes(), type=Layout)
    host = Host(arguments.host, layout, arguments.state.resolve())
    match arguments.command:
        case "deploy":
            deployment.deploy_host(host, arguments.keys)
        case "resize":
            deployment.set_node_count(host, arguments.node_count)
        case "stop":
            processes.kill_processes(read_state(host.directory).processes)
        case "wait":
            state = read_state(host.directory)
            raise SystemExit(not deployment.wait_for_sellers(state, arguments.timeout_seconds))
        case "list-scripted":
            uvloop.run(scripted_sellers.list_sellers(host))
        case "connect-scripted":
            scripted_sellers.connect_sellers(host)
        case "change-scripted":
            options = arguments.start_at, arguments.seconds, arguments.output
            uvloop.run(scripted_sellers.measure_changes(host, *options))
        case "run":
            options = arguments.faulty_share, arguments.seed, arguments.output
            uvloop.run(run_periods(host, build_periods(arguments), *options))


def main() -> None:
    """Run one command."""
    arguments = parse_arguments()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    if arguments.command == "keys":
        create_shared_keys(arguments.directory)
    elif arguments.command == "report":
        for summary in summarize_results(arguments.files):
            print(json.dumps(summary, separators=(",", ":")))
    else:
        run_host_command(arguments)


if __name__ == "__main__":
    main()
