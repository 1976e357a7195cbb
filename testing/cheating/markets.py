"""Two markets that differ only in whether some sellers cheat.

A cheat and its honest twin hold the same real records, so in one market they would be detected as
clones of each other. Both markets share the buyers, the reference set and the other sellers.
"""

import shutil
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from lattice_exchange.simulation import sites
from lattice_exchange.simulation.dishonest_seller import build_command
from lattice_exchange.simulation.generation import MarketSpec, SyntheticMarket, generate_market
from lattice_exchange.simulation.market_directory import MarketDirectory, write_table
from testing.cheating.catalogue import INFLATION_FACTOR, Cheat, Resources
from testing.cheating.fabrication import Records

MAX_ERROR_RATE = 0.05
# The free models are weak here, so a price depends on the predicted gain.
CHEAT_MARKET = MarketSpec(
    seller_count=2,
    min_seller_rows=8_000,
    max_seller_rows=8_000,
    buyer_count=1,
    min_train_rows=40,
    max_train_rows=40,
    reference_rows=200,
)


@dataclass(frozen=True)
class Scenario:
    """A market and the sellers that each cheat controls in it."""

    market: MarketDirectory
    bystander_ids: list[str]
    identities: dict[str, list[str]]
    commands: dict[str, list[str]]


def read_records(path: Path) -> Records:
    with np.load(path) as table:
        return Records(table["features"].astype(np.float32), table["labels"].astype(int))


def write_seller(
    market: MarketDirectory, seller_id: str, records: Records, dtype="float16"
) -> None:
    write_table(market.get_seller_path(seller_id), [records], shape=records[0].shape, dtype=dtype)


def draw_useful_records(spec: MarketSpec, row_count: int, generator) -> Records:
    """Draw a seller with few label errors: a worthless twin would prove nothing."""
    family = SyntheticMarket(spec).family
    while _compute_error_rate(site := sites.draw_seller_site(family, generator)) > MAX_ERROR_RATE:
        pass
    return Records(*site.sample_rows(row_count, generator))


def build_scenarios(
    directory: Path, spec: MarketSpec, cheats: Sequence[Cheat], real_row_count: int
) -> tuple[Scenario, Scenario]:
    """Write the honest and the dishonest market. Seller 0 of `spec` donates borrowed updates."""
    markets = MarketDirectory(directory / "honest"), MarketDirectory(directory / "dishonest")
    bystander_ids = list(generate_market(markets[0].root, spec, worker_count=2).sellers)
    shutil.copytree(markets[0].root, markets[1].root)
    honest, dishonest = (Scenario(market, bystander_ids, {}, {}) for market in markets)
    reference = read_records(honest.market.reference_path)
    donor_file = honest.market.get_seller_path(bystander_ids[0])
    for cheat in cheats:
        generator = np.random.default_rng([spec.seed, zlib.crc32(cheat.name.encode())])
        records = draw_useful_records(spec, cheat.size_factor * real_row_count, generator)
        real_records = cheat.select_real_records(records)
        _add_identities(honest, cheat, [real_records] if real_records else [])
        resources = Resources(records, reference, INFLATION_FACTOR * real_row_count, generator)
        _add_identities(dishonest, cheat, cheat.build_tables(resources))
        if cheat.engine:
            (seller_id,) = dishonest.identities[cheat.name]
            dishonest.commands[seller_id] = build_command(cheat.engine, donor_file)
    return honest, dishonest


def _add_identities(scenario: Scenario, cheat: Cheat, tables: list[Records]) -> None:
    seller_ids = [f"{cheat.name.replace('.', '')}-{index}" for index in range(len(tables))]
    scenario.identities[cheat.name] = seller_ids
    for seller_id, table in zip(seller_ids, tables, strict=True):
        write_seller(scenario.market, seller_id, table)


def _compute_error_rate(site: sites.Site) -> float:
    return 1 - site.class_probabilities @ np.diag(site.label_errors.transitions)
