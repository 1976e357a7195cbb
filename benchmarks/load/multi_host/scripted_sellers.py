"""Many listed sellers without processes or proofs, and how soon their changes are quotable.

Each holds a real session. Their small sketches are written to the store as a node would write them
after an enrollment. They cannot answer audits, so the layout must turn the random ones off.
"""

import asyncio
import multiprocessing
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from itertools import cycle, islice
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.gateway.sessions import ScriptedSession, run_sessions
from benchmarks.load.multi_host.deployment import create_operator_client, open_main_store
from benchmarks.load.multi_host.layout import Host
from benchmarks.load.multi_host.results import HostResult, measure_usage
from benchmarks.load.runner.driver import Observations
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import DEFAULT_DUPLICATE_ALLOWANCE
from lattice_exchange.audit.sketch import SKETCH_ENTRY_TYPE, Sketch
from lattice_exchange.client import Client
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.market import evidence
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.parties import directory
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.keys import CATALOGUE_PREFIX
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.cluster import ClusterState, read_state
from lattice_exchange.simulation.cluster.options import get_core_count
from lattice_exchange.store.base import Store
from lattice_exchange.store.events import SEND_INTERVAL_SECONDS, EventBus

_WIDTH, _CLASS_COUNT = 16, 4
_ROW_COUNT = 20_000
_SAMPLED_CLASS_ROW_COUNT = 150
_CHANGING_SELLER_COUNT = 60
_PROBED_NODE_COUNT = 10
_PROBE_INTERVAL_SECONDS = 0.05
_LISTING_BATCH_SIZE = 250
_DRAIN_SECONDS = 10.0


class ListingWriter:
    """Lists sellers through the services of a node."""

    def __init__(self, store: Store, schema: Schema) -> None:
        self.directory = Directory(store, operator_key_hash="")
        self.ledger = Ledger(store)
        self._evidence = EvidenceStore(store)
        self._schema = schema
        self._random = np.random.default_rng()

    async def list_commitment(self, seller_id: str, reissued_id: str | None = None) -> str:
        """List a new table, or that of `reissued_id` again, and return the commitment ID."""
        commitment_id = secrets.token_hex(32)
        if reissued_id is None:
            await self._evidence.record_segment(b"", self._draw_sketch(seller_id, commitment_id))
        else:
            entry = await self._evidence.get_commitment(reissued_id)
            entry = msgspec.structs.replace(entry, commitment_id=commitment_id)
            await self._evidence.record_commitment(entry)
        await self.ledger.publish_commitment(seller_id, commitment_id, int(time.time()))
        return commitment_id

    def _draw_sketch(self, seller_id: str, segment_id: str) -> Sketch:
        features, labels = draw_table(self._random)
        rows = quantize_rows(self._schema.transform.project_rows(features)).astype(float)
        classes = np.stack([rows[labels == label] for label in range(_CLASS_COUNT)])
        class_size = _ROW_COUNT // _CLASS_COUNT
        products = (classes.transpose(0, 2, 1) @ classes)[:, *np.triu_indices(rows.shape[1])]
        header = ManifestHeader(
            *(seller_id, 1, self._schema.hash, rows.shape[1], get_published_rho(_ROW_COUNT)),
            *(tuple(range(_CLASS_COUNT)), (class_size,) * _CLASS_COUNT),
            *(DEFAULT_DUPLICATE_ALLOWANCE, bytes(32)),
        )
        entries = (
            (totals * class_size / _SAMPLED_CLASS_ROW_COUNT).astype(SKETCH_ENTRY_TYPE).tobytes()
            for totals in (classes.sum(axis=1), products)
        )
        return Sketch(segment_id, header, *entries)


class ChangeDriver:
    """Replaces commitments, and times how soon a sample of the nodes values each new one."""

    def __init__(self, writer: ListingWriter, clients: list[Client], task_id: str) -> None:
        self._writer = writer
        self._clients = cycle(clients)
        self._task_id = task_id
        self.observations = Observations()

    async def run_changes(self, sessions: list[ScriptedSession], seconds: float) -> None:
        """Make one change a second. Reissues and new tables alternate."""
        async with asyncio.TaskGroup() as group:
            for index, session in islice(cycle(enumerate(sessions)), int(seconds)):
                group.create_task(self._measure_change(index, session))
                await asyncio.sleep(1)

    async def _measure_change(self, index: int, session: ScriptedSession) -> None:
        seller_id, label = _format_seller_id(index), "reissue" if index % 2 else "new_table"
        reissued_id = session.commitment_id if index % 2 else None
        commitment_id = await self._writer.list_commitment(seller_id, reissued_id)
        listed_at = time.monotonic()
        await session.report_commitment(commitment_id)

        async def probe_node(client: Client) -> None:
            while await asyncio.to_thread(self._find_valued_id, client, seller_id) != commitment_id:
                if time.monotonic() - listed_at > _DRAIN_SECONDS:
                    self.observations.misses[label] += 1
                    return
                await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            self.observations.latencies[label].append(time.monotonic() - listed_at)

        await asyncio.gather(*map(probe_node, set(islice(self._clients, _PROBED_NODE_COUNT))))

    def _find_valued_id(self, client: Client, seller_id: str) -> str | None:
        try:
            return client.rank_sellers(self._task_id, [seller_id]).sellers[0].commitment_id
        except LatticeError as error:
            if error.code is not ErrorCode.SELLER_UNAVAILABLE:
                raise
            return None


