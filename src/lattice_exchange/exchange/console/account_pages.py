"""A clinic's overview, and the statement of a buyer or clinic."""

import asyncio
import io

from litestar import Response, get

from lattice_exchange.exchange.console.context import PAGE_SIZE, PageContext, build_download
from lattice_exchange.exchange.http.endpoints import Cursor
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import MAX_PAGE_SIZE
from lattice_exchange.protocol.formatting import write_statement_csv

_SUMMARY_ROW_COUNT = 6


async def render_seller_overview(page: PageContext, audit_cursor: str | None) -> Response[str]:
    """Show the listing, the privacy budget, the audits and the earnings."""
    status, account, audits, statement = await asyncio.gather(
        page.call_api(api_routes.GET_SELLER_STATUS),
        page.call_api(api_routes.GET_ACCOUNT),
        page.call_api(api_routes.LIST_SELLER_AUDITS, cursor=audit_cursor, limit=_SUMMARY_ROW_COUNT),
        page.call_api(api_routes.LIST_STATEMENT, limit=_SUMMARY_ROW_COUNT),
    )
    return page.render_page(
        "seller_overview.html", status=status, account=account, audits=audits, statement=statement
    )


@get("/statement")
async def show_statement(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show one page of debits and credits."""
    statement = await page.call_api(api_routes.LIST_STATEMENT, cursor=cursor, limit=PAGE_SIZE)
    return page.render_page("statement.html", statement=statement)


@get("/statement.csv")
async def download_statement(page: PageContext) -> Response[bytes]:
    """Return every debit and credit."""
    entries, cursor = [], None
    while True:
        part = await page.call_api(api_routes.LIST_STATEMENT, cursor=cursor, limit=MAX_PAGE_SIZE)
        entries += part.items
        if (cursor := part.next_cursor) is None:
            break
    file = io.StringIO(newline="")
    await asyncio.to_thread(write_statement_csv, entries, file)
    return build_download(file.getvalue().encode(), "statement.csv", "text/csv")


HANDLERS = [show_statement, download_statement]
