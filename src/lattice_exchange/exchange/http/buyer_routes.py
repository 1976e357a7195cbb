"""Handlers for a buyer's tasks, quotes, rankings and accepted valuations."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from msgspec.structs import replace

from lattice_exchange.exchange.http.endpoints import (
    ApiCall,
    Cursor,
    HasKeyRing,
    PageSize,
    Upload,
    implement_route,
)
from lattice_exchange.exchange.parties.requesting_key import (
    bind_requesting_key,
    confirm_requesting_key,
)
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import TASK_NODE_HEADER, Chunk, ChunkList, Page, StoredChunk
from lattice_exchange.protocol.api_quotes import (
    Placement,
    PlacementRequest,
    PriceCurve,
    PriceCurveRequest,
    Quote,
    QuoteRequest,
    Ranking,
    RankingRequest,
    Task,
    TaskRequest,
    TaskSpelling,
    ValuationJob,
    ValuationJobRequest,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument


@implement_route(api_routes.PLACE_TASK)
async def place_task(call: ApiCall, data: PlacementRequest) -> Placement:
    """Choose the node for a task's upload by load, and reserve its preparation there.

    The step is optional. Under overload it gives `rate_limited` before any rows are sent.
    """
    services, key = call.services, (call.identity.party_id, data.task_id)
    async with admit_buyer_request(call, is_upload=True):
        if await services.tasks.find_task(*key) is None:
            api_url = await services.owners.place_upload(key, data.training_key, data.api_urls)
        else:
            await services.valuations.find_owner(key)
            api_url = services.owners.get_api_url(key)
    if api_url is None or api_url not in data.api_urls:
        return Placement(None)
    call.response_headers[TASK_NODE_HEADER] = api_url
    return Placement(api_url)


@implement_route(api_routes.CREATE_TASK)
async def create_task(
    call: ApiCall,
    data: Upload[TaskRequest],
    has_text_labels: bool = False,
    feature_name_pattern: str = "",
    allow_pending: bool = False,
) -> Task:
    """Store a task and train its baseline. The same body returns the same task.

    `has_text_labels` states that labels such as `01` or `True` are strings.
    `feature_name_pattern`, such as `emb_{0}`, names the inputs of the delivered model.
    With `allow_pending`, a timeout gives `task_pending`: repeat the request at this node.
    """
    code = ErrorCode.TASK_PENDING if allow_pending else ErrorCode.UNAVAILABLE
    async with admit_buyer_request(call, is_upload=True, timeout_code=code) as buyer_id:
        spelling = TaskSpelling(has_text_labels, feature_name_pattern)
        task = await call.services.tasks.create_task(buyer_id, data, spelling)
    _report_task_node(call, task.task_id)
    return task


@implement_route(api_routes.FIND_MISSING_CHUNKS)
async def find_missing_chunks(call: ApiCall, data: ChunkList) -> ChunkList:
    """Return those of the chunks that the caller must upload before a task can name them."""
    tasks, buyer_id = call.services.tasks, call.identity.party_id
    return ChunkList(await tasks.find_missing_chunks(buyer_id, data.chunk_hashes))


@implement_route(api_routes.UPLOAD_TASK_CHUNK)
async def upload_task_chunk(
    call: ApiCall, data: Upload[Chunk], write_behind: bool = False
) -> StoredChunk:
    """Store a chunk of a dataset's features, for the caller's own tasks.

    With `write_behind`, the node may answer first. A task that names a lost chunk gets `not_found`.
    """
    chunks, buyer_id = call.services.tasks.chunks, call.identity.party_id
    return StoredChunk(
        await chunks.receive_chunk(buyer_id, data.content, write_behind=write_behind)
    )


@implement_route(api_routes.LIST_TASKS)
async def list_tasks(call: ApiCall, cursor: Cursor = None, limit: PageSize = 100) -> Page[Task]:
    """List the caller's tasks, newest first."""
    return await call.services.tasks.list_tasks(call.identity.party_id, cursor, limit)


@implement_route(api_routes.GET_TASK)
async def get_task(call: ApiCall, task_id: str) -> Task:
    """Return one of the caller's tasks."""
    return await call.services.tasks.get_task(call.identity.party_id, task_id)


@implement_route(api_routes.DELETE_TASK)
async def delete_task(call: ApiCall, task_id: str) -> SignedDocument:
    """Erase one of the caller's tasks, and return a signed `DeletionReceipt`.

    It gives `task_in_use` while a payment or delivery needs the rows. A repeat returns the receipt.
    """
    return await call.services.tasks.delete_task(call.identity.party_id, task_id)


@implement_route(api_routes.CREATE_QUOTE)
async def create_quote(call: ApiCall, data: QuoteRequest) -> SignedDocument:
    """Value one seller, a named mix or the best mix, and return a signed `Quote`."""
    async with _admit_valuation(call, data.task_id) as buyer_id:
        if data.estimate == "simulated":
            await confirm_requesting_key(call.services.directory)
            return await call.services.valuation_jobs.run_quote_job(buyer_id, data)
        return await call.services.valuations.create_quote(buyer_id, data)


