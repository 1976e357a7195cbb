"""Seeded sequences of writes, copies and recoveries: no command succeeds after dropping a write."""

import random
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger import keys
from lattice_exchange.migrations.store import runner
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.recovery import market_restore
from tests.ledger import test_restore_completeness
from tests.ledger.test_archive import record_deposits, write_config
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_restore_completeness import (
    complete_disk,
    format_commit_time,
)
from tests.ledger.test_service import BUYER

pytestmark = pytest.mark.anyio
open_store = test_restore_completeness.open_store

STEP_COUNT = 30


class ModelledMarket:
    """A real store, and the names of the writes that it and each copy must have."""

    def __init__(self, directory, open_store, monkeypatch, seed):
        self.directory, self.open_store, self.monkeypatch = directory, open_store, monkeypatch
        self.generator = random.Random(seed)
        self.all_writes, self.writes, self.copies, self.earlier_states = [], set(), {}, []
        self.store, self.config, self.generation_count = None, (), 0
        self.has_lost_writes = False

    async def replace_store(self):
        self.generation_count += 1
        name = f"g{self.generation_count}"
        self.config = write_config(self.directory, name, archive="archive")
        self.store = await self.open_store(name)

    async def read_writes(self):
        found = set()
        for name in self.all_writes:
            key = name if "/" in name else keys.build_transfer_outcome_key(BUYER, name)
            found |= {name} if await self.store.get_document(key) else set()
        return found

    async def write_row(self):
        name = self.generator.choice(["quote/b/", "deposit-"]) + str(len(self.all_writes))
        if name.startswith("quote/"):
            await self.store.put_document(name, b"")
        else:
            await record_deposits(self.store, name)
        self.all_writes.append(name)
        self.writes.add(name)

    async def update_copy(self, name=None):
        name = name or self.generator.choice(["archive", "nightly"])
        arguments = ("archive", "--once", "--output", self.directory / name, *self.config)
        result = await invoke_command(*arguments)
        if not self.copies.get(name, set()) <= self.writes:
            assert result.exit_code == 1
        if result.exit_code:
            assert "--accept-data-loss" in str(result.exception)
            assert (await invoke_command(*arguments, "--accept-data-loss")).exit_code == 0
        self.copies[name] = set(self.writes)
        if name == "archive":
            self.earlier_states.append((format_commit_time(self.directory / name), {*self.writes}))

    async def restore_latest(self):
        locations = self.generator.choice([[], [self.directory / "nightly"]])
        await self.replace_store()
        if self.generator.random() < 0.3:
            await self.interrupt_restore(locations)
        result = await invoke_command("restore", *locations, *self.config)
        if result.exit_code:
            assert "have diverged" in str(result.exception)
            assert self.has_lost_writes
            locations, result = [], await invoke_command("restore", *self.config)
        assert result.exit_code == 0
        expected = self.copies["archive"] | (self.copies["nightly"] if locations else set())
        self.writes = await self.read_writes()
        assert self.writes == expected
        self.has_lost_writes |= len(self.writes) < len(self.all_writes)

    async def interrupt_restore(self, locations):
        with self.monkeypatch.context() as patch:
            patch.setattr(
                market_restore, "verify_saved_market", Mock(side_effect=OSError("injected"))
            )
            result = await invoke_command("restore", *locations, *self.config)
            if "injected" in str(result.exception):
                patch.setattr(runner, "asyncio", Mock(sleep=AsyncMock(side_effect=TimeoutError)))
                with pytest.raises(TimeoutError):
                    await runner.wait_until_migrated(self.store, None)

    async def restore_earlier_state(self):
        until, self.writes = self.generator.choice(self.earlier_states)
        self.writes = set(self.writes)
        await self.replace_store()
        assert (await invoke_command("restore", "--until", until, *self.config)).exit_code == 0
        assert await self.read_writes() == self.writes
        self.has_lost_writes = True
        await self.update_copy("archive")

    async def force_recovery(self):
        await self.update_copy(name := self.generator.choice(["archive", "nightly"]))
        await self.write_row()
        await complete_disk(self.monkeypatch, self.store, self.directory / name)
        assert await self.read_writes() == self.writes


@pytest.mark.parametrize("seed", range(6))
async def test_recovery_has_every_write_of_its_sources(open_store, tmp_path, monkeypatch, seed):
    await (market := ModelledMarket(tmp_path, open_store, monkeypatch, seed)).replace_store()
    await runner.migrate_store(market.store)
    directory = Directory(market.store, "")
    await directory.admit_party(AdmissionRequest("b", "buyer"))
    await record_deposits(market.store, "initial")
    for name in ("archive", "nightly"):
        await market.update_copy(name)
    step_weights = {
        market.write_row: 5,
        market.update_copy: 3,
        market.restore_latest: 3,
        market.restore_earlier_state: 1,
        market.force_recovery: 1,
    }

    for step in market.generator.choices([*step_weights], [*step_weights.values()], k=STEP_COUNT):
        await step()
