"""A worker's view of the market's cache files. Each is mapped when it is first used.

The node holds only some profiles. A job that needs others ends with `MissingProfiles`, and the node
runs it again once it has fetched them. Its earlier steps are then in the result cache.
"""

import os
import resource
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import wraps
from typing import ParamSpec, TypeVar, cast, overload

from cachetools import LRUCache
from cachetools.func import ttl_cache

from lattice_exchange.exchange.workers.cache_files import OnDemandObject
from lattice_exchange.valuation.market.market import Market, MarketSummary
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock

ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")

# Each takes about 30 KB of a worker's own memory.
_MAX_MAPPED_PROFILE_COUNT = 1_024
_RELEASE_INTERVAL_SECONDS = 1.0


def _compute_mapping_limit() -> int:
    """Each mapping holds a file descriptor, and they may take half of all."""
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    if descriptor_limit == resource.RLIM_INFINITY:
        return _MAX_MAPPED_PROFILE_COUNT
    return min(_MAX_MAPPED_PROFILE_COUNT, descriptor_limit // 2)


_mapped_profiles: LRUCache[str, OnDemandObject] = LRUCache(_compute_mapping_limit())
_mapped_blocks: dict[str, OnDemandObject] = {}


@dataclass(frozen=True)
class MarketPaths:
    """The path of each block, and where each seller's profile is if the node holds it."""

    profiles: dict[str, str]
    blocks: tuple[str, ...]


@dataclass(frozen=True)
class MissingProfiles:
    """The result of a job that needs the profiles of `seller_ids`."""

    seller_ids: Sequence[str]


class _MissingProfilesError(Exception):
    """Its arguments are the seller IDs."""


def report_missing_profiles(
    job: Callable[ParametersT, ResultT],
) -> Callable[ParametersT, ResultT | MissingProfiles]:
    """Decorate each job that reads the profiles of a `MappedMarket`."""

    @wraps(job)
    def run_job(*args: ParametersT.args, **kwargs: ParametersT.kwargs) -> ResultT | MissingProfiles:
        try:
            return job(*args, **kwargs)
        except _MissingProfilesError as error:
            return MissingProfiles(error.args)

    return run_job


class MappedMarket(Market):
    """A market whose arrays all workers share."""

    def __init__(self, summary: MarketSummary, paths: MarketPaths) -> None:
        for path in _mapped_blocks.keys() - paths.blocks:
            del _mapped_blocks[path]
        super().__init__(_LazyProfiles(paths.profiles), summary, _LazyBlocks(paths.blocks))
        self._paths = paths.profiles

    def require_profiles(self, seller_ids: Iterable[str]) -> None:
        """End the job unless the node holds all these profiles."""
        if missing_ids := [key for key in seller_ids if not _is_available(self._paths[key])]:
            raise _MissingProfilesError(*missing_ids)


class _LazyProfiles(Mapping[str, SellerProfile]):
    def __init__(self, paths: dict[str, str]) -> None:
        self._paths = paths

    def __getitem__(self, seller_id: str) -> SellerProfile:
        path = self._paths[seller_id]
        try:
            if (profile := _mapped_profiles.get(path)) is None:
                profile = _mapped_profiles[path] = OnDemandObject(path)
            return cast(SellerProfile, profile.get_value())
        except OSError as error:
            # A damaged file is deleted before the job returns, and its error has no number.
            if isinstance(error, FileNotFoundError) or error.errno is None:
                raise _MissingProfilesError(seller_id) from None
            raise

    def __contains__(self, seller_id: object) -> bool:
        return seller_id in self._paths

    def __iter__(self) -> Iterator[str]:
        return iter(self._paths)

    def __len__(self) -> int:
        return len(self._paths)


class _LazyBlocks(Sequence[ProfileBlock]):
    def __init__(self, paths: Sequence[str]) -> None:
        self._paths = paths

    @overload
    def __getitem__(self, index: int) -> ProfileBlock: ...

    @overload
    def __getitem__(self, index: slice) -> Sequence[ProfileBlock]: ...

    def __getitem__(self, index: int | slice) -> ProfileBlock | Sequence[ProfileBlock]:
        if isinstance(index, slice):
            return _LazyBlocks(self._paths[index])
        if (path := self._paths[index]) not in _mapped_blocks:
            _mapped_blocks[path] = OnDemandObject(path)
        return cast(ProfileBlock, _mapped_blocks[path].get_value())

    def __len__(self) -> int:
        return len(self._paths)


@ttl_cache(maxsize=1, ttl=_RELEASE_INTERVAL_SECONDS)
def release_deleted_profiles() -> None:
    """Unmap the profiles that the node has evicted, whose space is otherwise not freed."""
    for path in [path for path in _mapped_profiles if not os.path.exists(path)]:
        del _mapped_profiles[path]


def _is_available(path: str) -> bool:
    return path in _mapped_profiles or os.path.exists(path)
