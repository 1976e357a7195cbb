"""The HTTP route table, shared by the exchange and the SDK.

Callers authenticate with `Authorization: Bearer <api_key>`. Routes that return a `Page` take the
query parameters `cursor` and `limit`.
"""

from dataclasses import dataclass
from typing import Generic, Literal, TypeVar, get_args
from urllib.parse import quote

from lattice_exchange.protocol import (
    api,
    api_access,
    api_events,
    api_operator,
    api_payments,
    api_quotes,
    api_signing,
    api_traces,
)
from lattice_exchange.protocol.api import KeyScope, Page, Role
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.key_ring import KeyRing
from lattice_exchange.protocol.signatures import SignedDocument

ResponseT = TypeVar("ResponseT")


@dataclass(frozen=True)
class Access:
    """Who may call a route: a key that has one of `roles` and one of `scopes`."""

    roles: tuple[Role, ...]
    scopes: tuple[KeyScope, ...]

    def __post_init__(self) -> None:
        if bool(self.roles) != bool(self.scopes):
            raise ValueError(f"a route needs both roles and scopes, or neither; got {self}")

    def require_identity(self, identity: api.Identity) -> None:
        """Raise `forbidden` unless `identity` may call the route."""
        if identity.role not in self.roles:
            message = f"this requires the role {' or '.join(self.roles)}, got {identity.role}"
            raise LatticeError(ErrorCode.FORBIDDEN, message)
        if not identity.has_scope(*self.scopes):
            scopes = [x for x in self.scopes if x in api_access.SCOPES_BY_ROLE[identity.role]]
            message = f"the key {identity.key_name!r} lacks the scope {' or '.join(scopes)}"
            raise LatticeError(ErrorCode.FORBIDDEN, message)


_ROLES: tuple[Role, ...] = ("buyer", "seller", "operator")
PUBLIC = Access((), ())
ANY_KEY = Access(_ROLES, get_args(KeyScope))
ANY_MANAGE_KEYS = Access(_ROLES, ("manage_keys",))
PARTY_READ = Access(("buyer", "seller"), ("read",))
BUYER_READ = Access(("buyer",), ("read",))
BUYER_QUOTE = Access(("buyer",), ("quote",))
BUYER_READ_OR_QUOTE = Access(("buyer",), ("read", "quote"))
BUYER_PAY = Access(("buyer",), ("pay",))
BUYER_READ_OR_PAY = Access(("buyer",), ("read", "pay"))
SELLER_READ = Access(("seller",), ("read",))
OPERATOR_READ = Access(("operator",), ("read",))
OPERATOR_ADMINISTER = Access(("operator",), ("administer",))
OPERATOR_APPROVE = Access(("operator",), ("approve",))
OPERATOR_TRANSFER = Access(("operator",), ("transfer",))


@dataclass(frozen=True)
class Route(Generic[ResponseT]):
    """One endpoint.

    Attributes:
        response_type: Type of the JSON body, or `bytes` for a body that is not JSON.
        is_upload: Whether the request body is MessagePack, with the larger size limit.
    """

    method: Literal["GET", "POST", "PATCH"]
    path: str
    access: Access
    response_type: type[ResponseT]
    request_type: type[api.RequestBody] | None = None
    is_upload: bool = False

    @property
    def roles(self) -> tuple[Role, ...]:
        """The roles that may call it; empty if it needs no API key."""
        return self.access.roles

    @property
    def is_large_upload(self) -> bool:
        """Whether the request body may be much larger than one chunk."""
        return self.is_upload and self.request_type is not api.Chunk

    @property
    def may_apply_on_failure(self) -> bool:
        """Whether a call that ends with `unavailable` may have paid or changed the market."""
        return self is CREATE_PAYMENT or (self.method != "GET" and "operator" in self.roles)

    def format_path(self, **parameters: str) -> str:
        """Return `path` with the percent-encoded `parameters` substituted."""
        for name, text in parameters.items():
            # URL normalization would turn an empty or dot segment into another route.
            if not isinstance(text, str) or text in ("", ".", ".."):
                raise LatticeError(ErrorCode.INVALID_REQUEST, f"{name} is not an ID: {text!r}")
        return self.path.format(**{name: quote(text, safe="") for name, text in parameters.items()})


