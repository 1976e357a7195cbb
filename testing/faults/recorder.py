"""An API client that makes one attempt for each call, at a random node, and records it."""

import asyncio
import functools
import hashlib
import random
import ssl
import sys
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import aiohttp
import msgspec
import numpy as np

from lattice_exchange.client import load_estimator
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import ErrorResponse
from lattice_exchange.protocol.api_operator import (
    AdmissionRequest,
    PartyUpdate,
    SettingsUpdate,
    TransferRequest,
)
from lattice_exchange.protocol.api_payments import Payment, PaymentRequest
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, ValuationJobRequest
from lattice_exchange.protocol.api_routes import Route
from lattice_exchange.protocol.gateway.seller_messages import Policy
from lattice_exchange.protocol.signatures import SignedDocument, decode_document
from lattice_exchange.simulation.cluster import LocalCluster
from testing.faults.history import NOT_SENT, Call, HistoryWriter, read_clock

RETRY_DELAY_SECONDS = 0.25
RATE_LIMIT_DELAY_SECONDS = 1.0
STATEMENT_PAGE_SIZE = 5
REISSUE_TIMEOUT_SECONDS = 30
UNKNOWN_CODES = ("no_response", "outcome_unknown", "internal_error", "malformed_response")
RETRYABLE_CODES = (*UNKNOWN_CODES, NOT_SENT, "unavailable", "rate_limited", "version_conflict")
TRANSFER_ROUTES = {"deposit": api_routes.RECORD_DEPOSIT, "withdrawal": api_routes.RECORD_WITHDRAWAL}


