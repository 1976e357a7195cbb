"""Each buyer's training sets with their lineages, and the lineages that `builds_on` has joined.

A task's `lineage_id` never changes, because quotes and payments name it. Joined lineages therefore
keep their IDs, and quotes and payments read the purchases of all of them.
"""

import asyncio
from collections.abc import Iterable
from functools import reduce

import msgspec

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.parties.buyer_stores import StoreLookup
from lattice_exchange.exchange.tasks.lineage import TrainingSummary, summarize_training_set
from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.protocol.api_quotes import Task, TaskRequest
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.base import Store

# Bounds the record if each upload of a table has slightly different values.
_MAX_VARIANT_COUNT = 256


class _TrainingSet(msgspec.Struct, frozen=True, array_like=True):
    """The stored fields of a `TrainingSummary`, and the set's lineage."""

    encoded_means: bytes
    lineage_id: str
    row_hashes: bytes = b""
    row_sample: bytes = b""
    row_count: int = 0


class _TrainingSets(msgspec.Struct, frozen=True):
    """A buyer's training sets with one `shape_id`."""

    entries: tuple[_TrainingSet, ...] = ()
    format_version: int = 1

    def list_lineage_ids(self, summary: TrainingSummary) -> list[str]:
        """Return the lineages of the training sets that have the rows of `summary`."""
        return [entry.lineage_id for entry in self._list_matches(summary)]

    def add_entry(self, summary: TrainingSummary, lineage_id: str) -> "_TrainingSets":
        """Return the record with `summary`, which has `lineage_id` unless it matches an entry."""
        encoded_means = summary.encoded_means
        if matches := self._list_matches(summary):
            known_hashes = {b"", *(match.row_hashes for match in matches)}
            if summary.row_hashes in known_hashes or len(matches) >= _MAX_VARIANT_COUNT:
                return self
            # Keeping the matched means prevents a chain of variants from reaching another table.
            encoded_means, lineage_id = matches[0].encoded_means, matches[0].lineage_id
        entry = _TrainingSet(
            encoded_means, lineage_id, summary.row_hashes, summary.row_sample, summary.row_count
        )
        return _TrainingSets((*self.entries, entry))

    def _list_matches(self, summary: TrainingSummary) -> list[_TrainingSet]:
        return [
            entry
            for entry in self.entries
            if summary.has_same_rows(entry.encoded_means)
            or summary.has_nested_rows(entry.row_hashes)
            or summary.has_rounded_nested_rows(entry.row_sample, entry.row_count)
        ]


class _JoinedLineages(msgspec.Struct, frozen=True):
    """Disjoint groups of lineage IDs. They only grow, so no value of the record recurs."""

    groups: tuple[tuple[str, ...], ...] = ()
    format_version: int = 1

    def find_group(self, lineage_id: str) -> tuple[str, ...]:
        """Return `lineage_id` and the lineages that are joined to it."""
        return next((group for group in self.groups if lineage_id in group), (lineage_id,))

    def join_lineages(self, lineage_ids: Iterable[str]) -> "_JoinedLineages":
        """Return the record with the groups of `lineage_ids` merged."""
        merged = {key for lineage_id in lineage_ids for key in self.find_group(lineage_id)}
        groups = [*filter(merged.isdisjoint, self.groups), tuple(sorted(merged))]
        return _JoinedLineages(tuple(sorted(group for group in groups if len(group) > 1)))


class _Assignment(msgspec.Struct, frozen=True):
    """The lineage of a task with `builds_on`, a lost task or a training set. It outlives them."""

    lineage_id: str
    format_version: int = 1


