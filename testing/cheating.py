"""The small market of the seller-cheat tests."""

from lattice_exchange.simulation.generation import MarketSpec

CHEAT_MARKET = MarketSpec(
    seller_count=2,
    min_seller_rows=8_000,
    max_seller_rows=8_000,
    buyer_count=1,
    min_train_rows=40,
    max_train_rows=40,
    reference_rows=200,
)
