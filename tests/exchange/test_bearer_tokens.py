"""An empty bearer token is no API key, whichever `operator_key_hash` a node has."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.exchange.http.requests import authorize_request
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_routes import OPERATOR_READ
from lattice_exchange.protocol.errors import LatticeError


def authorize_header(header):
    """Return the caller's role, from a directory that takes every key for the operator's."""
    scope = {"headers": [(b"authorization", header)]}
    connection = SimpleNamespace(scope=scope, state=SimpleNamespace())
    identity = Identity("operator", "operator")
    directory = SimpleNamespace(authenticate_key=AsyncMock(return_value=identity))
    asyncio.run(authorize_request(connection, directory, OPERATOR_READ, None))
    return scope["user"].role


@pytest.mark.parametrize("header", [b"", b"Bearer", b"Bearer ", b"bearer  \t"])
def test_empty_bearer_token_is_unauthenticated(header):
    assert authorize_header(b"Bearer key") == "operator"
    with pytest.raises(LatticeError, match=r"^unauthenticated"):
        authorize_header(header)
