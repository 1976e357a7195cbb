"""The two estimators of projektor (Kang, Just, Sahu and Jia, NeurIPS 2023), for comparison.

They get the sellers' raw rows, without privacy noise. Small models are trained on random mixes at
two pilot sizes. At each size, a regression predicts the score of a mix from its optimal transport
distance to the validation set. The two predictions are extended linearly in the logarithm of size.
"""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import Literal

import numpy as np
import ot
from sklearn.preprocessing import StandardScaler

from calibration.corpus.truth import METRICS
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.simulation.ground_truth import LabelledRows, measure_scores

Form = Literal["CS", "PQ"]
FORMS: tuple[Form, ...] = ("CS", "PQ")

# The authors use 1,000 and 1,500. The wider ratio amplifies pilot noise less.
PILOT_ROW_COUNTS = (1_000, 4_000)
PILOT_MIX_COUNT = 66
_MIX_CONCENTRATION = 0.3
# Exact transport takes superlinear time, so each side is thinned to this many rows.
_TRANSPORT_ROW_COUNT = 1_000

Predictions = dict[str, dict[str, list[float]]]
"""Predicted gain by form, metric and mix index."""


def predict_projektor_gains(
    train: LabelledRows,
    validation: LabelledRows,
    sellers: Mapping[str, LabelledRows],
    mixes: Sequence[Sequence[str]],
    model: ModelSpec,
    operating_point: OperatingPoint,
) -> Predictions:
    """Return both estimators' predictions. Each seller needs max(PILOT_ROW_COUNTS) rows."""
    random = np.random.default_rng(0)
    tables = list(sellers.values())
    measure = functools.partial(
        measure_scores, train, validation, model=model, operating_point=operating_point
    )
    membership = np.array([np.isin(list(sellers), mix) for mix in mixes])
    row_counts = membership * [len(labels) for _, labels in tables]
    mix_row_counts = row_counts.sum(axis=1, keepdims=True)
    pilot_ratios = random.dirichlet([_MIX_CONCENTRATION] * len(tables), PILOT_MIX_COUNT)
    ratios = np.vstack([pilot_ratios, row_counts / mix_row_counts])
    scores_by_size = []
    for row_count in PILOT_ROW_COUNTS:
        pilots, distances = [], []
        for index, mix_ratios in enumerate(ratios):
            sample = _sample_mix(tables, mix_ratios, row_count, random)
            distances.append(_compute_distance(train, validation, sample))
            if index < PILOT_MIX_COUNT:
                pilots.append(measure([sample], seeds=(index,)))
        scores_by_size.append(_regress_scores(pilots, np.array(distances), ratios))
    baseline = measure(())
    predictions = {}
    for form in FORMS:
        scores = project_score(*(scores[form] for scores in scores_by_size), mix_row_counts)
        predictions[form] = {
            metric: (scores[:, index] - baseline.get_score(metric)).round(2).tolist()
            for index, metric in enumerate(METRICS)
        }
    return predictions


def project_score(small_score, large_score, row_count):
    """Extend the scores at PILOT_ROW_COUNTS to `row_count`, clipped to [0, 100]."""
    small_count, large_count = PILOT_ROW_COUNTS
    slope = (large_score - small_score) / math.log(large_count / small_count)
    return np.clip(small_score + slope * np.log(row_count / small_count), 0, 100)


def build_covariates(form: Form, distances: np.ndarray, ratios: np.ndarray) -> np.ndarray:
    """Return the design matrix: linear in distance (CS), or also quadratic in the ratios (PQ)."""
    terms = np.ones((len(ratios), 1))
    if form == "PQ":
        terms = np.hstack([terms, ratios, ratios**2])
    return np.hstack([terms, distances[:, None] * terms])


def compute_dataset_distance(first: LabelledRows, second: LabelledRows) -> float:
    """Return the exact transport cost, with labels compared as diagonal Gaussians."""
    embeddings = []
    for features, labels in (first, second):
        classes, indices = np.unique(labels, return_inverse=True)
        members = [features[labels == label] for label in classes]
        moments = np.array([np.append(rows.mean(axis=0), rows.std(axis=0)) for rows in members])
        embeddings.append(np.hstack([features, moments[indices]]).astype(np.float64))
    return float(ot.emd2([], [], ot.dist(*embeddings), numItermax=10_000_000))


def _compute_distance(train: LabelledRows, validation: LabelledRows, sample: LabelledRows) -> float:
    scaler = StandardScaler().fit(train[0].astype(np.float32))

    def standardize_rows(features, labels):
        step = max(1, round(len(labels) / _TRANSPORT_ROW_COUNT))
        return scaler.transform(features[::step].astype(np.float32)), labels[::step]

    return compute_dataset_distance(standardize_rows(*sample), standardize_rows(*validation))


def _regress_scores(pilots, distances, ratios) -> dict[str, np.ndarray]:
    """Fit on the leading mixes, which have `pilots`. Return the others' scores for each metric."""
    scores = np.array([[pilot.get_score(metric) for metric in METRICS] for pilot in pilots])
    predictions = {}
    for form in FORMS:
        covariates = build_covariates(form, distances / distances.mean(), ratios)
        coefficients = np.linalg.lstsq(covariates[: len(pilots)], scores)[0]
        predictions[form] = covariates[len(pilots) :] @ coefficients
    return predictions


def _sample_mix(sellers, ratios, row_count, random) -> LabelledRows:
    parts = []
    for (features, labels), ratio in zip(sellers, ratios, strict=True):
        indices = random.choice(len(labels), round(ratio * row_count), replace=False)
        parts.append((features[indices], labels[indices]))
    return np.vstack([part[0] for part in parts]), np.concatenate([part[1] for part in parts])
