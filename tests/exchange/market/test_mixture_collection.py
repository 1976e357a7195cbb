"""The exchange requests one mixture for each generation of pilots, and trusts none."""

import msgspec
import numpy as np
import pytest

from lattice_exchange.exchange.market.mixture_store import KEY_PREFIX
from lattice_exchange.mixtures.payload import Mixture, encode_mixture
from lattice_exchange.privacy.cost_division import divide_generation_budget
from lattice_exchange.protocol.gateway.seller_messages import Policy, Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import MixtureAnswer, MixtureRequest
from testing.archives import describe_broken_references
from tests.exchange.market.harness import BUDGET, DIMENSION, reply_with, run_with_market, wait_until

PLANNED_RHO = divide_generation_budget().mixture * BUDGET.fresh_pilot_rho


def build_payload(center=0.0):
    classes, ones, centers = np.arange(2), np.ones(2), np.full((2, DIMENSION), center)
    fields = (np.eye(2), np.eye(DIMENSION), centers, ones, centers, ones, ones)
    return encode_mixture(Mixture(classes, classes, *fields, None, 1.0))


def set_answer(seller, payload):
    seller.overrides[MixtureRequest] = reply_with(MixtureAnswer(msgspec.msgpack.encode(payload)))


async def wait_for_payloads(market, seller, request_count):
    """Return the listing's mixtures, after that many requests and the end of its pilots."""
    node = market.nodes[-1]
    await wait_until(lambda: len(seller.list_requests(MixtureRequest)) >= request_count)
    await wait_until(
        lambda: (
            (presence := node.presence.sellers.get(seller.seller_id))
            and presence.piloted_commitment_id == seller.commitment_id
        )
    )
    assert len(seller.list_requests(MixtureRequest)) == request_count
    (hashes,) = await node.mixtures.list_content_hashes([seller.commitment_id])
    return [await node.mixtures.get_payload(key) for key in hashes]


@run_with_market()
async def test_mixtures_follow_reissues_appends_withdrawals_and_restores(market):
    seller, store = await market.add_seller(policy=Policy()), market.nodes[0].store
    segments = [
        await seller.enroll_segment(seller.commit_table(rows))
        for rows in (slice(9_000), slice(9_000, 14_500))
    ]
    payloads = [build_payload(1.0), build_payload(2.0)]

    for segment_count, request_count in ((1, 1), (1, 1), (2, 2), (1, 2), (2, 2)):
        set_answer(seller, payloads[segment_count - 1])
        await seller.publish_segments(segments[:segment_count])
        assert await wait_for_payloads(market, seller, request_count) == payloads[:segment_count]
    await store.write_documents(deletes=[x.key for x in await store.scan_documents(KEY_PREFIX)])
    await seller.connect_to_gateway()

    assert len(await wait_for_payloads(market, seller, 4)) == 2
    costs = [request.rho / PLANNED_RHO for request in seller.list_requests(MixtureRequest)]
    assert costs == pytest.approx([1, 1, 0, 1])


@run_with_market()
async def test_earlier_listing_gains_a_mixture_that_no_price_can_read(market):
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]
    seller.overrides[MixtureRequest] = reply_with(Refusal(RefusalCode.NOT_APPROVED))
    await seller.enroll_table()
    assert await wait_for_payloads(market, seller, request_count=1) == []
    pilot_ids = node.evidence.get_solo_pilot_ids(seller.commitment_id)
    for result in await node.evidence.get_pilot_results(pilot_ids):
        earlier = msgspec.structs.replace(result, mixture_rho=0.0)
        await node.store.put_object(f"evidence/pilot/{result.pilot_id}", earlier)
    version = await node.evidence.refresh_index()

    set_answer(seller, build_payload())
    seller.policy = Policy(approved_purposes=("pilot",))

    assert await wait_for_payloads(market, seller, request_count=2) == [build_payload()]
    assert seller.list_requests(MixtureRequest)[-1].rho == 0.12 * BUDGET.fresh_pilot_rho
    assert await node.evidence.refresh_index() == version
    assert await describe_broken_references(node.store) == []
    (blob,) = await node.store.scan_documents(f"blob/{KEY_PREFIX}")
    await node.store.delete_document(blob.key)
    assert [blob.key in item for item in await describe_broken_references(node.store)] == [True]


@run_with_market()
async def test_invalid_answer_is_discarded_and_not_requested_again(market):
    changes = ({"format_version": 2}, {"centers": b""}, {"classes": (0, 9)})
    invalid = [msgspec.structs.replace(build_payload(), **fields) for fields in changes]

    for payload in (*invalid, build_payload(np.nan), "text"):
        seller = await market.add_seller(policy=Policy())
        set_answer(seller, payload)
        await seller.enroll_table()
        assert await wait_for_payloads(market, seller, request_count=1) == []
        await seller.publish_segments(seller.segments)
        assert await wait_for_payloads(market, seller, request_count=1) == []


@run_with_market(node_count=2)
async def test_another_node_repeats_the_request_after_a_crash(market):
    seller = await market.add_seller(policy=Policy())
    seller.block_requests(MixtureRequest)
    await seller.enroll_table()
    (request,) = await wait_until(lambda: seller.list_requests(MixtureRequest))
    await market.wait_for_reason(seller, None)
    assert (await market.get_status(seller)).pending_pilot_count == 1

    await market.crash_node(0)
    set_answer(seller, build_payload())
    await seller.connect_to_gateway(node_index=1)

    assert await wait_for_payloads(market, seller, request_count=2) == [build_payload()]
    assert seller.list_requests(MixtureRequest) == [request, request]
