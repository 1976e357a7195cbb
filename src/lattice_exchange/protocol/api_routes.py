"""The HTTP route table, shared by the exchange and the SDK.

Callers authenticate with `Authorization: Bearer <api_key>`. Routes that return a `Page` take the
query parameters `cursor` and `limit`.
"""

from dataclasses import dataclass
from typing import Generic, Literal, TypeVar
from urllib.parse import quote

from lattice_exchange.protocol import api, api_operator, api_payments, api_quotes
from lattice_exchange.protocol.api import Page, Role
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument

ResponseT = TypeVar("ResponseT")

PUBLIC: tuple[Role, ...] = ()
BUYER: tuple[Role, ...] = ("buyer",)
SELLER: tuple[Role, ...] = ("seller",)
OPERATOR: tuple[Role, ...] = ("operator",)
ANY_ROLE = BUYER + SELLER + OPERATOR


@dataclass(frozen=True)
class Route(Generic[ResponseT]):
    """One endpoint.

    Attributes:
        roles: The roles that may call it; empty if it needs no API key.
        response_type: Type of the JSON body, or `bytes` for a body that is not JSON.
        is_upload: Whether the request body is MessagePack, with the larger size limit.
    """

    method: Literal["GET", "POST", "PATCH"]
    path: str
    roles: tuple[Role, ...]
    response_type: type[ResponseT]
    request_type: type[api.RequestBody] | None = None
    is_upload: bool = False

    @property
    def is_large_upload(self) -> bool:
        """Whether the request body may be much larger than one chunk."""
        return self.is_upload and self.request_type is not api.Chunk

    @property
    def may_apply_on_failure(self) -> bool:
        """Whether a call that ends with `unavailable` may have paid or changed the market."""
        return self is CREATE_PAYMENT or (self.method != "GET" and self.roles == OPERATOR)

    def format_path(self, **parameters: str) -> str:
        """Return `path` with the percent-encoded `parameters` substituted."""
        for name, text in parameters.items():
            # URL normalization would turn an empty or dot segment into another route.
            if not isinstance(text, str) or text in ("", ".", ".."):
                raise LatticeError(ErrorCode.INVALID_REQUEST, f"{name} is not an ID: {text!r}")
        return self.path.format(**{name: quote(text, safe="") for name, text in parameters.items()})


GET_HEALTH = Route("GET", "/health", PUBLIC, api.Health)
GET_READINESS = Route("GET", "/ready", PUBLIC, api.Health)
GET_METRICS = Route("GET", "/metrics", OPERATOR, bytes)
GET_SIGNING_KEY = Route("GET", "/v1/signing-key", PUBLIC, api.SigningKeyInfo)
GET_IDENTITY = Route("GET", "/v1/identity", ANY_ROLE, api.Identity)
GET_SCHEMA = Route("GET", "/v1/schema", ANY_ROLE, api.SchemaInfo)
# GET_SCHEMA_FILE returns one chunk, selected by the query parameter `chunk_index` (default 0).
GET_SCHEMA_FILE = Route("GET", "/v1/schema/files/{sha256}", ANY_ROLE, bytes)
LIST_SELLERS = Route("GET", "/v1/sellers", BUYER + OPERATOR, Page[api.CatalogueEntry])

CREATE_TASK = Route("POST", "/v1/tasks", BUYER, api_quotes.Task, api_quotes.TaskRequest, True)
FIND_MISSING_CHUNKS = Route("POST", "/v1/task-chunks/missing", BUYER, api.ChunkList, api.ChunkList)
# With the query parameter `write_behind=true`, it may answer before the store has the chunk.
UPLOAD_TASK_CHUNK = Route("POST", "/v1/task-chunks", BUYER, api.StoredChunk, api.Chunk, True)
LIST_TASKS = Route("GET", "/v1/tasks", BUYER, Page[api_quotes.Task])
GET_TASK = Route("GET", "/v1/tasks/{task_id}", BUYER, api_quotes.Task)
CREATE_QUOTE = Route("POST", "/v1/quotes", BUYER, SignedDocument, api_quotes.QuoteRequest)
LIST_QUOTES = Route("GET", "/v1/quotes", BUYER, Page[SignedDocument])
GET_QUOTE = Route("GET", "/v1/quotes/{quote_id}", BUYER, SignedDocument)
RANK_SELLERS = Route("POST", "/v1/rankings", BUYER, api_quotes.Ranking, api_quotes.RankingRequest)
CREATE_PRICE_CURVE = Route(
    "POST", "/v1/price-curves", BUYER, api_quotes.PriceCurve, api_quotes.PriceCurveRequest
)
SUBMIT_VALUATION = Route(
    "POST", "/v1/valuations", BUYER, api_quotes.ValuationJob, api_quotes.ValuationJobRequest
)
GET_VALUATION = Route("GET", "/v1/valuations/{job_id}", BUYER, api_quotes.ValuationJob)
CANCEL_VALUATION = Route("POST", "/v1/valuations/{job_id}/cancel", BUYER, api_quotes.ValuationJob)

