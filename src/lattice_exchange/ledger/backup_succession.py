"""Finds confirmed data that one backup has and its intended replacement lacks."""

import hashlib
from collections.abc import AsyncIterable

from lattice_exchange.store.base import Document

# The exchange never deletes these documents before they expire, and never changes their values.
_IMMUTABLE_PREFIXES = (
    "blob-chunk/",
    "blob/evidence/",
    "blob/purchased-model/",
    "blob/schema/",
    "directory/action/",
    "directory/log/",
    "evidence/log/",
    "evidence/pilot/",
    "schema/",
)
# The same, but their values can change.
_RETAINED_PREFIXES = (
    "audit/failure/",
    "audit/report/",
    "blob/task/",
    "enrollment/",
    "purchase/",
    "purchased-model/",
    "quote/",
    "seller-checkpoint/",
    "task/",
)

SavedDocuments = AsyncIterable[tuple[str, Document]]
"""Each document of a backup, after the name of its buyer store or an empty string."""


async def describe_lost_document(
    old_documents: SavedDocuments, new_documents: SavedDocuments, now: float
) -> str | None:
    """Describe one of `old_documents` that has not expired at `now`, and is absent or changed."""
    # A restore can join or separate stores, so a document may be in any of them.
    required = {
        document.key: (name, _hash_immutable_value(document))
        async for name, document in old_documents
        if document.key.startswith(_IMMUTABLE_PREFIXES + _RETAINED_PREFIXES)
        and (document.expires_at is None or document.expires_at > now)
    }
    async for name, document in new_documents:
        _, expected_hash = required.pop(document.key, (name, None))
        if expected_hash is not None and expected_hash != _hash_immutable_value(document):
            return f"{describe_store(name)} has another value of {document.key}"
    losses = (f"{describe_store(name)} lacks {key}" for key, (name, _) in required.items())
    return next(losses, None)


def describe_store(name: str) -> str:
    """Return how a message names the buyer store `name`, or the ledger's store if it is empty."""
    return f"buyer_stores.{name}" if name else "the store"


def _hash_immutable_value(document: Document) -> bytes | None:
    is_immutable = document.key.startswith(_IMMUTABLE_PREFIXES)
    return hashlib.sha256(document.value).digest() if is_immutable else None
