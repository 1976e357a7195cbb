"""The log of audit results, and the operator's review of failures."""

import hashlib
import secrets
import time

import msgspec

from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Put, Store

_PASSED_RETENTION_SECONDS = 90 * 86_400
_FAILURE_PREFIX = "audit/failure/"


class _StoredReport(msgspec.Struct, frozen=True):
    report: AuditReport
    format_version: int = 1


def create_audit_id() -> str:
    """Return a unique ID that sorts by creation time."""
    return derive_audit_id(time.time(), secrets.token_hex())


def derive_audit_id(created_at: float, name: str) -> str:
    """Return the ID of an audit that several nodes may report, so that it is stored once."""
    return f"aud_{round(created_at * 1e6):014x}{hashlib.sha256(name.encode()).hexdigest()[:14]}"


def build_report_puts(report: AuditReport, *, counts_against_seller: bool = True) -> list[Put]:
    """Return the documents that record `report`, for the write that ends its audit."""
    # The operator's note may name a buyer or another seller, so the seller's copy omits it.
    seller_copy = msgspec.msgpack.encode(
        _StoredReport(msgspec.structs.replace(report, review_note=""))
    )
    seller_key = _build_seller_prefix(report.seller_id) + report.audit_id
    if report.outcome != "failed":
        return [Put(seller_key, seller_copy, report.created_at + _PASSED_RETENTION_SECONDS)]
    operator_copy = msgspec.msgpack.encode(_StoredReport(report))
    puts = [Put(seller_key, seller_copy), Put(_FAILURE_PREFIX + report.audit_id, operator_copy)]
    if counts_against_seller:
        puts.append(Put(_build_counted_prefix(report.seller_id) + report.audit_id, b""))
    return puts


async def count_failures(store: Store, seller_id: str) -> int:
    """Return the number of audits that `seller_id` has failed since it was last reinstated."""
    return len(await store.scan_documents(_build_counted_prefix(seller_id)))


async def list_seller_reports(
    store: Store, seller_id: str, cursor: str | None, limit: int
) -> Page[AuditReport]:
    """Return the audits of one seller, newest first."""
    return await _list_reports(store, _build_seller_prefix(seller_id), cursor, limit)


async def list_failed_reports(store: Store, cursor: str | None, limit: int) -> Page[AuditReport]:
    """Return the failed audits of all sellers, newest first."""
    return await _list_reports(store, _FAILURE_PREFIX, cursor, limit)


async def review_failure(store: Store, audit_id: str, review: AuditReview) -> AuditReport:
    """Record `review`. Reinstating resets the seller's failure count, so that it can enroll."""
    stored = await store.get_object(_FAILURE_PREFIX + audit_id, _StoredReport)
    if stored is None:
        raise LatticeError(ErrorCode.NOT_FOUND, f"no failed audit has {audit_id=}")
    report = msgspec.structs.replace(
        stored.report, review_decision=review.decision, review_note=review.note
    )
    deletes = []
    if review.decision == "reinstate":
        failures = await store.scan_documents(_build_counted_prefix(report.seller_id))
        deletes = [document.key for document in failures]
    await store.write_documents(build_report_puts(report, counts_against_seller=False), deletes)
    return report


async def _list_reports(
    store: Store, prefix: str, cursor: str | None, limit: int
) -> Page[AuditReport]:
    page = await scan_page(store, prefix, _StoredReport, cursor, limit)
    return Page([stored.report for stored in page.items], page.next_cursor)


def _build_seller_prefix(seller_id: str) -> str:
    return f"audit/report/{seller_id}/"


def _build_counted_prefix(seller_id: str) -> str:
    return f"audit/counted-failure/{seller_id}/"
