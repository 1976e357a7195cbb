"""The documents that running processes write again. An archive holds all others."""

from lattice_exchange.store.base import FEED_PREFIX, Document, Put, encode_emptied_feed
from lattice_exchange.store.key_families import KeyFamily, list_prefixes

RUNTIME_PREFIXES = list_prefixes(KeyFamily.RUNTIME)


def omit_runtime_document(document: Document) -> Document | None:
    """Return `document`, or None if it is under `RUNTIME_PREFIXES`."""
    return None if document.key.startswith(RUNTIME_PREFIXES) else document


def build_replacement(key: str, now: float) -> Put | None:
    """Return what replaces the damaged runtime document at `key`, or None to delete it."""
    # Readers ignore the versions that they have seen. No feed changes once a nanosecond.
    return Put(key, encode_emptied_feed(int(now * 1e9))) if key.startswith(FEED_PREFIX) else None
