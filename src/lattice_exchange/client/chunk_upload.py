"""Uploads in chunks, each with its own retries. A repeated upload sends only the missing ones."""

import time
from collections.abc import Iterable
from concurrent import futures

from lattice_exchange.client.network.messages import Query, encode_request, predict_task_id
from lattice_exchange.client.network.transport import Transport
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Chunk, ChunkList, StoredChunk
from lattice_exchange.protocol.api_quotes import Task, TaskRequest
from lattice_exchange.protocol.chunks import hash_chunk, split_request
from lattice_exchange.protocol.errors import ErrorCode, suppress_error

# Concurrent chunks hide each one's round trips. On a slow link, even two would each fall below the
# exchange's minimum rate.
_MIN_WINDOW_SIZE, _MAX_WINDOW_SIZE = 1, 8
_SLOW_CHUNK_SECONDS = 5.0
_MAX_RESEND_COUNT = 2


def upload_chunks(
    transport: Transport,
    route: api_routes.Route[StoredChunk],
    chunks: Iterable[memoryview],
    query: Query | None = None,
    task_id: str | None = None,
) -> None:
    """Send `chunks` to `route`, a few at a time, preferably at the node of `task_id`."""
    start_times: dict[futures.Future[bytes], float] = {}
    window_size, remaining = _MIN_WINDOW_SIZE, iter(chunks)
    try:
        while True:
            while len(start_times) < window_size and (content := next(remaining, None)):
                request = encode_request(route, Chunk(bytes(content)), query or {}, {}, task_id)
                start_times[transport.submit_request(request)] = time.monotonic()
            if not start_times:
                return
            for future in futures.wait(start_times, return_when=futures.FIRST_COMPLETED).done:
                future.result()
                is_slow = time.monotonic() - start_times.pop(future) > _SLOW_CHUNK_SECONDS
                window_size = _MIN_WINDOW_SIZE if is_slow else _MAX_WINDOW_SIZE
    finally:
        for future in start_times:
            future.cancel()


def upload_task(transport: Transport, request: TaskRequest, query: Query) -> Task:
    """Send the chunks of `request` that the exchange lacks, and create the task."""
    chunked_request, chunks = split_request(request)
    task_id = predict_task_id(chunked_request, chunks.__getitem__)
    train = chunked_request.train
    transport.place_task(
        task_id, train.chunk_hashes[0] if train.chunk_hashes else hash_chunk(train.features)
    )

    def send_chunks(chunk_query: Query) -> None:
        route, hashes = api_routes.FIND_MISSING_CHUNKS, ChunkList(list(chunks))
        missing = transport.call_route(route, hashes, affinity_key=task_id)
        contents = (chunks[chunk_hash] for chunk_hash in missing.chunk_hashes)
        upload_chunks(transport, api_routes.UPLOAD_TASK_CHUNK, contents, chunk_query, task_id)

    def create_task() -> Task:
        route, task_query = api_routes.CREATE_TASK, {**query, "allow_pending": "true"}
        while True:
            with suppress_error(ErrorCode.TASK_PENDING):
                return transport.call_route(
                    route, chunked_request, query=task_query, affinity_key=task_id
                )

    if chunks:
        send_chunks({"write_behind": "true"})
        for _ in range(_MAX_RESEND_COUNT):
            with suppress_error(ErrorCode.NOT_FOUND):
                return create_task()
            # The node has changed or restarted before it stored a chunk, or a task that had the
            # chunk was deleted.
            send_chunks({})
    return create_task()
