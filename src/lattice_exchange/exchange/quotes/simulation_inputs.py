"""Cache files of the sellers' sketches and mixtures, which only a simulation reads."""

import asyncio
from collections.abc import Awaitable, Callable, MutableMapping, Sequence
from functools import partial

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot
from lattice_exchange.exchange.market.mixture_store import MixtureStore
from lattice_exchange.exchange.quotes.simulation_jobs import ReleaseFiles
from lattice_exchange.exchange.tasks.file_cache import FileCache
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile, save_object

_MAX_CACHED_BYTES = 2 * 2**30


class SimulationInputs:
    """Reads each input from the store once, while it stays among the recently used."""

    def __init__(
        self, evidence: EvidenceStore, mixtures: MixtureStore, cache_directory: CacheDirectory
    ) -> None:
        self._evidence = evidence
        self._mixtures = mixtures
        self._cache_directory = cache_directory
        self._files: MutableMapping[str, CacheFile] = FileCache(
            _MAX_CACHED_BYTES, lambda file: file
        )
        self._reads: KeyedTasks[CacheFile] = KeyedTasks("read_simulation_input")

    async def load_releases(
        self, seller_ids: Sequence[str], snapshot: MarketSnapshot
    ) -> dict[str, ReleaseFiles]:
        """Return, by seller ID, the files of what its profile in `snapshot` sells."""
        commitment_ids = [snapshot.listings[key].commitment_id for key in seller_ids]
        pilot_ids = {x for key in seller_ids for x in snapshot.profiles[key].inputs.solo_pilot_ids}
        mixture_hashes = await self._mixtures.list_content_hashes(commitment_ids, pilot_ids)
        files = await gather_or_cancel(
            map(self._load_release_files, commitment_ids, mixture_hashes)
        )
        return dict(zip(seller_ids, files, strict=True))

    async def close(self) -> None:
        """Cancel the unfinished reads."""
        await self._reads.close()

    async def _load_release_files(
        self, commitment_id: str, mixture_hashes: list[str]
    ) -> ReleaseFiles:
        read_sketch = partial(self._evidence.get_sketch, commitment_id)
        return ReleaseFiles(
            await self._load_file(f"sketch/{commitment_id}", read_sketch),
            [
                await self._load_file(f"mixture/{key}", partial(self._mixtures.get_payload, key))
                for key in mixture_hashes
            ],
        )

    async def _load_file(self, key: str, read_value: Callable[[], Awaitable[object]]) -> CacheFile:
        async def write_file() -> CacheFile:
            file = self._cache_directory.allocate_file("simulation")
            await asyncio.to_thread(save_object, await read_value(), file)
            self._files[key] = file
            return file

        if (cached := self._files.get(key)) is not None and cached.exists():
            return cached
        return await asyncio.shield(self._reads.start_task(key, write_file))
