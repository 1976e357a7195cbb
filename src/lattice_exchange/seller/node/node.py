"""A seller's node: keeps one connection to the exchange and answers its requests."""

import asyncio
import logging
import os
import signal
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from pathlib import Path

from lattice_exchange.protocol.backoff import iterate_backoff_delays
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.training_messages import (
    OUTCOME_PILOT_PREFIX,
    CloseTraining,
    GetPilotCopy,
    ListPilotCopies,
    MixtureRequest,
    OpenTraining,
    PilotCopy,
    TrainingRound,
)
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.failures import WorkerError
from lattice_exchange.seller.node import membership
from lattice_exchange.seller.node.diagnosis import describe_failure, explain_renewal_failure
from lattice_exchange.seller.node.dialer import Dialer
from lattice_exchange.seller.node.enrollment import OFFER_INTERVAL_SECONDS, Enroller
from lattice_exchange.seller.node.heartbeats import HeartbeatSequencer, get_reported_policy
from lattice_exchange.seller.node.keepalive import compute_tick_delay
from lattice_exchange.seller.node.listing import ListingService
from lattice_exchange.seller.node.mixtures import MixtureService
from lattice_exchange.seller.node.outbox import REQUEST_TIMEOUT_SECONDS, Outbox
from lattice_exchange.seller.node.record_lock import lock_records
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.node.signals import ChangeSignal
from lattice_exchange.seller.node.training import TrainingService
from lattice_exchange.seller.node.worker import DEFAULT_ENGINE_NAME, Worker
from lattice_exchange.seller.state import pilot_copies, segments
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.checkpoint_file import CheckpointFile
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.locks import lock_data_directory
from lattice_exchange.seller.state.segment_files import has_earlier_index

_MAX_POLL_SECONDS = 2.0
_RECOVERY_INTERVAL_SECONDS = 10.0
_MIN_RETRY_SECONDS = 0.1
_MAX_RETRY_SECONDS = 30.0
_MAX_MAINTENANCE_INTERVAL_SECONDS = 3600.0

_logger = logging.getLogger(__name__)

# One step of a background job. It returns the seconds until it is due even without a change.
Step = Callable[[Outbox], Awaitable[float | None]]


