"""Fits the score models, and then the error model to their errors on sources that they left out."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from calibration.corpus.catalogue import get_layout, get_source, is_held_out, is_real
from calibration.error_fit import ErrorSample, fit_error_model
from calibration.parallel import map_in_parallel
from calibration.requests import RequestKey
from calibration.samples import Sample
from calibration.score_fit import ScoreSample, fit_score_model
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES
from lattice_exchange.valuation.estimation.constants import (
    METHOD_VERSION,
    Constants,
    FittedMarkets,
    Manifest,
    compute_digest,
)
from lattice_exchange.valuation.estimation.error_model import ErrorMargins
from lattice_exchange.valuation.estimation.model_inputs import (
    build_error_inputs,
    build_score_inputs,
)
from lattice_exchange.valuation.estimation.score_model import ScoreModel

_FOLD_COUNT = 10
# Errors are correlated within a market and a source, so weights grow more slowly than counts.
_MARKET_EXPONENT, _SOURCE_EXPONENT = -0.7, -0.5
_REAL_WEIGHT = 1.5
# The requests for which the targets for the error apply are costly, so the corpus has few.
_STANDARD_WEIGHT = 2.0


class FitResult(NamedTuple):
    """New `constants`. For each of `samples`, `scores` and `margins` left out its source."""

    constants: Constants
    samples: Sequence[Sample]
    scores: list[float]
    margins: list[ErrorMargins]


def fit_constants(samples: Sequence[Sample], previous: Constants | None = None) -> FitResult:
    """Fit every constant of the fast estimate, or only the weights that `previous` lacks."""
    score_models, scores = fit_score_models(samples, previous.score_models if previous else None)
    requests = [sample.key for sample in samples]
    error_samples = [
        ErrorSample(
            inputs=build_error_inputs(sample.measurements, score),
            error=sample.true_score - score,
            weight=weight,
            source=get_source(sample.key.market_name),
            market_name=sample.key.market_name,
        )
        for sample, score, weight in zip(samples, scores, weight_requests(requests), strict=True)
    ]
    error_model, margins = fit_error_model(
        error_samples, list_folds(requests), previous.error_model if previous else None
    )
    markets = describe_markets(requests, previous.manifest.markets if previous else None)
    manifest = Manifest(METHOD_VERSION, markets, compute_digest(score_models, error_model))
    return FitResult(Constants(manifest, score_models, error_model), samples, scores, margins)


def fit_score_models(
    samples: Sequence[Sample], previous: Mapping[ModelKind, ScoreModel] | None = None
) -> tuple[dict[ModelKind, ScoreModel], list[float]]:
    """Return the models, and each sample's score from a fit without its fold of sources."""
    requests = [sample.key for sample in samples]
    folds = list_folds(requests)
    fold_by_source = {source: fold for fold in folds for source in fold}
    keys = [(x.measurements.kind, fold_by_source[get_source(x.key.market_name)]) for x in samples]
    pairs = [
        (key, ScoreSample(build_score_inputs(sample.measurements), sample.true_score, weight))
        for key, sample, weight in zip(keys, samples, weight_requests(requests), strict=True)
    ]

    def fit_without_fold(job: tuple[ModelKind, tuple[str, ...]]) -> ScoreModel:
        selected = [x for key, x in pairs if key[0] == job[0] and key != job]
        return fit_score_model(selected, previous[job[0]] if previous else None)

    jobs = [(kind, fold) for kind in FINAL_STAGES for fold in (*folds, ())]
    models = dict(zip(jobs, map_in_parallel(fit_without_fold, jobs), strict=True))
    scores = [models[key].predict_score(sample.inputs) for key, sample in pairs]
    return {kind: models[kind, ()] for kind in FINAL_STAGES}, scores


def describe_markets(
    keys: Sequence[RequestKey], previous: FittedMarkets | None = None
) -> FittedMarkets:
    """Return the sources, the layouts and the number of the markets of `keys`."""
    names = {key.market_name for key in keys}
    sources, layouts = (set(map(get_part, names)) for get_part in (get_source, get_layout))
    if previous:
        sources, layouts = sources.union(previous.sources), layouts.union(previous.layouts)
    return FittedMarkets(sorted(sources), sorted(layouts), len(names))


def list_folds(keys: Sequence[RequestKey]) -> list[tuple[str, ...]]:
    """Divide the sources, so that the folds have equal shares of the real ones."""
    sources = sorted({get_source(key.market_name) for key in keys})
    sources.sort(key=is_real)
    return [tuple(sources[index::_FOLD_COUNT]) for index in range(_FOLD_COUNT)]


def weight_requests(keys: Sequence[RequestKey]) -> list[float]:
    """Return the weight of each of `keys` in a fit.

    Raises:
        ValueError: One of `keys` is from a held-out market.
    """
    sample_counts = Counter(key.market_name for key in keys)
    if held_out_names := sorted(filter(is_held_out, sample_counts)):
        raise ValueError(f"keys must not be from held-out markets, got {held_out_names}")
    # Each encoder of an image set counts as a source, so that few wide embeddings have weight.
    prefixes = {name: name.rpartition("-")[0] for name in sample_counts}
    market_counts = Counter(prefixes.values())
    weights = {
        name: count**_MARKET_EXPONENT
        * market_counts[prefixes[name]] ** _SOURCE_EXPONENT
        * _REAL_WEIGHT ** is_real(name)
        for name, count in sample_counts.items()
    }
    return [weights[key.market_name] * _STANDARD_WEIGHT**key.is_standard for key in keys]
