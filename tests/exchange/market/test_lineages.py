"""Which tasks share their purchases, and the tasks that those purchases earn."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.tasks import task_quota
from lattice_exchange.exchange.tasks.task_store import build_task_key
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import PartyUpdate, Quota, SettingsUpdate
from lattice_exchange.protocol.errors import LatticeError
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, run_with_market
from tests.exchange.market.purchase_harness import FIRST_ID, SECOND_ID, add_sellers

configure_market = purchase_harness.configure_market


@run_with_market()
async def test_builds_on_joins_both_lineages_with_their_purchases_and_open_quotes(market):
    await add_sellers(market, 2)
    buyer = market.buyer
    old_task, task = [await buyer.create_task(train_seed) for train_seed in (3, 4)]
    repeat = await buyer.request_quote(task, FIRST_ID)
    overlapping = await buyer.request_quote(task, FIRST_ID, SECOND_ID)
    await buyer.purchase_sellers(old_task, FIRST_ID)

    joining_task = await buyer.create_task(4, builds_on=old_task.task_id)

    with pytest.raises(LatticeError, match="already_purchased"):
        await buyer.hold_payment(repeat)
    assert (await buyer.purchase_quote(overlapping))[1].keys() == {SECOND_ID}
    for item in (old_task, task, joining_task, await buyer.create_task(4, name="again")):
        quote = await buyer.request_quote(item, FIRST_ID, SECOND_ID)
        assert quote.omitted_counts == {"already_purchased": 2}


@run_with_market()
async def test_names_of_label_groups_do_not_split_a_lineage(market):
    await add_sellers(market, 1)
    buyer = market.buyer
    # `Malignant` sorts before `benign`, so the tasks' models have their outputs in another order.
    task, renamed = [
        await buyer.create_task(label_groups={name: [0, 1, 2], "benign": ["*"]})
        for name in ("malignant", "Malignant")
    ]
    delivery, _ = await buyer.purchase_sellers(task, FIRST_ID)

    quote = await buyer.request_quote(renamed, FIRST_ID)

    assert quote.no_sale_reason == "already_purchased"
    assert quote.free_alternative.payment_id == delivery.payment_id
    assert quote.free_gain == pytest.approx(delivery.realized_gain, abs=0.11)


@pytest.mark.parametrize("is_renamed_first", [False, True])
@run_with_market()
async def test_groups_of_one_class_each_do_not_split_a_lineage(market, is_renamed_first):
    await add_sellers(market, 1)
    # The names sort in the reverse order of their classes.
    groups = {f"group{99 - index}": [index] for index in range(purchase_harness.CLASS_COUNT)}
    tasks = [await market.buyer.create_task(label_groups=item) for item in (None, groups)]
    task, later_task = tasks[::-1] if is_renamed_first else tasks
    delivery, _ = await market.buyer.purchase_sellers(task, FIRST_ID)

    quote = await market.buyer.request_quote(later_task, FIRST_ID)

    assert quote.no_sale_reason == "already_purchased"
    assert quote.free_alternative.payment_id == delivery.payment_id
    assert quote.free_gain == pytest.approx(delivery.realized_gain, abs=0.11)


@run_with_market()
async def test_stored_tasks_with_one_training_set_and_two_lineages_are_joined(market):
    await add_sellers(market, 1)
    buyer, node = market.buyer, market.nodes[0]
    task, split_task = [await buyer.create_task(name=name) for name in ("first", "second")]
    await buyer.purchase_sellers(task, FIRST_ID)
    # Release 0.2.0 stored such tasks, and neither of the registry's records.
    split_task = replace(split_task, lineage_id="lineage_split")
    await node.store.put_object(f"task/{BUYER_ID}/{split_task.task_id}", split_task)
    keys = [x.key async for x in node.store.iterate_documents("training-sets/")]
    await node.store.write_documents([], [*keys, f"joined-lineages/{BUYER_ID}"])
    node.tasks._cached_tasks.clear()

    quote = await buyer.request_quote(split_task, FIRST_ID)

    assert (quote.lineage_id, quote.no_sale_reason) == ("lineage_split", "already_purchased")


@run_with_market()
async def test_purged_task_is_recreated_without_the_task_that_it_builds_on(market):
    buyer = market.buyer
    earlier = await buyer.create_task()
    task = await buyer.create_task(4, builds_on=earlier.task_id)
    await market.nodes[0].store.purge_expired(task.expires_at + 86_400)

    recreated = await buyer.create_task(4, builds_on=earlier.task_id)

    assert (recreated.task_id, recreated.lineage_id) == (task.task_id, earlier.lineage_id)
    with pytest.raises(LatticeError, match="not_found"):
        await buyer.create_task(5, builds_on=earlier.task_id)


@run_with_market()
async def test_seller_is_not_sold_again_for_a_training_set_with_one_row_more_or_less(market):
    await add_sellers(market, 1)
    buyer, (features, labels) = market.buyer, purchase_harness.generate_table(120, seed=3)

    async def create_task(start, stop):
        train = encode_dataset(features[start:stop], labels[start:stop])
        return await buyer.create_task(train=train)

    task, shorter_task = await asyncio.gather(create_task(0, 60), create_task(1, 60))
    open_quote = await buyer.request_quote(shorter_task, FIRST_ID)
    await buyer.purchase_sellers(task, FIRST_ID)

    with pytest.raises(LatticeError, match="already_purchased"):
        await buyer.hold_payment(open_quote)
    for later_task in (shorter_task, await create_task(0, 61)):
        quote = await buyer.request_quote(later_task, FIRST_ID)
        assert quote.no_sale_reason == "already_purchased"
    assert (await buyer.request_quote(shorter_task, FIRST_ID, ignore_purchases=True)).lines
    other_quote = await buyer.request_quote(await create_task(61, 120), FIRST_ID)
    assert (len(other_quote.lines), other_quote.purchased_sellers) == (1, [])


@run_with_market()
async def test_sold_rows_that_were_uploaded_before_the_restore_regain_their_lineage(market):
    buyer, node = market.buyer, market.nodes[0]
    features, labels = purchase_harness.generate_table(120, seed=3)
    train = encode_dataset(features, labels)
    sold_task = await buyer.create_task(train=train)
    keys = [x.key async for x in node.store.iterate_documents("training-sets/")]
    await node.store.write_documents([], [*keys, build_task_key(BUYER_ID, sold_task.task_id)])
    await buyer.create_task(train=encode_dataset(features.round(2), labels))
    renamed_task = await buyer.create_task(train=train, name="renamed")

    await node.lineages.restore_assignment(BUYER_ID, sold_task.task_id, sold_task.lineage_id)

    joined_ids = await node.lineages.list_joined_ids(BUYER_ID, renamed_task.lineage_id)
    assert joined_ids == (sold_task.lineage_id,)


@pytest.mark.parametrize("dtype", [np.float32, np.float16], ids=["exact", "rounded"])
@run_with_market()
async def test_added_rows_of_one_class_keep_the_lineage(market, dtype):
    features, labels = purchase_harness.generate_table(2_400, seed=3)
    features[labels == labels[0]] += 1
    added_indices = 1_200 + np.flatnonzero(labels[1_200:] == labels[0])[:34]

    task, extended_task, other_task = [
        await market.buyer.create_task(train=encode_dataset(table[indices], labels[indices]))
        for table, indices in (
            (features, np.r_[:1_200]),
            (features.astype(dtype), np.r_[added_indices, :1_200]),
            (features, np.r_[1_200:2_400]),
        )
    ]

    joined_ids = await market.nodes[0].lineages.list_joined_ids(BUYER_ID, task.lineage_id)
    assert joined_ids == (extended_task.lineage_id,)
    assert other_task.lineage_id != task.lineage_id


@run_with_market()
async def test_added_rows_keep_the_lineage_of_a_table_that_matched_a_draft(market):
    features, labels = purchase_harness.generate_table(2_400, seed=3)
    features[labels == labels[0]] += 1
    indices = np.r_[:1_200, 1_200 + np.flatnonzero(labels[1_200:] == labels[0])[:34]]
    features, labels = features[indices], labels[indices]

    draft_task, task, extended_task = [
        await market.buyer.create_task(train=encode_dataset(table, labels[: len(table)]))
        for table in (features[:1_200].round(3), features[:1_200], features)
    ]

    joined_ids = await market.nodes[0].lineages.list_joined_ids(BUYER_ID, task.lineage_id)
    assert task.lineage_id == draft_task.lineage_id
    assert joined_ids == (extended_task.lineage_id,)


@pytest.mark.parametrize("cents_per_point", [1_000, 100_000])
@run_with_market()
async def test_tariff_change_keeps_the_number_of_earned_tasks(market, monkeypatch, cents_per_point):
    monkeypatch.setattr(task_quota, "_WINDOW_SECONDS", 0.0)
    await add_sellers(market, 1)
    buyer, node = market.buyer, market.nodes[0]
    _, credits = await buyer.purchase_sellers(await buyer.create_task(), FIRST_ID)
    await node.directory.update_party(BUYER_ID, PartyUpdate(quota=Quota(tasks_per_day=1)))

    await node.directory.update_settings(SettingsUpdate(cents_per_point=cents_per_point))

    expected_count = 3 + 5 * credits[FIRST_ID] // 10_000
    for index in range(1, expected_count):
        await node.tasks._quota.charge_quota(BUYER_ID, f"task-{index}")
    with pytest.raises(LatticeError, match=f"allowance of {expected_count} tasks"):
        await node.tasks._quota.check_quota(BUYER_ID, "another")


@run_with_market()
async def test_task_with_label_groups_is_quoted_after_the_purchased_task_is_lost(market):
    await add_sellers(market, 1)
    buyer, groups = market.buyer, {"malignant": [0, 1, 2], "benign": ["*"]}
    task, lost_task = [await buyer.create_task(label_groups=groups, name=name) for name in "ab"]
    delivery, _ = await buyer.purchase_sellers(lost_task, FIRST_ID)
    await market.nodes[0].store.delete_document(build_task_key(BUYER_ID, lost_task.task_id))

    quote = await buyer.request_quote(task, FIRST_ID)

    assert quote.no_sale_reason == "already_purchased"
    assert quote.free_gain == pytest.approx(delivery.realized_gain, abs=0.11)


@run_with_market()
async def test_renamed_label_groups_are_quoted_after_the_purchased_task_is_lost(market):
    await add_sellers(market, 1)
    buyer = market.buyer
    lost_task, *tasks = [
        await buyer.create_task(label_groups={name: [0, 1, 2], other_name: ["*"]})
        for name, other_name in [("a", "b"), ("b", "a"), ("d", "c")]
    ]
    delivery, _ = await buyer.purchase_sellers(lost_task, FIRST_ID)
    await market.nodes[0].store.delete_document(build_task_key(BUYER_ID, lost_task.task_id))

    for task in tasks:
        quote = await buyer.request_quote(task, FIRST_ID)

        assert quote.no_sale_reason == "already_purchased"
        assert quote.free_alternative.payment_id == delivery.payment_id
        assert quote.free_gain == pytest.approx(delivery.realized_gain, abs=0.11)
