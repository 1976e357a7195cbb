"""The conversions of float16 against NumPy's."""

import numpy as np

from lattice_exchange.models.half_precision import expand_floats, iterate_blocks, store_floats

HALVES = np.arange(2**16, dtype=np.uint16).view(np.float16)


def test_every_float16_is_expanded_exactly():
    np.testing.assert_array_equal(expand_floats(HALVES), HALVES.astype(np.float32))


def test_floats_are_stored_as_the_nearest_float16():
    values = HALVES[np.isfinite(HALVES)].astype(np.float32)
    values *= np.random.default_rng(0).uniform(0.5, 1, len(values)).astype(np.float32)

    store_floats(values, stored := np.empty(len(values), np.float16))

    nearest_errors = np.abs(values.astype(np.float16) - values)
    assert (np.abs(stored - values) <= nearest_errors + 1e-11).all()


def test_blocks_cover_a_strided_table():
    table = np.random.default_rng(0).normal(size=(1_000, 2_000)).astype(np.float16)[:, ::2]

    slices, blocks = zip(*iterate_blocks(table), strict=True)

    np.testing.assert_array_equal(np.vstack(blocks), table)
    assert [part.stop - part.start for part in slices] == list(map(len, blocks))
