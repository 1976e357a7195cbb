"""A set of sellers and the weight of each source in the training loss."""

import hashlib
from array import array
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.market.profile import SellerProfile

# The buyer's shares of the loss among which `optimized` weighting chooses, besides the pooled one.
BUYER_SHARES = (0.1, 0.3, 0.6)


@dataclass(frozen=True)
class Mix:
    """Sellers in order of ID. Row weights average 1 over all rows, the buyer's included."""

    profiles: tuple[SellerProfile, ...]
    row_weights: tuple[float, ...]
    buyer_row_count: int
    buyer_row_weight: float = 1.0

    @classmethod
    def from_profiles(cls, profiles: Iterable[SellerProfile], buyer_row_count: int) -> Self:
        """Build the pooled mix, in which all rows count equally.

        Raises:
            LatticeError: `invalid_request` if `profiles` is empty.
        """
        ordered = tuple(sorted(profiles, key=lambda profile: profile.seller_id))
        if not ordered:
            raise LatticeError(ErrorCode.INVALID_REQUEST, "a mix must have at least 1 seller")
        return cls(ordered, (1.0,) * len(ordered), buyer_row_count)

    @cached_property
    def key(self) -> str:
        """Identifies the evidence and the weights in a task's cache."""
        if self.row_weights == (self.buyer_row_weight,):  # One seller, under pooled weighting.
            return self.profiles[0].evidence_id
        digest = hashlib.sha256(" ".join([x.evidence_id for x in self.profiles]).encode())
        digest.update(array("d", (*self.row_weights, self.buyer_row_weight)))
        return digest.hexdigest()

    @cached_property
    def row_counts(self) -> FloatArray:
        """Each seller's number of rows, by its sketch."""
        return np.array([profile.moments.row_count for profile in self.profiles])

    @cached_property
    def class_row_counts(self) -> FloatArray:
        """Shape (seller_count, class_count), with the schema's classes. See `SellerProfile`."""
        return np.array([profile.class_row_counts for profile in self.profiles], float)

    @cached_property
    def seller_row_count(self) -> float:
        """The sum of `row_counts`."""
        return sum(profile.moments.row_count for profile in self.profiles)

    @cached_property
    def seller_masses(self) -> FloatArray:
        """Each seller's summed row weight."""
        pairs = zip(self.profiles, self.row_weights, strict=True)
        return np.array([profile.moments.row_count * weight for profile, weight in pairs])

    @cached_property
    def distinct_share(self) -> float:
        """Kish's effective sample size over the row count, if every duplicate allowance is used."""
        squared_weight = sum(x.moments.row_count**2 / max(x.row_count, 1) for x in self.profiles)
        row_count = self.seller_row_count + self.buyer_row_count
        return row_count / (squared_weight + self.buyer_row_count)

    @property
    def buyer_mass(self) -> float:
        """The buyer's summed row weight."""
        return self.buyer_row_count * self.buyer_row_weight

    @cached_property
    def loss_shares(self) -> FloatArray:
        """Each seller's share of the loss. The buyer has the rest."""
        shares: FloatArray = self.seller_masses / (self.seller_masses.sum() + self.buyer_mass)
        return shares

    def reweight_sources(self, seller_shares: FloatArray, buyer_share: float) -> Self:
        """Give the buyer `buyer_share` of the loss, and split the rest by `seller_shares`."""
        total_count = self.seller_row_count + self.buyer_row_count
        masses = seller_shares / seller_shares.sum() * (1 - buyer_share) * total_count
        return type(self)(
            self.profiles,
            tuple(map(float, masses / self.row_counts)),
            self.buyer_row_count,
            buyer_share * total_count / self.buyer_row_count,
        )
