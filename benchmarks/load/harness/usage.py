"""What the hosts and nodes did in an interval, from their cumulative samples."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise

import numpy as np

from benchmarks.load.harness.records import HostSample, NodeSample


class CounterHistory:
    """The counters of several sources. One that falls was restarted, and counts from zero."""

    def __init__(self, samples: Mapping[str, Sequence[HostSample | NodeSample]]) -> None:
        self._times, self._totals = {}, {}
        for source, items in samples.items():
            self._times[source] = [sample.time for sample in items]
            self._totals[source] = {
                name: _accumulate([sample.counters.get(name, 0) for sample in items])
                for name in set().union(*(sample.counters for sample in items))
            }

    def get_increases(self, start_time: float, end_time: float) -> dict[str, Counter[str]]:
        """Return each source's increase of each counter, by linear interpolation."""
        return {
            source: Counter(
                {
                    name: float(np.diff(np.interp([start_time, end_time], times, totals))[0])
                    for name, totals in self._totals[source].items()
                }
            )
            for source, times in self._times.items()
        }

    def get_total_increase(self, start_time: float, end_time: float) -> Counter[str]:
        """Return each counter's increase, summed over the sources."""
        return sum(self.get_increases(start_time, end_time).values(), Counter())


def group_samples(samples: Iterable, attribute_name: str) -> dict[str, list]:
    """Return `samples` in the order of time, by the value of one attribute."""
    groups = defaultdict(list)
    for sample in sorted(samples, key=lambda sample: sample.time):
        groups[getattr(sample, attribute_name)].append(sample)
    return groups


def get_server_seconds(increases: Counter[str]) -> np.ndarray:
    """Return the CPU time of the nodes with the archiver, and that of the replicas."""
    node_seconds = increases["role.exchange"] + increases["role.archiver"]
    return np.array([node_seconds, increases["role.replica"]])


def _accumulate(values: Sequence[float]) -> np.ndarray:
    steps = [new - old if new >= old else new for old, new in pairwise(values)]
    return np.cumsum([0.0, *steps])
