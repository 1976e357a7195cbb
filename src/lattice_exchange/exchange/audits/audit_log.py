"""Numbered logs of audit results: one for each seller, and one of all failures for the operator.

A report's ID has the time at which its audit began, so reports are not stored in key order and a
cursor over them would skip some. These logs are written with the reports, in commit order.
"""

import asyncio
import secrets
from collections.abc import Mapping, Sequence

import msgspec

from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.store.base import Put, Store

PASSED_RETENTION_SECONDS = 90 * 86_400
# No seller has this ID.
OPERATOR_LOG_NAME = "@operator"


class AuditLogEnd(msgspec.Struct, frozen=True):
    """The position of a log's last item. It outlives the items, which can expire."""

    number: int = 0
    journal_sequence: int = 0
    nonce: str = ""
    format_version: int = 1


class AuditLogItem(msgspec.Struct, frozen=True):
    """A result or a review, which followed the ledger's entry `journal_sequence`.

    A restore reuses the numbers of lost items, so only the random `nonce` identifies an item.
    """

    number: int
    journal_sequence: int
    created_at: float
    report: AuditReport
    nonce: str = ""
    previous_nonce: str = ""
    format_version: int = 1


async def write_with_report(
    store: Store,
    report: AuditReport | None,
    puts: Sequence[Put],
    deletes: Sequence[str] = (),
    *,
    expected_revisions: Mapping[str, str | None],
) -> str | None:
    """Like `Store.write_documents`, and append `report` to its logs in the same write."""
    if report is None:
        return await store.write_documents(puts, deletes, expected_revisions=expected_revisions)
    is_failure = report.outcome == "failed"
    log_names = [report.seller_id, OPERATOR_LOG_NAME] if is_failure else [report.seller_id]
    end_keys = list(map(_build_end_key, log_names))
    report = msgspec.structs.replace(report, review_note="")  # It is private to the operator.
    now = store.read_time() if report.review_count else report.created_at
    previous_ends = None
    while True:
        ends, head = await asyncio.gather(store.get_many(end_keys), LedgerReader(store).get_head())
        if ends == previous_ends:
            return None  # The previous attempt failed on `expected_revisions`.
        previous_ends, log_puts, conditions = ends, [], dict(expected_revisions)
        for name, end_key in zip(log_names, end_keys, strict=True):
            document = ends.get(end_key)
            previous = AuditLogEnd() if document is None else document.decode(AuditLogEnd)
            sequence = max(previous.journal_sequence, head.journal_sequence)
            end = AuditLogEnd(previous.number + 1, sequence, secrets.token_hex(4))
            item = AuditLogItem(end.number, sequence, now, report, end.nonce, previous.nonce)
            expires_at = None if is_failure else now + PASSED_RETENTION_SECONDS
            log_puts += [
                Put(end_key, msgspec.msgpack.encode(end)),
                Put(_build_item_key(name, end.number), msgspec.msgpack.encode(item), expires_at),
            ]
            conditions[end_key] = None if document is None else document.revision
        all_puts = [*puts, *log_puts]
        if revision := await store.write_documents(
            all_puts, deletes, expected_revisions=conditions
        ):
            return revision


async def get_log_end(store: Store, log_name: str) -> AuditLogEnd:
    """Return the position of the log's last item."""
    return await store.get_object(_build_end_key(log_name), AuditLogEnd) or AuditLogEnd()


async def list_log_items(
    store: Store, log_name: str, after_number: int, limit: int
) -> list[AuditLogItem]:
    """Return the first `limit` items that follow `after_number`."""
    after = _build_item_key(log_name, after_number)
    documents = await store.scan_documents(after.rpartition("/")[0] + "/", after=after, limit=limit)
    return [document.decode(AuditLogItem) for document in documents]


def _build_end_key(log_name: str) -> str:
    return f"audit/log-end/{log_name}"


def _build_item_key(log_name: str, number: int) -> str:
    return f"audit/log/{log_name}/{number:012d}"
