"""A loopback HTTPS proxy with which a test loses, delays or repeats a client's requests."""

import http.client
import ssl
import threading
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from lattice_exchange.exchange.config import load_config
from testing.waiting import DEFAULT_TIMEOUT_SECONDS


@contextmanager
def serve_api_proxy(cluster, handle_change):
    """Yield the URL of a proxy of the first node of `cluster`.

    For each request but a GET, it calls `handle_change(forward_request)`. That returns a result of
    `forward_request()`, or None to close the connection without a response.
    """
    config = load_config(Path(cluster.state.get_process("exchange-0").config_file))
    client_context = ssl.create_default_context(cafile=config.ca_file)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(config.certificate_file, config.key_file)

    class Handler(BaseHTTPRequestHandler):
        def handle(self):
            with suppress(OSError):  # A client closes the attempts that it no longer needs.
                super().handle()

        def log_message(self, *_):
            pass

        def proxy_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward_request():
                connection = http.client.HTTPSConnection(
                    config.advertised_host,
                    config.api_port,
                    context=client_context,
                    timeout=DEFAULT_TIMEOUT_SECONDS,
                )
                with closing(connection):
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    return response.status, response.read()

            response = (
                forward_request() if self.command == "GET" else handle_change(forward_request)
            )
            if response is not None:
                status, content = response
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

        do_GET = do_POST = do_PATCH = do_PUT = proxy_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = server_context.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
