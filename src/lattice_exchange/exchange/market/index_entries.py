"""A seller's entry in the market's index, in the form that the store and other nodes receive."""

import os
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock


class _EncodedArray(NamedTuple):
    dtype: str
    shape: tuple[int, ...]
    content: bytes


class IndexEntry(NamedTuple):
    """It holds no pickle, so write access to the store lets nobody run code on a node.

    Attributes:
        profile_bytes: The size of the profile's file.
        arrays: Those of the seller's `ProfileBlock`.
    """

    seller_id: str
    evidence_id: str
    class_indices: tuple[int, ...]
    is_reference_copy: bool
    profile_bytes: int
    arrays: list[_EncodedArray]

    @classmethod
    def from_profile(cls, profile: SellerProfile, file: FilePath) -> Self:
        """Return the entry of `profile`, which has its copy evidence and was saved to `file`."""
        arrays = ProfileBlock.from_profile(profile).list_arrays()
        return cls(
            profile.seller_id,
            profile.evidence_id,
            tuple(profile.moments.counts.nonzero()[0].tolist()),
            bool(profile.is_reference_copy),
            os.path.getsize(file),
            [_EncodedArray(array.dtype.str, array.shape, array.tobytes()) for array in arrays],
        )

    def decode_block(self) -> ProfileBlock:
        """Return the block of this seller alone."""
        arrays = [np.frombuffer(x.content, x.dtype).reshape(x.shape) for x in self.arrays]
        return ProfileBlock.from_arrays([self.seller_id], [self.evidence_id], arrays)
