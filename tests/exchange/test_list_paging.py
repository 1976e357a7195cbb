"""Each list takes `limit`, and an empty cursor does not hide its items."""

import asyncio
import inspect
from contextlib import suppress
from unittest.mock import AsyncMock

from lattice_exchange import LatticeError
from lattice_exchange.exchange.http.payment_routes import list_credits
from lattice_exchange.exchange.paging import scan_page


def test_credit_list_takes_a_limit():
    assert "limit" in inspect.signature(list_credits.handler).parameters


def test_empty_cursor_is_refused_or_ignored():
    store = AsyncMock(**{"scan_documents.return_value": []})

    with suppress(LatticeError):
        asyncio.run(scan_page(store, "task/", str, "", 10))

        assert store.scan_documents.call_args.kwargs["after"] is None
