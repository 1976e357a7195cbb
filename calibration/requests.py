"""The requests that the calibration values in one corpus market, beside their ground truth."""

import functools
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import get_args

import numpy as np

from calibration.corpus.market import LARGE_SELLER_ROW_COUNT, CorpusMarket, Split
from calibration.corpus.tasks import CorpusTask, Training, list_tasks
from calibration.corpus.truth import (
    TrueScores,
    run_training,
    select_scores,
)
from calibration.histories import History, HistoryKind, get_history
from calibration.simulate import EvidenceLevel, MarketSimulation
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import (
    FINAL_STAGES,
    SCREENING_STAGES,
    ClassifierBuilder,
    Classifiers,
)
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.segments import add_sketches
from lattice_exchange.valuation.tasks.task import PreparedTask

EvidenceState = EvidenceLevel | HistoryKind

_MAX_MIX_COUNT = 16
_MIN_DOZENS_SIZE = 12
# The shares of the tasks that are also valued on 600 rows, and with a mix that has no pilots.
_SMALL_VALIDATION_SHARE, _UNPILOTED_SHARE = 0.15, 0.6
_HISTORY_KINDS: tuple[HistoryKind, ...] = (
    *("append", "new_classes", "relabelled_append", "erasure"),
    *("duplicates", "relabelled_append", "erasure"),
)
# A history that changes the final table is trained for this many tasks.
_RETRAINED_TASK_COUNT = 4


@dataclass(frozen=True)
class RequestKey:
    """Identifies one mix on one task.

    Attributes:
        state: The evidence of all sellers, or the history of one.
        is_large: Whether every seller has at least `LARGE_SELLER_ROW_COUNT` rows.
        is_varied: See `MarketSimulation`.
    """

    market_name: str
    task_index: int
    seller_ids: tuple[str, ...]
    split: Split
    state: EvidenceState
    is_large: bool
    is_varied: bool

    @property
    def is_standard(self) -> bool:
        """Whether the targets for the error apply, besides that for the coverage."""
        has_usual_evidence = self.state == "full" and not self.is_varied
        return self.is_large and self.split == "validation" and has_usual_evidence


@dataclass(frozen=True)
class Request:
    """The estimator's inputs for one stage.

    Attributes:
        sessions: The task under each metric that its validation rows define.
        true_scores: With and without the sellers, in [0, 1].
    """

    key: RequestKey
    sessions: dict[Metric, TaskSession]
    mix: Mix
    classifiers: Classifiers
    true_scores: dict[Metric, tuple[float, float]]


