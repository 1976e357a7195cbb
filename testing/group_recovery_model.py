"""Interleaves uploads, sales, deletions, collection, archiving and restores of real groups.

    python -m testing.group_recovery_model --seeds 200

Each round runs a few operations concurrently, with a seeded delay before each request to the store,
the object store and the archive. A crash may cancel all of them at any request. Threads make the
order only roughly repeatable. `recovery_model` covers the replicas' supervisors.

Invariants, where *confirmed* means that a later commit of the archive has ended:
    1. A confirmed sale is readable until its deletion starts, also after the loss of all disks.
    2. Every sold group of a restored state is readable, unless its deletion has started.
    3. A confirmed deletion leaves no key in the archive or in any restored object store, nor in
       the backup after its next update.
"""

import argparse
import asyncio
import random
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path
from unittest.mock import AsyncMock, patch

from lattice_exchange.objects.single import SingleObjectStore
from lattice_exchange.protocol.errors import ErrorCode, suppress_error
from lattice_exchange.recovery.archive.commits import CommitConflictError
from lattice_exchange.recovery.archive.groups import ArchivedGroups
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.snapshot import load_snapshot, read_snapshot
from lattice_exchange.recovery.group_verification import iterate_groups
from lattice_exchange.recovery.market_restore import MarketRestore
from lattice_exchange.recovery.restore_marker import is_restoring
from lattice_exchange.store.groups.group_store import LOSS_ERRORS, GroupStore
from lattice_exchange.store.groups.records import GroupStatus, parse_group_id
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import open_archiver, open_objects, update_archive
from testing.groups import (
    STORAGE_KEY,
    collect_all_groups,
    delete_referrer,
    publish_content,
    put_referrer,
)

ROUND_COUNT = 20
MAX_DELAY_SECONDS = 0.002
DELAYED_METHODS = {
    SqliteStore: ("write_documents", "get_many", "read_changes"),
    SingleObjectStore: ("put_object", "get_object", "delete_objects"),
    ArchivedGroups: ("put_object", "erase_key", "erase_objects", "list_missing_names"),
}


class ViolationError(AssertionError):
    pass


