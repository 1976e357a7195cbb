"""Builds the Litestar application and its OpenAPI description from the endpoints."""

import re
from collections.abc import Callable, Sequence
from functools import partial
from http import HTTPStatus
from typing import Any, cast

from litestar import Litestar, Request, Response
from litestar.connection import ASGIConnection
from litestar.di import Provide
from litestar.handlers import BaseRouteHandler, HTTPRouteHandler
from litestar.openapi import OpenAPIConfig, ResponseSpec
from litestar.openapi.plugins import JsonRenderPlugin
from litestar.openapi.spec import Components, SecurityScheme
from litestar.types import ASGIApp, ControllerRouterHandler

from lattice_exchange import __version__
from lattice_exchange.exchange.http import (
    access_routes,
    buyer_routes,
    common_routes,
    operator_routes,
    payment_routes,
    scrapes,
    seller_routes,
    signing_routes,
    tracing,
    upgrade_routes,
)
from lattice_exchange.exchange.http.deadlines import cancel_abandoned_valuations
from lattice_exchange.exchange.http.endpoints import ApiCall, Endpoint
from lattice_exchange.exchange.http.load_shedding import shed_excess_valuations
from lattice_exchange.exchange.http.middleware import (
    RESPONSE_HEADERS_KEY,
    UploadBudget,
    add_response_headers,
    refuse_stalled_bodies,
    release_large_headers,
)
from lattice_exchange.exchange.http.quote_stream import serve_quote_streams
from lattice_exchange.exchange.http.requests import (
    MAX_JSON_BODY_BYTES,
    TypedRequest,
    authorize_request,
    compute_max_list_bytes,
    get_max_body_bytes,
)
from lattice_exchange.exchange.http.responses import build_error_response
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.protocol.api import ErrorResponse, Identity
from lattice_exchange.protocol.api_routes import (
    CREATE_PAYMENT,
    GET_METRICS,
    PUBLISH_ACCEPTED_DOCUMENTS,
)

ENDPOINTS: list[Endpoint] = [
    *common_routes.ENDPOINTS,
    *access_routes.ENDPOINTS,
    *buyer_routes.ENDPOINTS,
    *operator_routes.ENDPOINTS,
    *payment_routes.ENDPOINTS,
    *seller_routes.ENDPOINTS,
    *signing_routes.ENDPOINTS,
    *tracing.ENDPOINTS,
    *upgrade_routes.ENDPOINTS,
]

_CONCURRENT_UPLOAD_COUNT = 4
_ERROR_RESPONSES = {
    status: ResponseSpec(ErrorResponse, generate_examples=False, description=status.phrase)
    for status in map(HTTPStatus, (400, 401, 402, 403, 404, 409, 413, 422, 429, 500, 503))
}


def create_app(
    services: ApiServices,
    extra_handlers: Sequence[ControllerRouterHandler] = (),
    handle_error: Callable[
        [Request[Any, Any, Any], Exception], Response[Any]
    ] = build_error_response,
) -> ASGIApp:
    """Return the ASGI application of one node. `extra_handlers` are served beside the API."""

    def provide_call(request: Request[Any, Any, Any]) -> ApiCall:
        identity = cast(Identity | None, request.scope.get("user"))
        call = ApiCall(services, identity, api_key=request.scope["state"].get("api_key"))
        request.scope["state"][RESPONSE_HEADERS_KEY] = call.response_headers
        return call

    upload_budget = UploadBudget(services.config.max_upload_bytes, _CONCURRENT_UPLOAD_COUNT)
    app = Litestar(
        route_handlers=[
            *(_build_handler(endpoint, services, upload_budget) for endpoint in ENDPOINTS),
            *extra_handlers,
        ],
        dependencies={"call": Provide(provide_call, sync_to_thread=False)},
        exception_handlers={Exception: handle_error},
        request_max_body_size=MAX_JSON_BODY_BYTES,
        logging_config=None,
        openapi_config=OpenAPIConfig(
            title="Lattice Exchange",
            version=__version__,
            path="/openapi",
            render_plugins=[JsonRenderPlugin()],
            use_handler_docstrings=True,
            components=Components(
                security_schemes={"apiKey": SecurityScheme(type="http", scheme="bearer")}
            ),
        ),
    )
    routed_app = add_response_headers(release_large_headers(app))
    guarded_app = shed_excess_valuations(
        cancel_abandoned_valuations(refuse_stalled_bodies(routed_app)), services.admission
    )
    return serve_quote_streams(tracing.trace_requests(guarded_app, services), services)


def _build_handler(
    endpoint: Endpoint, services: ApiServices, upload_budget: UploadBudget
) -> HTTPRouteHandler:
    route = endpoint.route

    async def guard_route(
        connection: ASGIConnection[Any, Any, Any, Any], _: BaseRouteHandler
    ) -> None:
        record_refusal = None
        if route is CREATE_PAYMENT:
            request = cast(TypedRequest, connection)
            record_refusal = partial(payment_routes.record_forbidden_payment, request, services)
        elif route is PUBLISH_ACCEPTED_DOCUMENTS:
            connection.state.get_max_body_bytes = partial(
                compute_max_list_bytes, services.ledger, services.config.max_upload_bytes
            )
        check = authorize_request(connection, services.directory, route.access, record_refusal)
        await (scrapes.authorize_scrape(check, services.store) if route is GET_METRICS else check)

    return HTTPRouteHandler(
        path=re.sub(r"{(\w+)}", r"{\1:str}", route.path),
        http_method=route.method,
        status_code=HTTPStatus.OK,
        media_type=endpoint.media_type,
        guards=[guard_route] if route.roles else [],
        exception_handlers={scrapes.MissingMajorityError: scrapes.build_outage_response},
        middleware=[upload_budget.wrap_app] if route.is_upload else [],
        request_class=TypedRequest,
        request_max_body_size=get_max_body_bytes(route, services.config.max_upload_bytes),
        opt={"route": route},
        operation_id=endpoint.handler.__name__,
        tags=list(route.roles) or ["public"],
        security=[{"apiKey": [scope]} for scope in route.access.scopes] or None,
        responses={int(status): spec for status, spec in _ERROR_RESPONSES.items()},
    )(endpoint.handler)
