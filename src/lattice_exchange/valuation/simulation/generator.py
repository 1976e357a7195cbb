"""Draws a sample of each seller's table, and conditions it on the seller's evidence."""

from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import compress
from typing import NamedTuple

import numpy as np

from lattice_exchange.mixtures.payload import Mixture
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulation.components import Component, compute_offset_covariance
from lattice_exchange.valuation.simulation.conditioning import (
    match_pilot,
    match_second_moments,
    match_sums,
)
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.mixture_components import build_mixture_components
from lattice_exchange.valuation.simulation.public_components import PublicComponents
from lattice_exchange.valuation.simulation.public_rows import PublicRows
from lattice_exchange.valuation.simulation.sampler import DrawnTable, RowSampler
from lattice_exchange.valuation.simulation.transport import compute_mixture_transport
from lattice_exchange.valuation.statistics.segments import add_sketches
from lattice_exchange.valuation.types import ReleasedSketch

ReleaseLoader = Callable[[SellerProfile], SellerReleases]

# The sketches' covariances are matched for groups of sellers, whose samples have about this size.
_GROUP_ROW_COUNT = 12_000


class SellerModel(NamedTuple):
    """What a seller's table is drawn from. Public clusters serve the labels without a mixture."""

    profile: SellerProfile
    sketch: ReleasedSketch
    mixture: Mixture | None
    components: list[Component]
    label_shifts: FloatArray | None

    def compute_component_shares(self) -> FloatArray:
        """Return each component's share of the rows."""
        counts = np.array([component.label_counts for component in self.components])
        shares = counts / np.maximum(counts.sum(axis=0), 1e-30) @ self.profile.moments.counts
        return np.asarray(shares / shares.sum())


class TableGenerator:
    """Draws tables for one task. Its mixes share the sellers' models, which are deterministic."""

    def __init__(self, public: PublicRows, load_releases: ReleaseLoader) -> None:
        self._public, self._load_releases = public, load_releases
        self._sellers: dict[str, SellerModel] = {}

    def draw_tables(
        self,
        mix: Mix,
        sample_share: float,
        rng: np.random.Generator,
        samplers: dict[bool, RowSampler],
    ) -> Iterator[tuple[SellerModel, DrawnTable]]:
        """Yield `sample_share` of the rows of each seller of `mix`, in its order.

        Args:
            samplers: Those of an earlier mix, by whether they have a transport. New ones are added.
        """
        sellers, transport = list(map(self._get_seller_model, mix.profiles)), None
        if True not in samplers:
            transport = self._compute_transport(sellers, mix.seller_masses)
        # Only the tables with a mixture are transported to the covariance of the mixtures.
        has_transport = transport is not None or True in samplers
        is_transported = [bool(seller.mixture) and has_transport for seller in sellers]
        for key in sorted({*is_transported} - samplers.keys()):
            samplers[key] = RowSampler(self._public, transport if key else None, rng)
        sizes = sample_share * mix.row_counts
        group_count = max(int(sizes.sum() / _GROUP_ROW_COUNT), 1)
        groups = ((np.cumsum(sizes) - sizes / 2) / sizes.sum() * group_count).astype(int)
        for group in np.unique(groups):
            indices = np.flatnonzero(groups == group).tolist()
            members = [sellers[index] for index in indices]
            tables = [
                samplers[is_transported[index]].draw_table(
                    x.components, sample_share * x.profile.moments.counts, x.label_shifts
                )
                for index, x in zip(indices, members, strict=True)
            ]
            self._condition_group(members, tables)
            yield from zip(members, tables, strict=True)

    @cached_property
    def _public_components(self) -> PublicComponents:
        return PublicComponents(self._public)

    @cached_property
    def _residual_regression(self) -> FloatArray:
        """Maps a change of the model inputs to the expected change of a point's residuals."""
        coordinates, dimension = self._public.coordinates, self._public.coordinates.dimension
        covariance = coordinates.decode_rows(self._public.covariance[:dimension])
        return np.asarray(np.linalg.solve(covariance[:, :dimension], covariance[:, dimension:]))

    def _get_seller_model(self, profile: SellerProfile) -> SellerModel:
        if profile.evidence_id not in self._sellers:
            self._sellers[profile.evidence_id] = self._build_seller_model(profile)
        return self._sellers[profile.evidence_id]

    def _build_seller_model(self, profile: SellerProfile) -> SellerModel:
        releases = self._load_releases(profile)
        mixture = releases.select_mixture(self._public.coordinates.space)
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
        return SellerModel(profile, releases.sketch, mixture, components, shifts)

    def _compute_transport(
        self, sellers: list[SellerModel], masses: FloatArray
    ) -> FloatArray | None:
        """Return the map of offsets to the mixtures' covariance, or None if they have none."""
        has_covariance = [bool(x.mixture and x.mixture.covariance is not None) for x in sellers]
        if not (sellers := list(compress(sellers, has_covariance))):
            return None
        shares = masses[has_covariance] / masses[has_covariance].sum()
        pairs = zip(sellers, shares, strict=True)
        source = compute_offset_covariance(
            self._public,
            [component.shape for seller in sellers for component in seller.components],
            np.hstack([share * seller.compute_component_shares() for seller, share in pairs]),
        )
        mixtures = [seller.mixture for seller in sellers if seller.mixture]
        return compute_mixture_transport(self._public, source, mixtures, shares)

    def _condition_group(self, sellers: list[SellerModel], tables: list[DrawnTable]) -> None:
        public, dimension = self._public, self._public.coordinates.dimension
        starts = [
            None if seller.mixture else table.rows[:, :dimension].copy()
            for seller, table in zip(sellers, tables, strict=True)
        ]
        for seller, table in zip(sellers, tables, strict=True):
            match_sums(public, table, seller.sketch)
        match_second_moments(tables, add_sketches([seller.sketch for seller in sellers]))
        for seller, table, start in zip(sellers, tables, starts, strict=True):
            match_sums(public, table, seller.sketch)
            if start is not None:
                changes = table.rows[:, :dimension] - start
                table.rows[:, dimension:] += changes @ self._residual_regression
            # Without dropped columns, the sketch determines a linear model better than a pilot.
            if (pilot := seller.profile.pilots.linear) and len(pilot.residual_weights):
                match_pilot(public, table, pilot)
