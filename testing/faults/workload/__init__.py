"""Open-loop traffic that provokes races, on a market whose ledger is empty at the start."""

import asyncio
from collections.abc import AsyncIterator, Coroutine, Sequence
from contextlib import asynccontextmanager
from pathlib import Path

from lattice_exchange.simulation.cluster import LocalCluster
from testing.faults.history import FaultRecord, History, read_clock
from testing.faults.workload.buyers import BuyerTraffic
from testing.faults.workload.context import (
    LOGISTIC_MODEL,
    MLP_MODEL,
    TrafficContext,
    WorkloadOptions,
)
from testing.faults.workload.deletions import DeletionTraffic
from testing.faults.workload.final_state import read_final_state
from testing.faults.workload.operator import OperatorTraffic

__all__ = ["LOGISTIC_MODEL", "MLP_MODEL", "Workload", "WorkloadOptions"]


class Workload:
    """Call `prepare_market`, keep `generate_load` open during the faults, then `read_history`."""

    def __init__(self, cluster: LocalCluster, options: WorkloadOptions, history_file: Path) -> None:
        self.context = TrafficContext(cluster, options, history_file)
        self._buyers = BuyerTraffic(self.context)
        self._deletions = DeletionTraffic(self.context)
        self._operator = OperatorTraffic(self.context)
        self.calls = self.context.history.calls

    async def aclose(self) -> None:
        """Close the connections and the history's file."""
        await self.context.recorder.aclose()
        await asyncio.sleep(0)  # The recorder writes a result in the next iteration of the loop.
        self.context.writer.write_state(self.context.history)
        self.context.writer.close()

    async def prepare_market(self) -> None:
        """Fund the buyers, create their tasks, and quote each request once without faults."""
        await self._operator.fund_buyers()
        self.context.typical_price_cents = await self._buyers.prepare_requests()
        self.context.writer.write_state(self.context.history)

    def list_loops(self) -> list[Coroutine]:
        """Return the coroutines that send the buyers' and the operator's traffic."""
        return [
            *self._buyers.list_loops(),
            *self._operator.list_loops(),
            self._deletions.replace_tasks(),
        ]

    @asynccontextmanager
    async def generate_load(self, loops: Sequence[Coroutine] | None = None) -> AsyncIterator[None]:
        """Run `loops`, by default `list_loops`, and at the end wait for the started calls."""
        self.context.history.load_end_time = 0.0
        async with asyncio.TaskGroup() as group:
            self.context.task_group = group
            loop_tasks = [group.create_task(loop) for loop in loops or self.list_loops()]
            yield
            self.context.history.load_end_time = read_clock()
            for task in loop_tasks:
                task.cancel()

    async def read_history(self, faults: Sequence[FaultRecord] = ()) -> History:
        """Wait for an idle ledger, and add `faults` and the final state to the recorded calls."""
        self.context.history.faults = list(faults)
        await self._operator.end_suspensions()
        await read_final_state(self.context, self._operator.transient_buyer_ids)
        return self.context.history
