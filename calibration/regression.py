"""What the fits share: standard scores, and a network's gradient."""

from collections.abc import Mapping, Sequence

import numpy as np
from scipy.special import expit

from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.estimation.covariate_network import (
    CovariateRange,
    standardize_values,
)

_MIN_DEVIATION = 0.01


def compute_network_gradients(
    values: FloatArray, inputs: FloatArray, outputs: FloatArray, slopes: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the gradients in both matrices of `evaluate_network`, given its results' `slopes`."""
    sums = values @ inputs
    gates = expit(sums)
    return (
        values.T @ (slopes @ outputs[1:].T * gates * (1 + sums * (1 - gates))),
        np.vstack([slopes.sum(axis=0), (sums * gates).T @ slopes]),
    )


def restore_fixed_values(parameters: FloatArray, fixed_values: FloatArray) -> None:
    """Copy `fixed_values` to `parameters`, except where they are NaN."""
    np.copyto(parameters, fixed_values, where=~np.isnan(fixed_values))


def standardize_covariates(
    samples: Sequence[Mapping[str, float]], previous: Mapping[str, CovariateRange] | None = None
) -> tuple[dict[str, CovariateRange], FloatArray, BoolArray]:
    """Return the covariates' ranges, their standard scores, and which of those are indicators.

    The first column of the standard scores is the intercept. With `previous`, only its covariates
    are read. Each keeps its mean and deviation, and its range can only grow.
    """
    names = list(previous or samples[0])
    values = np.array([[sample[name] for name in names] for sample in samples], float)
    deviations = np.maximum(values.std(axis=0), _MIN_DEVIATION)
    columns = values.min(axis=0), values.mean(axis=0), values.max(axis=0), deviations
    ranges = np.column_stack(columns).round(4)
    if previous:
        for row, known in zip(ranges, previous.values(), strict=True):
            row[:] = known._replace(lower=min(known.lower, row[0]), upper=max(known.upper, row[2]))
    scores = np.ones((len(values), 1 + len(names)), np.float32)
    scores[:, 1:] = [standardize_values(row, ranges) for row in values]
    is_indicator = np.append(True, np.isin(values, (0, 1)).all(axis=0))
    named_ranges = dict(zip(names, map(CovariateRange._make, ranges.tolist()), strict=True))
    return named_ranges, scores, is_indicator
