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
from lattice_exchange.ledger.types import LedgerHead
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
        self._require_confirmed_entry(rows[self._confirmed_entry_key])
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

    def _require_confirmed_entry(self, encoded_entry: bytes | None) -> None:
        confirmed = self._confirmed_head
        if confirmed.journal_sequence and (
            encoded_entry is None or hash_journal_entry(encoded_entry) != confirmed.journal_hash
        ):
            raise StoreError(ErrorCode.UNAVAILABLE, describe_lost_entry(confirmed.journal_sequence))


class Committer:
    """One process's writer. The store's lock orders the batches of different processes."""

    def __init__(self, store: Store, clock: Callable[[], float]) -> None:
        self._store = store
        self._clock = clock
        self._confirmed_head = LedgerHead()
        self._batcher = Batcher(self._commit_batch, max_batch_size=MAX_BATCH_SIZE)

    async def submit_command(self, command: Command[T]) -> T:
        """Return the answer of `command`, or raise its refusal, once a quorum has the batch."""
        result = await self._batcher.submit_request(command)
        if isinstance(result, LatticeError):
            raise result
        return cast(T, result)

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
