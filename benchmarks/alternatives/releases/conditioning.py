"""Moves synthetic rows until their statistics agree with the released ones, up to the noise."""

import numpy as np
from scipy.ndimage import uniform_filter1d

from benchmarks.alternatives.releases.linear_algebra import (
    clip_rows,
    compute_clip_factors,
    compute_lift,
    compute_transport,
    encode_one_hot,
    sum_groups,
)
from lattice_exchange.valuation.statistics.sketch import shrink_symmetric_matrix

_BAND_EDGES = np.array([0, 24, 64, 128, 256, 512, 1024])


def compute_displacements(coefficients, differences, variances, groupings, span_rank, exponent=1):
    """Return the posterior mean of D, given that `coefficients.T @ D + noise = differences`.

    A row of D sums one effect for each of `groupings`, and its own. The effects' variances maximize
    the likelihood in each band of axes. The result is a list of factors: D sums `left @ right`, or
    `right[left]` for a grouping.

    Args:
        variances: The noise variance of each statistic.
        groupings: Pairs of each row's group and each group's relative variance.
        span_rank: The number of leading axes that span the class means.
    """
    loads = [sum_groups(coefficients, groups, len(x)).astype(float) for groups, x in groupings]
    kernels = [(load.T * x) @ load for load, (_, x) in zip(loads, groupings, strict=True)]
    kernels = np.array([*kernels, coefficients.T @ coefficients])
    effects = []
    for band in np.split(differences, _BAND_EDGES + max(span_rank, 4), axis=1):
        if not band.size:
            continue
        scales = np.sum(band**2) / band.shape[1] / np.einsum("kii->k", kernels) / len(kernels)
        for _ in range(15):
            precision = np.linalg.inv(np.tensordot(scales, kernels, 1) + np.diag(variances))
            solution = precision @ band
            effect = scales[:, None, None] * solution
            ratios = np.tensordot(kernels, solution @ solution.T) / np.tensordot(kernels, precision)
            scales = scales * np.clip(ratios, 0.2, 5)
        effects.append(effect)
    *group_effects, row_effects = np.concatenate(effects, axis=2)
    displacements = coefficients @ np.float32(row_effects)
    for (groups, relative), load, effect in zip(groupings, loads, group_effects, strict=True):
        displacements += np.float32(relative[:, None] * load @ effect)[groups]
    return displacements


def match_moments(rows, labels, groupings, release, counts, covariance):
    """Apply `release`, a `Moments`, to `rows` in place. `counts` are the released label counts."""
    start = rows @ release.matrix + release.offset
    points, fraction = start.copy(), len(rows) / counts.sum()
    if release.sums is None:
        labels, counts = 0 * labels, counts.sum(keepdims=True)

    def match_sums():
        factors = compute_clip_factors(points, release.radius)
        coefficients = encode_one_hot(labels, len(counts)) * factors
        differences = fraction * release.sums - coefficients.T @ points
        variances = np.full(len(counts), (fraction * release.sum_deviation) ** 2)
        points[:] += compute_displacements(
            coefficients, differences, variances, groupings, len(counts) - 1
        )

    if release.sums is not None:
        match_sums()
    _match_covariances(points, labels, release, counts)
    if release.sums is not None:
        match_sums()
    rows += (points - start) @ compute_lift(covariance, release.matrix)


def _match_covariances(points, labels, release, counts):
    """Transport each label's `points` by a denoised common change, plus its own."""
    listed = np.flatnonzero(np.bincount(labels, minlength=len(counts)) > 1)
    changes, variances = [], (release.moment_deviation / counts[listed]) ** 2
    for label in listed:
        clipped = clip_rows(points[labels == label], release.radius)
        change = release.second_moments[label] / counts[label] - clipped.T @ clipped / len(clipped)
        changes.append(change)
    weights = 1 / variances / np.sum(1 / variances)
    means = sum_groups(points, labels, len(counts))
    means /= np.maximum(np.bincount(labels, minlength=len(counts)), 1)[:, None]
    points -= means[labels]
    scatter, width = points.T @ points / len(points), points.shape[1]
    common = _denoise_change(np.tensordot(weights, changes, 1), weights**2 @ variances, scatter)
    for label, change, variance in zip(listed, changes, variances, strict=True):
        block = points[labels == label]
        source = (block.T @ block + width * scatter) / (len(block) + width)
        change = common + shrink_symmetric_matrix(change - common, variance)
        points[labels == label] = block @ compute_transport(source, change) + means[label]


def _denoise_change(change, noise_variance, covariance):
    """Keep the smooth correction of the eigenvalues of `covariance`, and shrink the remainder."""
    axes = np.linalg.eigh(covariance)[1]
    corrections = uniform_filter1d(np.sum(axes * (change @ axes), axis=0), len(axes) // 16 + 1)
    smooth = (axes * corrections) @ axes.T
    return smooth + shrink_symmetric_matrix(change - smooth, noise_variance)


def match_statistics(rows, labels, groupings, statistics, counts, fixed_weights=None):
    """Apply `CellSums` and `Gradient`s to `rows` in place, keeping `rows @ fixed_weights`."""
    fraction = len(rows) / counts.sum()
    coefficients, sums = zip(*(x.compute_statistic(rows, labels) for x in statistics), strict=True)
    differences = fraction * np.vstack([x.sums for x in statistics]) - np.vstack(sums)
    deviations = np.concatenate([np.full(len(x.sums), x.deviation) for x in statistics])
    if fixed_weights is not None:
        logits = rows @ fixed_weights
        logits -= logits.mean(axis=0)
        lift = np.linalg.pinv(logits.T @ logits, 1e-5, hermitian=True) @ (logits.T @ rows)
        differences -= differences @ fixed_weights @ lift
    variances = (fraction * deviations) ** 2
    displacements = compute_displacements(
        np.hstack(coefficients), differences, variances, groupings, len(counts) - 1
    )
    rows += displacements
    if fixed_weights is not None:
        rows -= displacements @ fixed_weights @ lift
