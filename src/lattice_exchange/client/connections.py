"""The HTTPS connections to the exchange nodes, and detection of an unresponsive node.

A paused or partitioned node keeps its connections open. A health probe tells it from a node that
is still computing a response.
"""

import ssl
from concurrent import futures
from pathlib import Path

import httpx

from lattice_exchange.client.errors import InputError
from lattice_exchange.client.threads import start_daemon_call
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.errors import ErrorCode

CONNECT_TIMEOUT_SECONDS = 5.0
PROBE_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 2.0

# Each calling thread gets a connection. Idle ones close before the server closes them.
_CONNECTION_LIMITS = httpx.Limits(max_keepalive_connections=64, keepalive_expiry=60.0)


class ConnectionPool:
    """Sends single attempts, and raises `httpx.TransportError` if one gets no response."""

    def __init__(
        self,
        *,
        api_key: str,
        ca_file: str | Path | None,
        timeout_seconds: float,
        http_transport: httpx.BaseTransport | None,
    ) -> None:
        api_key = api_key.strip() if isinstance(api_key, str) else ""
        if not (api_key and api_key.isascii() and api_key.isprintable()):
            raise InputError(ErrorCode.INVALID_REQUEST, "api_key must be printable ASCII text")
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {api_key}"},
            verify=_create_tls_context(ca_file),
            timeout=httpx.Timeout(timeout_seconds, connect=CONNECT_TIMEOUT_SECONDS),
            transport=http_transport,
            limits=_CONNECTION_LIMITS,
            mounts={"all://127.0.0.1": None, "all://localhost": None},  # Never through a proxy.
        )
        self._monitored_attempts: set[futures.Future[httpx.Response]] = set()
        self.build_request = self._http.build_request

    def send_request(self, request: httpx.Request) -> httpx.Response:
        """Send `request`, and wait for the response for up to `timeout_seconds`."""
        return self._http.send(request)

    def send_monitored_request(self, api_url: str, request: httpx.Request) -> httpx.Response:
        """Like `send_request`, but abandon the attempt as soon as `api_url` fails a probe."""
        attempt = start_daemon_call(lambda: self._http.send(request))
        self._monitored_attempts.add(attempt)
        attempt.add_done_callback(self._monitored_attempts.discard)
        while not futures.wait([attempt], PROBE_INTERVAL_SECONDS).done:
            try:
                self.probe_node(api_url)
            except httpx.TransportError as error:
                if not attempt.done():
                    raise httpx.ReadTimeout("the node failed a health probe") from error
        return attempt.result()

    def probe_node(self, api_url: str) -> None:
        """Raise `httpx.ConnectError` unless the node responds in `PROBE_TIMEOUT_SECONDS`."""
        try:
            self._http.get(api_url + api_routes.GET_HEALTH.path, timeout=PROBE_TIMEOUT_SECONDS)
        except httpx.TransportError as error:
            raise httpx.ConnectError(f"health probe: {error}") from error

    def close(self) -> None:
        """Close the connections, in the background if an abandoned attempt still reads one."""
        attempts = self._monitored_attempts.copy()

        def close_after_attempts() -> None:
            futures.wait(attempts)
            self._http.close()

        if attempts:
            start_daemon_call(close_after_attempts)
        else:
            self._http.close()


def _create_tls_context(ca_file: str | Path | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InputError(ErrorCode.INVALID_FILE, f"ca_file {ca_file}: {error}") from None
