"""A buyer's deletion of a task.

Invariants:
    1. One write removes the task, ends the groups that only it needs, returns their quota and
       records the deletion. The collector finishes a deletion that is interrupted after it.
    2. That write is conditional on the task's document, which is read before the open payments. A
       settlement writes that document before it pays, so a payment either prevents the deletion
       or is voided.
    3. A receipt is signed only after the object store and the archive have deleted the keys.
"""

from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.tasks.prepared_tasks import PreparedTasks
from lattice_exchange.exchange.tasks.storage_quota import build_refunds
from lattice_exchange.exchange.tasks.task_store import (
    LOST_PREFIX,
    StoredTask,
    build_history_key,
    build_not_found_error,
    build_task_key,
    derive_group_prefix,
)
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.protocol.api_quotes import (
    OFFLINE_SERVER_LOCATION,
    PLAINTEXT_LOCATIONS,
    DeletionReceipt,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.groups.collection import erase_groups
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.groups.records import RECORD_PREFIX
from lattice_exchange.store.groups.updates import GroupUpdate
from lattice_exchange.tracing.spans import start_span

DELETION_PREFIX = "task-deletion/"
# It holds the time up to which uploads were stored unencrypted, until those copies are destroyed.
PLAINTEXT_KEY = "market/plaintext-before"
# A repeated request returns the receipt for this long, or for ever if the task was sold.
RECEIPT_RETENTION_SECONDS = 30 * 86_400.0


class Deletion(msgspec.Struct, frozen=True):
    """The latest deletion of a task, and the groups that it has ended."""

    deleted_at: float
    ended_ids: tuple[str, ...]
    format_version: int = 1


@dataclass(kw_only=True)
class TaskDeleter:
    """Deletes tasks."""

    groups: GroupStore
    ledger: LedgerReader
    signer: NodeSigner
    archive: ArchiveMonitor
    prepared_tasks: PreparedTasks

    async def delete_task(self, buyer_id: str, task_id: str) -> SignedDocument:
        """Erase a task, and return the signed `DeletionReceipt`. Repeating it is harmless.

        Raises:
            LatticeError: `not_found`, `task_in_use`, or `outcome_unknown`: repeat the request.
        """
        store = self.groups.store
        while (deletion := await self._remove_task(buyer_id, task_id)) is None:
            pass
        self.prepared_tasks.announce_groups(deletion.ended_ids)
        try:
            with start_span("task.erase", "remote"):
                is_complete = await erase_groups(store, self.groups.objects, deletion.ended_ids)
            if self.archive.is_required and not await self.archive.wait_for_writes():
                raise LatticeError(ErrorCode.UNAVAILABLE, "the archive has not followed")
            plaintext_before = await store.get_object(PLAINTEXT_KEY, float)
        except LatticeError as error:
            message = f"task {task_id} is deleted, but its erasure is unconfirmed: {error.message}"
            raise LatticeError(ErrorCode.OUTCOME_UNKNOWN, message) from error
        remaining_copies: tuple[str, ...] = () if is_complete else (OFFLINE_SERVER_LOCATION,)
        remaining_copies += () if plaintext_before is None else PLAINTEXT_LOCATIONS
        return self.signer.sign_document(
            DeletionReceipt(
                buyer_id, task_id, deletion.deleted_at, remaining_copies, plaintext_before
            )
        )

    async def _remove_task(self, buyer_id: str, task_id: str) -> Deletion | None:
        """Return None after a conflict."""
        store, key = self.groups.store, build_task_key(buyer_id, task_id)
        deletion_key, update = build_deletion_key(buyer_id, task_id), GroupUpdate(store)
        documents = await update.read_documents([key, deletion_key, LOST_PREFIX + key])
        task = documents[key].decode(StoredTask) if key in documents else None
        previous = documents.get(deletion_key)
        prefix = RECORD_PREFIX + derive_group_prefix(self.groups.storage_key, buyer_id, task_id)
        request_ids = [
            record.key.removeprefix(RECORD_PREFIX)
            async for record in store.iterate_documents(prefix)
        ]
        await update.read_documents(group_ids=[*request_ids, *(task.group_ids if task else ())])
        request_ids = [x for x in request_ids if x in update.groups]
        if task is None and all(update.groups[x].is_erased for x in request_ids):
            if previous is None:
                raise build_not_found_error(buyer_id, task_id)
            return previous.decode(Deletion)
        await self._require_no_open_payment(buyer_id, task_id)
        now = store.read_time()
        for group_id in task.group_ids if task else ():
            update.remove_reference(group_id, key)
        for group_id in request_ids:
            update.groups[group_id] = update.groups[group_id].mark_dead(now)
        ended_ids = {x for x, group in update.groups.items() if group.is_dead}
        if task is None and previous is not None:  # It continues an interrupted deletion.
            earlier = previous.decode(Deletion)
            now, ended_ids = earlier.deleted_at, ended_ids.union(earlier.ended_ids)
        deletion = Deletion(now, tuple(sorted(ended_ids)))
        # A verification accepts a permanent deletion in place of a sold task.
        is_sold = any(document.expires_at is None for document in documents.values())
        purge_at = None if is_sold else now + RECEIPT_RETENTION_SECONDS
        puts = [Put(deletion_key, msgspec.msgpack.encode(deletion), purge_at)]
        puts += await build_refunds(update, buyer_id)
        deletes = [key, LOST_PREFIX + key, build_history_key(task)] if task else []
        return deletion if await update.commit_changes(puts, deletes) else None

    async def _require_no_open_payment(self, buyer_id: str, task_id: str) -> None:
        # In this order, a payment that settles in between is in one of the lists.
        held = await self.ledger.list_held_payments()
        for payment in (*held, *await self.ledger.list_undelivered_payments()):
            if (payment.buyer_id, payment.task_id) == (buyer_id, task_id):
                raise LatticeError(
                    ErrorCode.TASK_IN_USE,
                    f"payment {payment.payment_id} needs the rows of task {task_id}; delete the "
                    "task once that payment is delivered or voided",
                )


async def find_deletion(store: Store, buyer_id: str, task_id: str) -> Deletion | None:
    """Return the task's latest deletion, or None. It needs no primary."""
    document = await store.get_monotonic(build_deletion_key(buyer_id, task_id))
    return None if document is None else document.decode(Deletion)


def build_deletion_key(buyer_id: str, task_id: str) -> str:
    """Return the store key of a task's `Deletion`."""
    return f"{DELETION_PREFIX}{buyer_id}/{task_id}"
