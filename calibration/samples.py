"""The estimator's inputs for the mixes of a corpus market, beside their ground truth."""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import get_args

import numpy as np

from calibration.corpus.market import LARGE_SELLER_ROW_COUNT, Split
from calibration.corpus.tasks import CorpusTask, list_tasks
from calibration.corpus.truth import TrueScores, load_outcomes
from calibration.row_sample import RowSample
from calibration.simulate import EvidenceLevel, MarketSimulation
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import (
    FINAL_STAGES,
    SCREENING_STAGES,
    ClassifierBuilder,
    Stage,
)
from lattice_exchange.valuation.estimation.covariates import Covariates, describe_mix
from lattice_exchange.valuation.estimation.error_sources import TaskNoise
from lattice_exchange.valuation.estimation.row_model import build_row_terms
from lattice_exchange.valuation.estimation.scores import ClassifierScores, score_classifiers
from lattice_exchange.valuation.estimation.untested_rows import (
    add_unlisted_classes,
    estimate_untested_rows,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.result_cache import LocalResultCache

_MAX_MIX_COUNT = 16
_MIN_DOZENS_SIZE = 12
# The shares of the tasks that are also valued on 600 rows, and with a mix that has no pilots.
_SMALL_VALIDATION_SHARE, _UNPILOTED_SHARE = 0.15, 0.4

_Request = tuple[tuple[str, ...], EvidenceLevel]


@dataclass(frozen=True)
class Sample:
    """One mix on one task at one stage. Scores are in [0, 1].

    Attributes:
        is_large: Whether every seller has at least `LARGE_SELLER_ROW_COUNT` rows.
        is_varied: See `MarketSimulation`.
        true_scores: With and without the sellers.
    """

    market_name: str
    task_index: int
    seller_ids: tuple[str, ...]
    split: Split
    level: EvidenceLevel
    is_large: bool
    is_varied: bool
    stage: Stage
    covariates: Covariates
    rows: RowSample
    scores: dict[Metric, ClassifierScores]
    noise: dict[Metric, TaskNoise]
    true_scores: dict[Metric, tuple[float, float]]

    @property
    def is_standard(self) -> bool:
        """Whether the targets for the error apply, besides that for the coverage."""
        has_usual_evidence = self.level == "full" and not self.is_varied
        return self.is_large and self.split == "validation" and has_usual_evidence

    @property
    def has_dozens(self) -> bool:
        """Whether the mix has a dozen sellers or more."""
        return len(self.seller_ids) >= _MIN_DOZENS_SIZE

    def compute_error(self, metric: Metric, score: float) -> float:
        """Return the gain of `score` over the exchange's baseline, minus the true gain."""
        true_score, true_baseline = self.true_scores[metric]
        return score - self.scores[metric].scores["baseline"] - (true_score - true_baseline)


class SampleBuilder:
    """Runs the estimator's measurements on one market."""

    def __init__(
        self,
        simulation: MarketSimulation,
        true_scores: TrueScores,
        stages: Sequence[Stage] = get_args(Stage),
    ) -> None:
        self._stages = stages
        self._simulation, self._market, self._truth = simulation, simulation.market, true_scores
        self._random = np.random.default_rng(zlib.crc32(simulation.name.encode()))
        sketches = {key: simulation.get_evidence(key)[0] for key in self._market.sellers}
        self._sketches = {key: sketch for key, sketch in sketches.items() if sketch.counts.any()}
        self._prior = fit_market_prior(simulation.context, list(self._sketches.values()))
        self._profiles: dict[tuple[str, EvidenceLevel], SellerProfile] = {}

    def build_samples(self) -> list[Sample]:
        """Value some mixes of each task, also with fewer validation rows and less evidence."""
        samples: list[Sample] = []
        ids = tuple(self._market.sellers)
        for index, task in enumerate(list_tasks(self._market)):
            mixes = [mix for mix in task.mixes if self._can_compare(task, mix)]
            mixes.sort(key=lambda mix: self._random.random() * (len(mix) < _MIN_DOZENS_SIZE))
            requests: list[_Request] = [(mix, "full") for mix in mixes[:_MAX_MIX_COUNT]]
            if self._random.random() < _SMALL_VALIDATION_SHARE:
                samples += self._value_task(index, task, "small_validation", requests[:6])
            if self._random.random() < _UNPILOTED_SHARE:
                requests += [(mix, "sketch") for mix in mixes if set(mix) <= set(ids[2:4])]
            requests += [(mix, "projected") for mix in mixes if mix == ids[1:2]]
            samples += self._value_task(index, task, "validation", requests)
        return samples

    def _can_compare(self, task: CorpusTask, seller_ids: tuple[str, ...]) -> bool:
        """Return whether every seller has a listed class, and the true gain is known."""
        trainings = task.baseline, task.get_training(seller_ids)
        return self._sketches.keys() >= set(seller_ids) and all(
            self._truth.has_scores(self._market, training) for training in trainings
        )

    def _value_task(
        self, task_index: int, corpus_task: CorpusTask, split: Split, requests: list[_Request]
    ) -> Iterator[Sample]:
        simulation, market, baseline = self._simulation, self._market, corpus_task.baseline
        kind, point = baseline.model.kind, baseline.operating_point
        stages = [x for x in (SCREENING_STAGES[kind], FINAL_STAGES[kind]) if x in self._stages]
        if not (stages and requests):
            return
        try:
            task = simulation.prepare_task(baseline, split)
        except LatticeError as error:
            print(f"{market.name}: the exchange refuses task {task_index}: {error}")
            return
        builder = ClassifierBuilder(task, LocalResultCache())
        validation, labels = market.buyers[baseline.buyer_id].get_split(split), task.scorer.labels
        order = np.argsort(baseline.map_labels(validation.labels), kind="stable")
        scorers = [Scorer.from_sorted_labels(labels, metric, point) for metric in get_args(Metric)]
        noise = {
            stage: {x.metric: TaskNoise.from_task(task, x, stage) for x in scorers}
            for stage in stages
        }
        for seller_ids, level in requests:
            training = corpus_task.get_training(seller_ids)
            predictions = load_outcomes(simulation.corpus_directory, market, training).predictions
            true_accuracies = np.mean(predictions[:, order] == labels, axis=0)
            profiles = [self._get_profile(seller_id, level) for seller_id in seller_ids]
            mix = Mix.from_profiles(profiles, len(task.train.labels))
            if training.buyer_share is not None:
                mix = mix.reweight_sources(mix.row_counts, training.buyer_share)
            true_scores = {
                scorer.metric: (
                    self._truth.get_score(market, training, scorer.metric, split) / 100,
                    self._truth.get_score(market, baseline, scorer.metric, split) / 100,
                )
                for scorer in scorers
            }
            min_row_count = min(len(market.sellers[key].labels) for key in seller_ids)
            untested = estimate_untested_rows(task, mix)
            for stage in stages:
                classifiers = add_unlisted_classes(builder.build_classifiers(mix, stage), untested)
                description = describe_mix(task, mix, classifiers, untested)
                terms = build_row_terms(task, classifiers, description)
                yield Sample(
                    market_name=market.name,
                    task_index=task_index,
                    seller_ids=seller_ids,
                    split=split,
                    level=level,
                    is_large=min_row_count >= LARGE_SELLER_ROW_COUNT,
                    is_varied=simulation.is_varied,
                    stage=stage,
                    covariates=description.covariates,
                    rows=RowSample.from_rows(terms, labels, true_accuracies),
                    scores={
                        x.metric: score_classifiers(x, classifiers, description)[0] for x in scorers
                    },
                    noise=noise[stage],
                    true_scores=true_scores,
                )

    def _get_profile(self, seller_id: str, level: EvidenceLevel) -> SellerProfile:
        if (seller_id, level) not in self._profiles:
            sketch, pilots = self._simulation.get_evidence(seller_id, level)
            self._profiles[seller_id, level] = build_seller_profile(
                self._simulation.context,
                self._prior,
                seller_id=seller_id,
                commitment_id=f"{seller_id}-{level}",
                listing_sequence=0,
                sketch=sketch,
                pilots=pilots,
            )
        return self._profiles[seller_id, level]
