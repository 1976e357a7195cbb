"""The process that owns one replica, and starts its server only when that is safe.

A replica cannot tell that its disk is old, so every start is untrusted. With a primary, the
replica gives up its vote first and regains it after catching up. Without one, it starts only if a
recovery round chooses it. In both cases, clients ignore it until it has caught up.
"""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import structlog
from pymongo.errors import PyMongoError

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.process_logging import configure_logging
from lattice_exchange.store.replication.config import ReplicaConfig
from lattice_exchange.store.replication.crashes import CrashHistory
from lattice_exchange.store.replication.data_directory import DataDirectory
from lattice_exchange.store.replication.installation import locate_mongod
from lattice_exchange.store.replication.maintenance import ReplicaMaintenance
from lattice_exchange.store.replication.membership import Membership, build_fenced_config
from lattice_exchange.store.replication.messages import (
    RECOVERY_VERSION,
    ClientVerdict,
    DiskReport,
    JoinRound,
    Phase,
    Position,
    PreparePlan,
    ReadSpool,
    RecoveryPlan,
    ReplicationError,
    Request,
    Response,
    RoundId,
    RoundRequest,
    SupervisorStatus,
    WriteSpool,
    require_recovery_version,
)
from lattice_exchange.store.replication.object_server import supervise_object_server
from lattice_exchange.store.replication.planning import ALL_INDEXES
from lattice_exchange.store.replication.recovery import RecoveryCoordinator
from lattice_exchange.store.replication.server import MongodServer
from lattice_exchange.store.replication.set_creation import create_set
from lattice_exchange.store.replication.transport import SupervisorClient, start_listener
from lattice_exchange.store.replication.wall_clock import WallClockMonitor

_STEP_INTERVAL_SECONDS = 0.25
_COORDINATION_INTERVAL_SECONDS = 0.5
_ROUND_IDLE_SECONDS = 1.5
_FAILED_ROUND_MEMORY_SECONDS = 5.0
_STABLE_UPTIME_SECONDS = 60.0
# How long a restart after a clock step waits for a running peer to regain its vote.
_PEER_ADMISSION_TIMEOUT_SECONDS = 15.0
# Times the replica's index, so that two secondaries do not make up a deferred restart together.
_RESTART_STAGGER_SECONDS = 3.0
_RETRYABLE_ERRORS = (ReplicationError, LatticeError, PyMongoError, OSError)

_logger = structlog.get_logger()


@dataclass
class _Round:
    """A round that stopped the server. It is forgotten when the server starts or on restart."""

    round_id: RoundId
    contact_time: float
    report: DiskReport | None = None
    plan: RecoveryPlan | None = None


