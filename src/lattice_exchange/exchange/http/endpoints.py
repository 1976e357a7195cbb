"""How a function declares that it implements a route of `protocol.api_routes`."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated, Any, TypeVar

from litestar.enums import RequestEncodingType
from litestar.params import Body, Parameter

from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.exchange.parties.api_keys import encode_secret, generate_secret, hash_secret
from lattice_exchange.exchange.parties.callers import Caller
from lattice_exchange.protocol.api import MAX_PAGE_SIZE, Identity
from lattice_exchange.protocol.api_routes import Route
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION, MAX_SCHEMA_VERSION

Handler = Callable[..., Awaitable[Any]]
BodyT = TypeVar("BodyT")

Upload = Annotated[BodyT, Body(media_type=RequestEncodingType.MESSAGEPACK)]
Cursor = Annotated[
    str | None, Parameter(max_length=200, description="`next_cursor` of the previous page.")
]
SchemaVersionParameter = Annotated[int, Parameter(ge=FIRST_SCHEMA_VERSION, le=MAX_SCHEMA_VERSION)]
PageSize = Annotated[int, Parameter(ge=1, le=MAX_PAGE_SIZE)]
RequestId = Annotated[
    str | None,
    Parameter(
        min_length=1,
        max_length=128,
        description="Random for each call. A repeat with the same body returns the first result.",
    ),
]
HasKeyRing = Annotated[
    bool,
    Parameter(description="Keep a replaced root's signature, if the key ring accepts the quote."),
]
WaitSeconds = Annotated[
    float, Parameter(ge=0, le=30, description="How long to wait for a final state.")
]


class ApiCall:
    """The `call` argument of a handler: the node, and the caller that the route admitted."""

    def __init__(
        self,
        services: ApiServices,
        identity: Identity | None,
        response_headers: dict[str, str] | None = None,
        api_key: str | None = None,
        approval_id: str | None = None,
    ) -> None:
        self.services = services
        self.api_key = api_key
        self.approval_id = approval_id
        self.response_headers = {} if response_headers is None else response_headers
        self._identity = identity

    @property
    def identity(self) -> Identity:
        """The authenticated caller. A public route has none."""
        if self._identity is None:
            raise RuntimeError("a public route has no identity")
        return self._identity

    @property
    def key_hash(self) -> str | None:
        """The hash of `api_key`."""
        return self.api_key and hash_secret(self.api_key)

    @property
    def caller(self) -> Caller:
        """Checks the key again when the call's change commits."""
        return Caller(self.services.directory, self.identity, self.key_hash, self.approval_id)

    def derive_secret(self, prefix: str, request_id: str | None, request_hash: str | None) -> str:
        """Return a secret that is new for each call, and equal for all attempts of one."""
        if request_id is None or request_hash is None:
            return generate_secret(prefix)
        # The store has neither the secret nor `request_id`, so each attempt derives it again.
        secret = self.services.derivation_secret
        return encode_secret(
            prefix, secret.derive_secret("admission", prefix, request_id, request_hash)
        )


@dataclass(frozen=True)
class Endpoint:
    """A route and its handler, whose docstring is the route's OpenAPI description.

    The handler receives `call`, the decoded body as `data`, and path and query parameters by name.
    """

    route: Route[Any]
    handler: Handler
    media_type: str | None = None


def implement_route(
    route: Route[Any], media_type: str | None = None
) -> Callable[[Handler], Endpoint]:
    """Return a decorator that binds a handler to `route`. `media_type` describes a bytes body."""
    return lambda handler: Endpoint(route, handler, media_type)
