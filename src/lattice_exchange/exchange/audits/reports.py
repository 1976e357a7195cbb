"""The log of audit results, and the operator's review of failures."""

import hashlib
import secrets
from collections import defaultdict
from collections.abc import Mapping, Sequence

import msgspec

from lattice_exchange.exchange.audits.audit_log import PASSED_RETENTION_SECONDS, write_with_report
from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.exchange.parties.directory import build_action_put
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Document, Put, Store

_FAILURE_PREFIX = "audit/failure/"
_COUNTED_PREFIX = "audit/counted-failure/"
_REVIEW_PREFIX = "audit/review/"
_CLEARED_PREFIX = "audit/cleared-failures/"
_DISCARDED_PREFIX = "audit/discarded-pilot/"


class _StoredReport(msgspec.Struct, frozen=True):
    report: AuditReport
    format_version: int = 1


class _ClearedFailures(msgspec.Struct, frozen=True):
    """The kind of each failure that one audit's reinstatement has stopped counting, by audit ID."""

    kinds: dict[str, str]
    format_version: int = 1


def create_audit_id(created_at: float) -> str:
    """Return a unique ID that sorts by `created_at`."""
    return derive_audit_id(created_at, secrets.token_hex())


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
        return [Put(seller_key, seller_copy, report.created_at + PASSED_RETENTION_SECONDS)]
    operator_copy = msgspec.msgpack.encode(_StoredReport(report))
    puts = [Put(seller_key, seller_copy), Put(_FAILURE_PREFIX + report.audit_id, operator_copy)]
    if counts_against_seller:
        puts.append(
            Put(_build_counted_prefix(report.seller_id) + report.audit_id, report.kind.encode())
        )
    return puts


async def count_failures(store: Store, seller_id: str) -> int:
    """Return the number of audits that `seller_id` has failed after the latest reinstated one."""
    return len(await list_failure_kinds(store, seller_id))


async def list_cleared_ids(store: Store, reports: list[AuditReport]) -> set[str]:
    """Return the IDs of those failed `reports` that a reinstatement has stopped counting."""
    reinstated = []
    if any(report.kind == "outcome" for report in reports):
        failures = [x.decode(_StoredReport) async for x in store.iterate_documents(_FAILURE_PREFIX)]
        reinstated = [x.report for x in failures if x.report.review_decision == "reinstate"]
    audit_ids = {
        _build_counted_prefix(report.seller_id) + report.audit_id: report.audit_id
        for report in reports
        # A failed outcome audit may never have counted.
        if report.kind != "outcome"
        or any(x.seller_id == report.seller_id and x.audit_id > report.audit_id for x in reinstated)
    }
    counted = await store.get_many(audit_ids)
    return {audit_id for key, audit_id in audit_ids.items() if key not in counted}


async def list_failure_kinds(store: Store, seller_id: str) -> list[str]:
    """Return the kind of each audit in `count_failures`; empty for a failure of release 0.2.0."""
    return [x.value.decode() for x in await store.scan_documents(_build_counted_prefix(seller_id))]


async def list_failure_kinds_by_seller(store: Store) -> defaultdict[str, list[str]]:
    """Return the result of `list_failure_kinds` for all sellers, in one scan."""
    kinds = defaultdict(list)
    async for document in store.iterate_documents(_COUNTED_PREFIX):
        kinds[document.key.split("/")[-2]].append(document.value.decode())
    return kinds


async def list_seller_reports(
    store: Store, seller_id: str, cursor: str | None, limit: int
) -> Page[AuditReport]:
    """Return the audits of one seller, newest first."""
    return await _list_reports(store, _build_seller_prefix(seller_id), cursor, limit)


async def list_failed_reports(store: Store, cursor: str | None, limit: int) -> Page[AuditReport]:
    """Return the failed audits of all sellers, newest first."""
    return await _list_reports(store, _FAILURE_PREFIX, cursor, limit)


async def get_failed_report(store: Store, audit_id: str) -> AuditReport:
    """Return a failed audit, or raise `not_found`."""
    return (await _get_failure_document(store, audit_id)).decode(_StoredReport).report


