"""Each list takes `limit`, and an empty cursor does not hide its items."""

import asyncio
import inspect
from contextlib import suppress
from unittest.mock import AsyncMock

from lattice_exchange import LatticeError
from lattice_exchange.exchange.http import signing_routes
from lattice_exchange.exchange.http.payment_routes import list_credits
from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_signing import NodeKey


def test_credit_list_takes_a_limit():
    assert "limit" in inspect.signature(list_credits.handler).parameters


def test_empty_cursor_is_refused_or_ignored():
    store = AsyncMock(**{"scan_documents.return_value": []})

    with suppress(LatticeError):
        asyncio.run(scan_page(store, "task/", str, "", 10))

        assert store.scan_documents.call_args.kwargs["after"] is None


def test_node_keys_are_paged_by_node(monkeypatch):
    keys = [NodeKey("c", None, "revoked"), NodeKey("b", "n1", "retired")]
    keys += [NodeKey("d", "n1", "active"), NodeKey("a", "n2", "active")]
    monkeypatch.setattr(signing_routes, "_list_node_keys", AsyncMock(return_value=Page(keys, None)))

    first_page = asyncio.run(signing_routes.list_node_keys.handler(None, limit=2))
    last_page = asyncio.run(signing_routes.list_node_keys.handler(None, first_page.next_cursor, 2))

    assert (first_page.items, last_page) == (keys[:2], Page(keys[2:], None))
