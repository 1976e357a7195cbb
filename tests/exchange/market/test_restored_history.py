"""Caches and payments that outlive a restore of the store, or an upgrade."""

import os
from types import SimpleNamespace
from unittest.mock import Mock

from msgspec.structs import replace

from lattice_exchange.exchange.gateway import rosters
from lattice_exchange.exchange.gateway.consent_feed import ConsentFeed
from lattice_exchange.exchange.gateway.presence import Presence
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.training.pilot_copies import PilotCopies
from lattice_exchange.protocol.api_quotes import QuoteLine
from lattice_exchange.protocol.gateway.seller_messages import Policy, Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import (
    GetPilotCopy,
    ListPilotCopies,
    OpenTraining,
    PilotCopyList,
    TrainingRound,
)
from lattice_exchange.store.runtime_rows import build_replacement
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import describe_broken_references, restore_backup, write_backup
from tests.exchange.market.harness import (
    LINE_CENTS,
    reply_with,
    run_with_market,
    wait_until,
)
from tests.exchange.market.purchases.test_delivery import (
    JOB_LABELS,
    NEEDS_A_JOB,
    TRAINING_ONLY,
    build_step,
    create_task,
    wait_for_delivery,
    wait_for_heartbeat,
)
from tests.exchange.market.test_market_cache import load_file, restart_cache


@run_with_market()
async def test_cached_profile_of_a_lost_pilot_result_is_not_reused(market):
    node, backup_file = market.nodes[0], market.directory / "backup"
    donor, seller = (
        await market.add_listed_seller(policy=Policy()),
        await market.add_listed_seller(),
    )
    await wait_until(lambda: len(node.evidence.get_solo_pilot_ids(donor.commitment_id)) == 2)
    pilot_ids = node.evidence.get_solo_pilot_ids(donor.commitment_id)
    table_id = node.evidence.get_table_id(seller.commitment_id)
    result, other_result = (
        replace(item, pilot_id="repeated", commitment_ids=(table_id,))
        for item in await node.evidence.get_pilot_results(pilot_ids)
    )
    await node.market_caches.get_cache().refresh_snapshot()
    await write_backup(node.store, backup_file)
    await node.evidence.record_pilot("solo", result, None)
    lost_path = os.fspath(await load_file(node, seller.seller_id))

    store = await SqliteStore.open(market.directory / "restored.db")
    try:
        await restore_backup(store, backup_file)
        await EvidenceStore(store).record_pilot("solo", other_result, None)
        restarted, job_counts = await restart_cache(
            SimpleNamespace(config=node.config, store=store)
        )
        path = os.fspath(await load_file(restarted, seller.seller_id))
        await restarted.market_caches.close()
    finally:
        await store.close()

    assert restarted.evidence.get_solo_pilot_ids(seller.commitment_id) == (result.pilot_id,)
    assert job_counts["write_profile"] == 2  # A backup has no index, so the donor needs one too.
    assert path != lost_path


@run_with_market(hold_seconds=60.0)
async def test_payment_whose_task_was_lost_is_voided(market):
    payment = await market.pay_quote([await market.add_listed_seller()], task_id="task_lost")

    assert payment.void_reason == "task_lost"


@run_with_market()
async def test_only_an_unchanged_copy_of_the_sellers_own_pilot_is_restored(market):
    node, copies = market.nodes[0], []
    seller = await market.add_listed_seller(policy=Policy())
    await wait_until(lambda: node.presence.sellers[seller.seller_id].piloted_commitment_id)
    pilot_ids = node.evidence.get_solo_pilot_ids(seller.commitment_id)

    async def answer_request(request, *_, **__):
        if isinstance(request, ListPilotCopies):
            return PilotCopyList(tuple(copy.pilot_id for copy in copies))
        if isinstance(request, GetPilotCopy):
            return next(copy for copy in copies if copy.pilot_id == request.pilot_id)
        return copies.append(request)

    def build_copies(evidence, seller_id):
        channel = SimpleNamespace(send_request=answer_request)
        session = SimpleNamespace(seller_id=seller_id, session_number=1, channel=channel)
        return PilotCopies(evidence, node.derivation_secret, session, 1.0)

    await build_copies(node.evidence, seller.seller_id).send_results(seller.commitment_id)
    copies[1] = replace(copies[1], content=copies[1].content[:-1] + b"\2")
    store = await SqliteStore.open(market.directory / "restored.db")
    try:
        evidence = EvidenceStore(store)
        sketch = await node.evidence.get_segment_sketch(seller.segments[0].version.segment_id)
        await evidence.record_segment(seller._manifest.encoded, sketch)
        await build_copies(evidence, "other").restore_results()
        assert evidence.get_pilot_entry(pilot_ids[0]) is None
        await build_copies(evidence, seller.seller_id).restore_results()
    finally:
        await store.close()

    expected_entry = replace(node.evidence.get_pilot_entry(pilot_ids[0]), is_restored=True)
    assert list(map(evidence.get_pilot_entry, pilot_ids)) == [expected_entry, None]


