"""A stalled upload gives back its share of the upload budget."""

import asyncio
import gc
import weakref
from unittest.mock import AsyncMock

import pytest
from litestar.utils.scope.state import ScopeState

from lattice_exchange.exchange.http import middleware
from lattice_exchange.protocol.errors import LatticeError

SCOPE = {"type": "http", "headers": []}


def test_a_stalled_upload_is_refused_and_frees_the_budget(monkeypatch):
    monkeypatch.setattr(middleware, "UPLOAD_GRACE_SECONDS", 0.05)
    bodies = []

    async def read_body(scope, receive, send):
        bodies.append((await receive())["body"])

    async def receive_body():
        return {"type": "http.request", "body": b"rows", "more_body": False}

    async def upload_twice():
        budget = middleware.UploadBudget(max_upload_bytes=100, upload_count=1)
        app = middleware.refuse_stalled_bodies(budget.wrap_app(read_body))
        with pytest.raises(LatticeError, match="limit_exceeded: the body arrived"):
            await app(dict(SCOPE), asyncio.Event().wait, None)
        await app(dict(SCOPE), receive_body, None)

    asyncio.run(upload_twice())

    assert bodies == [b"rows"]


class Body:
    """Stands for the content of an upload. `bytes` allows no weak reference."""


@pytest.mark.parametrize("is_compressed", [False, True])
def test_refused_upload_is_freed_while_its_connection_stays_open(monkeypatch, is_compressed):
    monkeypatch.setattr(middleware, "_COLLECTION_DELAY_SECONDS", 0)
    references = []
    scope = SCOPE | {"headers": [(b"content-length", b"1" if is_compressed else b"100")]}

    async def refuse_upload(scope, receive, send):
        await receive()
        if is_compressed:
            middleware.reserve_decoded_bytes(scope, 100)
        ScopeState.from_scope(scope).body = body = Body()
        body.cycle = body  # As between an error and the frames of its traceback.
        references.append(weakref.ref(body))

    async def upload_once():
        budget = middleware.UploadBudget(max_upload_bytes=100, upload_count=1)
        await budget.wrap_app(refuse_upload)(scope, AsyncMock(), None)
        for _ in range(3):
            await asyncio.sleep(0)
        return references[0]()

    gc.disable()
    try:
        assert asyncio.run(upload_once()) is None
    finally:
        gc.enable()
