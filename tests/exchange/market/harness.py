"""Exchange nodes and scripted sellers in one event loop, over real TLS sockets and SQLite."""

import asyncio
import functools
import inspect
import os
import secrets
import shutil
import time
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager

import msgspec
import numpy as np
from websockets.asyncio.client import connect

from lattice_exchange.audit.commitment import commit_table
from lattice_exchange.audit.enrollment_proof.prover import prove_enrollment
from lattice_exchange.audit.segment import build_enrolled_opening, build_enrolled_version
from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.provisioning import NodeEndpoint, provision_node
from lattice_exchange.exchange.wiring.lifecycle import run_market_services
from lattice_exchange.exchange.wiring.node import ExchangeNode
from lattice_exchange.ledger.credit_rules import find_credit_conflict
from lattice_exchange.ledger.types import build_buyer_account_id
from lattice_exchange.models.label_counts import LABEL_COUNT_SHAPE
from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import AdmissionRequest, SchemaRequest
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine, TaskRequest
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import Channel
from lattice_exchange.protocol.gateway.seller_handshake import build_handshake_headers
from lattice_exchange.protocol.gateway.training_messages import (
    Budget,
    MixtureAnswer,
    MixtureRequest,
    OpenTraining,
    TrainingOpened,
    TrainingRound,
    TrainingUpdate,
)
from lattice_exchange.protocol.network.tls import create_client_context
from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST, reserve_port
from lattice_exchange.store.config import SqliteConfig, open_object_store, open_store
from testing.waiting import DEFAULT_TIMEOUT_SECONDS, await_with_timeout
from tests.audit.harness import Segment, arrange_honestly, generate_records

BUYER_ID = "buyer"
DEPOSIT_CENTS = 1_000_000
LINE_CENTS = 700
DIMENSION = 8
# The task of a quote whose test ends at the settlement. It is not stored.
PLACEHOLDER_TASK_ID = "task"
BUDGET = Budget(4, 0.25, 0.75, 0.2, 0.75, 0.2, 3.5, 10.0, 1e-6)
NO_PILOTS = messages.Policy(approved_purposes=())
MARKET_SETTINGS = {
    "heartbeat_interval_seconds": 0.1,
    "presence_timeout_seconds": DEFAULT_TIMEOUT_SECONDS,
    "audit_timeout_seconds": DEFAULT_TIMEOUT_SECONDS,
    "random_audit_interval_seconds": 1e12,
}


def run_with_market(node_count=1, **settings):
    """Make an asynchronous test that takes a `TestMarket` into a synchronous one."""

    def decorate_test(test):
        @functools.wraps(test)
        def run_test(tmp_path, **arguments):
            async def run_in_market():
                async with open_market(tmp_path, node_count, settings) as market:
                    await test(market, **arguments)

            asyncio.run(await_with_timeout(run_in_market()))

        market, *others = inspect.signature(test).parameters.values()
        run_test.__signature__ = inspect.Signature([market.replace(name="tmp_path"), *others])
        return run_test

    return decorate_test


async def wait_until(predicate):
    """Return the first truthy result of `predicate`, which may be asynchronous."""
    while True:
        result = predicate()
        if result := await result if inspect.isawaitable(result) else result:
            return result
        await asyncio.sleep(0.02)


@asynccontextmanager
async def open_market(directory, node_count, settings):
    market = TestMarket(directory, MARKET_SETTINGS | settings)
    try:
        for _ in range(node_count):
            await market.start_node()
        await market.prepare_market()
        yield market
    finally:
        await market.close()


