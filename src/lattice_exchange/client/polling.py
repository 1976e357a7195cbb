"""Waiting for a job, a delivery or an upgrade to reach a final status."""

import time
from collections.abc import Callable
from typing import TypeVar

from lattice_exchange.client.errors import UnavailableError
from lattice_exchange.client.network.transport import limit_call_time
from lattice_exchange.protocol.api_operator import UpgradeStatus
from lattice_exchange.protocol.api_payments import Delivery
from lattice_exchange.protocol.api_quotes import ValuationJob
from lattice_exchange.protocol.errors import ErrorCode

StateT = TypeVar("StateT", ValuationJob, Delivery, UpgradeStatus)

# Longer than an escrow hold, so that a payment always reaches its final state first.
DEFAULT_WAIT_SECONDS = 900.0
# How long the last response of a wait may take beyond that wait's `timeout_seconds`.
LAST_RESPONSE_SECONDS = 3.0
_MIN_POLL_SECONDS = 0.1
_MAX_POLL_SECONDS = 2.0


def poll_state(
    get_state: Callable[[], StateT], final_statuses: tuple[str, ...], timeout_seconds: float
) -> StateT:
    """Return the first result of `get_state` that has one of `final_statuses`."""
    start_time = time.monotonic()
    with limit_call_time(timeout_seconds + LAST_RESPONSE_SECONDS):
        while (state := get_state()).status not in final_statuses:
            time.sleep(compute_poll_delay(state.status, start_time, timeout_seconds))
    return state


def compute_poll_delay(status: str, start_time: float, timeout_seconds: float) -> float:
    """Return a tenth of the elapsed seconds, so that the wait ends at most that much late."""
    if (elapsed_seconds := time.monotonic() - start_time) >= timeout_seconds:
        raise UnavailableError(
            ErrorCode.UNAVAILABLE, f"the status is still {status} after {timeout_seconds=}"
        )
    return min(max(elapsed_seconds / 10, _MIN_POLL_SECONDS), _MAX_POLL_SECONDS)
