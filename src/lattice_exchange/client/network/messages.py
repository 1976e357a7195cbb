"""Encodes a call as an HTTP request, and decodes its response or failure."""

import math
import secrets
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from typing import Any, cast
from urllib.parse import urlencode

import msgspec
import numpy as np

from lattice_exchange.client.errors import (
    InputError,
    OutcomeUnknownError,
    build_error,
    classify_errors,
)
from lattice_exchange.models.export import decode_model
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import ErrorResponse, RequestBody
from lattice_exchange.protocol.api_quotes import TaskRequest, encode_task_request
from lattice_exchange.protocol.api_routes import ResponseT, Route
from lattice_exchange.protocol.chunks import ChunkReader, derive_task_id
from lattice_exchange.protocol.errors import (
    ErrorCode,
    LatticeError,
    get_http_status,
    suppress_error,
)
from lattice_exchange.protocol.later_releases import decode_open_json

Query = Mapping[str, str | float]

RETRYABLE_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)
# These refusals precede the ledger, so they say nothing about another attempt.
_INCONCLUSIVE_CODES = (
    *RETRYABLE_CODES,
    ErrorCode.UNAUTHENTICATED,
    ErrorCode.FORBIDDEN,
    ErrorCode.INVALID_SIGNATURE,
    ErrorCode.INTERNAL_ERROR,
    ErrorCode.BODY_TOO_LARGE,
    ErrorCode.LIMIT_EXCEEDED,
    ErrorCode.UNSUPPORTED_VERSION,
    # Release 0.2.0 ignores `request_id`, so there a retry conflicts with its own applied attempt.
    ErrorCode.VERSION_CONFLICT,
)
# A gateway without a route has these codes too, so they cannot settle a movement of funds.
_GATEWAY_CODES = (ErrorCode.NOT_FOUND, ErrorCode.INVALID_REQUEST)
_PROXY_CODES_BY_STATUS = {413: ErrorCode.BODY_TOO_LARGE, 429: ErrorCode.RATE_LIMITED}
# With these, as with a server error, a proxy may have forwarded the request.
_PROXY_TIMEOUT_STATUSES = (408, 499)
_MIN_STALL_TIMEOUT_SECONDS, _MAX_STALL_TIMEOUT_SECONDS = 3.0, 20.0
_FUND_MOVING_ROUTES = (
    api_routes.CREATE_PAYMENT,
    api_routes.RECORD_DEPOSIT,
    api_routes.RECORD_WITHDRAWAL,
)


@dataclass
class UploadProgress:
    """The loop times at which a request's first and latest body chunks were written."""

    started_at: float = math.inf
    advanced_at: float = -math.inf

    def record_chunk(self, now: float) -> None:
        """Record that a chunk was written."""
        self.started_at, self.advanced_at = min(self.started_at, now), now

    def is_advancing(self, now: float) -> bool:
        """Return whether the body is in transit. A slower link drains its buffers for longer."""
        timeout_seconds = max(self.advanced_at - self.started_at, _MIN_STALL_TIMEOUT_SECONDS)
        return now - self.advanced_at < min(timeout_seconds, _MAX_STALL_TIMEOUT_SECONDS)


@dataclass(frozen=True)
class Request:
    """An encoded call.

    Attributes:
        target: The percent-encoded path and query.
        task_id: The task whose node should serve the call.
        wait_seconds: How long the node may deliberately delay its response.
        request_id: Sent with each attempt, and reported by the call's error.
        trace_parent: Names the caller's current OpenTelemetry span, if it has one.
    """

    route: Route[Any]
    target: str
    content: bytes | None = None
    task_id: str | None = None
    wait_seconds: float = 0.0
    request_id: str = field(default="", compare=False)
    trace_parent: str = field(default="", compare=False)
    upload_progress: UploadProgress = field(default_factory=UploadProgress, compare=False)


@dataclass(frozen=True)
class Response:
    """A successful attempt. `task_node_url` is the value of `TASK_NODE_HEADER`, if it has one."""

    content: bytes
    task_node_url: str = ""


@dataclass(frozen=True)
class Failure:
    """An unsuccessful attempt.

    Attributes:
        is_ambiguous: The node may have acted on the request.
        is_silent: No HTTP response arrived.
        is_proxy_refusal: A server other than the exchange refused the request, as with HTTP 404.
        is_foreign: The response does not have one of the exchange's codes with that code's status.
        attempt_id: That of the `ErrorResponse`.
    """

    code: ErrorCode
    message: str
    is_ambiguous: bool = False
    is_silent: bool = False
    retry_after_seconds: float = 0.0
    is_certificate_error: bool = False
    is_proxy_refusal: bool = False
    is_foreign: bool = False
    seller_id: str | None = None
    payment_id: str | None = None
    task_node_url: str = ""
    attempt_id: str | None = None

    @property
    def is_seller_unconfirmed(self) -> bool:
        """Whether a working node refused because it is still in doubt about a seller."""
        return self.code is ErrorCode.SELLER_UNAVAILABLE and self.retry_after_seconds > 0


@contextmanager
def _refuse_invalid_unicode() -> Iterator[None]:
    try:
        yield
    except UnicodeEncodeError:
        raise InputError(ErrorCode.INVALID_REQUEST, "an argument is not valid Unicode") from None


@_refuse_invalid_unicode()
def predict_task_id(request: TaskRequest, read_chunk: ChunkReader | None = None) -> str:
    """Return the ID by which to choose the node for `request`, or raise `InputError`."""
    _require_finite_fields(request)
    return derive_task_id(request, read_chunk, _encode_array_value)


