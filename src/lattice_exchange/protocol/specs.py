"""What a buyer trains and how it is scored."""

import math
from numbers import Integral, Real
from typing import Any, Literal, get_args

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ModelKind = Literal["logistic_regression", "mlp", "gradient_boosting"]
EstimateKind = Literal["fast", "simulated"]
Metric = Literal[
    "accuracy", "balanced_accuracy", "auroc", "sensitivity", "partial_auroc", "average_precision"
]
ClassWeight = Literal["balanced"]
Weighting = Literal["pooled", "optimized"]
ValidationDefect = Literal["few_rows", "noisy_labels", "easy_rows"]

# These rank one positive class against all others.
DETECTION_METRICS: tuple[Metric, ...] = ("sensitivity", "partial_auroc", "average_precision")
# These need a score for each class, and the others only the predicted class.
RANKING_METRICS: tuple[Metric, ...] = ("auroc", *DETECTION_METRICS)
# `partial_auroc` is the share of the area above this sensitivity that is under the ROC curve.
PARTIAL_AUROC_SENSITIVITY = 0.8
MIN_HIDDEN_UNITS = 16
MAX_HIDDEN_UNITS = 1_024
MAX_HIDDEN_LAYER_COUNT = 3
_DEFAULT_HIDDEN_UNITS = 128


def _require_value(name: str, value: object, is_valid: bool, expected: str) -> None:
    if not is_valid:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"{name} must be {expected}, got {value!r}")


def _require_integer(name: str, value: int, minimum: int, maximum: int) -> None:
    is_valid = isinstance(value, Integral) and minimum <= value <= maximum
    _require_value(name, value, is_valid, f"an integer in [{minimum}, {maximum}]")


class BoostingSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Parameters of scikit-learn's `HistGradientBoostingClassifier`, with its defaults."""

    learning_rate: float = 0.1
    max_iter: int = 100
    max_leaf_nodes: int = 31
    max_depth: int | None = None
    min_samples_leaf: int = 20
    early_stopping: bool | Literal["auto"] = "auto"

    def __post_init__(self) -> None:
        rate, stopping = self.learning_rate, self.early_stopping
        _require_value("learning_rate", rate, isinstance(rate, Real) and 0 < rate <= 1, "in (0, 1]")
        _require_integer("max_iter", self.max_iter, 1, 1_000)
        _require_integer("max_leaf_nodes", self.max_leaf_nodes, 2, 255)
        if self.max_depth is not None:
            _require_integer("max_depth", self.max_depth, 1, 255)
        _require_integer("min_samples_leaf", self.min_samples_leaf, 1, 10_000)
        is_known = stopping in (True, False, "auto")
        _require_value("early_stopping", stopping, is_known, "True, False or 'auto'")

    def count_trees(self, class_count: int) -> int:
        """Return the number of trees without early stopping."""
        return self.max_iter * (class_count if class_count > 2 else 1)


class ModelSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The buyer's model. Unset fields are not encoded, because earlier SDKs refuse unknown ones.

    Attributes:
        kind: Multinomial logistic regression, an MLP with ReLU units, or boosted trees.
        hidden_units: Width of an MLP's first hidden layer.
        l2_penalty: Coefficient of half the squared norm of the weights, or of the leaf values,
            added to the summed loss. Only boosted trees allow 0.
        class_weight: "balanced" gives each class of the training rows an equal share of the loss,
            as in scikit-learn. By default each row has an equal share.
        hidden_layer_sizes: Instead of `hidden_units`, the widths of up to 3 hidden layers.
        boosting: The other parameters of boosted trees.
    """

    kind: ModelKind = "logistic_regression"
    hidden_units: int = _DEFAULT_HIDDEN_UNITS
    l2_penalty: float = 1.0
    class_weight: ClassWeight | None = None
    hidden_layer_sizes: tuple[int, ...] | UnsetType = UNSET
    boosting: BoostingSpec | UnsetType = UNSET

    def __post_init__(self) -> None:
        expected_kinds = "'logistic_regression', 'mlp' or 'gradient_boosting'"
        _require_value("kind", self.kind, self.kind in get_args(ModelKind), expected_kinds)
        _require_integer("hidden_units", self.hidden_units, MIN_HIDDEN_UNITS, MAX_HIDDEN_UNITS)
        penalty, is_boosted = self.l2_penalty, self.kind == "gradient_boosting"
        is_valid = isinstance(penalty, Real) and (
            0 < penalty < math.inf or (is_boosted and penalty == 0)
        )
        _require_value("l2_penalty", penalty, is_valid, "a finite and positive number")
        is_known = self.class_weight in (None, "balanced")
        _require_value("class_weight", self.class_weight, is_known, "None or 'balanced'")
        if self.hidden_layer_sizes is not UNSET:
            self._set_layer_sizes(self.hidden_layer_sizes)
        if self.boosting is not UNSET:
            is_valid = is_boosted and isinstance(self.boosting, BoostingSpec)
            expected = "a BoostingSpec, with kind='gradient_boosting'"
            _require_value("boosting", self.boosting, is_valid, expected)
        elif is_boosted:
            force_setattr(self, "boosting", BoostingSpec())

    @property
    def has_fast_estimate(self) -> bool:
        """False for deeper MLPs and boosted trees, whose gains only a simulation predicts."""
        return not (self.hidden_layer_sizes or self.boosting)

    def get_nearest_fast_model(self) -> "ModelSpec":
        """Return the model that searches, rankings, prices and deliveries use for this one."""
        if self.has_fast_estimate:
            return self
        if self.boosting:
            return ModelSpec("mlp", class_weight=self.class_weight)
        return ModelSpec("mlp", self.hidden_units, self.l2_penalty, self.class_weight)

    def _set_layer_sizes(self, sizes: tuple[int, ...]) -> None:
        """Give each architecture one representation, and so one task ID."""
        name = "hidden_layer_sizes"
        _require_value("kind", self.kind, self.kind == "mlp", f"'mlp' if {name} is set")
        is_valid = isinstance(sizes, tuple | list) and 1 <= len(sizes) <= MAX_HIDDEN_LAYER_COUNT
        _require_value(name, sizes, is_valid, f"a tuple of 1 to {MAX_HIDDEN_LAYER_COUNT} widths")
        for index, size in enumerate(sizes):
            _require_integer(f"{name}[{index}]", size, MIN_HIDDEN_UNITS, MAX_HIDDEN_UNITS)
        is_consistent = self.hidden_units in (_DEFAULT_HIDDEN_UNITS, sizes[0])
        _require_value("hidden_units", self.hidden_units, is_consistent, f"unset if {name} is set")
        force_setattr(self, "hidden_units", int(sizes[0]))
        force_setattr(self, name, tuple(map(int, sizes)) if len(sizes) > 1 else UNSET)


def parse_hidden_units(text: str) -> dict[str, Any]:
    """Return the `ModelSpec` arguments for one width, or for widths separated by commas."""
    try:
        sizes = tuple(map(int, text.split(",")))
    except ValueError:
        message = "hidden_units must be a whole number, or several separated by commas"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message) from None
    return {"hidden_units": sizes[0]} | ({"hidden_layer_sizes": sizes} if len(sizes) > 1 else {})


class OperatingPoint(msgspec.Struct, frozen=True):
    """Where sensitivity is measured on the ROC curve of `positive_class` against all others.

    The threshold is the lowest one that rejects at least `specificity` of the negative rows.
    The other `DETECTION_METRICS` read only `positive_class`.
    """

    positive_class: int
    specificity: float = 0.9
