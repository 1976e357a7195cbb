"""Polling for conditions that other processes make true."""

import time

DEFAULT_TIMEOUT_SECONDS = 300.0
POLL_INTERVAL_SECONDS = 0.1


def wait_until(predicate, description, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
    """Return the first truthy result of `predicate`. The timeout only ends a hung test."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return result
