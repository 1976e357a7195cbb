"""The traffic that a full run adds to the common workload."""

import asyncio
import itertools
from collections.abc import Coroutine
from functools import partial

import numpy as np

from lattice_exchange import ModelSpec
from lattice_exchange.protocol.api_quotes import QuoteRequest, Task
from testing.faults.checker.quotes import decode_quote
from testing.faults.full_run import market as parties
from testing.faults.full_run.feature_recorder import FeatureRecorder
from testing.faults.history import FAILING_TASK_NAME, WEAKENED_TASK_NAME, Call, read_clock
from testing.faults.recorder import retry_call
from testing.faults.workload.context import LOGISTIC_MODEL, MLP_MODEL, TrafficContext
from testing.faults.workload.operator import AMPLE_DEPOSIT_CENTS
from testing.faults.workload.tasks import is_payable

WAIT_SECONDS = 3
PURCHASE_RATE = 0.5
POLL_INTERVAL_SECONDS = 1.0
SIMULATION_INTERVAL_SECONDS = 4.0
ROTATION_INTERVAL_SECONDS = 10.0
CLINIC_INTERVAL_SECONDS = 15.0
ROUNDS_PER_KEY = 3
ERASED_PATIENT_COUNT = 20
# Longer than any fault, for the steps whose failure would end the traffic.
SETUP_RETRY_SECONDS = 600.0


