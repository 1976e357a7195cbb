"""A quote's `improvement` allows for the models that its buyer has already bought."""

from lattice_exchange.protocol.text.quote_summary import list_warnings
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchase_harness import FIRST_ID, SECOND_ID, add_sellers

configure_market = purchase_harness.configure_market


@run_with_market(outcome_audit_share=0.0)
async def test_model_is_no_improvement_over_a_better_purchase_for_its_task(market):
    await add_sellers(market, 2)
    buyer = market.buyer
    task, other_task = await buyer.create_task(), await buyer.create_task(train_seed=4)
    earlier = await buyer.request_quote(task, FIRST_ID)

    delivery, _ = await buyer.purchase_sellers(task, FIRST_ID, SECOND_ID)

    later, other = [await buyer.request_quote(x, FIRST_ID) for x in (task, other_task)]
    assert later.current_score < later.delivered_score < delivery.realized_score
    assert [x.improvement for x in (earlier, later, other)] == ["clear", "none", "clear"]
    assert "no better than one that you bought" in list_warnings(later)[0]