class LineageRegistry:
    """A buyer without a record gets one at its first use, from its tasks of earlier releases."""

    def __init__(self, store: Store, get_buyer_store: StoreLookup, tasks: TaskStore) -> None:
        self._store = store
        self._get_buyer_store = get_buyer_store
        self._tasks = tasks
        self._migrations: KeyedTasks[_JoinedLineages] = KeyedTasks("register stored tasks")

    async def register_task(
        self,
        buyer_id: str,
        request: TaskRequest,
        label_groups: dict[str, list[str]] | None,
        earlier_lineage_id: str | None,
    ) -> str:
        """Return the lineage of a valid new task, after joining it to `earlier_lineage_id`."""
        joined = await self._get_joined_lineages(buyer_id)
        lineage_ids = await self._add_training_set(
            buyer_id, request, label_groups, earlier_lineage_id
        )
        await self._join_lineages(buyer_id, joined, lineage_ids)
        return lineage_ids[0]

    async def restore_assignment(self, buyer_id: str, task_id: str, lineage_id: str) -> None:
        """Give a sold task the `lineage_id` of its payment, after a restore of the buyer's store.

        The training set that started the lineage may be lost, so an upload cannot derive that ID.
        """
        # That set derives `lineage_id` again, even if a draft has since started another lineage.
        alias = await self._store.update_object(
            _build_alias_key(buyer_id, lineage_id),
            _Assignment,
            lambda stored: stored or _Assignment(lineage_id),
        )
        task = await self._tasks.find_task(buyer_id, task_id)
        stored_id = task.lineage_id if task else await self.find_assignment(buyer_id, task_id)
        if stored_id is None:
            await self._store_assignment(buyer_id, task_id, lineage_id)
        # An upload before the restore may have given the task, or only its rows, another lineage.
        if other_ids := {alias.lineage_id, stored_id or lineage_id} - {lineage_id}:
            joined = await self._get_joined_lineages(buyer_id)
            await self._join_lineages(buyer_id, joined, [*other_ids, lineage_id])

    async def record_assignment(self, task: Task) -> None:
        """Let a task with `builds_on` be created again after the task that it names is purged."""
        await self._store_assignment(task.buyer_id, task.task_id, task.get_lineage_id())

    async def find_assignment(self, buyer_id: str, task_id: str) -> str | None:
        """Return the lineage that is assigned to `task_id`, or None."""
        store = await self._get_buyer_store(buyer_id)
        assignment = await store.get_object(_build_assignment_key(buyer_id, task_id), _Assignment)
        return assignment.lineage_id if assignment else None

    async def list_joined_ids(self, buyer_id: str, lineage_id: str) -> tuple[str, ...]:
        """Return the other lineages whose purchases `lineage_id` shares. It needs no primary."""
        group = (await self._get_joined_lineages(buyer_id)).find_group(lineage_id)
        return tuple(key for key in group if key != lineage_id)

    async def close(self) -> None:
        """Cancel the unfinished migrations."""
        await self._migrations.close()

    async def _store_assignment(self, buyer_id: str, task_id: str, lineage_id: str) -> None:
        store = await self._get_buyer_store(buyer_id)
        await store.put_object(_build_assignment_key(buyer_id, task_id), _Assignment(lineage_id))

    async def _join_lineages(
        self, buyer_id: str, joined: _JoinedLineages, lineage_ids: list[str]
    ) -> None:
        if joined.join_lineages(lineage_ids) != joined:
            await self._store.update_object(
                _build_joins_key(buyer_id),
                _JoinedLineages,
                lambda stored: (stored or joined).join_lineages(lineage_ids),
            )

    async def _get_joined_lineages(self, buyer_id: str) -> _JoinedLineages:
        if document := await self._store.get_monotonic(_build_joins_key(buyer_id)):
            return document.decode(_JoinedLineages)
        migration = self._migrations.start_task(buyer_id, self.register_stored_tasks, buyer_id)
        return await asyncio.shield(migration)

    async def register_stored_tasks(self, buyer_id: str) -> _JoinedLineages:
        """Register each of the buyer's tasks, as after an upgrade or a restore of its store."""
        joined = _JoinedLineages()
        async for task, encoded_request in self._tasks.iterate_tasks(buyer_id):
            request = decode_record(encoded_request, TaskRequest)
            if request.builds_on is not None:
                await self.record_assignment(task)
            joined = joined.join_lineages(
                await self._add_training_set(buyer_id, request, task.label_groups, task.lineage_id)
            )
        return await self._store.update_object(
            _build_joins_key(buyer_id),
            _JoinedLineages,
            lambda stored: reduce(_JoinedLineages.join_lineages, joined.groups, stored or joined),
        )

    async def _add_training_set(
        self,
        buyer_id: str,
        request: TaskRequest,
        label_groups: dict[str, list[str]] | None,
        lineage_id: str | None,
    ) -> list[str]:
        """Store the training set if it is new. Return any `lineage_id`, then the set's lineages."""
        summary = await asyncio.to_thread(summarize_training_set, request, label_groups)
        derived_id = summary.derive_new_lineage_id()
        # If the buyer's store has lost the set that started the lineage, only this alias names it.
        alias_key = _build_alias_key(buyer_id, derived_id)
        alias = await self._store.get_object(alias_key, _Assignment)
        alias_id = alias.lineage_id if alias else None

        def add_entry(stored: _TrainingSets | None) -> _TrainingSets:
            sets = stored or _TrainingSets()
            return sets.add_entry(summary, lineage_id or alias_id or derived_id)

        store = await self._get_buyer_store(buyer_id)
        key = _build_sets_key(buyer_id, summary.shape_id)
        records = [await store.update_object(key, _TrainingSets, add_entry)]
        # Read after the write, so that one of two concurrent uploads sees the other.
        keys = [_build_sets_key(buyer_id, shape_id) for shape_id in summary.nearby_shape_ids]
        records += [item.decode(_TrainingSets) for item in (await store.get_many(keys)).values()]
        lineage_ids = [key for sets in records for key in sets.list_lineage_ids(summary)]
        lineage_ids = [*filter(None, [lineage_id, *lineage_ids, alias_id])]
        if alias is None and lineage_ids[0] != derived_id:
            await self._store.put_object(alias_key, _Assignment(lineage_ids[0]))
        return lineage_ids


def _build_sets_key(buyer_id: str, shape_id: str) -> str:
    return f"training-sets/{buyer_id}/{shape_id}"


def _build_assignment_key(buyer_id: str, task_id: str) -> str:
    return f"task-lineage/{buyer_id}/{task_id}"


def _build_alias_key(buyer_id: str, derived_id: str) -> str:
    return f"lineage-alias/{buyer_id}/{derived_id}"


def _build_joins_key(buyer_id: str) -> str:
    return f"joined-lineages/{buyer_id}"
