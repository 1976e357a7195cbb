"""Inputs and results of a valuation. Scores and gains are in percentage points."""

from dataclasses import dataclass, field

from lattice_exchange.protocol.api_quotes import (
    DeliveredGain,
    FreeAlternative,
    NoSaleReason,
    OmittedSeller,
    SubsetPrice,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import (
    Metric,
    ModelSpec,
    OperatingPoint,
    ValidationDefect,
    Weighting,
)

# Evidence describes a table until this share of its rows is erased.
MAX_ERASED_SHARE = 0.2


@dataclass(frozen=True)
class ReleasedSketch:
    """An audited sketch, in the integer units of the committed table.

    Attributes:
        counts: Shape (class_count,). The tested rows, which are the classes' weights.
        sums: Shape (class_count, dimension).
        second_moments: Shape (class_count, dimension, dimension), symmetric sums of outer products.
        sum_noise_variance: Noise variance of one entry of `sums`, for all classes or for each.
        moment_noise_variance: The same for an off-diagonal entry of `second_moments`.
        credited_row_count: The audited size, discounted by the declared duplicate allowance.
        sample_counts: The noisy number of rows in each class's sums, untested ones included.
        erased_share: The weight, in the moments, of rows that were erased after the release.
        erased_counts: Those rows, for all classes or for each.
    """

    counts: FloatArray
    sums: FloatArray
    second_moments: FloatArray
    sum_noise_variance: FloatArray | float
    moment_noise_variance: FloatArray | float
    credited_row_count: int
    sample_counts: FloatArray
    erased_share: float = 0.0
    erased_counts: FloatArray | float = 0.0


@dataclass(frozen=True)
class CurrentModel:
    """What the buyer's own model gives for the validation rows.

    Attributes:
        predictions: Each row's class. A tuned threshold makes it differ from the likeliest one.
        scores: Shape (row_count, class_count). Only the order within a column counts.
    """

    predictions: IntArray
    scores: FloatArray

    def select_rows(self, indices: IntArray) -> "CurrentModel":
        """Return the outputs for the rows at `indices`."""
        return CurrentModel(self.predictions[indices], self.scores[indices])


@dataclass(frozen=True)
class TaskData:
    """A buyer's task, with features in the encoder's original space and labels as class indices.

    Attributes:
        class_groups: The task's class for each of the schema's, if the task groups them.
        operating_point: Required by the metric `sensitivity`.
    """

    train_features: FloatArray
    train_labels: IntArray
    validation_features: FloatArray
    validation_labels: IntArray
    model: ModelSpec
    metric: Metric = "accuracy"
    weighting: Weighting = "pooled"
    validation_groups: IntArray | None = None
    class_groups: IntArray | None = None
    operating_point: OperatingPoint | None = None
    current_model: CurrentModel | None = None


@dataclass(frozen=True)
class Tariff:
    """The operator's prices.

    Attributes:
        cents_per_point: Price of one point of priced gain.
        reserve_share: A mix costs at least this share of its best seller's gain on the operator's
            task. 0 turns the whole reserve off.
    """

    cents_per_point: int = 10_000
    reserve_share: float = 0.2


@dataclass(frozen=True)
class ValuationRequest:
    """A named mix, or a search among `seller_ids` when either limit is set.

    Attributes:
        is_whole_market: The buyer named no seller, so those that are not sold are only counted.
        is_exact_mix: Requirements apply to the offer of all `seller_ids`, and select no other mix.
    """

    seller_ids: tuple[str, ...]
    max_seller_count: int | None = None
    budget_cents: int | None = None
    is_whole_market: bool = False
    is_exact_mix: bool = False

    @property
    def is_search(self) -> bool:
        """Whether the exchange chooses the mix."""
        return self.max_seller_count is not None or self.budget_cents is not None


@dataclass(frozen=True)
class ValuationLine:
    """One seller that is sold. `weight` is its share of the training loss.

    `reserve_cents` is its part of the mix's reserve, and is included in `amount_cents`.
    `pilot_ids` are the pilots in the priced model. `QuoteLine` describes the other fields.
    """

    seller_id: str
    commitment_id: str
    weight: float
    distance: float
    amount_cents: int
    reserve_cents: int
    pilot_ids: tuple[str, ...] = ()
    list_cents: int = 0
    credit_cents: int = 0


@dataclass(frozen=True)
class Valuation:
    """The estimate for one request, rounded for release to the buyer. See `Quote`.

    Attributes:
        omitted: The available sellers that were named and are not sold.
        class_gains: Recall gain by class index, for the classes in the validation set.
        group_gains: Metric gain by group index.
        current_score: None if the task has no `current_model`.
        selection_bias: By how much a search has lowered its intervals. It is not released.
    """

    baseline_score: float
    reference_gain: float
    free_alternative: FreeAlternative
    predicted_gain: float = 0.0
    gain_interval: tuple[float, float] = (0.0, 0.0)
    offered_gain: float = 0.0
    offered_interval: tuple[float, float] = (0.0, 0.0)
    deliverable_gain: float = 0.0
    deliverable_interval: tuple[float, float] = (0.0, 0.0)
    priced_gain: float = 0.0
    surrogate_gain: float = 0.0
    price_cents: int = 0
    list_price_cents: int = 0
    subset_prices: tuple[SubsetPrice, ...] = ()
    lines: tuple[ValuationLine, ...] = ()
    omitted: tuple[OmittedSeller, ...] = ()
    omitted_counts: dict[str, int] = field(default_factory=dict)
    no_sale_reason: NoSaleReason | None = None
    cheapest_price_cents: int | None = None
    pilot_ids: tuple[str, ...] = ()
    class_gains: dict[int, float] = field(default_factory=dict)
    class_gain_intervals: dict[int, tuple[float, float]] = field(default_factory=dict)
    group_gains: dict[int, float] = field(default_factory=dict)
    learning_curve: tuple[tuple[int, float], ...] = ()
    validation_defect: ValidationDefect | None = None
    current_score: float | None = None
    delivered_score_interval: tuple[float, float] | None = None
    delivered_class_gains: dict[int, DeliveredGain] = field(default_factory=dict)
    delivered_group_gains: dict[int, DeliveredGain] = field(default_factory=dict)
    overfitting_deduction: float | None = None
    cap_deduction: float | None = None
    selection_bias: float = 0.0
    fast_offered_gain: float | None = None
    delivered_baseline_score: float | None = None
    best_score: float | None = None
    unchecked_classes: tuple[int, ...] = ()
    unchecked_groups: tuple[int, ...] = ()
