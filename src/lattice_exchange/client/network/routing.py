"""The order in which a client tries the exchange nodes.

The exchange chooses each task's node by load, and any node forwards a request to it. So the client
only saves that hop: it prefers the node that the latest response has named, if that is healthy.
"""

import enum
import hashlib
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache

from lattice_exchange.client.network.quote_limiter import QuoteLimiter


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
        quote_limiter: Limits the quotes that start at this node.
        refused_at: When the node last answered with HTTP 429.
        succeeded_at: When the node last completed a call.
        probed_at: When it last passed a probe.
        degraded_at: When the node last stopped being healthy.
        degradation_count: How often that has happened since its last successful call.
        next_check_at: The earliest start of its next health check.
    """

    api_url: str
    health: NodeHealth = NodeHealth.HEALTHY
    request_count: int = 0
    quote_limiter: QuoteLimiter = field(default_factory=QuoteLimiter)
    refused_at: float = -math.inf
    succeeded_at: float = -math.inf
    probed_at: float = -math.inf
    degraded_at: float = -math.inf
    connections_discarded_at: float = -math.inf
    degradation_count: int = 0
    next_check_at: float = -math.inf

    def get_last_response_time(self) -> float:
        """Return when the node last completed or refused a call."""
        return max(self.succeeded_at, self.refused_at)


def select_node(
    nodes: Iterable[Node], affinity_key: str, task_node: Node | None, min_response_time: float
) -> Node | None:
    """Return one of the healthiest `nodes`: `task_node`, or else by rendezvous hashing.

    Nodes that have answered since `min_response_time` precede the other ones.
    """

    def compute_rank(node: Node) -> tuple[NodeHealth, bool, bool, bytes]:
        is_silent = max(node.get_last_response_time(), node.probed_at) < min_response_time
        return node.health, node is not task_node, is_silent, _hash_pair(node.api_url, affinity_key)

    return min(nodes, key=compute_rank, default=None)


@lru_cache(maxsize=16_384)
def _hash_pair(api_url: str, affinity_key: str) -> bytes:
    return hashlib.sha256(f"{api_url} {affinity_key}".encode()).digest()