GET_HEALTH = Route("GET", "/health", PUBLIC, api.Health)
GET_READINESS = Route("GET", "/ready", PUBLIC, api.Health)
GET_METRICS = Route("GET", "/metrics", Access(("operator",), ("read", "monitor")), bytes)
GET_SIGNING_KEY = Route("GET", "/v1/signing-key", PUBLIC, api.SigningKeyInfo)
GET_KEY_RING = Route("GET", "/v1/key-ring", ANY_KEY, KeyRing)
GET_IDENTITY = Route("GET", "/v1/identity", ANY_KEY, api.Identity)
GET_SCHEMA = Route("GET", "/v1/schema", ANY_KEY, api.SchemaInfo)
# GET_SCHEMA_FILE returns one chunk, selected by the query parameter `chunk_index` (default 0).
GET_SCHEMA_FILE = Route("GET", "/v1/schema/files/{sha256}", ANY_KEY, bytes)
LIST_SELLERS = Route(
    "GET", "/v1/sellers", Access(("buyer", "operator"), ("read", "quote")), Page[api.CatalogueEntry]
)

CREATE_API_KEY = Route(
    "POST", "/v1/api-keys", ANY_MANAGE_KEYS, api_access.CreatedApiKey, api_access.ApiKeyRequest
)
LIST_API_KEYS = Route(
    "GET", "/v1/api-keys", Access(_ROLES, ("read", "manage_keys")), Page[api_access.ApiKey]
)
REVOKE_API_KEY = Route("POST", "/v1/api-keys/{name}/revoke", ANY_MANAGE_KEYS, api_access.ApiKey)
LIST_EVENTS = Route("GET", "/v1/events", Access(_ROLES, ("read",)), api_events.EventPage)

PLACE_TASK = Route(
    "POST", "/v1/task-placements", BUYER_QUOTE, api_quotes.Placement, api_quotes.PlacementRequest
)
CREATE_TASK = Route("POST", "/v1/tasks", BUYER_QUOTE, api_quotes.Task, api_quotes.TaskRequest, True)
FIND_MISSING_CHUNKS = Route(
    "POST", "/v1/task-chunks/missing", BUYER_QUOTE, api.ChunkList, api.ChunkList
)
# With the query parameter `write_behind=true`, it may answer before the store has the chunk.
UPLOAD_TASK_CHUNK = Route("POST", "/v1/task-chunks", BUYER_QUOTE, api.StoredChunk, api.Chunk, True)
LIST_TASKS = Route("GET", "/v1/tasks", BUYER_READ, Page[api_quotes.Task])
GET_TASK = Route("GET", "/v1/tasks/{task_id}", BUYER_READ_OR_QUOTE, api_quotes.Task)
DELETE_TASK = Route("POST", "/v1/tasks/{task_id}/delete", BUYER_QUOTE, SignedDocument)
CREATE_QUOTE = Route("POST", "/v1/quotes", BUYER_QUOTE, SignedDocument, api_quotes.QuoteRequest)
LIST_QUOTES = Route("GET", "/v1/quotes", BUYER_READ, Page[SignedDocument])
GET_QUOTE = Route(
    "GET", "/v1/quotes/{quote_id}", Access(("buyer",), ("read", "quote", "pay")), SignedDocument
)
RANK_SELLERS = Route(
    "POST", "/v1/rankings", BUYER_QUOTE, api_quotes.Ranking, api_quotes.RankingRequest
)
CREATE_PRICE_CURVE = Route(
    "POST", "/v1/price-curves", BUYER_QUOTE, api_quotes.PriceCurve, api_quotes.PriceCurveRequest
)
SUBMIT_VALUATION = Route(
    "POST", "/v1/valuations", BUYER_QUOTE, api_quotes.ValuationJob, api_quotes.ValuationJobRequest
)
GET_VALUATION = Route(
    "GET", "/v1/valuations/{job_id}", BUYER_READ_OR_QUOTE, api_quotes.ValuationJob
)
CANCEL_VALUATION = Route(
    "POST", "/v1/valuations/{job_id}/cancel", BUYER_QUOTE, api_quotes.ValuationJob
)

