"""Whether the allowance for distillation leaves a seller of many non-linear classes on sale."""

import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import BimodalClasses, InProcessMarket

MIN_STUDENT_MARGIN = 5


def test_seller_of_many_nonlinear_classes_is_sold_if_its_student_gains():
    classes = BimodalClasses(class_count=40)
    classes.modes *= 2
    market = InProcessMarket(classes.draw_records(800, seed=1))
    market.add_sellers(seller=classes.draw_records(40_000, seed=2))
    train, validation = classes.draw_records(400, seed=3), classes.draw_records(3_000, seed=4)
    data = TaskData(*train, *validation, ModelSpec("mlp", 64), "accuracy")
    valuator = market.create_valuator(data)
    fusion = valuator.session.fusion
    fused = fusion.fuse_sellers(market.snapshot.profiles.values())
    student = build_delivered_model(market.context, data, fusion, fused, quoted_gain=0.0)
    if (margin := student.gain - fusion.ensemble.gain) < MIN_STUDENT_MARGIN:
        pytest.fail(f"the student's {margin=} is below {MIN_STUDENT_MARGIN=}")

    assert market.request_quote(valuator).lines
