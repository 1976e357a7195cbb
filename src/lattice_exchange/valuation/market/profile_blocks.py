"""The fields of many profiles that concern the whole market, as contiguous arrays.

A block is immutable. When a profile changes only its block is rebuilt, and results that were
computed from the other blocks stay valid.
"""

import hashlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Self, TypeVar

import numpy as np

from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.market.seller_index import SellerIndex
from lattice_exchange.valuation.statistics.distance import Embedding
from lattice_exchange.valuation.statistics.fingerprints import MomentEstimates, pool_covariances

ItemT = TypeVar("ItemT")

BLOCK_SIZE = 128


@dataclass(frozen=True)
class ProfileBlock:
    """Up to `BLOCK_SIZE` sellers. Every field is in the order of `seller_ids`.

    Attributes:
        block_id: Changes whenever any other field does.
        embeddings: The sellers' embeddings, stacked along a new first axis.
    """

    block_id: str
    seller_ids: tuple[str, ...]
    listing_sequences: tuple[int, ...]
    index: SellerIndex
    embeddings: Embedding
    means: MomentEstimates
    pooled_covariances: MomentEstimates
    reference_copy_ids: frozenset[str]

    @classmethod
    def from_profiles(cls, profiles: Sequence[SellerProfile]) -> Self:
        """Stack `profiles`, which must not be empty."""
        contents = repr([(p.seller_id, p.listing_sequence, p.evidence_id) for p in profiles])
        return cls(
            block_id=hashlib.sha256(contents.encode()).hexdigest()[:32],
            seller_ids=tuple(profile.seller_id for profile in profiles),
            listing_sequences=tuple(profile.listing_sequence for profile in profiles),
            index=SellerIndex.from_profiles(profiles),
            embeddings=Embedding(
                np.stack([profile.embedding.points for profile in profiles]),
                np.stack([profile.embedding.squared_norms for profile in profiles]),
            ),
            means=MomentEstimates.concatenate_tables([p.fingerprint.means for p in profiles]),
            pooled_covariances=MomentEstimates.concatenate_tables(
                [pool_covariances(profile.fingerprint) for profile in profiles]
            ),
            reference_copy_ids=frozenset(p.seller_id for p in profiles if p.is_reference_copy),
        )


def split_into_blocks(items: Sequence[ItemT]) -> Iterator[Sequence[ItemT]]:
    """Yield consecutive slices of `items` that each fill a block, and then the remainder."""
    return (items[start : start + BLOCK_SIZE] for start in range(0, len(items), BLOCK_SIZE))
