"""Draws a seller's table: a sample of the task's prior, conditioned on the seller's evidence."""

from dataclasses import dataclass

import numpy as np

from benchmarks.alternatives.releases import label_errors
from benchmarks.alternatives.releases.conditioning import match_moments, match_statistics
from benchmarks.alternatives.releases.linear_algebra import clip_rows, sum_groups

_PROBE_ROW_COUNT = 6_000


@dataclass(frozen=True)
class Settings:
    """The generator's parameters. The flags exist for ablations.

    Attributes:
        validation_factor: Multiplies a validation row's weight in the prior.
        pooled_rows_per_feature: The weight of the pooled covariance in a component's.
        has_pilot_labels: Whether the MLP pilot labels the rows. It lowered the MLP error on
            synthetic tuning sources by 0.6 points, so use it for non-linear families. It is off
            because no reporting source was scored with it. See journal/release-designs.md.
    """

    validation_factor: float = 1.0
    cluster_row_count: int = 100
    pooled_rows_per_feature: float = 0.5
    shrinkage: float = 3.0
    has_reweighting: bool = True
    has_label_errors: bool = True
    has_moments: bool = True
    has_gradients: bool = True
    has_pilot_labels: bool = False


def estimate_composition(prior, evidence, settings, random):
    """Return the seller's component masses, and its row counts by (class, label)."""
    sketch, counts, masses = evidence.moments[0], evidence.sketch.sample_counts, prior.masses
    shares = counts / counts.sum()
    rows = prior.draw_rows(masses, np.diag(shares) * 1_000, random)[0]
    points = rows @ sketch.matrix + sketch.offset
    contraction = np.sum(clip_rows(points, sketch.radius) * points) / np.sum(points**2)
    label_means = sketch.sums / np.maximum(counts, 1)[:, None] / contraction - sketch.offset
    joint_counts = np.diag(counts)
    error_rate = label_errors.estimate_error_rate(*evidence.label_counts)
    for _ in range(2):
        class_shares = joint_counts.sum(axis=1) / counts.sum()
        if settings.has_reweighting:
            masses = prior.tilt_masses(sketch.matrix, class_shares, shares @ label_means)
        if settings.has_label_errors:
            class_means = prior.compute_class_means(masses) @ sketch.matrix
            regressed = label_errors.regress_label_means(label_means, counts, class_means)
            joint_counts = label_errors.estimate_joint_counts(regressed, error_rate)
    if (cells := evidence.histogram) and settings.has_reweighting:
        masses = _fit_cell_counts(prior, masses, joint_counts, cells, random)
    return masses, joint_counts


def _fit_cell_counts(prior, masses, joint_counts, cells, random):
    """Run five EM steps on `masses`, towards the released counts of the public cells."""
    probe_counts = joint_counts * _PROBE_ROW_COUNT / joint_counts.sum()
    rows, labels, components, _ = prior.draw_rows(prior.masses, probe_counts, random)
    indicators = np.eye(len(cells.counts))[cells.assign_cells(rows, labels)]
    transitions = sum_groups(indicators, components, len(masses)) + 1e-3
    transitions /= transitions.sum(axis=1, keepdims=True)
    for _ in range(5):
        masses = prior.normalize_masses(masses) * (joint_counts.sum(axis=1)[prior.classes] + 1e-6)
        masses *= transitions @ ((np.maximum(cells.counts, 0) + 10) / (masses @ transitions + 10))
    return masses


def draw_table(prior, evidence, settings, random, fraction=1.0):
    """Return `fraction` of a seller's rows, in schema coordinates, and their labels."""
    masses, joint_counts = estimate_composition(prior, evidence, settings, random)
    rows, labels, components, covariance = prior.draw_rows(masses, fraction * joint_counts, random)
    counts = evidence.sketch.sample_counts
    groupings = [
        (0 * labels, np.ones(1)),
        (prior.classes[components], np.ones(prior.class_count)),
        (components, 1 / prior.masses),
    ]
    if evidence.cells:
        match_statistics(rows, labels, groupings, [evidence.cells], counts)
    for release in evidence.moments if settings.has_moments else ():
        match_moments(rows, labels, groupings, release, counts, covariance)
    if settings.has_gradients:
        statistics = evidence.gradients + ([evidence.cells] if evidence.cells else [])
        # A gradient is linear only in displacements that keep the pilot's logits.
        weights = evidence.linear_model[0]
        match_statistics(rows, labels, groupings, statistics, counts, np.diff(weights))
    return rows, labels
