"""A quote's gains by class and by subgroup, against the model that a delivery builds."""

from dataclasses import replace
from types import SimpleNamespace
from typing import get_args

import numpy as np
import pytest
from sklearn import metrics
from sklearn.linear_model import SGDClassifier
from sklearn.model_selection import FixedThresholdClassifier
from sklearn.naive_bayes import GaussianNB
from sklearn.neighbors import KNeighborsClassifier

from lattice_exchange.client.current_model import add_current_scores
from lattice_exchange.exchange.settlement import model_selection
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.models.network import apply_layers, compute_softmax
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.specs import DETECTION_METRICS, Metric, ModelSpec, OperatingPoint
from lattice_exchange.protocol.text.quote_summary import describe_withholding
from lattice_exchange.simulation.ground_truth import score_probabilities
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.types import CurrentModel, TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket

POPULATION = GaussianClasses(class_count=4, separation=0.25)
RARE_CLASS = 3
# The seller has each class equally often, and the buyer does not.
BUYER_CLASSES = [0] * 8 + [1] * 4 + [2] * 3 + [RARE_CLASS]
TRAIN, VALIDATION, TEST = (
    POPULATION.draw_records(row_count, seed, BUYER_CLASSES)
    for seed, row_count in enumerate([160, 2_000, 30_000], 1)
)
GROUPS = np.arange(2_000) % 3
TASK = TaskData(
    *TRAIN,
    *VALIDATION,
    ModelSpec(),
    validation_groups=GROUPS,
    operating_point=OperatingPoint(1, 0.9),
)
MLP = ModelSpec("mlp", 32, 5.0)


@pytest.fixture(scope="module")
def market():
    reference, records = POPULATION.draw_records(100, 4), POPULATION.draw_records(12_000, 5)
    return InProcessMarket(reference).add_sellers(seller=records)


def predict_probabilities(layers, features):
    return compute_softmax(apply_layers(layers, features)).T


def predict_with_few_features(features):
    """The buyer's own model, which is unlike any that the exchange trains."""
    means = POPULATION.means[:, :12]
    return compute_softmax((features[:, :12] @ means.T - (means**2).sum(axis=1) / 2).T).T


def build_current_model(probabilities):
    return CurrentModel(probabilities.argmax(axis=1), probabilities)


def deliver_model(market, data):
    valuator, profiles = market.create_valuator(data), market.snapshot.profiles
    model = model_selection.select_task_model(market.context, data, valuator, profiles, [])
    return market.request_quote(valuator), model.layers


def measure_recalls(probabilities, labels):
    return 100 * metrics.recall_score(labels, probabilities.argmax(axis=1), average=None)


def measure_score(metric, probabilities, labels, rows):
    if metric == "sensitivity":
        threshold = np.quantile(probabilities[labels != 1, 1], 0.9, method="inverted_cdf")
        return 100 * np.mean(probabilities[rows & (labels == 1), 1] > threshold)
    if metric in DETECTION_METRICS:
        scores = score_probabilities(
            probabilities[rows], np.arange(4), labels[rows], OperatingPoint(1)
        )
        return scores.get_score(metric)
    if metric == "auroc":
        return 100 * metrics.roc_auc_score(labels[rows], probabilities[rows], multi_class="ovr")
    return 100 * getattr(metrics, f"{metric}_score")(
        labels[rows], probabilities[rows].argmax(axis=1)
    )


def apply_threshold(probabilities, labels, is_delivered):
    """Return values whose largest is class 1 for a tenth of the other classes' rows."""
    scores, others = probabilities[:, 1], np.delete(probabilities, 1, axis=1)
    scores = scores / others.max(axis=1) if is_delivered else scores
    threshold = np.quantile(scores[labels != 1], 0.9, method="inverted_cdf")
    return np.insert(others, 1, np.where(scores > threshold, 2, -1), axis=1)


def measure_subsets(metric, probabilities, labels, *, is_delivered=False):
    groups = np.arange(len(labels)) % 3
    scores = [measure_score(metric, probabilities, labels, groups == x) for x in range(3)]
    if metric == "sensitivity":
        probabilities = apply_threshold(probabilities, labels, is_delivered)
    return np.array([*measure_recalls(probabilities, labels), *scores])


