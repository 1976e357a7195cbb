"""Creates and revokes named API keys in the directory's log."""

from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.parties.callers import Caller
from lattice_exchange.exchange.parties.directory import (
    Directory,
    LogEntry,
    Precondition,
    build_action,
    require_same_secret,
)
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_access import ApiKey, ApiKeyRequest, CreatedApiKey
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error


async def create_key(
    directory: Directory,
    creator: Identity,
    request: ApiKeyRequest,
    secret: str,
    request_hash: str | None = None,
    creator_secret: str | None = None,
    approval_id: str | None = None,
) -> CreatedApiKey:
    """Create a key whose secret is `secret`, unless `request` has the hash of another.

    `creator_secret` is checked again in the log's order. Otherwise a stolen primary key that is
    being replaced could still create a key under its successor.
    """
    key_hash = request.key_hash or hash_secret(secret)

    def build_entry() -> LogEntry:
        record = directory.keys.build_record(creator, request, key_hash)
        if directory.has_key_hash(key_hash) or directory.keys.is_hash_revoked(key_hash):
            raise LatticeError(ErrorCode.INVALID_REQUEST, "key_hash belongs to another key")
        key = record.key
        bounds = {"expires_at": key.expires_at, "monthly_limit_cents": key.monthly_limit_cents}
        action = build_action(
            key.created_at,
            "create_api_key",
            creator.party_id,
            creator.key_name,
            name=key.name,
            scopes=",".join(key.scopes),
            **{name: value for name, value in bounds.items() if value is not None},
        )
        entry = LogEntry(action, keys=(record,))
        if "approve" not in key.scopes or not _are_approvals_enforced(directory, creator):
            return entry
        if request.key_hash is None:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                "a key with the scope approve needs key_hash, so that its creator does not hold "
                "two such keys; its holder runs `lattice api-keys generate`",
            )
        return directory.gate_entry(entry, "create_api_key", request)

    caller = Caller(directory, creator, creator_secret and hash_secret(creator_secret), approval_id)
    entry = await directory.append_entry(build_entry, None, request_hash, caller.require_access)
    require_same_secret(entry.keys[0].key_hash, key_hash)
    return CreatedApiKey(entry.keys[0].key, None if request.key_hash else secret)


async def revoke_key(
    directory: Directory, caller: Identity, name: str, precondition: Precondition = None
) -> ApiKey:
    """Revoke the caller's key `name` and its descendants. A repeat changes nothing."""

    def build_entry() -> LogEntry:
        records = directory.keys.build_revocation(caller, name)
        if directory.keys.require_key(caller, name).key.status == "revoked":
            raise LatticeError(ErrorCode.VERSION_CONFLICT, f"the key {name!r} is revoked")
        names = ",".join(record.key.name for record in records)
        action = build_action(
            directory.read_time(), "revoke_api_key", caller.party_id, caller.key_name, names=names
        )
        return LogEntry(action, keys=records)

    with suppress_error(ErrorCode.VERSION_CONFLICT):
        await directory.append_entry(build_entry, precondition=precondition)
    return directory.keys.require_key(caller, name).key


def _are_approvals_enforced(directory: Directory, operator: Identity) -> bool:
    """Revoked and expired keys count, so only a new primary key can add an approver alone."""
    return directory.settings.approval_threshold_cents is not None and any(
        "approve" in key.scopes for key in directory.keys.list_current_keys(operator)
    )
