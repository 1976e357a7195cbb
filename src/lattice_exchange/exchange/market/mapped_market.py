"""A worker's view of the market's cache files. A profile is mapped when it is first used."""

import resource
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from cachetools import LRUCache

from lattice_exchange.exchange.workers.cache_files import load_object
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock

_MAX_MAPPED_PROFILE_COUNT = 4_096


def _compute_mapping_limit() -> int:
    """Each mapping holds a file descriptor, and they may take half of all."""
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    if descriptor_limit == resource.RLIM_INFINITY:
        return _MAX_MAPPED_PROFILE_COUNT
    return min(_MAX_MAPPED_PROFILE_COUNT, descriptor_limit // 2)


_mapped_profiles: LRUCache[str, SellerProfile] = LRUCache(_compute_mapping_limit())
_mapped_blocks: dict[str, ProfileBlock] = {}


@dataclass(frozen=True)
class MarketPaths:
    """The path of each seller's profile, by seller ID, and of each block."""

    profiles: dict[str, str]
    blocks: tuple[str, ...]


class _LazyProfiles(Mapping[str, SellerProfile]):
    def __init__(self, paths: dict[str, str]) -> None:
        self._paths = paths

    def __getitem__(self, seller_id: str) -> SellerProfile:
        path = self._paths[seller_id]
        if (profile := _mapped_profiles.get(path)) is None:
            profile = _mapped_profiles[path] = load_object(path)
        return profile

    def __contains__(self, seller_id: object) -> bool:
        return seller_id in self._paths

    def __iter__(self) -> Iterator[str]:
        return iter(self._paths)

    def __len__(self) -> int:
        return len(self._paths)


def map_market_files(paths: MarketPaths) -> tuple[Mapping[str, SellerProfile], list[ProfileBlock]]:
    """Return the profiles and blocks at `paths`, and release the mappings of all others."""
    for path in set(_mapped_profiles).difference(paths.profiles.values()):
        del _mapped_profiles[path]
    blocks = {path: _mapped_blocks.get(path) or load_object(path) for path in paths.blocks}
    _mapped_blocks.clear()
    _mapped_blocks.update(blocks)
    return _LazyProfiles(paths.profiles), list(blocks.values())
