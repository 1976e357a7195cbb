"""The documents that running nodes and sellers write again, so that damage to one loses nothing."""

from lattice_exchange.store.base import FEED_PREFIX, Put, encode_emptied_feed
from lattice_exchange.store.leases import LEASE_PREFIXES

RUNTIME_PREFIXES = (*LEASE_PREFIXES, FEED_PREFIX, "consent/", "node/", "presence/")


def build_replacement(key: str, now: float) -> Put | None:
    """Return what replaces the damaged runtime document at `key`, or None to delete it."""
    # Readers ignore the versions that they have seen. No feed changes once a nanosecond.
    return Put(key, encode_emptied_feed(int(now * 1e9))) if key.startswith(FEED_PREFIX) else None
