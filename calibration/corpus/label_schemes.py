"""How an image set's classes become a market's classes, and how sellers mislabel them."""

from typing import Literal

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.sites import LabelErrors

LabelScheme = Literal["native", "fine", "merged", "coarse", "long_tail", "binary"]

# The number of conditions in Fitzpatrick17k, a public dermatology set.
_MAX_NATIVE_CLASS_COUNT = 114
_MERGED_CLASS_COUNT = 12
_RANDOM_CLASS_COUNT_RANGES = {"fine": (20, 60), "coarse": (2, 5)}
_MAX_RANDOM_LABEL_RATE = 0.3
# Sorting classes by these keys makes similar ones adjacent. Other sets' names already sort so.
_SIMILARITY_KEYS = {
    "cifar10": "0 3 6 8 5 9 7 4 1 2",
    "fashion": "2 0 4 1 5 7 3 8 6 9",
    "blood": "5 7 1 4 2 3 6 0",
    "scenes": "0 2 4 3 5 1",
    "cifar100": """
        4 1 14 8 0 6 7 7 18 3 3 14 9 18 7 11 3 9 7 11 6 11 5 10 7 6 13 15 3 15 0 11 1 10 12 14 16 9
        11 5 5 19 8 8 15 13 14 17 18 10 16 4 17 4 2 0 17 4 18 17 10 3 2 12 12 16 12 1 9 19 2 10 0 1
        16 12 9 13 15 13 16 19 2 4 6 19 5 5 8 19 18 1 2 15 6 0 17 8 14 13
    """,
}


def draw_label_scheme(
    image_set: str, scheme: LabelScheme, source_counts: IntArray, random: np.random.Generator
) -> tuple[IntArray, FloatArray]:
    """Return the market's class for each source class, and the market-wide class shares."""
    source_count = len(source_counts)
    ranks = np.arange(source_count)
    if image_set in _SIMILARITY_KEYS:
        ranks = np.array(_SIMILARITY_KEYS[image_set].split(), int).argsort(kind="stable").argsort()
    if scheme == "binary":
        # Each positive class has a similar negative one, as melanomas have nevi.
        is_positive = (ranks * min(source_count, 20) // source_count + random.integers(3)) % 3 == 0
        positive_share = random.uniform(0.08, 0.35)
        return is_positive.astype(np.int64), np.array([1 - positive_share, positive_share])
    if scheme == "long_tail":
        class_count = min(source_count, 7) if source_count < 20 else int(random.integers(7, 24))
        shares = np.arange(1, class_count + 1) ** -random.uniform(1.1, 1.7)
        shares = random.permutation(shares / shares.sum())
        merged_counts = 1 + np.diff(
            np.rint(np.cumsum(shares) * (source_count - class_count)).astype(int), prepend=0
        )
        return np.repeat(np.arange(class_count), merged_counts)[ranks], shares
    max_class_count = _MAX_NATIVE_CLASS_COUNT if scheme == "native" else _MERGED_CLASS_COUNT
    if bounds := _RANDOM_CLASS_COUNT_RANGES.get(scheme):
        max_class_count = int(random.integers(*bounds, endpoint=True))
    class_map = ranks * min(source_count, max_class_count) // source_count
    return class_map, np.bincount(class_map, source_counts) / source_counts.sum()


def draw_uniform_errors(class_shares: FloatArray, random: np.random.Generator) -> LabelErrors:
    """Draw errors that replace up to 30% of the labels by any class with a positive share."""
    rate = np.clip(random.uniform(-0.05, 0.35), 0, _MAX_RANDOM_LABEL_RATE)
    is_present = class_shares > 0
    return LabelErrors((1 - rate) * np.eye(len(is_present)) + rate * is_present / is_present.sum())


def draw_label_errors(
    class_shares: FloatArray, random: np.random.Generator, *, is_exact: bool = False
) -> LabelErrors:
    """Draw exact labels, uniform errors, errors between similar classes, or a coding error."""
    class_count = len(class_shares)
    kind = random.choice(["exact", "uniform", "confusable", "coding"], p=[0.3, 0.3, 0.3, 0.1])
    if is_exact or kind == "exact":
        return LabelErrors(np.eye(class_count))
    distances = np.abs(np.subtract.outer(np.arange(class_count), np.arange(class_count)))
    confusions = (distances > 0) * (class_shares > 0) * (1 if kind == "uniform" else 0.2**distances)
    rates = np.full((class_count, 1), 0.02 + 0.33 * random.random() ** 2)
    if kind == "coding":
        rates[:] = 0.02
        rates[random.permutation(class_count)[: class_count // 3 + 1]] = random.uniform(0.5, 0.9)
    confusions = confusions / confusions.sum(axis=1, keepdims=True)
    return LabelErrors((1 - rates) * np.eye(class_count) + rates * confusions, kind == "coding")