# CREATE_PAYMENT and GET_PAYMENT take the query parameter `wait_seconds` (0 to 30, default 0), for
# which they wait for a final state before they answer `held`.
CREATE_PAYMENT = Route(
    "POST", "/v1/payments", BUYER_PAY, api_payments.Payment, api_payments.PaymentRequest
)
LIST_PAYMENTS = Route("GET", "/v1/payments", BUYER_READ, Page[api_payments.Payment])
LIST_CREDITS = Route("GET", "/v1/credits", BUYER_READ, Page[api_payments.Credit])
GET_PROVENANCE = Route(
    "GET", "/v1/payments/{payment_id}/provenance", BUYER_READ_OR_PAY, SignedDocument
)
GET_PAYMENT = Route(
    "GET",
    "/v1/payments/{payment_id}",
    Access(("buyer", "operator"), ("read", "pay")),
    api_payments.Payment,
)
GET_DELIVERY = Route(
    "GET", "/v1/payments/{payment_id}/delivery", BUYER_READ_OR_PAY, api_payments.Delivery
)
GET_MODEL = Route("GET", "/v1/payments/{payment_id}/model", BUYER_READ_OR_PAY, bytes)
GET_ACCOUNT = Route("GET", "/v1/account", PARTY_READ, api_payments.Account)
LIST_STATEMENT = Route(
    "GET", "/v1/account/statement", PARTY_READ, Page[api_payments.StatementEntry]
)

GET_SELLER_STATUS = Route("GET", "/v1/seller/status", SELLER_READ, api_operator.SellerStatus)
LIST_SELLER_AUDITS = Route("GET", "/v1/seller/audits", SELLER_READ, Page[api_operator.AuditReport])

