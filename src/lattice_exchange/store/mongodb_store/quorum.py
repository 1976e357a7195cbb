"""The replicated store, with every operation of a quote independent of the primary."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from functools import partial
from typing import TypeVar

from cachetools import LRUCache

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import (
    Document,
    FeedChanges,
    LogTail,
    Put,
    StoreError,
    create_revision,
)
from lattice_exchange.store.batching import Batcher, OverlappingBatcher
from lattice_exchange.store.hedging import Hedger
from lattice_exchange.store.mongodb_store import quorum_reads
from lattice_exchange.store.mongodb_store.feeds import find_feed_changes
from lattice_exchange.store.mongodb_store.quorum_reads import AppliedDocuments, Selector
from lattice_exchange.store.mongodb_store.replica_link import ReplicaLink
from lattice_exchange.store.mongodb_store.rows import (
    build_prefix_filter,
    decode_document,
    encode_put,
)
from lattice_exchange.store.mongodb_store.store import MongoStore
from lattice_exchange.store.settings import MongoConfig

T = TypeVar("T")

_MIN_HEDGE_DELAY_SECONDS = 0.2
# While reads queue, a node sends one query to two replicas this often.
_READ_INTERVAL_SECONDS = 0.03
_MAX_READ_BATCH_SIZE = 2000
_MAX_CACHED_DOCUMENT_COUNT = 10_000


class QuorumMongoStore(MongoStore):
    """Reads logs from two replicas, hedges other reads on them, and spools late insertions."""

    def __init__(self, config: MongoConfig) -> None:
        super().__init__(config)
        self._hedger = Hedger(_MIN_HEDGE_DELAY_SECONDS)
        self._selections = OverlappingBatcher(
            self._read_selectors, min_interval_seconds=_READ_INTERVAL_SECONDS
        )
        self._applied_reads = Batcher(self._read_applied, max_batch_size=_MAX_READ_BATCH_SIZE)
        self._committed_documents: LRUCache[str, Document] = LRUCache(_MAX_CACHED_DOCUMENT_COUNT)

    async def get_many(
        self, keys: Iterable[str], *, allow_stale: bool = False
    ) -> dict[str, Document]:
        key_list = list(keys)

        async def confirm_on_quorum() -> dict[str, Document]:
            replies = await quorum_reads.read_applied(self._replicas, map(Selector, key_list))
            document = await self._confirm_document(key_list[0], replies)
            # Only a revision never recurs. Absence can, and so can the value of a ledger row.
            if document is None or not document.revision:
                raise _build_unconfirmed_error(key_list[0])
            return {document.key: document}

        if allow_stale and key_list:
            return await self._get_committed(key_list)
        if len(key_list) == 1:
            return await self._hedge_read(partial(super().get_many, key_list), confirm_on_quorum)
        return await super().get_many(key_list)

    async def scan_documents(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int = 1000,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[Document]:
        async def scan_replica(link: ReplicaLink) -> list[Document]:
            cursor = link.committed.find(build_prefix_filter(prefix, after, reverse), limit=limit)
            return [decode_document(row) async for row in cursor.sort("_id", -1 if reverse else 1)]

        scan_primary = partial(
            super().scan_documents,
            prefix,
            after=after,
            limit=limit,
            reverse=reverse,
            allow_stale=allow_stale,
        )
        if not allow_stale or limit <= 0:
            return await scan_primary()
        # The primary is preferred, because a scan's caller cannot tell that a secondary lags.
        return await self._hedge_read(scan_primary, lambda: self._replicas.call_any(scan_replica))

    async def find_last_key(self, prefix: str) -> str:
        replies = await self._selections.submit_request(Selector(prefix, is_prefix=True))
        return quorum_reads.find_last_key(replies, prefix)

    async def read_log_tail(self, prefix: str, after: str) -> LogTail:
        return await self._hedge_read(
            partial(quorum_reads.read_log_tail, self._replicas, prefix, after),
            partial(super().read_log_tail, prefix, after),
        )

    async def get_monotonic(self, key: str) -> Document | None:
        replies = await self._selections.submit_request(Selector(key))
        try:
            document = await self._confirm_document(key, replies)
        except StoreError:
            return await super().get_monotonic(key)
        if document is not None:
            self._committed_documents[key] = document
        return document

    async def read_feed(self, name: str, after_version: int) -> FeedChanges:
        async def read_from_quorum() -> FeedChanges:
            replies = await self._replicas.call_quorum(
                lambda link: find_feed_changes(link.committed.database, name, after_version)
            )
            return max(replies, key=lambda changes: changes.version)

        read_from_primary = partial(super().read_feed, name, after_version)
        return await self._hedge_read(read_from_quorum, read_from_primary)

    async def get_replica_copies(self, keys: Collection[str]) -> list[Document]:
        async def read_from_quorum() -> list[Document]:
            replies = await quorum_reads.read_applied(self._replicas, map(Selector, keys))
            return list({document for reply in replies for document in reply.values()})

        read_from_primary = partial(super().get_replica_copies, keys)
        return await self._hedge_read(read_from_quorum, read_from_primary) if keys else []

    async def insert_immutable(self, put: Put) -> None:
        await self._require_format()
        await self._spool.insert_row(encode_put(put, create_revision()))

    async def get_immutable(self, key: str) -> Document | None:
        return await self._find_in_spools_first(key)

    async def close(self) -> None:
        await self._selections.close()
        await self._applied_reads.close()
        await super().close()

    async def _hedge_read(self, *reads: Callable[[], Awaitable[T]]) -> T:
        await self._require_format()
        return await self._hedger.get_first_result(*reads)

    async def _read_applied(self, groups: list[list[Selector]]) -> list[AppliedDocuments]:
        selectors = [selector for group in groups for selector in group]
        return [await quorum_reads.read_applied(self._replicas, selectors)] * len(groups)

    async def _read_selectors(self, selectors: list[Selector]) -> list[AppliedDocuments]:
        # The alternative serves a node that reaches no secondary.
        replies = await self._hedge_read(
            partial(self._applied_reads.submit_request, selectors),
            partial(self._select_on_primary, set(selectors)),
        )
        return [replies] * len(selectors)

    async def _select_on_primary(self, selectors: set[Selector]) -> AppliedDocuments:
        prefixes = [key for key, is_prefix in selectors if is_prefix]
        documents, last_keys = await asyncio.gather(
            super().get_many(key for key, is_prefix in selectors if not is_prefix),
            asyncio.gather(*map(super().find_last_key, prefixes)),
        )
        self._committed_documents.update(documents)
        return [{key: Document(key, b"", "") for key in last_keys} | documents] * self.quorum_size

    async def _confirm_document(self, key: str, replies: AppliedDocuments) -> Document | None:
        """Return what both `replies` hold at `key`, if it is committed, or raise `StoreError`."""
        document, other_document = (reply.get(key) for reply in replies)
        if document == other_document and (
            document is None
            or document == self._committed_documents.get(key)
            or await quorum_reads.is_committed(self._replicas, document)
        ):
            return document
        raise _build_unconfirmed_error(key)

    async def _get_committed(self, keys: list[str]) -> dict[str, Document]:
        """Read from the quickest replica. It may lag, so keys that it lacks are read again."""

        async def read_from_quorum() -> dict[str, Document]:
            first, second = await self._replicas.call_quorum(partial(_find_committed, missing_keys))
            return first | second

        await self._require_format()
        documents = await self._replicas.call_any(partial(_find_committed, keys))
        if missing_keys := [key for key in keys if key not in documents]:
            read_from_primary = partial(super().get_many, missing_keys, allow_stale=True)
            documents |= await self._hedge_read(read_from_primary, read_from_quorum)
        return documents


async def _find_committed(keys: list[str], link: ReplicaLink) -> dict[str, Document]:
    return await quorum_reads.find_documents(link.committed, keys)


def _build_unconfirmed_error(key: str) -> StoreError:
    return StoreError(ErrorCode.UNAVAILABLE, f"no majority of store replicas confirmed {key=}")
