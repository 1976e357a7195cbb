"""What a page handler gets: the signed-in party, its forms, and the API on its behalf."""

import asyncio
import hmac
import secrets
from contextlib import suppress
from http import HTTPStatus
from typing import Any, TypeVar, cast
from urllib.parse import parse_qsl, urlencode

from litestar import Request, Response
from litestar.datastructures import FormMultiDict
from litestar.enums import RequestEncodingType
from litestar.response import Redirect
from litestar.types import ReceiveMessage
from multipart import MultipartError, MultipartSegment, PushMultipartParser

from lattice_exchange.exchange.console import sessions
from lattice_exchange.exchange.console.forms import StructT, convert_fields
from lattice_exchange.exchange.console.rendering import RESPONSE_HEADERS, render_template
from lattice_exchange.exchange.http import middleware
from lattice_exchange.exchange.http.app import ENDPOINTS
from lattice_exchange.exchange.http.endpoints import ApiCall
from lattice_exchange.exchange.http.requests import MAX_JSON_BODY_BYTES
from lattice_exchange.protocol.api_quotes import MAX_CANDIDATE_COUNT
from lattice_exchange.protocol.api_routes import Route
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, get_http_status

ResponseT = TypeVar("ResponseT")
AnyRequest = Request[Any, Any, Any]

CONSOLE_PATH = "/console"
# Browsers accept a cookie with this prefix only over TLS, and only for the host that set it.
SESSION_COOKIE_NAME = "__Host-lattice-session"
# A random value that changes once the browser has received the result of a form.
RESULT_COOKIE_NAME = "__Host-lattice-result"
_RESULT_TEMPLATE_NAMES = ("quote.html", "simulation.html")
PAGE_SIZE = 25
# The quote form has one field for each selected seller.
_MAX_FIELD_COUNT = MAX_CANDIDATE_COUNT + 100
# Other decoders, such as that of punycode, can take quadratic time.
_FORM_CHARSETS = ("utf-8", "us-ascii", "iso-8859-1")
_LEADING_FIELDS_TIMEOUT_SECONDS = 5.0
_MAX_LEADING_FIELD_COUNT = 100

_HANDLERS = {endpoint.route: endpoint.handler for endpoint in ENDPOINTS}