class TestMarket:
    """`nodes[i]` has a node's services."""

    __test__ = False

    def __init__(self, directory, settings):
        self.directory = directory
        self.keys = MarketKeys.load_or_create(directory / "keys")
        self.nodes, self.sellers = [], []
        self._settings = settings
        self._stacks = []

    @property
    def ledger(self):
        return self.nodes[-1].ledger

    async def start_node(self, node_id=None, **node_settings):
        node_id = node_id or f"node-{len(self.nodes)}"
        endpoint = NodeEndpoint(LOOPBACK_HOST, reserve_port(), reserve_port(), LOOPBACK_HOST)
        store_config = SqliteConfig(str(self.directory / "store.db"))
        config_file = provision_node(
            self.directory / node_id,
            *(
                node_id,
                endpoint,
                self.keys,
                store_config,
                {"market": self._settings, **node_settings},
            ),
        )
        stack = AsyncExitStack()
        self._stacks.append(stack)
        store = await open_store(store_config)
        stack.push_async_callback(store.close)
        objects = await open_object_store(store_config)
        stack.push_async_callback(objects.close)
        node = ExchangeNode(load_config(config_file), store, objects)
        stack.push_async_callback(node.tasks.close)
        node.workers.run_job = node.workers.run_urgent = asyncio.to_thread
        node.workers.run_upload_job = lambda _buyer, *call, **_: asyncio.to_thread(*call)
        node.workers.run_for_buyer = lambda _buyer, _key, *call, **_: asyncio.to_thread(*call)
        node.tasks.retain_task = functools.partial(_retain_stored_task, node.tasks.retain_task)
        stack.push_async_callback(node.ledger.close)
        stack.push_async_callback(node.market_caches.close)
        refreshes = (
            node.directory.refresh_state,
            node.evidence.refresh_index,
            node.schemas.find_schema,
        )
        await stack.enter_async_context(
            run_in_background(*(run_periodically(refresh, 0.1) for refresh in refreshes))
        )
        await stack.enter_async_context(run_market_services(node))
        self.nodes.append(node)

    async def crash_node(self, index):
        """Stop a node without letting it release its leases."""

        async def keep_lease(_):
            pass

        self.nodes[index].leases.release_lease = keep_lease
        await self._stacks[index].aclose()

    def destroy_store(self):
        """Delete the database and the objects, once all nodes have stopped."""
        shutil.rmtree(self.directory / "store.db.objects", ignore_errors=True)
        for path in self.directory.glob("store.db*"):
            path.unlink()

    def configure_nodes(self, **settings):
        for node in self.nodes:
            for name, value in settings.items():
                msgspec.structs.force_setattr(node.config.market, name, value)

    async def prepare_market(self):
        node = self.nodes[0]
        rows, labels = generate_records(200, dimension=DIMENSION)
        request = SchemaRequest(encode_dataset(rows, labels), ["0", "1"])
        self.schema = await node.schemas.publish_schema(request)
        await node.directory.admit_party(AdmissionRequest(BUYER_ID, "buyer"))
        account_id = build_buyer_account_id(BUYER_ID)
        await node.ledger.record_deposit(account_id, DEPOSIT_CENTS, idempotency_key=account_id)

    async def add_seller(self, node_index=0, policy=NO_PILOTS):
        """Admit a seller and connect it to a node."""
        seller = ScriptedSeller(self, f"seller-{len(self.sellers)}", policy)
        self.sellers.append(seller)
        await self.nodes[-1].directory.admit_party(AdmissionRequest(seller.seller_id, "seller"))
        await seller.connect_to_gateway(node_index)
        return seller

    async def add_listed_seller(self, node_index=0, policy=NO_PILOTS):
        """Return an enrolled seller, once every node offers it."""
        seller = await self.add_seller(node_index, policy)
        assert await seller.enroll_table() is not None
        await self.wait_for_reason(seller, None)
        return seller

    async def wait_for_reason(self, seller, expected_reason, node_indices=None):
        """Wait until nodes give `expected_reason` for omitting `seller` from a quote."""
        views = [self.nodes[index].presence for index in node_indices or range(len(self.nodes))]
        await wait_until(
            lambda: all(
                view.get_unavailable_reason(seller.seller_id, seller.commitment_id, BUYER_ID)
                == expected_reason
                for view in views
            )
        )

    def build_payment_request(self, sellers, **changes):
        """Sign a quote that needs neither a training job nor an outcome audit."""
        for node in self.nodes:  # No evidence was priced, so a job needs no pilots.
            node.training_jobs._lacks_pilot_price = lambda *_: False
        list_pilot_ids = self.nodes[-1].evidence.get_solo_pilot_ids
        lines = [
            QuoteLine(
                x.seller_id,
                x.commitment_id,
                0.5,
                1.0,
                LINE_CENTS,
                0,
                list_pilot_ids(x.commitment_id),
            )
            for x in sellers
        ]
        gains = ("predicted_gain", "deliverable_gain", "priced_gain", "surrogate_gain")
        fields = dict.fromkeys(gains, 5.0) | {
            "quote_id": f"quote_{secrets.token_hex(8)}",
            "buyer_id": BUYER_ID,
            "task_id": PLACEHOLDER_TASK_ID,
            "metric": "accuracy",
            "estimator_version": "test",
            "issued_at": time.time(),
            "expires_at": time.time() + 3_600,
            "status": "complete",
            "baseline_score": 50.0,
            "gain_interval": (4.0, 6.0),
            "reference_gain": 0.0,
            "price_cents": LINE_CENTS * len(lines),
            "lines": lines,
            "omitted": [],
            "pilot_ids": [],
            "class_gains": {},
            "group_gains": {},
            "learning_curve": [],
        }
        signed = self.nodes[0].signer.sign_document(Quote(**fields | changes))
        return PaymentRequest(signed, idempotency_key=fields["quote_id"])

    async def hold_payment(self, sellers, node_index=0, **quote_changes):
        """Pay as `BUYER_ID`, or as a new buyer if that has paid or is paying one of `sellers`."""
        await self.nodes[-1].evidence.refresh_index()
        node, buyer_id = self.nodes[node_index], BUYER_ID
        activity = await self.ledger.get_activity(buyer_id)
        credit = await self.ledger.get_credit(buyer_id)
        if find_credit_conflict({x.seller_id: 0 for x in sellers}, credit, activity):
            buyer_id = await self._admit_buyer(node, quote_changes.get("task_id", ""))
        request = self.build_payment_request(sellers, buyer_id=buyer_id, **quote_changes)
        return await node.payments.create_payment(buyer_id, request)

    async def _admit_buyer(self, node, task_id):
        """Return a new, funded buyer that has a copy of the task `task_id` of `BUYER_ID`."""
        buyer_id = f"buyer-{secrets.token_hex(4)}"
        await node.directory.admit_party(AdmissionRequest(buyer_id, "buyer"))
        account_id = build_buyer_account_id(buyer_id)
        await node.ledger.record_deposit(account_id, DEPOSIT_CENTS, idempotency_key=account_id)
        if task := await node.tasks.find_task(BUYER_ID, task_id):
            request = await load_inline_request(node, task)
            await node.tasks.create_task(buyer_id, request)
        return buyer_id

    async def wait_for_payment(self, payment):
        return await self.nodes[-1].payments.wait_until_final(payment, DEFAULT_TIMEOUT_SECONDS)

    async def pay_quote(self, sellers, node_index=0, **quote_changes):
        payment = await self.hold_payment(sellers, node_index, **quote_changes)
        return await self.wait_for_payment(payment)

    async def get_status(self, seller):
        (status,) = await self.nodes[-1].seller_statuses.list_seller_statuses([seller.seller_id])
        return status

    async def close(self):
        for seller in self.sellers:
            await seller.close_connection()
        for stack in self._stacks:
            await stack.aclose()


