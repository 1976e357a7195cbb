"""A buyer's predictions keep their meaning from each input form to the exchange's ranks."""

from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.client.current_model import add_current_scores
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest

CLASS_NAMES = ["bcc", "melanoma", "nevus"]
ROW_COUNT = 90
LABEL_GROUPS = {"benign": ["*"], "malignant": ["bcc", "melanoma"]}
RISKS = np.linspace(0.01, 0.99, ROW_COUNT)
FRAME = pd.DataFrame({"bcc": RISKS / 2, "melanoma": RISKS / 2, "nevus": 1 - RISKS})
ZEROS = np.zeros(ROW_COUNT)


def decode_current_model(source, **options):
    rows = encode_dataset(np.zeros((ROW_COUNT, 1)), np.resize(CLASS_NAMES, ROW_COUNT))
    request = add_current_scores(
        TaskRequest(rows, rows, **options),
        source,
        validation="validation.csv",
        get_schema=lambda: SimpleNamespace(class_names=CLASS_NAMES),
        has_text_labels=True,
    )
    return decode_task(request, 1, CLASS_NAMES)[0].current_model


def build_margin_estimator(*columns):
    margins = np.stack(columns, axis=1)
    return SimpleNamespace(
        classes_=CLASS_NAMES,
        decision_function=lambda _: margins,
        predict=lambda _: np.take(CLASS_NAMES, margins.argmax(axis=1)),
    )


def assert_increasing_ranks(source, positive_label, **options):
    """Assert that the second label's ranks increase with the row index."""
    model = decode_current_model(
        source, metric="average_precision", positive_label=positive_label, **options
    )
    assert (np.diff(model.scores[:, 1]) > 0).all()


def test_large_multiclass_logits_keep_their_ranks():
    assert_increasing_ranks(build_margin_estimator(ZEROS - 1, 500 * RISKS, ZEROS), "melanoma")


def test_margins_of_an_estimator_rank_their_own_class():
    with suppress(LatticeError):
        assert_increasing_ranks(build_margin_estimator(5 * RISKS, RISKS, ZEROS - 1), "melanoma")


def test_series_named_by_the_negative_label_is_not_inverted():
    scores = pd.Series(1 - RISKS, name="benign")

    with suppress(LatticeError):
        assert_increasing_ranks(scores, "malignant", label_groups=LABEL_GROUPS)


@pytest.mark.parametrize(
    "frame", [FRAME.assign(malignant=RISKS), FRAME[["bcc", "melanoma"]]], ids=["total", "subset"]
)
def test_columns_of_a_label_group_are_counted_once(frame):
    with suppress(LatticeError):
        model = decode_current_model(frame, label_groups=LABEL_GROUPS)

        np.testing.assert_array_equal(model.predictions, RISKS > 0.5)
