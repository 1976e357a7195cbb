"""Who may connect, what they may send, and what each node then knows about them."""

import asyncio
from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from websockets.asyncio.client import connect
from websockets.exceptions import ConnectionClosed, InvalidStatus

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.gateway import gateway, token_bucket
from lattice_exchange.exchange.gateway.relay_messages import AuditRequest, AuditVerdict
from lattice_exchange.exchange.gateway.token_bucket import TokenBucket
from lattice_exchange.privacy.accounting import ORDERS
from lattice_exchange.protocol.api_operator import AdmissionRequest, PartyUpdate
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError, encode_frame
from lattice_exchange.protocol.gateway.seller_handshake import build_handshake_headers
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.protocol.network import certificates
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.seller.node.joining import join_market
from tests.exchange.market.harness import BUDGET, BUYER_ID, ScriptedSeller, run_with_market


@asynccontextmanager
async def connect_anonymously(market):
    config = market.nodes[0].config
    context = create_anonymous_context(config.ca_file)
    async with connect(
        config.gateway_url,
        ssl=context,
        proxy=None,
        additional_headers=build_handshake_headers("anonymous"),
    ) as connection:
        channel = Channel(connection)
        async with run_in_background(channel.serve_requests(None, None)):
            yield channel


async def join_with_key(market, token, key_file):
    request = messages.Join(token, certificates.create_signing_request(key_file))
    async with connect_anonymously(market) as channel:
        return await channel.send_request(request, messages.IssuedCertificate, timeout_seconds=60)


@run_with_market()
async def test_client_without_certificate_cannot_start_a_session(market):
    async with connect_anonymously(market) as channel:
        with pytest.raises(RefusedError, match="unauthenticated"):
            await channel.send_request(messages.Hello(), messages.Welcome, timeout_seconds=60)


@run_with_market()
async def test_client_without_certificate_cannot_send_a_large_frame(market):
    offer = messages.ManifestOffer(bytes(100_000))
    async with connect_anonymously(market) as channel:
        with pytest.raises(ConnectionError):
            await channel.send_request(offer, messages.Acknowledgement, timeout_seconds=60)


@pytest.mark.parametrize("party_id", ["never-admitted", BUYER_ID])
@run_with_market()
async def test_certificate_of_a_party_that_is_no_seller_is_refused(market, party_id):
    seller = ScriptedSeller(market, party_id, messages.Policy())
    market.sellers.append(seller)

    with pytest.raises(InvalidStatus, match="403"):
        await seller.connect_to_gateway()


@run_with_market()
async def test_seller_cannot_send_the_requests_of_a_node(market):
    seller = await market.add_seller()

    with pytest.raises(RefusedError, match="invalid_request"):
        await seller.send_request(AuditRequest(seller.seller_id, "commitment", 1), AuditVerdict)


@run_with_market()
async def test_malformed_frame_ends_only_that_connection(market):
    seller, other_seller = await market.add_seller(), await market.add_seller()

    await seller.connection.send(b"\xc1 not a frame")

    await seller.connection.wait_closed()
    await market.wait_for_reason(seller, "offline")
    assert (
        await other_seller.send_request(messages.Hello(), messages.Welcome)
    ).commitment_id is None


@run_with_market()
async def test_second_admission_revokes_the_key_at_once_and_its_token_certifies_one_key(market):
    seller = await market.add_seller()
    admission = await market.nodes[0].directory.admit_party(
        AdmissionRequest(seller.seller_id, "seller")
    )
    new_files = certificates.get_tls_files(market.directory / "rejoined")
    key_file = Path(new_files.key_file)

    await seller.connection.wait_closed()
    with pytest.raises(InvalidStatus, match="403"):
        await seller.connect_to_gateway()

    issued = await join_with_key(market, admission.join_token, key_file)

    assert issued.seller_id == seller.seller_id
    with pytest.raises(InvalidStatus, match="403"):
        await seller.connect_to_gateway()
    with pytest.raises(RefusedError, match="unauthenticated"):
        await join_with_key(market, admission.join_token, market.directory / "other-key.pem")
    retried = await join_with_key(market, admission.join_token, key_file)
    certificates.install_certificate(new_files, retried.certificate)
    seller.tls = type(new_files)(seller.tls.ca_file, new_files.certificate_file, new_files.key_file)
    await seller.connect_to_gateway()
    await market.wait_for_reason(seller, None)