class Recorder:
    """Each request method appends one `Call` to `calls` and returns it.

    Attributes:
        api_keys: The latest key of each buyer, and each named key by its name.
    """

    def __init__(
        self,
        cluster: LocalCluster,
        generator: random.Random,
        writer: HistoryWriter,
        timeout_seconds: float,
    ) -> None:
        self.calls: list[Call] = []
        self.api_keys = dict(cluster.state.buyer_api_keys)
        self._state = state = cluster.state
        self._market = cluster.market
        self._generator = generator
        self._writer = writer
        context = ssl.create_default_context(cafile=state.ca_file)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, limit=0),
            timeout=aiohttp.ClientTimeout(total=timeout_seconds),
        )

    async def aclose(self) -> None:
        """Close the connections."""
        await self._session.close()

    async def transfer_funds(self, kind: str, party_id: str, amount_cents: int, key: str) -> Call:
        """Record a `deposit` or a `withdrawal`."""
        call = Call(kind=kind, party_id=party_id, amount_cents=amount_cents, idempotency_key=key)
        request = TransferRequest(party_id, amount_cents, key)
        call.account = await self.send_request(call, None, TRANSFER_ROUTES[kind], request)
        return call

    async def get_account(self, party_id: str) -> Call:
        """Read a balance as the operator."""
        call = Call(kind="get_account", party_id=party_id)
        call.account = await self.send_request(
            call, None, api_routes.GET_PARTY_ACCOUNT, party_id=party_id
        )
        return call

    async def get_statement(self, party_id: str) -> Call:
        """Read the newest lines of a statement as the operator."""
        call = Call(kind="get_statement", party_id=party_id)
        route, query = api_routes.LIST_PARTY_STATEMENT, {"limit": STATEMENT_PAGE_SIZE}
        page = await self.send_request(call, None, route, query=query, party_id=party_id)
        call.statement = page and page.items
        return call

    async def set_switch(self, kind: str, party_id: str, value: str) -> Call:
        """Make a `set_status` call, or set `pause_seller` or `pause_settlement` to `value`."""
        call, is_paused = Call(kind=kind, party_id=party_id, subject=value), value == "paused"
        if kind == "pause_settlement":
            update = SettingsUpdate(settlement_paused=is_paused)
            await self._send_change(call, api_routes.UPDATE_SETTINGS, update)
        else:
            update = PartyUpdate(value) if kind == "set_status" else PartyUpdate(paused=is_paused)
            await self._send_change(call, api_routes.UPDATE_PARTY, update, party_id=party_id)
        return call

    async def set_tariff(self, cents_per_point: int) -> Call:
        """Set the price of a point."""
        call = Call(kind="set_tariff", party_id="operator", amount_cents=cents_per_point)
        await self._send_change(call, api_routes.UPDATE_SETTINGS, SettingsUpdate(cents_per_point))
        return call

    async def issue_key(self, buyer_id: str) -> Call:
        """Admit a buyer, or replace its API key."""
        call, request = (
            Call(kind="issue_key", party_id=buyer_id),
            AdmissionRequest(buyer_id, "buyer"),
        )
        if admission := await self._send_change(call, api_routes.ADMIT_PARTY, request):
            call.api_key = self.api_keys[buyer_id] = admission.api_key
        return call

    async def use_key(self, buyer_id: str, api_key: str) -> Call:
        """Read a buyer's balance with `api_key`, which may have been replaced."""
        call = Call(kind="use_key", party_id=buyer_id, api_key=api_key)
        call.account = await self.send_request(call, api_key, api_routes.GET_ACCOUNT)
        return call

    async def get_cluster_status(self) -> Call:
        """Read the states of the replicas and sellers."""
        call = Call(kind="get_cluster_status", party_id="operator")
        call.cluster_status = await self.send_request(call, None, api_routes.GET_CLUSTER_STATUS)
        return call

    async def request_quote(self, buyer_id: str, request: QuoteRequest) -> Call:
        """Request a new quote."""
        call = Call(kind="request_quote", party_id=buyer_id, quote_request=request)
        call.quote = await self.send_request(
            call, self.api_keys[buyer_id], api_routes.CREATE_QUOTE, request
        )
        return call

    async def get_quote(self, buyer_id: str, quote_id: str) -> Call:
        """Read an issued quote back."""
        call = Call(kind="get_quote", party_id=buyer_id, subject=quote_id)
        call.quote = await self.send_request(
            call, self.api_keys[buyer_id], api_routes.GET_QUOTE, quote_id=quote_id
        )
        return call

    async def delete_task(self, buyer_id: str, task_id: str) -> Call:
        """Delete a task."""
        call = Call(kind="delete_task", party_id=buyer_id, subject=task_id)
        call.deletion = await self.send_request(
            call, self.api_keys[buyer_id], api_routes.DELETE_TASK, task_id=task_id
        )
        return call

    async def submit_job(self, buyer_id: str, request: QuoteRequest, key: str) -> Call:
        """Submit a request for a quote as a valuation job."""
        call = Call(
            kind="submit_job", party_id=buyer_id, idempotency_key=key, quote_request=request
        )
        body = ValuationJobRequest(key, quote=request)
        call.job = await self.send_request(
            call, self.api_keys[buyer_id], api_routes.SUBMIT_VALUATION, body
        )
        return call

    async def get_job(self, buyer_id: str, job_id: str) -> Call:
        """Read a valuation job."""
        call = Call(kind="get_job", party_id=buyer_id, subject=job_id)
        call.job = await self.send_request(
            call, self.api_keys[buyer_id], api_routes.GET_VALUATION, job_id=job_id
        )
        return call

    async def pay_quote(
        self, signed: SignedDocument, key: str, wait_seconds: int = 0, key_name: str | None = None
    ) -> Call:
        """Submit a payment as the quote's buyer, with its primary key or with `key_name`."""
        call = build_pay_call(signed, key, key_name)
        call.payment = await self.send_request(
            call,
            self.api_keys[key_name or call.party_id],
            api_routes.CREATE_PAYMENT,
            PaymentRequest(signed, key),
            query={"wait_seconds": wait_seconds},
        )
        return call

    async def get_payment(self, buyer_id: str, payment_id: str, wait_seconds: int = 0) -> Call:
        """Read a payment as the operator, who can also read those of a suspended buyer."""
        call = Call(kind="get_payment", party_id=buyer_id, subject=payment_id)
        query = {"wait_seconds": wait_seconds}
        route = api_routes.GET_PAYMENT
        call.payment = await self.send_request(
            call, None, route, query=query, payment_id=payment_id
        )
        return call

    async def get_delivery(self, buyer_id: str, payment_id: str) -> Call:
        """Read the delivery of a settled payment."""
        call = Call(kind="get_delivery", party_id=buyer_id, subject=payment_id)
        route = api_routes.GET_DELIVERY
        call.delivery = await self.send_request(
            call, self.api_keys[buyer_id], route, payment_id=payment_id
        )
        return call

    async def get_model(self, buyer_id: str, payment_id: str) -> Call:
        """Download a delivered model, and record its digest and its accuracy."""
        call = Call(kind="get_model", party_id=buyer_id, subject=payment_id)
        content = await self.send_request(
            call, self.api_keys[buyer_id], api_routes.GET_MODEL, payment_id=payment_id
        )
        if content is not None:
            validation_set = _read_validation_set(
                self._market.get_buyer_path(buyer_id, "validation")
            )
            call.value = hashlib.sha256(content).hexdigest()
            call.score = 100 * float(load_estimator(content).score(*validation_set))
        return call

    async def access_foreign_purchase(
        self, buyer_id: str, payment: Payment, quote: SignedDocument
    ) -> Call:
        """Try one random request about the purchase of another buyer."""
        path = {"payment_id": payment.payment_id}
        route, body, path = self._generator.choice(
            [
                (api_routes.GET_PAYMENT, None, path),
                (api_routes.GET_DELIVERY, None, path),
                (api_routes.GET_MODEL, None, path),
                (api_routes.GET_QUOTE, None, {"quote_id": payment.quote_id}),
                (api_routes.CREATE_PAYMENT, PaymentRequest(quote, payment.payment_id), {}),
            ]
        )
        subject = f"{route.method} {route.format_path(**path)}"
        call = Call(kind="access_foreign", party_id=buyer_id, subject=subject)
        await self.send_request(call, self.api_keys[buyer_id], route, body, **path)
        return call

    async def replace_commitment(self, seller_id: str, commands: list[list[str]]) -> Call:
        """Run the `lattice seller` `commands` of a seller on this machine, as a `reissue` call."""
        last_command = [*commands[-1], "--timeout-seconds", str(REISSUE_TIMEOUT_SECONDS)]
        call = Call(kind="reissue", party_id=seller_id, subject=last_command[0])
        with self.record_call(call):
            for command in [*commands[:-1], last_command]:
                output = await self.run_seller_command(seller_id, command)
        if output is not None:
            call.value = msgspec.json.decode(output)["commitment_id"]
        if call.value is not None:
            call.outcome, call.code = "success", None
        return call

    async def set_policy(self, seller_id: str, command: list[str], policy: Policy) -> Call:
        """Run the `lattice seller` `command` that results in `policy`. It needs no exchange."""
        call = Call(kind="set_policy", party_id=seller_id, subject=command[0], policy=policy)
        with self.record_call(call):
            if await self.run_seller_command(seller_id, command) is None:
                raise RuntimeError(f"{command=} failed for {seller_id=}")
        call.outcome, call.code = "success", None
        return call

    async def run_seller_command(self, seller_id: str, command: list[str]) -> bytes | None:
        """Return the JSON output of `command`, or None if it fails."""
        options = ["--json", "--config", self._state.get_process(seller_id).config_file]
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "lattice_exchange", "seller", *command, *options),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.DEVNULL,
        )
        output, _ = await process.communicate()
        return None if process.returncode else output

    @contextmanager
    def record_call(self, call: Call) -> Iterator[None]:
        """Write `call` with an unknown outcome before it is sent, and again with its result."""
        index = len(self.calls)
        self.calls.append(call)
        call.start = call.end = read_clock()
        call.code = "no_response"
        self._writer.write_call(index, call)
        try:
            yield
        finally:
            call.end = read_clock()
            # The caller stores the result before it next yields to the event loop.
            asyncio.get_running_loop().call_soon(self._writer.write_call, index, call)

    async def _send_change(self, call: Call, route: Route, body, **path):
        """Make an operator's change under a precondition, as the SDK does."""
        directory = None
        while directory is None:
            read = Call(kind="get_directory_version", party_id="operator")
            directory = await self.send_request(read, None, api_routes.GET_DIRECTORY_VERSION)
            await asyncio.sleep(RETRY_DELAY_SECONDS * (directory is None))
        query = {"directory_version": directory.version}
        return await self.send_request(call, None, route, body, query, **path)

    async def send_request(
        self, call: Call, api_key: str | None, route: Route, body=None, query=None, **path
    ):
        """Complete `call`, as the operator if `api_key` is None, and return its result or None."""
        state = self._state
        call.node_index = self._generator.randrange(len(state.api_urls))
        url = state.api_urls[call.node_index] + route.format_path(**path)
        content = None if body is None else msgspec.json.encode(body)
        headers = {"Authorization": f"Bearer {api_key or state.operator_api_key}"}
        try:
            with self.record_call(call):
                async with self._session.request(
                    route.method, url, data=content, params=query, headers=headers
                ) as response:
                    received = await response.read()
        except aiohttp.ClientConnectorError:
            call.code = NOT_SENT
        except (aiohttp.ClientError, TimeoutError):
            pass
        else:
            call.code = None if response.status == 200 else _decode_error_code(received)
            if call.code == "seller_unavailable":
                call.unavailable_message = msgspec.json.decode(received)["message"]
        if call.code is not None:
            call.outcome = "unknown" if call.code in UNKNOWN_CODES else "refusal"
            return None
        call.outcome = "success"
        if route.response_type is bytes:
            return received
        return msgspec.json.decode(received, type=route.response_type)


