"""Applies the steps of a fault that concern the processes on this machine."""

import asyncio
import os
import shutil
import signal
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from lattice_exchange.simulation.cluster import LocalCluster, ProcessRecord, processes
from lattice_exchange.simulation.cluster.configuration import REPLICA_DIRECTORY_NAME
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.messages import Phase
from lattice_exchange.store.replication.transport import SupervisorClient
from testing.faults.crashing_node import get_trigger_path
from testing.faults.history import FaultRecord, read_clock
from testing.faults.layout import Layout
from testing.faults.object_faults import OBJECT_ACTIONS, apply_object_action, are_objects_repaired
from testing.faults.roles import assign_roles
from testing.faults.schedule import DISK_LOSS_ACTIONS, Fault, Step, Target
from testing.faults.traffic_faults import TRAFFIC_ACTIONS, run_traffic_step

# Ahead exceeds both the lifetime of a quote and that of a hold.
CLOCK_SKEW_SECONDS = {"clock_ahead": 70 * 60, "clock_behind": -20 * 60}
POLL_INTERVAL_SECONDS = 0.1
REPLICA_TARGETS = ("leader", "follower_0", "follower_1", "replica")
_GUARDED_TARGETS = {*REPLICA_TARGETS, "site_0", "site_1", "site_2"}