@run_with_market()
async def test_second_admission_can_keep_the_key(market):
    seller = await market.add_seller()

    request = AdmissionRequest(seller.seller_id, "seller", keep_seller_key=True)
    await market.nodes[0].directory.admit_party(request)

    await seller.connect_to_gateway()
    assert seller.welcome.schema_hash == market.schema.hash


@run_with_market()
async def test_each_token_gives_a_node_a_new_key_and_a_retry_does_not(market):
    config, directory = market.nodes[0].config, market.directory / "clinic"
    options = {"ca_file": Path(config.ca_file), "gateway_urls": [config.gateway_url]}
    keys = []
    for _ in range(2):
        admission = await market.nodes[0].directory.admit_party(AdmissionRequest("s", "seller"))
        for _ in range(2):
            joined = await join_market(directory, token=admission.join_token, **options)
            keys.append(await asyncio.to_thread(Path(joined.tls.key_file).read_bytes))

    assert keys[0] == keys[1] != keys[2] == keys[3]
    assert not any(keys[0] == path.read_bytes() for path in (directory / "tls").iterdir())


@run_with_market()
async def test_expired_token_is_refused_with_its_cause(market, monkeypatch):
    monkeypatch.setattr(
        "lattice_exchange.exchange.parties.directory.JOIN_TOKEN_LIFETIME_SECONDS", 0
    )
    config = market.nodes[0].config
    options = {"ca_file": Path(config.ca_file), "gateway_urls": [config.gateway_url]}
    admission = await market.nodes[0].directory.admit_party(AdmissionRequest("s", "seller"))

    with pytest.raises(LatticeError, match="unauthenticated: the token has expired"):
        await join_market(market.directory / "clinic", token=admission.join_token, **options)


@run_with_market()
async def test_renewal_certifies_only_the_key_of_the_connection(market):
    seller = await market.add_seller()
    own_request = certificates.create_signing_request(Path(seller.tls.key_file))
    other_request = certificates.create_signing_request(market.directory / "other-key.pem")

    issued = await seller.send_request(
        messages.RenewCertificate(own_request), messages.IssuedCertificate
    )
    with pytest.raises(RefusedError, match="unauthenticated"):
        await seller.send_request(
            messages.RenewCertificate(other_request), messages.IssuedCertificate
        )

    certificates.install_certificate(seller.tls, issued.certificate)
    await seller.connect_to_gateway()
    await market.wait_for_reason(seller, None)


@run_with_market(node_count=2)
async def test_suspension_at_one_node_disconnects_the_seller_from_another(market):
    seller = await market.add_seller(node_index=0)

    await market.nodes[1].directory.update_party(seller.seller_id, PartyUpdate("suspended"))

    await seller.connection.wait_closed()
    with pytest.raises(InvalidStatus, match="403"):
        await seller.connect_to_gateway(node_index=1)


@run_with_market(node_count=2)
async def test_checkpoint_never_moves_backwards_at_any_node(market):
    seller = await market.add_seller(node_index=0)
    older = messages.Checkpoint(1, 1, ())
    newer = messages.Checkpoint(2, 1, (messages.Spending(1, "pilot", (0.5,) * len(ORDERS)),))
    assert await seller.send_request(newer, messages.Checkpoint) == newer

    await seller.connect_to_gateway(node_index=1)

    assert seller.welcome.checkpoint == newer
    assert await seller.send_request(older, messages.Checkpoint) == newer


@run_with_market(node_count=2)
async def test_node_does_not_overwrite_a_checkpoint_that_another_stored_after_its_own(market):
    seller = await market.add_seller(node_index=0)
    first, second, third = (messages.Checkpoint(counter, 1, ()) for counter in (1, 2, 3))
    assert await seller.send_request(first, messages.Checkpoint) == first
    await seller.connect_to_gateway(node_index=1)
    assert await seller.send_request(third, messages.Checkpoint) == third

    await seller.connect_to_gateway(node_index=0)

    assert await seller.send_request(second, messages.Checkpoint) == third


@run_with_market()
async def test_request_flood_is_rate_limited(market):
    seller = await market.add_seller()
    request = messages.RenewCertificate("not a signing request")
    codes = set()

    while messages.RefusalCode.RATE_LIMITED not in codes:
        requests = [seller.send_request(request) for _ in range(50)]
        codes |= {error.code for error in await asyncio.gather(*requests, return_exceptions=True)}

    assert codes == {messages.RefusalCode.INVALID_REQUEST, messages.RefusalCode.RATE_LIMITED}


