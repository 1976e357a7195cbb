"""Markets drawn from the built-in families and from families with random properties."""

import hashlib

import numpy as np

from calibration.corpus.latents import LATENTS, draw_log_uniform
from calibration.corpus.market import (
    LARGE_SELLER_ROW_COUNT,
    LEAN_SELLER_COUNT,
    Buyer,
    CorpusMarket,
    Table,
)
from calibration.corpus.random_family import RandomFamily
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.market_directory import format_buyer_id, format_seller_id

FAMILY_NAMES = (*FAMILIES, *LATENTS)

_FINGERPRINT_LABEL_COUNT = 256
_FINGERPRINT_FEATURE_COUNT = 16


def draw_synthetic_market(
    name: str, family_name: str, layout: str, random: np.random.Generator
) -> CorpusMarket:
    """Draw every table of a market.

    Args:
        layout: `plain` has ten sellers of 1,000 to 400,000 rows, and `classes60` also has 60
            classes. `crowded` has 32 sellers, and its largest buyer has 100,000 rows.
            `lean` and any suffix has five sellers.
    """
    if family_name in FAMILIES:
        family = FAMILIES[family_name](random)
    else:
        family = RandomFamily(random, family_name, 60 if layout == "classes60" else None)

    def draw_table(site: sites.Site, row_count: float) -> Table:
        blocks = list(site.sample_blocks(int(row_count), random.spawn(1)[0]))
        features = np.concatenate([block[0] for block in blocks], dtype=np.float16)
        labels = np.concatenate([block[1] for block in blocks]).astype("<i8")
        # The order of two rows' features identifies the generator, whatever the rounding.
        order = np.greater(*features[:2, :_FINGERPRINT_FEATURE_COUNT])
        content = f"{name} {features.shape} {order} {labels[:_FINGERPRINT_LABEL_COUNT].tolist()}"
        error_rate = 1 - site.class_probabilities @ np.diag(site.label_errors.transitions)
        fingerprint = hashlib.sha256(content.encode()).hexdigest()
        return Table(fingerprint, labels, lambda: features, float(error_rate))

    def draw_buyer(train_row_count: float) -> Buyer:
        site = sites.draw_buyer_site(family, random)
        return Buyer(*(draw_table(site, count) for count in (train_row_count, 2_500, 3_000)))

    is_crowded = layout == "crowded"
    max_row_count = 30_000 if is_crowded else 100_000
    row_counts = [
        draw_log_uniform(random, LARGE_SELLER_ROW_COUNT, max_row_count)
        for _ in range(32 if is_crowded else 10)
    ]
    row_counts[6:10] = 6_000, 3_500, 2_000, 1_000
    if layout == "plain":
        row_counts[5] = 400_000 * min(1, 64 / family.width)
    if layout.startswith("lean"):
        row_counts[LEAN_SELLER_COUNT - 1 :] = [draw_log_uniform(random, 1_000, 10_000)]
    train_row_counts = (
        draw_log_uniform(random, 250, 900),
        draw_log_uniform(random, 1_200, 3_000),
        100_000 if is_crowded else 10_000,
    )
    return CorpusMarket(
        name=name,
        width=family.width,
        class_count=len(family.class_prior),
        reference=draw_table(sites.draw_reference_site(family, random), 2_000),
        sellers={
            format_seller_id(index): draw_table(sites.draw_seller_site(family, random), count)
            for index, count in enumerate(row_counts)
        },
        buyers={
            format_buyer_id(index): draw_buyer(count)
            for index, count in enumerate(train_row_counts)
        },
    )
