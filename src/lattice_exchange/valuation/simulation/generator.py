"""Draws a sample of each seller's table, and conditions it on the seller's evidence."""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property

import numpy as np

from lattice_exchange.mixtures.geometry import count_pairs
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulation.components import Component, DrawnTable, draw_table
from lattice_exchange.valuation.simulation.conditioning import (
    match_covariance,
    match_pilot,
    match_second_moments,
    match_sums,
)
from lattice_exchange.valuation.simulation.evidence import SellerEvidence, SellerReleases
from lattice_exchange.valuation.simulation.mixture_components import build_mixture_components
from lattice_exchange.valuation.simulation.public_components import PublicComponents
from lattice_exchange.valuation.simulation.public_rows import PublicRows
from lattice_exchange.valuation.simulation.row_operations import (
    add_vectors,
    sum_rows,
)
from lattice_exchange.valuation.statistics.segments import add_sketches

ReleaseLoader = Callable[[SellerProfile], SellerReleases]

# Covariances are matched for groups of sellers, whose samples have about this many rows.
_GROUP_ROW_COUNT = 12_000


class TableGenerator:
    """Draws tables for one task."""

    def __init__(self, public: PublicRows, rng: np.random.Generator) -> None:
        self._public, self._rng = public, rng

    def draw_tables(
        self, profiles: Sequence[SellerProfile], load_releases: ReleaseLoader, sample_share: float
    ) -> Iterator[tuple[SellerEvidence, DrawnTable]]:
        """Yield `sample_share` of the rows of each of `profiles`, in their order."""
        sizes = sample_share * np.array([profile.moments.row_count for profile in profiles])
        group_count = max(int(sizes.sum() / _GROUP_ROW_COUNT), 1)
        groups = ((np.cumsum(sizes) - sizes / 2) / sizes.sum() * group_count).astype(int)
        for group in np.unique(groups):
            sellers = []
            for index in np.flatnonzero(groups == group).tolist():
                releases = load_releases(profiles[index])
                mixture = releases.select_mixture(self._public.coordinates.space)
                sellers.append(SellerEvidence(profiles[index], releases.sketch, mixture))
            tables = self._draw_group(sellers, sample_share)
            self._condition_group(sellers, tables)
            yield from zip(sellers, tables, strict=True)

    @cached_property
    def _public_components(self) -> PublicComponents:
        return PublicComponents(self._public)

    def _draw_group(self, sellers: list[SellerEvidence], sample_share: float) -> list[DrawnTable]:
        """Draw tables that have the covariance and the label means of the sellers' mixtures."""
        drawn = [self._draw_table(seller, sample_share) for seller in sellers]
        shifted = [(table, shifts) for table, shifts in drawn if shifts is not None]
        mixtures = [seller.mixture for seller in sellers if seller.mixture]
        match_covariance(self._public, [table for table, _ in shifted], mixtures)
        for table, shifts in shifted:
            counts = count_pairs(table.labels, table.components, (len(shifts), len(table.centers)))
            sums = sum_rows(table.rows, table.labels, len(shifts)) - counts @ table.centers
            means = sums / np.maximum(counts.sum(axis=1, keepdims=True), 1)
            add_vectors(table.rows, shifts - means, table.labels)
        return [table for table, _ in drawn]

    def _draw_table(
        self, seller: SellerEvidence, sample_share: float
    ) -> tuple[DrawnTable, FloatArray | None]:
        """Return a table and any label shifts. Public clusters serve labels without a mixture."""
        profile, mixture = seller.profile, seller.mixture
        components: list[Component] = []
        shifts, is_missing = None, profile.moments.counts > 0
        if mixture is not None:
            components, shifts = build_mixture_components(self._public, mixture)
            is_missing[mixture.classes] = False
        if is_missing.any():
            components += [
                x._replace(label_counts=x.label_counts * is_missing)
                for x in self._public_components.fit_components(profile.moments, profile.pilots)
            ]
        label_counts = sample_share * profile.moments.counts
        return draw_table(self._public, components, label_counts, self._rng), shifts

    def _condition_group(self, sellers: list[SellerEvidence], tables: list[DrawnTable]) -> None:
        public, dimension = self._public, self._public.coordinates.dimension
        starts = [table.rows[:, :dimension].copy() for table in tables]
        for seller, table in zip(sellers, tables, strict=True):
            match_sums(public, table, seller.sketch)
        match_second_moments(tables, add_sketches([seller.sketch for seller in sellers]))
        covariance = public.covariance[:dimension]
        regression = np.linalg.solve(covariance[:, :dimension], covariance[:, dimension:])
        for seller, table, start in zip(sellers, tables, starts, strict=True):
            match_sums(public, table, seller.sketch)
            if seller.mixture is None:
                table.rows[:, dimension:] += (table.rows[:, :dimension] - start) @ regression
            # Without dropped columns, the sketch determines a linear model better than a pilot.
            if (pilot := seller.profile.pilots.linear) and len(pilot.residual_weights):
                match_pilot(public, table, pilot)
