"""Payments to Zipf-distributed sellers, submitted by one process."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

import numpy as np

from lattice_exchange.ledger.keys import PAYMENT_PREFIX
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import (
    Payment,
    PaymentLine,
    PaymentStatus,
    build_buyer_account_id,
)
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.config import StoreConfig, open_store

SELLER_COUNT = 400
ZIPF_EXPONENT = 1.1
LINE_AMOUNT_CENTS = 125


@dataclass
class PaymentLog:
    """The acknowledged payments of one process. Times are from `time.monotonic`."""

    payment_ids: list[str] = field(default_factory=list)
    start_times: list[float] = field(default_factory=list)
    end_times: list[float] = field(default_factory=list)


@contextlib.asynccontextmanager
async def open_ledger(config: StoreConfig) -> AsyncIterator[Ledger]:
    store = await open_store(config)
    ledger = Ledger(store)
    try:
        yield ledger
    finally:
        await ledger.close()
        await store.close()


async def prepare_market(config: StoreConfig) -> None:
    async with open_ledger(config) as ledger:
        await asyncio.gather(
            *[
                ledger.publish_commitment(f"s{index}", f"{index:064x}")
                for index in range(SELLER_COUNT)
            ],
        )


async def check_ledger(config: StoreConfig, payment_ids: list[str]) -> None:
    """Fail unless the ledger verifies and has settled exactly the acknowledged payments."""
    store = await open_store(config)
    try:
        report = await verify_store(store)
        payments = (x.decode(Payment) async for x in store.iterate_documents(PAYMENT_PREFIX))
        settled_ids = {x.payment_id async for x in payments if x.status is PaymentStatus.SETTLED}
    finally:
        await store.close()
    if report.problems or settled_ids != set(payment_ids):
        lost_count = len(set(payment_ids) - settled_ids)
        raise SystemExit(f"wrong ledger: {lost_count=}, {report=}")


class PaymentClient:
    """Holds, settles and releases payments, repeating each step whose outcome is unknown.

    Concurrent payments have different buyers, so none outdates another.
    """

    def __init__(self, ledger: Ledger, seed: int, line_count: int) -> None:
        self.log = PaymentLog()
        self._ledger = ledger
        self._seed = seed
        self._line_count = line_count
        self._generator = np.random.default_rng(seed)
        self._seller_weights = compute_zipf_weights(SELLER_COUNT)
        self._quote_count = 0
        self._idle_buyers: list[tuple[str, Counter[str]]] = []

    async def run_open_loop(self, rate: float, is_running) -> None:
        """Start payments at Poisson times. Latency counts from the scheduled time."""
        async with asyncio.TaskGroup() as tasks:
            start_time = time.monotonic()
            while is_running():
                start_time += self._generator.exponential(1 / rate)
                if (delay_seconds := start_time - time.monotonic()) > 0:
                    await asyncio.sleep(delay_seconds)
                tasks.create_task(self._make_payment(start_time))

    async def run_closed_loop(self, concurrency: int, is_running) -> None:
        async def make_payments() -> None:
            while is_running():
                await self._make_payment(time.monotonic())

        await asyncio.gather(*[make_payments() for _ in range(concurrency)])

    async def _make_payment(self, start_time: float) -> None:
        self._quote_count += 1
        quote_id = f"quote-{self._seed}-{self._quote_count}"
        # The smallest exponential arrival times are a weighted sample without replacement.
        arrival_times = self._generator.exponential(size=SELLER_COUNT) / self._seller_weights
        seller_indexes = np.argpartition(arrival_times, self._line_count)[: self._line_count]
        lines = [PaymentLine(f"s{i}", f"{i:064x}", LINE_AMOUNT_CENTS) for i in seller_indexes]
        buyer_id, credits = await self._take_buyer(quote_id)
        payment = await retry_until_known(
            lambda: self._ledger.hold_payment(
                buyer_id=buyer_id,
                idempotency_key=quote_id,
                quote_id=quote_id,
                quote_expires_at=time.time() + 600,
                amount_cents=LINE_AMOUNT_CENTS * len(lines),
                lines=lines,
                credits=credits,
            )
        )
        commitment_ids = [line.commitment_id for line in lines]
        payment = await retry_until_known(
            lambda: self._ledger.settle_payment(payment.payment_id, commitment_ids)
        )
        if payment.status is not PaymentStatus.SETTLED:
            raise RuntimeError(f"expected a settled payment, got {payment}")
        self.log.payment_ids.append(payment.payment_id)
        self.log.start_times.append(start_time)
        self.log.end_times.append(time.monotonic())
        await retry_until_known(lambda: self._ledger.release_credits(payment.payment_id))
        self._idle_buyers.append((buyer_id, credits + Counter(payment.earned_cents)))

    async def _take_buyer(self, new_buyer_id: str) -> tuple[str, Counter[str]]:
        """Return a funded buyer without an open payment, and its credits."""
        if self._idle_buyers:
            return self._idle_buyers.pop()
        account_id = build_buyer_account_id(new_buyer_id)
        await retry_until_known(
            lambda: self._ledger.record_deposit(account_id, 10**9, idempotency_key=new_buyer_id)
        )
        return new_buyer_id, Counter()


async def retry_until_known(submit_command):
    while True:
        try:
            return await submit_command()
        except StoreError:
            await asyncio.sleep(0.1)


def compute_zipf_weights(count: int) -> np.ndarray:
    weights = np.arange(1, count + 1) ** -ZIPF_EXPONENT
    return weights / weights.sum()
