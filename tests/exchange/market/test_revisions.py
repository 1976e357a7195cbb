"""A seller's revision ends the sale of its earlier pilots, jobs and mixtures."""

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.market.evidence import PilotEntry
from lattice_exchange.exchange.quotes.simulation_inputs import SimulationInputs
from lattice_exchange.exchange.training import pilot_credit, runner
from lattice_exchange.exchange.workers.cache_files import CacheDirectory
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_messages import Policy, TrainingRevision
from lattice_exchange.protocol.gateway.training_messages import TrainingRound
from tests.exchange.market.harness import build_references, run_with_market, wait_until
from tests.exchange.market.test_mixture_collection import (
    build_payload,
    set_answer,
    wait_for_payloads,
)


async def publish_revision(seller, revision):
    references = build_references(seller.segments)
    request = messages.PublishListing(seller.commitment_id, references, revision=revision)
    state = await seller.send_request(request, messages.ListingState)
    assert state.revision_id == (revision and revision.revision_id)
    seller.commitment_id = state.commitment_id


async def wait_for_pilot_ids(market, seller):
    node = market.nodes[0]
    await wait_until(
        lambda: (
            (presence := node.presence.sellers.get(seller.seller_id))
            and presence.piloted_commitment_id == seller.commitment_id
        )
    )
    return node.evidence.get_solo_pilot_ids(seller.commitment_id)


@run_with_market()
async def test_revision_replaces_the_pilots_and_jobs_that_it_does_not_retain(market):
    seller, evidence = await market.add_listed_seller(policy=Policy()), market.nodes[0].evidence
    linear_id, mlp_id = await wait_for_pilot_ids(market, seller)
    first_id = seller.commitment_id
    job = PilotEntry("job", "training_job", (evidence.get_table_id(first_id),), 0, True)
    job = replace(job, job_commitment_ids=(first_id,))

    await publish_revision(seller, TrainingRevision("first", (linear_id,)))

    expected_ids = (linear_id, f"{mlp_id}.1")
    assert await wait_for_pilot_ids(market, seller) == expected_ids
    assert evidence.is_job_outdated(job, [seller.commitment_id])
    assert not evidence.is_job_outdated(job, [first_id])
    # A node of release 0.4.0 sends no revision, and a restored one may retain an outdated pilot.
    for revision in (None, TrainingRevision("second", (mlp_id, *expected_ids))):
        await publish_revision(seller, revision)
        assert await wait_for_pilot_ids(market, seller) == expected_ids


@run_with_market()
async def test_pilot_that_was_planned_before_a_revision_does_not_start(market):
    seller = await market.add_seller(policy=Policy())
    is_unblocked = seller.block_requests(TrainingRound)
    await seller.enroll_table()
    await wait_until(lambda: seller.list_requests(TrainingRound))

    await publish_revision(seller, TrainingRevision("first", ()))
    presence = market.nodes[0].presence
    await wait_until(
        lambda: presence.find_heartbeat(seller.seller_id).commitment_id == seller.commitment_id
    )
    is_unblocked.set()

    pilot_ids = await wait_for_pilot_ids(market, seller)
    assert [pilot_id.partition(".")[2] for pilot_id in pilot_ids] == ["1", "1"]
    assert pilot_ids[1].partition(".")[0] not in seller.opened_sessions


@pytest.mark.parametrize("change", ["move", "revision"])
@run_with_market()
async def test_sketch_implies_no_audit_budget_that_earlier_pilots_spent(
    market, change, monkeypatch
):
    remainders = []

    def count_generations(remainder, _):
        remainders.append(remainder)
        return 0

    def credit_without_report(result, round_count, sketch, _, **options):
        return pilot_credit.credit_pilot(result, round_count, sketch, None, **options)

    monkeypatch.setattr(pilot_credit, "_count_auditable_generations", count_generations)
    monkeypatch.setattr(runner, "credit_pilot", credit_without_report)
    seller = await market.add_listed_seller(policy=Policy())
    await wait_for_pilot_ids(market, seller)
    first_rho = remainders[-1].remaining_rho
    remainders.clear()

    if change == "move":
        await seller.enroll_table()
    else:
        await publish_revision(seller, TrainingRevision("first", ()))

    assert len(await wait_for_pilot_ids(market, seller)) == 2
    assert all(item.remaining_rho < first_rho / 2 for item in remainders)
    assert len(remainders) == (2 if change == "move" else 0)


@run_with_market()
async def test_simulation_reads_no_mixture_without_the_approval_of_pilots(market):
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]
    set_answer(seller, build_payload())
    await seller.enroll_table()
    await wait_for_payloads(market, seller, request_count=1)
    cache = node.market_caches.get_cache()
    inputs = SimulationInputs(
        node.evidence, node.mixtures, CacheDirectory(market.directory / "inputs")
    )

    for policy, expected_count in ((Policy(), 1), (Policy(approved_purposes=()), 0)):
        seller.policy = policy
        await wait_until(lambda: node.presence.get_policy(seller.seller_id) == seller.policy)
        files = await inputs.load_releases([seller.seller_id], await cache.refresh_snapshot())

        assert len(files[seller.seller_id].mixtures) == expected_count
    await inputs.close()