class FeatureTraffic:
    """Call `prepare_market`, run the loops, and after the final state call `read_final_state`."""

    def __init__(self, context: TrafficContext) -> None:
        self._context = context
        self._recorder, self._random = context.recorder, context.random
        self._features = FeatureRecorder(context)
        self._seller_ids = [*context.roles.steady_seller_ids, *context.roles.reissuing_seller_ids]
        self._tasks: dict[str, list[Task]] = {key: [] for key in parties.EXTRA_BUYER_IDS}
        self._key_counter = itertools.count()
        buyer_ids = [parties.KEY_BUYER_ID, parties.REFUND_BUYER_ID]
        self._cursors = dict.fromkeys([*buyer_ids, self._seller_ids[0], "operator"])
        self.close = self._features.close

    async def prepare_market(self) -> None:
        """Fund the buyers, and create their tasks of the first schema."""
        self._context.history.forging_seller_ids = [parties.CONTROL_ID]
        for buyer_id in parties.EXTRA_BUYER_IDS:
            arguments = ("deposit", buyer_id, AMPLE_DEPOSIT_CENTS, self._context.create_key())
            await retry_call(self._recorder.transfer_funds, *arguments)
        for buyer_id, model, name in [
            (parties.KEY_BUYER_ID, LOGISTIC_MODEL, ""),
            (parties.KEY_BUYER_ID, LOGISTIC_MODEL, WEAKENED_TASK_NAME),
            (parties.REFUND_BUYER_ID, LOGISTIC_MODEL, WEAKENED_TASK_NAME),
            (parties.REFUND_BUYER_ID, LOGISTIC_MODEL, FAILING_TASK_NAME),
            (parties.REFUND_BUYER_ID, MLP_MODEL, WEAKENED_TASK_NAME),
            (parties.SDK_BUYER_ID, LOGISTIC_MODEL, ""),
            (parties.SDK_BUYER_ID, MLP_MODEL, ""),
            (parties.SIMULATION_BUYER_ID, LOGISTIC_MODEL, ""),
            (parties.SIMULATION_BUYER_ID, MLP_MODEL, ""),
        ]:
            await self._create_task(buyer_id, model, name=name)

    def list_purchase_loops(self) -> list[Coroutine]:
        """Return the loops that need only writes which wait for the archive, and quotes."""
        repeat_action = self._context.repeat_action
        sdk_buyer_ids = [parties.SDK_BUYER_ID, parties.REFUND_BUYER_ID, parties.SCHEMA_BUYER_ID]
        return [
            *(repeat_action(partial(self._buy_with_sdk, x), PURCHASE_RATE) for x in sdk_buyer_ids),
            repeat_action(self._deposit_funds, 1.0),
            repeat_action(self._request_sdk_quote, 1.0),
            *map(self._follow_events, [parties.KEY_BUYER_ID, parties.REFUND_BUYER_ID]),
        ]

    def list_loops(self) -> list[Coroutine]:
        """Return all loops."""
        return [
            *self.list_purchase_loops(),
            self._repeat_in_turn(self._spend_with_named_keys),
            self._repeat_in_turn(self._buy_simulated_quote),
            self._repeat_in_turn(self._replace_signing_key),
            self._start_clinic_changes(),
            *map(self._follow_events, [self._seller_ids[0], "operator"]),
        ]

    async def overload_nodes(self, caller_count: int, seconds: float) -> None:
        """Have `caller_count` callers request quotes without a pause, half through the SDK."""
        deadline = read_clock() + seconds

        async def request_quotes(request_quote) -> None:
            while read_clock() < deadline:
                buyer_id = self._random.choice([parties.KEY_BUYER_ID, parties.SDK_BUYER_ID])
                if (await request_quote(buyer_id, self._draw_request(buyer_id))).code:
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)

        methods = [self._features.request_sdk_quote, self._recorder.request_quote]
        await asyncio.gather(*map(request_quotes, methods * (caller_count // 2)))

    async def read_final_state(self) -> None:
        """Add the models, provenances, events and keys to the history."""
        history = self._context.history
        for payment in history.payments:
            if payment.status == "settled" and payment.buyer_id in parties.EXTRA_BUYER_IDS:
                for read in (self._recorder.get_model, self._features.get_provenance):
                    await retry_call(read, payment.buyer_id, payment.payment_id)
        for party_id in self._cursors:
            history.events[party_id], page = [], None
            while page is None or page.has_more:
                cursor = page and page.next_cursor
                call = await retry_call(self._features.list_events, party_id, cursor, 1_000)
                history.events[party_id] += (page := call.event_page).items
        with self._context.cluster.create_client(parties.KEY_BUYER_ID) as client:
            history.named_keys[parties.KEY_BUYER_ID] = client.list_api_keys()
            history.key_ring = client.get_key_ring()

    async def _repeat_in_turn(self, action) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            await self._context.start_task(action())

    async def _create_task(self, buyer_id: str, model: ModelSpec, **options) -> None:
        cluster = self._context.cluster
        files = {x: cluster.market.get_buyer_path(buyer_id, x) for x in ("train", "validation")}
        with cluster.create_client(buyer_id, retry_seconds=SETUP_RETRY_SECONDS) as client:
            task = await asyncio.to_thread(client.create_task, model=model, **files, **options)
        self._context.history.tasks.append(task)
        self._tasks[buyer_id].append(task)

    def _draw_request(self, buyer_id: str) -> QuoteRequest:
        task_id = self._random.choice(self._tasks[buyer_id]).task_id
        if buyer_id == parties.SCHEMA_BUYER_ID:
            return QuoteRequest(task_id, [parties.MOVING_ID, self._seller_ids[0]])
        seller_ids = [*self._seller_ids, parties.MOVING_ID, parties.CONTROL_ID]
        # A weakened build of one seller is refunded in full, and one of two in part.
        seller_count = 2 if buyer_id == parties.REFUND_BUYER_ID else self._random.randint(1, 3)
        return QuoteRequest(task_id, self._random.sample(seller_ids, seller_count))

    async def _deposit_funds(self) -> None:
        arguments = ("deposit", parties.SDK_BUYER_ID, 1, self._context.create_key())
        await retry_call(self._recorder.transfer_funds, *arguments)

    async def _request_sdk_quote(self) -> None:
        buyer_id = parties.SDK_BUYER_ID
        await self._features.request_sdk_quote(buyer_id, self._draw_request(buyer_id))

    async def _buy_with_sdk(self, buyer_id: str) -> None:
        if not self._tasks[buyer_id]:
            return
        call = await self._features.request_sdk_quote(buyer_id, self._draw_request(buyer_id))
        if is_payable(call):
            key = self._context.create_key()
            await self._download_model(await self._features.settle_sdk_quote(call.quote, key))

    async def _download_model(self, pay_call: Call) -> None:
        """Wait for the end of the purchase, if `pay_call` has begun one, while the load lasts."""
        history, payment = self._context.history, pay_call.payment
        while payment and payment.status != "voided" and not history.load_end_time:
            arguments = (payment.buyer_id, payment.payment_id)
            if payment.status == "held":
                call = await retry_call(self._recorder.get_payment, *arguments, WAIT_SECONDS)
                payment = call.payment
                continue
            delivery = (await retry_call(self._recorder.get_delivery, *arguments)).delivery
            if delivery is None or delivery.status in ("delivered", "failed"):
                await self._recorder.get_model(*arguments)
                await self._features.get_provenance(*arguments)
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _spend_with_named_keys(self) -> None:
        """Pay concurrently with a key and its child, whose limits cover only some of the quotes."""
        buyer_id, features, index = parties.KEY_BUYER_ID, self._features, next(self._key_counter)
        names = parent_name, child_name = f"parent-{index}", f"child-{index}"

        async def pay_quote(call: Call) -> None:
            arguments = (call.quote, self._context.create_key(), 0, self._random.choice(names))
            await self._download_model(await retry_call(self._recorder.pay_quote, *arguments))

        for round_index in range(ROUNDS_PER_KEY):
            calls = await self._quote_each_seller(buyer_id)
            if round_index == 0:
                limit_cents = sum(decode_quote(call).price_cents for call in calls) * 2 // 3
                create_key = features.create_named_key
                await retry_call(create_key, buyer_id, parent_name, None, limit_cents)
                await retry_call(create_key, buyer_id, child_name, parent_name, limit_cents // 2)
            await asyncio.gather(*map(pay_quote, calls))
        await retry_call(features.revoke_named_key, buyer_id, parent_name)
        await asyncio.gather(*[features.use_named_key(buyer_id, name) for name in names * 3])

    async def _quote_each_seller(self, buyer_id: str) -> list[Call]:
        requests = [
            QuoteRequest(self._random.choice(self._tasks[buyer_id]).task_id, [seller_id])
            for seller_id in self._seller_ids
        ]
        calls = [retry_call(self._recorder.request_quote, buyer_id, x) for x in requests]
        return list(filter(is_payable, await asyncio.gather(*calls)))

    async def _buy_simulated_quote(self) -> None:
        buyer_id, recorder = parties.SIMULATION_BUYER_ID, self._recorder
        fast_request = self._draw_request(buyer_id)
        request = QuoteRequest(fast_request.task_id, fast_request.seller_ids, estimate="simulated")
        await recorder.request_quote(buyer_id, fast_request)
        job = (
            await retry_call(recorder.submit_job, buyer_id, request, self._context.create_key())
        ).job
        while job and job.status == "pending" and not self._context.history.load_end_time:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            job = (await retry_call(recorder.get_job, buyer_id, job.job_id)).job
        if job and job.quote and decode_quote(job).lines:
            key = self._context.create_key()
            await self._download_model(await self._features.settle_sdk_quote(job.quote, key))
        await asyncio.sleep(SIMULATION_INTERVAL_SECONDS)

    async def _replace_signing_key(self) -> None:
        """Rotate the key that has signed a new quote, revoke it, and then pay that quote."""
        await asyncio.sleep(ROTATION_INTERVAL_SECONDS)
        buyer_id = parties.SDK_BUYER_ID
        call = await retry_call(
            self._recorder.request_quote, buyer_id, self._draw_request(buyer_id)
        )
        if call.quote is None:
            return
        if (await self._features.rotate_signing_key(call.quote.certificate.node_id)).value:
            await self._features.revoke_signing_key(call.quote.key_id)
        if is_payable(call):
            await retry_call(self._recorder.pay_quote, call.quote, self._context.create_key())

    async def _follow_events(self, party_id: str) -> None:
        async def read_page() -> bool:
            call = await self._features.list_events(party_id, self._cursors[party_id])
            if call.event_page and call.event_page.items:
                self._cursors[party_id] = call.event_page.items[-1].cursor
            return bool(call.event_page and call.event_page.has_more)

        while True:
            if not await self._context.start_task(read_page()):
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _start_clinic_changes(self) -> None:
        await self._context.start_task(self._change_clinic())

    async def _change_clinic(self) -> None:
        """Erase patients, append records, and move to a second schema."""
        cluster, seller_id = self._context.cluster, parties.MOVING_ID

        def get_path(name: str) -> str:
            return str(parties.get_input_path(cluster.market, name))

        with np.load(cluster.market.get_seller_path(seller_id)) as arrays:
            patients = [f"--patient={x}" for x in arrays["patient_id"][:ERASED_PATIENT_COUNT]]
        for commands in ([["erase", *patients]], [["add", get_path("appended")], ["commit"]]):
            await asyncio.sleep(CLINIC_INTERVAL_SECONDS)
            await self._recorder.replace_commitment(seller_id, commands)
        with cluster.create_operator_client(retry_seconds=SETUP_RETRY_SECONDS) as operator:
            options = {"schema_version": 2, "encoder": "second"}
            await asyncio.to_thread(
                operator.publish_schema, get_path("second-reference"), **options
            )
        await self._create_task(parties.SCHEMA_BUYER_ID, LOGISTIC_MODEL, schema_version=2)
        await asyncio.sleep(CLINIC_INTERVAL_SECONDS)
        call = Call(kind="change_schema", party_id=seller_id)
        command = [
            "change-schema",
            get_path("second-schema"),
            "--schema-version=2",
            "--allow-partial",
        ]
        with self._recorder.record_call(call):
            await asyncio.to_thread(cluster.stop_process, seller_id)
            while await self._recorder.run_seller_command(seller_id, command) is None:  # noqa: ASYNC110
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        call.outcome, call.code = "success", None
        await self._recorder.run_seller_command(
            seller_id, ["commit", "--no-wait", "--allow-partial"]
        )
        cluster.start_process(seller_id)
