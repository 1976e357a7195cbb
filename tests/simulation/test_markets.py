import numpy as np
import pandas as pd
import pytest

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import Table
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.generation import MarketSpec, SyntheticMarket, generate_market
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.partitioning import PartitionSpec, partition_market
from testing.cli import run_lattice, run_lattice_json

SMALL_SIZES = {"min_seller_rows": 300, "max_seller_rows": 900, "validation_rows": 200}
PARTITION_SIZES = {"train_rows": 100, "validation_rows": 200, "reference_rows": 100}


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*.npz")}


@pytest.mark.parametrize("family", FAMILIES)
def test_generated_market_depends_only_on_its_seed(tmp_path, family):
    for name, seed, seller_count, worker_count in (("a", 1, 3, 1), ("b", 1, 4, 3), ("c", 2, 3, 1)):
        spec = MarketSpec(family=family, seed=seed, seller_count=seller_count, **SMALL_SIZES)
        generate_market(tmp_path / name, spec, worker_count=worker_count)

    first, larger, reseeded = (read_files(tmp_path / name) for name in "abc")

    assert len(first) == 1 + 3 + 2 * 4
    assert first.items() < larger.items()
    assert not first.items() & reseeded.items()


def test_generate_command_writes_the_documented_layout(tmp_path):
    options = ["--sellers=3", "--buyers=1", "--seller-rows=20000", "--groups"]
    options += ["--min-rows=50", "--max-rows=60", "--output", tmp_path]

    summary = run_lattice_json("market", "generate", *options)

    market = MarketDirectory(tmp_path)
    sellers = [read_table(market.get_seller_path(key)) for key in market.list_seller_ids()]
    assert sellers[0].features.shape == (20_000, 64)
    assert summary["seller_row_count"] == sum(len(seller.labels) for seller in sellers)
    assert set(read_table(tmp_path / "reference.npz").labels) == set(range(8))
    assert set(read_table(tmp_path / "buyers/b0000/validation.npz").groups) == {0, 1, 2}
    assert (
        "already holds a market" in run_lattice("market", "generate", *options, check=False).stderr
    )


@pytest.mark.parametrize(
    "changes", [{"family": "other"}, {"seller_count": 4_001}, {"min_seller_rows": 10**6}]
)
def test_invalid_spec_names_the_parameter(changes):
    with pytest.raises(LatticeError, match=next(iter(changes))):
        MarketSpec(**changes)


@pytest.mark.parametrize(
    ("family", "has_property"),
    [
        ("imaging", lambda rows: rows.dtype == np.float32 and (rows >= 0).all()),
        ("spherical", lambda rows: np.allclose(np.linalg.norm(rows, axis=1), 1, atol=1e-5)),
        ("teacher", lambda rows: (rows >= 0).all()),
    ],
)
def test_feature_constraint_holds_for_duplicates_too(family, has_property):
    random = np.random.default_rng(0)
    site = sites.draw_seller_site(SyntheticMarket(MarketSpec(family=family)).family, random)

    features, _ = site.sample_rows(5_000, random)

    assert len(np.unique(features, axis=0)) < 5_000
    assert has_property(features)


def test_sellers_have_missing_classes_and_label_errors():
    family, random = SyntheticMarket(MarketSpec()).family, np.random.default_rng(0)

    sellers = [sites.draw_seller_site(family, random) for _ in range(100)]

    assert sum((seller.class_probabilities == 0).any() for seller in sellers) > 40
    assert 5 < sum(seller.label_errors.is_systematic for seller in sellers) < 30
    for seller in sellers:
        np.testing.assert_allclose(seller.label_errors.transitions.sum(axis=1), 1)
        assert seller.class_probabilities[seller.sample_rows(200, random)[1]].all()


