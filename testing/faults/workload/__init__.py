"""Open-loop traffic that provokes races, on a market whose ledger is empty at the start."""

import asyncio
from collections.abc import AsyncIterator, Sequence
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
from testing.faults.workload.final_state import read_final_state
from testing.faults.workload.operator import OperatorTraffic

__all__ = ["LOGISTIC_MODEL", "MLP_MODEL", "Workload", "WorkloadOptions"]


class Workload:
    """Call `prepare_market`, keep `generate_load` open during the faults, then `read_history`."""

    def __init__(self, cluster: LocalCluster, options: WorkloadOptions, history_file: Path) -> None:
        self._context = TrafficContext(cluster, options, history_file)
        self._buyers = BuyerTraffic(self._context)
        self._operator = OperatorTraffic(self._context)
        self.calls = self._context.history.calls

    async def aclose(self) -> None:
        """Close the connections and the history's file."""
        await self._context.recorder.aclose()
        await asyncio.sleep(0)  # The recorder writes a result in the next iteration of the loop.
        self._context.writer.write_state(self._context.history)
        self._context.writer.close()

    async def prepare_market(self) -> None:
        """Fund the buyers, create their tasks, and quote each request once without faults."""
        await self._operator.fund_buyers()
        self._context.typical_price_cents = await self._buyers.prepare_requests()
        self._context.writer.write_state(self._context.history)

    @asynccontextmanager
    async def generate_load(self) -> AsyncIterator[None]:
        """Send traffic while the context is open, and at its end wait for the started calls."""
        async with asyncio.TaskGroup() as group:
            self._context.task_group = group
            loops = [*self._buyers.list_loops(), *self._operator.list_loops()]
            loop_tasks = [group.create_task(loop) for loop in loops]
            yield
            self._context.history.load_end_time = read_clock()
            for task in loop_tasks:
                task.cancel()

    async def read_history(self, faults: Sequence[FaultRecord] = ()) -> History:
        """Wait for an idle ledger, and add `faults` and the final state to the recorded calls."""
        self._context.history.faults = list(faults)
        await self._operator.end_suspensions()
        await read_final_state(self._context, self._operator.transient_buyer_ids)
        return self._context.history