@pytest.mark.parametrize(
    ("model", "metric"), [*((ModelSpec(), x) for x in get_args(Metric)), (MLP, "accuracy")]
)
def test_quoted_figures_are_those_of_the_delivered_model(market, model, metric):
    current = predict_with_few_features(VALIDATION.features)
    data = replace(TASK, model=model, metric=metric, current_model=build_current_model(current))

    quote, layers = deliver_model(market, data)

    def measure_gains(features, labels):
        before, after = predict_with_few_features(features), predict_probabilities(layers, features)
        scores = measure_subsets(metric, after, labels, is_delivered=True)
        return scores - measure_subsets(metric, before, labels)

    figures = [*quote.delivered_class_gains.values(), *quote.delivered_group_gains.values()]
    expected_scores = measure_subsets(metric, current, VALIDATION.labels)
    assert [x.current_score for x in figures] == pytest.approx(expected_scores, abs=0.51)
    # An MLP is distilled only at delivery.
    tolerance = 3 if model == MLP else 0.51
    midpoints = [x.gain + 0.5 for x in figures]  # A quoted gain is rounded down.
    assert midpoints == pytest.approx(measure_gains(*VALIDATION), abs=tolerance)
    (lower, upper), test_gains = np.transpose([x.interval for x in figures]), measure_gains(*TEST)
    assert np.count_nonzero((lower <= test_gains) & (test_gains <= upper)) >= 6
    assert np.median(upper - lower) < 25
    probabilities = predict_probabilities(layers, TEST.features)
    test_score = measure_score(metric, probabilities, TEST.labels, TEST.labels >= 0)
    assert quote.delivered_score_interval[0] < test_score < quote.delivered_score_interval[1]
    expected_score = measure_score(metric, current, VALIDATION.labels, GROUPS >= 0)
    assert quote.current_score == pytest.approx(expected_score, abs=0.051)


def quote_estimator(market, estimator, **options):
    request = TaskRequest(encode_dataset(*TRAIN), encode_dataset(*VALIDATION), **options)
    schema = SimpleNamespace(class_names=list("0123"))
    request = add_current_scores(
        request, estimator, validation=VALIDATION, get_schema=lambda: schema, has_text_labels=False
    )
    data = decode_task(request, TRAIN.features.shape[1], schema.class_names)[0]
    return market.quote_task(replace(data, validation_groups=GROUPS))


@pytest.mark.parametrize(
    ("estimator", "options"),
    [
        (GaussianNB(priors=[1, 1e-60, 1e-60, 1e-60]), {"metric": "auroc"}),
        (
            KNeighborsClassifier(10),
            {"metric": "sensitivity", "positive_label": "1", "specificity": 0.9},
        ),
    ],
    ids=["confident", "tied"],
)
def test_current_probabilities_keep_their_order_and_ties(market, estimator, options):
    estimator.fit(TRAIN.features.astype(float), TRAIN.labels)

    quote = quote_estimator(market, estimator, **options)

    arguments = options["metric"], estimator.predict_proba(VALIDATION.features), VALIDATION.labels
    assert quote.current_score == pytest.approx(measure_score(*arguments, GROUPS >= 0), abs=0.051)
    figures = [*quote.delivered_class_gains.values(), *quote.delivered_group_gains.values()]
    expected_scores = measure_subsets(*arguments)
    assert [x.current_score for x in figures] == pytest.approx(expected_scores, abs=0.51)


def test_auroc_task_uses_large_decision_values_and_the_tuned_threshold(market):
    estimator = FixedThresholdClassifier(SGDClassifier(alpha=1e-6, random_state=0), threshold=-200)
    estimator.fit(TRAIN.features.astype(float), np.where(TRAIN.labels, "b", "a"))

    quote = quote_estimator(market, estimator, metric="auroc", label_groups={"a": [0], "b": ["*"]})

    features, labels = VALIDATION.features, np.where(VALIDATION.labels, "b", "a")
    expected_score = 100 * metrics.roc_auc_score(labels, estimator.decision_function(features))
    assert quote.current_score == pytest.approx(expected_score, abs=0.051)
    expected_recalls = 100 * metrics.recall_score(labels, estimator.predict(features), average=None)
    recalls = [x.current_score for x in quote.delivered_class_gains.values()]
    assert recalls == pytest.approx(expected_recalls, abs=0.51)


def test_rare_class_that_only_pooled_training_improves_is_not_quoted_that_gain(market):
    quote, layers = deliver_model(market, TASK)

    figure = quote.delivered_class_gains[RARE_CLASS]
    recalls = measure_recalls(predict_probabilities(layers, VALIDATION.features), VALIDATION.labels)
    assert figure.current_score + figure.gain + 0.5 == pytest.approx(recalls[RARE_CLASS], abs=1)
    assert np.mean(quote.class_gain_intervals[RARE_CLASS]) > figure.interval[1] + 10


