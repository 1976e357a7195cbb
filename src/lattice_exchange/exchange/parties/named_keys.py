"""The named API keys of all parties and the operator, and the rules for creating and revoking them.

Keys form a tree under their owner's primary key. A key has no right that its creator lacks, expires
no later, is revoked with it, and spends from its limit.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from lattice_exchange.protocol.api import PRIMARY_KEY_NAME, Identity, KeyScope, Role
from lattice_exchange.protocol.api_access import SCOPES_BY_ROLE, ApiKey, ApiKeyRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

BoundT = TypeVar("BoundT", int, float)

# For one primary key, revoked keys included. Every node holds all keys in memory.
MAX_KEY_COUNT = 1_000


class KeyRecord(msgspec.Struct, frozen=True):
    """A named key. It is valid only while `primary_key_hash` is its owner's primary key."""

    role: Role
    party_id: str
    key: ApiKey
    key_hash: str
    primary_key_hash: str

    @property
    def identity(self) -> Identity:
        """The caller that the key authenticates."""
        return Identity(self.role, self.party_id, self.key.name, self.key.scopes)


class KeyIndex:
    """The state that the directory's log gives. Each `Identity` argument selects an owner.

    Attributes:
        logged_revocations: The hashes of revoked named keys and of parties' replaced primary keys.
        copied_revocations: Those that the node had seen before its start, which the log can lack.
    """

    def __init__(
        self, get_primary_key_hash: Callable[[Role, str], str], clock: Callable[[], float]
    ) -> None:
        self._get_primary_key_hash = get_primary_key_hash
        self._clock = clock
        self._records: defaultdict[tuple[Role, str], dict[str, KeyRecord]] = defaultdict(dict)
        self._records_by_hash: dict[str, KeyRecord] = {}
        self.logged_revocations: set[str] = set()
        self.copied_revocations: frozenset[str] = frozenset()

    def apply_record(self, record: KeyRecord) -> None:
        """Add or replace a key. A hash that two owners claim in one write stays the first's."""
        self._records[record.role, record.party_id][record.key.name] = record
        if self._records_by_hash.get(record.key_hash, record).identity == record.identity:
            self._records_by_hash[record.key_hash] = record
            if record.key.status == "revoked":
                self.logged_revocations.add(record.key_hash)

    def is_hash_revoked(self, key_hash: str) -> bool:
        """Return whether the log or the node's copy revokes `key_hash`."""
        return key_hash in self.logged_revocations or key_hash in self.copied_revocations

    def find_record(self, key_hash: str) -> KeyRecord | None:
        """Return the key that has `key_hash`, whatever its status."""
        return self._records_by_hash.get(key_hash)

    def describe_key(self, record: KeyRecord) -> ApiKey:
        """Return the key with its current status."""
        key = record.key
        if not self._is_under_primary_key(record) or self._is_lineage_revoked(record):
            return replace(key, status="revoked")
        if key.status == "active" and key.expires_at and key.expires_at <= self._clock():
            return replace(key, status="expired")
        return key

    def list_keys(self, owner: Identity) -> list[ApiKey]:
        """Return the owner's named keys in order of their names."""
        return [self.describe_key(item) for _, item in sorted(self._get_records(owner).items())]

    def require_key(self, owner: Identity, name: str) -> KeyRecord:
        """Return the named key, or raise `not_found`."""
        if (record := self._get_records(owner).get(name)) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"no named key has {name=}")
        return record

    def is_active(self, owner: Identity, name: str) -> bool:
        """Return whether `name` is the primary key, or a named key that has not ended."""
        if (record := self._get_records(owner).get(name)) is None:
            return name == PRIMARY_KEY_NAME
        return self.describe_key(record).status == "active"

    def require_active_identity(self, caller: Identity, name: str) -> Identity:
        """Return the identity of the key `name` of the same owner, or raise `forbidden`."""
        if name == PRIMARY_KEY_NAME:
            return caller.owner
        record = self.require_key(caller, name)
        if (status := self.describe_key(record).status) != "active":
            raise LatticeError(ErrorCode.FORBIDDEN, f"the key {name!r} is {status}")
        return record.identity

    def list_lineage(self, identity: Identity) -> list[ApiKey]:
        """Return the key of `identity`, its creator and so on, without the primary key."""
        records, name, lineage = self._get_records(identity), identity.key_name, []
        while name != PRIMARY_KEY_NAME:
            lineage.append(records[name].key)
            name = records[name].key.created_by
        return lineage

    def list_current_keys(self, owner: Identity) -> list[ApiKey]:
        """Return the keys that descend from the present primary key, whatever their status."""
        records = filter(self._is_under_primary_key, self._get_records(owner).values())
        return list(map(self.describe_key, records))

    def build_record(self, creator: Identity, request: ApiKeyRequest, key_hash: str) -> KeyRecord:
        """Return the key that `request` describes, or refuse it."""
        self.require_active_identity(creator, creator.key_name)
        self._require_new_name(creator, request.name)
        role_scopes, now = SCOPES_BY_ROLE[creator.role], self._clock()
        if not set(request.scopes) <= set(role_scopes):
            message = f"scopes of the role {creator.role} are {', '.join(role_scopes)}"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        if request.monthly_limit_cents is not None and "pay" not in request.scopes:
            raise LatticeError(ErrorCode.INVALID_REQUEST, "a monthly limit needs the scope pay")
        if request.expires_at is not None and request.expires_at <= now:
            raise LatticeError(ErrorCode.INVALID_REQUEST, "expires_at is in the past")
        _require_scopes(creator, request.scopes, "create")
        parent = next(iter(self.list_lineage(creator)), None)
        limit_cents = _inherit_bound(
            "monthly_limit_cents",
            request.monthly_limit_cents,
            parent.monthly_limit_cents if parent else None,
        )
        key = ApiKey(
            name=request.name,
            scopes=[scope for scope in role_scopes if scope in request.scopes],
            created_by=creator.key_name,
            created_at=now,
            expires_at=_inherit_bound(
                "expires_at", request.expires_at, parent.expires_at if parent else None
            ),
            monthly_limit_cents=limit_cents if "pay" in request.scopes else None,
        )
        primary_key_hash = self._get_primary_key_hash(creator.role, creator.party_id)
        return KeyRecord(creator.role, creator.party_id, key, key_hash, primary_key_hash)

    def build_revocation(self, caller: Identity, name: str) -> tuple[KeyRecord, ...]:
        """Return the key `name` and its descendants as revoked, or refuse."""
        self.require_active_identity(caller, caller.key_name)
        _require_scopes(caller, self.require_key(caller, name).key.scopes, "revoke")
        revoked: dict[str, KeyRecord] = {}
        for record in self._get_records(caller).values():  # A creator precedes its keys.
            if record.key.name == name or record.key.created_by in revoked:
                key = replace(record.key, status="revoked")
                revoked[key.name] = replace(record, key=key)
        return tuple(revoked.values())

    def _require_new_name(self, owner: Identity, name: str) -> None:
        if name.lower() in map(str.lower, [PRIMARY_KEY_NAME, *self._get_records(owner)]):
            message = f"{name=} is or was the name of a key; a name is never reused"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        if len(self.list_current_keys(owner)) >= MAX_KEY_COUNT:
            message = f"a primary key has at most {MAX_KEY_COUNT:,} keys, revoked ones included"
            raise LatticeError(ErrorCode.LIMIT_EXCEEDED, message)

    def _is_lineage_revoked(self, record: KeyRecord) -> bool:
        """A key that a restore has revived can create keys before its revocation is restored."""
        records = self._records[record.role, record.party_id]
        while not self.is_hash_revoked(record.key_hash):
            if record.key.created_by == PRIMARY_KEY_NAME:
                return False
            record = records[record.key.created_by]
        return True

    def _is_under_primary_key(self, record: KeyRecord) -> bool:
        return record.primary_key_hash == self._get_primary_key_hash(record.role, record.party_id)

    def _get_records(self, owner: Identity) -> dict[str, KeyRecord]:
        return self._records.get((owner.role, owner.party_id), {})


def _require_scopes(caller: Identity, scopes: list[KeyScope], verb: str) -> None:
    if missing := [scope for scope in scopes if not caller.has_scope(scope)]:
        message = f"the key {caller.key_name!r} cannot {verb} a key with the scope {missing[0]}"
        raise LatticeError(ErrorCode.FORBIDDEN, f"{message}, which it lacks")


def _inherit_bound(name: str, requested: BoundT | None, inherited: BoundT | None) -> BoundT | None:
    if requested is not None and inherited is not None and requested > inherited:
        message = f"{name}={requested} exceeds {inherited}, the value of the creating key"
        raise LatticeError(ErrorCode.FORBIDDEN, message)
    return inherited if requested is None else requested
