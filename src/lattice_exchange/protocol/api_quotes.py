"""HTTP wire types for tasks, quotes, rankings and accepted valuations."""

import hashlib
import math
from collections.abc import Callable, Sequence
from typing import Annotated, ClassVar, Literal, NamedTuple

import msgspec

from lattice_exchange.protocol.api import (
    MAX_AMOUNT_CENTS,
    MAX_CLASS_COUNT,
    Dataset,
    ErrorResponse,
    IdempotencyKey,
    Identifier,
    Name,
    RequestBody,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.schema_versions import OptionalSchemaVersion, decode_schema_version
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.specs import (
    EstimateKind,
    Metric,
    ModelKind,
    ModelSpec,
    ValidationDefect,
    Weighting,
)

QUOTE_FORMAT_VERSION = 3
MAX_MIX_SIZE = 64
MAX_CANDIDATE_COUNT = 10_000
# The exact entries that the SDK and the console request of a whole market's ranking.
DEFAULT_EXACT_COUNT = 8
# A gain on fewer rows, or on more subgroups, would reveal an unsold model's predictions.
MIN_CLASS_ROW_COUNT = 20
MIN_GROUP_ROW_COUNT = 100
MAX_REPORTED_GROUP_COUNT = 8
# A class or subgroup is withheld if one row has this many near copies, which are also this percent
# of its rows. Below 7, a figure in whole points identifies the predictions for about four rows.
MIN_DOMINANT_ROW_WEIGHT = 7

NoSaleReason = Literal[
    "no_gain",
    "over_budget",
    "below_min_price",
    "target_unreachable",
    "min_gain_unreachable",
    "gain_withheld",
    "free_model_suffices",
]
Improvement = Literal["clear", "uncertain", "none"]
WithheldReason = Literal[
    "few_rows", "few_positive_rows", "repeated_rows", "too_many_groups", "single_class"
]
SellerIds = Annotated[list[Identifier], msgspec.Meta(min_length=1, max_length=MAX_CANDIDATE_COUNT)]
ExcludedSellerIds = Annotated[frozenset[Identifier], msgspec.Meta(max_length=MAX_CANDIDATE_COUNT)]
SellerCount = Annotated[int, msgspec.Meta(ge=1, le=MAX_MIX_SIZE)]
MinGain = Annotated[float, msgspec.Meta(ge=-100, le=100)]
_CLASS_LIMIT = msgspec.Meta(max_length=MAX_CLASS_COUNT)
LabelGroups = Annotated[dict[Name, Annotated[list[Name | int], _CLASS_LIMIT]], _CLASS_LIMIT]


class CurrentScores(RequestBody, frozen=True):
    """The predictions of the buyer's own model for the validation rows.

    Attributes:
        labels: The label of each column. A label without a column has the probability 0.
        probabilities: Little-endian float64 values in row-major order, which ranking metrics
            require. Each column ranks the rows as it is given.
        predictions: Each row's index in `labels`. Defaults to its first largest probability.
    """

    labels: Annotated[list[Name], msgspec.Meta(min_length=1, max_length=2 * MAX_CLASS_COUNT)]
    probabilities: bytes = b""
    predictions: list[Annotated[int, msgspec.Meta(ge=0)]] | None = None


class TaskRequest(RequestBody, frozen=True):
    """A buyer's model, data and metric. The same request always gives the same `task_id`.

    Attributes:
        label_groups: The task's labels, each with the schema's classes that it stands for. `*`
            stands for all unlisted classes. A row's label may be a group or a class.
        positive_label: For one of `DETECTION_METRICS`, the label to detect.
        specificity: For that metric, the share of the other rows that must be rejected.
        current_scores: They give a quote's `current_score`, and have no effect on its price.
        schema_version: The schema of the datasets, and of the sellers to value. Defaults to 1.
    """

    train: Dataset
    validation: Dataset
    model: ModelSpec = ModelSpec()
    metric: Metric = "accuracy"
    weighting: Weighting = "pooled"
    name: Name = ""
    label_groups: LabelGroups | None = None
    positive_label: Name | int | None = None
    specificity: Annotated[float, msgspec.Meta(gt=0, lt=1)] | None = None
    current_scores: CurrentScores | None = None
    schema_version: OptionalSchemaVersion = msgspec.UNSET

    def get_schema_version(self) -> int:
        """Return `schema_version`, which is omitted for the first schema."""
        return decode_schema_version(self.schema_version)

    def list_chunk_hashes(self) -> tuple[str, ...]:
        """Return the distinct chunks of both datasets."""
        hashes = (*(self.train.chunk_hashes or ()), *(self.validation.chunk_hashes or ()))
        return tuple(dict.fromkeys(hashes))


def encode_task_request(
    request: TaskRequest, enc_hook: Callable[[object], object] | None = None
) -> bytes:
    """Return MessagePack without the null options, so that a new option changes no task's ID."""
    fields = _get_set_fields(request) | {"model": _get_set_fields(request.model)}
    return msgspec.msgpack.encode(fields, enc_hook=enc_hook)


def _get_set_fields(struct: msgspec.Struct) -> dict[str, object]:
    fields = msgspec.structs.asdict(struct)
    return {
        name: value
        for name, value in fields.items()
        if value is not None and value is not msgspec.UNSET
    }


class PlacementRequest(RequestBody, frozen=True):
    """Asks which node should receive the upload of a task.

    Attributes:
        task_id: The ID that the task will have, or any other name for this upload.
        training_key: Any name of the training set. Tasks with the same one prefer the same node.
        api_urls: The nodes that the caller can reach.
    """

    task_id: Identifier
    training_key: Identifier
    api_urls: Annotated[frozenset[str], msgspec.Meta(max_length=10_000)]


class Placement(msgspec.Struct, frozen=True):
    """`api_url` is null if no node advertises one of `api_urls`. Any of them then does as well."""

    api_url: str | None


class TaskSpelling(NamedTuple):
    """The fields of `Task` that describe its latest upload, which `task_id` does not cover."""

    has_text_labels: bool = False
    feature_name_pattern: str = ""


class Task(msgspec.Struct, frozen=True):
    """A stored task. It can be quoted until `expires_at`, which a purchase sets to null.

    Attributes:
        label_groups: Sorted by name, with every class listed.
        has_text_labels: The latest upload's labels are strings, even if they spell numbers or
            booleans. It is not part of `task_id`.
        feature_name_pattern: That upload's first numbered column, with the number in braces, such
            as `emb_{0}`, or the SDK's encoded list of other names. The delivered model has these
            names. It is not part of `task_id` either.
    """

    task_id: str
    buyer_id: str
    name: str
    model: ModelSpec
    metric: Metric
    weighting: Weighting
    train_row_count: int
    validation_row_count: int
    group_names: list[str]
    created_at: float
    expires_at: float | None = None
    label_groups: dict[str, list[str]] | None = None
    positive_label: str | None = None
    specificity: float | None = None
    format_version: int = 1
    has_text_labels: bool = False
    feature_name_pattern: str = ""
    schema_version: OptionalSchemaVersion = msgspec.UNSET

    def get_schema_version(self) -> int:
        """Return `schema_version`, which is omitted for the first schema."""
        return decode_schema_version(self.schema_version)

    def get_spelling(self) -> TaskSpelling:
        """Return how the latest upload spelled its labels and features."""
        return TaskSpelling(self.has_text_labels, self.feature_name_pattern)

    def get_label_names(self, class_names: Sequence[str]) -> tuple[str, ...]:
        """Return what the task's model predicts: its groups, or the schema's `class_names`."""
        return tuple(sorted(self.label_groups) if self.label_groups else class_names)


OFFLINE_SERVER_LOCATION = "offline_object_server"
PLAINTEXT_LOCATIONS = ("store_disks", "earlier_archives", "earlier_backups")


class DeletionReceipt(msgspec.Struct, frozen=True):
    """The exchange's signed statement that it has destroyed the key of a task.

    Attributes:
        remaining_copies: Where the rows may remain. `OFFLINE_SERVER_LOCATION` deletes its copy when
            it returns. `PLAINTEXT_LOCATIONS` have the uploads from before `plaintext_before`,
            unencrypted, until the operator has rebuilt them.
        plaintext_before: When the market began to encrypt uploads. Null without such copies.
    """

    buyer_id: str
    task_id: str
    deleted_at: float
    remaining_copies: tuple[str, ...] = ()
    plaintext_before: float | None = None
    format_version: int = 1


class QuoteRequest(RequestBody, frozen=True):
    """A named mix, or a search if `max_seller_count`, `budget_cents` or a requirement is set.

    Attributes:
        seller_ids: The mix, or the candidates of a search. Null searches all listed sellers.
        require_all: Refuse with `seller_unavailable` instead of returning a partial quote.
        excluded_seller_ids: Sellers to leave out.
        estimate: `simulated` trains the task's model on tables drawn from the sellers' evidence.
        target_score: Requires this `delivered_score`, in percent, and selects the cheapest such
            mix. A search with only the other requirements selects the highest score.
        min_class_gain: Requires this many points of each of `delivered_class_gains`.
        min_group_gain: The same for `delivered_group_gains`.
        allow_unchecked: Sell even if a gain that those minimums cover is withheld.
    """

    task_id: Identifier
    seller_ids: SellerIds | None = None
    max_seller_count: SellerCount | None = None
    budget_cents: Annotated[int, msgspec.Meta(ge=0, le=MAX_AMOUNT_CENTS)] | None = None
    require_all: bool = False
    excluded_seller_ids: ExcludedSellerIds = frozenset()
    estimate: EstimateKind = "fast"
    target_score: Annotated[float, msgspec.Meta(gt=1, le=100)] | None = None
    min_class_gain: MinGain | None = None
    min_group_gain: MinGain | None = None
    allow_unchecked: bool = False

    @property
    def has_requirements(self) -> bool:
        """Whether the delivered model must have a score or a gain."""
        return (self.target_score, self.min_class_gain, self.min_group_gain) != (None, None, None)

    @property
    def is_search(self) -> bool:
        """Whether the exchange chooses the mix."""
        has_limit = self.max_seller_count is not None or self.budget_cents is not None
        return has_limit or self.has_requirements


class QuoteLine(msgspec.Struct, frozen=True):
    """One seller that is sold.

    Attributes:
        weight: Its share of the training loss.
        reserve_cents: The part of `amount_cents` that a shortfall at delivery does not refund.
        pilot_ids: The pilots that are sold with the segments of `commitment_id`.
        list_cents: Its share of the list price. `amount_cents` is its share of the price.
        credit_cents: All that the buyer had paid this seller, less refunds.
    """

    seller_id: str
    commitment_id: str
    weight: float
    distance: float
    amount_cents: int
    reserve_cents: int = 0
    pilot_ids: tuple[str, ...] = ()
    list_cents: int = 0
    credit_cents: int = 0

    def __post_init__(self) -> None:
        if not self.list_cents:
            msgspec.structs.force_setattr(self, "list_cents", self.amount_cents)


# Why a quote that names an available seller may omit it.
_VALUED_REASONS = ("no_gain", "below_min_price", "duplicate", "possible_duplicate", "public_data")


class OmittedSeller(msgspec.Struct, frozen=True):
    """A seller that the request covered and the quote does not sell."""

    seller_id: str
    reason: str


class SubsetPrice(msgspec.Struct, frozen=True):
    """The list price of a quote that would name only `seller_ids`."""

    seller_ids: tuple[str, ...]
    list_price_cents: int


class FreeModelSpec(msgspec.Struct, frozen=True):
    """How to train a model without any seller.

    Attributes:
        class_weight_exponent: A class's weight is its row count to the power of minus this. 0 is
            unweighted, and 1 is scikit-learn's `balanced`. A tuned MLP trains unweighted, and adds
            the logarithms of the weights to its logits.
        has_reference: Whether it trains on the public reference set as well as the buyer's rows.
    """

    kind: ModelKind
    l2_penalty: float
    class_weight_exponent: float
    has_reference: bool


class FreeAlternative(msgspec.Struct, frozen=True):
    """The best model that costs the buyer nothing.

    Attributes:
        is_ensemble: Whether `gain` needs a weighted sum of the logits of `model` and of the other
            tuned models, with intercepts fitted on the validation rows.
    """

    gain: float
    model: FreeModelSpec | None = None
    is_ensemble: bool = False


def add_gain(baseline_score: float, gain: float) -> float:
    """Return the score to show for `gain`. Two such scores differ exactly as their gains do."""
    return round(round(baseline_score, 1) + gain, 1)


class DeliveredGain(msgspec.Struct, frozen=True):
    """The delivered model against the buyer's current one on a class or subgroup, in whole points.

    Attributes:
        row_count: Its validation rows, but no near copies if `repeated_rows` withholds it. For a
            subgroup's sensitivity, or any detection metric that is withheld, only positive rows.
        gain: Over `current_score`, on those rows.
        interval: The 90% interval of the gain on new rows.
        withheld_reason: Why `current_score`, `gain` and `interval` are null.
    """

    row_count: int
    current_score: float | None = None
    gain: float | None = None
    interval: tuple[float, float] | None = None
    withheld_reason: WithheldReason | None = None


class Quote(msgspec.Struct, frozen=True, kw_only=True):
    """The payload of a signed quote. Format 1 lacks the fields from `offered_gain` on.

    Attributes:
        current_score: The buyer's model now, on the validation rows: that of the task's
            `current_scores` if `has_current_scores`, and otherwise `baseline_score`.
        free_score: That of `free_alternative`.
        delivered_score: That of the model that the buyer would receive, rounded down to a tenth.
            Null without `lines`.
        delivered_score_interval: The 90% interval of that model's score on new rows.
        improvement: `none` if `delivered_score` is at most `current_score` or the score of a model
            that was bought for this task, and `uncertain` if the lower end of its interval is.
        delivered_class_gains: That model's recall gain by class name.
        delivered_group_gains: That model's metric gain by subgroup name.
        overfitting_deduction: The part of `delivered_score - free_score` that is not priced because
            it comes from fitting to the validation rows.
        cap_deduction: The part that is not priced because it exceeds a cautious estimate of pooled
            training. `priced_gain` is the rest.
        baseline_score: The task's model, trained by the exchange on the buyer's rows alone. All
            gains but `delivered_class_gains` and `delivered_group_gains` are over it.
        status: `partial` if an unavailable seller was omitted and the others were revalued.
        predicted_gain: Gain of full-scale training with all named sellers, sold or not.
        gain_interval: The 90% interval of `predicted_gain`.
        surrogate_gain: Gain of the model that the audited sketches alone give.
        reference_gain: What the public reference set adds to the best model of the buyer's rows.
        omitted: Every named seller that is not sold. A search of the whole market lists only a
            few: see `omitted_counts`.
        class_gains: Recall gain by class name, from the pooled training of `predicted_gain`.
            It omits a class whose interval is too wide for one.
        class_gain_intervals: The 90% intervals of those gains.
        group_gains: Metric gain by subgroup name, from that training.
        learning_curve: (row_count, gain) points of the scaling law for this mix.
        validation_defect: The check that the validation set fails, which raises the reserve.
        offered_interval: Its 90% interval.
        deliverable_interval: The 90% interval of the delivered model's gain on new rows.
        free_alternative: Its gain is not priced, and no delivery gains less.
        no_sale_reason: Why there are no `lines`. None also if each available seller is a copy.
            A new quote has a `NoSaleReason`, and one of another release may have any value.
        cheapest_price_cents: For `over_budget`, the price of the cheapest offer.
        best_score: If no offer meets the requirements, the highest `delivered_score` within the
            limits. It has the minimum gains, except for `min_gain_unreachable`.
        target_score: The request's, as are `min_class_gain`, `min_group_gain` and
            `allow_unchecked`. A delivery meets them on the validation rows, or refunds the price.
        unchecked_classes: Those that `min_class_gain` cannot cover, because their gain is withheld.
        unchecked_groups: The same for `min_group_gain`.
        omitted_counts: The number of covered sellers that are not sold, by reason.
        list_price_cents: The price for a buyer without credit. `price_cents` is after credit.
        subset_prices: The list prices of the parts of the mix that limit the credit's discount.
        cents_per_point: The tariff of this quote, with `reserve_share`.
        budget_cents: The request's, as is `max_seller_count`. Release 0.2.0 did not record them.
        estimate: What gave the gains of pooled training. The price and the delivery are the same.
        fast_offered_gain: If `estimate` is `simulated`, the `offered_gain` of the fast estimate.
        delivered_model: If the task's model has no fast estimate, the nearest one that has. The
            search and the price are for it, and the buyer receives a model of its kind.
        delivered_baseline_score: That model's score on the buyer's rows alone. If it is set, the
            deliverable, surrogate, reference, free and fast gains are over it.
    """

    EARLIER_VERSIONS: ClassVar[tuple[int, ...]] = (1, 2)

    format_version: int = QUOTE_FORMAT_VERSION
    quote_id: str
    buyer_id: str
    task_id: str
    metric: Metric
    current_score: float = math.nan
    free_score: float = math.nan
    delivered_score: float | None = None
    delivered_score_interval: tuple[float, float] | None = None
    price_cents: int
    improvement: Improvement | None = None
    has_current_scores: bool = False
    delivered_class_gains: dict[str, DeliveredGain] = {}
    delivered_group_gains: dict[str, DeliveredGain] = {}
    overfitting_deduction: float | None = None
    cap_deduction: float | None = None
    estimator_version: str
    issued_at: float
    expires_at: float
    status: Literal["complete", "partial"]
    baseline_score: float
    predicted_gain: float
    gain_interval: tuple[float, float]
    deliverable_gain: float
    priced_gain: float
    surrogate_gain: float
    reference_gain: float
    lines: list[QuoteLine]
    omitted: list[OmittedSeller]
    pilot_ids: list[str]
    class_gains: dict[str, float]
    class_gain_intervals: dict[str, tuple[float, float]] = {}
    group_gains: dict[str, float]
    learning_curve: list[tuple[int, float]]
    validation_defect: ValidationDefect | None = None
    offered_gain: float | None = None
    offered_interval: tuple[float, float] | None = None
    deliverable_interval: tuple[float, float] | None = None
    free_alternative: FreeAlternative | None = None
    no_sale_reason: str | None = None
    cheapest_price_cents: int | None = None
    omitted_counts: dict[str, int] = {}
    cents_per_point: int | None = None
    reserve_share: float | None = None
    budget_cents: int | None = None
    max_seller_count: int | None = None
    list_price_cents: int = 0
    subset_prices: tuple[SubsetPrice, ...] = ()
    estimate: EstimateKind = "fast"
    fast_offered_gain: float | None = None
    delivered_model: ModelSpec | None = None
    delivered_baseline_score: float | None = None
    target_score: float | None = None
    min_class_gain: float | None = None
    min_group_gain: float | None = None
    allow_unchecked: bool = False
    unchecked_classes: tuple[str, ...] = ()
    unchecked_groups: tuple[str, ...] = ()
    best_score: float | None = None
    schema_version: OptionalSchemaVersion = msgspec.UNSET

    def get_schema_version(self) -> int:
        """Return `schema_version`, which is omitted for the first schema."""
        return decode_schema_version(self.schema_version)

    def __post_init__(self) -> None:
        if not self.list_price_cents:
            msgspec.structs.force_setattr(self, "list_price_cents", self.price_cents)
        if math.isnan(self.free_score):
            self._derive_scores()

    @property
    def discount_cents(self) -> int:
        """The part of the list price that the buyer's credit covers."""
        return self.list_price_cents - self.price_cents

    @property
    def credits(self) -> dict[str, int]:
        """The credit that the price assumes with the seller of each line, in cents."""
        return {line.seller_id: line.credit_cents for line in self.lines}

    def find_cents_per_point(self) -> int | None:
        """Return the tariff. Without `cents_per_point`, only a price above the reserve shows it."""
        reserve_cents = sum(line.reserve_cents for line in self.lines)
        if self.cents_per_point is None and self.priced_gain and self.price_cents > reserve_cents:
            return round(self.price_cents / self.priced_gain)
        return self.cents_per_point

    def get_offered_gain(self) -> tuple[float, tuple[float, float]]:
        """Return `offered_gain` and its interval; in format 1, the predicted."""
        if self.offered_gain is None or self.offered_interval is None:
            return self.predicted_gain, self.gain_interval
        return self.offered_gain, self.offered_interval

    def get_fast_offered_gain(self) -> float:
        """Return the offered gain that a delivery is planned by, whatever the `estimate`."""
        gain = self.fast_offered_gain
        return self.get_offered_gain()[0] if gain is None else gain

    def get_delivered_baseline_score(self) -> float:
        """Return the score that the gains of the delivered and free models are over."""
        score = self.delivered_baseline_score
        return self.baseline_score if score is None else score

    def build_simulation_request(self) -> QuoteRequest:
        """Return a request for the sellers that this quote's request named, or its search chose."""
        request = self._rebuild_request()
        # A seller that was unavailable may have returned, and would change the offer.
        valued_ids = [x.seller_id for x in self.omitted if x.reason in _VALUED_REASONS]
        unsold_ids = [] if request.is_search else valued_ids
        if not (seller_ids := [line.seller_id for line in self.lines] + unsold_ids):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"quote {self.quote_id} has no sellers to simulate"
            )
        if request.has_requirements:  # They must also bind the delivery of the new quote.
            return msgspec.structs.replace(request, seller_ids=seller_ids, estimate="simulated")
        return QuoteRequest(self.task_id, seller_ids, estimate="simulated")

    @property
    def has_requirements(self) -> bool:
        """Whether the delivered model must have a score or a gain."""
        return self._rebuild_request().has_requirements

    @property
    def has_prediction(self) -> bool:
        """Whether a mix was valued. Otherwise, as after an empty search, the gains are zeros."""
        return bool(self.lines) or any(self.gain_interval)

    @property
    def has_delivered_breakdown(self) -> bool:
        """Whether the delivered model is compared with the buyer's by class and subgroup."""
        return self.has_current_scores or self.delivered_model is None

    @property
    def free_gain(self) -> float:
        """The gain that is not priced."""
        if self.free_alternative is None:
            return max(self.reference_gain, 0.0)
        return self.free_alternative.gain

    @property
    def paid_gain(self) -> float:
        """The gain over the baseline that the price stands for, including the unpriced part."""
        return min(self.deliverable_gain, self.priced_gain + self.free_gain)

    def compare_score(self, score: float) -> Improvement | None:
        """Return the `improvement` over a model with `score`, or None without `lines`."""
        if self.delivered_score is None:
            return None
        if self.delivered_score <= score:
            return "none"
        is_clear = min(self.delivered_score_interval or [self.delivered_score]) > score
        return "clear" if is_clear else "uncertain"

    def _rebuild_request(self) -> QuoteRequest:
        return QuoteRequest(
            self.task_id,
            max_seller_count=self.max_seller_count,
            budget_cents=self.budget_cents,
            target_score=self.target_score,
            min_class_gain=self.min_class_gain,
            min_group_gain=self.min_group_gain,
            allow_unchecked=self.allow_unchecked,
        )

    def _derive_scores(self) -> None:
        current_score = (
            self.current_score if self.has_current_scores else add_gain(self.baseline_score, 0)
        )
        msgspec.structs.force_setattr(self, "current_score", current_score)
        baseline_score = self.get_delivered_baseline_score()
        msgspec.structs.force_setattr(self, "free_score", add_gain(baseline_score, self.free_gain))
        if self.lines:
            score = add_gain(baseline_score, self.deliverable_gain)
            msgspec.structs.force_setattr(self, "delivered_score", score)
            msgspec.structs.force_setattr(self, "improvement", self.compare_score(current_score))


