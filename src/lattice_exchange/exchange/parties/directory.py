"""Parties, their keys, approvals and the market's settings.

A numbered log is the source of truth: an entry holds an action and its effect, and each
node replays the entries that it has not seen. The log's last key therefore proves that a node's
copy is current, which is how a revocation takes effect at once on every node.
"""

import hmac
import secrets
from collections import defaultdict
from collections.abc import Callable, Hashable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.exchange.parties.approvals import (
    OPERATOR_IDENTITY,
    ApprovalIndex,
    build_approval_error,
    build_ended_error,
    build_failure,
    encode_status,
)
from lattice_exchange.exchange.parties.log_writer import LogWriter, Priority
from lattice_exchange.exchange.parties.named_keys import KeyIndex, KeyRecord
from lattice_exchange.exchange.parties.party_access import (
    AccessIndex,
    PartyAccess,
    SellerCredential,
)
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.protocol.api import Identity, Page, RequestBody, Role
from lattice_exchange.protocol.api_access import Approval, ApprovalAction
from lattice_exchange.protocol.api_operator import (
    Admission,
    AdmissionRequest,
    MarketSettings,
    OperatorAction,
    Party,
    PartyUpdate,
    Quota,
    SettingsUpdate,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.store.base import DamagedStoreError, Document, Put, Store, StoreError
from lattice_exchange.store.logs import LogFollower

JOIN_TOKEN_LIFETIME_SECONDS = 7 * 86_400

LOG_PREFIX = "directory/log/"
_HISTORY_PREFIX = "directory/action/"
# It has no content. Its revision changes with each revocation of an operator's key.
_OPERATOR_REVOCATION_KEY = "directory/operator-revocation"
# The actions that have an entry under both prefixes.
_LOGGED_ACTIONS = (
    "admit_party",
    "redeem_join_token",
    "update_party",
    "update_settings",
    "create_api_key",
    "revoke_api_key",
    "restore_revocations",
    "request_approval",
    "approve_request",
    "reject_request",
    "complete_request",
    "fail_request",
    "expire_request",
)
_ENDING_ACTIONS = {
    "completed": "complete_request",
    "rejected": "reject_request",
    "failed": "fail_request",
    "expired": "expire_request",
}
_REVOKED_KEY_HASH = "revoked"  # It is the hash of no key.


# Called at the position of a new entry. It raises to refuse the entry.
Precondition = Callable[[], None] | None


class ExpiredTokenError(LatticeError):
    """The join token is genuine, and past its lifetime."""

    def __init__(self) -> None:
        super().__init__(ErrorCode.UNAUTHENTICATED, "the join token has expired")


class _PartyRecord(msgspec.Struct, frozen=True):
    """A party and the hashes of its secrets.

    Attributes:
        join_token_expires_at: The Unix time from which the token is refused, even for its own key.
        seller_key_hash: The only key that may connect as this seller. None, after a first
            admission, also allows a certificate that the operator has issued without a token.
    """

    party: Party
    api_key_hash: str
    join_token_hash: str | None = None
    join_token_expires_at: float | None = None
    is_join_token_redeemed: bool = False
    seller_key_hash: str | None = None

    @property
    def credential(self) -> SellerCredential:
        if self.party.role != "seller":
            return SellerCredential()
        return SellerCredential(
            self.seller_key_hash, self.join_token_hash, self.is_join_token_redeemed
        )

    def apply_access(self, access: PartyAccess) -> "_PartyRecord":
        party = replace(self.party, status=access.status)
        return replace(self, party=party, **msgspec.structs.asdict(access.credential))


class LogEntry(msgspec.Struct, frozen=True):
    """An action and its effect.

    Attributes:
        request_hash: Identifies the call that made the entry, see `hash_request`.
        operator_key_hash: The operator's primary key at the time of `approval`.
        revoked_key_hashes: Keys whose revocation or replacement a restore has lost.
        restored_access: That of `record`, with its original times, if a restore had lost it.
    """

    action: OperatorAction
    record: _PartyRecord | None = None
    settings: MarketSettings | None = None
    format_version: int = 1
    request_hash: str | None = None
    keys: tuple[KeyRecord, ...] = ()
    approval: Approval | None = None
    operator_key_hash: str | None = None
    revoked_key_hashes: tuple[str, ...] = ()
    restored_access: PartyAccess | None = None

    @property
    def party_id(self) -> str | None:
        """The party that it changes. None is the operator's keys, approvals and settings."""
        if self.keys and self.keys[0].role != "operator":
            return self.keys[0].party_id
        return None if self.record is None else self.record.party.party_id

    @property
    def priority(self) -> Priority:
        """Its rank among the entries that wait to be written."""
        if self.action.action in ("revoke_api_key", "restore_revocations"):
            return Priority.REVOCATION
        has_change = self.record is not None or self.settings is not None or self.keys
        return Priority.CHANGE if has_change else Priority.APPROVAL

    @property
    def targets(self) -> frozenset[Hashable]:
        """The state on which it depends. A new request depends on all earlier ones."""
        targets: set[Hashable] = set()
        if self.priority is not Priority.APPROVAL:
            targets.add(("party", self.party_id))
        if (approval := self.approval) is not None:
            is_request = approval.status == "pending"
            targets.add("requests" if is_request else ("approval", approval.approval_id))
        return frozenset(targets)

    def get_record(self) -> _PartyRecord:
        if self.record is None:
            raise ValueError(f"an entry of action={self.action.action!r} has no record")
        return self.record


class _HistoryEntry(msgspec.Struct, frozen=True):
    action: OperatorAction
    format_version: int = 1


class Directory:
    """One node's copy. The synchronous methods answer as of the latest `refresh_state`.

    Attributes:
        version: The number of log entries applied.
        keys: The named keys.
        status_versions: By party ID, the version that last changed or set its status, if any has.
        readmitted_party_ids: The parties whose primary key was ever replaced.
    """

    def __init__(self, store: Store, operator_key_hash: str) -> None:
        self._store = store
        # Each read of the log first checks the head, so a partly restored store serves nothing.
        self._ledger = LedgerReader(store)
        self._operator_key_hash = operator_key_hash
        self._records: dict[str, _PartyRecord] = {}
        self._party_ids_by_key_hash: dict[str, str] = {}
        # By party ID, or None for the settings: each parameter's latest version and value.
        self._changes: defaultdict[str | None, dict[str, tuple[int, str]]] = defaultdict(dict)
        self._entries_by_request: dict[str, LogEntry] = {}
        self._log = LogFollower(store, LOG_PREFIX, self._apply_entries)
        self._batcher = LogWriter[LogEntry](
            store,
            self.refresh_state,
            self._write_entries,
            lambda entry: entry.request_hash in self._entries_by_request,
        )
        self.version = 0
        self.status_versions: dict[str, int] = {}
        self.settings = MarketSettings()
        self.access = AccessIndex()
        self.readmitted_party_ids: set[str] = set()
        self.keys = KeyIndex(self._get_primary_key_hash, self.read_time)
        self.approvals = ApprovalIndex(self.keys, self.read_time, operator_key_hash)

    def read_time(self) -> float:
        """Return the market's time."""
        return self._store.read_time()

    def adopt_copy(self, key_hashes: frozenset[str], parties: dict[str, PartyAccess]) -> None:
        """Enforce the revocations that the node has kept on its disk."""
        self.keys.copied_revocations, self.access.copied = key_hashes, parties
        for party_id, record in self._records.items():
            self._records[party_id] = record.apply_access(self.access.get_access(party_id))

    async def refresh_state(self) -> None:
        """Apply every action that was committed before this call."""
        await self._ledger.require_usable_ledger()
        await self._log.apply_all()

    async def read_revocation_condition(self) -> dict[str, str | None]:
        """Refresh, and return the `expected_revisions` that an operator's later revocation ends."""
        document = await self._store.get_document(_OPERATOR_REVOCATION_KEY)
        await self.refresh_state()
        return {_OPERATOR_REVOCATION_KEY: document.revision if document else None}

    async def require_majority(self, max_age_seconds: float = 0.0) -> None:
        """Raise `unavailable` unless a majority of the store answers. It needs no primary.

        The answer to a read that has started within `max_age_seconds` counts too.
        """
        await self._ledger.require_usable_ledger()
        if not self._log.has_recent_read(max_age_seconds):
            await self._log.apply_committed()

    async def refresh_for_key(self, key_hash: str | None) -> None:
        """Apply the earlier changes of the settings, the sellers, and the key and its buyer.

        It needs the primary only while one of those is undecided.
        """
        await self._ledger.require_usable_ledger()
        undecided = await self._log.apply_committed()
        if any(self._affects_key(item.decode(LogEntry), key_hash or "") for item in undecided):
            await self._log.resolve_undecided()

    def get_party(self, party_id: str) -> Party | None:
        """Return the party, or None if it was never admitted."""
        record = self._records.get(party_id)
        return None if record is None else record.party

    def require_party(self, party_id: str) -> Party:
        """Return the party, or raise `not_found`."""
        if (party := self.get_party(party_id)) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"{party_id=} was never admitted")
        return party

    def require_active_party(self, party_id: str) -> None:
        """Raise `unauthenticated` if the party is revoked, and `forbidden` if it is suspended."""
        party = self.get_party(party_id)
        if party is None or party.status == "revoked":
            raise _build_key_error()
        if party.status == "suspended":
            raise LatticeError(ErrorCode.FORBIDDEN, f"{party.role} {party.party_id} is suspended")

    def list_parties(self) -> list[Party]:
        """Return all parties in order of their IDs."""
        return [self._records[party_id].party for party_id in sorted(self._records)]

    def get_quota(self, buyer_id: str) -> Quota:
        """Return the buyer's own quota, or the market's default."""
        return self.require_party(buyer_id).quota or self.settings.default_quota

    def get_seller_key_hash(self, seller_id: str) -> str | None:
        """Return `_PartyRecord.seller_key_hash`."""
        record = self._records.get(seller_id)
        return None if record is None else record.seller_key_hash

    def has_other_buyers(self, buyer_id: str) -> bool:
        """Return whether the market has another buyer that is not revoked."""
        return any(
            record.party.role == "buyer" and record.party.status != "revoked"
            for party_id, record in self._records.items()
            if party_id != buyer_id
        )

    def find_key_owner(self, api_key: str) -> Party | None:
        """Return the party of `api_key`. Only `authenticate_key` may grant access."""
        identity = self.find_identity(hash_secret(api_key))
        is_party = identity is not None and identity.role != "operator"
        return self.get_party(identity.party_id) if identity and is_party else None

    def find_identity(self, key_hash: str) -> Identity | None:
        """Return the caller of a key that is neither revoked nor expired, whatever its party."""
        if hmac.compare_digest(key_hash, self._operator_key_hash):
            return OPERATOR_IDENTITY
        if self.keys.is_hash_revoked(key_hash):
            return None
        if (party_id := self._party_ids_by_key_hash.get(key_hash)) is not None:
            return Identity(self._records[party_id].party.role, party_id)
        record = self.keys.find_record(key_hash)
        if record is not None and self.keys.describe_key(record).status == "active":
            return record.identity
        return None

    def has_key_hash(self, key_hash: str) -> bool:
        """Return whether a primary key has `key_hash`, or a named key ever had."""
        is_primary = key_hash == self._operator_key_hash or key_hash in self._party_ids_by_key_hash
        return is_primary or self.keys.find_record(key_hash) is not None

    async def authenticate_key(self, api_key: str) -> Identity:
        """Return the active owner of `api_key`, or raise `unauthenticated` or `forbidden`.

        For a party's key, it also makes the settings and every seller's record current.
        """
        return await self.authenticate_key_hash(hash_secret(api_key))

    async def authenticate_key_hash(self, key_hash: str) -> Identity:
        """Like `authenticate_key`, for the hash of a key that a request has presented."""
        if hmac.compare_digest(key_hash, self._operator_key_hash):
            with suppress(StoreError):  # The metrics need no store.
                await self._ledger.require_usable_ledger()
            return OPERATOR_IDENTITY
        await self.refresh_for_key(key_hash)
        return self.require_cached_identity(key_hash)

    def require_cached_identity(self, key_hash: str) -> Identity:
        """Like `authenticate_key_hash`, as of this node's latest read. It may miss a revocation."""
        if (identity := self.find_identity(key_hash)) is None:
            raise _build_key_error()
        if identity.role != "operator":
            self.require_active_party(identity.party_id)
        return identity

    async def admit_party(
        self,
        request: AdmissionRequest,
        version: int | None = None,
        request_hash: str | None = None,
        create_secret: Callable[[str], str] = generate_secret,
        *,
        key_name: str | None = None,
        needs_approval: bool = False,
        precondition: Precondition = None,
    ) -> Admission:
        """Create a party, or replace an existing one's secrets and revoke all its other keys.

        `create_secret` must give the same secrets to all calls that have one `request_hash`.
        """
        if request.keep_seller_key and request.role != "seller":
            raise LatticeError(ErrorCode.INVALID_REQUEST, "keep_seller_key needs the role 'seller'")
        api_key = create_secret("lxk")
        join_token = create_secret("lxj") if request.role == "seller" else None

        def build_entry() -> LogEntry:
            now = self._store.read_time()
            expires_at = now + JOIN_TOKEN_LIFETIME_SECONDS if join_token else None
            party = self.get_party(request.party_id) or Party(
                request.party_id, request.role, request.party_id, "active", now
            )
            party = replace(party, status=self.access.get_access(party.party_id).status)
            if party.role != request.role or party.status == "revoked":
                raise LatticeError(
                    ErrorCode.INVALID_REQUEST,
                    f"party_id={party.party_id!r} belongs to a {party.role} that is {party.status}",
                )
            key_hash = self.get_seller_key_hash(party.party_id)
            is_key_revoked = party.party_id in self._records and not request.keep_seller_key
            record = _PartyRecord(
                party=replace(party, display_name=request.display_name or party.display_name),
                api_key_hash=hash_secret(api_key),
                join_token_hash=join_token and hash_secret(join_token),
                join_token_expires_at=expires_at,
                seller_key_hash=_REVOKED_KEY_HASH if is_key_revoked else key_hash,
            )
            action = build_action(now, "admit_party", party.party_id, key_name, role=party.role)
            entry = LogEntry(action, record)
            if needs_approval:
                return self.gate_entry(entry, "admit_party", request, version)
            return entry

        entry = await self.append_entry(build_entry, version, request_hash, precondition)
        record = entry.get_record()
        require_same_secret(record.api_key_hash, hash_secret(api_key))
        return Admission(record.party, api_key, join_token, record.join_token_expires_at)

    async def update_party(
        self,
        party_id: str,
        update: PartyUpdate,
        version: int | None = None,
        request_hash: str | None = None,
        *,
        key_name: str | None = None,
        precondition: Precondition = None,
    ) -> Party:
        """Apply `update`. A revoked party cannot be reactivated."""
        changes = _get_changed_fields(update)

        def build_entry() -> LogEntry:
            party = self.require_party(party_id)
            if party.status == "revoked" and update.status not in (None, "revoked"):
                raise LatticeError(ErrorCode.INVALID_REQUEST, f"{party_id=} is permanently revoked")
            record = replace(self._records[party_id], party=replace(party, **changes))
            action = build_action(self.read_time(), "update_party", party_id, key_name, **changes)
            return LogEntry(action, record)

        entry = await self.append_entry(build_entry, version, request_hash, precondition)
        return entry.get_record().party

    async def update_settings(
        self,
        update: SettingsUpdate,
        version: int | None = None,
        request_hash: str | None = None,
        *,
        key_name: str | None = None,
        precondition: Precondition = None,
    ) -> MarketSettings:
        """Apply `update` and return the resulting settings. A higher threshold needs approval."""
        changes = _get_changed_fields(update)

        def build_entry() -> LogEntry:
            action = build_action(
                self.read_time(), "update_settings", "market", key_name, **changes
            )
            entry = LogEntry(action, settings=replace(self.settings, **changes))
            if (threshold_cents := update.approval_threshold_cents) is None:
                return entry
            if self.settings.approval_threshold_cents is None:
                self.approvals.require_second_approver()
                return entry
            # An approval is used up even if it is no longer needed, or it could undo a lowering.
            approval = self.approvals.plan_approval("update_settings", update, key_name or "")
            if threshold_cents > self.settings.approval_threshold_cents:
                return self.gate_entry(entry, "update_settings", update, version)
            return _complete_approval(entry, approval) if approval.status == "approved" else entry

        entry = await self.append_entry(build_entry, version, request_hash, precondition)
        return entry.settings or self.settings

    async def redeem_join_token(self, join_token: str, public_key_hash: str) -> str:
        """Bind the token to one key and return its seller's ID. That key may repeat the call.

        Raises:
            ExpiredTokenError: The token is older than `JOIN_TOKEN_LIFETIME_SECONDS`.
            LatticeError: The token is unknown, replaced, or bound to another key.
        """
        token_hash, request_time = hash_secret(join_token), self._store.read_time()

        def find_record() -> _PartyRecord:
            for record in self._records.values():
                if (
                    record.join_token_hash == token_hash
                    and record.party.status == "active"
                    and (
                        not record.is_join_token_redeemed
                        or record.seller_key_hash == public_key_hash
                    )
                ):
                    if request_time >= (record.join_token_expires_at or 0):
                        raise ExpiredTokenError
                    return record
            raise LatticeError(ErrorCode.UNAUTHENTICATED, "the join token is unknown or used")

        def build_entry() -> LogEntry:
            record = replace(
                find_record(), is_join_token_redeemed=True, seller_key_hash=public_key_hash
            )
            return LogEntry(
                build_action(self.read_time(), "redeem_join_token", record.party.party_id, None),
                record,
            )

        await self.refresh_state()
        if not find_record().is_join_token_redeemed:
            await self.append_entry(build_entry)
        return find_record().party.party_id

    async def log_action(self, action: OperatorAction, *, once_key: str | None = None) -> None:
        """Log an action whose effect is stored elsewhere, at most once for each `once_key`."""
        puts = [_build_history_put(action)]
        marker_keys = [] if once_key is None else [f"directory/logged/{once_key}"]
        await self._store.write_documents(
            puts + [Put(key, b"") for key in marker_keys],
            expected_revisions=dict.fromkeys(marker_keys),
        )

    async def list_actions(self, cursor: str | None, limit: int) -> Page[OperatorAction]:
        """Return a page of the operator's actions, newest first."""
        page = await scan_page(self._store, _HISTORY_PREFIX, _HistoryEntry, cursor, limit)
        return Page([entry.action for entry in page.items], page.next_cursor)

    def gate_entry(
        self,
        entry: LogEntry,
        action: ApprovalAction,
        request: RequestBody,
        version: int | None = None,
    ) -> LogEntry:
        """Return `entry` if a second key has approved `request`, and else the request's entry.

        An approval fails if the target of `entry` has changed since its request.
        """
        approval = self.approvals.plan_approval(action, request, entry.action.key_name or "")
        if approval.status == "pending":
            if version is not None and self._has_conflict(entry, version, is_new=True):
                raise _build_conflict_error(entry, version)
            return self.build_request_entry(approval)
        request_version = self.approvals.get_request_version(approval.approval_id)
        if self._has_conflict(entry, request_version, is_new=True):
            failed = build_failure(approval, _build_conflict_error(entry, request_version))
            return self.build_approval_entry("fail_request", failed, approval.requested_by)
        return _complete_approval(entry, approval)

    def build_request_entry(self, approval: Approval) -> LogEntry:
        """Return the entry that stores a pending `approval`, or raise if it is stored."""
        self.approvals.require_new_request(approval)
        return self.build_approval_entry("request_approval", approval, approval.requested_by)

    def build_approval_entry(self, action: str, approval: Approval, key_name: str) -> LogEntry:
        """Return the entry by which `key_name` gives `approval` its state."""
        logged_action = build_action(
            self.read_time(), action, approval.approval_id, key_name, request=approval.action
        )
        return LogEntry(
            logged_action,
            approval=encode_status(approval),
            operator_key_hash=self._operator_key_hash,
        )

    async def end_approval(self, ended: Approval, expected_status: str | None = None) -> None:
        """Log the final state `ended`, unless the request has one or lacks `expected_status`."""

        def build_entry() -> LogEntry:
            if not self.approvals.is_open(ended.approval_id, expected_status):
                raise build_ended_error(ended)
            key_name = ended.decided_by if ended.status == "rejected" else ended.requested_by
            # `ended` may be derived from a state that preceded the approval.
            stored = self.approvals.require_approval(ended.approval_id)
            final = replace(ended, decided_by=ended.decided_by or stored.decided_by)
            return self.build_approval_entry(_ENDING_ACTIONS[ended.status], final, key_name or "")

        # A node of release 0.4.0 recognizes a logged completion only by its `request_hash`.
        request_hash = hash_request(ended.approval_id, _ENDING_ACTIONS[ended.status])
        with suppress_error(ErrorCode.VERSION_CONFLICT):
            await self.append_entry(build_entry, request_hash=request_hash)

    def build_restoration_entry(self, party_id: str) -> LogEntry:
        """Return the entry that logs the party's restrictions which only this node has."""
        access, logged = self.access.get_access(party_id), self.access.logged[party_id]
        if access == logged:
            raise LatticeError(ErrorCode.VERSION_CONFLICT, f"the log is current for {party_id=}")
        parameters = {"seller_key": "restored"} if access.credential != logged.credential else {}
        if access.status != logged.status:
            parameters["status"] = access.status
        action = build_action(self.read_time(), "restore_revocations", party_id, None, **parameters)
        return LogEntry(action, self._records[party_id], restored_access=access)

    async def append_entry(
        self,
        build_entry: Callable[[], LogEntry],
        version: int | None = None,
        request_hash: str | None = None,
        precondition: Precondition = None,
    ) -> LogEntry:
        """Append the entry, which is built again whenever another one precedes it.

        The entry is refused if its target has changed since `version`, the directory's version
        when the operator decided. A delayed request therefore cannot undo a later one. If an
        entry with `request_hash` exists, that one is returned and nothing changes. An entry that
        requests an approval raises `approval_required` once it is stored, and one that fails
        an approval raises `version_conflict`.
        """

        def build_unless_changed() -> LogEntry:
            if request_hash in self._entries_by_request:
                return self._entries_by_request[request_hash]
            if precondition is not None:
                precondition()
            entry = replace(build_entry(), request_hash=request_hash)
            if version is not None and self._has_conflict(entry, version):
                raise _build_conflict_error(entry, version)
            return entry

        outcome = await self._batcher.submit_request(build_unless_changed)
        if outcome.approval is not None and outcome.approval.status == "pending":
            raise build_approval_error(outcome.approval)
        if outcome.approval is not None and outcome.approval.failure_reason is not None:
            raise build_ended_error(replace(outcome.approval, status="failed"))
        return outcome

    def _get_primary_key_hash(self, role: Role, party_id: str) -> str:
        if role == "operator":
            return self._operator_key_hash
        key_hash = self._records[party_id].api_key_hash
        return _REVOKED_KEY_HASH if self.keys.is_hash_revoked(key_hash) else key_hash

    def _has_conflict(self, entry: LogEntry, version: int, *, is_new: bool = False) -> bool:
        """Return whether `entry` would overwrite a change that followed `version`.

        Without a `request_hash` or `is_new`, any change of its target may be its earlier attempt.
        """
        changes = self._changes.get(entry.party_id, {})
        values = {name: value for name, (number, value) in changes.items() if number > version}
        if entry.request_hash is None and not is_new:
            return bool(values)
        if entry.action.action == "admit_party":  # It replaces the keys of an admission or a join.
            return not values.keys().isdisjoint([*entry.action.parameters, "redeem_join_token"])
        return any(
            values.get(name, value) != value for name, value in entry.action.parameters.items()
        )

    async def _write_entries(self, entries: list[LogEntry]) -> bool:
        """Claim the next entry numbers. Return False if another node has them."""
        first_number = self.version + 1
        puts = [_build_history_put(entry.action) for entry in entries] + [
            Put(_build_log_key(number), msgspec.msgpack.encode(entry))
            for number, entry in enumerate(entries, first_number)
        ]
        if any(x.action.action == "revoke_api_key" and x.party_id is None for x in entries):
            puts.append(Put(_OPERATOR_REVOCATION_KEY, b""))
        revision = await self._store.write_documents(
            puts, expected_revisions={_build_log_key(first_number): None}
        )
        return revision is not None

    def _affects_key(self, entry: LogEntry, key_hash: str) -> bool:
        """Return whether `entry` changes the settings, a seller, or the key or its buyer."""
        if entry.revoked_key_hashes:
            return True
        if entry.record is None:
            return entry.settings is not None or any(x.key_hash == key_hash for x in entry.keys)
        owner = self.find_identity(key_hash)
        return (
            entry.record.party.role != "buyer"
            or entry.record.api_key_hash == key_hash
            or (owner is not None and entry.party_id == owner.party_id)
        )

    def _update_access(self, entry: LogEntry) -> PartyAccess:
        """Apply the record of `entry` to `access`, and return what the node enforces."""
        record, now = entry.get_record(), entry.action.created_at
        party = record.party
        previous_status = self.access.logged.get(party.party_id, PartyAccess()).status
        access = entry.restored_access or self.access.logged.get(party.party_id, PartyAccess())
        if entry.restored_access is None:
            if party.status != access.status or "status" in entry.action.parameters:
                access = access.set_status(party.status, now)
            if record.credential != access.credential:
                access = access.set_credential(record.credential, now)
        if access.status != previous_status or "status" in entry.action.parameters:
            self.status_versions[party.party_id] = self.version + 1
        self.access.logged[party.party_id] = access
        return self.access.get_access(party.party_id)

    def _apply_entries(self, documents: list[Document]) -> None:
        for number, document in enumerate(documents, self.version + 1):
            if document.key != (expected_key := _build_log_key(number)):
                raise DamagedStoreError(f"it lacks {expected_key!r}")
        for entry in [document.decode(LogEntry) for document in documents]:
            if entry.settings is not None:
                # Its other fields can hold the defaults of the release that wrote it.
                changes = {name: getattr(entry.settings, name) for name in entry.action.parameters}
                self.settings = replace(self.settings, **changes)
            if entry.record is not None:
                party_id = entry.record.party.party_id
                if previous := self._records.get(party_id):
                    del self._party_ids_by_key_hash[previous.api_key_hash]
                    if previous.api_key_hash != entry.record.api_key_hash:
                        self.keys.logged_revocations.add(previous.api_key_hash)
                        self.readmitted_party_ids.add(party_id)
                self._records[party_id] = entry.record.apply_access(self._update_access(entry))
                self._party_ids_by_key_hash[entry.record.api_key_hash] = party_id
            for key_record in entry.keys:
                self.keys.apply_record(key_record)
            self.keys.logged_revocations.update(entry.revoked_key_hashes)
            self.version += 1
            if entry.approval is not None:
                self.approvals.apply_approval(entry.approval, entry.operator_key_hash, self.version)
            if entry.record is not None or entry.settings is not None:
                for name, value in (entry.action.parameters or {entry.action.action: ""}).items():
                    self._changes[entry.party_id][name] = (self.version, value)
            if entry.request_hash is not None:
                self._entries_by_request[entry.request_hash] = entry