class Injector:
    """Every machine runs the same faults, and each applies the steps for its own processes.

    Args:
        cluster: Lists the processes on this machine.
        record_fault: Receives each step that took effect.
        crash_timeout_seconds: How long to wait for a request to reach a crash point.
        layout: The machines. Only a run with a layout can have the steps of `TRAFFIC_ACTIONS`.
    """

    def __init__(
        self,
        cluster: LocalCluster,
        record_fault: Callable[[FaultRecord], None],
        crash_timeout_seconds: float,
        layout: Layout | None = None,
    ) -> None:
        self._cluster = cluster
        self._layout = layout
        self._seller_ids = assign_roles(cluster.market).steady_seller_ids
        self._node_ids = [f"exchange-{index}" for index in range(len(cluster.state.api_urls))]
        self._record_fault = record_fault
        self._crash_timeout_seconds = crash_timeout_seconds
        self._records = {record.id: record for record in cluster.state.processes}
        self._locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def find_healthy_leader(self) -> int | None:
        """Return the index of the primary, or None unless all three replicas have caught up."""
        directory = self._cluster.state_directory / REPLICA_DIRECTORY_NAME
        config = load_replica_config(directory / "replica-0" / "replica.toml")
        statuses = (await SupervisorClient(config).collect_statuses()).values()
        leaders = [status.index for status in statuses if status.is_primary]
        voter_count = sum(status.phase is Phase.VOTING for status in statuses)
        is_healthy = len(leaders) == 1 and voter_count == len(config.endpoints)
        return leaders[0] if is_healthy and await are_objects_repaired(config) else None

    def save_disks(self) -> None:
        """Take the snapshots that `old_disk` restores, each of a frozen process."""
        for record in self._records.values():
            if record.role == "replica" or record.id in self._seller_ids:
                self._cluster.signal_process(record.id, signal.SIGSTOP)
                try:
                    _replace_directory(Path(record.data_directory), _get_snapshot_path(record))
                finally:
                    self._cluster.signal_process(record.id, signal.SIGCONT)

    async def inject_fault(self, fault: Fault, start_time: float = 0.0) -> None:
        """Choose the targets of `fault` now, apply it at `start_time`, and undo it.

        A replica's fault is skipped unless all replicas are healthy, because the product
        tolerates one lost disk at a time.
        """
        leader_index = None
        has_replica_step = any({step.target, step.peer} & _GUARDED_TARGETS for step in fault.steps)
        if has_replica_step and (leader_index := await self.find_healthy_leader()) is None:
            return
        await asyncio.sleep(start_time - read_clock())
        async with asyncio.TaskGroup() as group:
            for step in fault.steps:
                if step.action in TRAFFIC_ACTIONS:
                    group.create_task(self._run_traffic_step(fault, step, leader_index))
                    continue
                for process_id in self._select_targets(step.target, fault.draw, leader_index):
                    if record := self._records.get(process_id):
                        group.create_task(self._run_step(fault, step, record, leader_index))

    def _select_targets(self, target: Target, draw: int, leader_index: int | None) -> list[str]:
        match target:
            case "client":
                return ["client"]
            case "all_hosts":
                return list(self._layout.index_hosts())
            case "site_0" | "site_1" | "site_2":
                return [f"replica-{target[-1]}", *self._node_ids[int(target[-1]) :: 3]]
            case "all_replicas":
                return [f"replica-{index}" for index in range(3)]
            case "all_nodes":
                return self._node_ids
            case "node":
                return [self._node_ids[draw % len(self._node_ids)]]
            case "seller":
                return [self._seller_ids[draw % len(self._seller_ids)]]
            case "replica":
                return [f"replica-{draw % 3}"]
        return [f"replica-{(leader_index + REPLICA_TARGETS.index(target)) % 3}"]

    async def _run_traffic_step(self, fault: Fault, step: Step, leader_index: int | None) -> None:
        target_ids, peer_ids = (
            self._select_targets(x, fault.draw, leader_index) for x in (step.target, step.peer)
        )
        if record := await run_traffic_step(
            self._cluster, self._layout, fault, step, target_ids, peer_ids
        ):
            record.hits_leader = record.target == f"replica-{leader_index}"
            self._record_fault(record)

    async def _run_step(
        self, fault: Fault, step: Step, record: ProcessRecord, leader_index: int | None
    ) -> None:
        end_time = read_clock() + step.end
        await asyncio.sleep(step.start)
        async with self._locks[record.id]:
            if step.action == "crash" and not await self._wait_for_crash(record, step):
                return
            async with self._apply_action(step.action, record):
                start = read_clock()
                await asyncio.sleep(end_time - start)
                end = read_clock()
        is_stopped = step.action in ("kill", "pause", *DISK_LOSS_ACTIONS)
        self._record_fault(
            FaultRecord(
                fault_id=fault.fault_id,
                kind=fault.kind,
                target=record.id,
                start=start,
                end=end,
                stops_replica=is_stopped and record.role == "replica",
                stops_seller=is_stopped and record.role == "seller",
                hits_leader=record.id == f"replica-{leader_index}",
            )
        )

    def _apply_action(self, action: str, record: ProcessRecord):
        if action == "pause":
            return self._pause_process(record)
        if action in OBJECT_ACTIONS:
            return apply_object_action(action, record)
        if action == "full_disk":
            return _fill_disk(Path(record.data_directory).with_name("filler"))
        if action in CLOCK_SKEW_SECONDS:
            return _skew_clock(CLOCK_SKEW_SECONDS[action])
        return self._stop_process(record, action)

    @asynccontextmanager
    async def _pause_process(self, record: ProcessRecord) -> AsyncIterator[None]:
        self._cluster.signal_process(record.id, signal.SIGSTOP)
        try:
            yield
        finally:
            self._cluster.signal_process(record.id, signal.SIGCONT)

    @asynccontextmanager
    async def _stop_process(self, record: ProcessRecord, action: str) -> AsyncIterator[None]:
        self._cluster.signal_process(record.id, signal.SIGKILL)
        try:
            yield
        finally:
            await asyncio.to_thread(self._cluster.kill_process, record.id)
            data_directory = Path(record.data_directory)
            if action == "empty_disk":
                await asyncio.to_thread(shutil.rmtree, data_directory)
            elif action == "old_disk":
                snapshot_path = _get_snapshot_path(record)
                await asyncio.to_thread(_replace_directory, snapshot_path, data_directory)
            self._cluster.start_process(record.id)

    async def _wait_for_crash(self, record: ProcessRecord, step: Step) -> bool:
        """Return whether the node crashed after `step.crash_step`."""
        trigger_path = get_trigger_path(Path(record.config_file).parent, step.crash_step)
        trigger_path.touch()
        deadline = read_clock() + self._crash_timeout_seconds
        while processes.is_running(record) and read_clock() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        try:
            trigger_path.unlink()
        except FileNotFoundError:
            return True
        return False


@asynccontextmanager
async def _skew_clock(offset_seconds: float) -> AsyncIterator[None]:
    time.clock_settime(time.CLOCK_REALTIME, read_clock() + offset_seconds)
    try:
        yield
    finally:
        time.clock_settime(time.CLOCK_REALTIME, read_clock())


@asynccontextmanager
async def _fill_disk(path: Path) -> AsyncIterator[None]:
    async def allocate_free_space() -> None:
        with path.open("ab", buffering=0) as file:
            while True:
                size = 2**30
                while size >= 4096:
                    try:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
                    except OSError:
                        size //= 2
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    task = asyncio.create_task(allocate_free_space())
    try:
        yield
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
        await asyncio.to_thread(path.unlink)


def _get_snapshot_path(record: ProcessRecord) -> Path:
    return Path(record.data_directory).with_name("data-snapshot")


def _replace_directory(source: Path, destination: Path) -> None:
    def list_sockets(directory: str, names: list[str]) -> list[str]:
        return [name for name in names if Path(directory, name).is_socket()]

    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, ignore=list_sockets)
