"""An interrupted simulation is cancelled at each step of the call."""

from types import SimpleNamespace

import pytest

from lattice_exchange.client.jobs import run_quote_job
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.api_routes import CANCEL_VALUATION


def test_interrupted_submission_cancels_the_job():
    routes = []

    def call_route(route, *_arguments, **_options):
        routes.append(route)
        if len(routes) == 1:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        run_quote_job(SimpleNamespace(call_route=call_route), QuoteRequest("task"), None)

    assert CANCEL_VALUATION in routes
