"""The sequences of `test_recovery_sequences`, with a node's receipts and more kinds of step."""

import asyncio
import operator
import shutil
from unittest.mock import AsyncMock

import msgspec
import pytest

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.provisioning import NodeEndpoint, provision_node
from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import derive_payment_id
from lattice_exchange.migrations.store import runner
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.api_payments import PaymentLine, Receipt
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.recovery.archive.commits import build_commit_name
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.store.config import SqliteConfig
from tests.ledger import test_restore_completeness
from tests.ledger.test_archive import follow_store
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_recovery_sequences import ModelledMarket
from tests.ledger.test_service import BUYER

pytestmark = pytest.mark.anyio
open_store = test_restore_completeness.open_store

STEP_COUNT = 12
ENDPOINT = NodeEndpoint("127.0.0.1", 1, 2, "127.0.0.1")  # No process listens.


class ModelledNodeMarket(ModelledMarket):
    """A write is named by its key, unless it is a deposit. `replicas` is a store and its config."""

    def __init__(self, *arguments, replicas):
        super().__init__(*arguments)
        self.replicas, self.is_moving = replicas, False
        self.keys = MarketKeys.load_or_create(self.directory / "keys")
        self.receipt_directory = self.directory / "node" / "data" / "receipts"
        self.store_config = None
        self.receipted_writes = set()

    def write_config(self):
        settings = {"archive": str(self.directory / "archive")}
        arguments = (ENDPOINT, self.keys, self.store_config, settings)
        self.config = ("--config", provision_node(self.directory / "node", "node", *arguments))

    async def replace_store(self):
        self.generation_count += 1
        self.store = await self.open_store(name := f"g{self.generation_count}")
        self.store_config = SqliteConfig(str(self.directory / f"{name}.sqlite3"))
        if self.is_moving:
            (self.store, self.store_config), self.replicas = self.replicas, None
        self.write_config()

    def record_write(self, name):
        self.all_writes.append(name)
        self.writes.add(name)

    async def admit_buyer(self, buyer_id):
        directory = Directory(self.store, "")
        await directory.admit_party(AdmissionRequest(buyer_id, "buyer"))

    async def write_payment(self):
        """Leave a payment, and the copy of its receipt that a node of 0.5.0 kept."""
        payment_id = derive_payment_id(quote_id := f"quote-{len(self.all_writes)}")
        receipt = Receipt(
            payment_id=payment_id,
            quote_id=quote_id,
            buyer_id="b",
            status="settled",
            amount_cents=1,
            lines=[PaymentLine(f"seller-{quote_id}", "commitment", 1)],
            journal_sequence=len(self.all_writes),
            journal_hash=quote_id,
            replica_count=1,
        )
        signer = KeyFiles.locate_files(load_config(self.config[1])).load_signer()
        path = self.receipt_directory / f"{payment_id}.json"
        write_private_file(path, msgspec.json.encode(signer.sign_document(receipt)))
        assert (await invoke_command("import-receipts", path, *self.config)).exit_code == 0
        self.record_write(keys.PAYMENT_PREFIX + payment_id)
        self.receipted_writes.add(keys.PAYMENT_PREFIX + payment_id)

    async def replace_root_key(self):
        await self.write_payment()
        self.keys.replace_root_key()
        self.keys = MarketKeys.load_or_create(self.directory / "keys")
        self.write_config()

    async def restore_latest(self):
        """The restore is followed by an import of the receipts."""
        locations = self.generator.choice([[], [self.directory / "nightly"]])
        await self.replace_store()
        if self.generator.random() < 0.2:
            await self.interrupt_restore(locations)
        result = await invoke_command("restore", *locations, *self.config)
        if result.exit_code:
            assert "have diverged" in str(result.exception), result.output
            assert self.has_lost_writes
            locations, result = [], await invoke_command("restore", *self.config)
        assert result.exit_code == 0
        if self.receipt_directory.exists():
            result = await invoke_command("import-receipts", self.receipt_directory, *self.config)
            assert result.exit_code == 0
        copied_writes = self.copies["archive"] | (self.copies["nightly"] if locations else set())
        self.writes = await self.read_writes()
        assert self.writes == copied_writes | self.receipted_writes
        self.has_lost_writes |= len(copied_writes) < len(self.all_writes)

    async def move_to_replicas(self):
        """Without a loss, the earlier backup must continue too."""
        for name in ("nightly", "archive"):
            await self.update_copy(name)
        self.is_moving = self.replicas is not None
        await self.restore_latest()
        self.is_moving = False
        result = await invoke_command(
            "backup", "--output", self.directory / "nightly", *self.config
        )
        assert result.exit_code == 0

    async def restore_earlier_state(self):
        shutil.rmtree(self.receipt_directory, ignore_errors=True)
        self.receipted_writes = set()
        await super().restore_earlier_state()

    async def unmount_archive(self):
        await self.update_copy("archive")
        path = self.directory / "archive"
        with self.monkeypatch.context() as patch:  # No thread may write after the cancellation.
            patch.setattr(asyncio, "to_thread", AsyncMock(side_effect=operator.call))
            async with follow_store(self.store, open_archive(path)) as wait_for_entry:
                await wait_for_entry(1)  # Its progress makes this archive the nodes'.
        mounted = path.rename(self.directory / "unmounted")
        result = await invoke_command("archive", "--once", *self.config)
        assert result.exit_code == 1, "a second archive has started"
        shutil.rmtree(path, ignore_errors=True)
        mounted.rename(path)

    async def damage_earlier_commit(self):
        for _ in range(2):
            await self.write_row()
            await self.update_copy("archive")
        content = (path := self.directory / "archive" / build_commit_name(1)).read_bytes()
        path.write_bytes(content[:-1])
        assert (await invoke_command("verify-backup", self.directory / "archive")).exit_code == 1
        path.write_bytes(content)
        assert (await invoke_command("verify-backup", self.directory / "archive")).exit_code == 0


@pytest.mark.parametrize("store_config", ["mongodb"], indirect=True)
@pytest.mark.parametrize("seed", range(10))
async def test_recovery_has_every_copied_or_receipted_write(
    open_store, store, store_config, tmp_path, monkeypatch, seed
):
    market = ModelledNodeMarket(
        tmp_path, open_store, monkeypatch, seed, replicas=(store, store_config)
    )
    await market.replace_store()
    await runner.migrate_store(market.store)
    await market.admit_buyer("b")
    await Ledger(market.store).record_deposit(BUYER, 1_000, idempotency_key="initial")
    for name in ("archive", "nightly"):
        await market.update_copy(name)
    step_weights = {
        market.write_row: 2,
        market.write_payment: 2,
        market.update_copy: 2,
        market.restore_latest: 5,
        market.restore_earlier_state: 1,
        market.force_recovery: 1,
        market.replace_root_key: 1,
        market.move_to_replicas: 1,
        market.unmount_archive: 1,
        market.damage_earlier_commit: 1,
    }

    for step in market.generator.choices([*step_weights], [*step_weights.values()], k=STEP_COUNT):
        await step()
