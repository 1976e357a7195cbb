"""The least that a mix costs, whatever validation set the buyer submits.

The delivered model barely depends on the validation set, so a buyer could lower its price with
wrong labels, few rows or easy rows. The operator therefore labels the buyer's rows itself, by the
consensus of a panel of sellers, and measures the model's gain on those labels. That label-free gain
is too coarse for an honest buyer's price, so it applies in full only if the validation set fails a
check, and less a margin otherwise. journal/pricing.md compares the alternatives.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import Metric, ValidationDefect
from lattice_exchange.valuation.estimation.session import EstimatedMix, TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.tasks.repeated_rows import find_repeated_rows

_LABEL_FREE_MARGIN_POINTS = 1.5
# The label-free gain is in accuracy. A point of it is typically worth at least this much.
_METRIC_FACTORS: dict[Metric, float] = {"accuracy": 1.0, "balanced_accuracy": 0.5, "auroc": 0.25}
# Multiplies the tariff's `reserve_share` if the validation set fails a check.
_DEFECT_SHARE_FACTOR = 5.0
_MIN_ROW_COUNT = 1_000
# Only rows on which the consensus and the public model differ can show a gain.
_MIN_DISPUTED_SHARE = 0.07
# The consensus may err on its most confident rows by this much more than it expects to.
_CONFIDENT_SHARE = 0.25
_MAX_ERROR_RATIO = 1.25
_MAX_EXCESS_ERROR = 0.05


@dataclass(frozen=True)
class ConsensusLabels:
    """The operator's own labels of a task's validation rows.

    Attributes:
        probabilities: Shape (class_count, row_count).
        public_accuracy: The expected accuracy, in points, of the buyer's better model: with the
            public reference set or without it.
        defect: The first check that the validation set fails.
    """

    probabilities: FloatArray
    public_accuracy: float
    defect: ValidationDefect | None


def get_repeated_rows(session: TaskSession) -> BoolArray:
    """Return the cached result of `find_repeated_rows`."""
    return session.cache.get_or_compute(
        ("repeated_rows",), lambda: find_repeated_rows(session.task)
    )


def get_consensus_labels(session: TaskSession, market: Market) -> ConsensusLabels:
    """Return the mean prediction of the market's panel.

    For a validation set that passes the checks, the public model votes too. It knows the buyer's
    site and agrees with itself, which lowers the label-free gain by about a third.
    """
    task = session.task
    panel = [market.profiles[key] for key in market.summary.panel_ids[task.model.kind]]

    def compute_labels() -> ConsensusLabels:
        members = [votes / votes.sum(axis=0) for votes in map(session.panel.get_votes, panel)]
        probabilities = np.mean([*members, task.reference_probabilities], axis=0)
        defect = _find_defect(session, probabilities, panel)
        if defect is not None and members:
            probabilities = np.mean(members, axis=0)
        public_accuracy = max(
            _compute_expected_accuracy(probabilities, model.argmax(axis=0))
            for model in (task.reference_probabilities, session.panel.buyer_probabilities)
        )
        return ConsensusLabels(probabilities.astype(np.float16), public_accuracy, defect)

    key = ("consensus_labels", *(profile.evidence_id for profile in panel))
    return session.cache.get_or_compute(key, compute_labels)


def compute_reserve_gain(
    session: TaskSession, market: Market, entry: EstimatedMix, reserve_share: float
) -> float:
    """Return the points that the mix of `entry` costs at least. More lines do not add to it."""
    if reserve_share == 0:
        return 0.0
    task, labels = session.task, get_consensus_labels(session, market)
    accuracy = _compute_expected_accuracy(labels.probabilities, entry.estimate.choices)
    label_free_gain = _METRIC_FACTORS[task.scorer.metric] * (accuracy - labels.public_accuracy)
    operator_gain = max(
        market.get_reserve_gain(profile.seller_id, task.model.kind)
        for profile in entry.mix.profiles
    )
    if labels.defect is None:
        return max(reserve_share * operator_gain, label_free_gain - _LABEL_FREE_MARGIN_POINTS, 0.0)
    return max(min(_DEFECT_SHARE_FACTOR * reserve_share, 1) * operator_gain, label_free_gain, 0.0)


def _compute_expected_accuracy(probabilities: FloatArray, choices: IntArray) -> float:
    return 100 * float(probabilities[choices, np.arange(len(choices))].mean(dtype=np.float64))


def _find_defect(
    session: TaskSession, probabilities: FloatArray, panel: Sequence[SellerProfile]
) -> ValidationDefect | None:
    task, is_distinct = session.task, ~get_repeated_rows(session)
    if np.count_nonzero(is_distinct) < max(_MIN_ROW_COUNT, len(is_distinct) / 2):
        return "few_rows"
    if len(panel) < 2:
        return None  # One seller's errors cannot be told from the buyer's.
    choices, confidences = probabilities.argmax(axis=0), probabilities.max(axis=0)
    is_confident = confidences >= np.quantile(confidences, 1 - _CONFIDENT_SHARE)
    # A label of a class that half of the panel lacks says nothing about the buyer.
    is_known_class = np.mean([profile.moments.counts > 0 for profile in panel], axis=0) > 0.5
    labels = task.scorer.labels
    error = np.mean(((choices != labels) & is_known_class[labels])[is_confident])
    if error > _MAX_ERROR_RATIO * (1 - confidences[is_confident].mean()) + _MAX_EXCESS_ERROR:
        return "noisy_labels"
    disputed_share = np.mean(choices != task.reference_probabilities.argmax(axis=0))
    return "easy_rows" if disputed_share < _MIN_DISPUTED_SHARE else None