UPLOAD_SCHEMA_CHUNK = Route(
    "POST", "/v1/operator/schema/chunks", OPERATOR_ADMINISTER, api.StoredChunk, api.Chunk, True
)
PUBLISH_SCHEMA = Route(
    "POST",
    "/v1/operator/schema",
    OPERATOR_ADMINISTER,
    api.SchemaInfo,
    api_operator.SchemaRequest,
    True,
)
# ADMIT_PARTY, UPDATE_PARTY and UPDATE_SETTINGS take this version as the query parameter
# `directory_version`, and are refused if their target has changed since.
GET_DIRECTORY_VERSION = Route(
    "GET",
    "/v1/operator/directory-version",
    Access(("operator",), ("read", "administer")),
    api_operator.DirectoryVersion,
)
ADMIT_PARTY = Route(
    "POST",
    "/v1/operator/parties",
    OPERATOR_ADMINISTER,
    api_operator.Admission,
    api_operator.AdmissionRequest,
)
LIST_PARTIES = Route("GET", "/v1/operator/parties", OPERATOR_READ, Page[api_operator.Party])
UPDATE_PARTY = Route(
    "PATCH",
    "/v1/operator/parties/{party_id}",
    OPERATOR_ADMINISTER,
    api_operator.Party,
    api_operator.PartyUpdate,
)
GET_PARTY_ACCOUNT = Route(
    "GET", "/v1/operator/parties/{party_id}/account", OPERATOR_READ, api_payments.Account
)
LIST_PARTY_STATEMENT = Route(
    "GET",
    "/v1/operator/parties/{party_id}/statement",
    OPERATOR_READ,
    Page[api_payments.StatementEntry],
)
RECORD_DEPOSIT = Route(
    "POST",
    "/v1/operator/deposits",
    OPERATOR_TRANSFER,
    api_payments.Account,
    api_operator.TransferRequest,
)
RECORD_WITHDRAWAL = Route(
    "POST",
    "/v1/operator/withdrawals",
    OPERATOR_TRANSFER,
    api_payments.Account,
    api_operator.TransferRequest,
)
GET_SETTINGS = Route("GET", "/v1/operator/settings", OPERATOR_READ, api_operator.MarketSettings)
UPDATE_SETTINGS = Route(
    "PATCH",
    "/v1/operator/settings",
    OPERATOR_ADMINISTER,
    api_operator.MarketSettings,
    api_operator.SettingsUpdate,
)
LIST_FAILED_AUDITS = Route(
    "GET", "/v1/operator/failed-audits", OPERATOR_READ, Page[api_operator.AuditReport]
)
GET_FAILED_AUDIT = Route(
    "GET",
    "/v1/operator/failed-audits/{audit_id}",
    Access(("operator",), ("read", "administer")),
    api_operator.AuditReport,
)
# REVIEW_AUDIT takes the report's `review_count` as a query parameter, and is refused if it differs.
REVIEW_AUDIT = Route(
    "POST",
    "/v1/operator/failed-audits/{audit_id}/review",
    OPERATOR_ADMINISTER,
    api_operator.AuditReport,
    api_operator.AuditReview,
)
LIST_APPROVALS = Route(
    "GET",
    "/v1/operator/approvals",
    Access(("operator",), ("read", "administer", "transfer", "approve")),
    Page[api_access.Approval],
)
APPROVE_REQUEST = Route(
    "POST", "/v1/operator/approvals/{approval_id}/approve", OPERATOR_APPROVE, api_access.Approval
)
REJECT_REQUEST = Route(
    "POST", "/v1/operator/approvals/{approval_id}/reject", OPERATOR_APPROVE, api_access.Approval
)
LIST_ACTIONS = Route(
    "GET", "/v1/operator/actions", OPERATOR_READ, Page[api_operator.OperatorAction]
)
GET_CLUSTER_STATUS = Route("GET", "/v1/operator/status", OPERATOR_READ, api_operator.ClusterStatus)
# The query parameters of LIST_TRACES are `request_id` and `limit`.
LIST_TRACES = Route("GET", "/v1/operator/traces", OPERATOR_READ, api_traces.TraceList)

LIST_NODE_KEYS = Route("GET", "/v1/operator/node-keys", OPERATOR_READ, Page[api_signing.NodeKey])
# These two concern the node that answers.
GET_CANDIDATE_KEY = Route(
    "GET", "/v1/operator/node-keys/candidate", OPERATOR_READ, api_signing.CandidateKey
)
ACTIVATE_NODE_KEY = Route(
    "POST",
    "/v1/operator/node-keys",
    OPERATOR_ADMINISTER,
    api_signing.NodeKey,
    api_signing.KeyActivation,
)
REVOKE_NODE_KEY = Route(
    "POST",
    "/v1/operator/key-revocations",
    OPERATOR_ADMINISTER,
    api_signing.NodeKey,
    api_signing.RootStatement,
)
LIST_DOCUMENT_DIGESTS = Route("GET", "/v1/operator/document-digests", OPERATOR_READ, Page[bytes])
PUBLISH_ACCEPTED_DOCUMENTS = Route(
    "POST",
    "/v1/operator/accepted-documents",
    OPERATOR_ADMINISTER,
    Page[api_signing.NodeKey],
    api_signing.RootStatement,
    True,
)
GET_UPGRADE = Route("GET", "/v1/operator/upgrade", OPERATOR_READ, api_operator.UpgradeStatus)
FINALIZE_UPGRADE = Route(
    "POST",
    "/v1/operator/upgrade",
    OPERATOR_ADMINISTER,
    api_operator.UpgradeStatus,
    api_operator.UpgradeRequest,
)
