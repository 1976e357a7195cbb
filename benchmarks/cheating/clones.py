"""Detection rates and false positives of the clone test, on simulated sketches.

Each of the first `--copied-sellers` honest sellers is copied in several ways. All other pairs of
tables are honest, and include a second independent sample of each copied seller's site.
"""

import argparse
import json
from collections.abc import Callable

import numpy as np

from benchmarks.cheating.fabrication import Records, jitter_copies, shift_records
from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.evidence import Table, simulate_sketch
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.valuation.statistics.clones import find_copy_pairs, is_reference_copy
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.statistics.fingerprints import (
    Fingerprint,
    MomentEstimates,
    build_fingerprint,
)
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments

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

    def build_fingerprint(self, records: Records) -> Fingerprint:
        """Apply the public transform to `records`, and sketch them."""
        rows = self.context.transform.project_rows(records.features.astype(np.float32))
        return self.build_table_fingerprint((quantize_rows(rows), records.labels))

    def build_table_fingerprint(self, table: Table) -> Fingerprint:
        """Sketch `table` with privacy noise. The reference set is the prior."""
        released = decode_sketch(simulate_sketch(table, self.context.class_count, self.random))
        return build_fingerprint(
            released, denoise_moments(released, self.context.reference_moments)
        )


def list_copy_pairs(fingerprints: list[Fingerprint]) -> list[tuple[int, int]]:
    """Test all pairs of `fingerprints`."""
    means = MomentEstimates.concatenate_tables([item.means for item in fingerprints])
    return sorted(find_copy_pairs(means, np.arange(len(fingerprints)), fingerprints.__getitem__))


def measure_family(family_name: str, arguments: argparse.Namespace) -> dict:
    """Return the detected copies by kind, and the honest tables that were taken for copies."""
    population, honest = Population(family_name, arguments.seed), []
    kinds = [(0.0, False), (0.5, False), (0.5, True), (1.0, True)]
    detected_counts = dict.fromkeys(kinds, 0)
    for index in range(arguments.sellers):
        sample_site = population.draw_site()
        records = sample_site(arguments.rows)
        honest.append(original := population.build_fingerprint(records))
        if index < arguments.copied_sellers:
            honest.append(population.build_fingerprint(sample_site(arguments.rows)))
            for jitter, is_shifted in kinds:
                copy = population.copy_table(records, jitter, is_shifted=is_shifted)
                pairs = list_copy_pairs([original, population.build_fingerprint(copy)])
                detected_counts[jitter, is_shifted] += len(pairs)
    reference = population.context.reference_table_moments
    return {
        "family": family_name,
        "detected": {
            f"jitter {jitter}{', shifted' * is_shifted}": count
            for (jitter, is_shifted), count in detected_counts.items()
        },
        "honest_pairs": len(honest) * (len(honest) - 1) // 2,
        "false_pairs": len(list_copy_pairs(honest)),
        "false_reference_copies": sum(is_reference_copy(item, reference) for item in honest),
    }


def main() -> None:
    """Print one JSON line for each family."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--sellers", type=int, default=400)
    parser.add_argument("--copied-sellers", type=int, default=20)
    parser.add_argument("--rows", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=11)
    arguments = parser.parse_args()
    for family_name in arguments.families:
        print(json.dumps(measure_family(family_name, arguments)), flush=True)


if __name__ == "__main__":
    main()
