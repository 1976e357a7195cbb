"""Replaces the pooled gains of a fast valuation by those of simulated training."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.class_intervals import estimate_unlisted_shares
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.unsketched_classes import include_unsketched_classes
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.prices import round_baseline_score, round_figure
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.generator import TableGenerator
from lattice_exchange.valuation.simulation.other_models import correct_estimate, shift_gains
from lattice_exchange.valuation.simulation.runs import DrawnRows, TaskRows
from lattice_exchange.valuation.simulation.simulator import simulate_mix
from lattice_exchange.valuation.simulation.training import train_other_model
from lattice_exchange.valuation.simulation.training_set import TrainingSet
from lattice_exchange.valuation.types import Valuation
from lattice_exchange.valuation.valuator import Valuator, round_interval

_MLP_SEED_COUNT = 3
_NEAREST_WORK_SHARE = 0.2


def train_baseline(rows: TrainingSet, model: ModelSpec) -> FloatArray:
    """Train `model` on the buyer's `rows`. See `PreparedTask.baseline_probabilities`.

    The seed of boosted trees only selects rows for early stopping, so they are trained once.
    """
    seeds = range(1 if model.boosting else _MLP_SEED_COUNT)
    return np.stack([train_other_model(model, rows, np.random.default_rng(seed)) for seed in seeds])


@dataclass(frozen=True)
class SimulatedValuator:
    """Simulates `model`. `valuator` is that of the nearest model with a fast estimate.

    The seed is fixed and the rounding is that of the fast estimate, so a repeated request reveals
    nothing more of the evidence.
    """

    valuator: Valuator
    task_rows: TaskRows
    model: ModelSpec
    load_releases: Callable[[SellerProfile], SellerReleases]

    def simulate_valuation(
        self,
        valuation: Valuation,
        profiles: Sequence[SellerProfile],
        report_progress: Callable[[float], None],
    ) -> Valuation:
        """Return `valuation` with the gains of `profiles`, and of those that it sells."""
        valuation = replace(valuation, fast_offered_gain=valuation.offered_gain)
        if not self.model.has_fast_estimate:
            valuation = self._replace_baseline(valuation)
        if not profiles:
            return valuation
        profiles = sorted(profiles, key=lambda profile: profile.seller_id)
        sold_ids = {line.seller_id for line in valuation.lines}
        sold = [profile for profile in profiles if profile.seller_id in sold_ids]
        if 0 < len(sold) < len(profiles):
            # The sold mix comes first, so that no other seller changes its gain.
            rows = DrawnRows() if self.model.has_fast_estimate else None
            offered = self.simulate_mix(sold, lambda share: report_progress(share / 2), rows)
            predicted = self.simulate_mix(profiles, lambda x: report_progress((1 + x) / 2), rows)
        else:
            predicted = offered = self.simulate_mix(profiles, report_progress)
        if sold:
            valuation = replace(
                valuation,
                offered_gain=self._round_gain(offered.predicted_gain),
                offered_interval=self._round_interval(offered, valuation.selection_bias),
            )
        return self._add_prediction(valuation, predicted, profiles)

    def simulate_mix(
        self,
        profiles: Sequence[SellerProfile],
        report_progress: Callable[[float], None],
        drawn_rows: DrawnRows | None = None,
    ) -> Estimate:
        """Return the unrounded gain over `model` trained on the buyer's rows alone."""
        session, model = self.valuator.session, self.model

        def simulate_model(model: ModelSpec, start: float, end: float) -> Estimate:
            return simulate_mix(
                self.task_rows,
                model,
                session,
                profiles,
                self._generator,
                is_corrected=self.model.has_fast_estimate,
                drawn_rows=drawn_rows,
                report_progress=lambda share: report_progress(start + share * (end - start)),
            )

        if model.has_fast_estimate:
            mix = session.estimate_mix(profiles, is_final=True).mix
            return include_unsketched_classes(session.fusion, mix, simulate_model(model, 0, 1))
        nearest = simulate_model(model.get_nearest_fast_model(), 0, _NEAREST_WORK_SHARE)
        offset = session.task.baseline_score - self._baseline_score
        simulated = shift_gains(simulate_model(model, _NEAREST_WORK_SHARE, 1), offset)
        fast = session.estimate_mix(profiles, is_final=True).estimate
        return correct_estimate(model, simulated, nearest, fast)

    @cached_property
    def _generator(self) -> TableGenerator:
        return TableGenerator(self.task_rows.public, self.load_releases)

    @cached_property
    def _baseline_probabilities(self) -> FloatArray:
        session = self.valuator.session
        if self.model.has_fast_estimate:
            return session.task.baseline_probabilities
        return session.cache.get_or_compute(
            ("simulated_baseline", msgspec.json.encode(self.model).decode()),
            lambda: train_baseline(self.task_rows.buyer, self.model),
        )

    @cached_property
    def _baseline_score(self) -> float:
        scorer = self.valuator.session.task.scorer
        return float(np.mean([*map(scorer.compute_score, self._baseline_probabilities)]))

    def _replace_baseline(self, valuation: Valuation) -> Valuation:
        if valuation.current_score is None:  # These gains are over the nearest model's baseline.
            valuation = replace(valuation, delivered_class_gains={}, delivered_group_gains={})
        return replace(
            valuation,
            baseline_score=round_baseline_score(self._baseline_score),
            delivered_baseline_score=valuation.baseline_score,
        )

    def _add_prediction(
        self, valuation: Valuation, estimate: Estimate, profiles: Sequence[SellerProfile]
    ) -> Valuation:
        session, breakdown = self.valuator.session, self.valuator.breakdown
        means = np.mean([*map(breakdown.scorer.compute_row_means, self._baseline_probabilities)], 0)
        breakdown = replace(breakdown, baseline_row_means=means)
        mix = session.include_stored_rows(session.estimate_mix(profiles, is_final=True).mix)
        shares = estimate_unlisted_shares(session.task, mix)
        return replace(
            valuation,
            predicted_gain=self._round_gain(estimate.predicted_gain),
            gain_interval=self._round_interval(estimate, valuation.selection_bias),
            **breakdown.describe_pooled_gains(estimate, shares)._asdict(),
            learning_curve=tuple(
                (row_count, self._round_gain(gain)) for row_count, gain in estimate.learning_curve
            ),
        )

    def _round_gain(self, gain: float) -> float:
        return round_figure(min(max(gain, -self._baseline_score), 100 - self._baseline_score))

    def _round_interval(self, estimate: Estimate, selection_bias: float) -> tuple[float, float]:
        lower, upper = estimate.gain_interval
        return round_interval(self._baseline_score, lower - selection_bias, upper)
