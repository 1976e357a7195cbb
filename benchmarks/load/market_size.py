"""What a large market costs a local cluster: disk, start-up, rankings and cache misses.

The sellers are scripted sessions, whose evidence from `benchmarks.load.large_market` is written to
the store as a node would write it. One request runs at a time, and then the wide workload runs.
"""

import argparse
import asyncio
import json
import resource
import shutil
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import cached_property, partial
from pathlib import Path

import msgspec
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.gateway.sessions import ScriptedSession, start_sessions
from benchmarks.load import large_market, resources, workload
from benchmarks.load.harness import commands, enrollment
from benchmarks.load.harness.observer import observe_market
from benchmarks.load.harness.report import Report
from benchmarks.load.harness.setup import Host, Setup, create_local_layout
from benchmarks.load.harness.workloads import WORKLOADS, Workload
from benchmarks.load.markets.generation import MARKET_SPECS, MarketSpec
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import DEFAULT_DUPLICATE_ALLOWANCE
from lattice_exchange.audit.sketch import SKETCH_ENTRY_TYPE, Sketch
from lattice_exchange.client import Client
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.privacy.sketch_budget import SKETCH_RHO_VALUES
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_messages import Policy, Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import Budget
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster, read_state
from lattice_exchange.simulation.market_directory import MarketDirectory, format_seller_id
from lattice_exchange.store.config import open_store
from lattice_exchange.valuation.types import ReleasedSketch

_BUYER_IDS = tuple(f"b{index:04d}" for index in range(6))
_LISTING_BATCH_SIZE = 32
_POLL_INTERVAL_SECONDS = 0.2


class PilotedSession(ScriptedSession):
    """Keeps its stored pilots on sale, and has no budget for further ones."""

    policy = Policy(approved_purposes=("pilot",))
    budget = Budget(4, 0.0, 0.0, 0.0, 0.0, 0.0, 10.0, 10.0, 1e-6)

    def __init__(self, schema_hash: str, urls: Sequence[str], tls_files: TlsFiles) -> None:
        """Name the schema, whose transfer would leave 1 MB of buffers for each connection."""
        super().__init__(urls, tls_files)
        self.schema_hash = schema_hash

    async def answer_request(self, request: Message) -> Message:
        """Refuse to keep copies of the pilots."""
        return Refusal(RefusalCode.INVALID_REQUEST)


async def list_sellers(
    cluster: LocalCluster, root: Path, seller_count: int, distinct_count: int
) -> None:
    """Admit each seller, store its sketch and pilots, and list it."""
    store = await open_store(
        load_config(Path(cluster.state.get_process("exchange-0").config_file)).store
    )
    directory, ledger, evidence = Directory(store, ""), Ledger(store), EvidenceStore(store)
    schema = await SchemaRegistry(store, None).require_schema()
    probe = np.eye(schema.input_width, dtype=np.float32)
    transforms = schema.transform, large_market.load_context(root).transform
    np.testing.assert_allclose(*(x.project_rows(probe) for x in transforms), atol=1e-2)

    async def list_seller(index: int) -> None:
        seller_id, segment_id = format_seller_id(index), f"{index:064x}"
        sketch, pilots = large_market.repeat_evidence(root, index, distinct_count)
        await directory.admit_party(AdmissionRequest(seller_id, "seller"))
        await evidence.record_segment(b"", encode_sketch(sketch, seller_id, segment_id, schema))
        for pilot in pilots:
            result = msgspec.structs.replace(pilot, commitment_ids=(segment_id,))
            await evidence.record_pilot("solo", result, None)
        await ledger.publish_commitment(seller_id, segment_id, 1)

    await map_concurrently(list_seller, range(seller_count), _LISTING_BATCH_SIZE)
    await ledger.close()
    await store.close()


def encode_sketch(
    sketch: ReleasedSketch, seller_id: str, segment_id: str, schema: Schema
) -> Sketch:
    """Return `sketch` as the result of an enrollment."""
    classes, dimension = np.flatnonzero(sketch.counts), sketch.sums.shape[1]
    headers = (
        ManifestHeader(
            *(seller_id, 1, schema.hash, dimension, rho, tuple(classes.tolist())),
            *(tuple(map(int, sketch.counts[classes])), DEFAULT_DUPLICATE_ALLOWANCE, bytes(32)),
        )
        for rho in SKETCH_RHO_VALUES
    )
    header = next(
        x for x in headers if x.compute_noise_parameters().sum_variance == sketch.sum_noise_variance
    )
    totals = sketch.sums[classes], sketch.second_moments[classes][:, *np.triu_indices(dimension)]
    return Sketch(
        segment_id, header, *(x.round().astype(SKETCH_ENTRY_TYPE).tobytes() for x in totals)
    )


