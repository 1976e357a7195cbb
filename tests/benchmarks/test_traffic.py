"""The plan of a benchmark run."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.load.harness.traffic import RequestGenerator, plan_sessions
from benchmarks.load.harness.workloads import WORKLOADS

SELLER_IDS = [f"s{index:04d}" for index in range(400)]


def draw_requests(seller_count, request_count):
    random = np.random.default_rng(0)
    generator = RequestGenerator(WORKLOADS["wide"], SELLER_IDS[:seller_count], random)
    return generator.draw_requests(request_count)


def test_six_sellers_give_a_task_its_distinct_requests():
    assert len(set(draw_requests(6, 83))) == 83


def test_exhausted_requests_raise_an_error():
    with pytest.raises(ValueError, match="seller_count=2"):
        draw_requests(2, 83)


def test_plan_has_the_rates_and_the_shares_of_its_workload():
    workload = WORKLOADS["diagnosis"]

    plans = plan_sessions(workload, SELLER_IDS, 60, [(3_600, 100), (7_200, 200)], run_index=0)

    assert Counter(plan.start_seconds < 100 for plan in plans) == {True: 100, False: 400}
    assert sum(plan.has_purchase for plan in plans) == 50
    assert Counter(plan.buyer_index for plan in plans).most_common(1)[0][0] == 0
    counts = Counter(request.kind for plan in plans for _, request in plan.quotes)
    shares = {kind: count / 2_500 for kind, count in counts.items()}
    assert shares == pytest.approx(workload.quote_shares, abs=0.03)


def test_runs_repeat_for_another_commit_but_share_no_series_with_each_other():
    workload = replace(WORKLOADS["wide"], quote_count=3)

    first, repeat, second = (
        plan_sessions(workload, SELLER_IDS, 5, [(3_600, 90)], run_index) for run_index in (0, 0, 1)
    )

    assert first == repeat
    assert {x.series_index for x in first}.isdisjoint(x.series_index for x in second)
    assert len({(plan.buyer_index, plan.series_index) for plan in first}) < len(first)