@_refuse_invalid_unicode()
def encode_request(
    route: Route[Any],
    body: RequestBody | None,
    query: Query,
    path_parameters: Mapping[str, str],
    task_id: str | None = None,
) -> Request:
    """Return the request for one call, or raise `InputError`. `task_id` defaults to the body's."""
    with classify_errors():
        path = route.format_path(**path_parameters)
    content, task_id = None, task_id or getattr(body, "task_id", None)
    if body is not None:
        _require_finite_fields(body)
        if isinstance(body, TaskRequest):
            content = encode_task_request(body, _encode_array_value)
            task_id = task_id or predict_task_id(body)
        else:
            encode = msgspec.msgpack.encode if route.is_upload else msgspec.json.encode
            content = encode(body, enc_hook=_encode_array_value)
    target = f"{path}?{urlencode(query)}" if query else path
    wait_seconds = query.get("wait_seconds")
    if not isinstance(wait_seconds, int | float):
        wait_seconds = 0.0
    request_id = secrets.token_hex(16)
    return Request(route, target, content, task_id, wait_seconds, request_id, _get_trace_parent())


def _get_trace_parent() -> str:
    """Only a program that has imported OpenTelemetry can have a span, so the SDK never does."""
    if (trace := sys.modules.get("opentelemetry.trace")) is None:
        return ""
    context = trace.get_current_span().get_span_context()
    if not context.is_valid:
        return ""
    return f"00-{context.trace_id:032x}-{context.span_id:016x}-{context.trace_flags:02x}"


def decode_response(route: Route[ResponseT], content: bytes) -> ResponseT:
    """Return the result in the body of a successful response."""
    if route.response_type is bytes:
        return cast(ResponseT, content)
    try:
        return decode_open_json(content, route.response_type)
    except msgspec.DecodeError as error:
        failure = Failure(ErrorCode.INTERNAL_ERROR, f"invalid response to {route.path}: {error}")
        raise build_final_error(route, failure, is_ambiguous=True) from None


def find_body_failure(api_url: str, route: Route[Any], content: bytes) -> Failure | None:
    """Describe a successful response that is truncated, or is a proxy's own page."""
    try:
        if route is api_routes.GET_MODEL:
            # The archive has a checksum for each array. A later format is saved as it is.
            with suppress_error(ErrorCode.UNSUPPORTED_VERSION):
                decode_model(content)
        elif route.response_type is not bytes:
            msgspec.json.decode(content, type=msgspec.Raw)
    except (LatticeError, msgspec.DecodeError):
        message = f"{api_url} answered {route.path} with {len(content)} bytes that are no result"
        return Failure(ErrorCode.UNAVAILABLE, message, is_ambiguous=True, is_foreign=True)
    return None


def decode_failure(api_url: str, status: int, content: bytes, retry_after: str) -> Failure:
    """Describe an error response, whose `Retry-After` header is `retry_after`."""
    is_ambiguous, is_proxy_refusal = status >= 500 or status in _PROXY_TIMEOUT_STATUSES, False
    error = None
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        error = decode_open_json(content, ErrorResponse)
    is_foreign = error is None or not _is_exchange_error(status, error.code)
    is_transient = is_ambiguous or status in _PROXY_CODES_BY_STATUS
    # Any other unknown code may be a refusal of a later release, so the caller gets it.
    if error is None or (is_foreign and (is_transient or isinstance(error.code, ErrorCode))):
        code = _PROXY_CODES_BY_STATUS.get(status, ErrorCode.UNAVAILABLE)
        hint = "; use the API's port, not the gateway's" if status == 426 else ""
        hint += "" if error is None else f" ({error.code}: {error.message})"
        error = ErrorResponse(code, f"{api_url} answered HTTP {status}{hint}")
        is_proxy_refusal = code is ErrorCode.UNAVAILABLE and not is_ambiguous
    return Failure(
        error.code,
        error.message,
        is_ambiguous=is_ambiguous,
        is_proxy_refusal=is_proxy_refusal,
        is_foreign=is_foreign,
        retry_after_seconds=float(retry_after) if retry_after.isdecimal() else 0.0,
        seller_id=error.seller_id,
        payment_id=error.payment_id,
        attempt_id=error.attempt_id,
    )


def _is_exchange_error(status: int, code: ErrorCode | str) -> bool:
    return isinstance(code, ErrorCode) and status == get_http_status(code)


def classify_failure(route: Route[Any], failure: Failure) -> Failure:
    """Leave a change in doubt after a foreign response, which may have replaced its success."""
    if not (failure.is_foreign and route.may_apply_on_failure):
        return failure
    if isinstance(failure.code, ErrorCode):
        return replace(failure, code=ErrorCode.UNAVAILABLE, is_ambiguous=True)
    message = f"{failure.code}: {failure.message}"
    return replace(failure, code=ErrorCode.UNAVAILABLE, message=message, is_ambiguous=True)


def build_final_error(route: Route[Any], failure: Failure, is_ambiguous: bool) -> LatticeError:
    """Return the error of a call that ends with `failure`. `is_ambiguous` covers all attempts."""
    is_inconclusive = failure.code in _INCONCLUSIVE_CODES or (
        route in _FUND_MOVING_ROUTES and failure.code in _GATEWAY_CODES
    )
    if is_ambiguous and route.may_apply_on_failure and is_inconclusive:
        advice = (
            "retry with the same idempotency_key"
            if route in _FUND_MOVING_ROUTES
            else "the change may have applied, so read its target before repeating it"
        )
        is_conflict = failure.code is ErrorCode.VERSION_CONFLICT
        cause = "one of several attempts got version_conflict" if is_conflict else failure.message
        return OutcomeUnknownError(ErrorCode.OUTCOME_UNKNOWN, f"{cause}; {advice}")
    return build_error(failure.code, failure.message, failure.seller_id, failure.payment_id)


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
