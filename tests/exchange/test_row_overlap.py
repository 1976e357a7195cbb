"""Copied validation rows are refused, and rows that are equal by chance are not."""

import numpy as np
import pytest

from lattice_exchange.exchange.market.placeholder_rows import HashedRows
from lattice_exchange.exchange.tasks import row_overlap
from lattice_exchange.protocol.errors import LatticeError

HONEST_SAMPLERS = {
    "normal": lambda rng, n: rng.normal(size=(n, 64)),
    "one feature": lambda rng, n: rng.normal(size=(n, 1)).round(2),
    "binary": lambda rng, n: rng.random((n, 10)) < 0.3,
    "sparse counts": lambda rng, n: rng.poisson(0.02, (n, 96)),
    "correlated bits": lambda rng, n: (
        (rng.random((4, 64)) < 0.5)[rng.integers(4, size=n)] ^ (rng.random((n, 64)) < 0.02)
    ),
    "rank one": lambda rng, n: rng.normal(size=(n, 1)) * rng.normal(size=64),
    "blank images": lambda rng, n: rng.normal(size=(n, 64)) * (rng.random((n, 1)) < 0.9),
    "heavy tails": lambda rng, n: rng.normal(size=(n, 64)) * rng.lognormal(0, 3, (n, 1)),
    "rare duplicates": lambda rng, n: rng.normal(size=(n, 64))[rng.permutation(n) % (n - n // 200)],
    "constant": lambda rng, n: np.ones((n, 4)),
}
ROWS = np.random.default_rng(0).normal(size=(3_500, 64)).astype(np.float32)


def require_distinct_rows(train, validation):
    return row_overlap.require_distinct_rows(*map(HashedRows.from_features, (train, validation)))


@pytest.mark.parametrize("train_count", [50, 1_000, 2_500])
@pytest.mark.parametrize("name", HONEST_SAMPLERS)
def test_rows_that_are_equal_by_chance_are_accepted(name, train_count):
    rows = HONEST_SAMPLERS[name](np.random.default_rng(train_count), 3_000).astype(np.float32)

    assert require_distinct_rows(rows[:train_count], rows[train_count:]) is None


@pytest.mark.parametrize("copy_count", [15, 500])
@pytest.mark.parametrize(
    "convert_rows",
    [np.copy, lambda rows: rows.round(2), lambda rows: rows.astype(np.float16)],
    ids=["exact", "two decimals", "float16"],
)
def test_copies_are_refused_with_their_count(copy_count, convert_rows):
    validation = convert_rows(ROWS[500 - copy_count :][:3_000]).astype(np.float32)
    expected = rf"{copy_count} of the 3000 .*data row 1 repeats data row {501 - copy_count}\)"

    with pytest.raises(LatticeError, match=expected):
        require_distinct_rows(ROWS[:500], validation)


def test_copies_of_binary_rows_are_refused():
    rows = (ROWS > 0).astype(np.float32)

    with pytest.raises(LatticeError, match="100 of the 3100 validation rows"):
        require_distinct_rows(rows[:500], rows[400:])


def test_oversampling_before_a_random_split_is_refused():
    rows = np.random.default_rng(1).permutation(np.vstack([ROWS, *[ROWS[:100]] * 9]))

    with pytest.raises(LatticeError, match="split before any oversampling"):
        require_distinct_rows(rows[:2_000], rows[2_000:])


@pytest.mark.parametrize(
    "rows", [ROWS[:200, :32].round(), ROWS[:200, :32] > 0, ROWS[:200, :12].round()]
)
def test_oversampling_of_discrete_rows_before_a_random_split_is_refused(rows):
    rows = np.random.default_rng(1).permutation(np.tile(rows, (8, 1))).astype(np.float32)

    with pytest.raises(LatticeError, match="split before any oversampling"):
        require_distinct_rows(rows[:1_000], rows[1_000:])


def test_oversampling_of_sparse_rows_is_refused():
    rng = np.random.default_rng(0)
    rows = rng.permutation(np.tile(rng.random((200, 1_000)) < 0.01, (8, 1))).astype(np.float32)

    with pytest.raises(LatticeError, match="split before any oversampling"):
        require_distinct_rows(rows[:1_000], rows[1_000:])


@pytest.mark.parametrize("encoding", ["products", "embeddings", "shares"])
def test_features_derived_from_few_discrete_variables_are_accepted(encoding):
    rng = np.random.default_rng(0)
    values = rng.integers(1, 5, (3_000, 4))
    derived = {
        "products": values[:, :, None] * values[:, None],
        "embeddings": rng.normal(size=(5, 4))[values],
        "shares": values / values.sum(axis=1, keepdims=True),
    }[encoding]
    rows = np.hstack([values, derived.reshape(len(values), -1)]).astype(np.float32)

    assert require_distinct_rows(rows[:2_000], rows[2_000:]) is None


@pytest.mark.parametrize("level_counts", [(200,), (12, 20), (3, 4, 5, 6), (2,) * 16])
def test_one_hot_rows_that_are_equal_by_chance_are_accepted(level_counts):
    rng = np.random.default_rng(0)
    rows = np.hstack(
        [np.eye(x, dtype=np.float32)[rng.integers(x, size=6_000)] for x in level_counts]
    )

    assert require_distinct_rows(rows[:4_000], rows[4_000:]) is None


@pytest.mark.parametrize("copy_count", [2, 3, 8])
@pytest.mark.parametrize("width", [12, 16])
def test_oversampling_of_a_few_binary_features_is_refused(width, copy_count):
    rows = np.random.default_rng(1).permutation(np.tile(ROWS[:200, :width] > 0, (copy_count, 1)))

    with pytest.raises(LatticeError, match="split before any oversampling"):
        require_distinct_rows(*np.split(rows.astype(np.float32), [125 * copy_count]))


@pytest.mark.parametrize(("train_copies", "validation_copies"), [(8, 1), (2, 2), (3, 3)])
@pytest.mark.parametrize("width", [10, 13, 16])
def test_rows_that_are_repeated_after_the_split_are_accepted(
    width, train_copies, validation_copies
):
    rows = (ROWS[:, :width] > 0).astype(np.float32)
    train = np.tile(rows[:2_500], (train_copies, 1))

    assert require_distinct_rows(train, np.tile(rows[2_500:], (validation_copies, 1))) is None


@pytest.mark.xfail(
    raises=LatticeError, strict=True, reason="distinct training rows hide how often rows are equal"
)
def test_binary_rows_are_accepted_after_the_training_rows_are_deduplicated():
    rows = (ROWS[:, :10] > 0).astype(np.float32)

    assert require_distinct_rows(np.unique(rows[:2_500], axis=0), rows[2_500:]) is None


@pytest.mark.parametrize(
    ("width", "copy_count", "is_replaced"),
    [
        *((x, 800, y) for x in (10, 12, 16) for y in (False, True)),
        *((x, 560, True) for x in (6, 10, 20)),
    ],
)
def test_draws_from_deduplicated_training_rows_are_refused(width, copy_count, is_replaced):
    rows = (ROWS[:, :width] > 0).astype(np.float32)
    train = np.unique(rows[:2_500], axis=0)
    copies = np.random.default_rng(0).choice(train, copy_count, replace=is_replaced)
    validation = np.concatenate([copies, rows[2_500:][: 800 - copy_count]])

    with pytest.raises(LatticeError, match="of the 800 validation rows"):
        require_distinct_rows(train, validation)


@pytest.mark.xfail(
    raises=pytest.fail.Exception, strict=True, reason="a population of 200 rows gives such a sample"
)
def test_random_oversampling_of_a_few_binary_features_is_refused():
    rows = np.random.default_rng(1).choice(ROWS[:200, :16] > 0, 1_600)

    with pytest.raises(LatticeError, match="split before any oversampling"):
        require_distinct_rows(*np.split(rows.astype(np.float32), [1_000]))
