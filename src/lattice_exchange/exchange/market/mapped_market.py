"""A worker's view of the market's cache files. A profile is mapped when it is first used."""

from collections import OrderedDict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from lattice_exchange.exchange.workers.cache_files import load_object
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock

# Each mapping holds a file descriptor. Mapping a profile again takes about 0.1 ms.
MAX_MAPPED_PROFILE_COUNT = 512

_mapped_profiles: OrderedDict[str, SellerProfile] = OrderedDict()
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
        if path not in _mapped_profiles:
            _mapped_profiles[path] = load_object(path)
        _mapped_profiles.move_to_end(path)
        profile = _mapped_profiles[path]
        if len(_mapped_profiles) > MAX_MAPPED_PROFILE_COUNT:
            _mapped_profiles.popitem(last=False)
        return profile

    def __contains__(self, seller_id: object) -> bool:
        return seller_id in self._paths

    def __iter__(self) -> Iterator[str]:
        return iter(self._paths)

    def __len__(self) -> int:
        return len(self._paths)


def map_market_files(paths: MarketPaths) -> tuple[Mapping[str, SellerProfile], list[ProfileBlock]]:
    """Return the profiles and blocks at `paths`, and release the mappings of all others."""
    for path, profile in list(_mapped_profiles.items()):
        if paths.profiles.get(profile.seller_id) != path:
            del _mapped_profiles[path]
    blocks = {path: _mapped_blocks.get(path) or load_object(path) for path in paths.blocks}
    _mapped_blocks.clear()
    _mapped_blocks.update(blocks)
    return _LazyProfiles(paths.profiles), list(blocks.values())
