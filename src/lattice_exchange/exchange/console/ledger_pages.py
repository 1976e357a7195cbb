"""The operator's view of the ledger: its journal, one payment, one party, and the search."""

import asyncio
from http import HTTPStatus
from typing import Annotated, Any

from litestar import Response, get
from litestar.params import Parameter

from lattice_exchange.exchange.audits.reports import list_seller_reports
from lattice_exchange.exchange.console.context import PAGE_SIZE, PageContext, build_redirect
from lattice_exchange.exchange.http.endpoints import Cursor
from lattice_exchange.ledger.types import derive_payment_id
from lattice_exchange.protocol import api_routes

_AUDIT_ROW_COUNT = 6


@get("/ledger", access=api_routes.OPERATOR_READ)
async def show_ledger(
    page: PageContext, payment_cursor: Cursor = None, journal_cursor: Cursor = None
) -> Response[str]:
    """Show the totals, every buyer's payments and the journal."""
    ledger = page.call.services.ledger
    head, payments, journal = await asyncio.gather(
        ledger.get_head(),
        ledger.list_payments(cursor=payment_cursor, limit=PAGE_SIZE),
        ledger.list_journal(cursor=journal_cursor, limit=PAGE_SIZE),
    )
    return page.render_page("operator/ledger.html", head=head, payments=payments, journal=journal)


@get("/ledger/payments/{payment_id:str}", access=api_routes.OPERATOR_READ)
async def show_payment_split(page: PageContext, payment_id: str) -> Response[str]:
    """Show any buyer's payment, with each seller's amount and refund."""
    await page.call_api(api_routes.GET_PAYMENT, payment_id=payment_id)
    payment = await page.call.services.ledger.get_payment(payment_id)
    return page.render_page("operator/payment.html", payment=payment)


@get("/parties/{party_id:str}", access=api_routes.OPERATOR_READ)
async def show_party(
    page: PageContext, party_id: str, cursor: Cursor = None, audit_cursor: Cursor = None
) -> Response[str]:
    """Show a party's balances and statement, and a seller's status and audits."""
    account, statement = await asyncio.gather(
        page.call_api(api_routes.GET_PARTY_ACCOUNT, party_id=party_id),
        page.call_api(
            api_routes.LIST_PARTY_STATEMENT, party_id=party_id, cursor=cursor, limit=PAGE_SIZE
        ),
    )
    services = page.call.services
    party, status, audits = services.directory.require_party(party_id), None, None
    if party.role == "seller":
        (status,), audits = await asyncio.gather(
            services.seller_statuses.list_seller_statuses([party_id]),
            list_seller_reports(services.store, party_id, audit_cursor, _AUDIT_ROW_COUNT),
        )
    return page.render_page(
        "operator/party.html",
        party=party,
        account=account,
        statement=statement,
        status=status,
        audits=audits,
    )


@get("/search", access=api_routes.OPERATOR_READ)
async def search_records(
    page: PageContext, text: Annotated[str, Parameter(max_length=200)] = ""
) -> Response[Any]:
    """Find a payment by its own or its quote's ID, or parties by a part of their ID or name."""
    services, key = page.call.services, text.strip().casefold()
    if key.isidentifier():
        for payment_id in (key, derive_payment_id(key)):
            if await services.ledger.get_payment(payment_id) is not None:
                return build_redirect(f"/ledger/payments/{payment_id}")
    parties = [
        party
        for party in services.directory.list_parties()
        if key in party.party_id.casefold() or key in party.display_name.casefold()
    ]
    if len(parties) == 1:
        return build_redirect(f"/parties/{parties[0].party_id}")
    status = HTTPStatus.OK if parties else HTTPStatus.NOT_FOUND
    return page.render_page("operator/search.html", status, text=text, parties=parties)


HANDLERS = [show_ledger, show_payment_split, show_party, search_records]
