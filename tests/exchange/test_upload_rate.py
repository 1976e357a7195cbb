"""A stalled upload gives back its share of the upload budget."""

import asyncio

import pytest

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
