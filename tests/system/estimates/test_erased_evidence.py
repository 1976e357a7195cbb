"""A quote describes the rows that are listed now, and not those that a clinic has erased."""

import numpy as np
import pytest

from lattice_exchange.simulation.market_directory import write_table
from testing.cli import run_lattice
from testing.clusters import create_buyer_task, create_test_cluster, get_seller_status
from testing.waiting import wait_until

SELLER_ID = "s0000"
MISLABELLED_ROW_COUNT = 2_000


@pytest.fixture(scope="module")
def quotes(tmp_path_factory):
    """The quotes before a clinic erases its correctly labelled rows, and two later ones."""
    tmp_path = tmp_path_factory.mktemp("erased")
    cluster = create_test_cluster(tmp_path, seller_count=2)
    with np.load(cluster.market.get_seller_path(SELLER_ID)) as table:
        features, labels = table["features"], table["labels"]
    labels[:MISLABELLED_ROW_COUNT] ^= 1
    path = cluster.market.get_seller_path(SELLER_ID)
    write_table(path, [(features, labels)], shape=features.shape, dtype="float16")
    erased = slice(MISLABELLED_ROW_COUNT, None)
    np.savez(tmp_path / "erased.npz", features=features[erased], labels=labels[erased])

    with cluster, cluster.create_client("b0000") as client:
        task = create_buyer_task(cluster, client)
        config_file = cluster.state.get_process(SELLER_ID).config_file
        first_quote = client.request_quote(task, [SELLER_ID])

        def run_seller_command(*arguments):
            run_lattice("seller", *arguments, "--config", config_file)

        def has_no_pilots():
            status = get_seller_status(cluster, SELLER_ID)
            is_erased = status.row_count <= MISLABELLED_ROW_COUNT
            return is_erased and status.quotable and status.completed_pilot_count == 0

        def has_both_pilots():
            status = get_seller_status(cluster, SELLER_ID)
            return status.quotable and status.completed_pilot_count == 2

        run_seller_command("approve", "--purpose", "training")
        run_seller_command("erase", "--records", tmp_path / "erased.npz")
        wait_until(has_no_pilots, "the sketch alone is quoted")
        sketch_quote = client.request_quote(task, [SELLER_ID])
        run_seller_command("approve", "--purpose", "pilot", "--purpose", "training")
        wait_until(has_both_pilots, "the pilots have run again")
        return first_quote, sketch_quote, client.request_quote(task, [SELLER_ID])


def test_pilots_of_erased_rows_are_replaced(quotes):
    first_quote, _, quote = quotes

    assert len(first_quote.pilot_ids) == len(quote.pilot_ids) > 0
    assert set(first_quote.pilot_ids).isdisjoint(quote.pilot_ids)


def test_interval_allows_for_the_outdated_sketch(quotes):
    first_quote, sketch_quote, quote = quotes

    assert sketch_quote.gain_interval[0] < 0
    assert quote.gain_interval[0] < -10 < first_quote.gain_interval[0]


def test_quote_follows_the_erasure_of_most_of_a_segment(quotes):
    first_quote, _, quote = quotes

    assert first_quote.predicted_gain > 0
    assert quote.predicted_gain < -10
    assert quote.lines == []
