"""A bounded model of the supervisors' protocol, which calls the product's `plan_recovery`.

    python -m testing.recovery_model --elections 2 --reconfigurations 3
    python -m testing.recovery_model --elections 30 --reconfigurations 60 --faults 9 --walks 9999

No step has to happen, which covers pauses and partitions. It also covers a crash between any two
steps: the replica does nothing until a round, a rejoin or a disk fault discards its `Process`.
Configurations and log entries spread separately and one replica at a time, and a deposed primary
continues until it learns of a later term. Elections and initial copies are atomic.
One write is tracked, and one disk at a time is old, empty or damaged. See also `spool_model`.
"""

import argparse
import functools
import itertools
import random
from collections import deque
from typing import NamedTuple

from lattice_exchange.store.replication.messages import DiskReport, Position, ReplicationError
from lattice_exchange.store.replication.planning import plan_recovery

INDEXES = (0, 1, 2)
STOPPED, SECONDARY, PRIMARY = range(3)


class Bounds(NamedTuple):
    """Limits beyond the initial state. The two flags remove a safeguard, to test the model."""

    election_count: int
    reconfiguration_count: int
    fault_count: int = 1
    stores_fence: bool = True
    awaits_catch_up: bool = True


class SetConfig(NamedTuple):
    term: int = 0
    version: int = 0
    voters: tuple = ()
    excluded_index: int | None = None


class Disk(NamedTuple):
    """Each entry of `log` is `(term, is_tracked_write)`."""

    log: tuple = ()
    config: SetConfig = SetConfig()
    vote_term: int = 0
    revoked_version: int = -1
    is_damaged: bool = False


class Process(NamedTuple):
    """What a crash erases. `actions` remain before the start. Clients wait for `required_entry`."""

    role: int = STOPPED
    term: int = 0
    actions: tuple = ()
    required_entry: tuple = ()


class State(NamedTuple):
    disks: tuple
    processes: tuple
    remaining: Bounds
    elected_term: int = 1
    is_acknowledged: bool = False
    snapshot: tuple | None = None
    bad_index: int | None = None
    violation: str | None = None


def get_last_entry(disk):
    return disk.log[-1] if disk.log else ()


def has_write(disk):
    return any(is_tracked_write for _, is_tracked_write in disk.log)


def replace_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


def update_disk(state, index, **fields):
    disk = state.disks[index]._replace(**fields)
    return state._replace(disks=replace_item(state.disks, index, disk))


def set_process(state, index, process):
    return state._replace(processes=replace_item(state.processes, index, process))


def update_process(state, index, **fields):
    return set_process(state, index, state.processes[index]._replace(**fields))


def spend_bound(state, name):
    count = getattr(state.remaining, name) - 1
    return state._replace(remaining=state.remaining._replace(**{name: count}))


def publish_readiness(state, index):
    if get_last_entry(state.disks[index]) >= state.processes[index].required_entry:
        return update_process(state, index, required_entry=())
    return state


def list_peer_steps(state, index, peer_index):
    """Yield what the running replica `index` can do with the running replica `peer_index`."""
    disk, peer_disk = state.disks[index], state.disks[peer_index]
    process, peer = state.processes[index], state.processes[peer_index]
    if peer.term > process.term:
        state = update_process(state, index, term=peer.term, role=SECONDARY)
        yield f"{index} learns the term of {peer_index}", state
    if state.processes[index].role == PRIMARY:
        return
    if peer_disk.config[:2] > disk.config[:2]:
        label = f"{index} adopts the configuration of {peer_index}"
        yield label, update_disk(state, index, config=peer_disk.config)
    if get_last_entry(peer_disk) > get_last_entry(disk):
        log = peer_disk.log[: len(disk.log) + 1] if disk.log else peer_disk.log
        copied = update_disk(state, index, log=log if set(disk.log) < set(log) else disk.log[:-1])
        yield f"{index} follows the log of {peer_index}", publish_readiness(copied, index)
    elif (
        state.remaining.election_count
        and disk.log
        and {index, peer_index} <= set(disk.config.voters)
        and disk.config[:2] >= peer_disk.config[:2]
    ):
        yield f"{peer_index} elects {index}", elect_primary(state, index, peer_index)


def elect_primary(state, index, voter_index):
    disk, term = state.disks[index], state.processes[index].term + 1
    if state.is_acknowledged and not has_write(disk):
        return state._replace(violation="durability")
    if term <= state.elected_term and state.remaining.stores_fence:
        return state._replace(violation="unique_term")
    state = spend_bound(state, "election_count")._replace(elected_term=term)
    log, config = (*disk.log, (term, False)), disk.config._replace(term=term)
    state = update_disk(state, index, log=log, config=config, vote_term=term)
    state = update_disk(state, voter_index, vote_term=term)
    state = update_process(state, voter_index, role=SECONDARY, term=term)
    return set_process(state, index, Process(PRIMARY, term))


