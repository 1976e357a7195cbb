"""Enrollment, replacement, reissue and the limits on each."""

from pathlib import Path

import msgspec
import pytest

from lattice_exchange.exchange.audits import reports
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.protocol.api_operator import AuditReview
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.simulation.cluster import ClusterOptions, readiness
from lattice_exchange.store.sqlite import SqliteStore
from tests.exchange.market.harness import BUYER_ID, reply_with, run_with_market, wait_until

FALSE_ANSWER = reply_with(messages.EnrollmentAnswer(b"not a proof"))


async def list_failures(market):
    return (await reports.list_failed_reports(market.nodes[-1].store, None, 100)).items


@run_with_market(node_count=2)
async def test_manifest_keeps_its_seed_across_a_node_crash(market):
    seller = await market.add_seller(node_index=0)
    manifest = seller.commit_table()
    seller.block_requests(messages.EnrollmentChallenge)
    await seller.send_request(messages.ManifestOffer(manifest))
    await wait_until(lambda: seller.list_requests(messages.EnrollmentChallenge))
    await market.crash_node(0)

    seller.overrides.clear()
    await seller.connect_to_gateway(node_index=1)
    commitment_id = await seller.enroll_table(manifest)

    first, second = seller.list_requests(messages.EnrollmentChallenge)
    assert first == second
    status = await market.get_status(seller)
    assert (status.state, status.commitment_id) == ("listed", commitment_id)
    sketch = await market.nodes[1].evidence.get_sketch(commitment_id)
    assert status.row_count == sketch.credited_row_count > 0
    (version,) = await market.nodes[1].evidence.get_versions(commitment_id)
    assert version.commitments in manifest


@run_with_market()
async def test_manifests_keep_their_seeds_across_a_key_replacement_and_a_restore(market):
    seller, manifests = await market.add_seller(), []
    for _ in range(2):
        manifests.append(seller.commit_table())
        await seller.enroll_segment(manifests[-1])
    expected_seeds = [x.seed for x in seller.list_requests(messages.EnrollmentChallenge)]
    former_secret = market.nodes[0].derivation_secret
    await market.crash_node(0)
    market.keys.replace_root_key()
    market.keys = MarketKeys.load_or_create(market.directory / "keys")
    await market.start_node("node-0")
    await wait_until((Path(market.nodes[1].config.data_directory) / "enrollment-seeds.json").exists)
    await market.crash_node(1)
    await market.start_node("node-0")
    await (node := market.nodes[2]).store.delete_document(f"enrollment/{seller.seller_id}")

    *old_enrollments, new_enrollment = [
        await node.enrollments._record_manifest(seller.seller_id, manifest)
        for manifest in (*manifests, seller.commit_table())
    ]

    assert [enrollment.seed for enrollment in old_enrollments] == expected_seeds
    parts = ("enrollment-seed", seller.seller_id, new_enrollment.manifest_hash)
    assert new_enrollment.seed != former_secret.derive_secret(*parts)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no copy of the seed is left")
@run_with_market()
async def test_manifest_keeps_its_seed_if_the_nodes_disks_are_lost_too(market):
    seller = await market.add_seller()
    await seller.enroll_segment(manifest := seller.commit_table())
    (challenge,) = seller.list_requests(messages.EnrollmentChallenge)
    await market.crash_node(0)
    market.keys.replace_root_key()
    market.keys = MarketKeys.load_or_create(market.directory / "keys")
    # The restored state predates the enrollment, and the node has a new disk.
    store = await SqliteStore.open(market.directory / "store.db")
    await store.delete_document(f"enrollment/{seller.seller_id}")
    await store.close()
    await market.start_node("new-node")

    enrollment = await market.nodes[1].enrollments._record_manifest(seller.seller_id, manifest)

    assert enrollment.seed == challenge.seed


@run_with_market()
async def test_answer_of_an_unsupported_version_fails_the_enrollment(market):
    seller = await market.add_seller()

    async def change_version(request):
        fields = msgspec.msgpack.decode((await seller.answer_honestly(request)).answer)
        return messages.EnrollmentAnswer(msgspec.msgpack.encode(fields | {"version": 2}))

    seller.overrides[messages.EnrollmentChallenge] = change_version

    assert await seller.enroll_table() is None
    assert "version must be 1" in (await market.get_status(seller)).reason


@run_with_market(max_failure_count=2)
async def test_two_failures_need_a_review_before_the_next_enrollment(market):
    seller = await market.add_seller()
    seller.overrides[messages.EnrollmentChallenge] = FALSE_ANSWER
    assert await seller.enroll_table() is None
    assert await seller.enroll_table(seller.commit_table(seller_id="another-seller")) is None
    status = await market.get_status(seller)
    assert status.state == "locked"
    assert "failed audits (2)" in status.reason
    assert "seller_id" in (await list_failures(market))[0].reason
    assert not (await market.ledger.get_catalogue()).listings

    seller.overrides.clear()
    manifest = seller.commit_table()
    latest, _ = await list_failures(market)
    await reports.review_failure(market.nodes[0].store, latest.audit_id, AuditReview("uphold"))
    with pytest.raises(RefusedError, match="not_approved"):
        await seller.enroll_table(manifest)
    await reports.review_failure(market.nodes[0].store, latest.audit_id, AuditReview("reinstate"))

    assert await seller.enroll_table(manifest) is not None
    assert [report.review_decision for report in await list_failures(market)] == ["reinstate", None]


