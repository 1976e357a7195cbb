"""The kinds of fault, and a seeded order for them."""

import itertools
import random
from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

from testing.faults.crashing_node import STEP_METHODS

# `replica`, `node` and `seller` are one drawn process of that role. Site N has replica N and every
# third node.
Target = Literal[
    "leader", "follower_0", "follower_1", "replica", "all_replicas", "node", "all_nodes", "seller",
    "client", "site_0", "site_1", "site_2", "all_hosts",
]  # fmt: skip
Action = Literal[
    "kill", "pause", "old_disk", "empty_disk", "full_disk", "clock_ahead", "clock_behind", "crash",
    "partition", "drop_outgoing", "drop_incoming", "delay", "lose_packets", "drop_connections",
    "silent_connections", "large_task", "kill_objects", "pause_objects", "damage_objects",
]  # fmt: skip
DISK_LOSS_ACTIONS = ("old_disk", "empty_disk")
# These affect the whole machine, so they need one that runs nothing else.
HOST_ACTIONS = ("full_disk", "clock_ahead", "clock_behind")
# From the end of one fault to the start of the next. At 80% load, a backlog drains slowly, and a
# restarted node needs time to fill its caches.
GAP_SECONDS = 10.0
NODE_LOSS_GAP_SECONDS = 30.0
OUTAGE_GAP_SECONDS = 75.0
CONCURRENT_GAP_SECONDS = 5.0


class Step(NamedTuple):
    """`action` is in force on `target` from `start` to `end` seconds into its fault.

    A network action applies to the traffic between `target` and `peer`.
    """

    action: Action
    target: Target
    start: float
    end: float
    crash_step: str | None = None
    peer: Target = "all_hosts"
    delay_seconds: float = 0.0


class Fault(NamedTuple):
    """One instance of a kind. `draw` selects among the processes of a role."""

    fault_id: str
    kind: str
    steps: Sequence[Step]
    draw: int

    @property
    def duration_seconds(self) -> float:
        """The time from the start of the fault to the end of its last step."""
        return max(step.end for step in self.steps)


REPLICA_FAULTS: dict[str, list[Step]] = {
    "kill_leader": [Step("kill", "leader", 0, 7)],
    "pause_leader": [Step("pause", "leader", 0, 7)],
    "kill_follower": [Step("kill", "follower_0", 0, 3)],
    "pause_follower": [Step("pause", "follower_1", 0, 3)],
    "no_majority_paused": [Step("pause", "follower_0", 0, 4), Step("pause", "follower_1", 0, 4)],
    "no_majority_killed": [Step("kill", "leader", 0, 3), Step("kill", "follower_0", 0, 3)],
    "old_disk": [Step("old_disk", "replica", 0, 3)],
    "empty_disk": [Step("empty_disk", "replica", 0, 3)],
    "full_disk": [Step("full_disk", "replica", 0, 20)],
    "clock_ahead_replica": [Step("clock_ahead", "leader", 0, 4)],
    "clock_behind_replica": [Step("clock_behind", "leader", 0, 4)],
    # The server schedules by its wall clock, and must still abort the transactions of dead nodes.
    "clock_step_then_dead_nodes": [
        Step("clock_ahead", "leader", 0, 4),
        Step("kill", "all_nodes", 12, 13),
    ],
    # Whatever the leader acknowledges alone is lost with its disk. The exchange nodes restart
    # too, so that none remembers those writes.
    "leader_alone_then_empty_disk": [
        Step("kill", "follower_0", 0, 4),
        Step("kill", "follower_1", 0, 4),
        Step("empty_disk", "leader", 2, 4),
        Step("kill", "all_nodes", 2, 4),
    ],
    # The two followers lack the latest writes, and could elect each other in the leader's absence.
    "old_disk_outvotes_leader": [
        Step("kill", "follower_0", 0, 5),
        Step("old_disk", "follower_1", 4, 5),
        Step("kill", "leader", 4, 18),
        Step("kill", "all_nodes", 4, 5),
    ],
}
# Only the object server of a replica. `REPLICA_FAULTS` affect it together with the database.
OBJECT_FAULTS: dict[str, list[Step]] = {
    "kill_object_server": [Step("kill_objects", "replica", 0, 1)],
    "kill_all_object_servers": [Step("kill_objects", "all_replicas", 0, 1)],
    "pause_object_server": [Step("pause_objects", "replica", 0, 6)],
    "damaged_objects": [Step("damage_objects", "replica", 0, 3)],
}
NODE_AND_SELLER_FAULTS: dict[str, list[Step]] = {
    "kill_node": [Step("kill", "node", 0, 2)],
    "pause_node": [Step("pause", "node", 0, 8)],
    "empty_disk_node": [Step("empty_disk", "node", 0, 1)],
    "clock_ahead_node": [Step("clock_ahead", "node", 0, 3)],
    "clock_behind_node": [Step("clock_behind", "node", 0, 3)],
    "full_disk_node": [Step("full_disk", "node", 0, 6)],
    "kill_seller": [Step("kill", "seller", 0, 2)],
    "pause_seller": [Step("pause", "seller", 0, 6)],
    "old_disk_seller": [Step("old_disk", "seller", 0, 1)],
    "full_disk_seller": [Step("full_disk", "seller", 0, 6)],
    "clock_ahead_seller": [Step("clock_ahead", "seller", 0, 3)],
    "clock_behind_seller": [Step("clock_behind", "seller", 0, 3)],
    **{f"crash_after_{step}": [Step("crash", "node", 0, 2, step)] for step in STEP_METHODS},
}
# These need each role on a machine, or in a network namespace, of its own.
MULTI_HOST_FAULTS: dict[str, list[Step]] = {
    "isolated_leader": [Step("partition", "leader", 0, 10)],
    "leader_cannot_send": [Step("drop_outgoing", "leader", 0, 10)],
    "leader_cannot_receive": [Step("drop_incoming", "leader", 0, 10)],
    "leader_cut_from_nodes": [Step("partition", "leader", 0, 20, peer="all_nodes")],
    "long_pause_leader": [Step("pause", "leader", 0, 25)],
    "slow_leader": [Step("delay", "leader", 0, 20, delay_seconds=0.3)],
    "packet_loss_leader": [Step("lose_packets", "leader", 0, 15)],
    "isolated_follower": [Step("partition", "follower_0", 0, 10)],
    "no_majority_long": [Step("partition", x, 0, 25) for x in ("follower_0", "follower_1")],
    "isolated_node": [Step("partition", "node", 0, 15)],
    "node_cannot_send": [Step("drop_outgoing", "node", 0, 10)],
    "slow_node_400ms": [Step("delay", "node", 0, 20, delay_seconds=0.4)],
    "slow_node_800ms": [Step("delay", "node", 0, 20, delay_seconds=0.8)],
    "packet_loss_node": [Step("lose_packets", "node", 0, 15)],
    "dropped_connections": [Step("drop_connections", "client", 0, 15, peer="all_nodes")],
    "silent_connections": [Step("silent_connections", "client", 0, 15, peer="node")],
    "large_task": [Step("large_task", "client", 0, 20)],
    # Bridge partitions: a third party still reaches both sides.
    "leader_cut_from_follower": [Step("partition", "leader", 0, 15, peer="follower_0")],
    "node_cut_from_leader": [Step("partition", "node", 0, 15, peer="leader")],
    "node_cut_from_replicas": [Step("partition", "node", 0, 15, peer="all_replicas")],
    "node_cut_from_nodes": [Step("partition", "node", 0, 30, peer="all_nodes")],
    "node_cut_from_client": [Step("partition", "node", 0, 10, peer="client")],
    # Overlapping faults.
    "bridge_then_dead_leader": [
        Step("partition", "leader", 0, 45, peer="follower_0"),
        Step("partition", "leader", 45, 60),
        Step("kill", "leader", 45.5, 60),
    ],
    "kill_leader_and_node": [Step("kill", "leader", 0, 7), Step("kill", "node", 0, 2)],
    "slow_node_and_paused_leader": [
        Step("delay", "node", 0, 15, delay_seconds=0.4),
        Step("pause", "leader", 5, 12),
    ],
    "isolated_node_and_empty_disk": [
        Step("partition", "node", 0, 12),
        Step("empty_disk", "follower_0", 2, 4),
    ],
}
SITE_FAULTS: dict[str, list[Step]] = {
    f"lost_{site}": [Step("partition", site, 0, 15)] for site in ("site_0", "site_1", "site_2")
}
SINGLE_SITE_FAULTS = REPLICA_FAULTS | OBJECT_FAULTS | NODE_AND_SELLER_FAULTS | MULTI_HOST_FAULTS
# Only a full run can cut off one seller, because the sellers of other runs share hosts.
SELLER_PARTITIONS = {"isolated_seller": [Step("partition", "seller", 0, 12)]}
FAULT_KINDS = SINGLE_SITE_FAULTS | SITE_FAULTS | SELLER_PARTITIONS
# These leave no majority, no object server, or no exchange node.
OUTAGE_KINDS = (
    *("no_majority_paused", "no_majority_killed", "no_majority_long"),
    "kill_all_object_servers",
    *("clock_step_then_dead_nodes", "leader_alone_then_empty_disk", "old_disk_outvotes_leader"),
)


