"""The tables with a low rho that are not sold, among copies and honest ones.

Each site has an earlier table at the published rho. A later table is compared with its own site's,
and that of "other site" with those of all other sites.
"""

import argparse
import json
from collections import Counter

from lattice_exchange.simulation.families import FAMILIES
from testing.cheating.fabrication import Records
from testing.cheating.populations import Population, judge_later_table


def measure_family(family_name: str, arguments: argparse.Namespace) -> dict[float, Counter]:
    """Return the excluded tables by rho and kind. "matched" counts the confirmed exact copies."""
    population, counts = Population(family_name, arguments.seed), {}
    sites = [population.draw_site() for _ in range(arguments.sellers)]
    tables = [sample_site(arguments.rows) for sample_site in sites]
    originals = list(map(population.build_fingerprint, tables))
    for rho in arguments.rho:
        counts[rho] = Counter()
        for sample_site, records, original in zip(sites, tables, originals, strict=True):
            variants = {
                "exact": records,
                "shifted": population.copy_table(records, 0, is_shifted=True),
                "two thirds": Records(*(x[: 2 * arguments.rows // 3] for x in records)),
                "same site": sample_site(arguments.rows),
            }
            for kind, variant in variants.items():
                later = population.build_fingerprint(variant, rho)
                counts[rho][kind] += bool(copy := judge_later_table(original, later))
                counts[rho]["matched"] += bool(kind == "exact" and copy and copy.is_confirmed)
            others = (x for x in originals if x is not original)
            counts[rho]["other site"] += any(judge_later_table(x, later) for x in others)
    return counts


def main() -> None:
    """Print one JSON line for each rho, with the sums over all families."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rho", type=float, nargs="+", default=[0.03, 0.015, 0.008, 0.004, 0.002])
    parser.add_argument("--sellers", type=int, default=20)
    parser.add_argument("--rows", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=11)
    arguments = parser.parse_args()
    results = [measure_family(family_name, arguments) for family_name in FAMILIES]
    for rho in arguments.rho:
        sums = {kind: sum(x[rho][kind] for x in results) for kind in results[0][rho]}
        print(json.dumps({"rho": rho, "tables": len(results) * arguments.sellers, **sums}))


if __name__ == "__main__":
    main()
