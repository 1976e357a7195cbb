"""How close the sellers of a market come to failing the duplicate test, computed in the clear."""

import argparse
import os
from pathlib import Path

import numpy as np

from benchmarks.enrollment.measurement import NOISE, RANDOMNESS
from lattice_exchange.audit.enrollment_proof.duplicate_test import draw_projections
from lattice_exchange.audit.enrollment_proof.verdict import compute_pass_probability
from lattice_exchange.audit.enrollment_proof.witness import Witness
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import DEFAULT_DUPLICATE_ALLOWANCE
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.audit.table import Table, arrange_table
from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.reader import read_table, stream_table
from lattice_exchange.datasets.schema import Schema, build_schema
from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.simulation.market_directory import MarketDirectory


def load_table(path: Path, schema: Schema) -> Table:
    blocks = [
        (
            quantize_rows(schema.transform.project_rows(block.features)),
            encode_labels(block.labels, schema.class_names),
        )
        for block in stream_table(path)
    ]
    rows, labels = map(np.concatenate, zip(*blocks, strict=True))
    rho = get_published_rho(len(rows))
    return arrange_table(
        rows, labels, class_count=schema.class_count, rho=rho, **RANDOMNESS, **NOISE
    )


def measure_refusal_probability(table: Table) -> float:
    """Return the probability that the seller refuses to prove, for fresh projections."""
    dimension, class_count = table.rows.shape[1], len(table.class_ids)
    header = ManifestHeader(
        seller_id="s0000",
        sequence_number=1,
        schema_hash="schema",
        dimension=dimension,
        rho=table.rho,
        class_ids=table.class_ids,
        tested_counts=table.tested_counts,
        duplicate_allowance=DEFAULT_DUPLICATE_ALLOWANCE,
        nonce_hash=bytes(32),
    )
    projections = draw_projections(Transcript("benchmark", os.urandom(32)), class_count, dimension)
    statistic = Witness(header, table.rows, np.zeros(0, int), projections).duplicate_statistic
    return 1 - compute_pass_probability(header, statistic, records_per_unit=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("markets", type=Path, nargs="+")
    parser.add_argument("--trial-count", type=int, default=10)
    arguments = parser.parse_args()
    print("| Market | Sellers | Largest | Trials | Mean refusal probability | Worst |")
    print("| --- " * 6 + "|")
    for market in map(MarketDirectory, arguments.markets):
        reference = read_table(market.reference_path)
        schema = build_schema(reference.features, reference.labels)
        probabilities, row_counts = [], []
        for seller_id in market.list_seller_ids():
            table = load_table(market.get_seller_path(seller_id), schema)
            row_counts.append(len(table.rows))
            probabilities += map(measure_refusal_probability, [table] * arguments.trial_count)
        print(
            f"| {market.root.name} | {len(row_counts)} | {max(row_counts):,} "
            f"| {len(probabilities)} | {np.mean(probabilities):.1e} | {max(probabilities):.1e} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
