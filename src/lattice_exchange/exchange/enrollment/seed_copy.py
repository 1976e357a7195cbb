"""A node's own copy of the enrollment seeds that its derivation key cannot derive again.

A seller answers only one seed for a manifest. A former derivation key may be stolen, so a restored
exchange accepts its seeds only for the manifests that the store had when that key was replaced.
"""

import asyncio
from collections.abc import Mapping
from pathlib import Path

import msgspec
import structlog

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record

_logger = structlog.get_logger()


class _Seeds(msgspec.Struct, frozen=True):
    seeds_by_seller: dict[str, dict[str, bytes]]
    format_version: int = 1


class SeedCopy:
    """Seeds by seller ID and manifest hash, in one file of `data_directory`."""

    def __init__(self, data_directory: str) -> None:
        self._path = Path(data_directory) / "enrollment-seeds.json"
        self._seeds_by_seller = self._read_seeds()

    def find_seed(self, seller_id: str, manifest_hash: str) -> bytes | None:
        """Return the copied seed of a manifest, or None."""
        return self._seeds_by_seller.get(seller_id, {}).get(manifest_hash)

    async def save_seeds(self, seeds_by_seller: Mapping[str, Mapping[str, bytes]]) -> None:
        """Add `seeds_by_seller`. A manifest keeps the seed that was copied first."""
        merged = self._seeds_by_seller | {
            seller_id: {**seeds, **self._seeds_by_seller.get(seller_id, {})}
            for seller_id, seeds in seeds_by_seller.items()
            if seeds
        }
        if merged != self._seeds_by_seller:
            content = msgspec.json.encode(_Seeds(merged))
            await asyncio.to_thread(write_private_file, self._path, content)
            self._seeds_by_seller = merged

    def _read_seeds(self) -> dict[str, dict[str, bytes]]:
        try:
            content = self._path.read_bytes()
            return decode_record(content, _Seeds, msgspec.json.decode).seeds_by_seller
        except FileNotFoundError:
            pass
        except (OSError, ValueError, LatticeError) as error:  # The store replaces a damaged file.
            _logger.error("seed_copy_unreadable", path=str(self._path), error=str(error))
        return {}