class RankingRequest(RequestBody, frozen=True, omit_defaults=True):
    """Value each of `seller_ids` alone. Null ranks all listed sellers.

    Attributes:
        exact_count: Entries after this many may be approximate. Null makes all of them exact.
    """

    task_id: Identifier
    seller_ids: SellerIds | None = None
    exact_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_CANDIDATE_COUNT)] | None = None


class RankedSeller(msgspec.Struct, frozen=True):
    """One seller's estimate. It is not an offer: request a quote to buy.

    Attributes:
        is_approximate: The seller was not priced, so its prices and its offer are null. Its gain
            and interval may come from a regression on other sellers' estimates.
    """

    seller_id: str
    commitment_id: str
    distance: float
    predicted_gain: float
    gain_interval: tuple[float, float]
    priced_gain: float | None
    price_cents: int | None
    offered_gain: float | None = None
    offered_interval: tuple[float, float] | None = None
    list_price_cents: int | None = 0
    delivered_score: float | None = None
    is_approximate: bool = False


class Ranking(msgspec.Struct, frozen=True):
    """Sellers in descending order of predicted gain. The scores are those of `Quote`.

    Attributes:
        ranked_model: If the task's model has no fast estimate, the nearest one that has. All
            figures are then for it, and `current_score` is null without `current_scores`.
    """

    task_id: str
    baseline_score: float
    sellers: list[RankedSeller]
    omitted: list[OmittedSeller]
    current_score: float | None = None
    free_score: float | None = None
    ranked_model: ModelSpec | None = None


