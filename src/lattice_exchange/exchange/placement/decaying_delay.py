"""A sum of delays in which each is gradually forgotten."""

import math
from dataclasses import dataclass

from lattice_exchange.exchange.background import get_loop_time


@dataclass
class DecayingDelay:
    """`seconds` falls exponentially, with the time constant `memory_seconds`."""

    memory_seconds: float
    seconds: float = 0.0
    updated_at: float = 0.0

    def get_seconds(self) -> float:
        """Return the present value."""
        return self.seconds * math.exp((self.updated_at - get_loop_time()) / self.memory_seconds)

    def add_seconds(self, seconds: float) -> float:
        """Return the new value."""
        self.seconds, self.updated_at = self.get_seconds() + seconds, get_loop_time()
        return self.seconds
