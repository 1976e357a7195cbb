"""Calls the API's handlers on in-process nodes, and holds a call before its commit."""

import asyncio
import warnings
from contextlib import contextmanager
from unittest.mock import patch

import httpx

from lattice_exchange.exchange.console.router import build_console_router, handle_error
from lattice_exchange.exchange.http import access_routes
from lattice_exchange.exchange.http.app import create_app
from lattice_exchange.exchange.http.endpoints import ApiCall
from lattice_exchange.protocol.api_access import ApiKeyRequest

ORIGIN = "https://exchange.test"


async def call_route(node, api_key, endpoint, **arguments):
    identity = await node.directory.authenticate_key(api_key)
    call = ApiCall(node.build_api_services(), identity, api_key=api_key)
    return await endpoint.handler(call, **arguments)


async def create_key(node, api_key, name, scopes):
    data = ApiKeyRequest(name, scopes.split())
    return (await call_route(node, api_key, access_routes.create_api_key, data=data)).api_key


@contextmanager
def hold_first_call(target, name, is_held=lambda *_: True):
    """Delay the first matching call of a method. Yield the events of its arrival and release."""
    method, arrived, released = getattr(target, name), asyncio.Event(), asyncio.Event()

    async def call_after_release(*arguments, **options):
        if not arrived.is_set() and is_held(*arguments):
            arrived.set()
            await released.wait()
        return await method(*arguments, **options)

    with patch.object(target, name, call_after_release):
        yield arrived, released


def hold_ledger_command(node):
    """Hold the first transfer or payment of `node` before its transaction."""
    committer = node.ledger._committer
    return hold_first_call(committer, "submit_command", lambda x: hasattr(x, "amount_cents"))


def connect_over_http(node):
    """Return an HTTP client that calls the node's ASGI application in this process."""
    # Litestar announces the changes of its version 3 while it builds the routes.
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        routers = [build_console_router(node.config.max_task_bytes)]
        app = create_app(node.build_api_services(), routers, handle_error)
    transport = httpx.ASGITransport(app)
    return httpx.AsyncClient(transport=transport, base_url=ORIGIN, headers={"Origin": ORIGIN})


async def sign_in_over_http(http, api_key):
    assert (await http.post("/console/sign-in", data={"api_key": api_key})).status_code == 303
