"""The order in which a client tries the exchange nodes."""

import enum
import hashlib
import math
from collections.abc import Iterable
from dataclasses import dataclass, field

# Concurrent requests to one node above which the client prefers the next node.
SPILL_REQUEST_COUNT = 6
# The same for the age of its oldest outstanding quote, which also reflects the other clients' load.
SPILL_DELAY_SECONDS = 0.75
MAX_LOAD_RATIO = 1.5


class NodeHealth(enum.IntEnum):
    """A node's condition as this client observes it, best first."""

    HEALTHY = 0
    SLOW = 1
    FAILED = 2


@dataclass(eq=False)
class Node:
    """What a client knows about one exchange node. Times are those of the event loop.

    Attributes:
        request_count: The client's outstanding attempts at this node.
        quote_start_times: When each of those that requests a quote started, oldest first.
        rate_limited_until: The end of the node's latest `Retry-After`.
        succeeded_at: When the node last completed a call.
        degraded_at: When the node last stopped being healthy.
        degradation_count: How often that has happened since its last successful call.
        next_check_at: The earliest start of its next health check.
    """

    api_url: str
    health: NodeHealth = NodeHealth.HEALTHY
    request_count: int = 0
    quote_start_times: dict[object, float] = field(default_factory=dict)
    rate_limited_until: float = -math.inf
    succeeded_at: float = -math.inf
    degraded_at: float = -math.inf
    connections_discarded_at: float = -math.inf
    degradation_count: int = 0
    next_check_at: float = -math.inf

    def is_preferred(self, now: float) -> bool:
        """Return whether the node is healthy, and has refused no call recently."""
        return self.health is NodeHealth.HEALTHY and now >= self.rate_limited_until

    def compute_load(self, now: float) -> float:
        """Return at least 1 if the node is busy enough to outweigh a cold cache at an idle one."""
        delay_seconds = now - next(iter(self.quote_start_times.values()), now)
        return max(self.request_count / SPILL_REQUEST_COUNT, delay_seconds / SPILL_DELAY_SECONDS)


def select_node(nodes: Iterable[Node], affinity_key: str, now: float) -> Node | None:
    """Return the best of `nodes` by health, and then by rendezvous hashing with bounded load.

    A task goes to the node that has it cached. A task too busy for one node spills over to the
    next nodes in its own fixed order, so that only those few cache it too.
    """
    loads = {node: node.compute_load(now) for node in nodes}
    min_load = min((loads[node] for node in loads if node.is_preferred(now)), default=0.0)
    # The bound is relative, because a backlog at every node is when cache misses hurt most.
    max_load = 1 + MAX_LOAD_RATIO * min_load
    return min(
        loads,
        key=lambda node: (
            node.health,
            now < node.rate_limited_until,
            loads[node] // max_load,
            hashlib.sha256(f"{node.api_url} {affinity_key}".encode()).digest(),
        ),
        default=None,
    )
