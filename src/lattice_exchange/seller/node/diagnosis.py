"""Explains a failure to the clinic's staff: its cause, and what to do next."""

import socket
import ssl
import time
from http import HTTPStatus
from pathlib import Path

from websockets.exceptions import (
    InvalidProxyStatus,
    InvalidStatus,
    ProxyError,
    WebSocketException,
)

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_handshake import (
    NEW_TOKEN_ADVICE,
    REFUSAL_HEADER,
    REFUSAL_MESSAGES,
)
from lattice_exchange.protocol.network import certificates
from lattice_exchange.protocol.network.proxy_urls import describe_proxy
from lattice_exchange.protocol.text.formatting import format_time
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.failures import WorkerError, describe_exception

# These come from the network or from a peer, or are already free of records.
_DESCRIPTIVE_ERRORS = (OSError, WebSocketException, LatticeError, RefusedError, WorkerError)
# OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED.
_VALIDITY_ERROR_CODES = (9, 10)
# X509_V_ERR_HOSTNAME_MISMATCH and X509_V_ERR_IP_ADDRESS_MISMATCH.
_HOST_ERROR_CODES = (62, 64)
_MAX_CLOCK_OFFSET_SECONDS = 600.0


def describe_failure(error: BaseException) -> str:
    """Return a description of `error` that cannot contain a record."""
    return repr(error) if isinstance(error, _DESCRIPTIVE_ERRORS) else describe_exception(error)


def explain_renewal_failure(config: SellerConfig, error: BaseException) -> str:
    """Return why the certificate was not renewed, and what follows if that lasts."""
    cause = describe_failure(error)
    if isinstance(error, OSError) and error.strerror:
        cause = f"{error.strerror}; make its directory writable"
    return (
        f"cannot renew certificate_file={config.tls.certificate_file}: "
        f"{cause}. Once it expires, the node needs a new join token"
    )


def explain_dial_failure(config: SellerConfig, gateway_url: str, error: BaseException) -> str:
    """Return the cause of `error`, which ended an attempt to open a connection to `gateway_url`."""
    match error:
        case InvalidStatus():
            code = "".join(error.response.headers.get_all(REFUSAL_HEADER))
            fallback = f"HTTP {error.response.status_code}; use the gateway's port, not the API's"
            return REFUSAL_MESSAGES.get(code, fallback)
        case ssl.SSLCertVerificationError():
            return _explain_verification_failure(error)
        case LatticeError():
            return error.message
        case OSError() | WebSocketException():
            return f"{error!r}; {_suggest_network_check(config, gateway_url, error)}"
    return describe_failure(error)


def find_certificate_problem(config: SellerConfig) -> str | None:
    """Report an expired or premature certificate, which a gateway refuses without a cause."""
    certificate_file = Path(config.tls.certificate_file)
    if time.time() < (starts_at := certificates.get_start_time(certificate_file)):
        return (
            f"the node's certificate is not valid before {format_time(starts_at)}; if this "
            f"machine's clock is right, the gateway's was ahead: {NEW_TOKEN_ADVICE}"
        )
    expires_at = certificates.get_expiry_time(certificate_file)
    if time.time() < expires_at:
        return None
    return f"the node's certificate expired at {format_time(expires_at)}; {NEW_TOKEN_ADVICE}"


def find_clock_problem(gateway_time: float) -> str | None:
    """Report a clock that differs from `gateway_time`, in Unix seconds, by over ten minutes."""
    if abs(time.time() - gateway_time) <= _MAX_CLOCK_OFFSET_SECONDS:
        return None
    return (
        f"this machine's clock read {format_time(time.time())} when the exchange's read "
        f"{format_time(gateway_time)}; correct the clock"
    )


def _explain_verification_failure(error: ssl.SSLCertVerificationError) -> str:
    advice = "check ca_file, and exempt the gateway from any TLS inspection"
    if error.verify_code in _VALIDITY_ERROR_CODES:
        advice = "check this machine's clock; if it is right, the operator must renew it"
    elif error.verify_code in _HOST_ERROR_CODES:
        advice = "use the gateway URL that the operator published"
    return f"the gateway's certificate was rejected ({error.verify_message}); {advice}"


def _suggest_network_check(config: SellerConfig, gateway_url: str, error: Exception) -> str:
    if (proxy_url := config.find_proxy_url(gateway_url)) is None:
        subject = "host name" if isinstance(error, socket.gaierror) else "URL and the firewall"
        return f"check the {subject}; behind a proxy, set HTTPS_PROXY or proxy_url"
    proxy = describe_proxy(proxy_url)
    status_code = error.response.status_code if isinstance(error, InvalidProxyStatus) else None
    if status_code == HTTPStatus.PROXY_AUTHENTICATION_REQUIRED:
        return f"the proxy {proxy} needs a valid user name and password in its URL"
    if isinstance(error, ProxyError):
        return f"the proxy {proxy} must allow CONNECT to the gateway's host and port"
    return f"check that the proxy {proxy} is running and reaches the gateway"
