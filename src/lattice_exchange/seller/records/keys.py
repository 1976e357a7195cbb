"""Joins and groups arrays of 64-bit hashes."""

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import BoolArray, IntArray

Keys = NDArray[np.uint64]
_FILTER_MASK = 2**18 - 1


def find_members(queries: Keys, keys: Keys) -> BoolArray:
    """Return which of `queries` are in `keys`. It is faster than `np.isin` if either is short."""
    return find_first_indices(queries, keys) >= 0


def find_first_occurrences(keys: Keys) -> IntArray:
    """Return the index of the first entry that equals each of `keys`."""
    sorted_keys = np.sort(keys)
    indices = np.flatnonzero(find_members(keys, sorted_keys[1:][np.diff(sorted_keys) == 0]))
    first_indices = np.arange(len(keys))
    first_indices[indices] = indices[find_first_indices(keys[indices], keys[indices])]
    return first_indices


def find_first_indices(queries: Keys, keys: Keys) -> IntArray:
    """Return the first index in `keys` of each of `queries`, or -1."""
    candidates = _filter_keys(queries, keys)
    distinct_keys, first_indices = np.unique(keys[candidates], return_index=True)
    indices = np.full(len(queries), -1)
    if len(distinct_keys):
        order = np.argsort(queries)  # Searching in order avoids a cache miss for each step.
        positions = np.searchsorted(distinct_keys, queries[order]) % len(distinct_keys)
        is_found = distinct_keys[positions] == queries[order]
        indices[order[is_found]] = candidates[first_indices[positions[is_found]]]
    return indices


def _filter_keys(queries: Keys, keys: Keys) -> IntArray:
    """Return the indices of the keys with a query's low bits, so that a small file sorts few."""
    is_queried = np.zeros(_FILTER_MASK + 1, bool)
    is_queried[queries & _FILTER_MASK] = True
    return np.flatnonzero(is_queried[keys & _FILTER_MASK])


def look_up(queries: Keys, keys: Keys, values: Keys, defaults: Keys) -> Keys:
    """Return the entry of `values` at the first equal key of each query, or that of `defaults`."""
    indices, results = find_first_indices(queries, keys), defaults.copy()
    results[indices >= 0] = values[indices[indices >= 0]]
    return results


def combine_keys(*columns: Keys) -> Keys:
    """Return one key for each tuple of hashes."""
    combined = np.zeros(len(columns[0]), np.uint64)
    for index, column in enumerate(columns):
        combined += column * np.uint64(2 * index + 1)
    return combined


def rank_within_groups(keys: Keys) -> IntArray:
    """Return, for each entry, the number of earlier entries with the same key."""
    order = np.argsort(keys, kind="stable")
    sorted_keys = keys[order]
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(keys)) - np.searchsorted(sorted_keys, sorted_keys)
    return ranks
