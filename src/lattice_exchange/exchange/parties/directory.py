"""Parties, their keys and the market's settings.

A numbered log is the source of truth: an entry holds an operator's action and its effect, and each
node replays the entries that it has not seen. The log's last key therefore proves that a node's
copy is current, which is how a revocation takes effect at once on every node.
"""

import hmac
import secrets
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.protocol.api import Identity, Page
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
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Document, Put, Store, StoreError
from lattice_exchange.store.batching import Batcher
from lattice_exchange.store.logs import LogFollower

OPERATOR_IDENTITY = Identity(role="operator", party_id="operator")

JOIN_TOKEN_LIFETIME_SECONDS = 7 * 86_400

LOG_PREFIX = "directory/log/"
_HISTORY_PREFIX = "directory/action/"
# The actions that have an entry under both prefixes.
_LOGGED_ACTIONS = ("admit_party", "redeem_join_token", "update_party", "update_settings")
_REVOKED_KEY_HASH = "revoked"  # It is the hash of no key.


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
        store_name: A buyer's entry in `buyer_stores`, which never changes. None is the main store.
    """

    party: Party
    api_key_hash: str
    join_token_hash: str | None = None
    join_token_expires_at: float | None = None
    is_join_token_redeemed: bool = False
    seller_key_hash: str | None = None
    store_name: str | None = None


class _LogEntry(msgspec.Struct, frozen=True):
    """`request_hash` identifies the call that made the entry, see `hash_request`."""

    action: OperatorAction
    record: _PartyRecord | None = None
    settings: MarketSettings | None = None
    format_version: int = 1
    request_hash: str | None = None

    @property
    def party_id(self) -> str | None:
        return None if self.record is None else self.record.party.party_id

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
    """

    def __init__(
        self, store: Store, operator_key_hash: str, store_names: Sequence[str] = ()
    ) -> None:
        """New buyers are spread over `store_names`."""
        self._store_names = store_names
        self._store = store
        # Each read of the log first checks the head, so a partly restored store serves nothing.
        self._ledger = LedgerReader(store)
        self._operator_key_hash = operator_key_hash
        self._records: dict[str, _PartyRecord] = {}
        self._party_ids_by_key_hash: dict[str, str] = {}
        # By party ID, or None for the settings: each parameter's latest version and value.
        self._changes: defaultdict[str | None, dict[str, tuple[int, str]]] = defaultdict(dict)
        self._entries_by_request: dict[str, _LogEntry] = {}
        self._log = LogFollower(store, LOG_PREFIX, self._apply_entries)
        self._batcher = Batcher(self._append_batch, max_batch_size=256)
        self.version = 0
        self.settings = MarketSettings()

    async def refresh_state(self) -> None:
        """Apply every action that was committed before this call."""
        await self._ledger.require_usable_ledger()
        await self._log.apply_all()

    async def require_majority(self) -> None:
        """Raise `unavailable` unless a majority of the store answers. It needs no primary."""
        await self._ledger.require_usable_ledger()
        await self._log.apply_committed()

    def get_party(self, party_id: str) -> Party | None:
        """Return the party, or None if it was never admitted."""
        record = self._records.get(party_id)
        return None if record is None else record.party

    def require_party(self, party_id: str) -> Party:
        """Return the party, or raise `not_found`."""
        if (party := self.get_party(party_id)) is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"{party_id=} was never admitted")
        return party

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

    def get_store_name(self, party_id: str) -> str | None:
        """Return `_PartyRecord.store_name`."""
        record = self._records.get(party_id)
        return None if record is None else record.store_name

    def find_key_owner(self, api_key: str) -> Party | None:
        """Return the party of `api_key`. Only `authenticate_key` may grant access."""
        return self.get_party(self._party_ids_by_key_hash.get(hash_secret(api_key), ""))

    async def authenticate_key(self, api_key: str) -> Identity:
        """Return the active owner of `api_key`, or raise `unauthenticated` or `forbidden`.

        For a party's key, it also makes the settings and every seller's record current.
        """
        key_hash = hash_secret(api_key)
        if hmac.compare_digest(key_hash, self._operator_key_hash):
            with suppress(StoreError):  # The metrics need no store.
                await self._ledger.require_usable_ledger()
            return OPERATOR_IDENTITY
        await self._ledger.require_usable_ledger()
        undecided = await self._log.apply_committed()
        if any(self._affects_key(item.decode(_LogEntry), key_hash) for item in undecided):
            await self._log.resolve_undecided()
        party = self.find_key_owner(api_key)
        if party is None or party.status == "revoked":
            raise LatticeError(ErrorCode.UNAUTHENTICATED, "the API key is unknown or revoked")
        if party.status == "suspended":
            raise LatticeError(ErrorCode.FORBIDDEN, f"{party.role} {party.party_id} is suspended")
        return Identity(party.role, party.party_id)

    async def admit_party(
        self,
        request: AdmissionRequest,
        version: int | None = None,
        request_hash: str | None = None,
        create_secret: Callable[[str], str] = generate_secret,
    ) -> Admission:
        """Create a party, or replace an existing one's secrets and revoke its seller key.

        `create_secret` must give the same secrets to all calls that have one `request_hash`.
        """
        if request.keep_seller_key and request.role != "seller":
            raise LatticeError(ErrorCode.INVALID_REQUEST, "keep_seller_key needs the role 'seller'")
        api_key = create_secret("lxk")
        join_token = create_secret("lxj") if request.role == "seller" else None

        def build_entry() -> _LogEntry:
            now = self._store.read_time()
            expires_at = now + JOIN_TOKEN_LIFETIME_SECONDS if join_token else None
            party = self.get_party(request.party_id) or Party(
                request.party_id, request.role, request.party_id, "active", now
            )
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
                store_name=self._choose_store_name(party),
            )
            return _LogEntry(
                _build_action(now, "admit_party", party.party_id, role=party.role), record
            )

        record = (await self._append_entry(build_entry, version, request_hash)).get_record()
        return Admission(record.party, api_key, join_token, record.join_token_expires_at)

    async def update_party(
        self,
        party_id: str,
        update: PartyUpdate,
        version: int | None = None,
        request_hash: str | None = None,
    ) -> Party:
        """Apply `update`. A revoked party cannot be reactivated."""
        changes = _get_changed_fields(update)

        def build_entry() -> _LogEntry:
            party = self.require_party(party_id)
            if party.status == "revoked" and update.status not in (None, "revoked"):
                raise LatticeError(ErrorCode.INVALID_REQUEST, f"{party_id=} is permanently revoked")
            record = replace(self._records[party_id], party=replace(party, **changes))
            return _LogEntry(
                _build_action(self._store.read_time(), "update_party", party_id, **changes), record
            )

        return (await self._append_entry(build_entry, version, request_hash)).get_record().party

    async def update_settings(
        self, update: SettingsUpdate, version: int | None = None, request_hash: str | None = None
    ) -> MarketSettings:
        """Apply `update` and return the resulting settings."""
        changes = _get_changed_fields(update)

        def build_entry() -> _LogEntry:
            action = _build_action(self._store.read_time(), "update_settings", "market", **changes)
            return _LogEntry(action, settings=replace(self.settings, **changes))

        entry = await self._append_entry(build_entry, version, request_hash)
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

        def build_entry() -> _LogEntry:
            record = replace(
                find_record(), is_join_token_redeemed=True, seller_key_hash=public_key_hash
            )
            return _LogEntry(
                _build_action(self._store.read_time(), "redeem_join_token", record.party.party_id),
                record,
            )

        await self.refresh_state()
        if not find_record().is_join_token_redeemed:
            await self._append_entry(build_entry)
        return find_record().party.party_id

    async def log_action(
        self, action: str, target: str, *, once_key: str | None = None, **parameters: object
    ) -> None:
        """Log an action whose effect is stored elsewhere, at most once for each `once_key`."""
        puts = [build_action_put(self._store.read_time(), action, target, **parameters)]
        marker_keys = [] if once_key is None else [f"directory/logged/{once_key}"]
        await self._store.write_documents(
            puts + [Put(key, b"") for key in marker_keys],
            expected_revisions=dict.fromkeys(marker_keys),
        )

    async def list_actions(self, cursor: str | None, limit: int) -> Page[OperatorAction]:
        """Return a page of the operator's actions, newest first."""
        page = await scan_page(self._store, _HISTORY_PREFIX, _HistoryEntry, cursor, limit)
        return Page([entry.action for entry in page.items], page.next_cursor)

    async def _append_entry(
        self,
        build_entry: Callable[[], _LogEntry],
        version: int | None = None,
        request_hash: str | None = None,
    ) -> _LogEntry:
        """Append the entry, which is built again whenever another one precedes it.

        The entry is refused if its target has changed since `version`, the directory's version
        when the operator decided. A delayed request therefore cannot undo a later one. If an
        entry with `request_hash` exists, that one is returned and nothing changes.
        """

        def build_unless_changed() -> _LogEntry:
            if request_hash in self._entries_by_request:
                return self._entries_by_request[request_hash]
            entry = replace(build_entry(), request_hash=request_hash)
            if version is not None and self._has_conflict(entry, version):
                raise LatticeError(
                    ErrorCode.VERSION_CONFLICT,
                    f"{entry.action.target} has changed since directory_version={version}, "
                    "so this change was not applied",
                )
            return entry

        outcome = await self._batcher.submit_request(build_unless_changed)
        if isinstance(outcome, LatticeError):
            raise outcome
        return outcome

    def _has_conflict(self, entry: _LogEntry, version: int) -> bool:
        """Return whether `entry` would overwrite a change that followed `version`.

        Without a `request_hash`, any change of its target may be its own earlier attempt.
        """
        changes = self._changes.get(entry.party_id, {})
        values = {name: value for name, (number, value) in changes.items() if number > version}
        if entry.request_hash is None:
            return bool(values)
        if entry.action.action == "admit_party":  # It replaces the keys of an admission or a join.
            return not values.keys().isdisjoint([*entry.action.parameters, "redeem_join_token"])
        return any(
            values.get(name, value) != value for name, value in entry.action.parameters.items()
        )

    async def _append_batch(
        self, builders: list[Callable[[], _LogEntry]]
    ) -> list[_LogEntry | LatticeError]:
        """Store the entries in few writes, and return each builder's stored entry or refusal."""
        outcomes: dict[int, _LogEntry | LatticeError] = {}
        await self.refresh_state()
        while len(outcomes) < len(builders):
            # An entry depends on its target's state, so one write holds one entry for each target.
            entries: dict[str | None, tuple[int, _LogEntry]] = {}
            for index, build_entry in enumerate(builders):
                if index not in outcomes:
                    try:
                        entry = build_entry()
                    except LatticeError as refusal:
                        outcomes[index] = refusal
                        continue
                    if entry.request_hash in self._entries_by_request:
                        outcomes[index] = entry
                    else:
                        entries.setdefault(entry.party_id, (index, entry))
            if entries and await self._write_entries([entry for _, entry in entries.values()]):
                outcomes.update(entries.values())
        return [outcomes[index] for index in range(len(builders))]

    async def _write_entries(self, entries: list[_LogEntry]) -> bool:
        """Claim the next entry numbers and refresh. Return False if another node has them."""
        first_number = self.version + 1
        puts = [_build_history_put(entry.action) for entry in entries] + [
            Put(_build_log_key(number), msgspec.msgpack.encode(entry))
            for number, entry in enumerate(entries, first_number)
        ]
        revision = await self._store.write_documents(
            puts, expected_revisions={_build_log_key(first_number): None}
        )
        await self.refresh_state()
        return revision is not None

    def _choose_store_name(self, party: Party) -> str | None:
        """Give a new buyer the store with the fewest buyers."""
        if party.role != "buyer" or party.party_id in self._records or not self._store_names:
            return self.get_store_name(party.party_id)
        buyer_counts = Counter(record.store_name for record in self._records.values())
        return min(self._store_names, key=buyer_counts.__getitem__)

    def _affects_key(self, entry: _LogEntry, key_hash: str) -> bool:
        """Return False only for a change to a buyer that neither has nor gets `key_hash`."""
        return (
            entry.record is None
            or entry.record.party.role != "buyer"
            or entry.record.api_key_hash == key_hash
            or entry.party_id == self._party_ids_by_key_hash.get(key_hash)
        )

    def _apply_entries(self, documents: list[Document]) -> None:
        for number, document in enumerate(documents, self.version + 1):
            if document.key != (expected_key := _build_log_key(number)):
                raise DamagedStoreError(f"it lacks {expected_key!r}")
        for entry in [document.decode(_LogEntry) for document in documents]:
            if entry.settings is not None:
                # Its other fields can hold the defaults of the release that wrote it.
                changes = {name: getattr(entry.settings, name) for name in entry.action.parameters}
                self.settings = replace(self.settings, **changes)
            if entry.record is not None:
                party_id = entry.record.party.party_id
                if previous := self._records.get(party_id):
                    del self._party_ids_by_key_hash[previous.api_key_hash]
                self._records[party_id] = entry.record
                self._party_ids_by_key_hash[entry.record.api_key_hash] = party_id
            self.version += 1
            for name, value in (entry.action.parameters or {entry.action.action: ""}).items():
                self._changes[entry.party_id][name] = (self.version, value)
            if entry.request_hash is not None:
                self._entries_by_request[entry.request_hash] = entry