class PageContext:
    """One authenticated request. Pages get their data through `call_api`, under its access rules.

    Attributes:
        form: The submitted fields of a POST request, whose CSRF token was verified.
        upload_error: Why an upload was not read. Its `form` is unverified, and only for display.
    """

    def __init__(self, request: AnyRequest, call: ApiCall, session_token: str) -> None:
        self.call = call
        self.session_token = session_token
        self.form = FormMultiDict()
        self.upload_error: LatticeError | None = None
        self._request = request

    async def read_form(self, *, is_upload: bool) -> None:
        """Set `form`, or raise `forbidden` unless a page of this session submitted it."""
        max_bytes = self.call.services.config.max_task_bytes
        if is_upload and (self._request.content_length or 0) > max_bytes:
            require_same_origin(self._request)
            self.form = await _read_leading_fields(self._request)
            message = f"the body exceeds {max_bytes} bytes"
            self.upload_error = LatticeError(ErrorCode.BODY_TOO_LARGE, message)
        else:
            self.form = await read_verified_form(self._request, self.session_token)

    async def require_session(self) -> None:
        """Raise if the session or its key has ended since the request began."""
        services = self.call.services
        api_key = await sessions.get_api_key(services.store, self.session_token)
        await services.directory.authenticate_key(api_key)

    def use_query_as_form(self) -> None:
        """Read `form` from the query, for a GET request that changes nothing."""
        self.form = FormMultiDict(self._request.query_params.multi_items())

    def reserve_decoded_bytes(self, decoded_bytes: int) -> None:
        """Count the upload at `decoded_bytes` in the node's budget, or raise `RateLimitError`."""
        middleware.reserve_decoded_bytes(self._request.scope, decoded_bytes)

    async def call_api(self, route: Route[ResponseT], **arguments: object) -> ResponseT:
        """Run the API's handler of `route` as the signed-in party."""
        route.access.require_identity(self.call.identity)
        try:
            return cast(ResponseT, await _HANDLERS[route](self.call, **arguments))
        except LatticeError as error:
            if error.code is ErrorCode.UNAVAILABLE and route.may_apply_on_failure:
                message = f"{error.message}; the form may have taken effect, so reload its page"
                raise LatticeError(ErrorCode.OUTCOME_UNKNOWN, message) from None
            raise

    def convert_form(self, struct_type: type[StructT], **overrides: object) -> StructT:
        """Build `struct_type` from the non-empty form fields of the same names, and `overrides`."""
        return convert_fields(self.form, struct_type, **overrides)

    def render_page(
        self, template_name: str, status_code: int = HTTPStatus.OK, **values: object
    ) -> Response[str]:
        """Return a page with the navigation of the signed-in role."""
        response = render_template(
            template_name,
            status_code,
            identity=self.call.identity,
            csrf_token=sessions.derive_csrf_token(self.session_token),
            current_path=self._request.url.path,
            query=self._request.query_params,
            build_query=self.build_query,
            describe_party=self._describe_party,
            form=self.form,
            page_id=secrets.token_hex(16),
            is_settlement_paused=self.call.services.directory.settings.settlement_paused,
            **values,
        )
        if template_name in _RESULT_TEMPLATE_NAMES or self._request.method == "POST":
            response.set_cookie(
                RESULT_COOKIE_NAME,
                secrets.token_hex(16),
                secure=True,
                httponly=True,
                samesite="lax",
            )
        return response

    def get_submission_id(self) -> str:
        """Return an ID that a double click repeats, but not a form that Back has restored."""
        page_id = self.form.get("page_id") or secrets.token_hex(16)
        return f"{page_id}/{self._request.cookies.get(RESULT_COOKIE_NAME, '')}"

    def render_form(
        self, template_name: str, error: LatticeError | None, **values: object
    ) -> Response[str]:
        """Return a page with a form. After an `error`, it shows the submitted values again."""
        status_code = HTTPStatus.OK if error is None else get_http_status(error.code)
        return self.render_page(template_name, status_code, error=error, **values)

    def build_query(self, **changes: str | None) -> str:
        """Return this request's query string with `changes`. None removes a parameter."""
        parameters = {**self._request.query_params, **changes}
        return "?" + urlencode({name: value for name, value in parameters.items() if value})

    def _describe_party(self, party_id: str) -> str:
        party = self.call.services.directory.get_party(party_id)
        if party is None or party.display_name == party_id:
            return party_id
        return f"{party.display_name} ({party_id})"


async def read_verified_form(request: AnyRequest, session_token: str) -> FormMultiDict:
    """Return the fields, or raise `forbidden` unless a page of the session submitted them."""
    require_same_origin(request)
    form = await read_form_fields(request)
    expected_token = sessions.derive_csrf_token(session_token)
    if not hmac.compare_digest(str(form.get("csrf_token", "")).encode(), expected_token.encode()):
        raise LatticeError(ErrorCode.FORBIDDEN, "csrf_token is invalid; reload the page")
    return form


async def read_form_fields(request: AnyRequest) -> FormMultiDict:
    """Return the fields of a form whose text, without its files, fits `MAX_JSON_BODY_BYTES`."""
    if request.content_type[0] == RequestEncodingType.MULTI_PART:
        return await _read_multipart_fields(request)
    # Litestar would parse any number of fields, and keep the last 1,024 forms in memory.
    body = bytearray()
    async for chunk in request.stream():
        body += chunk
        _require_form_size(len(body))
    try:
        return FormMultiDict(
            parse_qsl(
                body.decode(errors="replace"),
                keep_blank_values=True,
                max_num_fields=_MAX_FIELD_COUNT,
            )
        )
    except ValueError:
        message = f"the form has over {_MAX_FIELD_COUNT:,} fields"
        raise LatticeError(ErrorCode.LIMIT_EXCEEDED, message) from None


