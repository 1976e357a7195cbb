"""The recorded calls that only a full run makes: through the SDK, and of keys and events."""

import asyncio
import hashlib
import secrets
from collections.abc import Awaitable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import msgspec

from lattice_exchange import LatticeError
from lattice_exchange.client import OutcomeUnknownError, PaymentError
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_access import ApiKeyRequest
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.signatures import SignedDocument
from testing.faults.history import SDK_NODE_INDEX, Call
from testing.faults.recorder import build_pay_call
from testing.faults.workload.context import TrafficContext

EVENT_PAGE_SIZE = 7
SDK_THREAD_COUNT = 64


class FeatureRecorder:
    """Each method appends one `Call` to the history of `context`, and returns it."""

    def __init__(self, context: TrafficContext) -> None:
        self._recorder, cluster = context.recorder, context.cluster
        self._state = cluster.state
        self._root_key_file = cluster.state_directory / "keys" / "signing.key"
        self._stack = stack = ExitStack()
        self._threads = stack.enter_context(ThreadPoolExecutor(SDK_THREAD_COUNT))
        self._operator = stack.enter_context(cluster.create_operator_client())
        self._clients = {
            buyer_id: stack.enter_context(cluster.create_client(buyer_id))
            for buyer_id in context.roles.extra_buyer_ids
        }

    def close(self) -> None:
        """Close the SDK's clients."""
        self._stack.close()

    async def request_sdk_quote(self, buyer_id: str, request: QuoteRequest) -> Call:
        """Request a quote through the SDK's stream."""
        call = Call(kind="request_quote", party_id=buyer_id, quote_request=request)
        options = msgspec.structs.asdict(request)
        quote = self._clients[buyer_id].request_quote_async(options.pop("task_id"), **options)
        if quote := await self._record_sdk_call(call, quote):
            call.quote = quote.signed
        return call

    async def settle_sdk_quote(self, signed: SignedDocument, key: str) -> Call:
        """Pay through the SDK, and wait for the final status."""
        call = build_pay_call(signed, key)
        settle_quote = self._clients[call.party_id].settle_quote
        call.payment = await self._record_sdk_call(
            call, self._run_thread(settle_quote, signed, key)
        )
        return call

    async def rotate_signing_key(self, node_id: str) -> Call:
        """Have a node sign with a new key."""
        call = Call(kind="rotate_signing_key", party_id=node_id)
        rotation = self._run_thread(self._operator.rotate_key, node_id, self._root_key_file)
        if key := await self._record_sdk_call(call, rotation):
            call.value = key.key_id
        return call

    async def revoke_signing_key(self, key_id: str) -> Call:
        """Revoke a key that no node uses."""
        call = Call(kind="revoke_signing_key", party_id="operator", value=key_id)
        revocation = self._run_thread(self._operator.revoke_key, key_id, self._root_key_file)
        await self._record_sdk_call(call, revocation)
        return call

    async def create_named_key(
        self, buyer_id: str, name: str, creator_name: str | None, limit_cents: int
    ) -> Call:
        """Create a key with the primary one, or with `creator_name`. It can be repeated."""
        api_keys = self._recorder.api_keys
        key_hash = hashlib.sha256(api_keys.setdefault(name, secrets.token_hex()).encode())
        scopes = ["read", "pay", "manage_keys"]
        request = ApiKeyRequest(name, scopes, None, limit_cents, key_hash.hexdigest())
        call = Call(kind="create_named_key", party_id=buyer_id, key_name=name)
        api_key = api_keys[creator_name or buyer_id]
        query = {"request_id": hashlib.sha256(name.encode()).hexdigest()[:32]}
        await self._recorder.send_request(call, api_key, api_routes.CREATE_API_KEY, request, query)
        return call

    async def revoke_named_key(self, buyer_id: str, name: str) -> Call:
        """Revoke a key, and thereby those that it has created."""
        call = Call(kind="revoke_named_key", party_id=buyer_id, key_name=name)
        api_key = self._recorder.api_keys[buyer_id]
        await self._recorder.send_request(call, api_key, api_routes.REVOKE_API_KEY, name=name)
        return call

    async def use_named_key(self, buyer_id: str, name: str) -> Call:
        """Read the buyer's balance with a key that may be revoked."""
        call = Call(kind="use_named_key", party_id=buyer_id, key_name=name)
        api_key = self._recorder.api_keys[name]
        call.account = await self._recorder.send_request(call, api_key, api_routes.GET_ACCOUNT)
        return call

    async def get_provenance(self, buyer_id: str, payment_id: str) -> Call:
        """Read the signed statement about a delivered model."""
        call = Call(kind="get_provenance", party_id=buyer_id, subject=payment_id)
        call.provenance = await self._recorder.send_request(
            call,
            self._recorder.api_keys[buyer_id],
            api_routes.GET_PROVENANCE,
            payment_id=payment_id,
        )
        return call

    async def list_events(self, party_id: str, cursor: str | None, limit=EVENT_PAGE_SIZE) -> Call:
        """Read the events after `cursor` as a buyer, a seller or the `operator`."""
        call = Call(kind="list_events", party_id=party_id, subject=cursor)
        api_key = (self._state.seller_api_keys | self._recorder.api_keys).get(party_id)
        query = {"limit": limit} | ({"cursor": cursor} if cursor else {})
        route = api_routes.LIST_EVENTS
        call.event_page = await self._recorder.send_request(call, api_key, route, query=query)
        return call

    async def _run_thread(self, function, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    async def _record_sdk_call(self, call: Call, awaitable: Awaitable):
        """Only a `PaymentError` promises that no attempt of a change has applied."""
        call.node_index = SDK_NODE_INDEX
        with self._recorder.record_call(call):
            try:
                result = await awaitable
            except LatticeError as error:
                is_read = call.kind == "request_quote" and not isinstance(
                    error, OutcomeUnknownError
                )
                call.outcome = (
                    "refusal" if is_read or isinstance(error, PaymentError) else "unknown"
                )
                call.code = error.code.value
                return None
        call.outcome, call.code = "success", None
        return result
