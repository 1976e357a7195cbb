"""The kinds of process, disk and clock fault, and a seeded order for them."""

import itertools
import random
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal, NamedTuple

from testing.faults.crashing_node import STEP_METHODS

# `replica`, `node` and `seller` are one drawn process of that role.
Target = Literal["leader", "follower_0", "follower_1", "replica", "node", "all_nodes", "seller"]
Action = Literal[
    "kill", "pause", "old_disk", "empty_disk", "full_disk", "clock_ahead", "clock_behind", "crash"
]
DISK_LOSS_ACTIONS = ("old_disk", "empty_disk")
# These affect the whole machine, so they need one that runs nothing else.
HOST_ACTIONS = ("full_disk", "clock_ahead", "clock_behind")
# From the end of one fault to the start of the next that hits the same role.
REPLICA_GAP_SECONDS = 12.0
NODE_GAP_SECONDS = 5.0


class Step(NamedTuple):
    """`action` is in force on `target` from `start` to `end` seconds into its fault."""

    action: Action
    target: Target
    start: float
    end: float
    crash_step: str | None = None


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
FAULT_KINDS = REPLICA_FAULTS | NODE_AND_SELLER_FAULTS


def iterate_faults(kinds: Sequence[str], seed: int) -> Iterator[Fault]:
    """Yield each of `kinds` once in a random order, and repeat that without end."""
    generator = random.Random(seed)
    for cycle in itertools.count():
        for kind in generator.sample(kinds, len(kinds)):
            yield Fault(
                f"{kind}-{seed}-{cycle}", kind, FAULT_KINDS[kind], generator.getrandbits(32)
            )


def schedule_replica_faults(
    kinds: Sequence[str], cycle_count: int, seed: int
) -> list[tuple[float, Fault]]:
    """Return each of `kinds` `cycle_count` times, with its start in seconds."""
    faults = itertools.islice(iterate_faults(kinds, seed), cycle_count * len(kinds))
    return list(_assign_start_times(faults, REPLICA_GAP_SECONDS))


def schedule_all_faults(cycle_count: int, seed: int) -> list[tuple[float, Fault]]:
    """Return the replicas' faults, and concurrent ones of nodes and sellers until those end."""
    schedule = schedule_replica_faults(list(REPLICA_FAULTS), cycle_count, seed)
    end_seconds = max(start + fault.duration_seconds for start, fault in schedule)
    faults = iterate_faults(list(NODE_AND_SELLER_FAULTS), seed)
    concurrent = _assign_start_times(faults, NODE_GAP_SECONDS)
    return [*schedule, *itertools.takewhile(lambda item: item[0] <= end_seconds, concurrent)]


def _assign_start_times(
    faults: Iterable[Fault], gap_seconds: float
) -> Iterator[tuple[float, Fault]]:
    start_seconds = 0.0
    for fault in faults:
        yield start_seconds, fault
        start_seconds += fault.duration_seconds + gap_seconds
