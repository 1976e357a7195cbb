"""The moves that gateways plan independently of each other."""

import random

import pytest

from lattice_exchange.exchange.gateway import balancing


@pytest.mark.parametrize(
    "initial_counts",
    [[111] * 36 + [0], [160] * 25 + [0] * 12, [4_000] + [0] * 36, [400, 0], [250, 0, 30, 200]],
)
def test_sellers_spread_evenly_and_few_move_twice(initial_counts, monkeypatch):
    monkeypatch.setattr(balancing, "random", random.Random(0))
    counts = {str(index): count for index, count in enumerate(initial_counts)}
    mean_count, move_count = sum(initial_counts) / len(counts), 0

    for _ in range(8):
        moves = [(url, x) for url in counts for x in balancing.plan_moves(url, counts)]
        move_count += len(moves)
        for source, destination in moves:
            counts[source] -= 1
            counts[destination] += 1

    assert all(abs(count - mean_count) <= max(8, 0.1 * mean_count) for count in counts.values())
    assert move_count <= 1.2 * sum(max(count - mean_count, 0) for count in initial_counts)


def test_no_seller_moves_for_a_small_difference():
    assert balancing.plan_moves("a", {"a": 109, "b": 100, "c": 91}) == []
    assert balancing.plan_moves("a", {"a": 12, "b": 0}) == []
