"""The contract of one migration of the exchange's stores."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from lattice_exchange.store.base import Store

Conversion = Callable[[Store], Awaitable[None]]


@dataclass(frozen=True)
class Migration:
    """One change of stored formats.

    A conversion must be idempotent, because a crash repeats it. Its writes must be conditional on
    what it has read, because a paused process can resume it after other nodes have started to
    serve. It also runs on an empty store.

    Attributes:
        convert_market_store: Runs on the store that holds the ledger.
        convert_buyer_store: Runs on every store that can hold buyers' documents, which includes the
            ledger's. It runs again when a buyer store is restored alone.
        is_online: The release works without it, writing the earlier format and reading both. It
            then waits for `lattice operator finalize-upgrade`, and runs while nodes serve.
            Otherwise a starting node applies it first. Clear it with the earlier format's code.
    """

    name: str
    convert_market_store: Conversion | None = None
    convert_buyer_store: Conversion | None = None
    is_online: bool = False
