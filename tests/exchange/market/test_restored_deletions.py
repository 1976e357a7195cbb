"""A restore of an earlier state repeats the deletions of tasks that have followed it."""

import time

import pytest

from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.store.groups.group_store import GroupStore
from testing.archives import open_objects, write_backup
from testing.groups import collect_all_groups
from tests.exchange.market.harness import BUYER_ID, run_with_market
from tests.exchange.market.purchases.test_imported_deliveries import (
    open_restored_store,
    write_restore_config,
)
from tests.exchange.market.test_task_objects import build_request, upload_task
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_restore_completeness import format_commit_time


@pytest.mark.parametrize("is_sold", [False, True])
@run_with_market()
async def test_task_stays_deleted_and_is_no_loss(market, is_sold):
    node, archive = market.nodes[0], market.directory / "archive"
    task, _ = await upload_task(node, build_request())
    if is_sold:
        await node.tasks.retain_task(BUYER_ID, task.task_id)
    await write_backup(node.store, archive)
    until = format_commit_time(archive)
    await node.tasks.delete_task(BUYER_ID, task.task_id)
    await write_backup(node.store, archive)
    config = write_restore_config(market, archive=str(archive))

    restore = await invoke_command("restore", "--until", until, *config)

    assert restore.exit_code == 0, restore.output
    assert list(market.directory.glob("restored.db.objects/live/keys/*")) == []
    async with open_restored_store(market) as store:
        assert (await TaskStore(store, 0.0).list_tasks(BUYER_ID, None, 10)).items == []
        groups = GroupStore(store, open_objects(store), node.groups.storage_key)
        await collect_all_groups(groups, time.time())
        assert await store.scan_documents("group/") == []
    assert (await invoke_command("verify", "--ignore-archive", *config)).exit_code == 0
