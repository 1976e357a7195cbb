"""A clinic's overview, and the statement of a buyer or clinic."""

import asyncio
import io
from collections.abc import AsyncIterator
from functools import partial

from litestar import Response, get
from litestar.response import Stream

from lattice_exchange.exchange.console.context import PAGE_SIZE, PageContext, build_download_headers
from lattice_exchange.exchange.http.endpoints import Cursor
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import MAX_PAGE_SIZE, Page
from lattice_exchange.protocol.api_payments import StatementEntry
from lattice_exchange.protocol.text.formatting import write_statement_csv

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


@get("/statement", access=api_routes.PARTY_READ)
async def show_statement(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show one page of debits and credits."""
    statement = await page.call_api(api_routes.LIST_STATEMENT, cursor=cursor, limit=PAGE_SIZE)
    return page.render_page("statement.html", statement=statement)


@get("/statement.csv", access=api_routes.PARTY_READ)
async def download_statement(page: PageContext) -> Stream:
    """Stream every debit and credit. An error after the first page aborts the connection."""
    read_page = partial(page.call_api, api_routes.LIST_STATEMENT, limit=MAX_PAGE_SIZE)

    async def iterate_chunks(part: Page[StatementEntry]) -> AsyncIterator[str]:
        yield _format_entries(part.items, has_header=True)
        while part.next_cursor is not None:
            part = await read_page(cursor=part.next_cursor)
            yield _format_entries(part.items, has_header=False)

    headers = build_download_headers("statement.csv")
    return Stream(iterate_chunks(await read_page()), media_type="text/csv", headers=headers)


def _format_entries(entries: list[StatementEntry], *, has_header: bool) -> str:
    file = io.StringIO(newline="")
    write_statement_csv(entries, file, has_header=has_header)
    return file.getvalue()


HANDLERS = [show_statement, download_statement]
