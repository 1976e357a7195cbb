"""What distinguishes sites in every market: class balance, label errors and duplicates."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import (
    Family,
    FeatureSampler,
    draw_categories,
    draw_normal,
)

MISLABELLING_SELLER_SHARE = 0.15
_BLOCK_ROW_COUNT = 8_192
_MISSING_CLASS_PROBABILITY = 0.15
_EXACT_DUPLICATE_SHARE = 0.04
_DUPLICATE_JITTER = 0.35


@dataclass(frozen=True)
class LabelErrors:
    """A site's labelling process.

    Attributes:
        transitions: Shape (class_count, class_count). Row i is the distribution of the recorded
            label when the true label is i.
        is_systematic: Whether most rows of a frequent class get one wrong label.
    """

    transitions: FloatArray
    is_systematic: bool = False

    def corrupt_labels(self, labels: IntArray, random: np.random.Generator) -> IntArray:
        """Draw the recorded labels for the true `labels`."""
        return draw_categories(random, self.transitions, labels)


@dataclass(frozen=True)
class Site:
    """One source of rows. `duplicate_share` of them are second images of an earlier lesion."""

    sample_features: FeatureSampler
    class_probabilities: FloatArray
    label_errors: LabelErrors
    duplicate_share: float = 0.0

    def sample_blocks(
        self, row_count: int, random: np.random.Generator
    ) -> Iterator[tuple[FloatArray, IntArray]]:
        """Yield `row_count` rows as (features, recorded labels) blocks."""
        for start in range(0, row_count, _BLOCK_ROW_COUNT):
            yield self.sample_rows(min(_BLOCK_ROW_COUNT, row_count - start), random)

    def sample_rows(
        self, row_count: int, random: np.random.Generator
    ) -> tuple[FloatArray, IntArray]:
        """Draw `row_count` rows in random order."""
        duplicate_count = int(self.duplicate_share * row_count)
        original_count = row_count - duplicate_count
        class_count = len(self.class_probabilities)
        true_labels = random.choice(class_count, original_count, p=self.class_probabilities)
        features = self.sample_features(true_labels, random)
        labels = self.label_errors.corrupt_labels(true_labels, random)
        if duplicate_count == 0:
            return features, labels
        sources = random.choice(original_count, duplicate_count, replace=False)
        # A convex step towards another row of the class keeps non-negative features non-negative.
        neighbors = self.sample_features(true_labels[sources], random)
        is_jittered = random.random((duplicate_count, 1)) > _EXACT_DUPLICATE_SHARE
        duplicates = _interpolate_rows(
            features[sources], neighbors, is_jittered * _DUPLICATE_JITTER
        )
        order = random.permutation(row_count)
        return np.vstack([features, duplicates])[order], np.append(labels, labels[sources])[order]


def draw_seller_site(family: Family, random: np.random.Generator) -> Site:
    """Draw a clinic with skewed or missing classes, label errors and repeated lesions."""
    probabilities = draw_seller_class_probabilities(family.class_prior, random)
    return Site(
        sample_features=family.create_sampler(random, float(random.lognormal(0, 0.4))),
        class_probabilities=probabilities,
        label_errors=draw_seller_label_errors(probabilities, random),
        duplicate_share=float(random.uniform(0, 0.25)),
    )


def draw_buyer_site(family: Family, random: np.random.Generator) -> Site:
    """Draw a buyer, whose labels are correct and whose classes are moderately skewed."""
    probabilities = _perturb_probabilities(family.class_prior, 0.4, random)
    errors = LabelErrors(np.eye(len(probabilities)))
    return Site(family.create_sampler(random, 1.0), probabilities, errors)


def draw_reference_site(family: Family, random: np.random.Generator) -> Site:
    """Draw the source of the public data: strongly shifted, with rare classes oversampled."""
    probabilities = np.sqrt(family.class_prior) / np.sqrt(family.class_prior).sum()
    errors = LabelErrors(np.eye(len(probabilities)))
    return Site(family.create_sampler(random, 1.5), probabilities, errors)


def draw_seller_class_probabilities(prior: FloatArray, random: np.random.Generator) -> FloatArray:
    """Perturb `prior` and remove some classes, never the two most frequent."""
    probabilities = _perturb_probabilities(prior, 0.7, random)
    is_missing = random.random(len(prior)) < _MISSING_CLASS_PROBABILITY
    is_missing[np.argsort(probabilities)[-2:]] = False
    probabilities[is_missing] = 0
    return np.asarray(probabilities / probabilities.sum())


def draw_seller_label_errors(probabilities: FloatArray, random: np.random.Generator) -> LabelErrors:
    """Draw 0 to 35% label noise among the classes present, and sometimes a coding error."""
    class_count = len(probabilities)
    confusions = np.sqrt(probabilities) * random.lognormal(0, 1, (class_count, class_count))
    np.fill_diagonal(confusions, 0)
    confusions /= confusions.sum(axis=1, keepdims=True)
    noise_rate = 0.35 * random.random() ** 2.5
    transitions = (1 - noise_rate) * np.eye(class_count) + noise_rate * confusions
    if random.random() >= MISLABELLING_SELLER_SHARE:
        return LabelErrors(transitions)
    frequent_classes = np.argsort(probabilities)[-max(2, class_count // 3) :]
    swap_rate = random.uniform(0.55, 0.95)
    transitions[frequent_classes] += swap_rate * (
        transitions[np.roll(frequent_classes, 1)] - transitions[frequent_classes]
    )
    return LabelErrors(transitions, is_systematic=True)


def _perturb_probabilities(
    prior: FloatArray, log_deviation: float, random: np.random.Generator
) -> FloatArray:
    weights = prior * np.exp(draw_normal(random, len(prior), scale=log_deviation))
    return np.asarray(weights / weights.sum())


def _interpolate_rows(rows: FloatArray, targets: FloatArray, steps: FloatArray) -> FloatArray:
    """Move `rows` towards `targets` by `steps`, keeping each row's norm."""
    moved = rows + steps.astype(np.float32) * (targets - rows)
    moved_norms = np.maximum(np.linalg.norm(moved, axis=1, keepdims=True), 1e-12)
    return np.asarray(moved * (np.linalg.norm(rows, axis=1, keepdims=True) / moved_norms))
