"""The delays between the attempts of every retry loop."""

import random
from collections.abc import Iterator


def iterate_backoff_delays(
    initial_seconds: float, max_seconds: float, growth_factor: float = 2.0
) -> Iterator[float]:
    """Yield random delays between half of a growing bound and all of it."""
    bound_seconds = initial_seconds
    while True:
        yield random.uniform(bound_seconds / 2, bound_seconds)
        bound_seconds = min(growth_factor * bound_seconds, max_seconds)