def build_pay_call(signed: SignedDocument, key: str, key_name: str | None = None) -> Call:
    """Return the unsent call that pays for `signed` with the idempotency key `key`."""
    quote = decode_document(signed, Quote)
    fields = {"subject": quote.quote_id, "idempotency_key": key, "key_name": key_name}
    return Call(kind="pay", party_id=quote.buyer_id, **fields)


async def retry_call(
    make_call: Callable[..., Awaitable[Call]],
    *arguments,
    is_abandoned: Callable[[], bool] = lambda: False,
) -> Call:
    """Repeat a call until it succeeds, is abandoned, or gets a final refusal."""
    while (call := await make_call(*arguments)).code in RETRYABLE_CODES and not is_abandoned():
        is_limited = call.code == "rate_limited"
        await asyncio.sleep(RATE_LIMIT_DELAY_SECONDS if is_limited else RETRY_DELAY_SECONDS)
    return call


def _decode_error_code(body: bytes) -> str:
    try:
        return msgspec.json.decode(body, type=ErrorResponse).code.value
    except msgspec.DecodeError:
        return "malformed_response"


@functools.cache
def _read_validation_set(path: Path) -> tuple[np.ndarray, np.ndarray]:
    with np.load(path) as arrays:
        return arrays["features"].astype(float), arrays["labels"]
