"""Independent and copied tables of one family, as the clone test sees them."""

from collections.abc import Callable

import numpy as np

from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.evidence import Table, simulate_sketch
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.valuation.market.copy_evidence import CopyEvidence
from lattice_exchange.valuation.market.market import Copy, find_copy
from lattice_exchange.valuation.market.profile_blocks import concatenate_fields
from lattice_exchange.valuation.statistics.clones import are_copies
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.statistics.copy_screen import CopyStatistics, screen_pairs
from lattice_exchange.valuation.statistics.fingerprints import (
    Fingerprint,
    build_fingerprint,
)
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from testing.cheating.fabrication import Records, jitter_copies, shift_records

SHIFT_DEVIATION = 0.15


class Population:
    """One family's sites, and the fingerprints of tables under its public transform."""

    def __init__(self, family_name: str, seed: int) -> None:
        self.random = np.random.default_rng(seed)
        self.family = FAMILIES[family_name](self.random)
        site = sites.draw_reference_site(self.family, self.random)
        self.reference = Records(*site.sample_rows(2_000, self.random))
        class_count = len(self.family.class_prior)
        self.context = build_context(fit_transform(*self.reference), *self.reference, class_count)

    def draw_site(self) -> Callable[[int], Records]:
        """Return a function that samples a new seller's site, given a row count."""
        site = sites.draw_seller_site(self.family, self.random)
        return lambda row_count: Records(*site.sample_rows(row_count, self.random))

    def copy_table(self, records: Records, jitter: float, *, is_shifted: bool) -> Records:
        """Return `records` with `jitter` within-class deviations of noise, and perhaps a shift."""
        copy = jitter_copies(records, len(records.labels), jitter, self.random)
        return shift_records(copy, SHIFT_DEVIATION, self.random) if is_shifted else copy

    def build_fingerprint(self, records: Records, rho: float | None = None) -> Fingerprint:
        """Apply the public transform to `records`, and sketch them."""
        rows = self.context.transform.project_rows(records.features.astype(np.float32))
        return self.build_table_fingerprint((quantize_rows(rows), records.labels), rho)

    def build_table_fingerprint(self, table: Table, rho: float | None = None) -> Fingerprint:
        """Sketch `table` with privacy noise. The reference set is the prior."""
        sketch = simulate_sketch(table, self.context.class_count, self.random, rho)
        released = decode_sketch(sketch)
        reference = self.context.reference_moments
        return build_fingerprint(released, denoise_moments(released, reference), reference)


def list_candidate_pairs(fingerprints: list[Fingerprint]) -> list[tuple[int, int]]:
    """Screen all pairs of `fingerprints`."""
    statistics = concatenate_fields(list(map(CopyStatistics.from_fingerprint, fingerprints)))
    is_candidate = screen_pairs(*[CopyStatistics(*statistics)] * 2)
    return list(map(tuple, np.argwhere(np.triu(is_candidate, 1)).tolist()))


def judge_later_table(original: Fingerprint, later: Fingerprint) -> Copy | None:
    """Apply the screen and the test to the sellers "original" and "later"."""
    tables = [
        CopyEvidence(seller_id, sequence, fingerprint, (), fingerprint.means.counts[:, 0], 0.0)
        for sequence, (seller_id, fingerprint) in enumerate(
            [("original", original), ("later", later)]
        )
    ]
    return find_copy(*tables) if list_candidate_pairs([original, later]) else None


def list_copy_pairs(fingerprints: list[Fingerprint]) -> list[tuple[int, int]]:
    """Test all pairs of `fingerprints`."""
    pairs = list_candidate_pairs(fingerprints)
    return [(x, y) for x, y in pairs if are_copies(fingerprints[x], fingerprints[y])]
