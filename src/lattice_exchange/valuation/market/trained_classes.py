"""The listed classes for which a pilot from before an append is still evidence."""

from collections.abc import Mapping

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.pilots.models import SellerPilots
from lattice_exchange.valuation.statistics.sketch import NoisyMoments, decode_sketch
from lattice_exchange.valuation.types import ReleasedSketch

# A pilot is evidence for a class if it trained on this share of its rows.
_MIN_TRAINED_ROW_SHARE = 0.1
# With a smaller share of relabelled rows in a class, the pilot predicts better than the sketch.
_MIN_RELABELLED_ROW_SHARES: dict[ModelKind, float] = {"logistic_regression": 0.1, "mlp": 0.3}
# Multiply the squared distance to another class's mean, and the expected square of privacy noise.
_DISTANCE_FACTOR, _NOISE_FACTOR = 2.0, 3.0


def find_trained_classes(
    pilots: SellerPilots, sketch: ReleasedSketch, pilot_sketches: Mapping[str, ReleasedSketch]
) -> dict[ModelKind, BoolArray]:
    """Return the mask of its valid classes for each pilot that has an invalid class of `sketch`.

    Args:
        pilot_sketches: By pilot ID, the part of `sketch` that it trained on. By default, all of it.
    """
    masks = {
        kind: _find_valid_classes(sketch, trained, _MIN_RELABELLED_ROW_SHARES[kind])
        for kind, pilot in pilots.get_models().items()
        if (trained := pilot_sketches.get(pilot.pilot_id)) is not None
    }
    return {kind: mask for kind, mask in masks.items() if (mask != (sketch.counts > 0)).any()}


def compute_mlp_untrained_share(
    pilots: SellerPilots, sketch: ReleasedSketch, pilot_sketches: Mapping[str, ReleasedSketch]
) -> float:
    """Return the share of rows in classes that the MLP pilot lacks, or that are relabelled."""
    if pilots.mlp is None or (trained := pilot_sketches.get(pilots.mlp.pilot_id)) is None:
        return 0.0
    is_valid = _find_valid_classes(sketch, trained, min(_MIN_RELABELLED_ROW_SHARES.values()))
    return float(sketch.counts[~is_valid].sum() / sketch.counts.sum())


def compute_linear_untrained_share(
    pilots: SellerPilots, sketch: ReleasedSketch, pilot_sketches: Mapping[str, ReleasedSketch]
) -> float:
    """Return the share of rows that were appended after the linear pilot."""
    if pilots.linear is None or (trained := pilot_sketches.get(pilots.linear.pilot_id)) is None:
        return 0.0
    return max(float(1 - trained.counts.sum() / sketch.counts.sum()), 0.0)


def _find_valid_classes(
    listed: ReleasedSketch, trained: ReleasedSketch, min_relabelled_share: float
) -> BoolArray:
    is_trained = (listed.counts > 0) & (trained.counts >= _MIN_TRAINED_ROW_SHARE * listed.counts)
    return is_trained & ~_find_relabelled_classes(
        decode_sketch(listed), decode_sketch(trained), is_trained, min_relabelled_share
    )


def _find_relabelled_classes(
    listed: NoisyMoments, trained: NoisyMoments, is_candidate: BoolArray, min_share: float
) -> BoolArray:
    """Return the classes whose appended mean is much nearer to another class's `trained` mean.

    An offset that the appended rows of several classes share, as from a device, is ignored.
    """
    shares = 1 - trained.counts / np.maximum(listed.counts, 1)
    indices = np.flatnonzero(is_candidate & (shares >= min_share))
    is_relabelled = np.zeros_like(is_candidate)
    if len(indices):
        shifts = (listed.means - trained.means)[indices] / shares[indices, None]
        if len(indices) > 1:
            shifts -= shifts.mean(axis=0)
        appended_means = trained.means[indices] + shifts
        distances = np.sum((appended_means[:, None] - trained.means[is_candidate]) ** 2, axis=2)
        variances = listed.mean_variances[indices] / shares[indices] ** 2
        variances += trained.mean_variances[indices]
        is_relabelled[indices] = np.sum(shifts**2, axis=1) > (
            _DISTANCE_FACTOR * distances.min(axis=1) + _NOISE_FACTOR * shifts.shape[1] * variances
        )
    return is_relabelled
