"""Appends, erasures, withdrawals and reissues, with the evidence and audits that they affect."""

import asyncio
from unittest.mock import Mock, patch

import msgspec
import pytest

from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.erasure_proof.statement import decode_update
from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.exchange.audits import reports
from lattice_exchange.exchange.enrollment import listings
from lattice_exchange.exchange.http import common_routes
from lattice_exchange.exchange.market.evidence import CommitmentEntry
from lattice_exchange.protocol.api_operator import AuditReview
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from tests.exchange.market import harness
from tests.exchange.market.harness import (
    BUYER_ID,
    build_references,
    reply_with,
    run_with_market,
    wait_until,
)


async def append_segment(seller, row_range=slice(400, 5_600)):
    segment = await seller.enroll_segment(seller.commit_table(row_range))
    return await seller.publish_segments([*seller.segments, segment])


async def erase_row(seller, row_index=0):
    """Erase a row of every segment, without telling the exchange."""
    seller.segments = [
        await asyncio.to_thread(item.erase_rows, [row_index]) for item in seller.segments
    ]


async def publish_erasure(seller):
    for segment in seller.segments:
        await seller.send_request(messages.SegmentUpdate(segment.update))
    return await seller.publish_segments(seller.segments)


async def wait_for_pilot_ids(market, seller):
    node = market.nodes[0]
    await market.wait_for_reason(seller, None)
    await wait_until(lambda: not node.presence.sellers[seller.seller_id].has_pilots_due)
    return node.evidence.get_solo_pilot_ids(seller.commitment_id)


async def list_failures(market):
    return (await reports.list_failed_reports(market.nodes[0].store, None, 100)).items


@run_with_market()
async def test_evidence_outlives_every_change_except_the_withdrawal_of_its_segment(market):
    seller = await market.add_listed_seller(policy=messages.Policy())
    evidence, first_pilot_ids = market.nodes[0].evidence, await wait_for_pilot_ids(market, seller)
    first_sketch = await evidence.get_sketch(seller.commitment_id)

    sketch = await evidence.get_sketch(await append_segment(seller))
    pilot_ids = await wait_for_pilot_ids(market, seller)
    assert set() < set(first_pilot_ids) < set(pilot_ids)
    assert sketch.credited_row_count == sum(x.version.credited_row_count for x in seller.segments)

    await erase_row(seller)
    assert await publish_erasure(seller) != await seller.publish_segments(seller.segments)
    assert await wait_for_pilot_ids(market, seller) == pilot_ids
    assert await evidence.get_sketch(seller.commitment_id) == sketch

    await seller.publish_segments(seller.segments[:1])
    assert await wait_for_pilot_ids(market, seller) == first_pilot_ids
    assert (await evidence.get_sketch(seller.commitment_id)).segments == first_sketch.segments
    assert seller.opened_sessions.keys() == set(pilot_ids)


@run_with_market()
async def test_audited_size_is_a_lower_bound_after_a_small_erasure(market):
    seller = await market.add_listed_seller()
    (enrolled,), erased_count = seller.segments, 120
    row_count = (await market.get_status(seller)).row_count
    seller.segments = [await asyncio.to_thread(enrolled.erase_rows, list(range(erased_count)))]

    commitment_id = await publish_erasure(seller)

    assert (await market.get_status(seller)).row_count <= row_count - erased_count
    assert market.nodes[0].evidence.get_row_count(commitment_id) == row_count


@run_with_market()
async def test_audited_size_is_a_lower_bound_after_an_erasure_under_0_4_0(market):
    seller = await market.add_listed_seller()
    (enrolled,), erased_count = seller.segments, 120
    row_count = (await market.get_status(seller)).row_count
    seller.segments = [await asyncio.to_thread(enrolled.erase_rows, list(range(erased_count)))]

    with patch.object(listings, "bound_remaining_rows", lambda x: x.credited_row_count):
        await publish_erasure(seller)

    assert (await market.get_status(seller)).row_count <= row_count - erased_count