class PriceCurveRequest(RequestBody, frozen=True):
    """Find the best delivered score at each budget. The fields are those of `QuoteRequest`."""

    task_id: Identifier
    seller_ids: SellerIds | None = None
    max_seller_count: SellerCount | None = None
    excluded_seller_ids: ExcludedSellerIds = frozenset()


class PricePoint(msgspec.Struct, frozen=True):
    """What a quote sells if its `target_score` is `delivered_score`. The price is after credit."""

    price_cents: int
    delivered_score: float
    seller_ids: list[str]
    list_price_cents: int


class PriceCurve(msgspec.Struct, frozen=True):
    """The best delivered score at each budget. It is not an offer. See `Quote` for the fields.

    Attributes:
        current_score: Null if `delivered_model` is set and the task has no `current_scores`.
        points: In ascending order of both price and score.
        omitted: The unavailable sellers.
    """

    task_id: str
    current_score: float | None
    free_score: float
    points: list[PricePoint]
    omitted: list[OmittedSeller]
    delivered_model: ModelSpec | None = None

    def find_point(self, budget_cents: int) -> PricePoint | None:
        """Return the best of `points` that costs at most `budget_cents`."""
        return next((x for x in reversed(self.points) if x.price_cents <= budget_cents), None)


class ValuationJobRequest(RequestBody, frozen=True):
    """Exactly one of `quote`, `ranking` and `price_curve`. The same key returns the same job."""

    idempotency_key: IdempotencyKey
    quote: QuoteRequest | None = None
    ranking: RankingRequest | None = None
    # It is omitted unless set, because an older exchange refuses fields that it does not know.
    price_curve: PriceCurveRequest | msgspec.UnsetType = msgspec.UNSET

    @property
    def task_id(self) -> str | None:
        """The task to value, by which a client chooses a node."""
        request = self.quote or self.ranking or self.price_curve
        return request.task_id if request else None

    @property
    def is_simulated(self) -> bool:
        """Whether the job runs a simulation."""
        return self.quote is not None and self.quote.estimate == "simulated"


def derive_job_id(idempotency_key: str) -> str:
    """Return the ID of the job with `idempotency_key`, which a client knows before a response."""
    return f"job_{hashlib.sha256(idempotency_key.encode()).hexdigest()[:32]}"


class ValuationJob(msgspec.Struct, frozen=True):
    """An accepted valuation, which any node finishes if the accepting node fails.

    Attributes:
        error: Why it failed or was cancelled. While it is pending, why its latest attempt failed.
        progress: The finished share of a simulation, from 0 to 1. Null while it waits for a worker.
    """

    job_id: str
    status: Literal["pending", "succeeded", "failed", "cancelled"]
    created_at: float
    quote: SignedDocument | None = None
    ranking: Ranking | None = None
    error: ErrorResponse | None = None
    progress: float | None = None
    price_curve: PriceCurve | None = None
