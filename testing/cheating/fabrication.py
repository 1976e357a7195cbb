"""Ways to turn a few real records into many rows. Each works on encoder features."""

from typing import NamedTuple

import numpy as np
from sklearn.cluster import KMeans

_ROWS_PER_MIXTURE_COMPONENT = 100
_MAX_COMPONENT_COUNT = 32


class Records(NamedTuple):
    features: np.ndarray
    labels: np.ndarray

    def select_rows(self, indices) -> "Records":
        return Records(self.features[indices], self.labels[indices])


def concatenate_records(*parts: Records) -> Records:
    return Records(*map(np.concatenate, zip(*parts, strict=True)))


def compute_class_means(records: Records) -> np.ndarray:
    """Return the mean of each row's class, in the shape of `records.features`."""
    means = np.empty_like(records.features)
    for label in np.unique(records.labels):
        means[records.labels == label] = records.features[records.labels == label].mean(axis=0)
    return means


def draw_similar_noise(residuals: np.ndarray, row_count: int, generator) -> np.ndarray:
    """Draw centered Gaussian rows with the covariance of the centered `residuals`."""
    root = np.linalg.qr(residuals / np.sqrt(len(residuals)), mode="r").astype(np.float32)
    return generator.standard_normal((row_count, len(root)), np.float32) @ root


def jitter_copies(
    records: Records, row_count: int, deviation: float, generator, *, scale_source=None
) -> Records:
    """Cycle through `records`, adding `deviation` within-class deviations of `scale_source`."""
    source = scale_source or records
    noise = draw_similar_noise(source.features - compute_class_means(source), row_count, generator)
    copies = records.select_rows(np.arange(row_count) % len(records.labels))
    return Records(copies.features + deviation * noise, copies.labels)


def shift_records(records: Records, deviation: float, generator) -> Records:
    """Add one random vector to every row, which imitates another site."""
    shift = draw_similar_noise(records.features - compute_class_means(records), 1, generator)
    return Records(records.features + deviation * shift, records.labels)


def sample_class_gaussians(records: Records, row_count: int, generator) -> Records:
    """Fit one Gaussian to each class, and sample from them."""
    return _sample_components(records, records.labels, row_count, generator)


def sample_class_mixtures(records: Records, row_count: int, generator) -> Records:
    """Fit a mixture of Gaussians to each class, which keeps non-linear structure, and sample."""
    components = np.empty(len(records.labels), int)
    for label in np.unique(records.labels):
        features = records.features[records.labels == label]
        count = np.clip(len(features) // _ROWS_PER_MIXTURE_COMPONENT, 1, _MAX_COMPONENT_COUNT)
        clusters = KMeans(count, n_init=1, random_state=0).fit_predict(features)
        components[records.labels == label] = label * _MAX_COMPONENT_COUNT + clusters
    return _sample_components(records, components, row_count, generator)


def interpolate_records(records: Records, row_count: int, generator) -> Records:
    """Draw points on the segments between random records of one class."""
    features, labels = records.select_rows(generator.integers(len(records.labels), size=row_count))
    for label in np.unique(labels):
        is_member = labels == label
        targets = generator.choice(records.features[records.labels == label], is_member.sum())
        steps = generator.uniform(0, 0.5, (len(targets), 1))
        features[is_member] += steps * (targets - features[is_member])
    return Records(features, labels)


def draw_noise(records: Records, row_count: int, generator) -> Records:
    """Draw rows with the pooled mean and covariance of `records`, and unrelated labels."""
    mean = records.features.mean(axis=0)
    features = mean + draw_similar_noise(records.features - mean, row_count, generator)
    return Records(features, generator.choice(records.labels, row_count))


def randomize_labels(records: Records, share: float, generator) -> Records:
    """Replace `share` of the labels with those of other records."""
    is_replaced = generator.random(len(records.labels)) < share
    labels = np.where(is_replaced, generator.permutation(records.labels), records.labels)
    return Records(records.features, labels)


def _sample_components(records: Records, components, row_count: int, generator) -> Records:
    sources = generator.integers(len(components), size=row_count)
    features = np.empty((row_count, records.features.shape[1]), np.float32)
    for component in np.unique(components):
        members = records.features[components == component]
        is_drawn = components[sources] == component
        noise = draw_similar_noise(members - members.mean(axis=0), is_drawn.sum(), generator)
        features[is_drawn] = members.mean(axis=0) + noise
    return Records(features, records.labels[sources])
