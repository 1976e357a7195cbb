"""With the sketch and the pilots' updates fixed, no reported figure changes a price."""

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.training.runner import PilotJob
from lattice_exchange.exchange.workers.cache_files import load_object
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.gateway.training_messages import (
    Budget,
    OpenTraining,
    TrainingOpened,
    TrainingRound,
    TrainingUpdate,
)
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pilots.planning import build_architecture, plan_solo_pilots
from tests.exchange.market import harness
from tests.exchange.market.harness import BUYER_ID, reply_with, run_with_market
from tests.exchange.market.purchases.test_delivery import (
    create_task,
    wait_for_heartbeat,
    wait_for_solo_pilots,
)

OTHER_BUDGET = Budget(
    8, 0.01, 0.02, 0.03, 0.3, 0.04, 9.0, 20.0, 1e-9, 0.3, 0.4, 200, reserve_rho=0.1
)


@pytest.fixture(autouse=True)
def shuffle_reference_labels(monkeypatch):
    """The reference set has the sellers' distribution, and would leave them nothing to sell."""
    shuffle = np.random.default_rng(0).permutation
    monkeypatch.setattr(
        harness, "encode_dataset", lambda rows, labels: encode_dataset(rows, shuffle(labels))
    )


async def return_parameters(request):
    return TrainingUpdate(request.parameters)


async def replace_pilots(market, seller, name):
    """Run a first generation of pilots with the reported budget, and make it the only one."""
    node, schema = market.nodes[0], market.schema
    node.evidence._table_pilots.clear()
    candidate = node.runner.build_candidate(seller.seller_id, seller.commitment_id, "pilot")
    for plan in plan_solo_pilots(
        candidate, build_architecture(schema.transform, schema.class_count)
    ):
        job = PilotJob("solo", replace(plan, pilot_id=f"{plan.pilot_id}-{name}"))
        await node.runner.run_job(await node.runner.submit_job(job))


async def measure_quotes(market, seller, task_ids):
    """Return the figures of each task's quote, and the pilots' sizes that the valuation read."""
    node, figures = market.nodes[0], []
    snapshot = await node.market_caches.get_cache().refresh_snapshot()
    profile = snapshot.profiles[seller.seller_id]
    for task_id in task_ids:
        request = QuoteRequest(task_id, [seller.seller_id])
        quote = decode_document(await node.quote_service.create_quote(BUYER_ID, request), Quote)
        assert quote.price_cents > 0
        assert sorted(quote.pilot_ids) == sorted(profile.inputs.solo_pilot_ids)
        figures += [quote.price_cents, quote.predicted_gain, quote.deliverable_gain]
    pilots = load_object(await snapshot.load_profile_file(seller.seller_id)).pilots
    return [*figures, pilots.linear.effective_row_count, pilots.mlp.effective_row_count]


@run_with_market()
async def test_no_reported_field_changes_a_price(market, monkeypatch):
    seller, honest_budget = await market.add_listed_seller(), harness.BUDGET
    kinds = ("logistic_regression", "mlp")
    task_ids = [await create_task(market, model=ModelSpec(kind)) for kind in kinds]
    seller.overrides[TrainingRound] = return_parameters
    await wait_for_solo_pilots(market, seller)
    expected_figures = await measure_quotes(market, seller, task_ids)
    seller.overrides[OpenTraining] = reply_with(TrainingOpened(1e6, 10**9, next_round_index=0))

    for name in Budget.__struct_fields__:
        budget = replace(honest_budget, **{name: getattr(OTHER_BUDGET, name)})
        assert budget != honest_budget
        monkeypatch.setattr(harness, "BUDGET", budget)
        await wait_for_heartbeat(market, seller)
        await replace_pilots(market, seller, name)

        assert await measure_quotes(market, seller, task_ids) == expected_figures, name
