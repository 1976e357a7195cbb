"""A buyer's pages: tasks, quotes, payments and the model download."""

import asyncio
import math
import os
import shutil
import uuid
from collections.abc import Sequence
from contextlib import suppress
from typing import Any
from urllib.parse import quote as quote_url
from urllib.parse import urlencode

from litestar import Response, Router, get, post
from litestar.datastructures import UploadFile
from msgspec.structs import replace

from lattice_exchange.datasets.current_scores import CurrentScoreEncoder
from lattice_exchange.datasets.label_groups import parse_label_groups
from lattice_exchange.exchange.console.context import (
    PAGE_SIZE,
    PageContext,
    build_download,
    build_redirect,
)
from lattice_exchange.exchange.console.form_jobs import wait_for_form_quote
from lattice_exchange.exchange.console.forms import parse_amount_cents
from lattice_exchange.exchange.console.quote_states import read_quote_states
from lattice_exchange.exchange.console.simulation_pages import start_simulation
from lattice_exchange.exchange.console.uploads import (
    COLUMN_FIELD_NAMES,
    ParsedUploads,
    count_dataset_bytes,
    parse_current_scores,
    parse_uploads,
)
from lattice_exchange.exchange.http.buyer_routes import admit_buyer_request
from lattice_exchange.exchange.http.middleware import UploadBudget
from lattice_exchange.exchange.tasks.task_inputs import LARGE_TASK_VALUE_COUNT
from lattice_exchange.exchange.workers.cache_files import CacheFile
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES, Page, SchemaInfo
from lattice_exchange.protocol.api_payments import Payment, PaymentRequest, Receipt
from lattice_exchange.protocol.api_quotes import (
    DEFAULT_EXACT_COUNT,
    MAX_CANDIDATE_COUNT,
    PriceCurveRequest,
    Quote,
    QuoteRequest,
    RankingRequest,
    Task,
    TaskRequest,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.protocol.signatures import compute_key_id, decode_document
from lattice_exchange.protocol.specs import BoostingSpec, ModelSpec, parse_hidden_units

_POST_FIELD_NAMES = ("csrf_token", "page_id", "mode")
# Common proxies refuse a request line of over 8 KiB.
_MAX_QUERY_LENGTH = 6_000
_OVERVIEW_PAGE_SIZE = PAGE_SIZE // 2
_CONCURRENT_UPLOAD_COUNT = 2
_LARGE_UPLOAD_BYTES = 4 * LARGE_TASK_VALUE_COUNT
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
    states, task_names = await asyncio.gather(
        read_quote_states(page.call.services, quotes),
        _get_task_names(page, [*quotes, *payments.items]),
    )
    return page.render_page(
        "buyer_overview.html",
        task_names=task_names,
        account=account,
        tasks=tasks,
        quotes=Page(states, signed_quotes.next_cursor),
        payments=payments,
    )


@get("/tasks/new", access=api_routes.BUYER_QUOTE)
async def show_task_form(page: PageContext) -> Response[str]:
    """Ask for the files and the model of a task."""
    return await _render_task_form(page)


@post("/tasks", opt={"route": api_routes.CREATE_TASK}, access=api_routes.BUYER_QUOTE)
async def create_task(page: PageContext) -> Response[Any]:
    """Create a task from the uploaded files."""
    if page.upload_error is not None:
        return await _render_task_form(page, page.upload_error)
    try:
        task = await _submit_task(page)
    except LatticeError as error:
        return await _render_task_form(page, error)
    return build_redirect(f"/tasks/{task.task_id}")


@get("/tasks/{task_id:str}", access=api_routes.BUYER_READ_OR_QUOTE)
async def show_task(
    page: PageContext, task_id: str, rank: bool = False, seller_ids: list[str] | None = None
) -> Response[str]:
    """Show the quote form and the sellers, in order of predicted gain if `rank` is set."""
    try:
        return await _render_task(page, task_id, seller_ids or [], should_rank=rank)
    except LatticeError as error:
        if not rank:
            raise
        return await _render_task(page, task_id, seller_ids or [], error=error)


@get("/tasks/{task_id:str}/price-curve", access=api_routes.BUYER_QUOTE)
async def show_price_curve(
    page: PageContext, task_id: str, seller_ids: list[str] | None = None
) -> Response[str]:
    """Show the price curve for the fields of the quote form, which are in the query."""
    page.use_query_as_form()
    try:
        return await _render_price_curve(page, task_id, seller_ids or [])
    except LatticeError as error:
        return await _render_task(page, task_id, seller_ids or [], error=error)


@post("/tasks/{task_id:str}/quotes", access=api_routes.BUYER_QUOTE)
async def create_quote(page: PageContext, task_id: str) -> Response[Any]:
    """Request a quote for the selected sellers, a search, a ranking or a price curve."""
    selected_ids = page.form.getall("seller_ids", [])
    # The browser's Back button can repeat a GET, but shows an error for a POST.
    query = urlencode(
        [x for x in page.form.multi_items() if x[1] and x[0] not in _POST_FIELD_NAMES]
    )
    task_path = f"/tasks/{quote_url(task_id, safe='')}"
    paths = {"rank": f"{task_path}?rank=true&", "curve": f"{task_path}/price-curve?"}
    if (path := paths.get(str(page.form.get("mode")))) and len(query) <= _MAX_QUERY_LENGTH:
        return build_redirect(path + query)
    try:
        if page.form.get("mode") == "rank":
            return await _render_task(page, task_id, selected_ids, should_rank=True)
        if page.form.get("mode") == "curve":
            return await _render_price_curve(page, task_id, selected_ids)
        request = _read_quote_request(page, task_id)
        if request.estimate == "simulated":
            return await start_simulation(page, request)
        signed = await wait_for_form_quote(page, request)
    except LatticeError as error:
        return await _render_task(page, task_id, selected_ids, error=error)
    return build_redirect(f"/quotes/{decode_document(signed, Quote).quote_id}")


@get("/quotes/{quote_id:str}", access=api_routes.BUYER_READ_OR_QUOTE)
async def show_quote(page: PageContext, quote_id: str) -> Response[str]:
    """Show the delivered model, its price, and what pooled training would give."""
    return await _render_quote(page, quote_id)


@get("/comparison", access=api_routes.BUYER_READ_OR_QUOTE)
async def compare_quotes(page: PageContext, quote_ids: list[str] | None = None) -> Response[str]:
    """Show several quotes side by side."""
    if quote_ids is None or not 2 <= len(quote_ids) <= PAGE_SIZE:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"select 2 to {PAGE_SIZE} quotes to compare")
    quotes = await asyncio.gather(*(_get_quote(page, quote_id) for quote_id in quote_ids))
    states, task_names = await asyncio.gather(
        read_quote_states(page.call.services, quotes), _get_task_names(page, quotes)
    )
    return page.render_page("quote_comparison.html", states=states, task_names=task_names)