@run_with_market()
async def test_restore_recovers_the_proven_count_of_withdrawn_generations(market):
    node, copies, claimed_counts = market.nodes[0], {}, {}
    seller = await market.add_listed_seller(policy=Policy())
    await wait_until(lambda: node.presence.sellers[seller.seller_id].piloted_commitment_id)
    pilot_id = node.evidence.get_solo_pilot_ids(seller.commitment_id)[0]
    (result,) = await node.evidence.get_pilot_results([pilot_id])
    await write_backup(node.store, market.directory / "backup")

    async def answer_request(request, *_, **__):
        if isinstance(request, ListPilotCopies):
            counts = {key: copy.generation_count for key, copy in copies.items()}
            return PilotCopyList(tuple(copies), counts | claimed_counts)
        if isinstance(request, GetPilotCopy):
            return replace(copies[request.pilot_id], generation_count=9)
        copies[request.pilot_id] = request
        return None

    async def record_generation(evidence, name, **options):
        commitment = await evidence.get_commitment(seller.commitment_id)
        await evidence.record_commitment(replace(commitment, commitment_id=name))
        later = replace(result, pilot_id=name, checkpoints=())
        await evidence.record_pilot("solo", later, None, name, **options)

    channel = SimpleNamespace(send_request=answer_request)
    session = SimpleNamespace(seller_id=seller.seller_id, session_number=1, channel=channel)
    for name in ("second", "third"):
        await record_generation(node.evidence, name)
        await PilotCopies(node.evidence, node.derivation_secret, session, 1.0).send_results(
            seller.commitment_id
        )
    claimed_counts[pilot_id] = 9
    store = await SqliteStore.open(market.directory / "restored.db")
    try:
        await restore_backup(store, market.directory / "backup")
        evidence = EvidenceStore(store)
        await PilotCopies(evidence, node.derivation_secret, session, 1.0).restore_results()
        assert evidence.count_generations(pilot_id) == 3
        await record_generation(evidence, "third", is_restored=True)
        assert evidence.count_generations(pilot_id) == 3
        await record_generation(evidence, "fourth")
        assert evidence.count_generations(pilot_id) == 4
        assert await describe_broken_references(store) == []
    finally:
        await store.close()


@run_with_market()
async def test_job_that_a_restore_truncates_reports_its_rounds_and_is_repeated(market):
    seller = await market.add_listed_seller(policy=TRAINING_ONLY)
    seller.logistic_step = build_step(market, JOB_LABELS)
    task_id = await create_task(market, JOB_LABELS)

    async def refuse_second_half_of_first_job(request):
        first_job = next(iter(seller.opened_sessions.values()))
        is_closed = request.round_index >= first_job.round_count // 2
        if is_closed and request.pilot_id == first_job.pilot_id:
            return Refusal(RefusalCode.UNKNOWN_PILOT)
        return None

    seller.overrides[TrainingRound] = refuse_second_half_of_first_job
    progress = []
    for _ in range(3):
        payment = await market.pay_quote([seller], task_id=task_id, **NEEDS_A_JOB)
        delivery, _ = await wait_for_delivery(market, payment)
        progress.append((delivery.completed_round_count, delivery.round_count))

    count = progress[0][1]
    assert progress == [(count // 2, count), (count, count), (0, 0)]


@run_with_market()
async def test_payment_for_a_lost_pilot_is_voided(market):
    seller = await market.add_listed_seller()
    line = QuoteLine(
        seller.seller_id, seller.commitment_id, 0.5, 1.0, LINE_CENTS, pilot_ids=("lost",)
    )
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.BUDGET_EXCEEDED))
    seller.policy = Policy()
    await wait_for_heartbeat(market, seller)

    payment = await market.pay_quote([seller], lines=[line])

    assert (payment.void_reason, payment.void_seller_id) == ("pilots_lost", seller.seller_id)


@run_with_market()
async def test_stored_consents_outlive_the_damage_of_their_feed(market):
    store, seller = market.nodes[0].store, await market.add_listed_seller()
    await wait_for_heartbeat(market, seller)
    await ConsentFeed(store, market.ledger, market.nodes[0].presence).store_consent(
        seller.seller_id
    )
    await seller.close_connection()
    await store.put_many([build_replacement("feed/consents", store.read_time())])
    view = Mock()

    await ConsentFeed(store, market.ledger, view).read_changes()

    assert {call.args[0] for call in view.apply_consent.call_args_list} == {seller.seller_id}


@run_with_market()
async def test_discarded_presence_of_a_connected_seller_is_written_again(market, monkeypatch):
    node, seller = market.nodes[0], await market.add_listed_seller()
    key = rosters.build_seller_key(node.config.node_id, seller.seller_id)
    await wait_for_heartbeat(market, seller)
    monkeypatch.setattr(rosters, "_RENEWAL_SECONDS", 0.2)

    for _ in range(3):  # A late change of the seller's report can explain only the first.
        await node.store.delete_document(key)
        await wait_until(lambda: node.store.get_document(key))

    stored = await node.store.get_object(key, Presence)
    assert stored.heartbeat.commitment_id == seller.commitment_id