class SellerNode:
    """Assembles the node's services.

    Args:
        engine_name: `module:class` of the `Engine` that the worker subprocesses run.
    """

    def __init__(
        self, config: SellerConfig, state: SellerState, engine_name: str = DEFAULT_ENGINE_NAME
    ) -> None:
        self.config = config
        self.state = state
        # An enrollment or a mixture takes up to minutes, during which the node is still audited.
        self._enrollment_worker = Worker(engine_name, state.directory, OFFER_INTERVAL_SECONDS)
        self._request_worker = Worker(engine_name, state.directory, config.worker_idle_seconds)
        self._mixture_worker = Worker(engine_name, state.directory, idle_seconds=0)
        self._checkpoint_file = CheckpointFile(config, state)
        self.accountant = Accountant(state)
        self.replicator = SpendingReplicator(self.accountant, self._checkpoint_file)
        self.enroller = Enroller(config, state, self.replicator, self._enrollment_worker)
        self.listing = ListingService(state, self.replicator, self._request_worker)
        self.training = TrainingService(state, self.replicator, self._request_worker)
        self.mixtures = MixtureService(state, self.replicator, self._mixture_worker)
        self._heartbeats = HeartbeatSequencer(state, self.replicator, self.build_heartbeat)
        self._changes = ChangeSignal()
        self._channel: Outbox | None = None
        self._dialer = Dialer(config, state, self._run_connection)

    async def run(self) -> None:
        """Serve until cancelled."""
        self._checkpoint_file.synchronize_state()
        self.enroller.recover_enrollment()
        steps = (
            self._apply_policy,
            self._advance_enrollment,
            self._update_listing,
            self._run_maintenance,
            self._renew_certificate,
        )
        try:
            await self._recover_records()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._watch_records())
                tasks.create_task(self._dialer.keep_connected())
                for step in steps:
                    tasks.create_task(self._repeat_step(step))
        finally:
            await self._enrollment_worker.stop()
            await self._request_worker.stop()
            await self._mixture_worker.stop()

    async def handle_request(self, request: Message, channel: Outbox) -> Message:
        """Return the reply to a gateway's request, or raise `RefusedError`."""
        match request:
            case TrainingRound() | OpenTraining():
                return await self._answer_training_request(request, channel)
            case CloseTraining():
                return self.training.close_session(request)
            case MixtureRequest():
                mixture = await self.mixtures.answer_request(request, channel)
                # The exchange's status then has this cost as soon as the pilots have ended.
                await channel.send_notification(await self._wait_for_heartbeat(channel))
                return mixture
            case PilotCopy():
                pilot_copies.store_pilot_copy(self.state, request)
                return messages.Acknowledgement()
            case ListPilotCopies():
                return pilot_copies.describe_pilot_copies(self.state)
            case GetPilotCopy():
                return pilot_copies.get_pilot_copy(self.state, request.pilot_id)
            case messages.PossessionChallenge():
                answer = await self.listing.answer_challenge(request)
                # The payments of this audit are checked against the heartbeat's policy.
                await channel.send_notification(await self._wait_for_heartbeat(channel))
                return answer
            case messages.EnrollmentChallenge():
                return await self.enroller.answer_challenge(request, channel)
            case messages.EnrollmentVerdict():
                self.listing.retransmitter.record_verdict(request)
                return self.enroller.apply_verdict(request)
        raise RefusedError(messages.RefusalCode.INVALID_REQUEST)

    def build_heartbeat(self) -> messages.Heartbeat:
        """Return the node's public status."""
        settings, is_enrolling = self.state.get_settings(), segments.is_enrolling(self.state)
        return messages.Heartbeat(
            commitment_id=segments.find_quotable_id(self.state),
            policy=get_reported_policy(self.state),
            budget=self.accountant.summarize_budget(segments.select_reported_batches(self.state)),
            is_enrolling=is_enrolling,
            has_enrollment_problem=settings.enrollment_problem is not None and not is_enrolling,
            has_renewal_problem=settings.renewal_problem is not None,
        )

    async def _answer_training_request(
        self, request: TrainingRound | OpenTraining, channel: Outbox
    ) -> Message:
        """Refuse an audit for its cost only after a heartbeat with the current budget.

        The exchange reports a seller that refuses an audit which its latest heartbeat can pay for.
        """
        try:
            if isinstance(request, OpenTraining):
                return self.training.open_session(request)
            return await self.training.answer_round(request, channel)
        except RefusedError as error:
            is_audit = request.pilot_id.startswith(OUTCOME_PILOT_PREFIX)
            if is_audit and error.code is messages.RefusalCode.BUDGET_EXCEEDED:
                await self.replicator.confirm_checkpoint(channel)
                if not self.replicator.is_spending_confirmed():  # Another charge came meanwhile.
                    raise RefusedError(messages.RefusalCode.UNAVAILABLE) from None
                await channel.send_notification(await self._wait_for_heartbeat(channel))
            raise

    async def _wait_for_heartbeat(self, channel: Outbox) -> messages.Heartbeat:
        """Return a heartbeat with the current policy, as soon as one may be sent."""
        while (heartbeat := self._heartbeats.refresh_heartbeat()) is None:
            await self.replicator.confirm_checkpoint(channel)
        return heartbeat

    async def _recover_records(self) -> None:
        """Complete an interrupted change of the records, retrying until it succeeds."""
        while True:
            try:
                if has_earlier_index(self.state):
                    await self._request_worker.run_job("recover_store")
                async with lock_records(self.state, self._request_worker):
                    return
            except (WorkerError, OSError) as error:
                _log_failure("recover_records", error)
                await asyncio.sleep(_RECOVERY_INTERVAL_SECONDS)

    async def _watch_records(self) -> None:
        """Recover after a command that was killed, whether or not the node is connected."""
        while True:
            await self._changes.wait_for_change(self._changes.version, _RECOVERY_INTERVAL_SECONDS)
            if self.state.get_store_version().pending_step is not None:
                await self._recover_records()

    async def _run_connection(self, channel: Outbox) -> None:
        is_recovered = asyncio.Event()

        async def serve_request(request: Message) -> Message | None:
            if isinstance(request, messages.GatewayNotice):
                self._dialer.apply_notice(channel, request)
                return None
            await is_recovered.wait()
            try:
                return await self.handle_request(request, channel)
            finally:
                if not isinstance(request, TrainingRound):
                    self._changes.notify_waiters()

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_session(channel, is_recovered))
            await channel.serve_requests(
                serve_request, lambda error: _log_failure("request", error)
            )
            raise ConnectionError("the connection closed")

    async def _run_session(self, channel: Outbox, is_recovered: asyncio.Event) -> None:
        welcome = await membership.start_session(self.state, channel)
        self.replicator.recover_checkpoint(welcome.checkpoint)
        self.listing.record_welcome(welcome)
        self._heartbeats.start_session(welcome.sequence_number)
        is_recovered.set()
        self._channel = channel
        try:
            await self._send_heartbeats(channel, welcome.heartbeat_interval_seconds)
        finally:
            self._channel = None

    async def _send_heartbeats(self, channel: Outbox, interval_seconds: float) -> None:
        """Send heartbeats, and notice each time whether the clinic has changed the database."""
        state_version, heartbeat = None, None
        while True:
            if state_version != self.state.get_version():
                self._checkpoint_file.synchronize_state()
                is_confirmed = self.replicator.is_spending_confirmed()
                state_version = self.state.get_version() if is_confirmed else None
                heartbeat = self._heartbeats.refresh_heartbeat()
                self._changes.notify_waiters()
            version = self._changes.version
            if heartbeat is not None:
                await channel.send_notification(heartbeat)
            delay_seconds = compute_tick_delay(min(interval_seconds, _MAX_POLL_SECONDS))
            await self._changes.wait_for_change(version, delay_seconds)

    async def _repeat_step(self, step: Step) -> None:
        """Run `step` after each change while connected, and retry it with backoff."""
        delays = iterate_backoff_delays(_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS)
        while True:
            version, state_version = self._changes.version, self.state.get_version()
            try:
                due_seconds = None if self._channel is None else await step(self._channel)
            except Exception as error:
                _log_failure(step.__name__.strip("_"), error)
                hint_seconds = error.retry_after_seconds if isinstance(error, RefusedError) else 0.0
                await asyncio.sleep(min(max(next(delays), hint_seconds), _MAX_RETRY_SECONDS))
                continue
            delays = iterate_backoff_delays(_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS)
            if self.state.get_version() != state_version:
                self._changes.notify_waiters()
            await self._changes.wait_for_change(version, due_seconds)

    async def _apply_policy(self, channel: Outbox) -> None:
        """Have the exchange void the held payments that changed approvals exclude."""
        if not (earlier := self.state.get_settings()).is_policy_pending:
            return
        request = messages.ApplyPolicy(await self._wait_for_heartbeat(channel))
        await channel.send_request(
            request, messages.Acknowledgement, timeout_seconds=REQUEST_TIMEOUT_SECONDS
        )
        with self.state.edit_settings() as settings:
            settings.is_policy_pending = settings.decision_count != earlier.decision_count

    async def _advance_enrollment(self, channel: Outbox) -> float | None:
        if not self.listing.has_unpublished_segment():
            await self.enroller.advance_enrollment(channel)
        return OFFER_INTERVAL_SECONDS if segments.is_enrolling(self.state) else None

    async def _update_listing(self, channel: Outbox) -> None:
        decision_count = self.state.get_settings().decision_count
        await self.replicator.confirm_checkpoint(channel)
        await self.listing.publish_listing(channel)
        segments.acknowledge_erasure(self.state, decision_count)

    async def _run_maintenance(self, channel: Outbox) -> float:
        self.training.close_expired_sessions()
        await membership.refresh_statement(self.state, channel)
        return _MAX_MAINTENANCE_INTERVAL_SECONDS

    async def _renew_certificate(self, channel: Outbox) -> float:
        try:
            due_seconds = await membership.renew_certificate(self.config.tls, channel)
        except (OSError, RefusedError, LatticeError) as error:
            if not isinstance(error, ConnectionError):  # The dialer reports that.
                self._record_renewal_problem(explain_renewal_failure(self.config, error))
            raise
        self._record_renewal_problem(None)
        return min(max(due_seconds, 1.0), _MAX_MAINTENANCE_INTERVAL_SECONDS)

    def _record_renewal_problem(self, problem: str | None) -> None:
        if self.state.get_settings().renewal_problem != problem:
            with self.state.edit_settings() as settings:
                settings.renewal_problem = problem
            self._changes.notify_waiters()


def run_node(
    config: SellerConfig,
    *,
    engine_name: str = DEFAULT_ENGINE_NAME,
    node_class: type[SellerNode] = SellerNode,
) -> None:
    """Run a node in this process until SIGTERM or SIGINT, logging to standard error.

    Raises:
        LatticeError: Another node is using `config.data_directory`, or `checkpoint_file` is
            invalid.
    """
    os.umask(0o077)
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("lattice_exchange").setLevel(logging.INFO)
    with closing(SellerState(Path(config.data_directory))) as state:
        file_lock = lock_data_directory(state.directory)
        try:
            asyncio.run(_serve_until_signal(node_class(config, state, engine_name)))
        finally:
            file_lock.release()


async def _serve_until_signal(node: SellerNode) -> None:
    task = asyncio.create_task(node.run())
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    with suppress(asyncio.CancelledError):
        await task


def _log_failure(activity: str, error: BaseException) -> None:
    _logger.warning("%s failed: %s", activity, describe_failure(error))
