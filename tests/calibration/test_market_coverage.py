"""The coverage within one market, whose quotes have correlated errors."""

import pytest

from calibration.corpus.tasks import list_tasks
from calibration.corpus.truth import TrueScores
from calibration.simulate import MarketSimulation
from testing.in_process_market import InProcessMarket, measure_interval_miss


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a market's errors are correlated")
def test_accuracy_intervals_cover_85_percent_of_a_corpus_market(tmp_path):
    simulation = MarketSimulation(tmp_path, tmp_path, "modes-lean0")
    corpus, true_scores, misses = simulation.market, TrueScores(), []
    market = InProcessMarket(corpus.reference.load_rows())
    market.add_sellers(**{key: table.load_rows() for key, table in corpus.sellers.items()})
    for task in list_tasks(corpus):
        if task.baseline.model.kind == "logistic_regression" and task.buyer_share is None:
            valuator = market.create_valuator(simulation.build_task_data(task.baseline))
            for mix in task.mixes:
                true_gain = true_scores.get_gain(corpus, task, mix, "accuracy")
                interval = market.request_quote(valuator, mix).gain_interval
                misses.append(measure_interval_miss(interval, true_gain))

    assert misses.count(0) >= 0.85 * len(misses)
