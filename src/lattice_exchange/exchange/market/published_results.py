"""The latest recomputable result of one kind about each seller, stored for nodes that start later.

Any node may overwrite one, and a write may be lost. A reader therefore names the inputs that it
expects, and treats every other result as absent.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

import msgspec

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.base import Put, Store

_MAX_WRITE_COUNT = 128


class _PublishedResult(msgspec.Struct, frozen=True):
    """`input_id` covers the code that wrote `content`, and so its format."""

    input_id: str
    content: bytes
    format_version: int = 1


class PublishedResults:
    """The documents under `prefix`, by seller ID."""

    def __init__(self, store: Store, prefix: str) -> None:
        self._store = store
        self._prefix = prefix
        self._unwritten: dict[str, _PublishedResult] = {}
        self._writer: KeyedTasks[None] = KeyedTasks("publish_results")

    async def read_results(self, input_ids: Mapping[str, str]) -> dict[str, bytes]:
        """Return the results whose inputs are `input_ids`, by seller ID, from any replica."""
        results = {key: self._unwritten[key] for key in input_ids.keys() & self._unwritten.keys()}
        with suppress(LatticeError):
            keys = [self._prefix + seller_id for seller_id in input_ids.keys() - results.keys()]
            documents = await self._store.get_many(keys, allow_stale=True) if keys else {}
            for key, document in documents.items():
                results[key.removeprefix(self._prefix)] = document.decode(_PublishedResult)
        return {key: x.content for key, x in results.items() if x.input_id == input_ids[key]}

    def publish_result(self, seller_id: str, input_id: str, content: bytes) -> None:
        """Store `content` in the background, so that no quote waits for a primary."""
        self._unwritten[seller_id] = _PublishedResult(input_id, content)
        self._writer.start_task(self._prefix, self._write_results)

    async def wait_for_writes(self) -> None:
        """Return once the results so far are stored, or their write has failed."""
        if (task := self._writer.get_task(self._prefix)) is not None:
            await asyncio.wait([task])

    async def close(self) -> None:
        """Cancel the pending writes."""
        await self._writer.close()

    async def _write_results(self) -> None:
        """After an error, the next `publish_result` tries again."""
        while batch := list(self._unwritten.items())[:_MAX_WRITE_COUNT]:
            await self._store.put_many(
                [Put(self._prefix + key, msgspec.msgpack.encode(result)) for key, result in batch]
            )
            for seller_id, result in batch:
                if self._unwritten[seller_id] is result:
                    del self._unwritten[seller_id]
