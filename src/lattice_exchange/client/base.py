"""The connection and the calls that all roles share."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Self

from lattice_exchange.client.transport import Transport
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Health, Identity, SchemaInfo
from lattice_exchange.protocol.api_payments import Account, StatementEntry


class BaseClient:
    """A thread-safe connection to a market. Every method raises `LatticeError` on failure.

    Args:
        api_urls: The `https` URL of each exchange node, as a list or separated by spaces. Requests
            fail over between them.
        api_key: The key that the operator issued.
        ca_file: The market's root certificate. Defaults to the system's trust store.
        timeout_seconds: How long to wait for one response. A call with all of its retries ends
            within `timeout_seconds + retry_seconds`, plus the time to transfer an upload.
        retry_seconds: How long to keep retrying after a transient failure. With 0, each node is
            tried at most once. Under overload, a quote waits for its turn if that is expected
            within twice this time, and is otherwise refused at once.
        public_key: The raw Ed25519 key that signs quotes and receipts. Defaults to the key that
            the exchange publishes.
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
        self._transport = Transport(
            api_urls,
            api_key=api_key,
            ca_file=ca_file,
            timeout_seconds=timeout_seconds,
            retry_seconds=retry_seconds,
        )
        self._public_key = public_key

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
        """Return the role and ID of the API key's owner."""
        return self._transport.call_route(api_routes.GET_IDENTITY)

    def get_schema(self) -> SchemaInfo:
        """Return the encoder, feature width and class names that datasets must have."""
        return self._transport.call_route(api_routes.GET_SCHEMA)

    def get_public_key(self) -> bytes:
        """Return the raw key that verifies quotes and receipts. Store it to verify offline."""
        if self._public_key is None:
            self._public_key = self._transport.call_route(api_routes.GET_SIGNING_KEY).public_key
        return self._public_key


class AccountHolderClient(BaseClient):
    """The calls of a party that has an account: a buyer or a seller."""

    def get_account(self) -> Account:
        """Return the current balance."""
        return self._transport.call_route(api_routes.GET_ACCOUNT)

    def iterate_statement(self) -> Iterator[StatementEntry]:
        """Yield the account's debits and credits, newest first."""
        return self._transport.iterate_items(api_routes.LIST_STATEMENT)
