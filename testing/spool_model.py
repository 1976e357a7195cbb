"""A model of one spooled row through any number of rounds of three, with a crash between any steps.

It allows every pair of starters, and lets each partner quarantine its files, intact or not. The row
starts in two spools, one disk loses it, and no primary replicates it.
"""

import itertools
from typing import NamedTuple

from testing.recovery_model import INDEXES, replace_item


class Replica(NamedTuple):
    """Where the row is. A crash ends `steps`, and only `spool` and `retained` survive it."""

    locations: frozenset = frozenset()
    steps: tuple = ()


def apply_step(locations, step):
    match step:
        case "retain" if "outgoing" in locations:
            return locations | {"retained"}
        case "quarantine":
            return locations - {"spool"}
        case "import" if locations & {"incoming", "outgoing"}:
            return locations | {"spool"}
        case "delete":
            return locations & {"spool"}
    return locations


def list_successors(replicas, retains_rows):
    for index, (locations, steps) in enumerate(replicas):
        if steps:
            yield replace_item(replicas, index, Replica(apply_step(locations, steps[0]), steps[1:]))
    durable = [replica.locations & {"spool", "retained"} for replica in replicas]
    stopped = tuple(Replica(item | {"outgoing"} if item else item) for item in durable)
    quarantine_steps = ("retain", "quarantine") if retains_rows else ("quarantine",)
    for starter_indexes in itertools.permutations(INDEXES, 2):
        for partner_steps in ((), quarantine_steps):
            result = stopped
            for index, steps in zip(starter_indexes, ((), partner_steps), strict=True):
                is_sent = any(durable[other] for other in INDEXES if other != index)
                locations = stopped[index].locations | ({"incoming"} if is_sent else set())
                starter = Replica(locations, (*steps, "import", "delete", "start"))
                result = replace_item(result, index, starter)
            yield result


def find_violations(*, retains_rows):
    """Visit every state. Return the broken invariants among `durability` and `starter_has_row`."""
    pending, visited = [(Replica(frozenset({"spool"})), Replica(), Replica())], set()
    violations = set()
    while pending:
        if (replicas := pending.pop()) in visited:
            continue
        visited.add(replicas)
        if not any(item.locations & {"spool", "retained"} for item in replicas):
            violations.add("durability")
        if any(item.steps == ("start",) and "spool" not in item.locations for item in replicas):
            violations.add("starter_has_row")
        pending += list_successors(replicas, retains_rows)
    return violations
