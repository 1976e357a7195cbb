"""What a buyer trains and how it is scored."""

import math
from numbers import Integral, Real
from typing import Literal

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ModelKind = Literal["logistic_regression", "mlp"]
Metric = Literal["accuracy", "balanced_accuracy", "auroc", "sensitivity"]
ClassWeight = Literal["balanced"]
Weighting = Literal["pooled", "optimized"]
ValidationDefect = Literal["few_rows", "noisy_labels", "easy_rows"]

# These need a score for each class, and the others only the predicted class.
RANKING_METRICS: tuple[Metric, ...] = ("auroc", "sensitivity")
MIN_HIDDEN_UNITS = 16
MAX_HIDDEN_UNITS = 1_024


class ModelSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The buyer's model.

    Attributes:
        kind: Multinomial logistic regression, or an MLP with one ReLU hidden layer.
        hidden_units: Width of the hidden layer. Ignored for logistic regression.
        l2_penalty: Coefficient of half the squared weight norm, added to the summed loss.
        class_weight: "balanced" gives each class of the training rows an equal share of the loss,
            as in scikit-learn. By default each row has an equal share.
    """

    kind: ModelKind = "logistic_regression"
    hidden_units: int = 128
    l2_penalty: float = 1.0
    class_weight: ClassWeight | None = None

    def __post_init__(self) -> None:
        if self.kind not in ("logistic_regression", "mlp"):
            problem = f"kind must be 'logistic_regression' or 'mlp', got {self.kind!r}"
        elif not (
            isinstance(self.hidden_units, Integral)
            and MIN_HIDDEN_UNITS <= self.hidden_units <= MAX_HIDDEN_UNITS
        ):
            problem = (
                f"hidden_units must be an integer in [{MIN_HIDDEN_UNITS}, {MAX_HIDDEN_UNITS}], "
                f"got {self.hidden_units!r}"
            )
        elif not (isinstance(self.l2_penalty, Real) and 0 < self.l2_penalty < math.inf):
            problem = f"l2_penalty must be a finite and positive number, got {self.l2_penalty!r}"
        elif self.class_weight not in (None, "balanced"):
            problem = f"class_weight must be None or 'balanced', got {self.class_weight!r}"
        else:
            return
        raise LatticeError(ErrorCode.INVALID_REQUEST, problem)


class OperatingPoint(msgspec.Struct, frozen=True):
    """Where sensitivity is measured on the ROC curve of `positive_class` against all others.

    The threshold is the lowest one that rejects at least `specificity` of the negative rows.
    """

    positive_class: int
    specificity: float
