"""How often the tests that need no buyer's task fail an honest audit, and catch a faked one."""

import argparse
import functools
import multiprocessing
import os
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.alignment import has_useless_updates, measure_alignment
from lattice_exchange.valuation.pilots.shortfall import (
    has_operator_shortfall,
    list_depleted_class_ids,
)
from testing.cheating.audit_histories import FAKES, HISTORIES, REPLAYS, simulate_trials
from testing.cheating.fabrication import Records
from testing.cheating.simulated_evidence import build_market_context
from testing.cheating.synthetic_audits import simulate_synthetic_audit

REFERENCE_ROW_COUNT = 2_000
MIN_ROW_COUNT, MAX_ROW_COUNT = 25_000, 130_000


def draw_generated_parties(family_name, row_count, generator):
    family = FAMILIES[family_name](generator)
    reference = sites.draw_reference_site(family, generator)
    return len(family.class_prior), *(
        Records(*site.sample_rows(count, generator))
        for site, count in (
            (reference, REFERENCE_ROW_COUNT),
            (sites.draw_seller_site(family, generator), row_count),
            (sites.draw_seller_site(family, generator), row_count // 5),
        )
    )


def draw_real_parties(data_file, row_count, generator):
    """Merge the file's classes at random, and give the sellers up to 30% of random labels."""
    with np.load(data_file) as arrays:
        order = generator.permutation(len(arrays["labels"]))
        features, labels, site_ids = (arrays[key][order] for key in ("features", "labels", "site"))
    class_count = int(generator.choice([2, 4, labels.max() + 1]))
    labels = generator.permutation(labels.max() + 1)[labels] % class_count
    is_wrong = generator.random(len(labels)) < generator.choice([0, 0.1, 0.3])
    noisy_labels = np.where(is_wrong, generator.integers(class_count, size=len(labels)), labels)
    clean, noisy = (Records(features.astype(np.float32), x) for x in (labels, noisy_labels))
    reference_site, other_site = generator.choice(np.unique(site_ids), 2)
    reference = clean.select_rows(np.flatnonzero(site_ids == reference_site)[:REFERENCE_ROW_COUNT])
    seller = noisy.select_rows(slice(-row_count, None))
    return class_count, reference, seller, noisy.select_rows(site_ids == other_site)


def audit_seller(seed, data_file, is_honest_only=False, max_row_count=MAX_ROW_COUNT):
    """Return the groups, the honest alignment and the failed behaviors of each audited pilot."""
    generator = np.random.default_rng(seed)
    source = str(generator.choice([*FAMILIES, *["real"] * (3 if data_file else 0)]))
    history = str(generator.choice(HISTORIES))
    row_count = int(np.exp(generator.uniform(*np.log([MIN_ROW_COUNT, max_row_count]))))
    row_count *= 2 if history == "patients" else 1
    class_count, reference, *sellers = (
        draw_real_parties(data_file, row_count, generator)
        if source == "real"
        else draw_generated_parties(source, row_count, generator)
    )
    context = build_market_context(reference, class_count)
    tables = (build_table(context.transform, *records) for records in sellers)
    results, (fakes, replays) = [], ({}, {}) if is_honest_only else (FAKES, REPLAYS)
    for _, sketch, solo, audits, erased, plan in simulate_trials(
        context, *tables, history, generator, has_challenge=True, fakes=fakes, replays=replays
    ):
        if not is_honest_only:
            audits["synthetic"] = simulate_synthetic_audit(context, sketch, solo, plan, generator)
        size = "500 parameters or more" if solo.architecture.parameter_count >= 500 else "fewer"
        alignment = measure_alignment(context, sketch, audits["honest"], solo)
        failed = {
            name
            for name, audit in audits.items()
            if has_useless_updates(context, sketch, audit, solo, erased)
            or has_operator_shortfall(context, audit, solo, list_depleted_class_ids(erased))
        }
        groups = ["all", size, source, history]
        results.append((groups, alignment, failed))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-file", type=Path, help="real features, labels and site, as .npz")
    parser.add_argument("--first-seed", type=int, default=10_000)
    parser.add_argument("--seller-count", type=int, default=600)
    parser.add_argument("--worker-count", type=int, default=6)
    parser.add_argument("--max-row-count", type=int, default=MAX_ROW_COUNT)
    parser.add_argument("--honest-only", action="store_true", help="simulate no faked audit")
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seller_count)
    audit_seed, rows = (
        functools.partial(
            audit_seller,
            data_file=arguments.data_file,
            is_honest_only=arguments.honest_only,
            max_row_count=arguments.max_row_count,
        ),
        defaultdict(list),
    )
    with ProcessPoolExecutor(arguments.worker_count, multiprocessing.get_context("spawn")) as pool:
        for results in pool.map(audit_seed, seeds):
            for groups, alignment, failed in results:
                for group in groups:
                    rows[group].append((alignment, failed))
    behaviors = ["honest"] if arguments.honest_only else ["honest", *FAKES, *REPLAYS, "synthetic"]
    print(f"| Pilots | Count | Least honest alignment | Failed: {' | '.join(behaviors)} |")
    for group, items in sorted(rows.items()):
        counts = (sum(name in failed for _, failed in items) for name in behaviors)
        least = min(alignment for alignment, _ in items)
        print(f"| {group} | {len(items)} | {least:.1f} | {' | '.join(map(str, counts))} |")


if __name__ == "__main__":
    main()
