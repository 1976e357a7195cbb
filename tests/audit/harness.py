"""Seeded tables and both sides of an audit, without a network."""

import dataclasses
from collections.abc import Callable
from functools import cache

import numpy as np

from lattice_exchange.audit.commitment import commit_table
from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.enrollment_proof.answer import derive_challenge
from lattice_exchange.audit.enrollment_proof.prover import prove_enrollment, prove_sketch
from lattice_exchange.audit.enrollment_proof.verifier import verify_enrollment
from lattice_exchange.audit.enrollment_proof.witness import Witness
from lattice_exchange.audit.erasure_proof import prover as erasure_prover
from lattice_exchange.audit.erasure_proof.prover import ErasedRows, ErasureWitness, prove_erasure
from lattice_exchange.audit.erasure_proof.statement import ErasureLayout
from lattice_exchange.audit.erasure_proof.verifier import verify_erasure
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.opening import Opening
from lattice_exchange.audit.possession import PossessionChallenge, prove_possession
from lattice_exchange.audit.segment import SegmentOpening, SegmentVersion
from lattice_exchange.audit.sketch import Sketch, build_sketch
from lattice_exchange.audit.table import Table, arrange_table, build_table
from lattice_exchange.datasets.transform import quantize_rows

DIMENSION = 32
RHO = 0.25
# Of the small tables that most tests use.
VECTOR_LENGTH = 256
SEED = bytes(range(32))
WITHIN_CLASS_NORM = 96


def generate_records(row_count, *, class_count=2, dimension=DIMENSION, seed=0):
    """Return int8 rows and labels from Gaussian classes, in table units."""
    generator = np.random.default_rng(seed)
    labels = np.arange(row_count) % class_count
    means = 0.4 * generator.normal(size=(class_count, dimension))
    features = means[labels] + generator.normal(size=(row_count, dimension))
    return quantize_rows(features * WITHIN_CLASS_NORM / dimension**0.5), labels


def copy_records(rows, labels, copy_count, *, jitter=0.0):
    """Repeat each record, adding `jitter` within-class standard deviations to each coordinate."""
    copies = np.repeat(rows, copy_count, axis=0)
    deviation = jitter * WITHIN_CLASS_NORM / rows.shape[1] ** 0.5
    noise = np.random.default_rng(1).normal(scale=deviation, size=copies.shape)
    return quantize_rows(copies + noise), np.repeat(labels, copy_count)


def create_random_bytes(seed):
    return np.random.default_rng(seed).bytes


def create_noise_sampler(seed):
    generator = np.random.default_rng(seed)
    return lambda variance, count: np.rint(generator.normal(0, variance**0.5, count)).astype(int)


def arrange_honestly(rows, labels, *, class_count=None, rho=RHO) -> Table:
    return arrange_table(
        rows,
        labels,
        class_count=class_count or int(labels.max()) + 1,
        rho=rho,
        random_bytes=create_random_bytes(2),
        sample_noise=create_noise_sampler(3),
    )


def arrange_without_deduplication(rows, labels) -> Table:
    class_members = {int(i): np.flatnonzero(labels == i) for i in np.unique(labels)}
    return build_table(rows, class_members, tuple(map(len, class_members.values())), RHO)


@dataclasses.dataclass(frozen=True)
class Prover:
    """A seller's state after it committed. Attacks replace some of it."""

    manifest: Manifest
    opening: Opening
    rows: np.ndarray

    def prove_honestly(self, seed=SEED):
        return prove_enrollment(
            self.manifest, self.opening, self.rows, seed, random_bytes=create_random_bytes(4)
        )

    def prove_without_self_check(
        self,
        *,
        edit_witness: Callable[[Witness], None] | None = None,
        edit_sketch: Callable[[np.ndarray, np.ndarray], None] | None = None,
    ) -> bytes:
        """Run the prover, with in-place edits of its witness and of its sketch entries."""
        challenge = derive_challenge(self.manifest, SEED, self.opening.nonce)
        noise_vectors = self.opening.get_noise_vectors()
        witness = Witness(self.manifest.header, self.rows, noise_vectors, challenge.projections)
        if edit_witness:
            edit_witness(witness)
        entries = [
            part.astype("<i8") for part in witness.compute_noisy_moments(challenge.noise_signs)
        ]
        if edit_sketch:
            edit_sketch(*entries)
        sketch = build_sketch(self.manifest, SEED, *(part.tobytes() for part in entries))
        random_bytes = create_random_bytes(5)
        return encode_message(prove_sketch(sketch, witness, self.opening, challenge, random_bytes))

    def verify_answer(self, encoded_answer, seed=SEED) -> Sketch:
        return verify_enrollment(
            self.manifest, seed, encoded_answer, random_bytes=create_random_bytes(6)
        )

    def enroll_without_self_check(self, **edits) -> Sketch:
        return self.verify_answer(self.prove_without_self_check(**edits))


@dataclasses.dataclass(frozen=True)
class Segment:
    """A seller's state after an enrollment, or after the erasure that `update` proves."""

    version: SegmentVersion
    opening: SegmentOpening
    rows: np.ndarray
    update: bytes = b""

    def erase_rows(self, indices, erased_counts=None):
        result = prove_erasure(
            self.version,
            self.opening,
            self.rows,
            indices,
            erased_counts or self.version.erased_counts,
            random_bytes=create_random_bytes(list(self.opening.blinding_key)),
        )
        return Segment(
            result.version, result.opening, ErasedRows(self.rows, indices)[:], result.update
        )

    def prove_possession(self, audit_id, seed):
        challenge = PossessionChallenge(self.version.segment_id, audit_id, seed)
        return prove_possession(
            self.version, self.opening, self.rows, challenge, random_bytes=create_random_bytes(3)
        )

    def verify_update(self, update):
        return verify_erasure(self.version, update, random_bytes=create_random_bytes(1))

    def build_witness(self, *, changed, masked):
        layout = ErasureLayout(self.version, self.version.erased_counts)
        new_rows = ErasedRows(self.rows, changed)
        return ErasureWitness(
            erasure_prover.build_flags(layout, masked),
            erasure_prover.build_masks(layout.table, self.opening.erased_indices),
            erasure_prover.compute_differences(layout.table, self.rows, new_rows),
        )

    def verify_witness(self, witness):
        return self.verify_update(
            erasure_prover.build_unchecked_update(
                self.version,
                witness,
                self.version.erased_counts,
                previous_key=self.opening.blinding_key,
                blinding_key=SEED,
                random_bytes=create_random_bytes(2),
            )
        )


def create_prover(table, *, sample_noise=None, random_seed=7, **header_fields) -> Prover:
    manifest, opening = commit_table(
        table,
        seller_id="s0001",
        sequence_number=1,
        schema_hash="schema",
        random_bytes=create_random_bytes(random_seed),
        sample_noise=sample_noise or create_noise_sampler(8),
        **header_fields,
    )
    return Prover(manifest, opening, table.rows)


@cache
def get_honest_prover() -> Prover:
    return create_prover(arrange_honestly(*generate_records(2_400)))


@cache
def get_honest_answer() -> bytes:
    return get_honest_prover().prove_honestly().encoded


def estimate_row_count(header):
    """Return the unbiased estimate of the number of committed records."""
    return sum(header.tested_counts) + header.count_margin * len(header.class_ids)
