"""The connection and the calls that all roles share."""

import hashlib
import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Self

from lattice_exchange.client.errors import InputError, classify_errors
from lattice_exchange.client.events import iterate_events
from lattice_exchange.client.network.transport import Transport
from lattice_exchange.client.schema_files import fetch_file
from lattice_exchange.datasets.probes import ProbeSet
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Health, Identity, KeyScope, SchemaInfo
from lattice_exchange.protocol.api_access import ApiKey, ApiKeyRequest, CreatedApiKey
from lattice_exchange.protocol.api_events import LATEST_CURSOR, Event
from lattice_exchange.protocol.api_payments import Account, StatementEntry
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.key_ring import KeyRing
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.protocol.signatures import DocumentT, SignedDocument

if TYPE_CHECKING:
    from lattice_exchange.embedding.encoder import Encoder


class BaseClient:
    """A thread-safe connection to a market. Every method raises `LatticeError` on failure.

    Args:
        api_urls: The `https` URL of each exchange node, as a list or separated by spaces. Requests
            fail over between them.
        api_key: The key that the operator issued, or one from `create_api_key`.
        ca_file: The market's root certificate. Defaults to the system's trust store.
        timeout_seconds: How long to wait for one response. A call with all of its retries ends
            within `timeout_seconds + retry_seconds`, plus the time to upload and prepare a task.
        retry_seconds: How long to keep retrying after a transient failure. With 0, each node is
            tried at most once. Under overload, a quote waits for its turn if that is expected
            within twice this time, and is otherwise refused at once. While such refusals continue,
            that limit falls to 2 s.
        public_key: The raw Ed25519 root key, which verifies quotes and receipts. Defaults to the
            key that the exchange publishes.
    """

    def __init__(
        self,
        api_urls: str | Sequence[str],
        *,
        api_key: str,
        ca_file: str | Path | None = None,
        timeout_seconds: float = 150.0,
        retry_seconds: float = 30.0,
        public_key: bytes | None = None,
    ) -> None:
        self._create_transport = partial(
            Transport,
            api_key=api_key,
            ca_file=ca_file,
            timeout_seconds=timeout_seconds,
            retry_seconds=retry_seconds,
        )
        self._transport = self._create_transport(api_urls)
        self._public_key = public_key
        self._is_key_pinned = public_key is not None
        self._key_ring: KeyRing | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the pooled connections."""
        self._transport.close()

    def check_readiness(self) -> Health:
        """Return the ID and version of a node that can serve requests, or raise `unavailable`."""
        return self._transport.call_route(api_routes.GET_READINESS)

    def get_identity(self) -> Identity:
        """Return the API key's name and scopes, and the role and ID of its owner."""
        return self._transport.call_route(api_routes.GET_IDENTITY)

    def create_api_key(
        self,
        name: str,
        scopes: Sequence[KeyScope],
        *,
        expires_at: float | None = None,
        monthly_limit_cents: int | None = None,
        key_hash: str | None = None,
    ) -> CreatedApiKey:
        """Create a key with no more rights than this one. Only the result has its secret.

        Args:
            name: Identifies the key in payments and logs. It can be used only once.
            scopes: What the key may do.
            expires_at: A Unix time. Defaults to this key's expiry.
            monthly_limit_cents: The most that it may pay in a UTC month. Defaults to this key's.
            key_hash: The SHA-256 digest of a secret that the key's holder has generated.
        """
        request = ApiKeyRequest(name, list(scopes), expires_at, monthly_limit_cents, key_hash)
        query = {"request_id": secrets.token_hex(16)}
        return self._transport.call_route(api_routes.CREATE_API_KEY, request, query=query)

    def list_api_keys(self) -> list[ApiKey]:
        """Return the named keys of this key's owner, with their status and spending."""
        return list(self._transport.iterate_items(api_routes.LIST_API_KEYS))

    def revoke_api_key(self, name: str) -> ApiKey:
        """Revoke the key `name` and the keys that it created, with immediate effect."""
        return self._transport.call_route(api_routes.REVOKE_API_KEY, name=name)

    def iterate_events(self, cursor: str | None = None, *, follow: bool = False) -> Iterator[Event]:
        """Yield the events of this key's owner, oldest first.

        Args:
            cursor: The `cursor` of the last event that was handled, or `"latest"` for only those
                that follow this call. Defaults to the beginning.
            follow: Wait for new events without end, also through an outage of the market.
        """
        return iterate_events(self._transport, cursor, follow=follow)

    def get_latest_event_cursor(self) -> str:
        """Return the cursor of the present, which can be saved before any event has followed it."""
        query = {"cursor": LATEST_CURSOR}
        return self._transport.call_route(api_routes.LIST_EVENTS, query=query).next_cursor

    def get_schema(self, schema_version: int = FIRST_SCHEMA_VERSION) -> SchemaInfo:
        """Return the encoder, feature width and class names that datasets must have."""
        query = {} if schema_version == FIRST_SCHEMA_VERSION else {"schema_version": schema_version}
        return self._transport.call_route(api_routes.GET_SCHEMA, query=query)

    def fetch_encoder(
        self,
        report_progress: Callable[[int, int], None] | None = None,
        *,
        schema_version: int = FIRST_SCHEMA_VERSION,
    ) -> "Encoder":
        """Return the market's encoder, for `embed_images(paths)`. Needs the extra `images`."""
        from lattice_exchange.embedding.encoder import Encoder

        with classify_errors():
            return Encoder(self._fetch_encoder_file(report_progress, schema_version))

    def download_encoder(
        self,
        path: str | Path,
        report_progress: Callable[[int, int], None] | None = None,
        *,
        schema_version: int = FIRST_SCHEMA_VERSION,
    ) -> str:
        """Write the market's ONNX file to `path`, and return its verified SHA-256 digest.

        Needs the extra `images`, to refuse a graph with a custom operator or external data.
        """
        from lattice_exchange.embedding.graph_checks import require_self_contained_graph

        content = self._fetch_encoder_file(report_progress, schema_version)
        with classify_errors():
            require_self_contained_graph(content)
        try:
            write_private_file(Path(path).resolve(), content)
        except OSError as error:
            raise InputError(ErrorCode.INVALID_FILE, f"{path}: {error.strerror}") from None
        return hashlib.sha256(content).hexdigest()

    def fetch_probes(self, schema_version: int = FIRST_SCHEMA_VERSION) -> ProbeSet:
        """Return the probe images, for `write_images(directory)` and `compare_features(source)`."""
        content = fetch_file(
            self._transport, self.get_schema(schema_version).probe_file, "probe images"
        )
        return decode_record(content, ProbeSet)

    def get_public_key(self) -> bytes:
        """Return the raw key that verifies quotes and receipts. Store it to verify offline."""
        if self._public_key is None:
            self._public_key = self._transport.call_route(api_routes.GET_SIGNING_KEY).public_key
        return self._public_key

    def get_key_ring(self) -> KeyRing:
        """Return the current revocations, which offline verification otherwise cannot know."""
        return self._transport.call_route(api_routes.GET_KEY_RING)

    def _verify_signed(self, signed: SignedDocument, verify: Callable[..., DocumentT]) -> DocumentT:
        """Call `verify` with the root key. A replaced root's documents need the key ring."""
        public_key = self.get_public_key()
        with suppress(LatticeError):
            return verify(signed, public_key, key_ring=self._key_ring)
        if not self._is_key_pinned:
            self._public_key = self._transport.call_route(api_routes.GET_SIGNING_KEY).public_key
        try:
            return verify(signed, self.get_public_key(), key_ring=None)
        except LatticeError as error:
            if error.code is not ErrorCode.INVALID_SIGNATURE:
                raise
        self._key_ring = self.get_key_ring()
        return verify(signed, self.get_public_key(), key_ring=self._key_ring)

    def _fetch_encoder_file(
        self, report_progress: Callable[[int, int], None] | None, schema_version: int
    ) -> bytes:
        file = self.get_schema(schema_version).encoder_file
        return fetch_file(self._transport, file, "an encoder file", report_progress)


class AccountHolderClient(BaseClient):
    """The calls of a party that has an account: a buyer or a seller."""

    def get_account(self) -> Account:
        """Return the current balance."""
        return self._transport.call_route(api_routes.GET_ACCOUNT)

    def iterate_statement(self) -> Iterator[StatementEntry]:
        """Yield the account's debits and credits, newest first."""
        return self._transport.iterate_items(api_routes.LIST_STATEMENT)
