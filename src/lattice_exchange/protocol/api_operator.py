"""HTTP wire types for operator actions and cluster status."""

from typing import Annotated, Literal

import msgspec

from lattice_exchange.protocol.api import (
    MAX_AMOUNT_CENTS,
    MAX_CLASS_COUNT,
    MAX_INPUT_WIDTH,
    MAX_SCHEMA_FILE_BYTES,
    UPLOAD_CHUNK_BYTES,
    Dataset,
    IdempotencyKey,
    Identifier,
    Name,
    RequestBody,
    Sha256,
)
from lattice_exchange.protocol.schema_versions import OptionalSchemaVersion

PartyStatus = Literal["active", "suspended", "revoked"]
PositiveCount = Annotated[int, msgspec.Meta(ge=1, le=10**9)]
ChunkHashes = Annotated[
    tuple[Sha256, ...], msgspec.Meta(max_length=MAX_SCHEMA_FILE_BYTES // UPLOAD_CHUNK_BYTES)
]


class SchemaRequest(RequestBody, frozen=True, omit_defaults=True):
    """Fit the public transform on `reference`. A schema never changes; a repeat is a no-op.

    Attributes:
        encoder_chunks: The uploaded chunks of the ONNX encoder, in order.
        probe_chunks: Those of the probe file.
        schema_version: For a further schema, the next unused number. Defaults to 1.
    """

    reference: Dataset
    class_names: Annotated[list[Name], msgspec.Meta(min_length=2, max_length=MAX_CLASS_COUNT)]
    encoder: Name = "unspecified"
    encoder_version: Name = "1"
    max_dimension: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None
    feature_names: Annotated[tuple[Name, ...], msgspec.Meta(max_length=MAX_INPUT_WIDTH)] = ()
    encoder_chunks: ChunkHashes = ()
    probe_chunks: ChunkHashes = ()
    schema_version: OptionalSchemaVersion = msgspec.UNSET


class AdmissionRequest(RequestBody, frozen=True):
    """Admit a party. Repeating it for an active party replaces its API key and join token.

    That also revokes a seller's TLS key, until it joins again, unless `keep_seller_key` is set.
    """

    party_id: Identifier
    role: Literal["buyer", "seller"]
    display_name: Name = ""
    keep_seller_key: bool = False


class Quota(RequestBody, frozen=True):
    """Limits on one buyer."""

    tasks_per_day: PositiveCount = 20
    pending_valuation_count: PositiveCount = 64
    free_deliveries_per_day: PositiveCount = 20


class Party(msgspec.Struct, frozen=True):
    """A buyer or seller. A `paused` seller stays connected and is omitted from quotes."""

    party_id: str
    role: Literal["buyer", "seller"]
    display_name: str
    status: PartyStatus
    admitted_at: float
    paused: bool = False
    quota: Quota | None = None


class Admission(msgspec.Struct, frozen=True):
    """An admitted party and its secrets, which the exchange stores only as hashes."""

    party: Party
    api_key: str
    join_token: str | None = None
    join_token_expires_at: float | None = None


class PartyUpdate(RequestBody, frozen=True):
    """Change the fields that are not null. `revoked` is final."""

    status: PartyStatus | None = None
    paused: bool | None = None
    quota: Quota | None = None


class TransferRequest(RequestBody, frozen=True):
    """Record money that entered or left the market for `party_id`."""

    party_id: Identifier
    amount_cents: Annotated[int, msgspec.Meta(ge=1, le=MAX_AMOUNT_CENTS)]
    idempotency_key: IdempotencyKey


class MarketSettings(msgspec.Struct, frozen=True):
    """The operator's tariff, default quota and switches.

    Attributes:
        approval_threshold_cents: The total of deposits, and that of withdrawals, in 24 hours that
            needs no second key.
            While it is null, nothing needs one.
    """

    cents_per_point: int = 10_000
    reserve_share: float = 0.2
    quote_lifetime_seconds: float = 3_600.0
    min_validation_row_count: int = 100
    default_quota: Quota = Quota()
    settlement_paused: bool = False
    approval_threshold_cents: int | None = None


class SettingsUpdate(RequestBody, frozen=True, omit_defaults=True):
    """Change the fields of `MarketSettings` that are not null."""

    cents_per_point: PositiveCount | None = None
    reserve_share: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    quote_lifetime_seconds: Annotated[float, msgspec.Meta(gt=0, le=604_800)] | None = None
    min_validation_row_count: PositiveCount | None = None
    default_quota: Quota | None = None
    settlement_paused: bool | None = None
    approval_threshold_cents: Annotated[int, msgspec.Meta(ge=0, le=MAX_AMOUNT_CENTS)] | None = None


class DirectoryVersion(msgspec.Struct, frozen=True):
    """The number of changes to the parties and settings so far."""

    version: int


class OperatorAction(msgspec.Struct, frozen=True):
    """One entry of the action log. `parameters` never holds a secret.

    Attributes:
        key_name: The API key that acted. Null for a seller's join, and before release 0.4.0.
        approved_by: The second key, if the action needed one.
    """

    created_at: float
    action: str
    target: str
    parameters: dict[str, str]
    format_version: int = 1
    key_name: str | None = None
    approved_by: str | None = None


class AuditReport(msgspec.Struct, frozen=True, kw_only=True):
    """The result of one audit of one commitment, and the latest of its `review_count` reviews."""

    audit_id: str
    seller_id: str
    commitment_id: str
    kind: str
    outcome: str
    reason: str
    created_at: float
    payment_id: str | None = None
    review_decision: str | None = None
    review_note: str = ""
    review_count: int = 0
    voided_payment_ids: list[str] = []


class AuditReview(RequestBody, frozen=True):
    """The operator's decision on a failed audit. `reinstate` lets the seller enroll again."""

    decision: Literal["uphold", "reinstate"]
    note: Name = ""


class SellerStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A seller's enrollment, connection and pilot progress.

    Attributes:
        state: `admitted` until the seller first submits a commitment. A `locked` seller is not
            listed, and cannot enroll until the operator acts.
        reason: The cause of the state, or why a `listed` seller cannot append.
        row_count: The audited size, which is a lower bound on the listed records.
        credited_row_count: The size that prices read. It includes uncounted erased rows. A node
            of 0.4.0 leaves it 0, and reports this size as `row_count`.
        copied_segment_count: Listed segments that repeat earlier ones, and are not credited.
        quotable: Whether the answering node would include the seller in a quote now.
        pending_pilot_count: Planned pilots that have neither finished nor been abandoned.
        connection_problem: Why its node is refused, that it has a second one, or that it cannot
            renew its certificate.
        paused_by: Who has caused `paused`.
        approved_buyer_ids: None if a connected node approves all buyers. Only the seller's own
            status has them.
    """

    seller_id: str
    state: Literal["admitted", "enrolling", "listed", "rejected", "delisted", "locked"]
    reason: str | None = None
    commitment_id: str | None = None
    row_count: int = 0
    credited_row_count: int = 0
    segment_count: int = 0
    copied_segment_count: int = 0
    online: bool = False
    paused: bool = False
    quotable: bool = False
    node_id: str | None = None
    completed_pilot_count: int = 0
    pending_pilot_count: int = 0
    remaining_budget: dict[str, float] = {}
    connection_problem: str | None = None
    paused_by: tuple[Literal["operator", "clinic"], ...] = ()
    approved_buyer_ids: tuple[str, ...] | None = None


class NodeStatus(msgspec.Struct, frozen=True):
    """An exchange node's latest heartbeat.

    Attributes:
        cluster_version: That of the formats that it writes.
        latest_version: The highest `cluster_version` that its `release` supports.
    """

    node_id: str
    api_url: str
    gateway_url: str
    worker_count: int
    queued_job_count: int
    heartbeat_at: float
    format_version: int = 1
    certificate_warning: str | None = None
    key_id: str | None = None
    release: str | None = None
    cluster_version: int = 0
    latest_version: int = 0


class UpgradeRequest(RequestBody, frozen=True):
    """Raise the cluster version. An ignored node can only start again on the new release."""

    ignore_offline_nodes: bool = False


class UpgradeStatus(msgspec.Struct, frozen=True):
    """The cluster version. `status` is `converting` until the earlier records have its formats."""

    cluster_version: int
    status: Literal["converting", "complete"]


class ReplicaStatus(msgspec.Struct, frozen=True):
    """One replica of the store."""

    address: str
    state: str


class ClusterStatus(msgspec.Struct, frozen=True):
    """The operator's view of the cluster.

    Attributes:
        offline_nodes: Those that went silent within the last week.
        archive_lag_seconds: The time since the archive was last complete. Null if it never was.
    """

    nodes: list[NodeStatus]
    replicas: list[ReplicaStatus]
    sellers: list[SellerStatus]
    offline_nodes: list[NodeStatus] = []
    archive_lag_seconds: float | None = None
    archive_warning: str | None = None
