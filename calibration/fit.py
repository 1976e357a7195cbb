"""Fits the fast estimate's constants, on errors of row models that did not see the market."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple, get_args

from calibration.corpus.catalogue import get_layout, get_source, is_real
from calibration.error_fit import ErrorSample, fit_error_model
from calibration.parallel import map_in_parallel
from calibration.samples import Sample
from calibration.stage_fit import Fold, fit_stage, select_left_out
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.constants import (
    METHOD_VERSION,
    Constants,
    FittedMarkets,
    Manifest,
    compute_digest,
    load_constants,
)
from lattice_exchange.valuation.estimation.error_inputs import build_error_inputs
from lattice_exchange.valuation.estimation.error_model import ErrorQuantiles

_STAGE_FOLD_COUNT = 6
# Errors are correlated within a market and a source, so weights grow more slowly than counts.
_MARKET_EXPONENT, _SOURCE_EXPONENT = -0.7, -0.5
_REAL_WEIGHT = 1.5


class FitResult(NamedTuple):
    """New `constants`, and their cross-validation.

    Attributes:
        samples: With the scores of row models that were not fitted on their markets.
        quantiles: For each of `samples` and its metrics, from an error model without its source.
    """

    constants: Constants
    samples: list[Sample]
    quantiles: list[ErrorQuantiles]


def fit_constants(samples: Sequence[Sample], *, refit_stages: bool) -> FitResult:
    """Fit the error model, for the shipped stages or, with `refit_stages`, for new ones."""
    names = {sample.key.market_name for sample in samples}
    sources, layouts = (sorted(set(map(get_part, names))) for get_part in (get_source, get_layout))
    markets, shipped = FittedMarkets(sources, layouts, len(names)), load_constants()
    ordered = sorted(sources, key=is_real)
    folds: list[Fold] = [tuple(ordered[x::_STAGE_FOLD_COUNT]) for x in range(_STAGE_FOLD_COUNT)]
    folds += [()] * refit_stages
    results = map_in_parallel(
        lambda stage: fit_stage([x for x in samples if x.stage == stage], folds), get_args(Stage)
    )
    fits = dict(zip(get_args(Stage), results, strict=True))
    stages, stage_markets = shipped.stages, shipped.manifest.stages
    if refit_stages:
        stages, stage_markets = {stage: fit[()] for stage, fit in fits.items()}, markets
    left_out = [
        sample.apply_constants(select_left_out(fits[sample.stage], sample))
        if _is_fitted(sample.key.market_name, stage_markets)
        else sample
        for sample in samples
    ]
    error_model, quantiles = fit_error_model(list_error_samples(left_out), list(zip(sources)))
    manifest = Manifest(METHOD_VERSION, stage_markets, markets, compute_digest(stages, error_model))
    return FitResult(Constants(manifest, stages, error_model), left_out, quantiles)


def list_error_samples(samples: Sequence[Sample]) -> list[ErrorSample]:
    """Return the gain's error for each of `samples` and its metrics."""
    sample_counts = Counter(sample.key.market_name for sample in samples)
    market_counts = Counter(map(get_source, sample_counts))
    weights = {
        name: count**_MARKET_EXPONENT
        * market_counts[get_source(name)] ** _SOURCE_EXPONENT
        * _REAL_WEIGHT ** is_real(name)
        for name, count in sample_counts.items()
    }
    return [
        ErrorSample(
            inputs=build_error_inputs(measurements),
            error=sample.compute_error(metric),
            weight=weights[sample.key.market_name],
            source=get_source(sample.key.market_name),
            group=(sample.stage, metric),
        )
        for sample in samples
        for metric, measurements in sample.measurements.items()
    ]


def _is_fitted(market_name: str, markets: FittedMarkets) -> bool:
    return get_source(market_name) in markets.sources and get_layout(market_name) in markets.layouts