@post("/quotes/{quote_id:str}/payment", access=api_routes.BUYER_PAY)
async def pay_quote(page: PageContext, quote_id: str) -> Response[Any]:
    """Pay for a quote. Submitting twice pays once, because a quote has only one payment."""
    signed = await page.call_api(api_routes.GET_QUOTE, quote_id=quote_id)
    try:
        payment = await page.call_api(
            api_routes.CREATE_PAYMENT,
            data=PaymentRequest(signed, f"console-{uuid.uuid4().hex}"),
            wait_seconds=_PAYMENT_WAIT_SECONDS,
        )
    except LatticeError as error:
        return await _render_quote(page, quote_id, error)
    return build_redirect(f"/payments/{payment.payment_id}")


@get("/payments/{payment_id:str}", access=api_routes.BUYER_READ_OR_PAY)
async def show_payment(page: PageContext, payment_id: str) -> Response[str]:
    """Show a payment and its delivery. The page reloads itself until both are final."""
    payment = await page.call_api(api_routes.GET_PAYMENT, payment_id=payment_id)
    delivery = quote = None
    if payment.status == "settled":
        delivery = await page.call_api(api_routes.GET_DELIVERY, payment_id=payment_id)
    elif payment.status == "voided":
        with suppress(LatticeError):  # The quote of a voided payment is purged.
            quote = await _get_quote(page, payment.quote_id)
    receipt = payment.receipt and decode_document(payment.receipt, Receipt)
    return page.render_page(
        "payment.html",
        payment=payment,
        delivery=delivery,
        receipt=receipt,
        quote=quote,
        task_names=await _get_task_names(page, [payment]),
    )


