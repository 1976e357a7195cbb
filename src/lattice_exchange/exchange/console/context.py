"""What a page handler gets: the signed-in party, its forms, and the API on its behalf."""

import hmac
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any, TypeVar, cast

import msgspec
from litestar import Request, Response
from litestar.datastructures import FormMultiDict
from litestar.response import Redirect

from lattice_exchange.exchange.console import sessions
from lattice_exchange.exchange.console.rendering import RESPONSE_HEADERS, render_template
from lattice_exchange.exchange.http.app import ENDPOINTS
from lattice_exchange.exchange.http.endpoints import ApiCall
from lattice_exchange.protocol.api_routes import Route
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ResponseT = TypeVar("ResponseT")
StructT = TypeVar("StructT", bound=msgspec.Struct)
AnyRequest = Request[Any, Any, Any]

CONSOLE_PATH = "/console"
# Browsers accept a cookie with this prefix only over TLS, and only for the host that set it.
SESSION_COOKIE_NAME = "__Host-lattice-session"
PAGE_SIZE = 25

_HANDLERS = {endpoint.route: endpoint.handler for endpoint in ENDPOINTS}


class PageContext:
    """One authenticated request. Pages get their data through `call_api`, under its access rules.

    Attributes:
        form: The submitted fields of a POST request, whose CSRF token was verified.
    """

    def __init__(self, request: AnyRequest, call: ApiCall, session_token: str) -> None:
        self.call = call
        self.session_token = session_token
        self.form = FormMultiDict()
        self._request = request

    async def read_form(self) -> None:
        """Set `form`, or raise `forbidden` unless a page of this session submitted it."""
        require_same_origin(self._request)
        form = await self._request.form()
        expected_token = sessions.derive_csrf_token(self.session_token)
        if not hmac.compare_digest(
            str(form.get("csrf_token", "")).encode(), expected_token.encode()
        ):
            raise LatticeError(ErrorCode.FORBIDDEN, "csrf_token is invalid; reload the page")
        self.form = form

    def require_access(self, route: Route[Any]) -> None:
        """Raise `forbidden` unless the signed-in role may call `route`."""
        if self.call.identity.role not in route.roles:
            raise LatticeError(
                ErrorCode.FORBIDDEN, f"this page requires the role {' or '.join(route.roles)}"
            )

    async def call_api(self, route: Route[ResponseT], **arguments: object) -> ResponseT:
        """Run the API's handler of `route` as the signed-in party."""
        self.require_access(route)
        try:
            return cast(ResponseT, await _HANDLERS[route](self.call, **arguments))
        except LatticeError as error:
            if error.code is ErrorCode.UNAVAILABLE and route.may_apply_on_failure:
                message = f"{error.message}; the form may have taken effect, so reload its page"
                raise LatticeError(ErrorCode.OUTCOME_UNKNOWN, message) from None
            raise

    def convert_form(self, struct_type: type[StructT], **overrides: object) -> StructT:
        """Build `struct_type` from the non-empty form fields of the same names, and `overrides`."""
        names = (name for name in struct_type.__struct_fields__ if self.form.get(name))
        fields: Mapping[str, object] = {name: self.form[name] for name in names} | overrides
        try:
            return msgspec.convert(fields, struct_type, strict=False)
        except msgspec.ValidationError as error:
            raise LatticeError(ErrorCode.INVALID_REQUEST, str(error)) from None

    def render_page(
        self, template_name: str, status_code: int = HTTPStatus.OK, **values: object
    ) -> Response[str]:
        """Return a page with the navigation of the signed-in role."""
        return render_template(
            template_name,
            status_code,
            identity=self.call.identity,
            csrf_token=sessions.derive_csrf_token(self.session_token),
            current_path=self._request.url.path,
            **values,
        )


def require_same_origin(request: AnyRequest) -> None:
    """Refuse a form that another site submitted. Browsers send `Origin` with every POST."""
    if request.headers.get("origin") != f"https://{request.headers.get('host')}":
        raise LatticeError(ErrorCode.FORBIDDEN, "the form was submitted from another origin")


def build_redirect(path: str = "") -> Redirect:
    """Return a redirect to `path` inside the console, which the browser follows with GET."""
    return Redirect(CONSOLE_PATH + path, status_code=303)


def build_download(content: bytes, file_name: str, media_type: str) -> Response[bytes]:
    """Return a response that the browser saves as `file_name`, which must be a constant."""
    headers = RESPONSE_HEADERS | {"Content-Disposition": f'attachment; filename="{file_name}"'}
    return Response(content, media_type=media_type, headers=headers)
