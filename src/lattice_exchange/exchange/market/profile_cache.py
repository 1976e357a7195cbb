"""The recently used profiles of a node, as files that are named by their inputs.

A node fetches a missing profile from the seller's owner. It builds the file only if it is that
owner, or if the owner does not provide an intact copy in time. The files outlive the process.
"""

import asyncio
import os
import uuid
from contextlib import suppress
from pathlib import Path
from weakref import WeakValueDictionary

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.index_entries import IndexEntry
from lattice_exchange.exchange.market.peer_queries import Peers, ProfileRequest, ask_owner
from lattice_exchange.exchange.market.profile_builder import LazyPrior, ProfileBuilder, ProfileQuery
from lattice_exchange.exchange.market.retained_files import RetainedFiles
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.cache_files import (
    CacheFile,
    compute_code_fingerprint,
    is_content_intact,
    read_verified_content,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# With more, the last ones would time out behind the first, and be built instead.
_MAX_CONCURRENT_FETCH_COUNT = 32


class ProfileCache:
    """Holds at most `capacity_bytes` of profiles, besides those of running jobs."""

    def __init__(
        self,
        builder: ProfileBuilder,
        peers: Peers,
        directory: Path,
        capacity_bytes: int,
        metrics: NodeMetrics,
    ) -> None:
        self.builder = builder
        self.peers = peers
        self._metrics = metrics
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory.resolve()
        self.retained = RetainedFiles(capacity_bytes)
        # A path has one `CacheFile` at a time, or an old one would delete a newer one's file.
        self._referenced: WeakValueDictionary[str, CacheFile] = WeakValueDictionary()
        self._fetch_slots = asyncio.Semaphore(_MAX_CONCURRENT_FETCH_COUNT)
        self._loads: KeyedTasks[CacheFile] = KeyedTasks("load_profile")
        self._builds: KeyedTasks[tuple[CacheFile, IndexEntry]] = KeyedTasks("build_profile")
        for name in os.listdir(self._directory):
            file = self._get_file(name)
            if name.startswith(compute_code_fingerprint()):
                self.retained.add_file(name, file)

    def get_path(self, profile_id: str) -> str:
        """Return where the profile is while this node holds it."""
        return f"{self._directory}/{profile_id}"

    def find_file(self, profile_id: str) -> CacheFile | None:
        """Return the profile if this node holds it. A worker verifies it when it maps it."""
        self.retained.mark_used(profile_id)
        file = self._referenced.get(profile_id)
        return file if file and file.exists() else None

    async def load_file(
        self, query: ProfileQuery, prior: LazyPrior, *, is_urgent: bool
    ) -> CacheFile:
        """Return the profile's file, which exists for as long as it is referenced."""
        profile_id = query.inputs.compute_profile_id()
        return self.find_file(profile_id) or await asyncio.shield(
            self._loads.start_task(
                (profile_id, is_urgent), self._load_missing, ProfileRequest(query, is_urgent), prior
            )
        )

    async def build_profile(
        self, query: ProfileQuery, prior: LazyPrior, *, is_urgent: bool
    ) -> tuple[CacheFile, IndexEntry]:
        """Build the profile on this node. Concurrent calls share one job."""

        async def run_build() -> tuple[CacheFile, IndexEntry]:
            written = self._allocate_temporary_file()
            entry = await self.builder.run_build(
                market_jobs.write_profile, query, prior, written, is_urgent=is_urgent
            )
            return self._add_file(profile_id, written, "build"), entry

        profile_id = query.inputs.compute_profile_id()
        return await asyncio.shield(self._builds.start_task((profile_id, is_urgent), run_build))

    async def answer_request(self, request: ProfileRequest, prior: LazyPrior) -> bytes | None:
        """Return the content of the profile that a peer asks for, or None if this node cannot."""
        inputs = request.query.inputs
        file = self.find_file(inputs.compute_profile_id())
        if not (file or request.is_cached_only) and inputs.prior_sample_id == prior.sample_id:
            file = await self._load_as_owner(request, prior)
        with suppress(OSError):
            return await asyncio.to_thread(read_verified_content, file) if file else None
        return None

    async def close(self) -> None:
        """Cancel the running fetches and builds."""
        await self._loads.close()
        await self._builds.close()

    async def _load_missing(self, request: ProfileRequest, prior: LazyPrior) -> CacheFile:
        try:
            async with self._fetch_slots:
                file = await self._fetch_file(request)
            return file or await self._load_as_owner(request, prior)
        except OSError as error:  # Another node can serve the request.
            message = f"the node cannot cache a profile: {error.strerror}"
            raise LatticeError(ErrorCode.UNAVAILABLE, message) from error

    async def _load_as_owner(self, request: ProfileRequest, prior: LazyPrior) -> CacheFile:
        query, is_urgent = request.query, request.is_urgent
        return (
            await self._fetch_file(ProfileRequest(query, is_urgent, is_cached_only=True))
            or self.find_file(query.inputs.compute_profile_id())
            or (await self.build_profile(query, prior, is_urgent=is_urgent))[0]
        )

    async def _fetch_file(self, request: ProfileRequest) -> CacheFile | None:
        if (content := await ask_owner(self.peers, request)) is None:
            return None
        written = self._allocate_temporary_file()
        if not await asyncio.to_thread(_write_if_intact, content, written):
            return None
        return self._add_file(request.query.inputs.compute_profile_id(), written, "peer")

    def _allocate_temporary_file(self) -> CacheFile:
        if not self._directory.is_dir():
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        return CacheFile(self._directory / f"partial-{uuid.uuid4().hex}")

    def _add_file(self, profile_id: str, written: CacheFile, source: str) -> CacheFile:
        """Workers open a profile by its name, so it gets that name only when it is complete."""
        self._metrics.profile_loads.labels(source).inc()
        file = self._get_file(profile_id)
        os.replace(written, file)
        self.retained.add_file(profile_id, file)
        return file

    def _get_file(self, profile_id: str) -> CacheFile:
        if (file := self._referenced.get(profile_id)) is None:
            file = self._referenced[profile_id] = CacheFile(self._directory / profile_id)
        return file


def _write_if_intact(content: bytes, file: CacheFile) -> bool:
    return is_content_intact(memoryview(content)) and Path(file).write_bytes(content) > 0
