"""HTTPS requests with failover between exchange nodes.

Tasks are identified by content, payments and transfers carry an idempotency key, and a duplicate
quote commits nobody to anything, so each of them is safe to repeat at another node.
"""

import itertools
import math
import random
import re
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar, cast

import httpx
import msgspec
import numpy as np

from lattice_exchange.client.connections import ConnectionPool
from lattice_exchange.client.errors import (
    InputError,
    OutcomeUnknownError,
    build_error,
    classify_errors,
)
from lattice_exchange.client.routing import NodeRouter
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import MESSAGEPACK_MEDIA_TYPE, ErrorResponse, Page, RequestBody
from lattice_exchange.protocol.api_quotes import TaskRequest, derive_task_id
from lattice_exchange.protocol.api_routes import Route
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

ResponseT = TypeVar("ResponseT")
ItemT = TypeVar("ItemT")

INITIAL_BACKOFF_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 2.0
PAGE_SIZE = 500

_FUND_MOVING_ROUTES = (
    api_routes.CREATE_PAYMENT,
    api_routes.RECORD_DEPOSIT,
    api_routes.RECORD_WITHDRAWAL,
)
_RETRYABLE_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)
# These refusals precede the ledger, so they say nothing about an earlier attempt.
_INCONCLUSIVE_CODES = (
    *_RETRYABLE_CODES,
    ErrorCode.UNAUTHENTICATED,
    ErrorCode.FORBIDDEN,
    ErrorCode.INTERNAL_ERROR,
)


@dataclass(frozen=True)
class _Request:
    route: Route[Any]
    path: str
    query: Mapping[str, str | float]
    content: bytes | None
    affinity_key: str


@dataclass(frozen=True)
class _Failure:
    """An unsuccessful attempt. `is_ambiguous` means that the node may have acted on it."""

    code: ErrorCode
    message: str
    is_ambiguous: bool = False
    retry_after_seconds: float = 0.0
    is_certificate_error: bool = False


class Transport:
    """Thread-safe calls with routing, failover and retries."""

    def __init__(
        self,
        api_urls: str | Sequence[str],
        *,
        api_key: str,
        ca_file: str | Path | None,
        timeout_seconds: float,
        retry_seconds: float,
        http_transport: httpx.BaseTransport | None = None,
    ) -> None:
        self._router = NodeRouter(_parse_api_urls(api_urls))
        self._default_affinity_key = uuid.uuid4().hex
        self._retry_seconds = retry_seconds
        self._connections = ConnectionPool(
            api_key=api_key,
            ca_file=ca_file,
            timeout_seconds=timeout_seconds,
            http_transport=http_transport,
        )

    def close(self) -> None:
        """Close the pooled connections."""
        self._connections.close()

    def call_route(
        self,
        route: Route[ResponseT],
        body: RequestBody | None = None,
        *,
        query: Mapping[str, str | float] | None = None,
        **path_parameters: str,
    ) -> ResponseT:
        """Send one request, with retries, and return its decoded response."""
        with classify_errors():
            path = route.format_path(**path_parameters)
        if body is not None:
            _require_finite_fields(body)
        encode = msgspec.msgpack.encode if route.is_upload else msgspec.json.encode
        content = None if body is None else encode(body, enc_hook=_encode_array_value)
        if content is not None and isinstance(body, TaskRequest):
            affinity_key = derive_task_id(content)
        else:
            affinity_key = getattr(body, "task_id", self._default_affinity_key)
        response = self._send_with_retries(
            _Request(route, path, query or {}, content, affinity_key)
        )
        if route.response_type is bytes:
            return cast(ResponseT, response)
        try:
            return decode_record(response, route.response_type, msgspec.json.decode)
        except msgspec.DecodeError as error:
            failure = _Failure(ErrorCode.INTERNAL_ERROR, f"invalid response to {path}: {error}")
            raise _build_final_error(route, failure, is_ambiguous=True) from None

    def iterate_items(self, route: Route[Page[ItemT]], **path_parameters: str) -> Iterator[ItemT]:
        """Yield the items of a paged route, requesting each page when it is reached."""
        query: dict[str, str | float] = {"limit": PAGE_SIZE}
        while True:
            page = self.call_route(route, None, query=query, **path_parameters)
            yield from page.items
            if page.next_cursor is None:
                return
            query["cursor"] = page.next_cursor

    def _send_with_retries(self, request: _Request) -> bytes:
        """Try each node in turn, then repeat with backoff for `retry_seconds`."""
        api_urls = self._router.order_nodes(request.affinity_key)
        delays = _iterate_backoff_delays()
        deadline = None
        is_ambiguous = False
        is_untrusted = True
        for attempt_count, api_url in enumerate(itertools.cycle(api_urls), start=1):
            with self._router.track_request(api_url):
                result = self._send_once(api_url, request, attempt_count < len(api_urls))
            if isinstance(result, bytes):
                return result
            is_ambiguous |= result.is_ambiguous
            is_untrusted &= result.is_certificate_error
            if result.code not in _RETRYABLE_CODES:
                break
            if result.code is not ErrorCode.RATE_LIMITED:
                self._router.record_failure(api_url)
            deadline = deadline or time.monotonic() + self._retry_seconds
            if attempt_count % len(api_urls) == 0:
                delay_seconds = result.retry_after_seconds + next(delays)
                if is_untrusted or time.monotonic() + delay_seconds > deadline:
                    break
                time.sleep(delay_seconds)
        raise _build_final_error(request.route, cast(_Failure, result), is_ambiguous)

    def _send_once(
        self, api_url: str, request: _Request, has_untried_node: bool
    ) -> bytes | _Failure:
        media_type = MESSAGEPACK_MEDIA_TYPE if request.route.is_upload else "application/json"
        http_request = self._connections.build_request(
            request.route.method,
            api_url + request.path,
            params=request.query,
            content=request.content,
            headers={"Content-Type": media_type} if request.content else None,
        )
        try:
            if not has_untried_node:
                response = self._connections.send_request(http_request)
            elif request.route.is_upload:  # It can delay its own probes, and is slow to repeat.
                self._connections.probe_node(api_url)
                response = self._connections.send_request(http_request)
            else:
                response = self._connections.send_monitored_request(api_url, http_request)
        except httpx.TransportError as error:
            return _describe_transport_error(api_url, error)
        return response.content if response.is_success else _parse_failure(api_url, response)


