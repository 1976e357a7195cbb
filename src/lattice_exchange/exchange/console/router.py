"""The console's routes: sign-in, error pages, and the pages of each role."""

import hmac
from contextlib import suppress
from http import HTTPStatus
from importlib import resources
from typing import Any

from litestar import Response, Router, get, post
from litestar.di import Provide
from litestar.exceptions import HTTPException
from litestar.response import Redirect

from lattice_exchange.exchange.console import (
    access_pages,
    account_pages,
    buyer_pages,
    deletion_pages,
    ledger_pages,
    operator_pages,
    sessions,
    simulation_pages,
)
from lattice_exchange.exchange.console.context import (
    CONSOLE_PATH,
    RESULT_COOKIE_NAME,
    SESSION_COOKIE_NAME,
    AnyRequest,
    PageContext,
    build_redirect,
    read_form_fields,
    read_verified_form,
    require_same_origin,
)
from lattice_exchange.exchange.console.rendering import render_template
from lattice_exchange.exchange.http.endpoints import ApiCall, Cursor
from lattice_exchange.exchange.http.responses import build_error_response
from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.parties.approvals import OPERATOR_IDENTITY
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import StoreError

_MAX_PUBLIC_FORM_BYTES = 4_096
_STYLESHEET = (resources.files(__package__) / "templates" / "console.css").read_bytes()


def build_console_router(max_task_bytes: int) -> Router:
    """Return the routes under `/console`."""
    return Router(
        CONSOLE_PATH,
        route_handlers=[
            get_stylesheet,
            show_sign_in,
            sign_in,
            sign_out,
            show_overview,
            buyer_pages.build_upload_router(max_task_bytes),
            *buyer_pages.HANDLERS,
            *deletion_pages.HANDLERS,
            *simulation_pages.HANDLERS,
            *access_pages.HANDLERS,
            *account_pages.HANDLERS,
            *operator_pages.HANDLERS,
            *ledger_pages.HANDLERS,
        ],
        dependencies={"page": Provide(open_page)},
        include_in_schema=False,
    )


async def open_page(request: AnyRequest, call: ApiCall) -> PageContext:
    """Check the session against the page's `access`, and only then read a submitted form."""
    token = request.cookies.get(SESSION_COOKIE_NAME, "")
    api_key = await sessions.get_api_key(call.services.store, token)
    identity = await call.services.directory.authenticate_key(api_key)
    page = request.state.page = PageContext(
        request, ApiCall(call.services, identity, api_key=api_key), token
    )
    request.scope["user"] = identity
    request.route_handler.opt["access"].require_identity(identity)
    if request.method == "POST":
        route = request.route_handler.opt.get("route")
        await page.read_form(is_upload=bool(route and route.is_upload))
        await call.services.directory.authenticate_key(api_key)  # The form may have arrived late.
    return page


def handle_error(request: AnyRequest, exception: Exception) -> Response[Any]:
    """Return the API's error: as a page for a console address, and otherwise as JSON."""
    response = build_error_response(request, exception)
    if not f"{request.scope['path']}/".startswith(f"{CONSOLE_PATH}/"):
        return response
    error = LatticeError(response.content.code, response.content.message)
    if error.code is ErrorCode.UNAUTHENTICATED:
        return build_redirect("/sign-in")
    if error.code is ErrorCode.NOT_FOUND and isinstance(exception, HTTPException):
        error = LatticeError(error.code, "the console has no page at this address")
    status_code = response.status_code or HTTPStatus.INTERNAL_SERVER_ERROR
    page: PageContext | None = request.state.get("page")
    if page is not None:
        return page.render_page("error.html", status_code, error=error)
    token = request.cookies.get(SESSION_COOKIE_NAME)
    csrf_token = token and sessions.derive_csrf_token(token)
    return render_template("error.html", status_code, error=error, csrf_token=csrf_token)


@get("/console.css", media_type="text/css", response_headers={"Cache-Control": "max-age=300"})
async def get_stylesheet() -> bytes:
    """Return the only asset."""
    return _STYLESHEET


@get("/sign-in")
async def show_sign_in() -> Response[str]:
    """Ask for an API key."""
    return render_template("sign_in.html", error=None)


@post("/sign-in", request_max_body_size=_MAX_PUBLIC_FORM_BYTES)
async def sign_in(request: AnyRequest, call: ApiCall) -> Response[Any]:
    """Start a session for the submitted API key."""
    require_same_origin(request)
    api_key = str((await read_form_fields(request)).get("api_key", "")).strip()
    try:
        await call.services.directory.authenticate_key(api_key)
    except LatticeError as error:
        return render_template("sign_in.html", HTTPStatus.FORBIDDEN, error=error)
    token = await sessions.create_session(call.services.store, api_key)
    return _redirect_with_cookie("", token, sessions.SESSION_LIFETIME_SECONDS)


@post("/sign-out", request_max_body_size=_MAX_PUBLIC_FORM_BYTES)
async def sign_out(request: AnyRequest, call: ApiCall) -> Redirect:
    """End the session. Its party is not authenticated, because it may be suspended."""
    token = request.cookies.get(SESSION_COOKIE_NAME, "")
    if token:
        await read_verified_form(request, token)
        await sessions.delete_session(call.services.store, token)
    else:
        require_same_origin(request)
    response = _redirect_with_cookie("/sign-in", "", 0)
    response.set_cookie(RESULT_COOKIE_NAME, "", 0, secure=True, httponly=True, samesite="lax")
    return response


@get("/", access=api_routes.ANY_KEY)
async def show_overview(
    request: AnyRequest,
    call: ApiCall,
    cursor: Cursor = None,
    quote_cursor: Cursor = None,
    payment_cursor: Cursor = None,
) -> Response[str]:
    """Show the first page of the signed-in role. A key that cannot read sees its own rights."""
    try:
        page = await open_page(request, call)
        return await _render_overview(page, cursor, quote_cursor, payment_cursor)
    except StoreError as error:
        with suppress(LatticeError):
            return await _render_outage(request, call, error)
        raise


async def _render_outage(request: AnyRequest, call: ApiCall, error: StoreError) -> Response[str]:
    """Show the replicas for the configured operator key. Any other may have been revoked."""
    services, token = call.services, request.cookies.get(SESSION_COOKIE_NAME, "")
    api_key = await sessions.get_api_key(services.store, token, allow_stale=True)
    if not hmac.compare_digest(hash_secret(api_key), services.config.operator_key_hash):
        raise error
    page = PageContext(request, ApiCall(services, OPERATOR_IDENTITY), token)
    status = await services.store.get_status()
    return page.render_form("operator/outage.html", error, replicas=status.replicas)


async def _render_overview(
    page: PageContext, cursor: str | None, quote_cursor: str | None, payment_cursor: str | None
) -> Response[str]:
    if not page.call.identity.has_scope("read"):
        return await access_pages.render_keys(page)
    match page.call.identity.role:
        case "buyer":
            return await buyer_pages.render_overview(page, cursor, quote_cursor, payment_cursor)
        case "seller":
            return await account_pages.render_seller_overview(page, cursor)
        case "operator":
            return await operator_pages.render_overview(page)


def _redirect_with_cookie(path: str, token: str, max_age_seconds: int) -> Redirect:
    response = build_redirect(path)
    response.set_cookie(
        SESSION_COOKIE_NAME, token, max_age_seconds, secure=True, httponly=True, samesite="lax"
    )
    return response
