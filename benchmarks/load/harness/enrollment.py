"""Opens the market, and admits and enrolls a host's parties."""

import json
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from cachetools.func import ttl_cache

from benchmarks.load.harness import aging, deployment
from benchmarks.load.harness.records import SellerEvent, append_record
from benchmarks.load.harness.setup import GATEWAY_PORT, Host, get_core_count
from benchmarks.load.markets.generation import WorkloadMarket
from lattice_exchange import LatticeError
from lattice_exchange.client import OperatorClient
from lattice_exchange.protocol.api_operator import Quota, SellerStatus, SettingsUpdate
from lattice_exchange.simulation.market_directory import format_buyer_id, format_seller_id

TIMEOUT_SECONDS = 3_600.0

_FINAL_STATES = ("listed", "rejected")
_DEPOSIT_CENTS = 10**11
_DAILY_QUOTA = 1_000_000
_STATUS_LIFETIME_SECONDS = 2.0


def raise_daily_quotas(operator: OperatorClient) -> None:
    """Change the only settings that differ from the defaults."""
    quotas = {name: _DAILY_QUOTA for name in Quota.__struct_fields__ if name.endswith("_per_day")}
    operator.update_settings(SettingsUpdate(default_quota=Quota(**quotas)))


def publish_schema(host: Host, operator: OperatorClient, market: WorkloadMarket) -> None:
    """Publish the schema of `market` on the first driver host. On the others, wait for it."""
    version = market.spec.encoder_version

    def has_schema() -> bool:
        try:
            return bool(operator.get_schema(version))
        except LatticeError:
            return False

    if host.is_first_driver:
        operator.publish_schema(
            market.draw_reference_rows().get_columns(),
            class_names=list(map(str, range(market.population.class_count))),
            encoder_version=str(version),
            schema_version=version,
        )
    deployment.wait_until(host, has_schema, TIMEOUT_SECONDS)


def admit_buyers(host: Host, operator: OperatorClient) -> None:
    """Admit and fund this host's buyers."""
    for index in host.list_buyer_indices():
        buyer_id = format_buyer_id(index)
        host.get_buyer_key_file(index).write_text(operator.admit_party(buyer_id, "buyer").api_key)
        operator.record_deposit(buyer_id, _DEPOSIT_CENTS, idempotency_key=f"initial-{buyer_id}")


def enroll_sellers(host: Host, operator: OperatorClient) -> None:
    """List this host's sellers, one for each core at a time. Wait for every host's pilots."""
    seen_events = set()

    def are_all_piloted() -> bool:
        for enrollment in filter(Future.done, enrollments):
            enrollment.result()
        for seller_id, status in fetch_statuses(operator).items():
            events = {
                status.state: status.state in _FINAL_STATES,
                "piloted": is_seller_ready(status),
            }
            for event in (name for name, has_happened in events.items() if has_happened):
                if host.is_first_driver and (seller_id, event) not in seen_events:
                    record = SellerEvent(seller_id, event, time.time())
                    append_record(host.results_directory, host.name, record)
                seen_events.add((seller_id, event))
        finished_ids = {seller_id for seller_id, event in seen_events if event != "listed"}
        return len(finished_ids) == host.market.spec.seller_count

    enroll_seller = partial(_enroll_seller, host, operator, aging.create_first_market(host))
    executor = ThreadPoolExecutor(get_core_count())
    try:
        enrollments = [executor.submit(enroll_seller, x) for x in host.list_seller_indices()]
        deployment.wait_until(host, are_all_piloted, TIMEOUT_SECONDS)
    finally:
        executor.shutdown(wait=False, cancel_futures=True)
    rejected_ids = [seller_id for seller_id, event in seen_events if event == "rejected"]
    host.rejected_sellers_file.write_text("\n".join(rejected_ids))


def wait_for_sellers(host: Host, seller_ids: Collection[str]) -> None:
    """Wait until every node can quote each of `seller_ids`, and none has a pending pilot."""

    def wait_at_node(operator: OperatorClient) -> None:
        pending_ids = set(seller_ids)

        def are_sellers_ready() -> bool:
            statuses = fetch_statuses(operator).values()
            pending_ids.difference_update(x.seller_id for x in statuses if is_seller_ready(x))
            return not pending_ids

        deployment.wait_until(host, are_sellers_ready, TIMEOUT_SECONDS)

    for api_url in host.api_urls:
        with host.create_operator_client(api_urls=[api_url]) as operator:
            wait_at_node(operator)


@ttl_cache(ttl=_STATUS_LIFETIME_SECONDS)
def fetch_statuses(operator: OperatorClient) -> dict[str, SellerStatus]:
    """Return the sellers' recent statuses by ID."""
    return {status.seller_id: status for status in operator.get_cluster_status().sellers}


def is_seller_ready(status: SellerStatus) -> bool:
    """Return whether the seller can be quoted, with all of its planned pilots."""
    return status.state == "listed" and status.quotable and not status.pending_pilot_count


def add_seller_settings(config_file: Path, **settings: object) -> None:
    """Add top-level keys that `lattice seller join` does not write."""
    lines = "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
    config_file.write_text(lines + config_file.read_text())


def _enroll_seller(
    host: Host, operator: OperatorClient, market: WorkloadMarket, index: int
) -> None:
    """The table is emptied once it is listed, so that the disk holds few at a time."""
    seller_id = format_seller_id(index)
    config_file = host.get_seller_config_file(seller_id)
    table_file = config_file.with_name("table.npz")
    row_count = aging.get_first_row_count(host, index)
    aging.write_next_rows(table_file, market.iterate_seller_blocks(index), 0, row_count)
    node_hosts = host.setup.layout.node_hosts
    offset = index % len(node_hosts)
    deployment.run_lattice(
        *("seller", "join", "--directory", config_file.parent, "--ca-file", host.ca_file),
        f"--token={operator.admit_party(seller_id, 'seller').join_token}",
        *(
            f"--gateway-url=wss://{x}:{GATEWAY_PORT}"
            for x in node_hosts[offset:] + node_hosts[:offset]
        ),
    )
    # Only the tables with patients have IDs.
    has_ids = market.spec.name != "wide"
    add_seller_settings(
        config_file, initial_data_file=str(table_file), uses_feature_hashes=not has_ids
    )
    append_record(host.results_directory, host.name, SellerEvent(seller_id, "started", time.time()))
    deployment.start_seller(host, seller_id)

    def has_finished() -> bool:
        status = fetch_statuses(operator).get(seller_id)
        return status is not None and status.state in _FINAL_STATES

    deployment.wait_until(host, has_finished, TIMEOUT_SECONDS)
    table_file.write_bytes(b"")