def list_primary_steps(state, index):
    disk, term = state.disks[index], state.processes[index].term
    config = disk.config
    if not state.is_acknowledged and not any(map(has_write, state.disks)):
        yield f"{index} writes", update_disk(state, index, log=(*disk.log, (term, True)))
    current_indexes = {
        other
        for other in INDEXES
        if state.processes[other].term == term and state.disks[other].log == disk.log
    }
    if len(current_indexes.intersection(config.voters)) < 2:
        return
    if has_write(disk):
        yield f"{index} acknowledges", state._replace(is_acknowledged=True)
    if sum(state.disks[other].config == config for other in config.voters) < 2:
        return
    if (other := config.excluded_index) is not None:
        process = Process(actions=("quarantine", "start"), required_entry=disk.log[-1])
        yield f"{other} may rejoin", set_process(state, other, process)
    if state.remaining.reconfiguration_count:
        state = spend_bound(state, "reconfiguration_count")
        for label, fields in list_config_changes(config, index, current_indexes):
            changed = config._replace(version=config.version + 1, **fields)
            yield label, update_disk(state, index, config=changed)


def list_config_changes(config, primary_index, current_indexes):
    for index in set(INDEXES) - {primary_index}:
        if config.voters == INDEXES:
            voters = tuple(other for other in INDEXES if other != index)
            yield f"{index} loses its vote", {"voters": voters}
        elif index not in config.voters and config.excluded_index is None:
            yield f"{index} is tagged", {"excluded_index": index}
            if index in current_indexes:
                yield f"{index} regains its vote", {"voters": INDEXES}
        elif index == config.excluded_index and index in current_indexes:
            yield f"{index} loses its tag", {"excluded_index": None}


def build_report(disk, detects_damage, failed_partner_index):
    config = disk.config
    has_tag = disk.log and config.version > disk.revoked_version
    return DiskReport(
        position=Position(*disk.log[-1], 0) if disk.log else None,
        config_version=config.version,
        excluded_index=config.excluded_index if has_tag else None,
        config_term=max([config.term, *get_last_entry(disk)[:1]]),
        vote_term=disk.vote_term,
        is_damaged=disk.is_damaged and detects_damage,
        has_read_error=disk.is_damaged and detects_damage,
        failed_partner_index=failed_partner_index,
    )


@functools.lru_cache(2**16)
def list_plans(disks):
    """Return each `(participants, plan, detects_damage)` that the product's planner allows."""
    plans = {}
    for participants, detects_damage, failed_index in itertools.product(
        [*itertools.combinations(INDEXES, 2), INDEXES],
        {False, any(disk.is_damaged for disk in disks)},
        INDEXES,
    ):
        reports = {
            index: build_report(disks[index], detects_damage, failed_index)
            for index in participants
        }
        try:
            plans[participants, plan_recovery(reports), detects_damage] = None
        except ReplicationError:
            continue
    return list(plans)


def list_round_steps(state):
    """Yield rounds up to `CommitPlan`. A starter that misses that request is one that crashes."""
    for participants, plan, detects_damage in list_plans(state.disks):
        result = state
        for index in participants:
            result = set_process(result, index, Process())
        stopped = result
        for index in participants:
            config = state.disks[index].config
            if not plan.keeps_exclusion and state.disks[index].log:
                if config.excluded_index is None:
                    continue
                label = f"{index} revokes its tag in a round that fails"
                yield label, update_disk(stopped, index, revoked_version=config.version)
                result = update_disk(result, index, revoked_version=config.version)
        for index in plan.starter_indexes:
            result = set_process(result, index, build_starter(state, index, plan, detects_damage))
        label = f"a round of {participants} starts {plan.starter_indexes}"
        yield label, spend_bound(result, "reconfiguration_count")


def build_starter(state, index, plan, detects_damage):
    fence, voters = plan.fence, tuple(sorted(plan.starter_indexes))
    (third_index,) = set(INDEXES) - set(voters)
    excluded_index = third_index if plan.keeps_exclusion else None
    config = SetConfig(fence.config_term, fence.config_version, voters, excluded_index)
    actions = ["quarantine"] if detects_damage and index != plan.starter_indexes[0] else []
    if state.remaining.stores_fence:
        actions += [("vote_term", fence.vote_term), ("config", config)]
    required_entry = (plan.source_position.term, plan.source_position.seconds)
    return Process(actions=(*actions, "start"), required_entry=required_entry)


def run_next_action(state, index):
    action, *actions = state.processes[index].actions
    state, disk = update_process(state, index, actions=tuple(actions)), state.disks[index]
    if action == "quarantine":
        if not disk.is_damaged:
            return run_next_action(state, index)
        empty_disk = Disk(revoked_version=disk.revoked_version)
        return f"{index} quarantines its files", update_disk(state, index, **empty_disk._asdict())
    if action == "start":
        term = max([disk.vote_term, *get_last_entry(disk)[:1]])
        started = update_process(state, index, role=SECONDARY, term=term)
        return f"{index} starts", publish_readiness(started, index)
    name, value = action
    return f"{index} stores its {name}", update_disk(state, index, **{name: value})