@pytest.mark.parametrize(
    ("kind", "message", "expected_token_count"),
    [
        ("notification", messages.Heartbeat(None, messages.Policy(), BUDGET), 1),
        ("request", messages.Heartbeat(None, messages.Policy(), BUDGET), 1),
        ("notification", TrainingUpdate(bytes(2**20)), 5),
        ("reply", TrainingUpdate(bytes(2**20)), 5),
    ],
)
@run_with_market()
async def test_every_unsolicited_frame_is_charged_by_its_size(
    market, monkeypatch, kind, message, expected_token_count
):
    seller = await market.add_seller()
    seller.is_sending_heartbeats = False
    await seller.send_request(messages.Hello(), messages.Welcome)
    token_counts = []

    async def record_tokens(_, token_count):
        token_counts.append(token_count)

    monkeypatch.setattr(TokenBucket, "wait_for_tokens", record_tokens)

    await seller.connection.send(encode_frame(kind, 2**40, message))
    await seller.send_request(messages.Hello(), messages.Welcome)

    assert token_counts == pytest.approx([expected_token_count, 1], abs=0.01)


def test_token_bucket_waits_for_what_exceeds_its_capacity(monkeypatch):
    clock, delays = [0.0], []

    async def record_delay(delay_seconds):
        delays.append(delay_seconds)

    monkeypatch.setattr(token_bucket, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    monkeypatch.setattr(token_bucket, "asyncio", SimpleNamespace(sleep=record_delay))
    bucket = TokenBucket(tokens_per_second=10, capacity=100)

    for clock[0], token_count in [(0, 100), (1, 30), (1_000, 150)]:
        asyncio.run(bucket.wait_for_tokens(token_count))

    assert delays == [2.0, 5.0]
    assert not bucket.try_take_token()


@run_with_market()
async def test_oversized_policy_is_not_published(market):
    seller = await market.add_seller()
    await market.wait_for_reason(seller, None)
    seller.is_sending_heartbeats = False

    for buyer_ids in (("b",) * 2_001, ("b" * 65,)):
        policy = messages.Policy(approved_buyer_ids=buyer_ids)
        await seller.channel.send_notification(messages.Heartbeat(None, policy, BUDGET))
    await seller.send_request(messages.Hello(), messages.Welcome)

    assert market.nodes[0].presence.sellers[seller.seller_id].heartbeat.policy == seller.policy


@run_with_market()
async def test_too_many_pings_end_the_connection(market):
    seller = await market.add_seller()

    with pytest.raises(ConnectionClosed):  # noqa: PT012 (the closure may interrupt any ping)
        for _ in range(100_000):
            await (await seller.connection.ping())


@run_with_market(node_count=2)
async def test_every_node_follows_the_policy_silence_and_departure_of_a_seller(market, monkeypatch):
    seller = await market.add_seller(node_index=0)
    await market.wait_for_reason(seller, None)

    for policy, reason in [
        (messages.Policy(paused=True), "paused"),
        (messages.Policy(approved_buyer_ids=("another-buyer",)), "buyer_not_approved"),
        (messages.Policy(approved_buyer_ids=(BUYER_ID,)), None),
    ]:
        seller.policy = policy
        await market.wait_for_reason(seller, reason)
    market.configure_nodes(presence_timeout_seconds=0.6)
    seller.is_sending_heartbeats = False
    await market.wait_for_reason(seller, "presence_unconfirmed")
    monkeypatch.setattr(gateway, "GRACE_SECONDS", 0.0)
    await market.wait_for_reason(seller, "unresponsive")
    seller.is_sending_heartbeats = True
    await market.wait_for_reason(seller, None)
    await seller.close_connection()
    await market.wait_for_reason(seller, "offline")
    assert not (await market.get_status(seller)).online


@run_with_market(node_count=2, presence_timeout_seconds=2.0)
async def test_sellers_of_a_dead_node_go_offline_until_they_fail_over(market):
    seller = await market.add_seller(node_index=0)
    await market.wait_for_reason(seller, None)

    await market.crash_node(0)

    await market.wait_for_reason(seller, "offline", node_indices=[1])
    await seller.connect_to_gateway(node_index=1)
    await market.wait_for_reason(seller, None, node_indices=[1])
    assert market.nodes[1].presence.sellers[seller.seller_id].node_id == "node-1"
