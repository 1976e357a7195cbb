"""Open-loop traffic that provokes races, on a market whose ledger is empty at the start.

The first buyers keep almost no funds. The last buyer and the last seller are revoked, the ones
before them are suspended again and again, and the first local sellers replace their commitments.
"""

import asyncio
import itertools
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager
from dataclasses import dataclass

from benchmarks.faults.checker.documents import decode_quote
from benchmarks.faults.history import Call, History
from benchmarks.faults.recorder import Recorder, retry_call
from lattice_exchange import ModelSpec
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import QuoteRequest, Task
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.simulation.cluster import LocalCluster, ProcessRecord

LOGISTIC_MODEL = ModelSpec(kind="logistic_regression")
MLP_MODEL = ModelSpec(kind="mlp", hidden_units=128)
AMPLE_DEPOSIT_CENTS = 10**11
MIXES_PER_TASK = 8
MAX_UNFINISHED_COUNT = 2_000
MAX_REISSUING_SELLER_COUNT = 2
QUOTES_PER_REISSUE = 6
WAIT_SECONDS = 3
# Shares of the purchases.
HOT_BUYER_SHARE = 0.25
SAME_KEY_RACE_SHARE = 0.25
NEW_KEY_RACE_SHARE = 0.15
ABANDONED_SHARE = 0.1
DELAYED_SHARE = 0.1
REUSED_KEY_SHARE = 0.03
DOWNLOAD_SHARE = 0.05


@dataclass(frozen=True)
class WorkloadOptions:
    """Rates are Poisson arrivals a second. Each purchase also requests a quote of its own."""

    seed: int = 0
    purchase_rate: float = 30.0
    quote_rate: float = 30.0
    read_rate: float = 30.0
    transfer_rate: float = 6.0
    reissue_interval_seconds: float = 5.0
    suspension_interval_seconds: float = 5.0
    models: tuple[ModelSpec, ...] = (LOGISTIC_MODEL, MLP_MODEL)


