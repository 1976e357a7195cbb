"""Estimates how many of a seller's rows have each pair of class and label."""

import numpy as np
from scipy.optimize import nnls
from scipy.special import expit

from lattice_exchange.models.label_counts import MARGIN_EDGES

_EDGES = np.array([0, *MARGIN_EDGES, 17])
_MARGINS = (_EDGES[1:] + _EDGES[:-1]) / 2


def estimate_error_rate(counts, deviation):
    """Return the limit, for large margins, of the share of labels that the pilot gets wrong."""
    totals, wrong_counts = counts.sum(axis=1), counts[:, 1:].sum(axis=1)
    grid = np.linspace(0.02, 0.85, 60) ** 2, np.geomspace(0.3, 6, 24), np.linspace(-1.5, 0.3, 13)
    rates, slopes, offsets = (x.reshape(-1, 1) for x in np.meshgrid(*grid))
    expected = 1 - (1 - rates) * expit(slopes * _MARGINS + offsets)
    variances = np.maximum(totals, 0) * expected * (1 - expected) + 2 * deviation**2
    # A row's effect on its own margin distorts the last bins most, so they are merged.
    starts = np.flatnonzero(np.cumsum(totals[::-1])[::-1] > 0.12 * totals.sum())
    residuals = np.add.reduceat(wrong_counts - totals * expected, starts, axis=1)
    deviances = np.sum(residuals**2 / np.add.reduceat(variances, starts, axis=1), axis=1)
    # Of the fits within one standard error, the one with the lowest rate is chosen.
    return float(rates[deviances < deviances.min() + 1].min())


def regress_label_means(label_means, counts, class_means):
    """Return counts by (class, label), from each label's mean as a mixture of `class_means`."""
    joint, constraint = np.diag(counts), 10 * np.abs(class_means).max()
    design = np.vstack([class_means.T, np.full(len(counts), constraint)])
    for label in np.flatnonzero(counts):
        shares = nnls(design, np.append(label_means[label], constraint))[0]
        joint[:, label] = counts[label] * shares / shares.sum()
    return joint


def estimate_joint_counts(regressed, error_rate):
    """Keep each class's majority label in `regressed`, and scale its others to `error_rate`."""
    counts, identity = regressed.sum(axis=0), np.eye(len(regressed))
    is_majority = identity[np.argmax(regressed + identity * counts / 2, axis=1)]
    errors = regressed * (1 - is_majority)
    uniform = np.outer(regressed.sum(axis=1), np.sqrt(counts)) * (1 - is_majority)
    errors += uniform * (0.02 * counts.sum() + errors.sum() / 2) / uniform.sum()
    errors *= error_rate * counts.sum() / errors.sum()
    errors *= np.minimum(1, 0.95 * counts / (errors.sum(axis=0) + 1e-9))
    shares = regressed * is_majority + 1e-6 * identity
    return errors + shares / shares.sum(axis=0) * (counts - errors.sum(axis=0))
