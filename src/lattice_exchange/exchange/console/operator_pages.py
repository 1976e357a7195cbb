"""The operator's pages: nodes, replicas, sellers, failed audits, the ledger and the action log."""

import asyncio

import msgspec
from litestar import Response, get, post
from litestar.response import Redirect

from lattice_exchange.exchange.console.context import PAGE_SIZE, PageContext, build_redirect
from lattice_exchange.exchange.http.endpoints import Cursor
from lattice_exchange.exchange.paging import slice_page
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_operator import AuditReview, PartyUpdate, SettingsUpdate

_SELLER_PAGE_SIZE = 100


class _DirectoryForm(msgspec.Struct):
    """The version that a page showed, so that its form cannot undo a later change."""

    directory_version: int


class _ReviewForm(msgspec.Struct):
    """The reviews that a page showed, so that its form cannot undo a later one."""

    review_count: int


async def render_overview(page: PageContext) -> Response[str]:
    """Show the nodes, the replicas and the market's totals."""
    version = (await page.call_api(api_routes.GET_DIRECTORY_VERSION)).version
    status, settings, head = await asyncio.gather(
        page.call_api(api_routes.GET_CLUSTER_STATUS),
        page.call_api(api_routes.GET_SETTINGS),
        page.call.services.ledger.get_head(),
    )
    return page.render_page(
        "operator_overview.html",
        status=status,
        settings=settings,
        head=head,
        directory_version=version,
    )


@post("/settings")
async def update_settings(page: PageContext) -> Redirect:
    """Pause or resume settlement."""
    await page.call_api(
        api_routes.UPDATE_SETTINGS,
        data=page.convert_form(SettingsUpdate),
        directory_version=page.convert_form(_DirectoryForm).directory_version,
    )
    return build_redirect()


@get("/sellers")
async def show_sellers(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show each seller's state, connection and spent privacy budget."""
    version = (await page.call_api(api_routes.GET_DIRECTORY_VERSION)).version
    status = await page.call_api(api_routes.GET_CLUSTER_STATUS)
    parties = {party.party_id: party for party in page.call.services.directory.list_parties()}
    sellers = slice_page(status.sellers, lambda seller: seller.seller_id, cursor, _SELLER_PAGE_SIZE)
    return page.render_page(
        "operator_sellers.html", sellers=sellers, parties=parties, directory_version=version
    )


@post("/sellers/{seller_id:str}")
async def update_seller(page: PageContext, seller_id: str) -> Redirect:
    """Pause or resume one seller."""
    await page.call_api(
        api_routes.UPDATE_PARTY,
        party_id=seller_id,
        data=page.convert_form(PartyUpdate),
        directory_version=page.convert_form(_DirectoryForm).directory_version,
    )
    return build_redirect("/sellers")


@get("/audits")
async def show_failed_audits(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show the failed audits, newest first."""
    audits = await page.call_api(api_routes.LIST_FAILED_AUDITS, cursor=cursor, limit=PAGE_SIZE)
    return page.render_page("operator_audits.html", audits=audits)


@post("/audits/{audit_id:str}")
async def review_audit(page: PageContext, audit_id: str) -> Redirect:
    """Record a decision on a failed audit."""
    await page.call_api(
        api_routes.REVIEW_AUDIT,
        audit_id=audit_id,
        data=page.convert_form(AuditReview),
        review_count=page.convert_form(_ReviewForm).review_count,
    )
    return build_redirect("/audits")


@get("/ledger")
async def show_ledger(
    page: PageContext, payment_cursor: Cursor = None, journal_cursor: Cursor = None
) -> Response[str]:
    """Show the totals, every buyer's payments and the journal."""
    page.require_access(api_routes.GET_PARTY_ACCOUNT)
    ledger = page.call.services.ledger
    head, payments, journal = await asyncio.gather(
        ledger.get_head(),
        ledger.list_payments(cursor=payment_cursor, limit=PAGE_SIZE),
        ledger.list_journal(cursor=journal_cursor, limit=PAGE_SIZE),
    )
    return page.render_page("operator_ledger.html", head=head, payments=payments, journal=journal)


@get("/actions")
async def show_actions(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show the action log, newest first."""
    actions = await page.call_api(api_routes.LIST_ACTIONS, cursor=cursor, limit=PAGE_SIZE)
    return page.render_page("operator_actions.html", actions=actions)


HANDLERS = [
    update_settings,
    show_sellers,
    update_seller,
    show_failed_audits,
    review_audit,
    show_ledger,
    show_actions,
]
