"""A parallel map for closures over data that is too large to pickle for each call."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_job: tuple[Callable[[Any], Any], Sequence[Any]]


def map_in_parallel(function: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    """Apply `function` to `items` in forked processes, one for each CPU of this process."""
    global _job
    _job = function, items
    process_count = min(len(os.sched_getaffinity(0)), len(items))
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        return pool.map(_run_item, range(len(items)), chunksize=1 + len(items) // 500)


def _run_item(index: int) -> Any:
    function, items = _job
    return function(items[index])
