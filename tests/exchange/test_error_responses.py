"""The codes that clients get for exceptions of the node."""

import errno
from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.http.responses import build_error_response
from lattice_exchange.protocol import api_routes


@pytest.mark.parametrize(
    ("route", "expected_code"),
    [(api_routes.CREATE_QUOTE, "unavailable"), (api_routes.CREATE_PAYMENT, "outcome_unknown")],
)
def test_full_disk_is_an_outage_that_clients_retry(route, expected_code):
    request = SimpleNamespace(
        scope={"path": route.path, "user": object()},
        method=route.method,
        route_handler=SimpleNamespace(opt={"route": route}),
    )

    response = build_error_response(request, OSError(errno.ENOSPC, "No space left on device"))

    assert (response.status_code, response.content.code) == (503, expected_code)
