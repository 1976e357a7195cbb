"""Hedged calls: an alternative starts when the preferred call is late or has failed."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from lattice_exchange.store.base import StoreError

T = TypeVar("T")

_MAX_DELAY_SECONDS = 1.5
_DELAY_TO_LATENCY_RATIO = 3.0
_LATENCY_SMOOTHING_FACTOR = 0.1


class Hedger:
    """Runs idempotent calls of one kind.

    The delay follows the latency of the calls that succeed. Overload slows all alternatives, so it
    lengthens the delay instead of multiplying the calls. One slow replica does not.
    """

    def __init__(self, min_delay_seconds: float) -> None:
        self._min_delay_seconds = min_delay_seconds
        self._mean_latency_seconds = 0.0

    @property
    def delay_seconds(self) -> float:
        """The time without a result after which the next alternative starts."""
        adaptive_seconds = _DELAY_TO_LATENCY_RATIO * self._mean_latency_seconds
        return max(self._min_delay_seconds, min(adaptive_seconds, _MAX_DELAY_SECONDS))

    async def collect_results(
        self, calls: Sequence[Callable[[], Awaitable[T]]], result_count: int
    ) -> list[T]:
        """Return the first `result_count` results of `calls`, and cancel the other calls.

        Raises:
            StoreError: Too few calls can succeed. It is the error of the most preferred one.
        """
        tasks: list[asyncio.Task[T]] = []
        late_count = 0
        try:
            while True:
                results, errors = _split_outcomes(tasks)
                if len(results) >= result_count:
                    return results[:result_count]
                if len(calls) - len(errors) < result_count:
                    raise errors[0]
                due_calls = calls[len(tasks) : result_count + len(errors) + late_count]
                tasks += [asyncio.create_task(self._time_call(call)) for call in due_calls]
                finished, _ = await asyncio.wait(
                    [task for task in tasks if not task.done()],
                    timeout=self.delay_seconds if len(tasks) < len(calls) else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                late_count += not finished
        finally:
            for task in tasks:
                task.cancel()

    async def get_first_result(self, *calls: Callable[[], Awaitable[T]]) -> T:
        """Return the first result of `calls`, which are in order of preference."""
        return (await self.collect_results(calls, 1))[0]

    async def _time_call(self, call: Callable[[], Awaitable[T]]) -> T:
        start_time = time.monotonic()
        result = await call()
        # The few calls that waited for an election must not decide the delay.
        latency_seconds = min(time.monotonic() - start_time, self.delay_seconds)
        deviation_seconds = latency_seconds - self._mean_latency_seconds
        self._mean_latency_seconds += _LATENCY_SMOOTHING_FACTOR * deviation_seconds
        return result


def _split_outcomes(tasks: Sequence[asyncio.Task[T]]) -> tuple[list[T], list[StoreError]]:
    results, errors = [], []
    for task in tasks:
        if task.done():
            try:
                results.append(task.result())
            except StoreError as error:
                errors.append(error)
    return results, errors
