"""A small market in which every seller is worth buying, in any mix.

Privacy noise is never seeded, so tests of payments need gains with a wide margin. Here the label
shifts one feature, and which one depends on the site. Every party has rows of one public site,
each seller also has a site of its own, and the validation sets mix all sites.
"""

import numpy as np

from lattice_exchange.simulation.market_directory import (
    MarketDirectory,
    format_buyer_id,
    format_seller_id,
    write_table,
)

WIDTH = 32
LABEL_SHIFT = 2.5
SELLER_ROW_COUNT = 8_000
TRAIN_ROW_COUNT = 200
VALIDATION_ROW_COUNT = 2_000
REFERENCE_ROW_COUNT = 2_000
PUBLIC_SITE = WIDTH - 1


def generate_test_market(directory, *, seller_count, buyer_count=2):
    """Write the market to `directory`, and return its paths."""
    market, random = MarketDirectory(directory), np.random.default_rng(0)

    def write_rows(path, row_count, sites):
        labels = random.integers(2, size=row_count)
        features = random.standard_normal((row_count, WIDTH))
        shifts = LABEL_SHIFT * (2 * labels - 1)
        features[np.arange(row_count), random.choice(sites, row_count)] += shifts
        write_table(path, [(features, labels)], shape=features.shape, dtype="float16")

    write_rows(market.reference_path, REFERENCE_ROW_COUNT, [PUBLIC_SITE])
    for index in range(seller_count):
        seller_path = market.get_seller_path(format_seller_id(index))
        write_rows(seller_path, SELLER_ROW_COUNT, [index, PUBLIC_SITE])
    for buyer_id in map(format_buyer_id, range(buyer_count)):
        write_rows(market.get_buyer_path(buyer_id, "train"), TRAIN_ROW_COUNT, [PUBLIC_SITE])
        validation_path = market.get_buyer_path(buyer_id, "validation")
        write_rows(validation_path, VALIDATION_ROW_COUNT, [*range(seller_count), PUBLIC_SITE])
    return market