def test_default_family_rewards_an_mlp_for_more_rows():
    family, random = SyntheticMarket(MarketSpec()).family, np.random.default_rng(0)
    buyer = sites.draw_buyer_site(family, random)
    train, validation = buyer.sample_rows(500, random), buyer.sample_rows(3_000, random)
    sellers = [sites.draw_buyer_site(family, random) for _ in range(4)]

    def measure_accuracy(kind, row_count):
        rows = [seller.sample_rows(row_count // 4, random) for seller in sellers]
        return measure_scores(train, validation, rows, ModelSpec(kind), seeds=(0,)).accuracy

    small_accuracy = measure_accuracy("mlp", 20_000)
    assert measure_accuracy("mlp", 200_000) > small_accuracy + 3
    assert small_accuracy > measure_accuracy("logistic_regression", 20_000) + 5


def test_imaging_site_shift_increases_with_shift_scale():
    family = FAMILIES["imaging"](np.random.default_rng(0))
    labels = np.arange(1_000) % len(family.class_prior)

    def measure_site_variance(shift_scale):
        samplers = [
            family.create_sampler(np.random.default_rng(seed), shift_scale) for seed in range(6)
        ]
        means = [sampler(labels, np.random.default_rng(9)).mean(axis=0) for sampler in samplers]
        return np.var(means, axis=0).sum()

    assert measure_site_variance(0.0) == pytest.approx(0, abs=1e-9)
    assert measure_site_variance(2.0) > 2 * measure_site_variance(1.0) > 1e-3


def test_imaging_seller_improves_an_mlp_more_than_logistic_regression():
    random = np.random.default_rng(0)
    family = FAMILIES["imaging"](random)
    buyer = sites.draw_buyer_site(family, random)
    train, validation = buyer.sample_rows(500, random), buyer.sample_rows(3_000, random)
    seller_rows = sites.draw_buyer_site(family, random).sample_rows(50_000, random)

    def measure_accuracy(kind, sellers):
        return measure_scores(train, validation, sellers, ModelSpec(kind), seeds=(0,)).accuracy

    baselines = {kind: measure_accuracy(kind, []) for kind in ("mlp", "logistic_regression")}
    gains = {kind: measure_accuracy(kind, [seller_rows]) - baselines[kind] for kind in baselines}

    majority_accuracy = 100 * np.bincount(validation[1]).max() / len(validation[1])
    assert baselines["mlp"] > majority_accuracy + 10
    assert gains["mlp"] > max(3, gains["logistic_regression"])


def create_numbered_rows(row_count=3_000):
    """Return rows whose first feature is their index, with a label and site that follow from it."""
    indices = np.arange(row_count)
    features = np.column_stack([indices, np.ones(row_count)]).astype(np.float32)
    return features, np.array(["a", "b", "c"])[indices % 3], indices // 750


def read_row_indices(paths):
    return [read_table(path).features[:, 0].astype(int) for path in paths]


def test_partition_gives_every_row_to_exactly_one_party(tmp_path):
    features, labels, row_sites = create_numbered_rows()
    frame = pd.DataFrame(features).add_prefix("f").assign(diagnosis=labels, site=row_sites)
    frame.to_csv(tmp_path / "rows.csv")
    options = [f"--{name.replace('_', '-')}={size}" for name, size in PARTITION_SIZES.items()]

    run_lattice("market", "partition", tmp_path / "rows.csv", "--output", tmp_path / "m", *options)

    paths = sorted((tmp_path / "m").rglob("*.npz"))
    parts = read_row_indices(paths)
    assert sorted(np.concatenate(parts)) == list(range(3_000))
    for path, indices in zip(paths, parts, strict=True):
        np.testing.assert_array_equal(read_table(path).labels, labels[indices])
    assert np.bincount(row_sites[parts[1]]).max() > 0.7 * len(parts[1])


def test_overlapping_sellers_share_no_row_with_buyers_or_the_reference_set(tmp_path):
    features, labels, _ = create_numbered_rows()
    spec = PartitionSpec(
        seller_count=9, seller_rows=2_000, add_label_errors=True, **PARTITION_SIZES
    )

    manifest = partition_market(tmp_path, Table(features, labels), spec)

    sellers = read_row_indices(tmp_path.glob("sellers/*.npz"))
    others = read_row_indices([*tmp_path.glob("buyers/*/*.npz"), tmp_path / "reference.npz"])
    assert all(len(set(indices)) == len(indices) >= 1_000 for indices in sellers)
    assert not set(np.concatenate(sellers)) & set(np.concatenate(others))
    assert max(seller.label_error_rate for seller in manifest.sellers.values()) > 0.1


def test_partition_of_a_small_table_is_refused_before_writing(tmp_path):
    with pytest.raises(LatticeError, match="the table has 3000 rows"):
        partition_market(tmp_path, Table(*create_numbered_rows()[:2]), PartitionSpec())

    assert not list(tmp_path.iterdir())
