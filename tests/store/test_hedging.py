import asyncio
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.hedging import Hedger

pytestmark = pytest.mark.anyio

ONE_HOUR_SECONDS = 3600


def build_failing_call(message):
    return AsyncMock(side_effect=StoreError(ErrorCode.UNAVAILABLE, message))


async def test_alternative_does_not_start_while_the_preferred_calls_answer():
    calls = [AsyncMock(return_value=index) for index in range(3)]

    assert await Hedger(ONE_HOUR_SECONDS).collect_results(calls, 2) == [0, 1]
    calls[2].assert_not_called()


async def test_failure_starts_the_alternative_without_a_delay():
    calls = [build_failing_call("first"), AsyncMock(return_value=1), AsyncMock(return_value=2)]

    assert await Hedger(ONE_HOUR_SECONDS).collect_results(calls, 2) == [1, 2]


async def test_late_call_is_replaced_and_cancelled():
    late_result = asyncio.Future()

    assert await Hedger(0.01).get_first_result(lambda: late_result, AsyncMock(return_value=1)) == 1
    assert late_result.cancelled()


async def test_too_many_failures_raise_the_error_of_the_preferred_call():
    calls = [build_failing_call("first"), AsyncMock(), build_failing_call("third")]

    with pytest.raises(StoreError, match="first"):
        await Hedger(ONE_HOUR_SECONDS).collect_results(calls, 2)


async def test_delay_grows_past_the_latency_when_every_call_is_slow():
    hedger, latency_seconds = Hedger(0.01), 0.02

    for _ in range(30):
        await hedger.get_first_result(*[lambda: asyncio.sleep(latency_seconds)] * 2)

    assert hedger.delay_seconds > latency_seconds