async def is_pilot_discarded(store: Store, pilot_id: str) -> bool:
    """Return whether a reinstatement has discarded the outcome pilot `pilot_id`."""
    return await store.get_document(_DISCARDED_PREFIX + pilot_id) is not None


async def review_failure(
    store: Store,
    audit_id: str,
    review: AuditReview,
    review_count: int | None = None,
    request_hash: str | None = None,
    key_name: str | None = None,
    condition: Mapping[str, str | None] | None = None,
    *,
    discarded_pilot_ids: Sequence[str] = (),
) -> AuditReport:
    """Record and log `review`, unless the audit has had other than `review_count` reviews.

    Reinstating stops counting this failure and the seller's earlier ones, so that it can enroll,
    and upholding counts them again. No later audit reuses one of `discarded_pilot_ids`.
    A delayed request can therefore undo neither a later review nor a later failure. A repeated
    `request_hash` returns its first result. `condition` has further expected revisions.
    """
    document = await _get_failure_document(store, audit_id)
    previous = document.decode(_StoredReport).report
    report = msgspec.structs.replace(
        previous,
        review_decision=review.decision,
        review_note=review.note,
        review_count=previous.review_count + 1,
    )
    puts, deletes = await _plan_count_changes(store, report)
    puts += [
        *(Put(_DISCARDED_PREFIX + pilot_id, b"") for pilot_id in discarded_pilot_ids),
        *build_report_puts(report, counts_against_seller=False),
        build_action_put(
            store.read_time(),
            "review_audit",
            report.seller_id,
            key_name,
            audit_id=audit_id,
            decision=review.decision,
        ),
    ]
    expected_revisions = {document.key: document.revision, **(condition or {})}
    if result_key := request_hash and _REVIEW_PREFIX + request_hash:
        puts.append(Put(result_key, msgspec.msgpack.encode(_StoredReport(report))))
        expected_revisions[result_key] = None
    if review_count in (None, previous.review_count) and await write_with_report(
        store, report, puts, deletes, expected_revisions=expected_revisions
    ):
        return report
    if result_key and (first_result := await store.get_object(result_key, _StoredReport)):
        return first_result.report
    raise LatticeError(
        ErrorCode.VERSION_CONFLICT, f"{audit_id=} has been reviewed since {review_count=}"
    )


async def _plan_count_changes(store: Store, report: AuditReport) -> tuple[list[Put], list[str]]:
    """Return the puts and the deletes that make the counted failures follow a review."""
    prefix, key = _build_counted_prefix(report.seller_id), _CLEARED_PREFIX + report.audit_id
    cleared = await store.get_object(key, _ClearedFailures) or _ClearedFailures({})
    if report.review_decision == "reinstate":
        failures = [
            x for x in await store.scan_documents(prefix) if x.key <= prefix + report.audit_id
        ]
        kinds = cleared.kinds | {x.key.removeprefix(prefix): x.value.decode() for x in failures}
        return [Put(key, msgspec.msgpack.encode(_ClearedFailures(kinds)))], [
            x.key for x in failures
        ]
    puts = [
        Put(prefix + audit_id, kind.encode())
        for audit_id, kind in cleared.kinds.items()
        if audit_id == report.audit_id
        or (await get_failed_report(store, audit_id)).review_decision != "reinstate"
    ]
    return puts, [key]


async def _get_failure_document(store: Store, audit_id: str) -> Document:
    if (document := await store.get_document(_FAILURE_PREFIX + audit_id)) is None:
        raise LatticeError(ErrorCode.NOT_FOUND, f"no failed audit has {audit_id=}")
    return document


async def _list_reports(
    store: Store, prefix: str, cursor: str | None, limit: int
) -> Page[AuditReport]:
    page = await scan_page(store, prefix, _StoredReport, cursor, limit)
    return Page([stored.report for stored in page.items], page.next_cursor)


def _build_seller_prefix(seller_id: str) -> str:
    return f"audit/report/{seller_id}/"


def _build_counted_prefix(seller_id: str) -> str:
    return f"{_COUNTED_PREFIX}{seller_id}/"
