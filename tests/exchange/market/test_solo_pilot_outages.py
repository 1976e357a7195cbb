"""A solo pilot outlasts an outage of its seller's worker, and none starts that cannot finish."""

import math

import msgspec
import pytest

from lattice_exchange.exchange import failure_backoff
from lattice_exchange.exchange.training import runner
from lattice_exchange.models.label_counts import LABEL_COUNT_SHAPE
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Policy, Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import TrainingRound
from lattice_exchange.store.base import MAX_VALUE_BYTES
from lattice_exchange.valuation.pilots import coordinator, planning
from tests.exchange.market.harness import run_with_market, wait_until


async def run_pilots_with_failures(market, monkeypatch, failure_count):
    """Return whether each pilot is complete, if round 5 first fails `failure_count` times."""
    monkeypatch.setitem(runner._MAX_ROUND_ATTEMPT_COUNTS, "solo", 1)
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]
    refusals = [Refusal(RefusalCode.INTERNAL_ERROR)] * failure_count

    async def fail_or_answer(request):
        if request.round_index >= 5 and refusals:
            return refusals.pop()
        return await seller.answer_honestly(request)

    seller.overrides[TrainingRound] = fail_or_answer
    await seller.enroll_table()
    await wait_until(lambda: len(node.evidence.get_solo_pilot_ids(seller.commitment_id)) == 2)
    assert len(seller.opened_sessions) == 2
    pilot_ids = node.evidence.get_solo_pilot_ids(seller.commitment_id)
    return [result.is_complete for result in await node.evidence.get_pilot_results(pilot_ids)]


@run_with_market()
async def test_paid_solo_pilot_continues_after_its_sellers_worker_recovers(market, monkeypatch):
    assert await run_pilots_with_failures(market, monkeypatch, 2) == [True, True]


@run_with_market()
async def test_solo_pilot_ends_once_the_outage_is_too_long(market, monkeypatch):
    monkeypatch.setattr(failure_backoff, "MAX_OUTAGE_SECONDS", 0.001)

    assert await run_pilots_with_failures(market, monkeypatch, 1_000) == [False, False]


def count_state_bytes(parameter_count):
    parameters, counts = bytes(4 * parameter_count), bytes(4 * math.prod(LABEL_COUNT_SHAPE))
    checkpoints = (coordinator.Checkpoint(1.0, parameters),)
    label_counts = coordinator.LabelCounts(counts, 1.0)
    state = coordinator.PilotState(
        17, parameters, parameters, 8, 1.0, (16,), checkpoints, label_counts
    )
    return len(msgspec.msgpack.encode(state))


@pytest.mark.parametrize(
    ("width", "class_count", "expected_widths"),
    [(4_096, 64, [0, 128]), (4_096, 314, [0]), (4_096, 390, []), (8_192, 512, [])],
)
def test_only_pilots_with_a_storable_state_are_planned(width, class_count, expected_widths):
    candidate = planning.PilotCandidate("seller", "table", 20_000, remaining_rho=0.5)

    plans = planning.plan_solo_pilots(candidate, Architecture(64, 0, class_count, width))

    assert [plan.architecture.hidden_units for plan in plans] == expected_widths
    assert all(count_state_bytes(x.architecture.parameter_count) <= MAX_VALUE_BYTES for x in plans)


def test_only_training_jobs_with_a_storable_state_are_planned():
    candidates = [planning.PilotCandidate("seller", "table", 20_000, remaining_rho=10_000.0)]

    assert planning.plan_training_job("job", candidates, Architecture(64, 0, 64, 4_096))
    assert not planning.plan_training_job("job", candidates, Architecture(64, 0, 390, 4_096))
    assert count_state_bytes(planning.MAX_PARAMETER_COUNT) <= MAX_VALUE_BYTES


@run_with_market()
async def test_new_schema_whose_pilot_is_not_storable_is_refused(market, monkeypatch):
    schemas = market.nodes[0].schemas
    first, reference = schemas.get_schema(), await schemas.get_reference_set()
    request = SchemaRequest(
        reference=reference,
        class_names=list(first.class_names),
        encoder=first.encoder,
        encoder_version=first.encoder_version,
        schema_version=2,
    )
    monkeypatch.setattr(planning, "MAX_PARAMETER_COUNT", 1)

    with pytest.raises(LatticeError, match="use fewer features or fewer classes") as error:
        await schemas.publish_schema(request)

    assert (error.value.code, await schemas.find_schema(2)) == (ErrorCode.LIMIT_EXCEEDED, None)
