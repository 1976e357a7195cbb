"""A buyer's pages: tasks, quotes, payments and the model download."""

import asyncio
import math
import time
import uuid

from litestar import Response, Router, get, post
from litestar.datastructures import UploadFile
from litestar.response import Redirect

from lattice_exchange.exchange.console.context import (
    PAGE_SIZE,
    PageContext,
    build_download,
    build_redirect,
)
from lattice_exchange.exchange.console.uploads import parse_uploads
from lattice_exchange.exchange.http.buyer_routes import admit_buyer_request
from lattice_exchange.exchange.http.middleware import UploadBudget
from lattice_exchange.ledger.types import derive_payment_id
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_payments import PaymentRequest, Receipt
from lattice_exchange.protocol.api_quotes import (
    MAX_CANDIDATE_COUNT,
    Quote,
    QuoteRequest,
    RankingRequest,
    TaskRequest,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.protocol.specs import ModelSpec

_OVERVIEW_PAGE_SIZE = PAGE_SIZE // 2
_CONCURRENT_UPLOAD_COUNT = 2
_PAYMENT_WAIT_SECONDS = 5


async def render_overview(
    page: PageContext, task_cursor: str | None, quote_cursor: str | None, payment_cursor: str | None
) -> Response[str]:
    """Show the balance, and the latest tasks, quotes and payments."""
    limit = _OVERVIEW_PAGE_SIZE
    account, tasks, signed_quotes, payments = await asyncio.gather(
        page.call_api(api_routes.GET_ACCOUNT),
        page.call_api(api_routes.LIST_TASKS, cursor=task_cursor, limit=limit),
        page.call_api(api_routes.LIST_QUOTES, cursor=quote_cursor, limit=limit),
        page.call_api(api_routes.LIST_PAYMENTS, cursor=payment_cursor, limit=limit),
    )
    quotes = [decode_document(signed, Quote) for signed in signed_quotes.items]
    return page.render_page(
        "buyer_overview.html",
        account=account,
        tasks=tasks,
        quotes=Page(quotes, signed_quotes.next_cursor),
        payments=payments,
    )


@get("/tasks/new")
async def show_task_form(page: PageContext) -> Response[str]:
    """Ask for the files and the model of a task."""
    return page.render_page("new_task.html", schema=await page.call_api(api_routes.GET_SCHEMA))


@post("/tasks")
async def create_task(page: PageContext) -> Redirect:
    """Create a task from the uploaded files."""
    page.require_access(api_routes.CREATE_TASK)
    model = page.convert_form(ModelSpec)
    files = await _read_upload(page, "train"), await _read_upload(page, "validation")
    schema = await page.call_api(api_routes.GET_SCHEMA)
    async with admit_buyer_request(page.call) as buyer_id:
        train, validation = await page.call.services.workers.run_for_buyer(
            buyer_id, None, parse_uploads, *files, schema
        )
    request = page.convert_form(TaskRequest, model=model, train=train, validation=validation)
    task = await page.call_api(api_routes.CREATE_TASK, data=request)
    return build_redirect(f"/tasks/{task.task_id}")


@get("/tasks/{task_id:str}")
async def show_task(page: PageContext, task_id: str, rank: bool = False) -> Response[str]:
    """Show the quote form and the sellers, in order of predicted gain if `rank` is set."""
    task = await page.call_api(api_routes.GET_TASK, task_id=task_id)
    sellers = (await page.call_api(api_routes.LIST_SELLERS, limit=MAX_CANDIDATE_COUNT)).items
    estimates = {}
    if rank:
        ranking = await page.call_api(api_routes.RANK_SELLERS, data=RankingRequest(task_id))
        estimates = {estimate.seller_id: estimate for estimate in ranking.sellers}
        ranks = {seller_id: index for index, seller_id in enumerate(estimates)}
        sellers.sort(key=lambda seller: ranks.get(seller.seller_id, math.inf))
    return page.render_page("task.html", task=task, sellers=sellers, estimates=estimates)


@post("/tasks/{task_id:str}/quotes")
async def create_quote(page: PageContext, task_id: str) -> Redirect:
    """Request a quote for the selected sellers and limits."""
    seller_ids = page.form.getall("seller_ids", None)
    request = page.convert_form(QuoteRequest, task_id=task_id, seller_ids=seller_ids)
    signed = await page.call_api(api_routes.CREATE_QUOTE, data=request)
    return build_redirect(f"/quotes/{decode_document(signed, Quote).quote_id}")


@get("/quotes/{quote_id:str}")
async def show_quote(page: PageContext, quote_id: str) -> Response[str]:
    """Show the gains, the learning curve, the price split and the omitted sellers."""
    signed = await page.call_api(api_routes.GET_QUOTE, quote_id=quote_id)
    quote = decode_document(signed, Quote)
    return page.render_page(
        "quote.html",
        quote=quote,
        key_id=signed.key_id,
        is_expired=quote.expires_at < time.time(),
        task=await page.call_api(api_routes.GET_TASK, task_id=quote.task_id),
        payment=await page.call.services.ledger.get_payment(derive_payment_id(quote.quote_id)),
    )


@post("/quotes/{quote_id:str}/payment")
async def pay_quote(page: PageContext, quote_id: str) -> Redirect:
    """Pay for a quote. Submitting twice pays once, because a quote has only one payment."""
    signed = await page.call_api(api_routes.GET_QUOTE, quote_id=quote_id)
    payment = await page.call_api(
        api_routes.CREATE_PAYMENT,
        data=PaymentRequest(signed, f"console-{uuid.uuid4().hex}"),
        wait_seconds=_PAYMENT_WAIT_SECONDS,
    )
    return build_redirect(f"/payments/{payment.payment_id}")


@get("/payments/{payment_id:str}")
async def show_payment(page: PageContext, payment_id: str) -> Response[str]:
    """Show a payment and its delivery. The page reloads itself until both are final."""
    page.require_access(api_routes.GET_DELIVERY)
    payment = await page.call_api(api_routes.GET_PAYMENT, payment_id=payment_id)
    delivery = None
    if payment.status == "settled":
        delivery = await page.call_api(api_routes.GET_DELIVERY, payment_id=payment_id)
    receipt = payment.receipt and decode_document(payment.receipt, Receipt)
    return page.render_page("payment.html", payment=payment, delivery=delivery, receipt=receipt)


@get("/payments/{payment_id:str}/model")
async def download_model(page: PageContext, payment_id: str) -> Response[bytes]:
    """Return the delivered model file."""
    content = await page.call_api(api_routes.GET_MODEL, payment_id=payment_id)
    return build_download(content, "model.npz", "application/octet-stream")


def build_upload_router(max_upload_bytes: int) -> Router:
    """Return the route that takes files, with its own size limit and memory budget."""
    return Router(
        "/",
        route_handlers=[create_task],
        request_max_body_size=max_upload_bytes,
        middleware=[UploadBudget(max_upload_bytes, _CONCURRENT_UPLOAD_COUNT).wrap_app],
    )


async def _read_upload(page: PageContext, parameter: str) -> bytes:
    upload = page.form.get(parameter)
    if not isinstance(upload, UploadFile):
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"{parameter} must be a file")
    return await upload.read()


HANDLERS = [
    show_task_form,
    show_task,
    create_quote,
    show_quote,
    pay_quote,
    show_payment,
    download_model,
]