def require_same_secret(stored_hash: str, derived_hash: str) -> None:
    """Refuse a repeated call whose first attempt reached a node with another derivation key."""
    if stored_hash != derived_hash:
        raise LatticeError(
            ErrorCode.VERSION_CONFLICT,
            "the call has applied, but this node cannot derive its secret; make a new call",
        )


def hash_request(request_id: str | None, *arguments: object) -> str | None:
    """Return what identifies all attempts of one call, or None if it has no `request_id`."""
    return request_id and hash_secret(msgspec.json.encode([request_id, *arguments]).decode())


def build_action(
    created_at: float, action: str, target: str, key_name: str | None, /, **parameters: object
) -> OperatorAction:
    """Return an action of the API key `key_name`, with `parameters` as text."""
    texts = {name: str(value) for name, value in parameters.items()}
    return OperatorAction(created_at, action, target, texts, key_name=key_name)


def build_action_put(
    created_at: float, action: str, target: str, key_name: str | None, /, **parameters: object
) -> Put:
    """Return an entry of the action log, for the write that has the action's effect."""
    return _build_history_put(build_action(created_at, action, target, key_name, **parameters))


def describe_logged_action(document: Document) -> str | None:
    """Identify the action of an entry, if both the log and the history must have one for it."""
    if not document.key.startswith((LOG_PREFIX, _HISTORY_PREFIX)):
        return None
    action = document.decode(_HistoryEntry).action
    if action.action not in _LOGGED_ACTIONS:
        return None
    return f"{action.action} for {action.target} at {action.created_at:.6f}"


def _complete_approval(entry: LogEntry, approval: Approval) -> LogEntry:
    return replace(
        entry,
        action=replace(entry.action, approved_by=approval.decided_by),
        approval=replace(approval, status="completed"),
    )


def _build_conflict_error(entry: LogEntry, version: int) -> LatticeError:
    return LatticeError(
        ErrorCode.VERSION_CONFLICT,
        f"{entry.action.target} has changed since directory_version={version}, "
        "so this change was not applied",
    )


def _build_key_error() -> LatticeError:
    message = "the API key is unknown or revoked, or has expired"
    return LatticeError(ErrorCode.UNAUTHENTICATED, message)


def _get_changed_fields(update: msgspec.Struct) -> dict[str, object]:
    fields = msgspec.structs.asdict(update)
    return {name: value for name, value in fields.items() if value is not None}


def _build_history_put(action: OperatorAction) -> Put:
    key = f"{_HISTORY_PREFIX}{action.created_at:017.6f}-{secrets.token_hex(4)}"
    return Put(key, msgspec.msgpack.encode(_HistoryEntry(action)))


def _build_log_key(number: int) -> str:
    return f"{LOG_PREFIX}{number:012d}"
