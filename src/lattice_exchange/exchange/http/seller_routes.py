"""HTTP handlers for a seller's status, and for audit reports and their review."""

from functools import partial
from typing import Annotated

from litestar.params import Parameter

from lattice_exchange.exchange.audits import reports, reviews
from lattice_exchange.exchange.audits.locks import delist_if_locked
from lattice_exchange.exchange.http.endpoints import (
    ApiCall,
    Cursor,
    PageSize,
    RequestId,
    implement_route,
)
from lattice_exchange.exchange.parties.directory import hash_request
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview, SellerStatus

ReviewCount = Annotated[
    int | None, Parameter(ge=0, description="Refuse unless the report has this `review_count`.")
]


@implement_route(api_routes.GET_SELLER_STATUS)
async def get_seller_status(call: ApiCall) -> SellerStatus:
    """Return the caller's listing, connection, pilots and remaining privacy budget."""
    return await call.services.seller_statuses.get_own_status(call.identity.party_id)


@implement_route(api_routes.LIST_SELLER_AUDITS)
async def list_seller_audits(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[AuditReport]:
    """List the caller's audits, newest first. Passed audits are kept for 90 days."""
    return await reports.list_seller_reports(
        call.services.store, call.identity.party_id, cursor, limit
    )


@implement_route(api_routes.LIST_FAILED_AUDITS)
async def list_failed_audits(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[AuditReport]:
    """List the failed audits of all sellers, newest first."""
    return await reports.list_failed_reports(call.services.store, cursor, limit)


@implement_route(api_routes.GET_FAILED_AUDIT)
async def get_failed_audit(call: ApiCall, audit_id: str) -> AuditReport:
    """Return one failed audit, with its latest review."""
    return await reports.get_failed_report(call.services.store, audit_id)


@implement_route(api_routes.REVIEW_AUDIT)
async def review_audit(
    call: ApiCall,
    audit_id: str,
    data: AuditReview,
    review_count: ReviewCount = None,
    request_id: RequestId = None,
) -> AuditReport:
    """Uphold a failed audit, or reinstate its seller so that it can enroll a new commitment."""
    request_hash = hash_request(request_id, audit_id, data)
    services, key_name = call.services, call.identity.key_name
    store, evidence = services.store, services.evidence
    failure = await reports.get_failed_report(store, audit_id)
    pilot_ids = await reviews.list_discarded_pilot_ids(evidence, failure, data)
    arguments = store, audit_id, data, review_count, request_hash, key_name
    report = await call.caller.commit_write(
        partial(reports.review_failure, *arguments, discarded_pilot_ids=pilot_ids)
    )
    if pilot_ids:
        await reviews.release_withheld_pilots(evidence, report.seller_id)
    # A repeated request returns its first result, which a later review may have replaced.
    await reviews.withhold_upheld_pilots(evidence, await reports.get_failed_report(store, audit_id))
    await delist_if_locked(services.config.market, store, services.ledger, report.seller_id)
    return report


ENDPOINTS = [
    get_seller_status,
    list_seller_audits,
    list_failed_audits,
    get_failed_audit,
    review_audit,
]