def test_catalogue_rounds_the_audited_size_down():
    services = Mock(**{"evidence.get_solo_pilot_ids.return_value": ()})
    services.market_caches.get_commitment_cache.return_value.snapshot = None
    services.evidence.find_commitment.return_value = CommitmentEntry("c", (), 19_644)

    assert common_routes._describe_listing(services, Mock(), None).row_count == 19_000


@run_with_market()
async def test_erased_counts_lower_the_weight_of_their_class(market):
    seller = await market.add_listed_seller()
    (enrolled,) = seller.segments
    header = enrolled.version.header
    seller.segments = [await asyncio.to_thread(enrolled.erase_rows, [], (header.class_sizes[0], 9))]

    sketch = await market.nodes[0].evidence.get_sketch(await publish_erasure(seller))

    released, expected_count = build_released_sketch(sketch, 2), header.tested_counts[1] - 9
    assert released.counts.tolist() == [0, expected_count]
    assert released.credited_row_count == expected_count
    assert released.erased_counts.tolist() == [header.tested_counts[0], 9]
    await market.wait_for_reason(seller, None)
    seller.segments = [await asyncio.to_thread(enrolled.erase_rows, [], header.class_sizes)]
    with pytest.raises(RefusedError, match="invalid_request"):
        await publish_erasure(seller)


@run_with_market(node_count=2)
async def test_payment_after_an_erasure_is_voided_and_its_audit_passes_to_the_successor(market):
    seller = await market.add_listed_seller()
    old_request = market.build_payment_request([seller])
    await erase_row(seller)
    for _ in range(3):
        assert (await market.pay_quote([seller], 1)).void_reason == "commitment_replaced"
    answer_allowed = seller.block_requests(PossessionChallenge)

    successor_id = await publish_erasure(seller)

    await wait_until(
        lambda: seller.list_requests(PossessionChallenge)[-1].commitment_id == successor_id
    )
    await market.wait_for_reason(seller, "audit_overdue")
    answer_allowed.set()
    await market.wait_for_reason(seller, None)
    assert len({request.seed for request in seller.list_requests(PossessionChallenge)}) == 1
    assert not await list_failures(market)
    with pytest.raises(LatticeError, match="commitment_replaced"):
        await market.nodes[0].payments.create_payment(BUYER_ID, old_request)
    assert (await market.pay_quote([seller])).status == "settled"


@pytest.mark.parametrize("proof_indices", [(0, 0), (1, 1), (0,)])
@run_with_market()
async def test_audit_requires_a_proof_for_every_segment(market, proof_indices):
    seller = await market.add_listed_seller()
    await append_segment(seller)

    async def select_proofs(request):
        proofs = (await seller.answer_honestly(request)).proofs
        return messages.PossessionAnswer(tuple(proofs[index] for index in proof_indices))

    assert (await market.pay_quote([seller])).status == "settled"
    seller.overrides[PossessionChallenge] = select_proofs
    assert (await market.pay_quote([seller])).void_reason == "audit_failed"


@run_with_market(max_failure_count=2)
async def test_relisting_after_a_failure_is_audited_and_a_second_failure_locks_out(market):
    seller = await market.add_listed_seller()
    seller.overrides[PossessionChallenge] = reply_with(messages.PossessionAnswer(()))
    assert (await market.pay_quote([seller])).void_reason == "audit_failed"

    async def relist_segments():
        seller.commitment_id = None
        await seller.publish_segments(seller.segments)

    async def is_locked():
        return (await market.get_status(seller)).state == "locked"

    await relist_segments()
    await wait_until(is_locked)
    with pytest.raises(RefusedError, match="not_approved"):
        await relist_segments()

    latest, _ = await list_failures(market)
    await reports.review_failure(market.nodes[0].store, latest.audit_id, AuditReview("reinstate"))
    seller.overrides.clear()
    await relist_segments()
    await market.wait_for_reason(seller, None)


