"""One timed run of each audit on generated rows, with production noise and randomness."""

import os
import resource
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from lattice_exchange.audit import possession
from lattice_exchange.audit.commitment import commit_table
from lattice_exchange.audit.enrollment_proof.answer import derive_challenge
from lattice_exchange.audit.enrollment_proof.prover import prove_enrollment
from lattice_exchange.audit.enrollment_proof.verifier import verify_enrollment
from lattice_exchange.audit.enrollment_proof.witness import Witness
from lattice_exchange.audit.erasure_proof.prover import prove_erasure
from lattice_exchange.audit.erasure_proof.verifier import verify_erasure
from lattice_exchange.audit.primitives import curve, range_proof
from lattice_exchange.audit.primitives.scalars import draw_uniform_scalars
from lattice_exchange.audit.segment import build_enrolled_opening, build_enrolled_version
from lattice_exchange.audit.table import arrange_table
from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.generation import MarketSpec, SyntheticMarket

RANDOMNESS = {"random_bytes": ssl.RAND_bytes}
NOISE = {"sample_noise": sample_discrete_gaussian}


def generate_records(family_name: str, row_count: int, seed: int):
    """Return one seller's quantized rows, its labels and the market's class count."""
    family = SyntheticMarket(MarketSpec(family=family_name, seed=seed)).family
    generator = np.random.default_rng(seed)
    reference = sites.draw_reference_site(family, generator).sample_rows(2_000, generator)
    transform = fit_transform(*reference)
    blocks = [
        (quantize_rows(transform.project_rows(features)), labels)
        for features, labels in sites.draw_seller_site(family, generator).sample_blocks(
            row_count, generator
        )
    ]
    rows, labels = map(np.concatenate, zip(*blocks, strict=True))
    return rows, labels, len(family.class_prior)


@contextmanager
def measure_cpu_time(figures: dict[str, float], name: str) -> Iterator[None]:
    start_seconds = time.process_time()
    yield
    figures[name] = time.process_time() - start_seconds


def measure_addition_seconds() -> float:
    """Return the time of one point addition inside a long libsecp256k1 sum."""
    point_count, sum_count = 256, 1_000
    points = curve.multiply_base_point(draw_uniform_scalars(os.urandom, point_count))
    table, digits = curve.MultipleTable(points), np.ones((sum_count, point_count), np.int8)
    start_seconds = time.process_time()
    table.sum_multiples(digits)
    return (time.process_time() - start_seconds) / digits.size


def count_required_additions(manifest, opening, rows, seed: bytes) -> int:
    """Count one addition for each nonzero committed entry and each digit of a range mask."""
    projections = derive_challenge(manifest, seed, opening.nonce).projections
    witness = Witness(manifest.header, rows, opening.get_noise_vectors(), projections)
    groups = (witness.iterate_manifest_vectors(), witness.iterate_answer_vectors())
    entry_count = sum(np.count_nonzero(vectors) for group in groups for vectors in group)
    mask_entry_count = range_proof.REPETITION_COUNT * witness.noise_vectors.shape[1]
    return entry_count + range_proof.DIGIT_COUNT * mask_entry_count


def measure_enrollment(family_name: str, row_count: int, seed: int) -> dict[str, float]:
    """Run each audit once. Every proof is verified, so a wrong answer raises."""
    rows, labels, class_count = generate_records(family_name, row_count, seed)
    figures: dict[str, float] = {}
    with measure_cpu_time(figures, "commit s"):
        rho = get_published_rho(row_count)
        table = arrange_table(rows, labels, class_count=class_count, rho=rho, **RANDOMNESS, **NOISE)
        manifest, opening = commit_table(
            table, seller_id="s0000", sequence_number=1, schema_hash="schema", **RANDOMNESS, **NOISE
        )
    audit_seed = os.urandom(32)
    with measure_cpu_time(figures, "prove s"):
        answer = prove_enrollment(manifest, opening, table.rows, audit_seed, **RANDOMNESS)
    with measure_cpu_time(figures, "verify s"):
        verify_enrollment(manifest, audit_seed, answer.encoded, **RANDOMNESS)
    challenge = possession.PossessionChallenge(answer.commitment_id, "audit", os.urandom(32))
    with measure_cpu_time(figures, "possession prove s"):
        proof = possession.prove_possession(manifest, opening, table.rows, challenge, **RANDOMNESS)
    with measure_cpu_time(figures, "possession verify s"):
        possession.verify_possession(manifest, challenge, proof)
    version = build_enrolled_version(manifest, answer.commitment_id)
    with measure_cpu_time(figures, "erasure prove s"):
        erasure = prove_erasure(
            version,
            build_enrolled_opening(opening),
            table.rows,
            [0],
            version.erased_counts,
            **RANDOMNESS,
        )
    with measure_cpu_time(figures, "erasure verify s"):
        verify_erasure(version, erasure.update, **RANDOMNESS)
    addition_count = count_required_additions(manifest, opening, table.rows, audit_seed)
    return figures | {
        "roofline s": addition_count * measure_addition_seconds(),
        "manifest MB": len(manifest.encoded) / 1e6,
        "answer MB": len(answer.encoded) / 1e6,
        "update MB": len(erasure.update) / 1e6,
        "peak MiB": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
    }
