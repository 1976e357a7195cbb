"""A parallel map for closures over data that is too large to pickle for each call."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_job: tuple[Callable[[Any], Any], Sequence[Any]]
_cpu_count = int(os.environ.get("PYTHON_CPU_COUNT", len(os.sched_getaffinity(0))))


def map_in_parallel(function: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    """Apply `function` to `items` in forked processes. Nested calls divide the CPUs.

    The environment variable `PYTHON_CPU_COUNT` overrides the number of CPUs.
    """
    global _job
    _job, process_count = (function, items), min(_cpu_count, len(items))
    context, share = multiprocessing.get_context("fork"), -(-_cpu_count // process_count)
    with ProcessPoolExecutor(process_count, context, _set_cpu_count, (share,)) as executor:
        return list(executor.map(_run_item, range(len(items)), chunksize=1 + len(items) // 500))


def _set_cpu_count(cpu_count: int) -> None:
    global _cpu_count
    _cpu_count = cpu_count


def _run_item(index: int) -> Any:
    function, items = _job
    return function(items[index])