class ScriptedSeller:
    """Gives real proofs about a small table, and keeps the protocol's rules for training.

    Attributes:
        segments: The seller's current version of each segment that it lists.
        requests: Everything that a gateway has sent.
        overrides: By request type, a coroutine function that is awaited first. A result other
            than None replaces the honest reply.
        logistic_step: What each round adds to the parameters of a logistic model.
        computed_rounds: How often each (pilot_id, round_index) was computed, and so released.
    """

    def __init__(self, market, seller_id, policy):
        self._market = market
        self.seller_id = seller_id
        self.policy = policy
        self.tls = market.keys.authority.issue_files(
            market.directory / seller_id, "seller", seller_id
        )
        self.commitment_id, self.segments = None, []
        self.headers = build_handshake_headers(secrets.token_hex(8))
        self.is_sending_heartbeats = True
        self._session_number = 0
        self.logistic_step = 0.001
        self.requests, self.overrides = [], {}
        self.opened_sessions, self.computed_rounds, self._latest_rounds = {}, Counter(), {}
        self._verdicts = {}
        self._sequence_number = 0
        self._stack = AsyncExitStack()

    async def connect_to_gateway(self, node_index=0):
        await self.close_connection()
        url = self._market.nodes[node_index].config.gateway_url
        self.connection = await self._stack.enter_async_context(
            connect(
                url,
                ssl=create_client_context(self.tls),
                max_size=None,
                proxy=None,
                additional_headers=self.headers,
            )
        )
        self.channel = Channel(self.connection)
        await self._stack.enter_async_context(
            run_in_background(self.channel.serve_requests(self._handle_request, _raise_error))
        )
        self._session_number += 1
        hello = messages.Hello(session_number=self._session_number)
        self.welcome = await self.send_request(hello, messages.Welcome)
        await self._stack.enter_async_context(run_in_background(self._send_heartbeats()))

    async def close_connection(self):
        await self._stack.aclose()

    async def send_request(self, message, reply_type=messages.Acknowledgement):
        return await self.channel.send_request(
            message, reply_type, timeout_seconds=DEFAULT_TIMEOUT_SECONDS
        )

    def list_requests(self, request_type):
        return [request for request in self.requests if isinstance(request, request_type)]

    def block_requests(self, request_type):
        """Delay the answers to `request_type` until the returned event is set."""
        event = asyncio.Event()

        async def wait_for_event(_):
            await event.wait()

        self.overrides[request_type] = wait_for_event
        return event

    def commit_table(self, row_range=slice(400), **changes):
        """Commit to the table with the next sequence number, and return the encoded manifest."""
        self._sequence_number += 1
        features, labels = generate_records(
            row_range.stop, dimension=self._market.schema.input_width
        )
        rows = quantize_rows(self._market.schema.transform.project_rows(features))
        self._table = arrange_honestly(rows[row_range], labels[row_range])
        arguments = {
            "seller_id": self.seller_id,
            "sequence_number": self._sequence_number,
            "schema_hash": self._market.schema.hash,
            "random_bytes": os.urandom,
            "sample_noise": sample_discrete_gaussian,
        }
        self._manifest, self._opening = commit_table(self._table, **arguments | changes)
        return self._manifest.encoded

    async def enroll_segment(self, manifest=None):
        """Offer a manifest, and return its unlisted segment, or None if it is rejected."""
        manifest = manifest or self.commit_table()
        await self.send_request(messages.ManifestOffer(manifest))
        verdict = await wait_until(lambda: self._verdicts.get(messages.hash_manifest(manifest)))
        if verdict.segment_id is None:
            return None
        version = build_enrolled_version(self._manifest, verdict.segment_id)
        return Segment(version, build_enrolled_opening(self._opening), self._table.rows)

    async def enroll_table(self, manifest=None):
        """List a new segment alone, and return the commitment ID, or None if it is rejected."""
        segment = await self.enroll_segment(manifest)
        return segment and await self.publish_segments([segment])

    async def publish_segments(self, segments):
        """Replace the listed commitment, and return the new ID."""
        request = messages.PublishListing(self.commitment_id, build_references(segments))
        state = await self.send_request(request, messages.ListingState)
        assert state.segments == request.segments
        self.commitment_id, self.segments = state.commitment_id, segments
        return self.commitment_id

    async def _send_heartbeats(self):
        while True:
            if self.is_sending_heartbeats:
                heartbeat = messages.Heartbeat(self.commitment_id, self.policy, BUDGET)
                await self.channel.send_notification(heartbeat)
            await asyncio.sleep(0.05)

    async def _handle_request(self, request):
        self.requests.append(request)
        override = self.overrides.get(type(request))
        if override is not None and (reply := await override(request)) is not None:
            return reply
        return await self.answer_honestly(request)

    async def answer_honestly(self, request):
        match request:
            case messages.EnrollmentChallenge():
                arguments = (self._manifest, self._opening, self._table.rows, request.seed)
                answer = await asyncio.to_thread(
                    prove_enrollment, *arguments, random_bytes=os.urandom
                )
                return messages.EnrollmentAnswer(answer.encoded)
            case messages.EnrollmentVerdict():
                self._verdicts[request.manifest_hash] = request
            case messages.PossessionChallenge():
                return await asyncio.to_thread(self._prove_possession, request, self.segments)
            case OpenTraining():
                reserved = msgspec.structs.replace(request, input_map=b"")
                if self.opened_sessions.get(request.pilot_id, request) not in (request, reserved):
                    return messages.Refusal(messages.RefusalCode.CONFLICT)
                self.opened_sessions[request.pilot_id] = request
                latest_index, _ = self._latest_rounds.get(request.pilot_id, (-1, None))
                return TrainingOpened(0.1, 400, next_round_index=latest_index + 1)
            case TrainingRound():
                return self._train_round(request)
            case MixtureRequest():
                return MixtureAnswer()
        return messages.Acknowledgement()

    def _prove_possession(self, request, segments):
        if request.segments != build_references(segments):
            return messages.Refusal(messages.RefusalCode.SUPERSEDED)
        proofs = [segment.prove_possession(request.audit_id, request.seed) for segment in segments]
        return messages.PossessionAnswer(tuple(proofs))

    def _train_round(self, request):
        latest_index, update = self._latest_rounds.get(request.pilot_id, (-1, None))
        if request.round_index < latest_index:
            return messages.Refusal(messages.RefusalCode.STALE_ROUND)
        if request.round_index > latest_index:
            parameters = np.frombuffer(request.parameters, "<f4")
            is_logistic = self.opened_sessions[request.pilot_id].hidden_units == 0
            parameters = parameters + (self.logistic_step if is_logistic else 0.001)
            if not request.learning_rates:
                parameters = np.ones(LABEL_COUNT_SHAPE)
            update = TrainingUpdate(parameters.astype("<f4").tobytes())
            self._latest_rounds[request.pilot_id] = (request.round_index, update)
            self.computed_rounds[request.pilot_id, request.round_index] += 1
        return update


def build_references(segments):
    versions = [segment.version for segment in segments]
    return tuple(messages.SegmentReference(item.segment_id, item.version_id) for item in versions)


def reply_with(reply):
    """Return an override that answers every request with `reply`."""

    async def answer_request(_):
        return reply

    return answer_request


async def _retain_stored_task(retain_task, buyer_id, task_id):
    if task_id != PLACEHOLDER_TASK_ID:
        await retain_task(buyer_id, task_id)


def _raise_error(error):
    raise error


async def load_inline_request(node, task):
    """Return the request of `task` without chunks, which only its own buyer can name."""
    upload = await node.tasks.load_upload(task)
    request = upload.load_request()
    for name in ("train", "validation"):
        if (dataset := getattr(request, name)).chunk_hashes:
            features = b"".join(map(upload.load_chunk, dataset.chunk_hashes))
            dataset = msgspec.structs.replace(
                dataset, features=features, chunk_hashes=msgspec.UNSET
            )
            request = msgspec.structs.replace(request, **{name: dataset})
    return TaskRequest(**msgspec.structs.asdict(request))
