"""What the parts of a workload share."""

import asyncio
import itertools
import random
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from pathlib import Path

from lattice_exchange import ModelSpec
from lattice_exchange.simulation.cluster import LocalCluster
from testing.faults.history import History, HistoryWriter
from testing.faults.recorder import Recorder
from testing.faults.roles import assign_roles

LOGISTIC_MODEL = ModelSpec(kind="logistic_regression")
MLP_MODEL = ModelSpec(kind="mlp", hidden_units=128)
MAX_UNFINISHED_COUNT = 2_000
POOR_BUYER_SHARE = 0.25
SAME_KEY_RACE_SHARE = 0.25
REUSED_KEY_SHARE = 0.03


@dataclass(frozen=True)
class WorkloadOptions:
    """Rates are Poisson arrivals a second.

    Attributes:
        admission_rate: New buyers, whose keys are replaced and which are suspended or revoked.
        removal_interval_seconds: Between the revocations of parties that trade, and between the
            purchases that expose a cheating seller.
        request_timeout_seconds: By default shorter than most faults, so that retries overlap the
            attempts that they replace.
        recovery_timeout_seconds: How long the final state may take. It only ends a run that hangs.
        abandons_transfers: Whether a transfer is no longer repeated once the load has ended.
        models: New tasks use these in turn.
    """

    seed: int = 0
    purchase_rate: float = 30.0
    quote_rate: float = 30.0
    read_rate: float = 30.0
    transfer_rate: float = 6.0
    job_rate: float = 1.0
    admission_rate: float = 1.0
    download_share: float = 0.15
    reissue_interval_seconds: float = 5.0
    suspension_interval_seconds: float = 5.0
    deletion_interval_seconds: float = 2.0
    pause_interval_seconds: float = 90.0
    removal_interval_seconds: float = 130.0
    request_timeout_seconds: float = 6.0
    recovery_timeout_seconds: float = 300.0
    abandons_transfers: bool = False
    models: tuple[ModelSpec, ...] = (LOGISTIC_MODEL, LOGISTIC_MODEL, LOGISTIC_MODEL, MLP_MODEL)


class TrafficContext:
    """The recorder, the seeded generator, and the tasks of the calls that have started."""

    task_group: asyncio.TaskGroup

    def __init__(self, cluster: LocalCluster, options: WorkloadOptions, history_file: Path) -> None:
        self.cluster = cluster
        self.options = options
        self.roles = assign_roles(cluster.market)
        self.random = random.Random(options.seed)
        self.writer = HistoryWriter(history_file)
        self.recorder = Recorder(cluster, self.random, self.writer, options.request_timeout_seconds)
        self._unfinished: set[asyncio.Task] = set()
        self._key_counter = itertools.count()
        # It scales the deposits of the poor buyers.
        self.typical_price_cents = 1
        with cluster.create_operator_client() as operator:
            self.history = History(
                public_key=operator.get_public_key(),
                replica_count=cluster.state.replica_count,
                node_count=len(cluster.state.api_urls),
                cheating_seller_ids=self.roles.cheating_seller_ids,
                calls=self.recorder.calls,
            )
        self.writer.write_state(self.history)

    async def repeat_action(self, action: Callable[[], Coroutine], rate: float) -> None:
        """Start `action` at Poisson times, `rate` times a second, until cancelled."""
        while True:
            await asyncio.sleep(self.random.expovariate(rate))
            if len(self._unfinished) < MAX_UNFINISHED_COUNT:
                self.start_task(action())

    def start_task(self, coroutine: Coroutine) -> Awaitable:
        """Run `coroutine` to its end, even if the loop that awaits it is cancelled."""
        task = self.task_group.create_task(coroutine)
        self._unfinished.add(task)
        task.add_done_callback(self._unfinished.discard)
        return asyncio.shield(task)

    def create_key(self) -> str:
        """Return an unused idempotency key."""
        return f"key-{next(self._key_counter)}"

    def is_drawn(self, probability: float) -> bool:
        """Return True with `probability`."""
        return self.random.random() < probability
