"""Answers `/metrics` while no majority of the store can confirm that its key is still valid."""

import asyncio
from collections.abc import Coroutine
from typing import Any

from litestar import MediaType, Request, Response

from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.store.base import Store, StoreError

# With the store's status, it stays well below the timeout of a scrape.
_AUTHORIZATION_DELAY_SECONDS = 1.0
_OUTAGE_METRICS = b"""\
# TYPE lattice_store_has_majority gauge
lattice_store_has_majority{store="main"} 0.0
"""


class MissingMajorityError(Exception):
    """The key of a scrape could not be checked, because the store has no majority."""


async def authorize_scrape(authorization: Coroutine[Any, Any, None], store: Store) -> None:
    """Await `authorization`, or raise `MissingMajorityError` instead of awaiting an outage."""
    async with start_subtask(authorization) as task:
        await asyncio.wait([task], timeout=_AUTHORIZATION_DELAY_SECONDS)
        is_undecided = not task.done() or isinstance(task.exception(), StoreError)
        if is_undecided and not (await store.get_status()).is_available:
            raise MissingMajorityError
        await task


def build_outage_response(_request: Request[Any, Any, Any], _error: Exception) -> Response[bytes]:
    """Report the outage whatever the key. `/ready` tells everybody the same."""
    return Response(_OUTAGE_METRICS, media_type=MediaType.TEXT)