@get("/payments/{payment_id:str}/model", access=api_routes.BUYER_READ_OR_PAY)
async def download_model(page: PageContext, payment_id: str) -> Response[bytes]:
    """Return the delivered model file."""
    content = await page.call_api(api_routes.GET_MODEL, payment_id=payment_id)
    return build_download(content, "model.npz", "application/octet-stream")


def build_upload_router(max_task_bytes: int) -> Router:
    """Return the route that takes files, with its own size limit and memory budget."""
    return Router(
        "/",
        route_handlers=[create_task],
        request_max_body_size=max_task_bytes,
        middleware=[UploadBudget(max_task_bytes, _CONCURRENT_UPLOAD_COUNT).wrap_app],
    )


async def _render_task_form(page: PageContext, error: LatticeError | None = None) -> Response[str]:
    schema = await page.call_api(api_routes.GET_SCHEMA)
    return page.render_form("new_task.html", error, schema=schema)


async def _render_task(
    page: PageContext,
    task_id: str,
    selected_ids: Sequence[str],
    *,
    should_rank: bool = False,
    error: LatticeError | None = None,
) -> Response[str]:
    task = await page.call_api(api_routes.GET_TASK, task_id=task_id)
    sellers = (await page.call_api(api_routes.LIST_SELLERS, limit=MAX_CANDIDATE_COUNT)).items
    if not (should_rank or error):  # A link's selection may name a seller that has gone offline.
        unavailable_ids = {seller.seller_id for seller in sellers if seller.unavailable_reason}
        selected_ids = [seller_id for seller_id in selected_ids if seller_id not in unavailable_ids]
    ranking, estimates = None, {}
    if should_rank:
        request = RankingRequest(task_id, exact_count=DEFAULT_EXACT_COUNT)
        ranking = await page.call_api(api_routes.RANK_SELLERS, data=request)
        estimates = {estimate.seller_id: estimate for estimate in ranking.sellers}
        approximate_ids = {key for key, estimate in estimates.items() if estimate.is_approximate}
        if exact_ids := sorted(approximate_ids.intersection(selected_ids)):
            request = RankingRequest(task_id, exact_ids)
            selection = await page.call_api(api_routes.RANK_SELLERS, data=request)
            estimates |= {estimate.seller_id: estimate for estimate in selection.sellers}
            estimates = dict(sorted(estimates.items(), key=lambda item: -item[1].predicted_gain))
        ranks = {seller_id: index for index, seller_id in enumerate(estimates)}
        sellers.sort(key=lambda seller: ranks.get(seller.seller_id, math.inf))
    return page.render_form(
        "task.html",
        error,
        selected_ids=set(selected_ids),
        task=task,
        sellers=sellers,
        ranking=ranking,
        estimates=estimates,
    )


async def _render_price_curve(
    page: PageContext, task_id: str, selected_ids: Sequence[str]
) -> Response[str]:
    fields = ("budget", "target_score", "min_class_gain", "min_group_gain")
    if any(map(page.form.get, fields)):
        message = "a price curve takes no budget, target score or minimum gain; clear them"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    request = page.convert_form(PriceCurveRequest, task_id=task_id, seller_ids=selected_ids or None)
    task = await page.call_api(api_routes.GET_TASK, task_id=task_id)
    curve = await page.call_api(api_routes.CREATE_PRICE_CURVE, data=request)
    return page.render_page("price_curve.html", task=task, curve=curve, curve_request=request)