class RequestBuilder:
    """Draws the requests of one market. Its name is the seed."""

    def __init__(
        self,
        simulation: MarketSimulation,
        true_scores: TrueScores,
        history_kind: HistoryKind | None = None,
    ) -> None:
        """With `history_kind`, draw only the requests for a history of that kind."""
        self._is_history_only = history_kind is not None
        self._simulation, self._market, self._truth = simulation, simulation.market, true_scores
        seed = zlib.crc32((simulation.name + simulation.suffix).encode())
        self._random = random = np.random.default_rng(seed)
        self._tasks = list_tasks(self._market)
        self._seller_ids = sorted({key for x in self._tasks for mix in x.mixes for key in mix})
        self._history_seller_id = str(random.choice(self._seller_ids[:5]))
        self._history_kind = history_kind or _HISTORY_KINDS[random.integers(len(_HISTORY_KINDS))]
        self._get_profile = functools.cache(self._build_profile)

    def iterate_requests(self) -> Iterator[Request]:
        """Yield some mixes of each task, also with fewer validation rows and other evidence."""
        ids, random = tuple(self._market.sellers), self._random
        for index, task in enumerate(self._tasks):
            if not self._truth.has_scores(self._market, task.baseline):
                continue
            mixes = [x for x in task.mixes if self._has_truth(task, x)]
            mixes.sort(key=lambda mix: random.random() * (len(mix) < _MIN_DOZENS_SIZE))
            states: list[tuple[tuple[str, ...], EvidenceState]]
            changed: list[tuple[tuple[str, ...], EvidenceState]]
            changed = [(mix, self._history_kind) for mix in self._list_history_mixes(index, mixes)]
            if self._is_history_only:
                yield from self._build_requests(index, task, "validation", changed)
                continue
            states = [(mix, "full") for mix in mixes[:_MAX_MIX_COUNT]]
            if random.random() < _SMALL_VALIDATION_SHARE:
                yield from self._build_requests(index, task, "small_validation", states[:6])
            if random.random() < _UNPILOTED_SHARE:
                states += [(mix, "sketch") for mix in mixes if set(mix) <= set(ids[2:5])]
            states += [
                (mix, "projected") for mix in mixes if mix == ids[1:2] and self._is_projected
            ]
            yield from self._build_requests(index, task, "validation", states + changed)

    def iterate_usual_requests(self) -> Iterator[Request]:
        """Yield every mix of each task, only with all validation rows and unchanged sellers."""
        for index, task in enumerate(self._tasks):
            states: list[tuple[tuple[str, ...], EvidenceState]]
            states = [(mix, "full") for mix in task.mixes if self._has_truth(task, mix)]
            yield from self._build_requests(index, task, "validation", states)

    @property
    def _is_projected(self) -> bool:
        """Whether a seller is also valued with pilots of format 1, as in some wide markets."""
        is_wide = self._simulation.context.transform.has_dropped_columns
        return is_wide and self._history_kind == "append"

    @functools.cached_property
    def _prior(self) -> ClassMoments:
        sketches = [self._simulation.get_evidence(key)[0] for key in self._seller_ids]
        return fit_market_prior(self._simulation.context, [x for x in sketches if x.counts.any()])

    @functools.cached_property
    def _history(self) -> History:
        return get_history(self._simulation, self._history_seller_id, self._history_kind)

    def _has_truth(self, task: CorpusTask, seller_ids: tuple[str, ...]) -> bool:
        return self._truth.has_scores(self._market, task.get_training(seller_ids))

    def _list_history_mixes(
        self, task_index: int, mixes: list[tuple[str, ...]]
    ) -> list[tuple[str, ...]]:
        if len(self._history.row_indices):
            return [(self._history_seller_id,)] * (task_index < _RETRAINED_TASK_COUNT)
        return sorted((x for x in mixes if self._history_seller_id in x), key=len)[:3]

    def _build_requests(
        self,
        task_index: int,
        corpus_task: CorpusTask,
        split: Split,
        states: list[tuple[tuple[str, ...], EvidenceState]],
    ) -> Iterator[Request]:
        simulation, baseline = self._simulation, corpus_task.baseline
        if not states:
            return
        try:
            task = simulation.prepare_task(baseline, split)
        except LatticeError as error:
            print(f"{simulation.name}: the exchange refuses task {task_index}: {error}")
            return
        builder, labels = ClassifierBuilder(task, LocalResultCache()), task.scorer.labels
        baseline_scores = self._get_true_scores(self._market, baseline, split)
        sessions = {
            x: _create_session(task, Scorer.from_sorted_labels(labels, x, baseline.operating_point))
            for x in get_args(Metric)
            if np.isfinite(baseline_scores[x])
        }
        for seller_ids, state in states:
            profiles = [self._get_profile(x, self._select_state(x, state)) for x in seller_ids]
            if not all(profiles):
                continue
            training, market = corpus_task.get_training(seller_ids), self._get_final_market(state)
            mix = Mix.from_profiles(filter(None, profiles), len(task.train.labels))
            if training.buyer_share is not None:
                mix = mix.reweight_sources(mix.row_counts, training.buyer_share)
            scores = self._get_true_scores(market, training, split)
            scored = {x: session for x, session in sessions.items() if np.isfinite(scores[x])}
            true_scores = {x: (scores[x], baseline_scores[x]) for x in scored}
            min_row_count = min(len(market.sellers[key].labels) for key in seller_ids)
            is_large = min_row_count >= LARGE_SELLER_ROW_COUNT
            key = RequestKey(
                market.name, task_index, seller_ids, split, state, is_large, simulation.is_varied
            )
            for stages in (SCREENING_STAGES, FINAL_STAGES):
                classifiers = builder.build_classifiers(mix, stages[task.model.kind])
                yield Request(key, scored, mix, classifiers, true_scores)

    def _select_state(self, seller_id: str, state: EvidenceState) -> EvidenceState:
        is_unchanged = state == self._history_kind and seller_id != self._history_seller_id
        return "full" if is_unchanged else state

    def _get_final_market(self, state: EvidenceState) -> CorpusMarket:
        if state != self._history_kind:
            return self._market
        table = self._history.build_final_table(self._market.sellers[self._history_seller_id])
        sellers = {**self._market.sellers, self._history_seller_id: table}
        return replace(self._market, sellers=sellers)

    def _get_true_scores(
        self, market: CorpusMarket, training: Training, split: Split
    ) -> dict[str, float]:
        if self._truth.has_scores(market, training):
            row = self._truth.get_row(market, training)
        else:
            row = self._simulation.get_or_compute(
                f"truth-{training.compute_key(market)}", lambda: run_training(market, training)
            )
        return {metric: score / 100 for metric, score in select_scores(row, split).items()}

    def _build_profile(self, seller_id: str, state: EvidenceState) -> SellerProfile | None:
        """Return None if the seller's sketch lists no class."""
        match state:
            case "full" | "projected" | "sketch":
                sketch, pilots = self._simulation.get_evidence(seller_id, state)
                history = History([sketch], pilots)
            case _:
                history = self._history
        if not all(segment.credited_row_count for segment in history.segments):
            return None
        first, *appended = history.segments
        return build_seller_profile(
            self._simulation.context,
            self._prior,
            seller_id=seller_id,
            commitment_id=f"{seller_id}-{state}",
            listing_sequence=0,
            sketch=add_sketches(history.segments),
            pilots=history.pilots,
            segments=list(enumerate(history.segments)),
            pilot_sketches={pilot.pilot_id: first for pilot in history.pilots if appended},
        )


def _create_session(task: PreparedTask, scorer: Scorer) -> TaskSession:
    baseline_score = float(np.mean([*map(scorer.compute_score, task.baseline_probabilities)]))
    return TaskSession(replace(task, scorer=scorer, baseline_score=baseline_score))
