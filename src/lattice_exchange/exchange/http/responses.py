"""Turns every exception into an `ErrorResponse` with a stable code."""

import math
from http import HTTPStatus
from typing import Any

import msgspec
import structlog
from litestar import Request, Response
from litestar.exceptions import HTTPException
from litestar.types import Send

from lattice_exchange.exchange.errors import RateLimitError, UnconfirmedSellerError
from lattice_exchange.protocol.api import ATTEMPT_HEADER, ErrorResponse
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, get_http_status
from lattice_exchange.tracing.spans import get_request_id, set_request_attributes

# Litestar reports a client that hangs up during its request as a server error, with this text.
_DISCONNECTED_DETAIL = "client disconnected prematurely"
_MAX_ATTEMPT_ID_LENGTH = 64

_logger = structlog.get_logger()


def build_error_response(
    request: Request[Any, Any, Any], exception: Exception
) -> Response[ErrorResponse]:
    """Return the response for `exception`. Only a `LatticeError` reaches the client verbatim."""
    error = _convert_exception(request, exception)
    if error.code is ErrorCode.UNAVAILABLE and _may_have_written(request):
        error = LatticeError(ErrorCode.OUTCOME_UNKNOWN, error.message)
    attempt_id = None
    if request.scope.get("method") != "GET":
        attempt_id = request.headers.get(ATTEMPT_HEADER, "")[:_MAX_ATTEMPT_ID_LENGTH]
    return Response(
        describe_error(error, attempt_id),
        status_code=get_http_status(error.code),
        headers=build_error_headers(error),
    )


def describe_error(error: LatticeError, attempt_id: str | None = None) -> ErrorResponse:
    """Return the body with which the current request fails, and note its code in the trace."""
    set_request_attributes(error=str(error.code))
    return ErrorResponse(
        error.code, error.message, error.seller_id, error.payment_id, attempt_id, get_request_id()
    )


async def send_error_response(error: LatticeError, send: Send) -> None:
    """Answer with `error` from middleware that runs outside the Litestar application."""
    body = msgspec.json.encode(describe_error(error))
    headers = {"Content-Type": "application/json", "Content-Length": str(len(body))}
    headers |= build_error_headers(error)
    await send(
        {
            "type": "http.response.start",
            "status": get_http_status(error.code).value,
            "headers": [(name.lower().encode(), value.encode()) for name, value in headers.items()],
        }
    )
    await send({"type": "http.response.body", "body": body, "more_body": False})


def build_error_headers(error: LatticeError) -> dict[str, str]:
    """Return the headers that the HTTP status of `error` requires."""
    status = get_http_status(error.code)
    headers = {}
    is_transient = status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)
    if is_transient or isinstance(error, UnconfirmedSellerError):
        delay_seconds = error.retry_after_seconds if isinstance(error, RateLimitError) else 1
        headers["Retry-After"] = str(max(1, math.ceil(delay_seconds)))
    if status is HTTPStatus.UNAUTHORIZED:
        headers["WWW-Authenticate"] = "Bearer"
    return headers


def convert_handler_error(exception: Exception, path: str) -> LatticeError:
    """Return what the client may see of `exception`, and log it if that is not all."""
    if isinstance(exception, LatticeError):
        return exception
    _logger.error("request_failed", path=path, exc_info=exception)
    if isinstance(exception, OSError):  # Such as a full disk. Another node can serve the request.
        return LatticeError(ErrorCode.UNAVAILABLE, "this node has an I/O error; see its log")
    return LatticeError(ErrorCode.INTERNAL_ERROR, "see the log of the exchange node")


def _may_have_written(request: Request[Any, Any, Any]) -> bool:
    """Return whether a payment or operator action reached its handler, which may fail midway."""
    if "user" not in request.scope or request.method == "GET":
        return False
    route = request.route_handler.opt.get("route")
    return route is not None and route.may_apply_on_failure


def _convert_exception(request: Request[Any, Any, Any], exception: Exception) -> LatticeError:
    if isinstance(exception, HTTPException) and exception.detail == _DISCONNECTED_DETAIL:
        return LatticeError(ErrorCode.INVALID_REQUEST, exception.detail)
    if not isinstance(exception, HTTPException) or exception.status_code >= 500:
        return convert_handler_error(exception, request.scope["path"])
    if exception.status_code == HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
        max_bytes = request.route_handler.resolve_request_max_body_size()
        return LatticeError(ErrorCode.BODY_TOO_LARGE, f"the body exceeds {max_bytes} bytes")
    if exception.status_code in (HTTPStatus.NOT_FOUND, HTTPStatus.METHOD_NOT_ALLOWED):
        return LatticeError(ErrorCode.NOT_FOUND, "no route has this method and path")
    problems = exception.extra if isinstance(exception.extra, list) else []
    causes = "; ".join(f"{problem.get('key')}: {problem['message']}" for problem in problems)
    return LatticeError(ErrorCode.INVALID_REQUEST, causes or exception.detail)
