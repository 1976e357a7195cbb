"""HTTP wire types for named API keys and for approvals."""

from typing import Annotated, Any, Literal

import msgspec

from lattice_exchange.protocol.api import (
    MAX_AMOUNT_CENTS,
    Identifier,
    KeyScope,
    RequestBody,
    Role,
    Sha256,
)

SCOPES_BY_ROLE: dict[Role, tuple[KeyScope, ...]] = {
    "buyer": ("read", "quote", "pay", "manage_keys"),
    "seller": ("read", "manage_keys"),
    "operator": ("read", "monitor", "administer", "transfer", "approve", "manage_keys"),
}
_MAX_EXPIRY_TIME = 2**32

TransferAction = Literal["record_deposit", "record_withdrawal"]
ApprovalAction = Literal[
    "record_deposit", "record_withdrawal", "update_settings", "create_api_key", "admit_party"
]


class ApiKeyRequest(RequestBody, frozen=True, omit_defaults=True):
    """Create a key. An omitted expiry or limit is that of the calling key.

    Attributes:
        name: It identifies the key in payments and logs, so it can be used only once.
        monthly_limit_cents: What it and the keys that it creates may spend in a UTC month.
        key_hash: The SHA-256 digest of a secret that the key's holder has generated. The caller
            then never learns the secret.
    """

    name: Identifier
    scopes: Annotated[list[KeyScope], msgspec.Meta(min_length=1, max_length=16)]
    expires_at: Annotated[float, msgspec.Meta(gt=0, le=_MAX_EXPIRY_TIME)] | None = None
    monthly_limit_cents: Annotated[int, msgspec.Meta(ge=0, le=MAX_AMOUNT_CENTS)] | None = None
    key_hash: Sha256 | None = None


class ApiKey(msgspec.Struct, frozen=True, kw_only=True):
    """A named key, without its secret.

    Attributes:
        created_by: The name of the key that created it. Revoking that key also revokes this one.
        spent_cents: This month's payments by it and the keys that it created, less refunds.
    """

    name: str
    scopes: list[KeyScope]
    status: Literal["active", "expired", "revoked"] = "active"
    created_by: str
    created_at: float
    expires_at: float | None = None
    monthly_limit_cents: int | None = None
    spent_cents: int = 0


class CreatedApiKey(msgspec.Struct, frozen=True):
    """A new key. `api_key` is its secret, or null if the request had a `key_hash`."""

    key: ApiKey
    api_key: str | None


class Approval(msgspec.Struct, frozen=True, kw_only=True):
    """An operator's request that needs a second key.

    Attributes:
        request: The body of the request.
        status: An `approved` request has not taken effect yet, and a `completed` one has.
        decided_by: The name of the key that approved or rejected it.
        failure_reason: Why a `failed` request was refused after its approval.
    """

    approval_id: str
    action: ApprovalAction
    request: dict[str, Any]
    requested_by: str
    created_at: float
    expires_at: float
    status: Literal["pending", "approved", "completed", "rejected", "failed", "expired"] = "pending"
    decided_by: str | None = None
    failure_reason: str | None = None
