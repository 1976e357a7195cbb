"""The codes that clients get for exceptions of the node."""

import asyncio
import errno
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.exchange.console.context import PageContext
from lattice_exchange.exchange.http.endpoints import ApiCall
from lattice_exchange.exchange.http.responses import build_error_response
from lattice_exchange.exchange.parties.approvals import OPERATOR_IDENTITY
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_operator import PartyUpdate
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


@pytest.mark.parametrize(
    ("route", "expected_code"),
    [(api_routes.CREATE_QUOTE, "unavailable"), (api_routes.CREATE_PAYMENT, "outcome_unknown")],
)
def test_full_disk_is_an_outage_that_clients_retry(route, expected_code):
    request = SimpleNamespace(
        scope={"path": route.path, "user": object()},
        method=route.method,
        headers={},
        route_handler=SimpleNamespace(opt={"route": route}),
    )

    response = build_error_response(request, OSError(errno.ENOSPC, "No space left on device"))

    assert (response.status_code, response.content.code) == (503, expected_code)


def test_console_form_that_times_out_has_an_unknown_outcome():
    node = AsyncMock()
    node.directory.update_party.side_effect = LatticeError(ErrorCode.UNAVAILABLE, "store timeout")
    page = PageContext(None, ApiCall(node, OPERATOR_IDENTITY), "token")

    with pytest.raises(LatticeError, match="outcome_unknown"):
        asyncio.run(page.call_api(api_routes.UPDATE_PARTY, party_id="s", data=PartyUpdate()))
