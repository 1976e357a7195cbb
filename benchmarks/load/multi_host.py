"""Starts one host's share of a market that spans many machines.

Each host runs one exchange node and every n-th seller, and drives every n-th buyer. A seller dials
the next host's gateway, so that its traffic crosses the network. Before this runs, copy the
market's keys and the store's client settings to every host (docs/performance.md).
"""

import argparse
import time
from pathlib import Path

from lattice_exchange.client import OperatorClient
from lattice_exchange.exchange.provisioning import MarketKeys, NodeEndpoint, provision_node
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.cluster import ClusterState, ProcessRecord, processes, readiness
from lattice_exchange.simulation.cluster.configuration import provision_seller
from lattice_exchange.simulation.cluster.options import DEFAULT_DEPOSIT_CENTS, get_core_count
from lattice_exchange.simulation.cluster.state import write_state
from lattice_exchange.simulation.generation import MarketSpec, SyntheticMarket
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.store.config import load_store_config

API_PORT = 8443
GATEWAY_PORT = 8444


def parse_arguments() -> argparse.Namespace:
    """Read the command line, which differs between hosts only in `--index`."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", nargs="+", required=True)
    add("--index", type=int, required=True, help="this machine's position in --hosts")
    add("--keys", type=Path, required=True, help="directory of the market's keys")
    add("--store", type=Path, required=True, help="TOML file of the store's client settings")
    add("--market", type=Path, required=True, help="receives this host's tables")
    add("--state", type=Path, required=True, help="receives this host's cluster.json")
    add("--sellers", type=int, default=4_000)
    add("--seller-rows", type=int, default=20_000)
    add("--buyers", type=int, default=600)
    return parser.parse_args()


def write_market_share(arguments: argparse.Namespace) -> MarketDirectory:
    """Generate the reference set and this host's sellers and buyers."""
    market = SyntheticMarket(
        MarketSpec(
            seller_count=arguments.sellers,
            min_seller_rows=arguments.seller_rows,
            max_seller_rows=arguments.seller_rows,
            buyer_count=arguments.buyers,
        )
    )
    directory = MarketDirectory(arguments.market.resolve())
    market.write_reference(directory)
    for index in range(arguments.index, arguments.sellers, len(arguments.hosts)):
        market.write_seller(directory, index)
    for index in range(arguments.index, arguments.buyers, len(arguments.hosts)):
        market.write_buyer(directory, index)
    return directory


def configure_host(arguments: argparse.Namespace, market: MarketDirectory) -> ClusterState:
    """Write the configuration of this host's node and sellers."""
    keys, directory = MarketKeys.load_or_create(arguments.keys), arguments.state.resolve()
    host = arguments.hosts[arguments.index]
    peers = arguments.hosts[arguments.index + 1 :] + arguments.hosts[: arguments.index + 1]
    state = ClusterState(
        api_urls=[f"https://{host}:{API_PORT}"],
        gateway_urls=[f"wss://{peer}:{GATEWAY_PORT}" for peer in peers],
        ca_file=str(keys.authority.certificate_file),
        operator_api_key=keys.operator_api_key,
        replica_count=3,
    )
    node_file = provision_node(
        directory / "exchange",
        f"exchange-{arguments.index}",
        NodeEndpoint(host, API_PORT, GATEWAY_PORT, listen_host=host),
        keys,
        load_store_config(arguments.store),
        {"worker_count": get_core_count()},
    )
    state.processes.append(_build_record("exchange", node_file))
    for seller_id in market.list_seller_ids():
        settings = {
            "initial_data_file": str(market.get_seller_path(seller_id)),
            "enrollment_lock_directory": str(directory / "enrollment-locks"),
            "max_concurrent_enrollments": get_core_count(),
        }
        seller_file = provision_seller(
            directory / seller_id, seller_id, state.gateway_urls, keys, settings
        )
        state.processes.append(_build_record("seller", seller_file))
    return state


def admit_parties(state: ClusterState, market: MarketDirectory, is_first_host: bool) -> None:
    """Admit this host's parties, once the first host has published the schema."""
    with OperatorClient(
        state.api_urls, api_key=state.operator_api_key, ca_file=state.ca_file, retry_seconds=300.0
    ) as operator:
        if is_first_host:
            operator.publish_schema(market.reference_path)
        while not _has_schema(operator):
            time.sleep(1)
        for buyer_id in market.list_buyer_ids():
            state.buyer_api_keys[buyer_id] = operator.admit_party(buyer_id, "buyer").api_key
            operator.record_deposit(buyer_id, DEFAULT_DEPOSIT_CENTS, idempotency_key="initial")
        for seller_id in market.list_seller_ids():
            state.seller_api_keys[seller_id] = operator.admit_party(seller_id, "seller").api_key


def main() -> None:
    """Start the processes, without waiting for the sellers to enroll."""
    arguments = parse_arguments()
    market = write_market_share(arguments)
    state = configure_host(arguments, market)
    try:
        processes.start_process(state.list_processes("exchange")[0], None, {})
        readiness.wait_for_nodes(state)
        admit_parties(state, market, is_first_host=arguments.index == 0)
        for record in state.list_processes("seller"):
            processes.start_process(record, None, {})
    finally:
        state.api_urls = [f"https://{host}:{API_PORT}" for host in arguments.hosts]
        write_state(arguments.state, state)


def _has_schema(operator: OperatorClient) -> bool:
    try:
        operator.get_schema()
    except LatticeError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
        return False
    return True


def _build_record(role: str, config_file: Path) -> ProcessRecord:
    return ProcessRecord(
        role=role,
        id=config_file.parent.name,
        data_directory=str(config_file.with_name("data")),
        config_file=str(config_file),
        log_file=str(config_file.with_name("process.log")),
    )


if __name__ == "__main__":
    main()
