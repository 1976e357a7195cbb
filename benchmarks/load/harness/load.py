"""Starts sessions at their scheduled times, whether or not earlier ones have been answered."""

import asyncio
import multiprocessing
import os
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.connection import Connection

import uvloop

from benchmarks.load.harness.session import Session
from benchmarks.load.harness.setup import Host
from benchmarks.load.harness.traffic import QuoteRequest, SessionPlan
from benchmarks.load.markets.tasks import iterate_tasks
from lattice_exchange import Client

_MAX_THREAD_COUNT = 512
# A task's rows are drawn this long before its session starts: twice what a core needs at most.
_DRAWING_SECONDS_PER_ROW = 6e-5


def get_drawing_seconds(host: Host) -> float:
    """Return how long before its session a task's rows are drawn."""
    spec = host.market.spec
    return _DRAWING_SECONDS_PER_ROW * (spec.train_rows[1] + spec.validation_rows[1])


class DriverProcesses:
    """The processes that share a host's series of tasks. They are connected once it is created."""

    def __init__(
        self, host: Host, plans: Sequence[SessionPlan], run_index: int, process_count: int
    ) -> None:
        series: dict[tuple[int, int], list[SessionPlan]] = defaultdict(list)
        for plan in plans:
            if plan.buyer_index in host.list_buyer_indices():
                series[plan.buyer_index, plan.series_index].append(plan)
        shares: list[list[list[SessionPlan]]] = [[] for _ in range(min(process_count, len(series)))]
        for series_plans in sorted(series.values(), key=len, reverse=True):
            min(shares, key=lambda share: sum(map(len, share))).append(series_plans)
        context, self._children = multiprocessing.get_context("spawn"), []
        for share in shares:
            connection, child_connection = context.Pipe()
            arguments = child_connection, host, share, run_index
            process = context.Process(target=_run_process, args=arguments, daemon=True)
            process.start()
            child_connection.close()
            self._children.append((process, connection))
        for _, connection in self._children:
            connection.recv()

    def run_sessions(self, start_time: float, deadline: float) -> None:
        """Run the plans from the Unix time `start_time`. Requests at `deadline` are unfinished."""
        for _, connection in self._children:
            connection.send((start_time, deadline))
        for process, _ in self._children:
            process.join()
            if process.exitcode:
                raise RuntimeError(f"a driver process exited with {process.exitcode}")


class _Driver:
    def __init__(self, host: Host, clients: dict[int, Client], run_index: int) -> None:
        self._host, self._clients, self._run_index = host, clients, run_index

    async def run_all_series(
        self, all_series: list[list[SessionPlan]], start_time: float, deadline: float
    ) -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_MAX_THREAD_COUNT))
        with suppress(TimeoutError):
            async with asyncio.timeout(deadline - time.time()), asyncio.TaskGroup() as group:
                for plans in all_series:
                    group.create_task(self._run_series(plans, start_time, group))

    async def _run_series(
        self, plans: list[SessionPlan], start_time: float, group: asyncio.TaskGroup
    ) -> None:
        host, buyer_index, previous = self._host, plans[0].buyer_index, None
        versions = iterate_tasks(host.market, buyer_index, plans[0].series_index)
        for plan in plans:
            scheduled_at = start_time + plan.start_seconds
            await asyncio.sleep(scheduled_at - get_drawing_seconds(host) - time.time())
            session = Session(
                host,
                self._clients[buyer_index],
                await asyncio.to_thread(next, versions),
                run_index=self._run_index,
                phase="load",
                index=plan.index,
            )
            await asyncio.sleep(scheduled_at - time.time())
            first_answer = group.create_task(
                session.request_first_answer(plan.first_search, scheduled_at)
            )
            if previous:
                group.create_task(_delete_replaced_task(*previous, first_answer))
            previous = (
                session,
                group.create_task(self._continue_session(session, plan, first_answer)),
            )

    async def _continue_session(
        self, session: Session, plan: SessionPlan, first_answer: asyncio.Task
    ) -> None:
        await first_answer
        answered_at = time.time()

        async def request_quote(offset_seconds: float, request: QuoteRequest) -> None:
            await asyncio.sleep(offset_seconds)
            await session.request_quote(request, scheduled_at=answered_at + offset_seconds)

        await asyncio.gather(*(request_quote(*quote) for quote in plan.quotes))
        if plan.has_purchase:
            await asyncio.sleep(self._host.workload.day_seconds)
            await session.pay_offer()
            await session.wait_for_delivery()


async def _delete_replaced_task(session: Session, *earlier_steps: asyncio.Task) -> None:
    await asyncio.gather(*earlier_steps)
    await session.delete_task()


def _run_process(
    connection: Connection, host: Host, all_series: list[list[SessionPlan]], run_index: int
) -> None:
    buyer_indices = {plans[0].buyer_index for plans in all_series}
    clients = {index: host.create_buyer_client(index) for index in buyer_indices}
    for client in clients.values():
        client.get_schema(host.schema_version)
    host.market  # noqa: B018 - Built before the first session needs it.
    connection.send(None)
    driver = _Driver(host, clients, run_index)
    uvloop.new_event_loop().run_until_complete(
        driver.run_all_series(all_series, *connection.recv())
    )
    os._exit(0)  # Threads may still be in unfinished calls.