# CREATE_PAYMENT and GET_PAYMENT take the query parameter `wait_seconds` (0 to 30, default 0), for
# which they wait for a final state before they answer `held`.
CREATE_PAYMENT = Route(
    "POST", "/v1/payments", BUYER, api_payments.Payment, api_payments.PaymentRequest
)
LIST_PAYMENTS = Route("GET", "/v1/payments", BUYER, Page[api_payments.Payment])
LIST_CREDITS = Route("GET", "/v1/credits", BUYER, Page[api_payments.Credit])
GET_PROVENANCE = Route("GET", "/v1/payments/{payment_id}/provenance", BUYER, SignedDocument)
GET_PAYMENT = Route("GET", "/v1/payments/{payment_id}", BUYER + OPERATOR, api_payments.Payment)
GET_DELIVERY = Route("GET", "/v1/payments/{payment_id}/delivery", BUYER, api_payments.Delivery)
GET_MODEL = Route("GET", "/v1/payments/{payment_id}/model", BUYER, bytes)
GET_ACCOUNT = Route("GET", "/v1/account", BUYER + SELLER, api_payments.Account)
LIST_STATEMENT = Route(
    "GET", "/v1/account/statement", BUYER + SELLER, Page[api_payments.StatementEntry]
)

GET_SELLER_STATUS = Route("GET", "/v1/seller/status", SELLER, api_operator.SellerStatus)
LIST_SELLER_AUDITS = Route("GET", "/v1/seller/audits", SELLER, Page[api_operator.AuditReport])

UPLOAD_SCHEMA_CHUNK = Route(
    "POST", "/v1/operator/schema/chunks", OPERATOR, api.StoredChunk, api.Chunk, True
)
PUBLISH_SCHEMA = Route(
    "POST", "/v1/operator/schema", OPERATOR, api.SchemaInfo, api_operator.SchemaRequest, True
)
# ADMIT_PARTY, UPDATE_PARTY and UPDATE_SETTINGS take this version as the query parameter
# `directory_version`, and are refused if their target has changed since.
GET_DIRECTORY_VERSION = Route(
    "GET", "/v1/operator/directory-version", OPERATOR, api_operator.DirectoryVersion
)
ADMIT_PARTY = Route(
    "POST", "/v1/operator/parties", OPERATOR, api_operator.Admission, api_operator.AdmissionRequest
)
LIST_PARTIES = Route("GET", "/v1/operator/parties", OPERATOR, Page[api_operator.Party])
UPDATE_PARTY = Route(
    "PATCH",
    "/v1/operator/parties/{party_id}",
    OPERATOR,
    api_operator.Party,
    api_operator.PartyUpdate,
)
GET_PARTY_ACCOUNT = Route(
    "GET", "/v1/operator/parties/{party_id}/account", OPERATOR, api_payments.Account
)
LIST_PARTY_STATEMENT = Route(
    "GET", "/v1/operator/parties/{party_id}/statement", OPERATOR, Page[api_payments.StatementEntry]
)
RECORD_DEPOSIT = Route(
    "POST", "/v1/operator/deposits", OPERATOR, api_payments.Account, api_operator.TransferRequest
)
RECORD_WITHDRAWAL = Route(
    "POST", "/v1/operator/withdrawals", OPERATOR, api_payments.Account, api_operator.TransferRequest
)
GET_SETTINGS = Route("GET", "/v1/operator/settings", OPERATOR, api_operator.MarketSettings)
UPDATE_SETTINGS = Route(
    "PATCH",
    "/v1/operator/settings",
    OPERATOR,
    api_operator.MarketSettings,
    api_operator.SettingsUpdate,
)
LIST_FAILED_AUDITS = Route(
    "GET", "/v1/operator/failed-audits", OPERATOR, Page[api_operator.AuditReport]
)
GET_FAILED_AUDIT = Route(
    "GET", "/v1/operator/failed-audits/{audit_id}", OPERATOR, api_operator.AuditReport
)
# REVIEW_AUDIT takes the report's `review_count` as a query parameter, and is refused if it differs.
REVIEW_AUDIT = Route(
    "POST",
    "/v1/operator/failed-audits/{audit_id}/review",
    OPERATOR,
    api_operator.AuditReport,
    api_operator.AuditReview,
)
LIST_ACTIONS = Route("GET", "/v1/operator/actions", OPERATOR, Page[api_operator.OperatorAction])
GET_CLUSTER_STATUS = Route("GET", "/v1/operator/status", OPERATOR, api_operator.ClusterStatus)