@implement_route(api_routes.LIST_QUOTES)
async def list_quotes(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100, has_key_ring: HasKeyRing = False
) -> Page[SignedDocument]:
    """List the caller's sold quotes and those not yet purged, newest first."""
    page = await call.services.quotes.list_quotes(call.identity.party_id, cursor, limit)
    signer = call.services.signer
    quotes = await signer.renew_signatures(page.items, Quote, has_key_ring=has_key_ring)
    return Page(quotes, page.next_cursor)


@implement_route(api_routes.GET_QUOTE)
async def get_quote(
    call: ApiCall, quote_id: str, has_key_ring: HasKeyRing = False
) -> SignedDocument:
    """Return one of the caller's quotes."""
    signed = await call.services.quotes.get_quote(call.identity.party_id, quote_id)
    signer = call.services.signer
    return (await signer.renew_signatures([signed], Quote, has_key_ring=has_key_ring))[0]


@implement_route(api_routes.RANK_SELLERS)
async def rank_sellers(call: ApiCall, data: RankingRequest) -> Ranking:
    """Value each seller alone, in descending order of predicted gain."""
    async with _admit_valuation(call, data.task_id) as buyer_id:
        return await call.services.valuations.rank_sellers(buyer_id, data)


@implement_route(api_routes.CREATE_PRICE_CURVE)
async def create_price_curve(call: ApiCall, data: PriceCurveRequest) -> PriceCurve:
    """Return the best delivered score at each budget."""
    async with _admit_valuation(call, data.task_id) as buyer_id:
        return await call.services.valuations.create_price_curve(buyer_id, data)


@implement_route(api_routes.SUBMIT_VALUATION)
async def submit_valuation(
    call: ApiCall, data: ValuationJobRequest, is_exact_mix: bool = False
) -> ValuationJob:
    """Accept a quote or ranking request durably, and return a job to poll.

    With `is_exact_mix`, a simulated quote's requirements select no subset of its `seller_ids`.
    """
    jobs = call.services.valuation_jobs
    job = await jobs.submit_job(call.identity.party_id, data, is_exact_mix=is_exact_mix)
    return await _renew_job_quote(call, job)


@implement_route(api_routes.GET_VALUATION)
async def get_valuation(call: ApiCall, job_id: str) -> ValuationJob:
    """Return one of the caller's jobs, with its result once it has finished."""
    job = await call.services.valuation_jobs.get_job(call.identity.party_id, job_id)
    return await _renew_job_quote(call, job)


@implement_route(api_routes.CANCEL_VALUATION)
async def cancel_valuation(call: ApiCall, job_id: str) -> ValuationJob:
    """Cancel one of the caller's jobs. A job that has finished keeps its result."""
    job = await call.services.valuation_jobs.cancel_job(call.identity.party_id, job_id)
    return await _renew_job_quote(call, job)


async def _renew_job_quote(call: ApiCall, job: ValuationJob) -> ValuationJob:
    if job.quote is None:
        return job
    (quote,) = await call.services.signer.renew_signatures([job.quote], Quote)
    return replace(job, quote=quote)


@asynccontextmanager
async def admit_buyer_request(
    call: ApiCall, *, is_upload: bool = False, timeout_code: ErrorCode = ErrorCode.UNAVAILABLE
) -> AsyncIterator[str]:
    """Yield the buyer's ID, after admission control and under the request timeout."""
    services, buyer_id = call.services, call.identity.party_id
    max_pending_count = services.directory.get_quota(buyer_id).pending_valuation_count
    timeout_seconds = services.config.request_timeout_seconds
    try:
        with (
            services.workers.admit_request(buyer_id, max_pending_count, is_upload=is_upload),
            bind_requesting_key(call.key_hash),
        ):
            async with asyncio.timeout(timeout_seconds):
                yield buyer_id
    except TimeoutError:
        raise LatticeError(
            timeout_code,
            f"no result within request_timeout_seconds={timeout_seconds:g}; a retry continues a "
            "task's creation, and a valuation job has no deadline",
        ) from None


@asynccontextmanager
async def _admit_valuation(call: ApiCall, task_id: str) -> AsyncIterator[str]:
    """Let no result or final refusal leave the context before the key is confirmed."""
    directory = call.services.directory
    try:
        async with admit_buyer_request(call) as buyer_id:
            try:
                yield buyer_id
            except LatticeError as error:
                if error.code not in (ErrorCode.UNAVAILABLE, ErrorCode.RATE_LIMITED):
                    await confirm_requesting_key(directory)
                raise
            await confirm_requesting_key(directory)
    finally:
        _report_task_node(call, task_id)


def _report_task_node(call: ApiCall, task_id: str) -> None:
    if api_url := call.services.owners.get_api_url((call.identity.party_id, task_id)):
        call.response_headers[TASK_NODE_HEADER] = api_url


ENDPOINTS = [
    place_task,
    create_task,
    find_missing_chunks,
    upload_task_chunk,
    list_tasks,
    get_task,
    delete_task,
    create_quote,
    list_quotes,
    get_quote,
    rank_sellers,
    create_price_curve,
    submit_valuation,
    get_valuation,
    cancel_valuation,
]
