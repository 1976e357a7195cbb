"""The components of a table without a mixture: public clusters, reweighted to its sketch."""

import numpy as np
from scipy.optimize import nnls
from scipy.special import expit

from lattice_exchange.mixtures.geometry import sum_groups
from lattice_exchange.models.label_counts import MARGIN_EDGES
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.pilots.coordinator import LabelCounts
from lattice_exchange.valuation.pilots.models import SellerPilots
from lattice_exchange.valuation.simulation.components import (
    Component,
    build_pooled_shape,
    build_shapes,
)
from lattice_exchange.valuation.simulation.public_rows import PublicRows
from lattice_exchange.valuation.statistics.moments import ClassMeans
from lattice_exchange.valuation.statistics.sketch import compute_clipping_scales

_EDGES = np.array([0, *MARGIN_EDGES, 17])
_MARGINS = (_EDGES[1:] + _EDGES[:-1]) / 2
_NEWTON_STEP_COUNT = 12


class PublicComponents:
    """The public clusters. A class without public rows has one at the mean of all rows."""

    def __init__(self, public: PublicRows) -> None:
        (clusters, classes), dimension = public.clusters, public.coordinates.dimension
        absent = np.setdiff1d(np.arange(public.class_count), classes)
        self._classes = np.append(classes, absent)
        self._masses = np.append(clusters.masses, np.ones(len(absent)))
        covariance = public.covariance * np.mean(public.cluster_norms**2)
        means = _shrink_cluster_means(public, covariance.diagonal())
        self._centers = np.vstack([means, *[public.rows.mean(axis=0)] * len(absent)])
        self._shapes = build_shapes(public, clusters) + [build_pooled_shape(public)] * len(absent)
        self._inputs = self._centers[:, :dimension].astype(float)
        self._ridge = 0.1 * covariance[:dimension, :dimension] + 1e-4 * np.eye(dimension)
        self._contraction = float(compute_clipping_scales(public.rows[:, :dimension]).mean())

    def fit_components(self, moments: ClassMeans, pilots: SellerPilots) -> list[Component]:
        """Match the seller's mean, and infer its label errors from its means and histograms."""
        counts, label_means = moments.counts, moments.means / self._contraction
        histograms = [pilot.label_counts for pilot in pilots.get_models().values()]
        error_rate = min((estimate_error_rate(x) for x in histograms if x), default=None)
        joint_counts = np.diag(counts)
        for _ in range(2):
            class_shares = joint_counts.sum(axis=1) / counts.sum()
            shares = self._tilt_masses(class_shares, moments.shares @ label_means)
            joint_counts = _regress_label_means(label_means, counts, self._average_inputs(shares))
            if error_rate is not None:
                joint_counts = _scale_errors(joint_counts, error_rate)
        label_counts = shares[:, None] * (joint_counts + 1e-6 * np.eye(len(counts)))[self._classes]
        return list(map(Component, self._classes, label_counts, self._centers, self._shapes))

    def _average_inputs(self, shares: FloatArray) -> FloatArray:
        return sum_groups(self._inputs * shares[:, None], self._classes, self._classes.max() + 1)

    def _tilt_masses(self, class_shares: FloatArray, target_mean: FloatArray) -> FloatArray:
        """Return each cluster's share of its class, tilted exponentially towards `target_mean`."""
        multipliers, inputs, classes = np.zeros(len(target_mean)), self._inputs, self._classes
        for _ in range(_NEWTON_STEP_COUNT):
            masses = self._masses * np.exp(np.clip(inputs @ multipliers, -30, 30))
            shares = _normalize_masses(masses, classes)
            weights = shares * class_shares[classes]
            offsets = inputs - self._average_inputs(shares)[classes]
            gradient = target_mean - weights @ inputs - self._ridge @ multipliers
            hessian = (offsets.T * weights) @ offsets + self._ridge
            multipliers += np.linalg.solve(hessian, gradient) / 2
        return 0.98 * shares + 0.02 * _normalize_masses(self._masses, classes)


