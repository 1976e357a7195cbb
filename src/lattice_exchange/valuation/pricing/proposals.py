"""Greedy forward selection of sellers, on the fusion's terms alone.

It maximizes the mean probability of the label. Unlike a count of correct rows, that cannot rise by
moving a few rows across a boundary, so the selection hardly fits the validation rows.
journal/fusion-selects.md compares the objectives.
"""

from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy import float32

from lattice_exchange.models.compilation import (
    Indices,
    Matrices,
    Matrix,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import compute_exp, compute_inner_product
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.fusion.row_sample import RowSample, sample_rows
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.profile import SellerProfile

_MAX_ROW_COUNT = 4_096
_INVERSE_TEMPERATURE, _MAX_LOG_ODDS = float32(2), float32(30)
# In points of the objective. Each line is a payee and an audit, so it must add this much.
_LINE_COST = 0.02

SellerSet = frozenset[str]


class Proposal(NamedTuple):
    """A mix, and its mean probability of the label in points, less the cost of its lines."""

    objective: float
    seller_ids: SellerSet


class MixProposer:
    """Proposes mixes of `profiles`. Its results stay in the task's cache."""

    def __init__(self, session: TaskSession, profiles: Iterable[SellerProfile]) -> None:
        self._session = session
        self.profiles = {x.seller_id: x for x in sorted(profiles, key=lambda x: x.seller_id)}
        self._indices = {seller_id: index for index, seller_id in enumerate(self.profiles)}

    def rank_sellers(self) -> list[Proposal]:
        """Return each seller alone, best first."""
        objectives = self._session.cache.get_or_compute(
            ("solo_objectives", *(x.evidence_id for x in self.profiles.values())),
            lambda: self._score_extensions([], range(len(self.profiles))),
            is_retained=True,
        )
        singles = (Proposal(objectives[x], frozenset([key])) for key, x in self._indices.items())
        return sort_proposals(singles)

    def rank_teachers(self) -> list[str]:
        """Return the seller IDs by descending `TaskSession.get_teacher_gain`."""
        gains = {key: self._session.evaluate_seller(x) for key, x in self.profiles.items()}
        return sorted(gains, key=lambda seller_id: -gains[seller_id])

    def select_forward(
        self, seller_ids: Iterable[str], max_seller_count: int, initial_ids: Iterable[str] = ()
    ) -> list[Proposal]:
        """Add the best of `seller_ids` to `initial_ids` while it adds gain. Return every step."""
        initial_ids = sorted(initial_ids)
        other_ids = sorted(set(seller_ids).difference(initial_ids))
        key = (tuple(self.profiles[x].evidence_id for x in y) for y in (initial_ids, other_ids))
        return self._session.cache.get_or_compute(
            ("forward_selection", *key, max_seller_count),
            lambda: self._select_forward(other_ids, max_seller_count, initial_ids),
            is_retained=True,
        )

    def _select_forward(
        self, seller_ids: Sequence[str], max_seller_count: int, initial_ids: Sequence[str]
    ) -> list[Proposal]:
        members, others = ([self._indices[x] for x in y] for y in (initial_ids, seller_ids))
        all_ids, steps = list(self.profiles), list[Proposal]()
        while others and len(members) < max_seller_count:
            objectives = self._score_extensions(members, others)
            best = int(np.argmax(objectives))
            # The second seller may only supply classes that make a third one useful.
            if len(steps) > 1 and objectives[best] <= steps[-1].objective:
                break
            members.append(others.pop(best))
            steps.append(Proposal(objectives[best], frozenset(all_ids[x] for x in members)))
        return steps

    def _score_extensions(self, members: list[int], others: Iterable[int]) -> list[float]:
        sample, ensemble = self._sample, self._session.fusion.ensemble
        scores = _score_extensions(
            self._free_logits,
            ensemble.fit.class_counts.ravel(),
            self._terms,
            np.fromiter(members, np.int64),
            np.fromiter(others, np.int64),
            sample.labels,
            sample.accuracy_weights,
        )
        return list((100 * scores - _LINE_COST * (len(members) + 1)).tolist())

    @cached_property
    def _sample(self) -> RowSample:
        fusion = self._session.fusion
        return sample_rows(fusion.task.scorer, fusion.ensemble, _MAX_ROW_COUNT)

    @cached_property
    def _free_logits(self) -> FloatArray:
        logits = self._session.fusion.ensemble.logits.take(self._sample.indices, axis=1)
        return pack_floats(logits + self._sample.offsets)

    @cached_property
    def _terms(self) -> FloatArray:
        """Each seller's `TaskFusion.get_terms` on the sample."""
        fusion, columns = self._session.fusion, np.append(self._sample.indices, -1)
        stacked = np.empty((len(self.profiles), len(fusion.free_terms), len(columns)), float32)
        for target, profile in zip(stacked, self.profiles.values(), strict=True):
            terms = fusion.get_terms(profile)
            target[:] = terms if terms.shape == target.shape else terms.take(columns, axis=1)
        return stacked


def sort_proposals(proposals: Iterable[Proposal]) -> list[Proposal]:
    """Return the distinct mixes of `proposals`, best first."""
    distinct = {proposal.seller_ids: proposal for proposal in proposals}.values()
    return sorted(distinct, key=lambda x: (-x.objective, sorted(x.seller_ids)))


@compile_kernel
def _score_extensions(
    free_logits: Matrix,
    free_counts: Vector,
    terms: Matrices,
    members: Indices,
    others: Indices,
    labels: Indices,
    row_weights: Vector,
) -> FloatArray:
    """Return the mean probability of the label for `members` with each one of `others`."""
    class_count, row_count = free_logits.shape
    summed, scores = np.zeros(terms.shape[1:], float32), np.empty(len(others))
    for member in members:
        summed += terms[member]
    bounds = np.searchsorted(labels, np.arange(class_count + 1))
    own, totals = np.empty(row_count, float32), np.empty(row_count, float32)
    for index, other in enumerate(others):
        added = terms[other]
        variances = float32(1) / (free_counts + summed[:, -1] + added[:, -1])
        for label, variance in enumerate(variances):
            for row in range(bounds[label], bounds[label + 1]):
                correction = variance * (summed[label, row] + added[label, row])
                own[row] = free_logits[label, row] + correction
        totals.fill(0)
        for label, variance in enumerate(variances):
            for row in range(row_count):
                correction = variance * (summed[label, row] + added[label, row])
                log_odds = _INVERSE_TEMPERATURE * (free_logits[label, row] + correction - own[row])
                totals[row] += compute_exp(min(max(log_odds, -_MAX_LOG_ODDS), _MAX_LOG_ODDS))
        scores[index] = compute_inner_product(row_weights, float32(1) / totals)
    return scores
