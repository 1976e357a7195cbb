"""HTTP wire types for tasks, quotes, rankings and accepted valuations."""

import hashlib
from typing import Annotated, Literal

import msgspec

from lattice_exchange.protocol.api import (
    MAX_AMOUNT_CENTS,
    Dataset,
    ErrorResponse,
    IdempotencyKey,
    Identifier,
    Name,
    RequestBody,
)
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.specs import Metric, ModelSpec, ValidationDefect, Weighting

MAX_MIX_SIZE = 64
MAX_CANDIDATE_COUNT = 10_000

SellerIds = Annotated[list[Identifier], msgspec.Meta(min_length=1, max_length=MAX_CANDIDATE_COUNT)]


class TaskRequest(RequestBody, frozen=True):
    """A buyer's model, data and metric. The same request always gives the same `task_id`."""

    train: Dataset
    validation: Dataset
    model: ModelSpec = ModelSpec()
    metric: Metric = "accuracy"
    weighting: Weighting = "pooled"
    name: Name = ""


def derive_task_id(encoded_request: bytes) -> str:
    """Return the ID of a MessagePack `TaskRequest`, which a client can use to choose a node."""
    return f"task_{hashlib.sha256(encoded_request).hexdigest()[:32]}"


class Task(msgspec.Struct, frozen=True):
    """A stored task. It can be quoted until `expires_at`, which a purchase sets to null."""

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
    format_version: int = 1


class QuoteRequest(RequestBody, frozen=True):
    """A named mix, or a search if `max_seller_count` or `budget_cents` is set.

    Attributes:
        seller_ids: The mix, or the candidates of a search. Null searches all listed sellers.
        require_all: Refuse with `seller_unavailable` instead of returning a partial quote.
        excluded_seller_ids: Sellers to leave out, such as those that the buyer has already bought.
    """

    task_id: Identifier
    seller_ids: SellerIds | None = None
    max_seller_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_MIX_SIZE)] | None = None
    budget_cents: Annotated[int, msgspec.Meta(ge=0, le=MAX_AMOUNT_CENTS)] | None = None
    require_all: bool = False
    excluded_seller_ids: Annotated[
        frozenset[Identifier], msgspec.Meta(max_length=MAX_CANDIDATE_COUNT)
    ] = frozenset()

    @property
    def is_search(self) -> bool:
        """Whether the exchange chooses the mix."""
        return self.max_seller_count is not None or self.budget_cents is not None


class QuoteLine(msgspec.Struct, frozen=True):
    """One seller that is sold.

    Attributes:
        weight: Its share of the training loss.
        reserve_cents: The part of `amount_cents` that a shortfall at delivery does not refund.
    """

    seller_id: str
    commitment_id: str
    weight: float
    distance: float
    amount_cents: int
    reserve_cents: int = 0


class OmittedSeller(msgspec.Struct, frozen=True):
    """A seller that the request covered and the quote does not sell."""

    seller_id: str
    reason: str


class Quote(msgspec.Struct, frozen=True, kw_only=True):
    """The payload of a signed quote.

    Attributes:
        status: `partial` if an unavailable seller was omitted and the others were revalued.
        gain_interval: The 90% interval of `predicted_gain`.
        surrogate_gain: Gain of the model that the audited sketches alone give.
        reference_gain: Gain that the public reference set would give, which is not priced.
        class_gains: Recall gain by class name.
        group_gains: Metric gain by subgroup name.
        learning_curve: (row_count, gain) points of the scaling law for this mix.
        validation_defect: The check that the validation set fails, which raises the reserve.
    """

    format_version: int = 1
    quote_id: str
    buyer_id: str
    task_id: str
    metric: Metric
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
    price_cents: int
    lines: list[QuoteLine]
    omitted: list[OmittedSeller]
    pilot_ids: list[str]
    class_gains: dict[str, float]
    group_gains: dict[str, float]
    learning_curve: list[tuple[int, float]]
    validation_defect: ValidationDefect | None = None

    @property
    def paid_gain(self) -> float:
        """The gain over the baseline that the price stands for, including the unpriced part."""
        return min(self.deliverable_gain, self.priced_gain + max(self.reference_gain, 0.0))


class RankingRequest(RequestBody, frozen=True):
    """Value each of `seller_ids` alone. Null ranks all listed sellers."""

    task_id: Identifier
    seller_ids: SellerIds | None = None


class RankedSeller(msgspec.Struct, frozen=True):
    """One seller's estimate. It is not an offer: request a quote to buy."""

    seller_id: str
    commitment_id: str
    distance: float
    predicted_gain: float
    gain_interval: tuple[float, float]
    priced_gain: float
    price_cents: int


class Ranking(msgspec.Struct, frozen=True):
    """Sellers in descending order of predicted gain."""

    task_id: str
    baseline_score: float
    sellers: list[RankedSeller]
    omitted: list[OmittedSeller]


class ValuationJobRequest(RequestBody, frozen=True):
    """Exactly one of `quote` and `ranking`. A retry with the same key returns the same job."""

    idempotency_key: IdempotencyKey
    quote: QuoteRequest | None = None
    ranking: RankingRequest | None = None


class ValuationJob(msgspec.Struct, frozen=True):
    """An accepted valuation, which any node finishes if the accepting node fails."""

    job_id: str
    status: Literal["pending", "succeeded", "failed"]
    created_at: float
    quote: SignedDocument | None = None
    ranking: Ranking | None = None
    error: ErrorResponse | None = None