async def _read_multipart_fields(request: AnyRequest) -> FormMultiDict:
    """Check each chunk first, because Litestar decodes text of any size in any `charset`."""
    receive, text_byte_count, is_text = request.receive, 0, False

    async def receive_checked_chunk() -> ReceiveMessage:
        nonlocal text_byte_count, is_text
        message = await receive()
        if message["type"] == "http.request" and (chunk := message.get("body")):
            for part in parser.parse(chunk):
                if isinstance(part, MultipartSegment):
                    is_text = not part.filename
                    if is_text and (part.charset or "utf-8").lower() not in _FORM_CHARSETS:
                        raise UnicodeError(part.charset)
                elif part and is_text:
                    text_byte_count += len(part)
                    _require_form_size(text_byte_count)
        return message

    request.receive = receive_checked_chunk
    try:
        boundary = request.content_type[1].get("boundary", "")
        part_limit = request.app.multipart_form_part_limit
        parser = PushMultipartParser(boundary, max_segment_count=part_limit)
        return await request.form()
    except UnicodeError:
        raise LatticeError(ErrorCode.INVALID_REQUEST, "a form's text must be UTF-8") from None
    except MultipartError as error:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"invalid multipart form: {error}") from None
    finally:
        request.receive = receive


async def _read_leading_fields(request: AnyRequest) -> FormMultiDict:
    """Return the text fields that precede a multipart form's first file, and read no further."""
    values: dict[str, bytearray] = {}
    with suppress(TimeoutError, MultipartError):
        boundary, byte_count = request.content_type[1].get("boundary", ""), 0
        parser = PushMultipartParser(boundary, max_segment_count=_MAX_LEADING_FIELD_COUNT)
        async with asyncio.timeout(_LEADING_FIELDS_TIMEOUT_SECONDS):
            while byte_count < MAX_JSON_BODY_BYTES:
                message = await request.receive()
                if message["type"] != "http.request" or not (chunk := message.get("body")):
                    break
                byte_count += len(chunk)
                for part in parser.parse(chunk):
                    if isinstance(part, MultipartSegment):
                        value = values[part.name or ""] = bytearray()
                        if part.filename is not None:
                            byte_count = MAX_JSON_BODY_BYTES
                            break
                    elif part:
                        value += part
    return FormMultiDict({name: value.decode(errors="replace") for name, value in values.items()})


def _require_form_size(byte_count: int) -> None:
    if byte_count > MAX_JSON_BODY_BYTES:
        message = f"the text of the form exceeds {MAX_JSON_BODY_BYTES:,} bytes"
        raise LatticeError(ErrorCode.BODY_TOO_LARGE, message)


def require_same_origin(request: AnyRequest) -> None:
    """Refuse a form that another site submitted. Browsers send `Origin` with every POST."""
    if request.headers.get("origin") != f"https://{request.headers.get('host')}":
        raise LatticeError(ErrorCode.FORBIDDEN, "the form was submitted from another origin")


def build_redirect(path: str = "") -> Redirect:
    """Return a redirect to `path` inside the console, which the browser follows with GET."""
    return Redirect(CONSOLE_PATH + path, status_code=303)


def build_download(content: bytes, file_name: str, media_type: str) -> Response[bytes]:
    """Return a response that the browser saves as `file_name`, which must be a constant."""
    return Response(content, media_type=media_type, headers=build_download_headers(file_name))


def build_download_headers(file_name: str) -> dict[str, str]:
    """Return the headers of `build_download`, for a streamed response."""
    return RESPONSE_HEADERS | {"Content-Disposition": f'attachment; filename="{file_name}"'}