class ModelledGroups:
    """A market's storage in `directory`, and what has been promised about it, by object name."""

    def __init__(self, directory, seed):
        self.directory, self.generator = directory, random.Random(seed)
        self.archive, self.backup = (open_archive(directory / x) for x in ("archive", "backup"))
        self.groups, self.generation_count, self.contents = None, 0, {}
        self.sales, self.deletions, self.started_deletions = set(), set(), set()
        self.confirmed_sales, self.confirmed_deletions = set(), set()
        self.tasks, self.requests_until_crash = [], None

    async def replace_disks(self):
        if self.groups is not None:
            await self.groups.store.close()
        self.generation_count += 1
        store = await SqliteStore.open(self.directory / f"{self.generation_count}.db")
        self.groups = GroupStore(store, open_objects(store), STORAGE_KEY)

    def delay_method(self, method):
        async def call_after_delay(*arguments, **options):
            if self.requests_until_crash is not None:
                self.requests_until_crash -= 1
                for task in self.tasks if self.requests_until_crash < 0 else ():
                    task.cancel()
            await asyncio.sleep(self.generator.uniform(0, MAX_DELAY_SECONDS))
            return await method(*arguments, **options)

        return call_after_delay

    async def run_operations(self, operations, crash_probability):
        """Return whether all have ended without a crash."""
        if self.generator.random() < crash_probability:
            self.requests_until_crash = self.generator.randrange(30)
        self.tasks = [asyncio.create_task(operation()) for operation in operations]
        await asyncio.wait(self.tasks)
        self.requests_until_crash = None
        results = [task.result() for task in self.tasks if not task.cancelled()]
        return len(results) == len(self.tasks)

    def choose_name(self):
        return self.generator.choice(list(self.contents)[-4:])

    async def upload_group(self):
        with suppress_error(ErrorCode.NOT_FOUND):  # The collector may end it first.
            content = self.generator.randbytes(8)
            name = await publish_content(self.groups, content, content.hex())
            self.contents[name] = content
            await put_referrer(self.groups.store, _build_key(name), name, 4e9)

    async def sell_group(self):
        with suppress_error(ErrorCode.NOT_FOUND):
            # As a payment does, it first checks that no restore has lost the rows.
            await self.groups.read_object(name := self.choose_name())
            await put_referrer(self.groups.store, _build_key(name), name, None)
            self.sales.add(name)

    async def delete_group(self):
        self.started_deletions.add(name := self.choose_name())
        if await delete_referrer(self.groups, _build_key(name), name):
            self.deletions.add(name)

    async def expire_groups(self):
        await collect_all_groups(self.groups, 5e9)

    async def commit_archive(self):
        """Like a running archiver, it may leave the unsold groups for later."""
        sales, deletions = set(self.sales), set(self.deletions)
        with suppress(CommitConflictError):
            archiver = await open_archiver(self.groups.store, self.archive)
            await archiver.update_archive()
            self.confirmed_sales |= sales
            self.confirmed_deletions |= deletions
            self.require_no_keys(self.archive.location, deletions)
            if self.generator.random() < 0.5:
                await archiver.complete_groups()

    async def update_backup(self):
        deletions = set(self.deletions)
        await update_archive(self.groups.store, self.backup, accepts_data_loss=True)
        self.require_no_keys(self.backup.location, deletions)

    async def lose_all_disks(self):
        saved = latest = read_snapshot(self.archive)
        if (source := self.generator.choice(["latest", "latest", "earlier", "backup"])) == "backup":
            saved = read_snapshot(self.backup)
        elif source == "earlier":
            saved = load_snapshot(self.archive, self.generator.randint(1, latest.commit.number))
        await self.replace_disks()
        (config_file := self.directory / "store.toml").write_text('archive = "archive"')
        store, objects = self.groups.store, self.groups.objects
        restore = MarketRestore(config_file, store, objects, [saved], lambda _: None)
        while not await self.run_operations(
            [lambda: restore.restore_market(saved, "", AsyncMock())], crash_probability=0.3
        ) and await _is_restore_unfinished(store):
            pass
        sold_names = {
            name
            async for group in iterate_groups(store)
            for name in group.object_names
            if group.status is GroupStatus.SOLD
        }
        await self.require_readable(
            sold_names | (self.confirmed_sales if saved is latest else set())
        )
        self.require_no_keys(f"{store._path}.objects", self.confirmed_deletions)
        self.sales, self.confirmed_sales = set(sold_names), self.confirmed_sales & sold_names
        self.deletions = set()
        await update_archive(store, self.archive, accepts_data_loss=saved is not latest)

    async def require_readable(self, names):
        for name in names - self.started_deletions:
            with suppress(*LOSS_ERRORS):
                if await self.groups.read_object(name) == self.contents[name]:
                    continue
            raise ViolationError(f"lost_sale: {name}")

    def require_no_keys(self, location, names):
        for name in names:
            if Path(location, "live/keys", parse_group_id(name)).exists():
                raise ViolationError(f"kept_key: {name} in {location}")

    async def run_rounds(self):
        await self.replace_disks()
        for operation in (self.upload_group, self.commit_archive, self.update_backup):
            await operation()
        weights = {
            self.upload_group: 4,
            self.sell_group: 4,
            self.delete_group: 2,
            self.expire_groups: 0.5,
            self.commit_archive: 4,
            self.update_backup: 1,
        }
        for _ in range(ROUND_COUNT):
            operations = dict.fromkeys(self.generator.choices([*weights], [*weights.values()], k=4))
            await self.run_operations(operations, crash_probability=0.25)
            await self.require_readable(self.confirmed_sales)
            if self.generator.random() < 0.2:
                await self.lose_all_disks()


async def check_seed(directory, seed):
    """Raise `ViolationError` if an invariant breaks."""
    model = ModelledGroups(directory, seed)
    with ExitStack() as stack:
        for owner, names in DELAYED_METHODS.items():
            for name in names:
                stack.enter_context(
                    patch.object(owner, name, model.delay_method(getattr(owner, name)))
                )
        try:
            await model.run_rounds()
        finally:
            await model.groups.store.close()


async def _is_restore_unfinished(store):
    return (
        not await store.scan_documents("archive/state-")
        or bool(await store.scan_documents("archiver/unfinished-"))
        or await is_restoring(store)
    )


def _build_key(name):
    return f"referrer/{parse_group_id(name)}"


def run_command():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=0)
    options = parser.parse_args()
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        print(f"{seed=}", flush=True)
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(check_seed(Path(directory), seed))
    print("no violation")


if __name__ == "__main__":
    run_command()