def hash_request(request_id: str | None, *arguments: object) -> str | None:
    """Return what identifies all attempts of one call, or None if it has no `request_id`."""
    return request_id and hash_secret(msgspec.json.encode([request_id, *arguments]).decode())


def build_action_put(created_at: float, action: str, target: str, **parameters: object) -> Put:
    """Return an entry of the action log, for the write that has the action's effect."""
    return _build_history_put(_build_action(created_at, action, target, **parameters))


def describe_logged_action(document: Document) -> str | None:
    """Identify the action of an entry, if both the log and the history must have one for it."""
    if not document.key.startswith((LOG_PREFIX, _HISTORY_PREFIX)):
        return None
    action = document.decode(_HistoryEntry).action
    if action.action not in _LOGGED_ACTIONS:
        return None
    return f"{action.action} for {action.target} at {action.created_at:.6f}"


def _get_changed_fields(update: msgspec.Struct) -> dict[str, object]:
    fields = msgspec.structs.asdict(update)
    return {name: value for name, value in fields.items() if value is not None}


def _build_action(
    created_at: float, action: str, target: str, **parameters: object
) -> OperatorAction:
    texts = {name: str(value) for name, value in parameters.items()}
    return OperatorAction(created_at, action, target, texts)


def _build_history_put(action: OperatorAction) -> Put:
    key = f"{_HISTORY_PREFIX}{action.created_at:017.6f}-{secrets.token_hex(4)}"
    return Put(key, msgspec.msgpack.encode(_HistoryEntry(action)))


def _build_log_key(number: int) -> str:
    return f"{LOG_PREFIX}{number:012d}"