def test_deductions_account_for_the_margin(market):
    quote = market.quote_task(replace(TASK, model=ModelSpec(l2_penalty=10.0)))

    margin = quote.deliverable_gain - quote.free_alternative.gain
    assert quote.overfitting_deduction >= 0
    assert quote.cap_deduction > 0.5
    assert margin - quote.overfitting_deduction - quote.cap_deduction == pytest.approx(
        quote.priced_gain
    )


def test_forged_current_scores_change_no_price(market):
    honest = market.quote_task(TASK)

    forged = market.quote_task(
        replace(TASK, current_model=build_current_model(np.eye(4)[VALIDATION.labels]))
    )

    assert forged.current_score == 100
    names = ("current_score", "delivered_class_gains", "delivered_group_gains")
    assert replace(forged, **{name: getattr(honest, name) for name in names}) == honest


def test_intervals_do_not_reveal_on_which_rows_the_models_agree(market):
    def quote_predictions(seed):
        predictions = VALIDATION.labels.copy()
        rows = np.random.default_rng(seed).permutation(np.flatnonzero(predictions == RARE_CLASS))
        predictions[rows[:80]] = 0
        quote = market.quote_task(
            replace(TASK, current_model=build_current_model(np.eye(4)[predictions]))
        )
        return quote.delivered_class_gains, quote.delivered_score_interval

    assert quote_predictions(0) == quote_predictions(1) == quote_predictions(2)


def list_withheld_reasons(figures):
    assert all(
        (x.gain is None) == (x.interval is None) == bool(x.withheld_reason)
        for x in figures.values()
    )
    return [figure.withheld_reason for figure in figures.values()]


@pytest.mark.parametrize("metric", ["sensitivity", "partial_auroc", "average_precision"])
def test_detection_quote_says_why_it_withholds_a_subgroup(market, metric):
    groups = (np.arange(2_000) < 200).astype(int)

    quote = market.quote_task(replace(TASK, metric=metric, validation_groups=groups))

    assert list_withheld_reasons(quote.delivered_group_gains) == [None, "few_positive_rows"]
    assert quote.delivered_group_gains[1].row_count == sum(VALIDATION.labels[:200] == 1)


def test_each_withheld_figure_has_its_reason(market):
    features, labels = VALIDATION.features.copy(), VALIDATION.labels.copy()
    groups = np.arange(2_000) % 8
    groups[np.flatnonzero(labels == 0)[:300]] = 8
    groups[np.flatnonzero(groups == 7)[120:]] = 9
    features[labels == RARE_CLASS] = features[labels == RARE_CLASS][0]
    data = replace(TASK, metric="auroc", validation_groups=groups)

    quote, copies = map(market.quote_task, (data, replace(data, validation_features=features)))

    assert list_withheld_reasons(copies.delivered_class_gains) == [None] * 3 + ["repeated_rows"]
    reasons = list_withheld_reasons(quote.delivered_group_gains)
    assert reasons == [None] * 7 + ["too_many_groups", "single_class", "few_rows"]


def test_figures_count_every_image_of_a_lesion(market):
    is_correct = predict_with_few_features(VALIDATION.features).argmax(axis=1) == VALIDATION.labels
    rows = np.repeat(np.arange(2_000), np.where(~is_correct & (np.arange(2_000) < 400), 6, 1))
    noise = np.random.default_rng(0).normal(0, 0.1, VALIDATION.features[rows].shape)
    features, labels = (VALIDATION.features[rows] + noise).astype("f4"), VALIDATION.labels[rows]
    current, groups = predict_with_few_features(features), np.arange(len(rows)) % 3
    data = replace(
        TASK,
        validation_features=features,
        validation_labels=labels,
        validation_groups=groups,
        current_model=build_current_model(current),
    )

    quote, layers = deliver_model(market, data)

    figures = [*quote.delivered_class_gains.values(), *quote.delivered_group_gains.values()]
    before, after = (
        measure_subsets("accuracy", x, labels)
        for x in (current, predict_probabilities(layers, features))
    )
    assert [x.current_score for x in figures] == pytest.approx(before, abs=0.51)
    assert [x.gain + 0.5 for x in figures] == pytest.approx(after - before, abs=0.51)
    assert [x.row_count for x in figures] == [*np.bincount(labels), *np.bincount(groups)]


