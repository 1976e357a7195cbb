"""A search with a budget is synchronous, so its work must stay bounded for a large task."""

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket

SELLER_COUNT = 8


def test_budget_search_of_a_large_task_prices_few_mixes(monkeypatch):
    draw_records = GaussianClasses(class_count=12).draw_records
    sellers = {f"s{index}": draw_records(3_000, 10 + index) for index in range(SELLER_COUNT)}
    market = InProcessMarket(draw_records(120, 1)).add_sellers(**sellers)
    task = TaskData(*draw_records(120, 2), *draw_records(18_000, 3), ModelSpec())
    priced_mixes, build_list_offer = set(), OfferBuilder.build_list_offer

    def record_mix(builder, shares, **options):
        priced_mixes.add(frozenset(shares))
        return build_list_offer(builder, shares, **options)

    monkeypatch.setattr(OfferBuilder, "build_list_offer", record_mix)

    quote = market.quote_task(task, max_seller_count=4, budget_cents=500_000)

    assert 0 < quote.price_cents <= 500_000
    assert len(priced_mixes) <= 3 * SELLER_COUNT