class Supervisor:
    """One task drives the server. Peers' requests only record a round and interrupt that task."""

    def __init__(self, config: ReplicaConfig, binary: Path) -> None:
        self._config = config
        self._directory = DataDirectory(Path(config.data_directory), config.min_free_megabytes)
        self._server = MongodServer(config, binary, self._directory)
        self._membership = Membership(config)
        self._peers = SupervisorClient(config)
        self._wall_clock = WallClockMonitor()
        self._phase = Phase.STOPPED
        self._round: _Round | None = None
        self._maintenance: ReplicaMaintenance | None = None
        self._step_task: asyncio.Task[None] | None = None
        self._start_time = 0.0
        self._is_too_stale = False
        self._was_unreadable = False
        # When a restart after a clock step was last deferred, once no peer has answered.
        self._deferral_time: float | None = None
        self._peer_wait_start_time: float | None = None
        # The other starter of the latest plan, until the set has a primary.
        self._partner_index: int | None = None
        self._errors: dict[str, str] = {}

    async def run(self) -> None:
        """Supervise until cancelled."""
        listener = await start_listener(self._config, self._handle_request)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._drive_server())
                tasks.create_task(self._coordinate_recovery())
                tasks.create_task(self._membership.maintain_peer_connections())
                tasks.create_task(self._wall_clock.sample_clock())
                tasks.create_task(supervise_object_server(self._config))
        finally:
            listener.close()
            await self._membership.close()
            await self._server.stop(is_graceful=True)

    def _handle_request(self, request: Request) -> Response:
        spool_chunk = b""
        try:
            if isinstance(request, JoinRound):
                require_recovery_version("the coordinator", request.recovery_version)
                self._join_round(request.round_id)
            elif isinstance(request, RoundRequest):
                spool_chunk = self._continue_round(request)
        except (ReplicationError, OSError) as error:
            return Response(self._get_status(), refusal=str(error))
        return Response(self._get_status(), spool_chunk=spool_chunk)

    def _get_status(self) -> SupervisorStatus:
        maintenance = self._maintenance if self._server.is_running else None
        return SupervisorStatus(
            index=self._config.index,
            phase=self._phase,
            is_primary=maintenance is not None and maintenance.is_primary,
            is_serving=maintenance is not None
            and maintenance.is_primary
            and maintenance.has_schema,
            excluded_index=maintenance.excluded_index if maintenance else None,
            round_id=self._round.round_id if self._round else None,
            is_round_active=self._measure_round_idle_time() < _ROUND_IDLE_SECONDS,
            report=self._round.report if self._round else None,
            last_error="; ".join(self._errors.values()) or None,
            silent_indexes=maintenance.silent_indexes if maintenance else frozenset(),
            client_verdict=maintenance.client_verdict if maintenance else ClientVerdict(),
            can_elect=maintenance is not None and maintenance.is_voter,
            recovery_version=RECOVERY_VERSION,
        )

    def _measure_round_idle_time(self) -> float:
        return time.monotonic() - self._round.contact_time if self._round else float("inf")

    def _join_round(self, round_id: RoundId) -> None:
        status = self._get_status()
        if self._round is not None and self._round.round_id == round_id:
            self._round.contact_time = time.monotonic()
            return
        if status.is_primary:
            raise ReplicationError("it is the primary")
        active_round_id = status.round_id if status.is_round_active else None
        if active_round_id is not None and active_round_id.priority < round_id.priority:
            raise ReplicationError("it is in a round with precedence")
        self._round = _Round(round_id, time.monotonic())
        self._phase = Phase.INSPECTING
        self._maintenance = None
        if self._step_task is not None:
            self._step_task.cancel()

    def _continue_round(self, request: RoundRequest) -> bytes:
        """Apply `request`, and return the chunk that a `ReadSpool` asks for."""
        current = self._round
        if current is None or current.round_id != request.round_id or current.report is None:
            raise ReplicationError("it has left the round")
        current.contact_time = time.monotonic()
        if isinstance(request, ReadSpool):
            return self._server.spool_transfer.read_chunk(request.offset)
        if isinstance(request, WriteSpool):
            self._server.spool_transfer.append_chunk(request.chunk)
        elif isinstance(request, PreparePlan):
            if not request.plan.keeps_exclusion and current.report.excluded_index is not None:
                self._directory.revoke_exclusion(current.report.config_version)
        elif self._config.index in request.plan.starter_indexes:
            current.plan = request.plan
            self._phase = Phase.STARTING
            if self._step_task is not None:
                self._step_task.cancel()
        return b""

    async def _coordinate_recovery(self) -> None:
        coordinator = RecoveryCoordinator(self._peers, self._config.index)
        while True:
            await asyncio.sleep(_COORDINATION_INTERVAL_SECONDS)
            if self._maintenance is None or not self._maintenance.has_primary:
                await self._attempt_step("recovery", coordinator.recover_if_needed)
            else:
                coordinator.reset_stall_timer()
                self._errors.pop("recovery", None)

    async def _drive_server(self) -> None:
        while True:
            self._step_task = asyncio.create_task(self._run_step_and_sleep())
            try:
                await asyncio.wait([self._step_task])
            finally:
                self._step_task.cancel()
            if not self._step_task.cancelled():
                self._step_task.result()

    async def _run_step_and_sleep(self) -> None:
        await self._attempt_step("server", self._run_step)
        await asyncio.sleep(_STEP_INTERVAL_SECONDS)

    async def _attempt_step(self, name: str, step: Callable[[], Awaitable[None]]) -> None:
        try:
            await step()
        except _RETRYABLE_ERRORS as error:
            message = str(error).partition(", Timeout:")[0][:300]
            if self._errors.get(name) != message:
                _logger.warning("step_incomplete", step=name, cause=message)
            self._errors[name] = message
        else:
            self._errors.pop(name, None)

    def _forget_failed_round(self) -> None:
        if self._round is None or self._round.report or self._phase is Phase.INSPECTING:
            return
        if self._measure_round_idle_time() > _FAILED_ROUND_MEMORY_SECONDS:
            self._round = None

    async def _run_step(self) -> None:
        self._forget_failed_round()
        current = self._round
        if current is not None and current.plan is not None:
            await self._start_by_plan(current.plan)
        elif current is not None and self._phase is Phase.INSPECTING:
            await self._inspect_disk(current)
        elif self._maintenance is not None and self._server.is_running:
            await self._run_maintenance(self._maintenance)
        elif self._measure_round_idle_time() >= _ROUND_IDLE_SECONDS:
            await self._stop_server()
            await self._rejoin_if_primary_exists()

    async def _stop_server(self) -> None:
        self._maintenance = None
        self._phase = Phase.STOPPED
        await self._server.stop()

    async def _inspect_disk(self, current: _Round) -> None:
        status_collection = asyncio.create_task(self._peers.collect_statuses())
        try:
            report = await self._read_disk_report()
            statuses = await status_collection
        finally:
            status_collection.cancel()
        current.report = msgspec.structs.replace(
            report,
            is_damaged=self._server.crashes.is_damaged,
            has_read_error=self._server.crashes.has_read_error,
            is_too_stale=self._is_too_stale,
            unreachable_indexes=ALL_INDEXES.difference(statuses),
            failed_partner_index=self._partner_index,
        )
        self._phase = Phase.STOPPED

    async def _read_disk_report(self) -> DiskReport:
        await self._server.stop()
        previous_crash_count = self._server.crashes.crash_count
        try:
            report = await self._server.inspect_disk()
        except _RETRYABLE_ERRORS:
            if self._server.crashes.crash_count == previous_crash_count:
                # Not the files' fault, so this replica must not count as the one lost disk.
                self._phase = Phase.STOPPED
                raise
            if not self._server.crashes.is_damaged:
                raise
            self._was_unreadable = True
            return DiskReport()
        if self._was_unreadable:  # Damage is permanent, so those crashes had another cause.
            self._server.crashes, self._was_unreadable = CrashHistory(), False
        return report

    async def _start_by_plan(self, plan: RecoveryPlan) -> None:
        _logger.info("recovery_planned", plan=plan)
        self._round = None
        is_source = plan.starter_indexes[0] == self._config.index
        if not is_source:
            await self._quarantine_unusable_files()
        if plan.fence is not None:
            self._partner_index = plan.starter_indexes[1 if is_source else 0]
            set_config = build_fenced_config(
                self._config, plan.starter_indexes, plan.fence, keeps_exclusion=plan.keeps_exclusion
            )
            await self._server.store_fence(set_config, plan.fence.vote_term)
        await self._start_server(is_voter=True, required_position=plan.source_position)
        if plan.fence is not None:
            # Until then, another round would take the delay for a failed election.
            await self._server.wait_for_config()
        elif is_source:
            await create_set(self._config, self._server)

    async def _rejoin_if_primary_exists(self) -> None:
        statuses = await self._peers.collect_statuses()
        if any(status.is_primary for status in statuses.values()):
            self._directory.discard_quarantine_if_full()
            self._directory.require_free_space()
            address = self._config.endpoint.database_address
            position = await self._membership.exclude_replica(self._config.index, address)
            self._round = None
            self._server.spool_transfer.delete_files()
            await self._quarantine_unusable_files()
            await self._start_server(is_voter=False, required_position=position)

    async def _quarantine_unusable_files(self) -> None:
        is_damaged = self._server.crashes.is_damaged
        if is_damaged or self._is_too_stale:
            _logger.warning("resynchronizing", cause="damaged" if is_damaged else "too stale")
            await self._server.stop()
            # The files may be intact, and hold the only copy of a spooled row.
            self._server.spool_transfer.retain_rows()
            self._directory.quarantine_database()
            self._server.crashes = CrashHistory()
            self._is_too_stale = self._was_unreadable = False

    async def _start_server(self, *, is_voter: bool, required_position: Position | None) -> None:
        self._phase = Phase.STARTING if is_voter else Phase.CATCHING_UP
        self._is_too_stale = False
        _logger.info("server_starting", is_voter=is_voter)
        self._wall_clock.reset_maximum()
        self._deferral_time = self._peer_wait_start_time = None
        await self._server.start()
        self._start_time = time.monotonic()
        self._maintenance = ReplicaMaintenance(
            self._config,
            self._server,
            self._membership,
            self._peers,
            is_voter=is_voter,
            required_position=required_position,
        )

    async def _can_restart_server(self, maintenance: ReplicaMaintenance) -> bool:
        """Return whether every replica that a recovery round could need is running."""
        statuses = await self._peers.collect_statuses()
        # The heartbeats can show a peer's stop too late. A primary's late timers may block writes.
        is_deferred_secondary = self._deferral_time is not None and not maintenance.is_primary
        has_restarting_peer = is_deferred_secondary and any(
            status.phase is not Phase.VOTING
            for index, status in statuses.items()
            if index != self._config.index
        )
        lacks_vote = has_restarting_peer or not maintenance.has_voting_peers
        if statuses.keys() == ALL_INDEXES and lacks_vote:
            self._peer_wait_start_time = self._peer_wait_start_time or time.monotonic()
            return time.monotonic() - self._peer_wait_start_time > _PEER_ADMISSION_TIMEOUT_SECONDS
        self._peer_wait_start_time = None
        if statuses.keys() <= {self._config.index}:
            # A clock before the certificates' start fails every new connection, also the nodes'.
            # The heartbeats use open ones, and a server ends with its supervisor.
            # Secondaries still replicate over those, and two that stopped would end the majority.
            self._deferral_time = time.monotonic()
            return maintenance.is_primary and maintenance.has_voting_peers
        can_restart = ALL_INDEXES - statuses.keys() <= {maintenance.excluded_index}
        if self._deferral_time is not None and not can_restart:
            # Both secondaries count their delays from the correction of the last clock.
            self._deferral_time = time.monotonic()
        return can_restart

    def _needs_restart(self, maintenance: ReplicaMaintenance) -> bool:
        """Return whether a timer may be late. One can stay so after the clock's correction."""
        if self._deferral_time is None or maintenance.is_primary:
            return self._deferral_time is not None or self._wall_clock.has_delayed_timers
        delay_seconds = self._config.index * _RESTART_STAGGER_SECONDS
        return time.monotonic() - self._deferral_time >= delay_seconds

    async def _run_maintenance(self, maintenance: ReplicaMaintenance) -> None:
        # Every step asks the peers, so that both secondaries' delays begin at the correction.
        if (
            (self._deferral_time is not None or self._wall_clock.has_delayed_timers)
            and await self._can_restart_server(maintenance)
            and self._needs_restart(maintenance)
        ):
            _logger.warning("server_restarting", cause="the wall clock stepped back")
            await self._stop_server()
            return
        if maintenance.is_removed:
            _logger.warning("server_restarting", cause="the set's configuration lacks its address")
            await self._stop_server()
            return
        if time.monotonic() - self._start_time > _STABLE_UPTIME_SECONDS:
            self._server.crashes = CrashHistory()
        try:
            await maintenance.run_step()
        finally:
            if self._maintenance is maintenance:
                is_voting = maintenance.is_voter and maintenance.is_caught_up
                self._phase = Phase.VOTING if is_voting else Phase.CATCHING_UP
                if maintenance.has_primary:
                    self._partner_index = None
        if maintenance.is_too_stale:
            self._is_too_stale = True
            await self._stop_server()
        self._directory.rotate_log()


def run_supervisor(config: ReplicaConfig) -> None:
    """Run a replica until SIGTERM or SIGINT."""
    configure_logging()
    binary = locate_mongod(config.mongod_path)

    async def run_until_signal() -> None:
        task = asyncio.create_task(Supervisor(config, binary).run())
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()

    asyncio.run(run_until_signal())