def list_disk_fault_steps(state, index):
    disk, process = state.disks[index], state.processes[index]
    if state.bad_index is not None:
        is_voting = process.role and not process.required_entry and index in disk.config.voters
        is_current = disk.config[:2] == max(other.config[:2] for other in state.disks)
        if index == state.bad_index and is_voting and is_current and not disk.is_damaged:
            yield f"{index} votes again", state._replace(bad_index=None)
        return
    if state.snapshot is None:
        yield f"{index} is copied", state._replace(snapshot=(index, disk))
    disks = {"emptied": Disk(), "damaged": disk._replace(is_damaged=True)}
    if state.snapshot is not None:
        disks = {"restored": state.snapshot[1]} if state.snapshot[0] == index else {}
    faulted = spend_bound(state, "fault_count")._replace(snapshot=None, bad_index=index)
    faulted = set_process(faulted, index, Process())
    for name, bad_disk in disks.items():
        yield f"{index} is {name}", update_disk(faulted, index, **bad_disk._asdict())


def list_steps(state, faulty_indexes):
    running_indexes = [index for index in INDEXES if state.processes[index].role != STOPPED]
    for index, peer_index in itertools.permutations(running_indexes, 2):
        yield from list_peer_steps(state, index, peer_index)
    for index, process in enumerate(state.processes):
        if process.role == PRIMARY:
            yield from list_primary_steps(state, index)
        if process.actions:
            yield run_next_action(state, index)
    if state.remaining.reconfiguration_count:
        yield from list_round_steps(state)
    for index in faulty_indexes if state.remaining.fault_count else ():
        yield from list_disk_fault_steps(state, index)


def find_violation(state):
    """Return the broken invariant. `read_quorum`: one of any two ready replicas has the write."""
    stale_count = sum(
        process.role != STOPPED
        and not (process.required_entry and state.remaining.awaits_catch_up)
        and bool(disk.log)
        and not has_write(disk)
        for disk, process in zip(state.disks, state.processes, strict=True)
    )
    return state.violation or ("read_quorum" if state.is_acknowledged and stale_count > 1 else None)


def list_initial_states(bounds):
    """Return a healthy set, and one that has excluded the partitioned replica 2 a second time."""
    disk = Disk(((1, False),), SetConfig(1, 5, INDEXES), vote_term=1)
    old_disk, new_disk = (disk._replace(config=SetConfig(1, n, (0, 1), 2)) for n in (3, 7))
    states = []
    for primary_index in (0, 1):
        processes = replace_item((Process(SECONDARY, 1),) * 3, primary_index, Process(PRIMARY, 1))
        excluded = State((new_disk, new_disk, disk), processes, bounds)
        states += [excluded, excluded._replace(snapshot=(1, old_disk))]
        states.append(State((disk,) * 3, processes, bounds))
    return states


def search_states(initial_states):
    """Visit every state with disk faults on replica 1, until one breaks an invariant.

    Returns:
        The number of states, and the steps to the violation followed by its name, if any.
    """
    parents = dict.fromkeys(initial_states)
    queue = deque(parents)
    while queue:
        state = queue.popleft()
        if violation := find_violation(state):
            trace = [violation]
            while parents[state]:
                label, state = parents[state]
                trace.append(label)
            return len(parents), trace[::-1]
        for label, successor in list_steps(state, faulty_indexes=(1,)):
            if successor not in parents:
                parents[successor] = (label, state)
                queue.append(successor)
    return len(parents), []


def sample_walks(bounds, walk_count, seed, step_count=300):
    """Like `search_states`, on random paths with disk faults on any replica."""
    generator, state_count = random.Random(seed), 0
    disruptions = ("rejoin", "round", "copied", "emptied", "damaged", "restored", "writes")
    for _ in range(walk_count):
        state, trace = generator.choice(list_initial_states(bounds)), []
        # With equal weights, a set would seldom last long enough to change its configuration.
        weights = {word: generator.choice((0.02, 0.1, 0.5)) for word in (*disruptions, "elects")}
        for _ in range(step_count):
            if not (steps := [step for step in list_steps(state, INDEXES) if step[1] != state]):
                break
            step_weights = [
                min(weights.get(word, 1.0) for word in label.split()) for label, _ in steps
            ]
            ((label, state),) = generator.choices(steps, step_weights)
            trace.append(label)
            state_count += 1
            if violation := find_violation(state):
                return state_count, [*trace, violation]
    return state_count, []


def run_command():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"elections": 1, "reconfigurations": 2, "faults": 1, "walks": 0, "seed": 0}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    bounds = Bounds(options.elections, options.reconfigurations, options.faults)
    if options.walks:
        state_count, trace = sample_walks(bounds, options.walks, options.seed)
    else:
        state_count, trace = search_states(list_initial_states(bounds))
    print(f"{bounds}, {state_count=}: {'; '.join(trace) or 'no violation'}")
    raise SystemExit(bool(trace))


if __name__ == "__main__":
    run_command()