@pytest.mark.parametrize(("copy_count", "expected_reason"), [(8, None), (9, "repeated_rows")])
def test_class_is_withheld_if_one_row_has_seven_percent_of_its_weight(
    market, copy_count, expected_reason
):
    features = VALIDATION.features.copy()
    features[np.flatnonzero(VALIDATION.labels == RARE_CLASS)[:copy_count]] = 0

    quote = market.quote_task(replace(TASK, validation_features=features))

    assert list_withheld_reasons(quote.delivered_class_gains) == [None] * 3 + [expected_reason]
    text = describe_withholding(quote.delivered_class_gains[RARE_CLASS], is_group=False)
    assert ("7% or more" in text) == bool(expected_reason)


def draw_dense_records(row_count, seed):
    features, labels = POPULATION.draw_records(row_count, seed)
    features[np.flatnonzero(labels == RARE_CLASS)[::4]] *= 0.1
    return features, labels


@pytest.fixture(scope="module")
def dense_market():
    market = InProcessMarket(draw_dense_records(400, 4))
    return market.add_sellers(seller=draw_dense_records(12_000, 5))


def test_class_that_is_also_dense_in_the_reference_set_is_not_withheld(dense_market):
    quote = dense_market.quote_task(TaskData(*TRAIN, *draw_dense_records(2_000, 6), ModelSpec()))

    assert list_withheld_reasons(quote.delivered_class_gains) == [None] * 4
    assert quote.delivered_class_gains[RARE_CLASS].row_count == 500


def test_copies_outside_the_dense_region_of_their_class_are_withheld(dense_market):
    features, labels = draw_dense_records(2_000, 6)
    indices = np.flatnonzero(labels == RARE_CLASS)[1::4]
    features[indices] = features[indices[0]]

    quote = dense_market.quote_task(TaskData(*TRAIN, features, labels, ModelSpec()))

    assert list_withheld_reasons(quote.delivered_class_gains) == [None] * 3 + ["repeated_rows"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the region's density allows them")
def test_exact_copies_inside_the_dense_region_of_their_class_are_withheld(dense_market):
    features, labels = draw_dense_records(2_000, 6)
    indices = np.flatnonzero(labels == RARE_CLASS)[::4]
    features[indices] = features[indices[0]]

    quote = dense_market.quote_task(TaskData(*TRAIN, features, labels, ModelSpec()))

    assert list_withheld_reasons(quote.delivered_class_gains) == [None] * 3 + ["repeated_rows"]


def test_subgroup_is_withheld_if_copies_dominate_only_its_positive_rows(market):
    features = VALIDATION.features.copy()
    features[np.flatnonzero((VALIDATION.labels == 1) & (GROUPS == 0))[:20]] = 0

    quote = market.quote_task(replace(TASK, validation_features=features, metric="partial_auroc"))

    assert list_withheld_reasons(quote.delivered_group_gains) == ["repeated_rows", None, None]


@pytest.mark.parametrize(
    ("logit_shift", "expected_source"), [(0, "training_job"), (-3, "surrogate")]
)
def test_job_that_costs_a_class_its_quoted_gain_is_not_delivered(
    market, monkeypatch, logit_shift, expected_source
):
    valuator, profiles = market.create_valuator(TASK), market.snapshot.profiles
    quoted = valuator.session.fusion.fuse_sellers(profiles.values())
    logits = quoted.logits + logit_shift * np.eye(4, dtype=np.float32)[:, [RARE_CLASS]]
    fusions = [(None, quoted), ("job", replace(quoted, logits=logits, gain=quoted.gain + 1))]
    monkeypatch.setattr(model_selection, "_iterate_fusions", lambda *arguments: fusions)

    model = model_selection.select_task_model(market.context, TASK, valuator, profiles, [])

    assert model.source == expected_source


def test_student_that_costs_a_class_its_quoted_gain_is_trained_again(market):
    data, checked_logits = replace(TASK, model=MLP), []
    fusion = market.create_valuator(data).session.fusion
    quoted = fusion.fuse_sellers(market.snapshot.profiles.values())

    def accept_second_student(logits):
        checked_logits.append(logits)
        return len(checked_logits) == 2

    model = build_delivered_model(
        market.context, data, fusion, quoted, -100, keeps_gains=accept_second_student
    )

    features = VALIDATION.features[np.argsort(VALIDATION.labels, kind="stable")]
    np.testing.assert_allclose(apply_layers(model.layers, features), checked_logits[1], atol=1e-4)