async def _render_quote(
    page: PageContext, quote_id: str, error: LatticeError | None = None
) -> Response[str]:
    quote = await _get_quote(page, quote_id)
    (state,), task = await asyncio.gather(
        read_quote_states(page.call.services, [quote]), _find_task(page, quote.task_id)
    )
    key_id = compute_key_id(page.call.services.signer.public_key)
    return page.render_form("quote.html", error, quote=quote, state=state, task=task, key_id=key_id)


async def _find_task(page: PageContext, task_id: str) -> Task | None:
    """A quote outlasts the deletion of its task."""
    with suppress_error(ErrorCode.NOT_FOUND):
        return await page.call_api(api_routes.GET_TASK, task_id=task_id)
    return None


async def _get_quote(page: PageContext, quote_id: str) -> Quote:
    return decode_document(await page.call_api(api_routes.GET_QUOTE, quote_id=quote_id), Quote)


async def _get_task_names(page: PageContext, items: Sequence[Quote | Payment]) -> dict[str, str]:
    """Return the name of each item's task by its ID, which stands in for a missing name."""

    async def get_task_name(task_id: str) -> tuple[str, str]:
        with suppress(LatticeError):  # The task of a voided payment expires.
            task = await page.call_api(api_routes.GET_TASK, task_id=task_id)
            return task_id, task.name or task_id
        return task_id, task_id

    task_ids = {item.task_id for item in items if item.task_id is not None}
    return dict(await asyncio.gather(*map(get_task_name, task_ids)))


def _read_quote_request(page: PageContext, task_id: str) -> QuoteRequest:
    """The button decides whether the request is a search, and the fields must agree with it."""
    request = page.convert_form(
        QuoteRequest,
        task_id=task_id,
        seller_ids=page.form.getall("seller_ids", None),
        budget_cents=parse_amount_cents("Budget", str(page.form.get("budget", ""))),
    )
    if page.form.get("mode") == "search":
        message = "a search needs Most sellers, a Budget, a Target score or a minimum gain"
        problem = None if request.is_search else message
    elif request.is_search:
        problem = "the limits apply only to a search; clear them to quote the selected sellers"
    else:
        problem = None if request.seller_ids else "select at least one seller"
    if problem is not None:
        raise LatticeError(ErrorCode.INVALID_REQUEST, problem)
    return request


async def _submit_task(page: PageContext) -> Task:
    widths = str(page.form.get("hidden_units", ""))
    overrides = parse_hidden_units(widths) if "," in widths else {}
    if page.form.get("kind") == "gradient_boosting":
        overrides["boosting"] = page.convert_form(BoostingSpec)
    model = page.convert_form(ModelSpec, **overrides)
    label_groups = parse_label_groups(str(page.form.get("label_groups", "")).splitlines())
    schema = await page.call_api(api_routes.GET_SCHEMA)
    upload_files = [await _save_upload(page, name) for name in ("train", "validation")]
    # Only this node has the chunks, so they must stay referenced until the task is stored.
    uploads, _chunk_files = await _read_datasets(page, upload_files, schema)
    (train, validation), spelling = uploads.datasets, uploads.spelling
    page.reserve_decoded_bytes(count_dataset_bytes(train) + count_dataset_bytes(validation))
    request = page.convert_form(
        TaskRequest,
        model=model,
        train=train,
        validation=validation,
        label_groups=label_groups,
        current_scores=None,
    )
    if isinstance(page.form.get("current_scores"), UploadFile):
        request = await _add_current_scores(
            page, request, schema.class_names, uploads, upload_files[1]
        )
    del upload_files  # Deletes the files before the wait for the task.
    while True:
        with suppress_error(ErrorCode.TASK_PENDING):
            return await page.call_api(
                api_routes.CREATE_TASK, data=request, allow_pending=True, **spelling._asdict()
            )