def _normalize_masses(masses: FloatArray, classes: IntArray) -> FloatArray:
    return np.asarray(masses / np.bincount(classes, masses)[classes])


def _shrink_cluster_means(public: PublicRows, variances: FloatArray) -> FloatArray:
    """Remove the sampling noise's energy from the offsets of the classes, and of their clusters."""
    clusters, classes = public.clusters
    masses, mean = clusters.masses, clusters.masses @ clusters.means / clusters.masses.sum()
    shares = _normalize_masses(masses, classes)
    class_means = sum_groups(clusters.means * shares[:, None], classes, public.class_count)[classes]
    class_count, means = len(np.unique(classes)), np.tile(mean, (len(classes), 1))
    for offsets, freedom in (
        (class_means - mean, class_count - 1),
        (clusters.means - class_means, len(classes) - class_count),
    ):
        for band in public.bands:
            energy = masses @ np.sum(offsets[:, band] ** 2, axis=1) + 1e-9
            signal_share = max(1 - freedom * variances[band].sum() / energy, 0)
            means[:, band] += offsets[:, band] * signal_share**0.5
    return means.astype(np.float32)


def estimate_error_rate(histogram: LabelCounts) -> float:
    """Return the limit, for large margins, of the share of labels that a pilot gets wrong."""
    counts, deviation = histogram.decode_counts(), histogram.noise_deviation
    totals, wrong_counts = counts.sum(axis=1), counts[:, 1:].sum(axis=1)
    grid = np.linspace(0.02, 0.85, 60) ** 2, np.geomspace(0.3, 6, 16), np.linspace(-1.5, 0.3, 10)
    rates, slopes, offsets = (values.reshape(-1, 1) for values in np.meshgrid(*grid))
    expected = 1 - (1 - rates) * expit(slopes * _MARGINS + offsets)
    variances = np.maximum(totals, 0) * expected * (1 - expected) + 2 * deviation**2 + 1e-6
    # A row's effect on its own margin distorts the last bins most, so they are merged.
    is_start = np.cumsum(totals[::-1])[::-1] > 0.12 * totals.sum()
    starts = np.flatnonzero(np.append(True, is_start[1:]))
    residuals = np.add.reduceat(wrong_counts - totals * expected, starts, axis=1)
    deviances = np.sum(residuals**2 / np.add.reduceat(variances, starts, axis=1), axis=1)
    # Of the fits within one standard error, the one with the lowest rate is chosen.
    return float(rates[deviances <= deviances.min() + 1].min())


def _regress_label_means(
    label_means: FloatArray, counts: FloatArray, class_means: FloatArray
) -> FloatArray:
    """Return counts by (class, label), from each label's mean as a mixture of `class_means`."""
    joint_counts, constraint = np.diag(counts), 10 * np.abs(class_means).max() + 1
    design = np.vstack([class_means.T, np.full(len(counts), constraint)])
    for label in np.flatnonzero(counts):
        shares = nnls(design, np.append(label_means[label], constraint), maxiter=10_000)[0]
        shares[label] += 1e-6
        joint_counts[:, label] = counts[label] * shares / shares.sum()
    return joint_counts


def _scale_errors(joint_counts: FloatArray, error_rate: float) -> FloatArray:
    """Keep each class's majority label, and scale its other labels to `error_rate`."""
    counts, identity = joint_counts.sum(axis=0), np.eye(len(joint_counts))
    is_majority = identity[np.argmax(joint_counts + identity * counts / 2, axis=1)]
    errors = joint_counts * (1 - is_majority)
    uniform = np.outer(joint_counts.sum(axis=1), np.sqrt(counts)) * (1 - is_majority)
    errors += uniform * (0.02 * counts.sum() + errors.sum() / 2) / (uniform.sum() + 1e-9)
    errors *= error_rate * counts.sum() / (errors.sum() + 1e-9)
    errors *= np.minimum(1, 0.95 * counts / (errors.sum(axis=0) + 1e-9))
    shares = joint_counts * is_majority + 1e-6 * identity
    return np.asarray(errors + shares / shares.sum(axis=0) * (counts - errors.sum(axis=0)))
