"""The one declaration of the stored keys. Archives, restores and verifications derive from it."""

import enum

from lattice_exchange.store.base import FEED_PREFIX, TRANSACTION_PREFIX
from lattice_exchange.store.leases import LEASE_PREFIXES


class KeyFamily(enum.Enum):
    """What an archive and a restore do with a key."""

    RUNTIME = enum.auto()
    """Running processes write it again, so no archive has it."""
    RECOVERY = enum.auto()
    """An archiver or a restore records the store's history in it."""
    MARKET = enum.auto()
    """It is archived and restored."""
    SOLD = enum.auto()
    """A sale makes it permanent, and a verification then requires it."""


# The longest matching prefix applies.
_PREFIXES = {
    KeyFamily.RUNTIME: (
        *LEASE_PREFIXES,
        FEED_PREFIX,
        "archiver/",
        "consent/",
        "group-cache/",
        "group-label/",
        "index/",
        "node/",
        "presence/",
        "task-networks/",
    ),
    KeyFamily.RECOVERY: ("archive/",),
    KeyFamily.MARKET: (
        TRANSACTION_PREFIX,
        "audit/",
        "blob/",
        "blob-chunk/",
        "console-session/",
        "directory/",
        "enrollment/",
        "evidence/",
        "group-schedule/",
        "group/",
        "issued/",
        "key-ring/",
        "market/",
        "migration/",
        "pilot/",
        "purchase/",
        "purchased-score/",
        "relay/",
        "schema/",
        "seller-checkpoint/",
        "task-history/",
        "task-quota/",
        "task-storage/",
        "update-usage/",
        "valuation/",
        # Migrations delete these.
        "joined-lineages/",
        "lineage-alias/",
        "purchased-model/",
        "task-lineage/",
        "training-sets/",
        "upload-budget",
    ),
    KeyFamily.SOLD: (
        "blob-chunk/task/",
        "chunk-location/",
        "lost/",
        "quote/",
        "task-deletion/",
        "task/",
    ),
}


def list_prefixes(*families: KeyFamily) -> tuple[str, ...]:
    """Return the key prefixes of `families`."""
    return tuple(prefix for family in families for prefix in _PREFIXES[family])


def find_key_family(key: str) -> KeyFamily | None:
    """Return the family of `key`, or None if it is not declared."""
    matches = {x: family for family in KeyFamily for x in _PREFIXES[family] if key.startswith(x)}
    return matches[max(matches, key=len)] if matches else None
