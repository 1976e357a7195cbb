"""Applies batches of commands in exclusive transactions, and answers only after the commit."""

from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar, cast

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import (
    Command,
    LedgerState,
    describe_lost_entry,
    hash_journal_entry,
)
from lattice_exchange.ledger.types import JournalPosition, LedgerHead
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, RowChanges, Store, StoreError
from lattice_exchange.store.batching import Batcher

T = TypeVar("T")

MAX_BATCH_SIZE = 256


class CommandBatch:
    """The transaction program of `commands`.

    Attributes:
        results: For each command, its answer or its `LatticeError`, from the latest attempt.
        inserted_keys: The rows that the latest attempt created.
        head: The head that the latest attempt produced. Before that, the last confirmed one.
    """

    def __init__(
        self,
        commands: Sequence[Command[object]],
        confirmed_head: LedgerHead,
        create_state: Callable[[Mapping[str, bytes | None]], LedgerState],
    ) -> None:
        self.results: list[object] = []
        self.inserted_keys: list[str] = []
        self.head = confirmed_head
        self._commands = commands
        self._create_state = create_state
        self._confirmed_head = confirmed_head
        self._confirmed_entry_key = keys.build_sequence_key(
            keys.JOURNAL_PREFIX, confirmed_head.journal_sequence
        )

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> set[str]:
        """Return the keys that the commands read."""
        required_keys = {keys.HEAD_KEY, self._confirmed_entry_key}
        for command in self._commands:
            required_keys.update(command.list_required_keys(rows))
        return required_keys

    def compute_changes(self, rows: Mapping[str, bytes | None]) -> RowChanges:
        """Apply the commands in order. A refusal does not affect the other commands."""
        confirmed, encoded_entry = self._confirmed_head, rows[self._confirmed_entry_key]
        _require_entry(confirmed.journal_sequence, confirmed.journal_hash, encoded_entry)
        state = self._create_state(rows)
        self.results = []
        for command in self._commands:
            try:
                self.results.append(command.apply_to_state(state))
            except LatticeError as refusal:
                self.results.append(refusal)
        self.head = state.head
        changes = state.collect_changes()
        self.inserted_keys = list(changes.inserts)
        return changes


class Committer:
    """One process's writer. The store's lock orders the batches of different processes."""

    def __init__(self, store: Store, clock: Callable[[], float]) -> None:
        self._store = store
        self._clock = clock
        self._confirmed_head = LedgerHead()
        self._reported_position = (0, "")
        self._batcher = Batcher(self._commit_batch, max_batch_size=MAX_BATCH_SIZE)

    async def submit_command(self, command: Command[T]) -> T:
        """Return the answer of `command`, or raise its refusal, once a quorum has the batch."""
        result = await self._batcher.submit_request(command)
        if isinstance(result, LatticeError):
            raise result
        return cast(T, result)

    def confirm_position(self, position: JournalPosition) -> None:
        """Record a committed entry that this process has read and is about to report."""
        if position.journal_sequence > self._confirmed_head.journal_sequence:
            self._reported_position = max(
                self._reported_position, (position.journal_sequence, position.journal_hash)
            )

    async def require_confirmed_history(self) -> None:
        """Raise `unavailable` if the store has lost an entry that this process has confirmed."""
        head = self._confirmed_head
        positions = {self._reported_position, (head.journal_sequence, head.journal_hash)}
        for sequence, entry_hash in positions:
            key = keys.build_sequence_key(keys.JOURNAL_PREFIX, sequence)
            entry = await self._store.get_document(key) if sequence else None
            _require_entry(sequence, entry_hash, None if entry is None else entry.value)

    async def close(self) -> None:
        """Cancel the commands that have no answer yet."""
        await self._batcher.close()

    async def _commit_batch(self, commands: list[Command[object]]) -> list[object]:
        batch = CommandBatch(commands, self._confirmed_head, self._create_state)
        try:
            await self._store.run_transaction(batch)
        except DamagedStoreError as error:
            if len(commands) == 1:
                return [error]
            # Only the commands that read the damaged row are refused.
            return [(await self._commit_batch([command]))[0] for command in commands]
        self._confirmed_head = batch.head
        self._store.report_written_keys(batch.inserted_keys)
        return batch.results

    def _create_state(self, rows: Mapping[str, bytes | None]) -> LedgerState:
        return LedgerState(rows, self._clock(), self._store.replica_count, self._store.quorum_size)


def _require_entry(sequence: int, entry_hash: str, encoded_entry: bytes | None) -> None:
    if sequence and (encoded_entry is None or hash_journal_entry(encoded_entry) != entry_hash):
        raise StoreError(ErrorCode.UNAVAILABLE, describe_lost_entry(sequence))