async def list_sellers(host: Host) -> None:
    """Publish the schema, and admit and list all sellers. Run it on one host."""
    features, labels = draw_table(np.random.default_rng(0))
    np.savez(host.directory / "reference.npz", features=features, labels=labels)
    with create_operator_client(read_state(host.directory)) as operator:
        await asyncio.to_thread(operator.publish_schema, host.directory / "reference.npz")
    async with _open_writer(host) as writer:

        async def list_seller(seller_id: str) -> None:
            await writer.directory.admit_party(AdmissionRequest(seller_id, "seller"))
            await writer.list_commitment(seller_id)

        seller_ids = map(_format_seller_id, range(host.layout.scripted_seller_count))
        while batch := list(islice(seller_ids, _LISTING_BATCH_SIZE)):
            await asyncio.gather(*map(list_seller, batch))


def connect_sellers(host: Host) -> None:
    """Hold the sessions of this host's share of the unchanging sellers, until it is terminated."""
    layout, count = host.layout, get_core_count()
    indices = host.select_indices(layout.seller_hosts, layout.scripted_seller_count)
    indices = [index for index in indices if index >= _CHANGING_SELLER_COUNT]
    with multiprocessing.get_context("spawn").Pool(count) as pool:
        pool.starmap(_hold_sessions, [(host, indices[start::count]) for start in range(count)])


async def measure_changes(
    host: Host, start_time: float, seconds: float, output_directory: Path
) -> None:
    """Measure an idle period, and then one in which the first driver host makes changes."""
    state = read_state(host.directory)
    async with AsyncExitStack() as stack:
        driver, sessions = None, []
        if host.name == host.layout.driver_hosts[0]:
            keys = [_issue_key(host, index) for index in range(_CHANGING_SELLER_COUNT)]
            sessions = [ScriptedSession(state.gateway_urls, files) for files in keys]
            connections = run_in_background(*(session.keep_connected() for session in sessions))
            await stack.enter_async_context(connections)
            driver = await _create_driver(host, state, stack)
        await asyncio.sleep(start_time - time.time())
        for index in range(2):
            result = HostResult(index, seconds, time.time() - start_time - index * seconds)
            usage = asyncio.create_task(measure_usage(host, state, seconds))
            if driver and index:
                await driver.run_changes(sessions, seconds)
                result.add_observations(driver.observations)
            result.usage = await usage
            result.write_file(output_directory / f"{index}-{host.name}.json")


async def _create_driver(host: Host, state: ClusterState, stack: AsyncExitStack) -> ChangeDriver:
    """Create a task, and have every node search the market for it."""
    with create_operator_client(state) as operator:
        api_key = (await asyncio.to_thread(operator.admit_party, "buyer", "buyer")).api_key
    clients = [
        stack.enter_context(Client(url, api_key=api_key, ca_file=state.ca_file))
        for url in state.api_urls
    ]
    features, labels = draw_table(np.random.default_rng(1))
    task = await asyncio.to_thread(
        clients[0].create_task,
        train=(features[:100], labels[:100]),
        validation=(features[100:], labels[100:]),
        model=ModelSpec("logistic_regression"),
    )
    quotes = await asyncio.gather(
        *(x.request_quote_async(task, max_seller_count=1) for x in clients)
    )
    print("most offline sellers:", max(x.omitted_counts.get("offline", 0) for x in quotes))
    return ChangeDriver(await stack.enter_async_context(_open_writer(host)), clients, task.task_id)


@asynccontextmanager
async def _open_writer(host: Host) -> AsyncIterator[ListingWriter]:
    async with open_main_store(host) as store:
        writer = ListingWriter(store, await SchemaRegistry(store, None).require_schema())
        bus = EventBus(store)
        bus.watch_prefixes(directory.LOG_PREFIX, evidence.LOG_PREFIX, CATALOGUE_PREFIX)
        async with run_in_background(run_periodically(bus.send_events, SEND_INTERVAL_SECONDS)):
            yield writer
        await writer.ledger.close()


def _hold_sessions(host: Host, indices: list[int]) -> None:
    run_sessions(read_state(host.directory).gateway_urls, [_issue_key(host, x) for x in indices])


def _issue_key(host: Host, index: int) -> TlsFiles:
    seller_id, keys = _format_seller_id(index), MarketKeys.load_or_create(host.directory / "keys")
    return keys.authority.issue_files(host.directory / "sellers" / seller_id, "seller", seller_id)


def draw_table(random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    """Draw the rows of one site, whose class means are displaced from the market's."""
    means = 2 * np.eye(_CLASS_COUNT, _WIDTH) + random.normal(0, 0.3, (_CLASS_COUNT, _WIDTH))
    labels = np.arange(_CLASS_COUNT * _SAMPLED_CLASS_ROW_COUNT) % _CLASS_COUNT
    return random.normal(means[labels]).astype(np.float32), labels


def _format_seller_id(index: int) -> str:
    return f"s{index:05d}"
