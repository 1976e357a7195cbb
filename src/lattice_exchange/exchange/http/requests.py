"""Authentication and decoding.

A key is checked against a majority of the store once, before the request's body is read. Only for
a valuation is that check left to the handler: see `requesting_key`.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

import msgspec
from litestar import Request
from litestar.connection import ASGIConnection
from litestar.types import Scope

from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_routes import (
    CREATE_PAYMENT,
    CREATE_PRICE_CURVE,
    CREATE_QUOTE,
    PUBLISH_ACCEPTED_DOCUMENTS,
    RANK_SELLERS,
    Access,
    Route,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.validation_errors import convert_validation_error
from lattice_exchange.tracing.spans import set_request_attributes, start_span

BodyT = TypeVar("BodyT")

MAX_JSON_BODY_BYTES = 2**20
# A payment contains its signed quote in base64, which can list 10,000 omitted sellers.
MAX_PAYMENT_BODY_BYTES = 4 * 2**20
_MAX_MESSAGEPACK_VALUE_BYTES = 2**32 - 1
# Five digests in base64: a quote, and two encodings each of a receipt and a provenance.
_MAX_LIST_BYTES_PER_PAYMENT = 108
_VALUATION_ROUTES = {
    (route.method, route.path) for route in (CREATE_PRICE_CURVE, CREATE_QUOTE, RANK_SELLERS)
}


class TypedRequest(Request[Any, Any, Any]):
    """Decodes a body straight into the route's type.

    Litestar's default builds untyped objects first and then converts them leniently. A typed
    decoder rejects `"5"` for an integer, and checks a MessagePack length before it allocates.
    """

    async def json(self) -> Any:
        """Decode a JSON body."""
        body_type = self.route_handler.opt["route"].request_type
        try:
            return decode_json_body(await self._read_authorized_body(), body_type)
        except LatticeError:
            if is_valuation_request(self.scope):
                await self.state.authorize_caller()
            raise

    async def msgpack(self) -> Any:
        """Decode a MessagePack body."""
        body_type = self.route_handler.opt["route"].request_type
        return _decode_body(
            await self._read_authorized_body(), body_type, msgspec.msgpack.decode, "MessagePack"
        )

    async def _read_authorized_body(self) -> bytes:
        """A slow body does not keep a key valid whose revocation this node has learnt of."""
        get_limit = self.state.get("get_max_body_bytes")
        with start_span("client.body", "remote"):
            body = await (self.body() if get_limit is None else self._read_body(await get_limit()))
        if (authorize_caller := self.state.get("authorize_caller")) is not None:
            await authorize_caller(accepts_cache=True)
        return body

    async def _read_body(self, max_bytes: int) -> bytes:
        chunks, byte_count = [], 0
        async for chunk in self.stream():
            if (byte_count := byte_count + len(chunk)) > max_bytes:
                raise LatticeError(ErrorCode.BODY_TOO_LARGE, f"the body exceeds {max_bytes} bytes")
            chunks.append(chunk)
        return b"".join(chunks)


async def compute_max_list_bytes(ledger: Ledger, max_upload_bytes: int) -> int:
    """Return the size limit of a list of accepted documents, which grows with the `ledger`."""
    head = await ledger.get_head()
    payment_count = head.held_count + head.settled_count + head.voided_count
    return max_upload_bytes + payment_count * _MAX_LIST_BYTES_PER_PAYMENT


def get_max_body_bytes(route: Route[Any], max_upload_bytes: int) -> int:
    """Return the size limit of the body of a request for `route`, whatever the market's state."""
    if route is PUBLISH_ACCEPTED_DOCUMENTS:
        return _MAX_MESSAGEPACK_VALUE_BYTES
    if route.is_upload:
        return max_upload_bytes
    return MAX_PAYMENT_BODY_BYTES if route is CREATE_PAYMENT else MAX_JSON_BODY_BYTES


def decode_json_body(content: bytes, body_type: type[BodyT]) -> BodyT:
    """Decode untrusted JSON, or raise a `LatticeError` that names the invalid field."""
    return _decode_body(content, body_type, msgspec.json.decode, "JSON")


def _decode_body(
    content: bytes, body_type: type[BodyT], decode: Callable[..., BodyT], format_name: str
) -> BodyT:
    try:
        return decode(content, type=body_type)
    except msgspec.ValidationError as error:
        raise convert_validation_error(error) from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        message = f"invalid {format_name} body: {error}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message) from None


def is_valuation_request(scope: Scope) -> bool:
    """Return whether the request asks for a synchronous quote or ranking."""
    return (scope.get("method"), scope.get("path")) in _VALUATION_ROUTES


def get_header(scope: Scope, name: str) -> str:
    """Return the first value of the request's header `name`, or an empty string."""
    key = name.lower().encode()
    return next((value for other, value in scope["headers"] if other == key), b"").decode("latin-1")


def get_api_key(scope: Scope) -> str | None:
    """Return the request's bearer token, or None if it has none."""
    scheme, _, api_key = get_header(scope, "Authorization").partition(" ")
    return (api_key.strip() or None) if scheme.lower() == "bearer" else None


async def authorize_request(
    connection: ASGIConnection[Any, Any, Any, Any],
    directory: Directory,
    access: Access,
    record_refusal: Callable[[LatticeError], Awaitable[None]] | None,
) -> None:
    """Store the caller's identity in the scope, or raise unless it has `access`.

    `record_refusal` gets a `forbidden` error, whether it occurs before or after the body is read.
    """
    if (api_key := get_api_key(connection.scope)) is None:
        raise LatticeError(
            ErrorCode.UNAUTHENTICATED, "expected the header 'Authorization: Bearer <api_key>'"
        )

    async def authorize_caller(*, accepts_cache: bool = False) -> Identity:
        try:
            return await authorize_key(api_key, directory, access, accepts_cache=accepts_cache)
        except LatticeError as refusal:
            if record_refusal is not None and refusal.code is ErrorCode.FORBIDDEN:
                await record_refusal(refusal)
            raise

    connection.state.api_key, connection.state.authorize_caller = api_key, authorize_caller
    is_valuation = is_valuation_request(connection.scope)
    connection.scope["user"] = await authorize_caller(accepts_cache=is_valuation)


async def authorize_key(
    api_key: str, directory: Directory, access: Access, *, accepts_cache: bool = False
) -> Identity:
    """Return the owner of `api_key`, or raise unless it has `access`.

    With `accepts_cache`, only a refusal needs a read of the store.
    """
    if accepts_cache:
        with suppress(LatticeError):
            return _require_access(directory.require_cached_identity(hash_secret(api_key)), access)
    with start_span("authentication"):
        return _require_access(await directory.authenticate_key(api_key), access)


def _require_access(identity: Identity, access: Access) -> Identity:
    set_request_attributes(party_id=identity.party_id)
    access.require_identity(identity)
    return identity
