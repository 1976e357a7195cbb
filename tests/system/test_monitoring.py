"""Faults of a replicated cluster fire each alert in a real Prometheus, and lose no event."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from unittest.mock import patch

import pytest

from lattice_exchange import ModelSpec
from lattice_exchange.client import Quota, RateLimitError, UnavailableError
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.network import certificates
from lattice_exchange.simulation.tampering import change_committed_record
from lattice_exchange.store.replication.config import load_replica_config
from testing.archives import pause_archivers
from testing.clusters import admit_new_buyer, create_buyer_task, create_test_cluster
from testing.prometheus import list_alert_names, run_prometheus, write_configuration
from testing.waiting import wait_until

# With False, the shipped rules run unchanged, which takes about half an hour.
IS_ACCELERATED = True
CERTIFICATE_LIFETIME_DAYS = 20
PENDING_VALUATION_COUNT = 8
# These depend on this machine's disk or speed, so `tests/test_deploy_files.py` gives them series.
SERIES_ALERTS = {
    "LatticeDeliveryLate",
    "LatticeObjectSpaceLow",
    "LatticeObjectsLost",
    "LatticePilotsStuck",
    "LatticeQuotesSlow",
    "LatticeRequestsFailing",
    "LatticeSellersOffline",
    "LatticeStoreSpaceLow",
}
TIMEOUT_SECONDS = 300 if IS_ACCELERATED else 1_200


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = create_test_cluster(
        tmp_path_factory.mktemp("monitoring"),
        seller_count=2,
        replica_count=3,
        node_count=2,
        worker_count=1,
        wait_for_pilots=False,
        exchange_settings={
            "market": {"audit_timeout_seconds": 500},
        },
    )
    with (
        patch.object(certificates, "SERVER_LIFETIME", timedelta(CERTIFICATE_LIFETIME_DAYS)),
        cluster,
    ):
        yield cluster


@pytest.fixture(scope="module")
def operator(cluster):
    with cluster.create_operator_client(retry_seconds=300) as client:
        yield client


@pytest.fixture(scope="module")
def get_firing_alerts(cluster, operator, tmp_path_factory):
    directory = tmp_path_factory.mktemp("prometheus")
    key = operator.create_api_key("prometheus", ["monitor"], expires_at=time.time() + 86_400)
    write_configuration(directory, cluster.state, key.api_key, is_accelerated=IS_ACCELERATED)
    with run_prometheus(directory) as get_firing_alerts:
        yield lambda: {
            name: x for name, x in get_firing_alerts().items() if name not in SERIES_ALERTS
        }


@contextmanager
def overload_node(cluster, operator):
    """Create tasks from more threads than the buyer's quota admits."""
    buyer_id, is_stopped, indices = admit_new_buyer(cluster), threading.Event(), itertools.count()
    operator.update_party(buyer_id, quota=Quota(10**6, PENDING_VALUATION_COUNT))

    tables = {
        x: read_table(cluster.market.get_buyer_path("b0000", x)) for x in ("train", "validation")
    }
    datasets = {split: (table.features, table.labels) for split, table in tables.items()}

    def send_requests():
        while not is_stopped.wait(0.2):
            model = ModelSpec(kind="mlp", l2_penalty=1 + next(indices) / 1_000)
            with suppress(RateLimitError, UnavailableError):
                client.create_task(**datasets, model=model)

    options = {"api_urls": cluster.state.api_urls[1], "retry_seconds": 0}
    thread_count = 2 * PENDING_VALUATION_COUNT
    with (
        cluster.create_client(buyer_id, **options) as client,
        ThreadPoolExecutor(thread_count) as pool,
    ):
        futures = [pool.submit(send_requests) for _ in range(thread_count)]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def list_replica_ids(cluster, operator):
    """Return the replicas' process IDs, with the primary's first."""

    def list_primary_addresses():
        return [x.address for x in operator.get_cluster_status().replicas if x.state == "primary"]

    def is_secondary(replica):
        config = load_replica_config(Path(replica.config_file))
        return config.endpoint.database_address not in primary_addresses

    primary_addresses = wait_until(list_primary_addresses, "the store has a primary")
    return [x.id for x in sorted(cluster.state.list_processes("replica"), key=is_secondary)]


def test_each_alert_fires_and_ends_and_a_follower_misses_no_event(
    cluster, operator, get_firing_alerts
):
    fired_alerts = {}

    def wait_for_alerts(*names):
        def have_alerts_fired():
            fired_alerts.update({x: item for x, item in get_firing_alerts().items() if x in names})
            return fired_alerts.keys() >= set(names)

        wait_until(have_alerts_fired, f"{names} have fired", TIMEOUT_SECONDS)

    def deposit_funds():
        references.append(f"deposit-{len(references)}")
        operator.record_deposit("b0001", 1, idempotency_key=references[-1])

    def follow_deposits(events):
        for event in events:
            if event.kind == "funds.deposited":
                received.append(event.reference)
            if event.kind == "funds.withdrawn":
                return

    references, received = [], []
    with (
        cluster.create_client("b0000") as buyer,
        cluster.create_client("b0001", retry_seconds=1) as follower,
    ):
        events = follower.iterate_events("latest", follow=True)
        thread = threading.Thread(target=follow_deposits, args=[events], daemon=True)
        thread.start()
        task = create_buyer_task(cluster, buyer)
        held_quote, voided_quote = (buyer.request_quote(task, [x]) for x in ("s0000", "s0001"))
        cluster.signal_process("s0000", signal.SIGSTOP)
        buyer.submit_payment(held_quote)
        change_committed_record(Path(cluster.state.get_process("s0001").data_directory))
        assert buyer.settle_quote(voided_quote).void_reason == "audit_failed"
        deposit_funds()
        with overload_node(cluster, operator):
            archivers = pause_archivers(cluster)
            wait_for_alerts("LatticeWorkersSaturated", "LatticeRequestsRefused")
        wait_for_alerts("LatticePaymentHeld", "LatticeAuditFailed", "LatticeArchiveLagging")
        cluster.signal_process("s0000", signal.SIGCONT)
        for archiver in archivers:
            archiver.resume()

        primary_id, second_id, _ = list_replica_ids(cluster, operator)
        deposit_funds()
        cluster.kill_process(primary_id)
        cluster.kill_process("exchange-0")
        deposit_funds()
        wait_for_alerts("LatticeReplicaDown", "LatticeObjectServerDegraded", "LatticeNodeDown")
        deposit_funds()
        cluster.kill_process(second_id)
        wait_for_alerts("LatticeMajorityMissing", "LatticeCertificateExpiring")

        for process_id in (primary_id, second_id, "exchange-0"):
            cluster.start_process(process_id)
        deposit_funds()
        for report in operator.iterate_failed_audits():
            operator.review_audit(report.audit_id, "uphold")
        operator.record_withdrawal("b0001", 1, idempotency_key="last")
        thread.join(TIMEOUT_SECONDS)

    assert received == references
    assert sorted([*fired_alerts, *SERIES_ALERTS]) == sorted(list_alert_names())
    assert (
        round(float(fired_alerts["LatticeCertificateExpiring"]["value"]))
        == CERTIFICATE_LIFETIME_DAYS
    )
    wait_until(
        lambda: list(get_firing_alerts()) == ["LatticeCertificateExpiring"],
        "all other alerts have ended",
        TIMEOUT_SECONDS,
    )