@run_with_market()
async def test_stale_request_changes_nothing_and_a_retired_segment_can_return(market):
    seller = await market.add_listed_seller()
    first_id, segments = seller.commitment_id, seller.segments
    second_id = await seller.publish_segments(segments)
    read_listing = await market.ledger.get_listing(seller.seller_id)

    for references in ((), build_references(segments)):
        request = messages.PublishListing(first_id, references)
        assert (
            await seller.send_request(request, messages.ListingState)
        ).commitment_id == second_id
    assert await seller.publish_segments([]) is None
    with pytest.raises(LatticeError, match="commitment_replaced"):
        await market.ledger.publish_commitment(
            seller.seller_id, "delayed", read_listing.version + 1
        )

    status = await market.get_status(seller)
    assert (status.state, status.reason) == ("delisted", "retired")
    assert await seller.publish_segments(segments) not in (None, first_id, second_id)
    await seller.connect_to_gateway()
    assert seller.welcome.segments == build_references(segments)


@run_with_market()
async def test_only_verified_versions_of_the_sellers_own_segments_can_be_listed(market):
    seller, other = await market.add_listed_seller(), await market.add_listed_seller()
    (enrolled,) = seller.segments
    first = await asyncio.to_thread(enrolled.erase_rows, [0])
    second = await asyncio.to_thread(first.erase_rows, [1])
    true_update = decode_update(first.update)
    false_update = msgspec.structs.replace(true_update, count_proof=true_update.support_proof)

    for sender, update, code in (
        (seller, encode_message(false_update), "invalid_request"),
        (seller, b"not an update", "invalid_request"),
        (seller, second.update, "unknown_commitment"),
        (other, first.update, "unknown_commitment"),
    ):
        with pytest.raises(RefusedError, match=code):
            await sender.send_request(messages.SegmentUpdate(update))
    for segments in ([first], other.segments):
        with pytest.raises(RefusedError, match="unknown_commitment"):
            await seller.publish_segments(segments)

    # A restored disk continues from a version that has been replaced.
    for segment in (first, first, second, await asyncio.to_thread(enrolled.erase_rows, [2])):
        seller.segments = [segment]
        await publish_erasure(seller)
    assert (await market.pay_quote([seller])).status == "settled"
    market.configure_nodes(max_update_bytes_per_day=4 * len(first.update))
    with pytest.raises(RefusedError, match="rate_limited"):
        await publish_erasure(seller)


@run_with_market()
async def test_small_or_repeated_segment_cannot_be_appended(market):
    seller = await market.add_listed_seller()
    with pytest.raises(RefusedError, match="invalid_request"):
        await append_segment(seller, slice(400, 1_000))
    await append_segment(seller)
    with pytest.raises(RefusedError, match="invalid_request"):
        await seller.publish_segments([*seller.segments, seller.segments[-1]])
    assert (await market.get_status(seller)).segment_count == 2


@pytest.fixture
def wide_schema(monkeypatch):
    monkeypatch.setattr(harness, "DIMENSION", 64)


@pytest.mark.usefixtures("wide_schema")
@run_with_market()
async def test_segment_with_the_rows_of_an_earlier_one_is_not_credited(market):
    seller, evidence = await market.add_seller(policy=messages.Policy()), market.nodes[0].evidence
    expected_sketch = await evidence.get_sketch(await append_segment(seller, slice(5_200)))
    pilot_ids = await wait_for_pilot_ids(market, seller)

    assert await evidence.get_sketch(await append_segment(seller, slice(5_200))) == expected_sketch
    status = await market.get_status(seller)
    assert (status.segment_count, status.copied_segment_count) == (2, 1)
    assert await wait_for_pilot_ids(market, seller) == pilot_ids == tuple(seller.opened_sessions)


@run_with_market()
async def test_erasing_much_of_one_class_is_a_large_erasure(market):
    seller, evidence = await market.add_listed_seller(), market.nodes[0].evidence
    earlier_id = await append_segment(seller)
    first, appended = seller.segments
    erased_count = int(0.39 * appended.version.header.tested_counts[1])
    seller.segments = [first, await asyncio.to_thread(appended.erase_rows, [], (0, erased_count))]
    await seller.send_request(messages.SegmentUpdate(seller.segments[1].update))

    commitment_id = await seller.publish_segments(seller.segments)

    assert evidence.get_row_count(commitment_id) > 0.8 * evidence.get_row_count(earlier_id)
    assert evidence.has_large_erasure(earlier_id, commitment_id)
