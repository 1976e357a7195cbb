"""Computes the private mixture of the stored rows."""

from collections.abc import Iterator
from functools import partial

import msgspec
import numpy as np

from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.mixtures.release import CLUSTERED_ROW_COUNT, release_mixture
from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.privacy.sampling import RandomBytes, sample_normal
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.subnormals import flush_subnormals
from lattice_exchange.seller.records.releases.table_sampler import TableSampler
from lattice_exchange.seller.state.documents import MixtureRelease

_BLOCK_VALUE_COUNT = 2**20


class MixtureTable:
    """The rows of a mixture. A unit's weights sum to the square root of its batch's cost share.

    A patient has only as many rows as keep the table within `CLUSTERED_ROW_COUNT`. Sampling more
    rows afterwards would lower each patient's weight, and not the noise.
    """

    def __init__(
        self, release: MixtureRelease, store: RecordStore, random_bytes: RandomBytes
    ) -> None:
        identity = InputMap.decode(b"", store.schema.dimension, residual_scale=1)
        self._sampler = TableSampler(release, store, identity, CLUSTERED_ROW_COUNT)
        self._sample = self._sampler.sample_units(1.0, random_bytes)
        unit_value_count = self._sampler.rows_per_unit * store.schema.input_width
        self._block_unit_count = max(1, _BLOCK_VALUE_COUNT // unit_value_count)
        self.public_row_count = self._sampler.padded_unit_count * self._sampler.rows_per_unit

    def read_blocks(self) -> Iterator[TrainingRows]:
        """Yield the same rows on each call."""
        for start in range(0, len(self._sample.row_indices), self._block_unit_count):
            units = slice(start, start + self._block_unit_count)
            counts = self._sample.record_counts[units].astype(float)
            shares = counts / np.maximum(counts.sum(axis=1, keepdims=True), 1)
            rows = self._sampler.read_rows(self._sample, units)
            yield TrainingRows(rows.inputs, rows.labels, rows.weights * shares.ravel())


def compute_mixture(
    release: MixtureRelease, store: RecordStore, random_bytes: RandomBytes
) -> bytes:
    """Return the `content` of the `MixtureAnswer` that `release` has paid for."""
    table = MixtureTable(release, store, random_bytes)
    with flush_subnormals():
        payload = release_mixture(
            table.read_blocks,
            MixtureSpace.from_transform(store.schema.transform),
            class_count=store.schema.class_count,
            public_row_count=table.public_row_count,
            rho=release.retry_rho or release.rho,
            sample_noise=partial(sample_normal, random_bytes=random_bytes),
            rng=np.random.default_rng(int.from_bytes(random_bytes(32))),
        )
    return b"" if payload is None else msgspec.msgpack.encode(payload)
