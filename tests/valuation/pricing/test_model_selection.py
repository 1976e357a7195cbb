"""A delivery without a margin over the free models is the free alternative."""

import pytest

from lattice_exchange.exchange.settlement import model_selection
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket

draw_records = GaussianClasses(class_count=6, separation=0.25).draw_records
TASK = TaskData(*draw_records(120, 2), *draw_records(1_500, 3), ModelSpec())


@pytest.mark.parametrize(
    ("margin", "expected_source"),
    [(-0.1, "free_alternative"), (0.1, "free_alternative"), (0.2, "surrogate")],
)
def test_sellers_are_paid_only_for_a_margin_over_the_best_free_model(
    monkeypatch, margin, expected_source
):
    market = InProcessMarket(draw_records(120, 1)).add_sellers(s=draw_records(2_000, 4))
    valuator, build_model = market.create_valuator(TASK), model_selection.build_delivered_model
    session = valuator.session
    free_gain = max(session.fusion.fuse_sources([]).gain, session.task.free_gain)

    def build_model_with_margin(*arguments, **checks):
        model = build_model(*arguments, **checks)
        return model._replace(gain=free_gain + margin) if checks else model

    monkeypatch.setattr(model_selection, "build_delivered_model", build_model_with_margin)

    model = model_selection.select_task_model(
        market.context, TASK, valuator, market.snapshot.profiles, []
    )

    assert model.source == expected_source
    assert model.gain >= session.task.free_gain
