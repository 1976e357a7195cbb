"""Validation of a proxy URL. It may hold a password, so no error repeats any part of it."""

from urllib.parse import quote, unquote, urlsplit

from lattice_exchange.protocol.errors import ErrorCode, LatticeError


def normalize_proxy_url(proxy_url: str) -> str:
    """Return `proxy_url` with a scheme, and with its user name and password percent-encoded.

    Raises:
        LatticeError: It is not the URL of an HTTP proxy.
    """
    scheme, _, location = (proxy_url if "://" in proxy_url else f"http://{proxy_url}").partition(
        "://"
    )
    user_info, _, address = location.strip().rstrip("/").rpartition("@")
    try:
        parts = urlsplit(f"{scheme}://{address}")
        is_valid = parts.port != 0 and bool(parts.hostname) and parts.netloc == address
    except ValueError:
        is_valid = False
    if not is_valid or parts.scheme not in ("http", "https"):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "the proxy URL must have the form http://[user:password@]host:port",
        )
    user_name, _, password = (quote(unquote(part), safe="") for part in user_info.partition(":"))
    credentials = f"{user_name}:{password}@" if user_info else ""
    return f"{parts.scheme}://{credentials}{address}"


def describe_proxy(proxy_url: str) -> str:
    """Return the host and port of a normalized `proxy_url`, which are safe to log."""
    return urlsplit(proxy_url).netloc.rpartition("@")[2]