def iterate_faults(kinds: Sequence[str], seed: int) -> Iterator[Fault]:
    """Yield each of `kinds` once in a random order, and repeat that without end."""
    generator = random.Random(seed)
    for cycle in itertools.count():
        for kind in generator.sample(kinds, len(kinds)):
            yield Fault(
                f"{kind}-{seed}-{cycle}", kind, FAULT_KINDS[kind], generator.getrandbits(32)
            )


def get_gap_seconds(kind: str) -> float:
    """Return the time that the market gets to recover from a fault of `kind`."""
    if kind in OUTAGE_KINDS or kind in SITE_FAULTS:
        return OUTAGE_GAP_SECONDS
    restart_actions = ("kill", "crash", "empty_disk")
    is_node_lost = any(
        x.target == "node" and x.action in restart_actions for x in FAULT_KINDS[kind]
    )
    return NODE_LOSS_GAP_SECONDS if is_node_lost else GAP_SECONDS


def schedule_faults(
    kinds: Sequence[str], cycle_count: int, seed: int, gap_seconds: float | None = None
) -> list[tuple[float, Fault]]:
    """Return each of `kinds` `cycle_count` times, one at a time, with its start in seconds."""
    schedule, start_seconds = [], 0.0
    for fault in itertools.islice(iterate_faults(kinds, seed), cycle_count * len(kinds)):
        schedule.append((start_seconds, fault))
        start_seconds += fault.duration_seconds + (gap_seconds or get_gap_seconds(fault.kind))
    return schedule


def schedule_overlapping_faults(
    kinds: Sequence[str], cycle_count: int, seed: int
) -> list[tuple[float, Fault]]:
    """Return `kinds` with short gaps, and concurrent faults of nodes and sellers until they end."""
    schedule = schedule_faults(kinds, cycle_count, seed, GAP_SECONDS)
    end_seconds = max(start + fault.duration_seconds for start, fault in schedule)
    concurrent = schedule_faults(
        list(NODE_AND_SELLER_FAULTS), len(schedule), seed, CONCURRENT_GAP_SECONDS
    )
    return [*schedule, *(item for item in concurrent if item[0] <= end_seconds)]