@dataclass(frozen=True, kw_only=True)
class ClusterHost(Host):
    """A local cluster as the harness's only host. Scripted sellers never fail, and cannot sell."""

    market_spec: MarketSpec
    faulty_seller_ids = ()

    @cached_property
    def setup(self) -> Setup:
        return Setup(
            workload_name="wide", market_spec=self.market_spec, layout=create_local_layout()
        )

    @property
    def workload(self) -> Workload:
        return replace(WORKLOADS["wide"], purchase_share=0.0)

    @property
    def api_urls(self) -> list[str]:
        return read_state(self.directory).api_urls

    def read_buyer_api_key(self, buyer_index: int) -> str:
        return read_state(self.directory).buyer_api_keys[_BUYER_IDS[buyer_index]]


class Measurement:
    """Sends all requests to the last node."""

    def __init__(self, cluster: LocalCluster, seller_count: int) -> None:
        self._cluster, self._seller_count = cluster, seller_count
        self._node = cluster.state.list_processes("exchange")[-1]
        self._api_url = cluster.state.api_urls[-1]

    @contextmanager
    def record_step(self, name: str) -> Iterator[dict[str, object]]:
        """Print the step's seconds, all nodes' CPU seconds, and the figures that it adds."""
        figures, cpu_seconds, started_at = {}, self._read_cpu_seconds(), time.monotonic()
        yield figures
        seconds = round(time.monotonic() - started_at, 2)
        used = self._read_cpu_seconds() - cpu_seconds
        usage = {f"{role}_cpu": round(used[role], 2) for role in ("exchange", "worker")}
        print(json.dumps({"step": name, "seconds": seconds, **usage, **figures}), flush=True)

    def wait_until_offered(self) -> None:
        """Wait until the node is ready, and offers every seller with its pilots."""
        with self._cluster.create_operator_client(
            api_urls=self._api_url, retry_seconds=0
        ) as client:
            while True:
                with suppress(LatticeError):
                    client.check_readiness()
                    if self._read_metrics()["lattice_cached_profiles"] == self._seller_count:
                        sellers = client.get_cluster_status().sellers
                        if sum(seller.quotable for seller in sellers) == self._seller_count:
                            return
                        time.sleep(5 * _POLL_INTERVAL_SECONDS)
                time.sleep(_POLL_INTERVAL_SECONDS)

    def measure_task(self, buyer_id: str, model_index: int, quote_count: int, label: str) -> None:
        """Create a task, rank and search the market, and name uniformly drawn sellers."""
        files = {
            x: self._cluster.market.get_buyer_path(buyer_id, x) for x in ("train", "validation")
        }
        with self._cluster.create_client(buyer_id, api_urls=self._api_url) as client:
            task = client.create_task(**files, model=workload.MODELS[model_index])
            client.request_quote(task, [format_seller_id(0)])
            with self.record_step(f"{label}_ranking") as figures:
                ranking = client.rank_sellers(task)
                figures["entry_count"] = len(ranking.sellers)
                figures["omitted_counts"] = Counter(seller.reason for seller in ranking.omitted)
            with self.record_step(f"{label}_search") as figures:
                figures["offered_gain"] = client.request_quote(
                    task, max_seller_count=4
                ).offered_gain
            if quote_count:
                self._measure_quotes(client, task.task_id, quote_count, label)

    def measure_load(self, host: Host, sessions_per_hour: float, duration_seconds: float) -> None:
        """Run the wide workload on all nodes. Print its report, CPU time and profile fetches."""
        with host.create_operator_client() as operator:
            enrollment.raise_daily_quotas(operator)
        host.results_directory.mkdir()
        options = commands.RunOptions(run_index=0, periods=[(sessions_per_hour, duration_seconds)])
        with (
            self.record_step("load") as figures,
            self._record_profile_loads(figures),
            observe_market(host, options.run_index),
        ):
            commands.send_load(host, options)
        print(Report(host, host.results_directory, options.run_index).format_text())

    def measure_start(self, name: str, *, is_empty: bool) -> None:
        """Restart the node, and time its first answers."""
        self._cluster.stop_process(self._node.id)
        if is_empty:
            shutil.rmtree(self._node.data_directory)
        with self.record_step(name):
            self._cluster.start_process(self._node.id)
            self.wait_until_offered()
        self.measure_task(_BUYER_IDS[2], is_empty, 0, f"after_{name}")

    def measure_disk(self) -> None:
        """Print the megabytes of the node's index and profiles."""
        directory = Path(self._node.data_directory)
        with self.record_step("disk") as figures:
            for name, pattern in (("index", "cache/block-*"), ("profile", "profiles/*")):
                sizes = (path.stat().st_size for path in directory.glob(pattern))
                figures[f"{name}_megabytes"] = round(sum(sizes) / 1e6)

    def _measure_quotes(self, client: Client, task_id: str, count: int, label: str) -> None:
        random, latencies = np.random.default_rng(0), []
        with (
            self.record_step(f"{label}_named_quotes") as figures,
            self._record_profile_loads(figures),
        ):
            for _ in range(count):
                size = int((WORKLOADS["wide"].max_mix_size + 1) ** random.random())
                indices = random.choice(self._seller_count, size, replace=False).tolist()
                started_at = time.monotonic()
                client.request_quote(task_id, list(map(format_seller_id, indices)))
                latencies.append(time.monotonic() - started_at)
            figures["p50"], figures["p99"] = np.quantile(latencies, (0.5, 0.99)).round(3).tolist()

    @contextmanager
    def _record_profile_loads(self, figures: dict[str, object]) -> Iterator[None]:
        before = self._read_metrics()
        yield
        loads = {x: y for x, y in self._read_metrics().items() if "profile_loads_total" in x}
        figures |= {name: value - before.get(name, 0) for name, value in loads.items()}

    def _read_cpu_seconds(self) -> dict[str, float]:
        return resources.measure_host(
            self._cluster.state, self._cluster.state_directory
        ).cpu_seconds

    def _read_metrics(self) -> dict[str, float]:
        text = resources.fetch_metrics(self._cluster.state, self._api_url)
        samples = (x for family in text_string_to_metric_families(text) for x in family.samples)
        return {"lattice_cached_profiles": 0} | {
            "_".join([x.name, *x.labels.values()]): x.value for x in samples
        }