class Workload:
    """Call `prepare`, keep `generate_load` open while faults occur, then call `finish`."""

    def __init__(self, cluster: LocalCluster, options: WorkloadOptions) -> None:
        self._cluster = cluster
        self._options = options
        self._random = random.Random(options.seed)
        self._recorder = Recorder(cluster.state, self._random)
        *self._buyer_ids, self._revoked_buyer_id = sorted(cluster.state.buyer_api_keys)
        *self._seller_ids, self._revoked_seller_id = sorted(cluster.state.seller_api_keys)
        self._hot_buyer_ids = self._buyer_ids[: max(1, len(self._buyer_ids) // 4)]
        self._funded_buyer_ids = self._buyer_ids[len(self._hot_buyer_ids) :]
        self._suspended_ids = [self._buyer_ids[-1], self._seller_ids[-1]]
        self._requests: dict[str, list[QuoteRequest]] = {}
        self._reference_quotes: list[SignedDocument] = []
        self._unfinished: set[asyncio.Task] = set()
        self._key_counter = itertools.count()
        self._typical_price_cents = 0
        with cluster.create_operator_client() as operator:
            self._history = History(
                public_key=operator.get_public_key(),
                replica_count=cluster.state.replica_count,
                node_count=len(cluster.state.api_urls),
                calls=self._recorder.calls,
            )

    async def aclose(self) -> None:
        """Close the connections."""
        await self._recorder.aclose()

    async def prepare(self) -> None:
        """Create the tasks, fund the buyers, and quote each request once without faults."""
        buyer_ids = [*self._buyer_ids, self._revoked_buyer_id]
        for buyer_id in buyer_ids:
            tasks = await asyncio.to_thread(self._create_tasks, buyer_id)
            self._history.tasks += tasks
            self._requests[buyer_id] = [x for task in tasks for x in self._draw_requests(task)]
            if buyer_id not in self._hot_buyer_ids:
                await self._transfer_funds("deposit", buyer_id, AMPLE_DEPOSIT_CENTS)
        calls = await asyncio.gather(*map(self._request_all_quotes, buyer_ids))
        prices = sorted(decode_quote(call).price_cents for call in itertools.chain(*calls))
        self._typical_price_cents = max(1, prices[len(prices) // 2])
        # These parties' keys stop working, and nothing may change their accounts afterwards.
        self._read_statements([self._revoked_buyer_id], [self._revoked_seller_id])
        self._reference_quotes = [
            call.quote
            for call in itertools.chain(*calls)
            if self._revoked_seller_id in [line.seller_id for line in decode_quote(call).lines]
            or (call.party_id == self._revoked_buyer_id and decode_quote(call).lines)
        ]

    @asynccontextmanager
    async def generate_load(self) -> AsyncIterator[None]:
        """Send traffic while the context is open, and at its end wait for the started calls."""
        options = self._options
        sellers = self._cluster.state.list_processes("seller")[:MAX_REISSUING_SELLER_COUNT]
        loops = [
            self._repeat_action(self._purchase_model, options.purchase_rate),
            self._repeat_action(self._request_and_read_quote, options.quote_rate),
            self._repeat_action(self._read_account, options.read_rate),
            self._repeat_action(self._move_funds, options.transfer_rate),
            self._repeat_action(self._recorder.get_cluster_status, 1.0),
            self._cycle_suspensions(),
            self._revoke_parties(),
            self._reissue_commitments(sellers),
        ]
        async with asyncio.TaskGroup() as self._group:
            loop_tasks = [self._group.create_task(loop) for loop in loops]
            yield
            for task in loop_tasks:
                task.cancel()

    async def finish(self, timeout_seconds: float) -> History:
        """Wait up to `timeout_seconds` for an idle ledger, then read the final state."""
        for party_id in self._suspended_ids:
            await self._set_status(party_id, "active")
        party_ids = [*self._buyer_ids, *self._seller_ids]
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        while await self._has_locked_funds(party_ids):
            if asyncio.get_running_loop().time() > deadline:
                break
            await asyncio.sleep(1.0)
        await asyncio.to_thread(self._read_final_state)
        for party_id in [*party_ids, self._revoked_buyer_id, self._revoked_seller_id]:
            await retry_call(self._recorder.get_account, party_id)
        slots = asyncio.Semaphore(32)

        async def read_purchase(payment: Payment) -> None:
            async with slots:
                await retry_call(self._recorder.get_delivery, payment.buyer_id, payment.payment_id)
                await retry_call(self._recorder.get_quote, payment.buyer_id, payment.quote_id)

        settled = [payment for payment in self._history.payments if payment.status == "settled"]
        await asyncio.gather(*map(read_purchase, settled))
        await retry_call(self._recorder.get_cluster_status)
        return self._history

    def _create_tasks(self, buyer_id: str) -> list[Task]:
        get_path = self._cluster.market.get_buyer_path
        files = {split: get_path(buyer_id, split) for split in ("train", "validation")}
        with self._cluster.create_client(buyer_id) as client:
            return [client.create_task(**files, model=model) for model in self._options.models]

    def _draw_requests(self, task: Task) -> list[QuoteRequest]:
        """Return named mixes, a search, and last a request for the seller that is revoked."""
        requests = [
            QuoteRequest(
                task.task_id,
                self._random.sample(self._seller_ids, self._random.choice((1, 1, 2, 3))),
                require_all=index == 0,
            )
            for index in range(MIXES_PER_TASK)
        ]
        search = QuoteRequest(task.task_id, self._seller_ids, max_seller_count=2)
        return [*requests, search, QuoteRequest(task.task_id, [self._revoked_seller_id])]

    async def _request_all_quotes(self, buyer_id: str) -> list[Call]:
        request_quote = self._recorder.request_quote
        return [await retry_call(request_quote, buyer_id, x) for x in self._requests[buyer_id]]

    async def _repeat_action(self, action: Callable[[], Coroutine], rate: float) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(rate))
            if len(self._unfinished) < MAX_UNFINISHED_COUNT:
                self._start_task(action())

    def _start_task(self, coroutine: Coroutine) -> Awaitable:
        """Run `coroutine` to its end, even if the loop that awaits it is cancelled."""
        task = self._group.create_task(coroutine)
        self._unfinished.add(task)
        task.add_done_callback(self._unfinished.discard)
        return asyncio.shield(task)

    async def _purchase_model(self) -> None:
        is_hot = self._is_drawn(HOT_BUYER_SHARE)
        buyer_id = self._random.choice(self._hot_buyer_ids if is_hot else self._funded_buyer_ids)
        requests = [
            x for x in self._requests[buyer_id] if x.seller_ids != [self._revoked_seller_id]
        ]
        call = await retry_call(
            self._recorder.request_quote, buyer_id, self._random.choice(requests)
        )
        if call.quote is None or not decode_quote(call).lines:
            return
        if self._is_drawn(DELAYED_SHARE):
            await asyncio.sleep(self._random.uniform(0, self._options.reissue_interval_seconds))
        keys = [self._create_key()]
        if self._is_drawn(ABANDONED_SHARE):
            await self._recorder.pay_quote(call.quote, keys[0])
            return
        if self._is_drawn(REUSED_KEY_SHARE):
            await self._pay_other_quote(buyer_id, call.quote_request, keys[0])
        keys += keys * self._is_drawn(SAME_KEY_RACE_SHARE)
        keys += [self._create_key()] * self._is_drawn(NEW_KEY_RACE_SHARE)
        attempts = await asyncio.gather(
            *[retry_call(self._recorder.pay_quote, call.quote, key, WAIT_SECONDS) for key in keys]
        )
        if payment := next((attempt.payment for attempt in attempts if attempt.payment), None):
            await self._follow_payment(payment)
        if self._is_drawn(NEW_KEY_RACE_SHARE):
            await self._recorder.pay_quote(call.quote, self._create_key())

    async def _pay_other_quote(self, buyer_id: str, request: QuoteRequest, key: str) -> None:
        call = await self._recorder.request_quote(buyer_id, request)
        if call.quote is not None and decode_quote(call).lines:
            self._start_task(self._recorder.pay_quote(call.quote, key))

    async def _follow_payment(self, payment: Payment) -> None:
        """Read a payment until it is final, and then once more. Ends early if it is lost."""
        arguments = (payment.buyer_id, payment.payment_id)
        while payment is not None and payment.status == "held":
            payment = (
                await retry_call(self._recorder.get_payment, *arguments, WAIT_SECONDS)
            ).payment
        await self._recorder.get_payment(*arguments)
        if payment is not None and payment.status == "settled" and self._is_drawn(DOWNLOAD_SHARE):
            await asyncio.sleep(WAIT_SECONDS)
            delivery = (await self._recorder.get_delivery(*arguments)).delivery
            if delivery is not None and delivery.status == "delivered":
                await asyncio.gather(*[self._recorder.get_model(*arguments) for _ in range(2)])

    async def _request_and_read_quote(self) -> None:
        buyer_id = self._random.choice([*self._buyer_ids, self._revoked_buyer_id])
        request = self._random.choice(self._requests[buyer_id])
        call = await self._recorder.request_quote(buyer_id, request)
        if call.quote is not None and self._is_drawn(0.2):
            await self._recorder.get_quote(buyer_id, decode_quote(call).quote_id)

    async def _read_account(self) -> None:
        party_ids = self._random.choice([self._hot_buyer_ids, self._buyer_ids, self._seller_ids])
        await self._recorder.get_account(self._random.choice(party_ids))

    async def _move_funds(self) -> None:
        """Fund about half of the hot buyers' purchases, or withdraw nearly a whole balance."""
        if self._is_drawn(0.8):
            ratio = HOT_BUYER_SHARE * self._options.purchase_rate / self._options.transfer_rate
            amount_cents = 1 + int(self._random.uniform(0, 2 * ratio) * self._typical_price_cents)
            await self._transfer_funds(
                "deposit", self._random.choice(self._hot_buyer_ids), amount_cents
            )
            return
        party_id = self._random.choice(self._random.choice([self._hot_buyer_ids, self._seller_ids]))
        if account := (await self._recorder.get_account(party_id)).account:
            # A seller's pending credits must not cover the excess.
            excess_cents = self._random.choice((0, account.pending_cents))
            amount_cents = max(1, account.available_cents + excess_cents)
            await self._transfer_funds("withdrawal", party_id, amount_cents)

    async def _transfer_funds(self, kind: str, party_id: str, amount_cents: int) -> None:
        arguments = (kind, party_id, amount_cents, self._create_key())
        attempt_count = 1 + self._is_drawn(SAME_KEY_RACE_SHARE)
        await asyncio.gather(
            *[retry_call(self._recorder.transfer_funds, *arguments) for _ in range(attempt_count)]
        )
        await self._recorder.get_account(party_id)

    async def _cycle_suspensions(self) -> None:
        for party_id in itertools.cycle(self._suspended_ids):
            await asyncio.sleep(self._options.suspension_interval_seconds)
            await self._start_task(self._set_status(party_id, "suspended"))
            await asyncio.sleep(self._options.suspension_interval_seconds / 4)
            await self._start_task(self._set_status(party_id, "active"))

    async def _revoke_parties(self) -> None:
        await asyncio.sleep(self._options.suspension_interval_seconds)
        for party_id in (self._revoked_buyer_id, self._revoked_seller_id):
            await self._start_task(self._set_status(party_id, "revoked"))
            await self._start_task(self._set_status(party_id, "active"))
        for quote in itertools.cycle(self._reference_quotes):
            self._start_task(self._recorder.pay_quote(quote, self._create_key()))
            await asyncio.sleep(1.0)

    async def _reissue_commitments(self, sellers: list[ProcessRecord]) -> None:
        for seller in itertools.cycle(sellers):
            await self._start_task(self._pay_around_reissue(seller))
            await asyncio.sleep(self._options.reissue_interval_seconds)

    async def _pay_around_reissue(self, seller: ProcessRecord) -> None:
        """Take quotes for `seller`. Pay them one by one during its reissue, and the last after."""
        buyer_id = self._funded_buyer_ids[0]
        request = QuoteRequest(self._requests[buyer_id][0].task_id, [seller.id])
        calls = [
            await retry_call(self._recorder.request_quote, buyer_id, request)
            for _ in range(QUOTES_PER_REISSUE)
        ]
        quotes = [call.quote for call in calls if call.quote and decode_quote(call).lines]
        reissue = asyncio.ensure_future(self._recorder.reissue_commitment(seller))
        while len(quotes) > 1 and not (await asyncio.wait([reissue], timeout=0.3))[0]:
            self._start_task(self._recorder.pay_quote(quotes.pop(), self._create_key()))
        await reissue
        if quotes:
            await retry_call(self._recorder.pay_quote, quotes[0], self._create_key())

    async def _set_status(self, party_id: str, status: str) -> None:
        await retry_call(self._recorder.set_status, party_id, status)

    async def _has_locked_funds(self, party_ids: list[str]) -> bool:
        for party_id in party_ids:
            account = (await retry_call(self._recorder.get_account, party_id)).account
            if account.held_cents or account.pending_cents:
                return True
        return False

    def _read_final_state(self) -> None:
        self._read_statements(self._buyer_ids, self._seller_ids)
        self._history.payments = []
        for buyer_id in self._buyer_ids:
            with self._cluster.create_client(buyer_id) as client:
                self._history.payments += client.iterate_payments()
        with self._cluster.create_operator_client() as operator:
            self._history.failed_audits = list(operator.iterate_failed_audits())

    def _read_statements(self, buyer_ids: list[str], seller_ids: list[str]) -> None:
        for party_id in buyer_ids + seller_ids:
            is_buyer = party_id in buyer_ids
            connect = (
                self._cluster.create_client if is_buyer else self._cluster.create_seller_client
            )
            with connect(party_id) as client:
                self._history.statements[party_id] = list(client.iterate_statement())

    def _create_key(self) -> str:
        return f"key-{next(self._key_counter)}"

    def _is_drawn(self, probability: float) -> bool:
        return self._random.random() < probability