@run_with_market(max_enrollments_per_day=2)
async def test_abandoned_seed_is_no_failure_but_counts_towards_both_limits(market):
    seller = await market.add_seller()
    seller.block_requests(messages.EnrollmentChallenge)
    abandoned_manifest = seller.commit_table()
    await seller.send_request(messages.ManifestOffer(abandoned_manifest))
    await wait_until(lambda: seller.list_requests(messages.EnrollmentChallenge))
    seller.overrides.clear()

    assert await seller.enroll_table() is not None

    assert not await list_failures(market)
    with pytest.raises(RefusedError, match="rate_limited") as error:
        await seller.enroll_table()
    assert error.value.retry_after_seconds > 0
    market.configure_nodes(max_enrollments_per_day=3)
    with pytest.raises(RefusedError, match="conflict"):
        await seller.enroll_table(abandoned_manifest)
    market.configure_nodes(max_manifest_count=2)
    with pytest.raises(RefusedError, match="not_approved"):
        await seller.enroll_table()
    status = await market.get_status(seller)
    assert status.state == "listed"
    assert "max_manifest_count=2" in status.reason


@run_with_market()
async def test_report_of_a_failed_audit_names_the_voided_payment(market):
    seller = await market.add_listed_seller()
    seller.overrides[messages.PossessionChallenge] = FALSE_ANSWER

    payment = await market.pay_quote([seller])

    (report,) = await list_failures(market)
    assert report.voided_payment_ids == [payment.payment_id]


@run_with_market()
async def test_failed_replacement_keeps_the_listing_and_a_passed_one_replaces_it(market):
    seller = await market.add_listed_seller()
    first_id, request = seller.commitment_id, market.build_payment_request([seller])

    seller.overrides[messages.EnrollmentChallenge] = FALSE_ANSWER
    assert await seller.enroll_table() is None
    assert (await market.get_status(seller)).commitment_id == first_id
    seller.overrides.clear()
    second_id = await seller.enroll_table()

    assert (await market.get_status(seller)).commitment_id == second_id != first_id
    with pytest.raises(LatticeError, match="commitment_replaced"):
        await market.nodes[0].payments.create_payment(BUYER_ID, request)


@run_with_market()
async def test_seller_sees_the_decision_of_a_review_but_not_its_note(market):
    seller, store = await market.add_seller(), market.nodes[0].store
    assert await seller.enroll_table(b"not a manifest") is None
    (failure,) = (await reports.list_failed_reports(store, None, 10)).items

    await reports.review_failure(store, failure.audit_id, AuditReview("uphold", "buyer b1 asked"))

    (operator_copy,) = (await reports.list_failed_reports(store, None, 10)).items
    (seller_copy,) = (await reports.list_seller_reports(store, seller.seller_id, None, 10)).items
    assert operator_copy.review_note == "buyer b1 asked"
    assert (seller_copy.review_decision, seller_copy.review_note) == ("uphold", "")


@run_with_market()
async def test_paused_seller_with_an_unlisted_segment_is_not_awaited_as_enrolling(market):
    seller = await market.add_seller(policy=messages.Policy(paused=True))
    await seller.enroll_segment()
    await market.wait_for_reason(seller, "paused")

    status = await market.get_status(seller)

    assert status.state == "admitted"
    assert readiness._is_seller_ready(status, ClusterOptions())


@run_with_market()
async def test_upgraded_node_records_the_seeds_that_an_earlier_release_omitted(market):
    seller, (node,) = await market.add_seller(), market.nodes
    await seller.enroll_table(manifest := seller.commit_table())
    await seller.enroll_segment(seller.commit_table())
    first, _ = seller.list_requests(messages.EnrollmentChallenge)
    key = f"enrollment/{seller.seller_id}"
    fields = msgspec.msgpack.decode((await node.store.get_document(key)).value)
    del fields["earlier_seeds"]  # Release 0.4.0 has no such field.
    await node.store.put_document(key, msgspec.msgpack.encode(fields))

    await node.enrollments.copy_former_seeds()
    await market.crash_node(0)
    market.keys.replace_root_key()
    market.keys = MarketKeys.load_or_create(market.directory / "keys")
    await market.start_node("node-0")
    await (node := market.nodes[1]).enrollments.copy_former_seeds()
    await node.store.delete_document(key)

    enrollment = await node.enrollments._record_manifest(seller.seller_id, manifest)

    assert enrollment.seed == first.seed
