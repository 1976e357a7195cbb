"""The order in which a client tries the exchange nodes.

A task is cheapest at the node that has its results cached, so each task ranks the nodes by
rendezvous hashing. It moves down that order only while the nodes' reported queues differ by enough.
The threshold is a hash of the task too. So a busy node always sheds the same few tasks, and only
those are cached twice.
"""

import enum
import hashlib
import math
from collections.abc import Iterable, Set
from dataclasses import dataclass
from functools import lru_cache

# A node's cost is (BASE_DELAY_SECONDS + its delay) * rank ** exponent. The ratio matters because a
# backlog at every node is when cache misses hurt most. See journal/client-routing.md.
BASE_DELAY_SECONDS = 0.15
MIN_RANK_EXPONENT, MAX_RANK_EXPONENT = 0.5, 2.0
# The time constant with which a reported delay is forgotten.
DELAY_MEMORY_SECONDS = 4.0
# The assumed delay that each request adds until the node reports again.
SECONDS_PER_UNREPORTED_REQUEST = 0.005
# A task uses its first two nodes, and one more for this many outstanding requests of the client.
REQUESTS_PER_FURTHER_NODE = 32
# Below that number, too few requests would repay the preparation of a task on another node.
COLD_COST_FACTOR, COLD_DELAY_SECONDS = 1.5, 0.3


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
        unreported_count: The attempts that started after the node's latest report.
        queue_seconds: The queue's delay in that report, which arrived at `reported_at`.
        retry_after_seconds: The node's latest `Retry-After`, which ends at `rate_limited_until`.
        succeeded_at: When the node last completed a call.
        degraded_at: When the node last stopped being healthy.
        degradation_count: How often that has happened since its last successful call.
        next_check_at: The earliest start of its next health check.
    """

    api_url: str
    health: NodeHealth = NodeHealth.HEALTHY
    request_count: int = 0
    unreported_count: int = 0
    queue_seconds: float = 0.0
    reported_at: float = -math.inf
    retry_after_seconds: float = 0.0
    rate_limited_until: float = -math.inf
    succeeded_at: float = -math.inf
    degraded_at: float = -math.inf
    connections_discarded_at: float = -math.inf
    degradation_count: int = 0
    next_check_at: float = -math.inf

    def get_last_response_time(self) -> float:
        """Return when the node last completed or refused a call."""
        return max(self.succeeded_at, self.reported_at)

    def record_queue_delay(self, queue_seconds: float, now: float) -> None:
        """Record the delay that a response has reported."""
        self.queue_seconds, self.reported_at, self.unreported_count = queue_seconds, now, 0

    def estimate_delay_seconds(self, now: float) -> float:
        """Return how long a new valuation would wait at this node."""
        seconds = self.queue_seconds * math.exp((self.reported_at - now) / DELAY_MEMORY_SECONDS)
        seconds += SECONDS_PER_UNREPORTED_REQUEST * min(self.unreported_count, self.request_count)
        return max(seconds, self.retry_after_seconds) if now < self.rate_limited_until else seconds


def select_node(
    nodes: Iterable[Node], affinity_key: str, now: float, warm_nodes: Set[Node] = frozenset()
) -> Node | None:
    """Return the cheapest of the healthiest `nodes` for `affinity_key`, or None without nodes.

    `warm_nodes` have served the task before, so they need not prepare it.
    """
    ranked = sorted(
        nodes,
        key=lambda x: (x.health, x not in warm_nodes, _hash_to_fraction(x.api_url, affinity_key)),
    )
    if not ranked:
        return None
    further_count = sum(node.request_count for node in ranked) // REQUESTS_PER_FURTHER_NODE
    exponent_range = MAX_RANK_EXPONENT - MIN_RANK_EXPONENT
    exponent = MIN_RANK_EXPONENT + exponent_range * _hash_to_fraction("exponent", affinity_key)
    costs = {
        node: (BASE_DELAY_SECONDS + node.estimate_delay_seconds(now)) * rank**exponent
        for rank, node in enumerate(ranked[: 2 + further_count], start=1)
        if node.health is ranked[0].health
    }
    if warm_nodes and not further_count:
        for node in costs.keys() - warm_nodes:
            costs[node] = COLD_COST_FACTOR * costs[node] + COLD_DELAY_SECONDS
    return min(costs, key=costs.__getitem__)


@lru_cache(maxsize=16_384)
def _hash_to_fraction(salt: str, affinity_key: str) -> float:
    return int.from_bytes(hashlib.sha256(f"{salt} {affinity_key}".encode()).digest()[:8]) / 2**64
