"""Restores the copies and tombstones that a server has missed or lost.

Invariants:
    1. Only a tombstone, or a deleted path that the caller names, causes a removal.
    2. Nothing is reported as lost unless every server has answered.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from lattice_exchange.objects.base import (
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectUnavailableError,
    RepairReport,
)
from lattice_exchange.objects.link import ServerLink
from lattice_exchange.objects.names import encode_content, is_enclosed, select_enclosing_paths
from lattice_exchange.objects.quorum import COPY_COUNT, Quorum, call_servers
from lattice_exchange.objects.volume import TOMBSTONE_SHARDS

T = TypeVar("T")

_CONCURRENCY = 4


class Repair:
    """One comparison of the servers with each other and with the live names.

    Args:
        quorum: The servers.
        max_absence_seconds: An unreachable server is assumed to have its copies for this long, so
            that a restart does not copy two thirds of all objects.
    """

    def __init__(self, quorum: Quorum, max_absence_seconds: float) -> None:
        self._quorum = quorum
        self._max_absence_seconds = max_absence_seconds
        self._stored_names: dict[ServerLink, set[str]] = {}
        self._intact_names: dict[ServerLink, set[str]] = {}
        self._lost_names: list[str] = []
        self._restored_count = 0
        self._is_complete = True

    async def copy_tombstones(self) -> bool:
        """Give each reachable server the others' tombstones, and return whether all have them."""
        digests = await call_servers(self._quorum.links, ServerLink.fetch_shard_digests)
        is_complete = len(digests) == len(self._quorum.links)
        for shard in TOMBSTONE_SHARDS:
            if len({answer[shard] for answer in digests.values()}) > 1:
                is_complete &= await self._copy_shard(list(digests), shard)
        return is_complete

    async def repair_copies(
        self, live_names: set[str], deleted_paths: set[str], prefix: str
    ) -> RepairReport:
        """Work as `ObjectStore.repair_objects` describes, for `live_names` under `prefix`."""
        links = self._quorum.links
        listings = await call_servers(links, lambda link: link.fetch_listing(prefix))
        if len(listings) < COPY_COUNT:
            raise ObjectUnavailableError(f"only {len(listings)} object servers list {prefix=}")
        for link, listing in listings.items():
            self._stored_names[link] = set(listing.names)
            self._intact_names[link] = set(listing.names).difference(listing.damaged_names)
        self._is_complete = len(listings) == len(links)
        stored_names = set().union(*self._stored_names.values())
        degraded_names = set(filter(self._is_degraded, live_names))
        doubtful_names = sorted(degraded_names | (stored_names - live_names))
        tombstones = await call_servers(listings, lambda link: link.find_tombstones(doubtful_names))
        self._is_complete &= len(tombstones) == len(listings)
        deleted_paths = deleted_paths.union(*tombstones.values())
        removed_count = await self._remove_stragglers(stored_names, deleted_paths)
        if all(x.absence_seconds >= self._max_absence_seconds for x in links if x not in listings):
            names = sorted(x for x in degraded_names if not is_enclosed(x, deleted_paths))
            await _run_concurrently(self._restore_copies, names)
        unknown_names = [x for x in stored_names - live_names if not is_enclosed(x, deleted_paths)]
        return RepairReport(
            restored_count=self._restored_count,
            removed_count=removed_count,
            lost_names=tuple(sorted(self._lost_names)),
            unknown_names=tuple(sorted(unknown_names)),
            is_complete=self._is_complete,
        )

    async def _copy_shard(self, links: list[ServerLink], shard: str) -> bool:
        paths = await call_servers(links, lambda link: link.fetch_shard(shard))
        all_paths = set().union(*paths.values())
        updated_links = await call_servers(
            paths, lambda link: _run_concurrently(link.delete_objects, all_paths - paths[link])
        )
        return len(updated_links) == len(links)

    def _is_degraded(self, name: str) -> bool:
        intact_count = sum(name in names for names in self._intact_names.values())
        stored_count = sum(name in names for names in self._stored_names.values())
        return intact_count < max(COPY_COUNT, stored_count)

    async def _remove_stragglers(self, stored_names: set[str], deleted_paths: set[str]) -> int:
        """Return the number of copies that were removed."""
        paths = select_enclosing_paths(stored_names, deleted_paths)
        cleaned_links = await call_servers(
            self._stored_names, lambda link: _run_concurrently(link.delete_objects, paths)
        )
        self._is_complete &= len(cleaned_links) == len(self._stored_names)
        return sum(
            is_enclosed(x, paths) for link in cleaned_links for x in self._stored_names[link]
        )

    async def _restore_copies(self, name: str) -> None:
        try:
            stored = encode_content(name, await self._quorum.read_content(name))
        except ObjectDeletedError:
            return
        except (ObjectNotFoundError, ObjectDamagedError):
            self._lost_names.append(name)
            return
        except ObjectUnavailableError:
            self._is_complete = False
            return
        links = [
            x for x in self._quorum.order_links(name, is_write=True) if x in self._stored_names
        ]
        copy_count = sum(name in self._intact_names[link] for link in links)
        # A damaged copy comes first, and is rewritten even if there are enough others.
        for link in sorted(links, key=lambda link: name not in self._stored_names[link]):
            is_needed = copy_count < COPY_COUNT or name in self._stored_names[link]
            if is_needed and name not in self._intact_names[link]:
                try:
                    await link.write_object(name, stored)
                except ObjectDeletedError:
                    return
                except ObjectUnavailableError:
                    continue
                copy_count += 1
                self._restored_count += 1
        self._is_complete &= copy_count >= COPY_COUNT


async def _run_concurrently(call: Callable[[T], Awaitable[object]], items: Iterable[T]) -> None:
    """Call `call` for each of `items`, a few at a time, until one raises."""
    iterator = iter(items)

    async def drain_items() -> None:
        for item in iterator:
            await call(item)

    try:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(_CONCURRENCY):
                tasks.create_task(drain_items())
    except ExceptionGroup as group:
        raise group.exceptions[0] from None
