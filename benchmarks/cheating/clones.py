"""Detection rates and false positives of the clone test, on simulated sketches.

Each of the first `--copied-sellers` honest sellers is copied in several ways. All other pairs of
tables are honest, and include a second independent sample of each copied seller's site.
"""

import argparse
import json

from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.valuation.statistics.clones import is_reference_copy
from testing.cheating.populations import Population, list_copy_pairs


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
