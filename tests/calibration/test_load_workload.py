"""The load benchmark's requests on a market with few distinct mixes."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.load import workload


def draw_requests(seller_count, request_count):
    seller_ids = [f"s{index}" for index in range(seller_count)]
    generator = workload.RequestGenerator(seller_ids, np.random.default_rng(0))
    slot = SimpleNamespace(task_id="task", used_request_keys=set())
    draw_sellers, remaining_draws = generator._draw_sellers, iter(range(100_000))

    def draw_sellers_or_fail(count):
        assert next(remaining_draws, None) is not None, "draw_request does not return"
        return draw_sellers(count)

    generator._draw_sellers = draw_sellers_or_fail
    return [generator.draw_request(slot) for _ in range(request_count)]


def test_six_sellers_give_a_task_its_distinct_requests():
    requests = draw_requests(6, workload.QUOTES_PER_TASK["narrow"])

    assert len(set(map(repr, requests))) == len(requests)


def test_exhausted_requests_raise_an_error():
    with pytest.raises(ValueError, match="seller_count=2"):
        draw_requests(2, workload.QUOTES_PER_TASK["narrow"])
