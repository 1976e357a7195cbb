"""Teachers for a table whose appended rows have other classes' labels, which no pilot has seen."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np
from scipy.optimize import nnls

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.market.appended_rows import split_sketch
from lattice_exchange.valuation.market.feature_noise import has_noisier_features
from lattice_exchange.valuation.market.teachers import Teacher, build_teachers
from lattice_exchange.valuation.pilots.models import SellerPilots
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.statistics.surrogate import train_surrogate
from lattice_exchange.valuation.types import ReleasedSketch

# Multiply the unexplained squared shift of a mean, and the expected square of its noise.
_RESIDUAL_FACTOR, _NOISE_FACTOR = 4.0, 2.0
# A smaller scale also moves the means towards each other, but it lowers the variances.
_MIN_VARIANCE_RATIO = 0.8
# A class with a smaller share of other classes' appended rows keeps its label.
_MIN_FOREIGN_SHARE = 0.2
# The weight of the equation that makes a mixture's shares sum to 1.
_SUM_WEIGHT = 100.0


def build_confused_teachers(
    context: MarketContext,
    prior: ClassMoments,
    pilots: SellerPilots,
    sketch: ReleasedSketch,
    pilot_sketches: Mapping[str, ReleasedSketch],
) -> dict[ModelKind, Teacher]:
    """Return a teacher for each pilot from before such an append. See `find_trained_classes`.

    The pilot predicts a row's class, as in the earlier rows, and a confusion matrix its label.
    A class that the append adds is predicted from `sketch`.
    """
    teachers = {}
    for kind, pilot in pilots.get_models().items():
        trained = pilot_sketches.get(pilot.pilot_id)
        if trained is None or (row_counts := estimate_confusion(sketch, trained)) is None:
            continue
        is_trained = trained.counts > 0
        earlier, listed = (denoise_moments(decode_sketch(x), prior) for x in (trained, sketch))
        moments = replace(
            earlier,
            counts=row_counts.sum(axis=0),
            means=np.where(is_trained[:, None], earlier.means, listed.means),
            covariances=np.where(
                is_trained[:, None, None], earlier.covariances, listed.covariances
            ),
        )
        has_new_class = sketch.counts[~is_trained].any()
        class_masks = dict.fromkeys(pilots.get_models(), is_trained) if has_new_class else {}
        task = context.operator_task
        weights = train_surrogate(moments, task.train, task.baseline_weights)
        is_linear_earlier = pilots.linear is not None and pilots.linear.pilot_id in pilot_sketches
        earlier_pilots = pilots if is_linear_earlier else SellerPilots(None, pilots.mlp)
        confusion = row_counts / np.maximum(moments.counts, 1e-9)
        teacher = build_teachers(moments, weights, earlier_pilots, class_masks)[kind]
        teachers[kind] = replace(
            teacher,
            confusion=confusion.astype(np.float32),
            confused_share=float(1 - np.trace(row_counts) / row_counts.sum()),
        )
    return teachers


def estimate_confusion(listed: ReleasedSketch, trained: ReleasedSketch) -> FloatArray | None:
    """Return the rows by (label, class), or None if each label's appended rows are of its class.

    A label is confused if a mixture of the `trained` classes explains its appended rows' moments.
    """
    before, after, labels = split_sketch(listed, trained)
    if has_noisier_features(before, after, labels):
        return None
    classes, row_counts = np.flatnonzero(trained.counts), np.diag(listed.counts.astype(float))
    design = np.vstack([before.means[classes].T, np.full(len(classes), _SUM_WEIGHT)])
    errors = sum(x.estimate_mean_errors(before.variances) for x in (before, after))
    for label in labels:
        target = np.append(after.means[label], _SUM_WEIGHT)
        mixture, residual_norm = nnls(design, target, maxiter=100 * len(classes))
        shift = after.means[label] - before.means[label]
        noise = len(shift) * np.take(errors, label)
        if (
            shift @ shift
            > _NOISE_FACTOR * noise + _RESIDUAL_FACTOR * max(residual_norm**2 - noise, 0)
            and mixture[classes != label].sum() >= _MIN_FOREIGN_SHARE
            and after.variances[label] >= _MIN_VARIANCE_RATIO * mixture @ before.variances[classes]
        ):
            row_counts[label, label] -= after.counts[label]
            row_counts[label, classes] += after.counts[label] * mixture / mixture.sum()
    return None if np.array_equal(row_counts, np.diag(listed.counts)) else row_counts
