"""A seller's label distribution given the features, from its pilots and its audited sketch.

A pilot has the best decision boundaries, but gradient clipping makes it overconfident and biased
towards frequent classes. Rows drawn from the sketch restore the temperature and the class shares.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from lattice_exchange.models.column_blocks import BlockedRows
from lattice_exchange.models.full_width import FullWidthModel, linearize_model
from lattice_exchange.models.network import (
    Architecture,
    InputRows,
    compute_softmax,
    split_layers,
)
from lattice_exchange.models.stacking import fit_stack
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.market.label_errors import read_histogram
from lattice_exchange.valuation.pilots.models import SellerPilots
from lattice_exchange.valuation.statistics.gaussian import draw_fixed_rows, sample_systematically
from lattice_exchange.valuation.statistics.moments import ClassMoments

_SAMPLE_ROW_COUNT = 8_192
_ABSENT_CLASS_LOGIT = -40.0
# The sketch's logistic model has the rest. Its errors are independent of the pilot's.
_LINEAR_PILOT_SHARE = 0.85
# The linear teacher has the rest. Under a projection its pilot gets most of the privacy budget.
_MLP_PILOT_SHARE, _PROJECTED_MLP_PILOT_SHARE = 0.9, 0.5
# An MLP pilot that is worth this many noise-free rows gets half of its share.
_HALF_SHARE_ROW_COUNT = 300
# Gaussians understate an MLP's accuracy, so its scale is the geometric mean of theirs and this.
_TYPICAL_MLP_SCALE = 0.7
_MIN_SCALE = 1e-3
# With a valid sketch, the linear pilot's error rates rarely exceed the sketch model's by more.
_MAX_ERROR_RATE_EXCESS = 0.07
_ERROR_RATE_NOISE = 0.05
_MAX_LOGIT_DEVIATION, _BISECTION_COUNT, _INTERCEPT_UPDATE_COUNT = 10.0, 10, 8


@dataclass(frozen=True)
class Teacher:
    """The softmax of the summed logits of `models`, over the classes that the seller lists.

    Attributes:
        class_offsets: Shape (class_count, 1). Zero for a listed class.
        confusion: The probability of each (label, class), if `models` predict only the class.
        confused_share: The share of the rows whose label is not their class under `confusion`.
    """

    models: tuple[FullWidthModel, ...]
    class_offsets: FloatArray
    confusion: FloatArray | None = None
    confused_share: float = 0.0

    def compute_projected_logits(
        self, rows: BlockedRows, mlp_logits: FloatArray | None = None
    ) -> FloatArray:
        """Return logits of shape (class_count, row_count) for rows whose residual is zero.

        Args:
            mlp_logits: Those of the last of `models`, if it is an MLP and they are known.
        """
        parts = [_compute_logits(model, rows) for model in self.models[:-1]]
        parts.append(_compute_logits(self.models[-1], rows) if mlp_logits is None else mlp_logits)
        logits = sum(parts, self.class_offsets)
        if self.confusion is None:
            return logits
        probabilities = self.confusion @ compute_softmax(logits)
        return np.asarray(np.log(probabilities + np.float32(math.exp(_ABSENT_CLASS_LOGIT))))

    def predict(self, inputs: FloatArray) -> FloatArray:
        """Return the probabilities of `compute_projected_logits`."""
        return compute_softmax(self.compute_projected_logits(BlockedRows.from_rows(inputs)))

    def remove_residual_weights(self) -> Self:
        """Return the teacher of the projected columns alone."""
        models = (replace(x, residual_weights=x.residual_weights[:0]) for x in self.models)
        return replace(self, models=tuple(models))


def build_teachers(
    moments: ClassMoments,
    sketch_weights: FloatArray,
    pilots: SellerPilots,
    trained_class_masks: Mapping[ModelKind, BoolArray],
    untrained_share: float = 0.0,
) -> dict[ModelKind, Teacher]:
    """Return the teacher for each kind of task. Either pilot may be missing.

    Args:
        sketch_weights: The logistic model of `moments`, of shape (class_count, dimension + 1).
        trained_class_masks: The classes that a pilot trained on, if it lacks a listed one. It then
            only separates those from each other, and the sketch's model decides the rest.
        untrained_share: Of the rows, those that were appended after the linear pilot. Only the
            sketch has them, so the pilot's weight falls with its share of the rows.
    """
    sample = _SketchSample.from_moments(moments)
    trained_samples = {
        kind: _SketchSample.from_moments(replace(moments, counts=moments.counts * mask))
        for kind, mask in trained_class_masks.items()
        if np.count_nonzero(mask) > 1
    }
    offsets = sample.class_offsets
    linear = build_linear_model(sketch_weights)
    if pilots.linear is not None and (trained := trained_samples.get("logistic_regression")):
        scale = _LINEAR_PILOT_SHARE / trained.compute_unit_scale(linear)
        pilot = trained.normalize_model(pilots.linear, scale)
        parameters = pilot.parameters + trained.reduce_model(linear, _LINEAR_PILOT_SHARE).parameters
        linear = replace(pilot, parameters=parameters)
    elif pilots.linear is not None and "logistic_regression" not in trained_class_masks:
        pilot = sample.normalize_model(pilots.linear, _LINEAR_PILOT_SHARE * (1 - untrained_share))
        sketch = sample.normalize_model(linear, 1 - _LINEAR_PILOT_SHARE)
        parameters = pilot.parameters + sketch.parameters
        linear = FullWidthModel(pilot.architecture, parameters, pilot.residual_weights)
    linear = sample.scale_model(linear, *sample.fit_calibration(linear))
    mlp_models: tuple[FullWidthModel, ...] = (linear,)
    trained = trained_samples.get("mlp") if "mlp" in trained_class_masks else sample
    if (mlp := pilots.mlp) is not None and trained is not None:
        share = _PROJECTED_MLP_PILOT_SHARE if len(mlp.residual_weights) else _MLP_PILOT_SHARE
        share *= mlp.effective_row_count / (mlp.effective_row_count + _HALF_SHARE_ROW_COUNT)
        scale, intercepts = trained.fit_calibration(mlp)
        scale = math.sqrt(scale * min(_TYPICAL_MLP_SCALE, 4 * scale))
        mlp_models = (
            trained.reduce_model(linear, share),
            trained.scale_model(mlp, share * scale, share * intercepts / 2),
        )
    return {"logistic_regression": Teacher((linear,), offsets), "mlp": Teacher(mlp_models, offsets)}


def build_pilot_teachers(
    moments: ClassMoments, sketch_weights: FloatArray, pilots: SellerPilots
) -> dict[ModelKind, Teacher] | None:
    """Return teachers that ignore the labels of an outdated sketch, if the listed rows refute it.

    The linear pilot starts from the sketch. If the listed rows differ, it either errs on them or
    moves away from the sketch. The teachers then follow the better pilot, at its error rate.
    """
    linear_pilot, mlp_pilot = pilots.linear, pilots.mlp
    if linear_pilot is None or linear_pilot.label_counts is None:
        return None
    sample = _SketchSample.from_moments(moments)

    def measure_sketch_error_rate(model: FullWidthModel) -> float:
        return measure_error_rate(Teacher((model,), sample.class_offsets), moments)

    sketch_rate = measure_sketch_error_rate(build_linear_model(sketch_weights))
    max_rate = sketch_rate + _MAX_ERROR_RATE_EXCESS
    has_moved = measure_sketch_error_rate(linear_pilot) > max_rate
    error_rate, pilot = read_histogram(linear_pilot.label_counts).overall, linear_pilot
    if error_rate <= max_rate and not has_moved:
        return None
    if mlp_pilot is not None and mlp_pilot.label_counts is not None:
        mlp_rate = read_histogram(mlp_pilot.label_counts).overall
        # At about equal rates, the MLP pilot has kept less of its start.
        if mlp_rate < error_rate + _ERROR_RATE_NOISE:
            error_rate, pilot = mlp_rate, mlp_pilot
    # A pilot that fits both the sketch and the listed rows confirms the sketch.
    if not has_moved and max(error_rate, measure_sketch_error_rate(pilot)) <= max_rate:
        return None
    inputs = draw_fixed_rows(moments, sample.labels)
    linear = linearize_model(pilot, InputRows(inputs, inputs[:, :0]))
    models: dict[ModelKind, FullWidthModel] = {"logistic_regression": linear, "mlp": pilot}
    return {
        kind: Teacher((sample.match_error_rate(model, error_rate),), sample.class_offsets)
        for kind, model in models.items()
    }


def measure_error_rate(teacher: Teacher, moments: ClassMoments) -> float:
    """Return the error rate of `teacher` on rows drawn from `moments`."""
    labels = sample_systematically(moments.counts, _SAMPLE_ROW_COUNT)
    logits = teacher.compute_projected_logits(
        BlockedRows.from_rows(draw_fixed_rows(moments, labels))
    )
    return float(np.mean(logits.argmax(axis=0) != labels))


@dataclass(frozen=True)
class _SketchSample:
    rows: BlockedRows
    labels: IntArray
    class_shares: FloatArray
    class_offsets: FloatArray

    @classmethod
    def from_moments(cls, moments: ClassMoments) -> Self:
        labels = sample_systematically(moments.counts, _SAMPLE_ROW_COUNT)
        offsets = np.where(moments.counts > 0, 0, _ABSENT_CLASS_LOGIT).astype(np.float32)[:, None]
        rows = BlockedRows.from_rows(draw_fixed_rows(moments, labels))
        return cls(rows, labels, moments.shares, offsets)

    def match_error_rate(self, model: FullWidthModel, error_rate: float) -> FullWidthModel:
        """Scale `model` to expect `error_rate` and the class shares. It reads no row's label."""
        logits, scale = self._standardize_logits(model)
        log_shares = np.log(self.class_shares + 1e-9)
        intercepts, lower, upper = log_shares, _MIN_SCALE, _MAX_LOGIT_DEVIATION
        for _ in range(_BISECTION_COUNT):
            deviation = (lower + upper) / 2
            for _ in range(_INTERCEPT_UPDATE_COUNT):
                offsets = intercepts[:, None] + self.class_offsets
                probabilities = compute_softmax((deviation * logits + offsets).astype(np.float32))
                intercepts = intercepts + log_shares - np.log(probabilities.mean(axis=1) + 1e-9)
            is_confident = probabilities.max(axis=0).mean() > 1 - error_rate
            lower, upper = (lower, deviation) if is_confident else (deviation, upper)
        return self.scale_model(model, deviation * scale, intercepts)

    def scale_model(
        self, model: FullWidthModel, scale: float, intercepts: FloatArray | float = 0.0
    ) -> FullWidthModel:
        """Center the logits of `model`, scale them and add `intercepts`. Absent classes get 0."""
        is_listed = self.class_shares > 0
        identity = np.eye(len(is_listed), dtype=np.float32)
        matrix = (identity - self.class_shares[:, None]) * is_listed * np.float32(scale)
        parameters = model.parameters.copy()
        weights, biases = split_layers(parameters, model.architecture)[-1]
        weights[:], biases[:] = weights @ matrix, biases @ matrix + intercepts * is_listed
        return FullWidthModel(model.architecture, parameters, model.residual_weights @ matrix)

    def reduce_model(self, model: FullWidthModel, share: float) -> FullWidthModel:
        """Subtract `share` of the logits' differences between the classes of this sample."""
        part = self.scale_model(model, share)
        parameters = model.parameters - part.parameters
        return FullWidthModel(
            model.architecture, parameters, model.residual_weights - part.residual_weights
        )

    def normalize_model(self, model: FullWidthModel, deviation: float) -> FullWidthModel:
        """Scale `model` so that its logits have the standard `deviation` on these rows."""
        return self.scale_model(model, deviation * self.compute_unit_scale(model))

    def compute_unit_scale(self, model: FullWidthModel) -> float:
        """Return the factor that gives the logits of `model` a standard deviation of 1."""
        return self._standardize_logits(model)[1]

    def fit_calibration(self, model: FullWidthModel) -> tuple[float, FloatArray]:
        """Return the arguments of `scale_model` with the least log loss on these rows."""
        logits, scale = self._standardize_logits(model)
        stack = fit_stack(logits + self.class_offsets, [logits], self.labels)
        return scale * max(1 + float(stack.weights[0]), _MIN_SCALE), stack.intercepts

    def _standardize_logits(self, model: FullWidthModel) -> tuple[FloatArray, float]:
        logits = _compute_logits(self.scale_model(model, 1), self.rows)
        scale = 1 / math.sqrt(self.class_shares @ logits.var(axis=1, dtype=np.float64) + 1e-2)
        return logits * np.float32(scale), scale


def build_linear_model(weights: FloatArray) -> FullWidthModel:
    """Return the model of `weights`, of shape (class_count, dimension + 1)."""
    class_count, dimension = len(weights), weights.shape[1] - 1
    return FullWidthModel(
        Architecture(dimension, 0, class_count),
        weights.T.ravel(),
        np.zeros((0, class_count), np.float32),
    )


def _compute_logits(model: FullWidthModel, rows: BlockedRows) -> FloatArray:
    return rows.compute_logits(model.parameters, model.architecture)