async def _read_datasets(
    page: PageContext, upload_files: list[CacheFile], schema: SchemaInfo
) -> tuple[ParsedUploads, list[CacheFile]]:
    """Return the training and the validation set, with large features as this node's chunks."""
    services = page.call.services
    feature_files = [services.tasks.cache_directory.allocate_file("features") for _ in upload_files]
    async with admit_buyer_request(page.call) as buyer_id:
        uploads = await _parse_files(page, upload_files, feature_files, schema)
    datasets = uploads.datasets
    chunk_files: list[CacheFile] = []
    for index, file in enumerate(feature_files):
        if not datasets[index].features:
            chunks = await services.tasks.chunks.cache_file(buyer_id, file)
            chunk_hashes, files = zip(*chunks, strict=True)
            chunk_files += files
            datasets[index] = replace(datasets[index], chunk_hashes=list(chunk_hashes))
    return uploads, chunk_files


async def _parse_files(
    page: PageContext,
    upload_files: list[CacheFile],
    feature_files: list[CacheFile],
    schema: SchemaInfo,
) -> ParsedUploads:
    """Parse the files as a large task if they are large, or turn out to be when decompressed."""
    services, buyer_id = page.call.services, page.call.identity.party_id
    run_job, max_bytes = services.workers.run_upload_job, services.config.max_task_bytes
    arguments = upload_files, feature_files, schema, _get_column_fields(page)
    if sum(map(os.path.getsize, upload_files)) <= _LARGE_UPLOAD_BYTES:
        with suppress_error(ErrorCode.LIMIT_EXCEEDED):
            return await run_job(
                buyer_id, parse_uploads, *arguments, min(max_bytes, _LARGE_UPLOAD_BYTES)
            )
    async with services.tasks.large_task_slots.acquire_slot(buyer_id):
        return await run_job(buyer_id, parse_uploads, *arguments, max_bytes, is_large=True)


def _get_column_fields(page: PageContext) -> dict[str, str]:
    return {name: str(page.form.get(name, "")) for name in COLUMN_FIELD_NAMES}


async def _add_current_scores(
    page: PageContext,
    request: TaskRequest,
    class_names: Sequence[str],
    uploads: ParsedUploads,
    validation_file: CacheFile,
) -> TaskRequest:
    file = await _save_upload(page, "current_scores")
    encoder = CurrentScoreEncoder(
        request,
        class_names,
        has_text_labels=uploads.spelling.has_text_labels,
        class_lists=uploads.class_lists,
        encoding=str(page.form.get("encoding", "")).strip() or None,
    )
    async with admit_buyer_request(page.call) as buyer_id:
        scores = await page.call.services.workers.run_upload_job(
            buyer_id, parse_current_scores, file, encoder, validation_file, _get_column_fields(page)
        )
    dataset_bytes = count_dataset_bytes(request.train) + count_dataset_bytes(request.validation)
    page.reserve_decoded_bytes(dataset_bytes + len(scores.probabilities))
    return replace(request, current_scores=scores)


async def _save_upload(page: PageContext, parameter: str) -> CacheFile:
    upload = page.form.get(parameter)
    if not isinstance(upload, UploadFile):
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"{parameter} must be a file")
    file = page.call.services.tasks.cache_directory.allocate_file("upload")

    def copy_upload() -> None:
        with open(file, "wb") as output:
            shutil.copyfileobj(upload.file, output, UPLOAD_CHUNK_BYTES)

    await asyncio.to_thread(copy_upload)
    return file


HANDLERS = [
    show_task_form,
    show_task,
    show_price_curve,
    create_quote,
    show_quote,
    compare_quotes,
    pay_quote,
    show_payment,
    download_model,
]