def _iterate_backoff_delays() -> Iterator[float]:
    """Yield exponentially growing delays in seconds, with jitter."""
    delay_seconds = INITIAL_BACKOFF_SECONDS
    while True:
        yield random.uniform(delay_seconds / 2, delay_seconds)
        delay_seconds = min(2 * delay_seconds, MAX_BACKOFF_SECONDS)


def _describe_transport_error(api_url: str, error: httpx.TransportError) -> _Failure:
    if "CERTIFICATE_VERIFY_FAILED" in str(error):
        message = f"cannot verify {api_url}; ca_file must be the market's root certificate: {error}"
        return _Failure(ErrorCode.UNAVAILABLE, message, is_certificate_error=True)
    was_sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
    message = f"no response from {api_url}: {type(error).__name__}: {error}"
    return _Failure(ErrorCode.UNAVAILABLE, message, is_ambiguous=was_sent)


def _parse_failure(api_url: str, response: httpx.Response) -> _Failure:
    try:
        error = msgspec.json.decode(response.content, type=ErrorResponse)
    except msgspec.DecodeError:  # A proxy answered instead of the exchange.
        code = ErrorCode.UNAVAILABLE if response.is_server_error else ErrorCode.INVALID_REQUEST
        error = ErrorResponse(code, f"{api_url} answered HTTP {response.status_code}")
    retry_after = response.headers.get("Retry-After", "")
    return _Failure(
        error.code,
        error.message,
        is_ambiguous=response.is_server_error,
        retry_after_seconds=float(retry_after) if retry_after.isdecimal() else 0.0,
    )


def _build_final_error(route: Route[Any], failure: _Failure, is_ambiguous: bool) -> LatticeError:
    if is_ambiguous and route in _FUND_MOVING_ROUTES and failure.code in _INCONCLUSIVE_CODES:
        return OutcomeUnknownError(
            ErrorCode.OUTCOME_UNKNOWN, f"{failure.message}; retry with the same idempotency_key"
        )
    return build_error(failure.code, failure.message)


def _parse_api_urls(api_urls: str | Sequence[str]) -> list[str]:
    texts = re.findall(r"[^\s,]+", api_urls) if isinstance(api_urls, str) else api_urls or ()
    urls = [str(text).rstrip("/") for text in texts]
    try:
        is_valid = all(url.scheme == "https" and url.host for url in map(httpx.URL, urls))
    except httpx.InvalidURL:
        is_valid = False
    if not (urls and is_valid):
        raise InputError(
            ErrorCode.INVALID_REQUEST, f"api_urls must be one or more https URLs, got {urls}"
        )
    return urls


def _require_finite_fields(body: RequestBody) -> None:
    """Refuse NaN and infinity. JSON encodes them as null, which would mean "not set"."""
    for name, value in msgspec.structs.asdict(body).items():
        if isinstance(value, RequestBody):
            _require_finite_fields(value)
        elif isinstance(value, float | np.floating) and not math.isfinite(value):
            raise InputError(ErrorCode.INVALID_REQUEST, f"{name} must be finite, got {value}")


def _encode_array_value(value: object) -> object:
    """Convert the NumPy scalars and arrays that callers pass for numbers and lists."""
    if not hasattr(value, "tolist"):
        raise InputError(
            ErrorCode.INVALID_REQUEST, f"cannot send a value of type {type(value).__name__}"
        )
    return value.tolist()
