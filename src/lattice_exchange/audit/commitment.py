"""Commits to a table, column by column, and to the noise that its sketch will carry."""

from collections.abc import Callable

import numpy as np
from blake3 import blake3

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import Manifest, build_manifest
from lattice_exchange.audit.opening import Opening, compute_table_hash, derive_blindings
from lattice_exchange.audit.padding import (
    compute_squared_norm,
    pad_to_squared_norm,
    read_block_columns,
)
from lattice_exchange.audit.parameters import DEFAULT_DUPLICATE_ALLOWANCE, SEED_SIZE
from lattice_exchange.audit.primitives.curve import encode_points
from lattice_exchange.audit.primitives.pedersen import commit_integer_vectors
from lattice_exchange.audit.table import Table
from lattice_exchange.audit.types import NoiseSampler, RandomBytes
from lattice_exchange.protocol.arrays import IntArray


def commit_table(
    table: Table,
    *,
    seller_id: str,
    sequence_number: int,
    schema_hash: str,
    random_bytes: RandomBytes,
    sample_noise: NoiseSampler,
    duplicate_allowance: float = DEFAULT_DUPLICATE_ALLOWANCE,
) -> tuple[Manifest, Opening]:
    """Return the public manifest of `table` and its secret opening.

    Before the manifest is sent, the caller durably stores the table and the opening, and charges
    the noisy counts and `ENROLLMENT_DELTA` to the privacy budget.
    """
    nonce = random_bytes(SEED_SIZE)
    header = ManifestHeader(
        seller_id=seller_id,
        sequence_number=sequence_number,
        schema_hash=schema_hash,
        dimension=table.rows.shape[1],
        rho=table.rho,
        class_ids=table.class_ids,
        tested_counts=table.tested_counts,
        duplicate_allowance=float(duplicate_allowance),
        nonce_hash=blake3(nonce).digest(),
    )
    layout = Layout(header)
    noise_vectors = _draw_noise_vectors(header, layout.vector_length, sample_noise)
    opening = Opening(
        nonce=nonce,
        blinding_key=random_bytes(SEED_SIZE),
        table_hash=compute_table_hash(table.rows),
        vector_length=layout.vector_length,
        noise=noise_vectors.astype("<i8").tobytes(),
    )
    blindings = derive_blindings(opening.blinding_key, range(layout.manifest_commitment_count))
    column_blindings = blindings[layout.table_columns].reshape(-1, layout.column_count)
    commitments = [
        commit_integer_vectors(read_block_columns(table.rows, block), block_blindings)
        for block, block_blindings in zip(layout.blocks, column_blindings, strict=True)
    ]
    commitments.append(commit_integer_vectors(noise_vectors, blindings[layout.sum_noise.start :]))
    return build_manifest(header, encode_points(np.concatenate(commitments))), opening


def _draw_noise_vectors(
    header: ManifestHeader, vector_length: int, sample_noise: NoiseSampler
) -> IntArray:
    noise = header.compute_noise_parameters()
    class_count = len(header.class_ids)
    diagonal_count = class_count * header.dimension
    is_diagonal = np.tile(np.equal(*np.triu_indices(header.dimension)), class_count)

    def draw_sum_noise() -> IntArray:
        return sample_noise(noise.sum_variance, diagonal_count)

    def draw_moment_noise() -> IntArray:
        values = np.empty(len(is_diagonal), np.int64)
        values[is_diagonal] = sample_noise(2 * noise.moment_variance, diagonal_count)
        values[~is_diagonal] = sample_noise(noise.moment_variance, len(values) - diagonal_count)
        return values

    sum_vectors = _draw_padded_noise(draw_sum_noise, noise.sum_bound, vector_length)
    return np.concatenate(
        [sum_vectors, _draw_padded_noise(draw_moment_noise, noise.moment_bound, vector_length)]
    )


def _draw_padded_noise(
    draw_noise: Callable[[], IntArray], bound: int, vector_length: int
) -> IntArray:
    while True:
        values = draw_noise()
        if compute_squared_norm(values) <= bound:
            return pad_to_squared_norm(values, bound, vector_length)