def create_cluster(arguments: argparse.Namespace) -> LocalCluster:
    """Return a cluster with the market's reference set and a few of its buyers."""
    source, market = MarketDirectory(arguments.market), MarketDirectory(arguments.state / "market")
    for buyer_id in _BUYER_IDS:
        shutil.copytree(*(x.get_buyer_path(buyer_id, "train").parent for x in (source, market)))
    shutil.copy(source.reference_path, market.reference_path)
    settings = {"market": {"random_audit_interval_seconds": 1e12}, **json.loads(arguments.settings)}
    options = ClusterOptions(
        node_count=arguments.nodes,
        replica_count=arguments.replicas,
        worker_count=arguments.workers,
        exchange_settings={"result_cache_bytes_per_worker": 2**27, **settings},
    )
    return LocalCluster(market.root, arguments.state / "cluster", options)


def main() -> None:
    """Print one JSON line for each step."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--market", type=Path, required=True)
    add("--state", type=Path, required=True, help="a new directory")
    add("--sellers", type=int, default=4_000)
    add("--distinct", type=int, default=400, help="sellers with their own simulated evidence")
    add("--nodes", type=int, default=3)
    add("--replicas", type=int, choices=(1, 3), default=3)
    add("--workers", type=int, default=8, help="of each node")
    add("--quotes", type=int, default=200, help="named quotes of each model kind")
    add("--rate", type=float, default=900, help="sessions an hour of the wide workload")
    add("--seconds", type=float, default=300, help="duration of the wide workload")
    add("--settings", default="{}", help="JSON with further fields of ExchangeConfig")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with create_cluster(arguments) as cluster:
        measurement, directory = Measurement(cluster, arguments.sellers), cluster.state_directory
        authority = MarketKeys.load_or_create(directory / "keys").authority
        seller_ids = list(map(format_seller_id, range(arguments.sellers)))
        keys = [authority.issue_files(directory / "sellers" / x, "seller", x) for x in seller_ids]
        with measurement.record_step("listing"):
            asyncio.run(
                list_sellers(cluster, arguments.market, arguments.sellers, arguments.distinct)
            )
        with cluster.create_operator_client() as operator:
            schema_hash = operator.get_schema().schema_hash
        with start_sessions(cluster.state.gateway_urls, keys, partial(PilotedSession, schema_hash)):
            with measurement.record_step("indexing"):
                measurement.wait_until_offered()
            for index, model in enumerate(workload.MODELS):
                measurement.measure_task(_BUYER_IDS[index], index, arguments.quotes, model.kind)
            seed = MarketDirectory(arguments.market).read_manifest().seed
            sizes = {
                "seller_count": arguments.sellers,
                "buyer_count": len(_BUYER_IDS),
                "seed": seed,
            }
            host = ClusterHost(directory, market_spec=replace(MARKET_SPECS["wide"], **sizes))
            measurement.measure_load(host, arguments.rate, arguments.seconds)
            measurement.measure_disk()
            measurement.measure_start("restart", is_empty=False)
            measurement.measure_start("empty_start", is_empty=True)


if __name__ == "__main__":
    main()
