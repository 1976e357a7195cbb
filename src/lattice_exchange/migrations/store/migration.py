"""The contract of one migration of the exchange's store."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.store.base import Store


@dataclass(frozen=True)
class Migration:
    """One change of stored formats.

    A conversion must be idempotent, because a crash repeats it. Its writes must be conditional on
    what it has read, because a paused process can resume it after other nodes have started to
    serve. It also runs on an empty store.

    Attributes:
        convert_store: Needs only the store.
        convert_with_config: Also needs the node's configuration, which is None in a restore that
            was given a `store.toml`.
        is_online: The release works without it, writing the earlier format and reading both. It
            then waits for `lattice operator finalize-upgrade`, and runs while nodes serve.
            Otherwise a starting node applies it first. Clear it with the earlier format's code.
    """

    name: str
    convert_store: Callable[[Store], Awaitable[None]] | None = None
    convert_with_config: Callable[[Store, ExchangeConfig | None], Awaitable[None]] | None = None
    is_online: bool = False
