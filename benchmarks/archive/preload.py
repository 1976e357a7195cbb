"""Fills a store with a long history, by applying the ledger's rules in memory."""

import asyncio
import os
import time
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import msgspec
import numpy as np

from benchmarks.ledger.workload import (
    LINE_AMOUNT_CENTS,
    SELLER_COUNT,
    compute_zipf_weights,
    prepare_market,
)
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.payment_rules import HoldPayment, ReleaseCredits, credit_sellers
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import PaymentLine, derive_payment_id
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.base import Document, compute_checksum
from lattice_exchange.store.blobs import put_blob

BUYER_COUNT = 60
LINE_COUNT = 3
TASK_BYTES = 8_000_000
_MIXES_PER_BUYER = 10
_ENTRIES_PER_PAYMENT = 3
_PAYMENTS_PER_TRANSACTION = 64
_PAYMENTS_PER_WRITE = 4096
_WRITER_COUNT = 3
_HOT_PREFIXES = (keys.HEAD_KEY, keys.ACCOUNT_PREFIX, keys.CREDIT_PREFIX, keys.ACTIVITY_PREFIX)
# The quote and the purchase of a payment are much shorter than real ones.
_SIGNED_QUOTE = SignedDocument("{}", bytes(64), "key")
_QUOTE_VALUE = msgspec.msgpack.encode(_SIGNED_QUOTE)
_PURCHASE_VALUE = msgspec.msgpack.encode(Purchase(_SIGNED_QUOTE, False, is_confirmed=True))


class _HotRows(dict):
    def __missing__(self, key):
        return None


def build_sold_documents(buyer_id: str, quote_id: str) -> dict[str, bytes]:
    return {
        f"quote/{buyer_id}/{quote_id}": _QUOTE_VALUE,
        f"purchase/{derive_payment_id(quote_id)}": _PURCHASE_VALUE,
    }


def preload_store(config, entry_count: int, task_bytes: float) -> None:
    """Add delivered payments of Zipf buyers, and incompressible tasks."""
    hot_rows = _HotRows(asyncio.run(_admit_parties(config)))
    payment_count, writes = entry_count // _ENTRIES_PER_PAYMENT, deque()
    with ProcessPoolExecutor(_WRITER_COUNT + 1, get_context("spawn")) as executor:
        upload = executor.submit(_upload_tasks, config, round(task_bytes / TASK_BYTES))
        for start in range(0, payment_count, _PAYMENTS_PER_WRITE):
            rows, end = {}, min(start + _PAYMENTS_PER_WRITE, payment_count)
            for first_index in range(start, end, _PAYMENTS_PER_TRANSACTION):
                rows |= _apply_payments(hot_rows, first_index)
            cold_rows = {key: value for key, value in rows.items() if key not in hot_rows}
            writes.append(executor.submit(_write_rows, config, cold_rows))
            if len(writes) > _WRITER_COUNT:
                writes.popleft().result()
        for write in (*writes, upload):
            write.result()
    _write_rows(config, hot_rows)


async def _admit_parties(config) -> dict[str, bytes]:
    await prepare_market(config)
    async with connect_store(config) as store:
        directory = Directory(store, operator_key_hash="")
        for index in range(BUYER_COUNT):
            await directory.admit_party(AdmissionRequest(f"b{index}", "buyer"))
            await Ledger(store).record_deposit(
                f"buyer:b{index}", 10**12, idempotency_key=f"start-{index}"
            )
        return {item.key: item.value async for item in store.iterate_documents("ledger/")}


def _apply_payments(hot_rows: _HotRows, first_index: int) -> dict[str, bytes]:
    generator, count = np.random.default_rng(first_index), _PAYMENTS_PER_TRANSACTION
    buyer_indexes = generator.choice(BUYER_COUNT, count, p=compute_zipf_weights(BUYER_COUNT))
    seller_indexes = 7 * buyer_indexes + generator.integers(_MIXES_PER_BUYER, size=count)
    state, rows = LedgerState(hot_rows, time.time(), 3, 2), {}
    for buyer_index, seller_index in zip(
        buyer_indexes.tolist(), seller_indexes.tolist(), strict=True
    ):
        buyer_id, quote_id = f"b{buyer_index}", os.urandom(16).hex()
        indexes = [(seller_index + offset) % SELLER_COUNT for offset in range(LINE_COUNT)]
        lines = tuple(PaymentLine(f"s{i}", f"{i:064x}", LINE_AMOUNT_CENTS) for i in indexes)
        amount_cents = LINE_COUNT * LINE_AMOUNT_CENTS
        hold = HoldPayment(buyer_id, quote_id, quote_id, 0.0, amount_cents, lines, 600.0)
        payment = credit_sellers(state, hold.create_payment(state, amount_cents), {})
        state.put_row(keys.build_idempotency_key(f"buyer:{buyer_id}", quote_id), Outcome(quote_id))
        ReleaseCredits(payment.payment_id, {}).apply_to_state(state)
        rows |= build_sold_documents(buyer_id, quote_id)
    changes = state.collect_changes()
    rows |= changes.inserts | changes.updates
    hot_rows.update((key, value) for key, value in rows.items() if key.startswith(_HOT_PREFIXES))
    return rows


def _write_rows(config, rows: dict[str, bytes]) -> None:
    async def import_documents() -> None:
        documents = {
            key: Document(key, value, "", None, compute_checksum(key, value))
            for key, value in sorted(rows.items())
        }
        async with connect_store(config) as store:
            await store.import_documents(documents)

    asyncio.run(import_documents())


def _upload_tasks(config, task_count: int) -> None:
    async def put_blobs() -> None:
        async with connect_store(config) as store:
            for index in range(task_count):
                await put_blob(store, f"task/b0/{index}", os.urandom(TASK_BYTES))

    asyncio.run(put_blobs())
