"""The pages of named API keys and of approvals."""

import secrets
from typing import Annotated, Any

import msgspec
from litestar import Response, get, post
from litestar.datastructures import FormMultiDict
from litestar.response import Redirect

from lattice_exchange.exchange.console.context import PAGE_SIZE, PageContext, build_redirect
from lattice_exchange.exchange.console.forms import parse_amount_cents
from lattice_exchange.exchange.console.operator_pages import DirectoryForm, ignore_repetition
from lattice_exchange.exchange.http.endpoints import Cursor
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_access import SCOPES_BY_ROLE, ApiKeyRequest, CreatedApiKey
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error

_KEY_PAGE_SIZE = 100


class _KeyForm(msgspec.Struct):
    """`request_id` is random for each page, so that a repeated form shows the same secret."""

    request_id: Annotated[str, msgspec.Meta(min_length=1, max_length=128)]
    opened_at: float
    expires_in_days: Annotated[int, msgspec.Meta(ge=1, le=3_650)] | None = None


async def render_keys(
    page: PageContext,
    cursor: str | None = None,
    created: CreatedApiKey | None = None,
    error: LatticeError | None = None,
) -> Response[str]:
    """Show the signed-in key, and whatever it may see or do of the other keys."""
    identity, keys = page.call.identity, None
    if identity.has_scope(*api_routes.LIST_API_KEYS.access.scopes):
        keys = await page.call_api(api_routes.LIST_API_KEYS, cursor=cursor, limit=_KEY_PAGE_SIZE)
    return page.render_form(
        "api_keys.html",
        error,
        keys=keys,
        created=created,
        scopes=identity.scopes or SCOPES_BY_ROLE[identity.role],
        request_id=secrets.token_hex(16),
        opened_at=page.call.services.clock(),
    )


@get("/keys", access=api_routes.ANY_KEY)
async def show_keys(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show the named keys."""
    return await render_keys(page, cursor)


@post("/keys", access=api_routes.ANY_MANAGE_KEYS)
async def create_key(page: PageContext) -> Response[str]:
    """Create a key, and show its secret once."""
    try:
        form = page.convert_form(_KeyForm)
        if not (scopes := page.form.getall("scopes", [])):
            raise LatticeError(ErrorCode.INVALID_REQUEST, "select at least one scope")
        request = page.convert_form(
            ApiKeyRequest,
            scopes=scopes,
            expires_at=form.expires_in_days and form.opened_at + 86_400 * form.expires_in_days,
            monthly_limit_cents=parse_amount_cents(
                "Monthly limit", str(page.form.get("limit", ""))
            ),
        )
        created = await page.call_api(
            api_routes.CREATE_API_KEY, data=request, request_id=form.request_id
        )
    except LatticeError as error:
        return await render_keys(page, error=error)
    page.form = FormMultiDict()
    return await render_keys(page, created=created)


@post("/keys/{name:str}/revoke", access=api_routes.ANY_MANAGE_KEYS)
async def revoke_key(page: PageContext, name: str) -> Redirect:
    """Revoke a key."""
    await page.call_api(api_routes.REVOKE_API_KEY, name=name)
    return build_redirect(f"/keys{page.build_query()}")


@get("/approvals", access=api_routes.LIST_APPROVALS.access)
async def show_approvals(page: PageContext, cursor: Cursor = None) -> Response[str]:
    """Show the threshold, and the requests that have needed a second key."""
    return await _render_approvals(page, cursor)


@post("/approvals/{approval_id:str}", access=api_routes.OPERATOR_APPROVE)
async def decide_request(page: PageContext, approval_id: str) -> Response[Any]:
    """Approve or reject a request."""
    is_approved = page.form.get("decision") == "approve"
    route = api_routes.APPROVE_REQUEST if is_approved else api_routes.REJECT_REQUEST
    try:
        await page.call_api(route, approval_id=approval_id)
    except LatticeError as error:
        return await _render_approvals(page, error=error)
    return build_redirect(f"/approvals{page.build_query()}")


@post("/approval-threshold", access=api_routes.OPERATOR_ADMINISTER)
async def update_threshold(page: PageContext) -> Response[Any]:
    """Set or lower the threshold, or request a higher one."""
    try:
        threshold_cents = parse_amount_cents("Threshold", str(page.form.get("threshold", "")))
        if threshold_cents is None:
            raise LatticeError(ErrorCode.INVALID_REQUEST, "enter a threshold")

        async def is_applied() -> bool:
            settings = page.call.services.directory.settings
            return settings.approval_threshold_cents == threshold_cents

        async with ignore_repetition(is_applied):
            with suppress_error(ErrorCode.APPROVAL_REQUIRED):  # The next page lists the request.
                await page.call_api(
                    api_routes.UPDATE_SETTINGS,
                    data=SettingsUpdate(approval_threshold_cents=threshold_cents),
                    directory_version=page.convert_form(DirectoryForm).directory_version,
                )
    except LatticeError as error:
        return await _render_approvals(page, error=error)
    return build_redirect("/approvals")


async def _render_approvals(
    page: PageContext, cursor: str | None = None, error: LatticeError | None = None
) -> Response[str]:
    approvals = await page.call_api(api_routes.LIST_APPROVALS, cursor=cursor, limit=PAGE_SIZE)
    directory = page.call.services.directory
    return page.render_form(
        "operator/approvals.html",
        error,
        approvals=approvals,
        threshold_cents=directory.settings.approval_threshold_cents,
        directory_version=directory.version,
    )


HANDLERS = [show_keys, create_key, revoke_key, show_approvals, decide_request, update_threshold]
