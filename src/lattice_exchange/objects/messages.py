"""What an object server and its clients exchange, besides objects. Bodies are MessagePack."""

from http import HTTPStatus

import msgspec

from lattice_exchange.objects.base import (
    ObjectConflictError,
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectStoreFullError,
)
from lattice_exchange.protocol.errors import LatticeError

# Starts every route. A server of another version answers 404, and so counts as unavailable.
ROUTE_PREFIX = "/v1"
# An absent object is not 404, which a server also answers to a route that it does not know.
STATUS_BY_ERROR_TYPE: dict[type[LatticeError], HTTPStatus] = {
    ObjectNotFoundError: HTTPStatus.FAILED_DEPENDENCY,
    ObjectDeletedError: HTTPStatus.GONE,
    ObjectConflictError: HTTPStatus.CONFLICT,
    ObjectDamagedError: HTTPStatus.UNPROCESSABLE_ENTITY,
    ObjectStoreFullError: HTTPStatus.INSUFFICIENT_STORAGE,
}


class Listing(msgspec.Struct, frozen=True):
    """The names on one server. `damaged_names` are those of `names` that failed a scrub."""

    names: list[str]
    damaged_names: list[str]


class ServerStatus(msgspec.Struct, frozen=True):
    """The state of one server.

    Attributes:
        is_caught_up: Whether a repair has completed since the server started.
        spare_bytes: The available space beyond the reserve, which may be negative.
        damaged_count: Copies that failed a scrub and await a repair.
        scrubbed_bytes: What the scrub has verified since the server started.
    """

    is_caught_up: bool
    spare_bytes: int
    damaged_count: int
    scrubbed_bytes: int
