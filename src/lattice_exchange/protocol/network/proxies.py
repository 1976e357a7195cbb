"""The HTTP proxy that the environment prescribes for a TLS connection."""

import ipaddress
import urllib.request
from contextlib import suppress
from urllib.parse import urlsplit

from lattice_exchange.protocol.network.proxy_urls import normalize_proxy_url


def find_proxy_url(url: str) -> str | None:
    """Return the proxy for `url` under `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`, or None.

    Windows and macOS fall back to the system's settings. A loopback host is never proxied.
    """
    parts, proxies = urlsplit(url), urllib.request.getproxies()
    proxy_url = proxies.get("https") or proxies.get("all")
    direct_networks = ["127.0.0.0/8", "::1", *proxies.get("no", "").split(",")]
    if (
        not proxy_url
        or parts.hostname == "localhost"
        or any(_is_in_network(parts.hostname or "", network) for network in direct_networks)
        or urllib.request.proxy_bypass(parts.netloc)
    ):
        return None
    return normalize_proxy_url(proxy_url)


def _is_in_network(host: str, network: str) -> bool:
    """Match a CIDR entry of `NO_PROXY`, which the standard library compares as a host name."""
    with suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(network.strip(), strict=False)
    return False
