"""The operator's pages: nodes, replicas, sellers, failed audits and the action log."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager

import msgspec
from litestar import Response, get, post
from litestar.response import Redirect

from lattice_exchange.exchange.audits.reports import list_cleared_ids
from lattice_exchange.exchange.console.context import PAGE_SIZE, PageContext, build_redirect
from lattice_exchange.exchange.http.endpoints import Cursor
from lattice_exchange.exchange.paging import slice_page
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_operator import AuditReview, PartyUpdate, SettingsUpdate
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_SELLER_PAGE_SIZE = 100


class DirectoryForm(msgspec.Struct):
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
        "operator/overview.html",
        status=status,
        settings=settings,
        head=head,
        directory_version=version,
    )


@post("/settings", access=api_routes.OPERATOR_ADMINISTER)
async def update_settings(page: PageContext) -> Redirect:
    """Pause or resume settlement."""
    update = page.convert_form(SettingsUpdate)

    async def is_applied() -> bool:
        settings = page.call.services.directory.settings
        return settings.settlement_paused == update.settlement_paused

    async with ignore_repetition(is_applied):
        await page.call_api(
            api_routes.UPDATE_SETTINGS,
            data=update,
            directory_version=page.convert_form(DirectoryForm).directory_version,
        )
    # The node of an earlier submission may have failed before it changed the ledger.
    await page.call.services.suspensions.apply_settlement_pause()
    return build_redirect()


@get("/sellers", access=api_routes.OPERATOR_READ)
async def show_sellers(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show each seller's state, connection and spent privacy budget."""
    version = (await page.call_api(api_routes.GET_DIRECTORY_VERSION)).version
    status = await page.call_api(api_routes.GET_CLUSTER_STATUS)
    parties = {party.party_id: party for party in page.call.services.directory.list_parties()}
    sellers = slice_page(status.sellers, lambda seller: seller.seller_id, cursor, _SELLER_PAGE_SIZE)
    return page.render_page(
        "operator/sellers.html", sellers=sellers, parties=parties, directory_version=version
    )


@post("/sellers/{seller_id:str}", access=api_routes.OPERATOR_ADMINISTER)
async def update_seller(page: PageContext, seller_id: str) -> Redirect:
    """Pause or resume one seller."""
    update = page.convert_form(PartyUpdate)

    async def is_applied() -> bool:
        return page.call.services.directory.require_party(seller_id).paused == update.paused

    async with ignore_repetition(is_applied):
        await page.call_api(
            api_routes.UPDATE_PARTY,
            party_id=seller_id,
            data=update,
            directory_version=page.convert_form(DirectoryForm).directory_version,
        )
    return build_redirect(f"/sellers{page.build_query()}#{seller_id}")


@get("/audits", access=api_routes.OPERATOR_READ)
async def show_failed_audits(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show the failed audits, newest first."""
    audits = await page.call_api(api_routes.LIST_FAILED_AUDITS, cursor=cursor, limit=PAGE_SIZE)
    max_failure_count = page.call.services.config.market.max_failure_count
    return page.render_page(
        "operator/audits.html",
        audits=audits,
        cleared_ids=await list_cleared_ids(page.call.services.store, audits.items),
        max_failure_count=max_failure_count,
    )


@post("/audits/{audit_id:str}", access=api_routes.OPERATOR_ADMINISTER)
async def review_audit(page: PageContext, audit_id: str) -> Redirect:
    """Record a decision on a failed audit."""
    review = page.convert_form(AuditReview)

    async def is_applied() -> bool:
        audit = await page.call_api(api_routes.GET_FAILED_AUDIT, audit_id=audit_id)
        return audit.review_decision == review.decision

    async with ignore_repetition(is_applied):
        await page.call_api(
            api_routes.REVIEW_AUDIT,
            audit_id=audit_id,
            data=review,
            review_count=page.convert_form(_ReviewForm).review_count,
        )
    return build_redirect(f"/audits{page.build_query()}#{audit_id}")


@get("/actions", access=api_routes.OPERATOR_READ)
async def show_actions(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show the action log, newest first."""
    actions = await page.call_api(api_routes.LIST_ACTIONS, cursor=cursor, limit=PAGE_SIZE)
    return page.render_page("operator/actions.html", actions=actions)


@asynccontextmanager
async def ignore_repetition(is_applied: Callable[[], Awaitable[bool]]) -> AsyncIterator[None]:
    """Suppress a version conflict if the requested state holds, as after a double click."""
    try:
        yield
    except LatticeError as error:
        if error.code is not ErrorCode.VERSION_CONFLICT:
            raise
        if not await is_applied():
            message = "this was changed after the page was loaded, so nothing was done; reload it"
            raise LatticeError(error.code, message) from None


HANDLERS = [
    update_settings,
    show_sellers,
    update_seller,
    show_failed_audits,
    review_audit,
    show_actions,
]
