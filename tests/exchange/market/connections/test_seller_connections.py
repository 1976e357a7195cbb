"""A clinic's own dialer against real gateways: refusals, proxies, failover and second nodes."""

import asyncio
import base64
import time
from contextlib import asynccontextmanager, closing, suppress
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from websockets.exceptions import InvalidStatus

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.gateway import balancing, gateway, outages, router
from lattice_exchange.exchange.gateway.interval_timer import IntervalTimer
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.protocol.api_operator import AdmissionRequest, PartyUpdate
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_handshake import VERSION_HEADER
from lattice_exchange.protocol.gateway.training_messages import CloseTraining
from lattice_exchange.protocol.network import certificates
from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.node import diagnosis, membership, outbox
from lattice_exchange.seller.node.dialer import Dialer
from lattice_exchange.seller.node.joining import join_market
from lattice_exchange.seller.state.connection import read_connection_status
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.locks import lock_data_directory
from lattice_exchange.store.base import StoreError
from tests.exchange.market.harness import (
    BUDGET,
    NO_PILOTS,
    ScriptedSeller,
    run_with_market,
    wait_until,
)

SELLER_ID = "clinic"
PASSWORD = "s3cr#t/p@ss?"


async def join_clinic(market, **options):
    admission = await market.nodes[0].directory.admit_party(AdmissionRequest(SELLER_ID, "seller"))
    return await join_market(
        market.directory / SELLER_ID,
        token=admission.join_token,
        ca_file=Path(market.nodes[0].config.ca_file),
        gateway_urls=[node.config.gateway_url for node in market.nodes],
        **options,
    )


@asynccontextmanager
async def run_dialer(config):
    """Run a dialer whose sessions only send a heartbeat, and yield its channels and notices."""
    record = SimpleNamespace(channels=[], notices=[])

    async def run_session(channel):
        async def apply_notice(notice):
            record.notices.append(notice)
            dialer.apply_notice(channel, notice)

        record.channels.append(channel)
        await channel.send_notification(messages.Heartbeat(None, NO_PILOTS, BUDGET))
        await channel.serve_requests(apply_notice, None)
        raise ConnectionError

    with closing(SellerState(Path(config.data_directory))) as state:
        file_lock = lock_data_directory(state.directory)
        dialer = Dialer(config, state, run_session)
        async with run_in_background(dialer.keep_connected()):
            yield record
        file_lock.release()


async def wait_for_problem(config, expected_text):
    def find_problem():
        problem = read_connection_status(Path(config.data_directory)).problem or ""
        return expected_text in problem and problem

    return await wait_until(find_problem)


@asynccontextmanager
async def serve_proxy(market):
    """Yield the address of a proxy that requires `PASSWORD`, and tunnels to the first gateway."""

    async def copy_stream(reader, writer):
        with closing(writer), suppress(OSError):
            while data := await reader.read(65_536):
                writer.write(data)

    async def open_tunnel(reader, writer):
        if base64.b64encode(f"user:{PASSWORD}".encode()) not in await reader.readuntil(b"\r\n\r\n"):
            writer.write(b"HTTP/1.1 407 Denied\r\nContent-Length: 0\r\n\r\n")
            writer.close()
            return
        config = market.nodes[0].config
        upstream = await asyncio.open_connection(config.listen_host, config.gateway_port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(copy_stream(reader, upstream[1]), copy_stream(upstream[0], writer))

    with closing(await asyncio.start_server(open_tunnel, "127.0.0.1", 0)) as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


def refuse_writes(node):
    node.store.put_many = AsyncMock(side_effect=StoreError(ErrorCode.OUTCOME_UNKNOWN, "injected"))


@pytest.fixture
def short_isolation(monkeypatch):
    monkeypatch.setattr(gateway, "_FAILOVER_ISOLATION_SECONDS", 1.5)


@pytest.mark.parametrize(
    ("update", "expected_text"),
    [("suspended", "has suspended"), ("revoked", "permanently revoked"), (None, "new token")],
)
@run_with_market(node_count=2)
async def test_clinic_and_operator_are_told_the_cause_of_a_refusal(market, update, expected_text):
    config, directory = await join_clinic(market), market.nodes[0].directory

    async with run_dialer(config) as record:
        await wait_until(lambda: record.channels)
        if update is None:
            await directory.admit_party(AdmissionRequest(SELLER_ID, "seller"))
        else:
            await directory.update_party(SELLER_ID, PartyUpdate(update))

        async def get_reported_problem():
            return (await market.get_status(config)).connection_problem

        await wait_for_problem(config, expected_text)
        assert expected_text in await wait_until(get_reported_problem)


@run_with_market()
async def test_expired_certificate_is_named_with_its_remedy(market):
    config = await join_clinic(market)
    request = certificates.create_signing_request(Path(config.tls.key_file))
    expired = market.keys.authority.sign_seller_request(
        request, SELLER_ID, timedelta(hours=-1), issued_at=time.time()
    )
    certificates.install_certificate(config.tls, expired)

    async with run_dialer(config):
        assert "lattice seller join" in await wait_for_problem(config, "certificate expired at")


@run_with_market()
async def test_untrusted_gateway_certificate_is_named(market):
    config = await join_clinic(market)
    other = certificates.CertificateAuthority.load_or_create(market.directory / "other")
    tls = msgspec.structs.replace(config.tls, ca_file=str(other.certificate_file))

    async with run_dialer(msgspec.structs.replace(config, tls=tls)):
        assert "TLS inspection" in await wait_for_problem(config, "gateway's certificate")


@pytest.mark.parametrize(("offset", "advice"), [(-1, "upgrade lattice"), (1, "operator must")])
@run_with_market()
async def test_other_version_is_told_to_upgrade_and_keeps_its_listing(market, offset, advice):
    seller = await market.add_listed_seller()
    headers = seller.headers
    seller.headers = headers | {VERSION_HEADER: str(messages.PROTOCOL_VERSION + offset)}

    with pytest.raises(InvalidStatus) as raised:
        await seller.connect_to_gateway()
    seller.headers = headers
    await seller.connect_to_gateway()

    assert advice in repr(raised.value)  # This is what a version 1 node logs.
    assert raised.value.response.status_code == (426 if offset < 0 else 403)
    assert seller.welcome.commitment_id == seller.commitment_id
    assert (await market.pay_quote([seller])).status == "settled"


@run_with_market()
async def test_heartbeat_with_unknown_fields_is_accepted(market):
    seller = await market.add_seller()
    seller.is_sending_heartbeats = False
    fields = msgspec.to_builtins(messages.Heartbeat(None, messages.Policy(paused=True), BUDGET))
    for part in (fields, fields["policy"], fields["budget"]):
        part["added_later"] = 1

    await seller.channel.send_notification(fields)

    await market.wait_for_reason(seller, "paused")
    assert (await market.get_status(seller)).online


@run_with_market()
async def test_fast_clock_is_reported_and_causes_no_renewal(market, monkeypatch):
    config, now = await join_clinic(market), time.time
    monkeypatch.setattr(diagnosis, "time", SimpleNamespace(time=lambda: now() + 50 * 86_400))

    async with run_dialer(config) as record:
        await wait_for_problem(config, "correct the clock")
        (channel,) = await wait_until(lambda: record.channels)
        channel.send_request = AsyncMock()
        with monkeypatch.context() as patches:
            patches.setattr(time, "time", diagnosis.time.time)
            due_seconds = await membership.renew_certificate(config.tls, channel)

    channel.send_request.assert_not_called()
    assert due_seconds == pytest.approx(45 * 86_400, rel=0.01)


@pytest.mark.parametrize("source", ["option", "file"])
@run_with_market()
async def test_clinic_joins_and_runs_through_a_proxy(market, source, caplog):
    config_file = market.directory / SELLER_ID / "seller.toml"
    async with serve_proxy(market) as address:
        proxy_url = f"http://user:{PASSWORD}@{address}"
        if source == "file":
            config_file.parent.mkdir()
            config_file.write_text(f'proxy_url = "{proxy_url}"')
        await join_clinic(market, proxy_url=proxy_url if source == "option" else None)
        config = load_config(config_file)
        async with run_dialer(config):
            await wait_until(lambda: SELLER_ID in market.nodes[0].presence.sellers)

    async with run_dialer(config):
        await wait_for_problem(config, f"the proxy {address} is running")
    assert "s3cr" not in caplog.text


@pytest.mark.parametrize(
    ("template", "expected_text"),
    [
        ("http://user:s3cr#wrong@{}", "user name and password"),
        ("ftp://user:s3cr#t@{}", "proxy URL"),
        ("http://user:s3cr#t@{}x", "proxy URL"),
        ("http://user:s3cr#t", "proxy URL"),
    ],
)
@run_with_market()
async def test_proxy_failure_never_shows_the_password(market, template, expected_text, caplog):
    config = await join_clinic(market)
    async with serve_proxy(market) as address:
        proxy_url = template.format(address)
        async with run_dialer(msgspec.structs.replace(config, proxy_url=proxy_url)):
            problem = await wait_for_problem(config, expected_text)
        with pytest.raises(LatticeError, match=expected_text) as raised:
            await join_clinic(market, proxy_url=proxy_url)

    assert expected_text in caplog.text
    assert "s3cr" not in problem + caplog.text + str(raised.value)


@run_with_market(node_count=2)
async def test_seller_leaves_an_isolated_gateway_without_being_omitted(market, short_isolation):
    async with run_dialer(await join_clinic(market)):
        await market.wait_for_reason(SimpleNamespace(seller_id=SELLER_ID, commitment_id=None), None)
        healthy, isolated = sorted(market.nodes, key=lambda node: len(node.router.sessions))
        reasons = set()

        def has_left():
            reasons.update(x.presence.get_unavailable_reason(SELLER_ID, None) for x in market.nodes)
            return not isolated.router.sessions

        refuse_writes(isolated)
        await wait_until(has_left)

        assert list(healthy.router.sessions) == [SELLER_ID]
        assert reasons == {None}


@pytest.fixture
def eager_balancing(monkeypatch):
    monkeypatch.setattr(balancing, "BALANCE_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(balancing, "_MIN_UPTIME_SECONDS", 0.0)


@pytest.mark.parametrize("is_listed", [True, False])
@run_with_market(node_count=2)
async def test_seller_follows_a_suggestion_only_to_a_gateway_that_it_lists(
    market, monkeypatch, eager_balancing, is_listed
):
    config = await join_clinic(market)
    if not is_listed:
        config = msgspec.structs.replace(config, gateway_urls=config.gateway_urls[:1])
    async with run_dialer(config) as record:
        await market.wait_for_reason(SimpleNamespace(seller_id=SELLER_ID, commitment_id=None), None)
        empty, crowded = sorted(market.nodes, key=lambda node: len(node.router.sessions))
        reasons = set()

        def has_left():
            reasons.update(x.presence.get_unavailable_reason(SELLER_ID, None) for x in market.nodes)
            return not crowded.router.sessions

        def plan_moves(own_url, counts):
            return [x for x in counts if x != own_url == crowded.config.gateway_url]

        monkeypatch.setattr(balancing, "is_balanced", lambda _: False)
        monkeypatch.setattr(balancing, "plan_moves", plan_moves)
        await wait_until(lambda: any(notice.suggested_url for notice in record.notices))
        if is_listed:
            await wait_until(has_left)
            assert reasons == {None}
        else:
            await asyncio.sleep(0.5)

        assert list(empty.router.sessions) == [SELLER_ID] * is_listed
        assert len(record.channels) == 1 + is_listed


async def collect_reasons_during_gateway_partition(market, monkeypatch):
    # A slow write to the store would start a grace period, which keeps the seller offered.
    monkeypatch.setattr(outages, "_OUTAGE_THRESHOLD_SECONDS", 10_000.0)
    async with run_dialer(await join_clinic(market)) as record:
        await market.wait_for_reason(SimpleNamespace(seller_id=SELLER_ID, commitment_id=None), None)
        healthy, partitioned = sorted(market.nodes, key=lambda node: len(node.router.sessions))
        reasons = set()

        def has_reconnected():
            reasons.update(x.presence.get_unavailable_reason(SELLER_ID, None) for x in market.nodes)
            return all(
                getattr(x.presence.sellers.get(SELLER_ID), "node_id", None)
                == healthy.config.node_id
                for x in market.nodes
            )

        # Neither endpoint receives data or a TCP reset, and both have their default timeouts.
        (connection,) = partitioned.gateway._connections.values()
        for socket in (connection, record.channels[0]._socket):
            socket.transport.pause_reading()
        market.configure_nodes(presence_timeout_seconds=MarketConfig().presence_timeout_seconds)
        await wait_until(has_reconnected)
        connection.transport.abort()
    return reasons


@run_with_market(node_count=2)
async def test_seller_that_leaves_a_partitioned_gateway_is_at_most_unconfirmed(market, monkeypatch):
    reasons = await collect_reasons_during_gateway_partition(market, monkeypatch)

    assert reasons <= {None, "presence_unconfirmed"}


# A stall of the test's process starts a grace period, in which the seller stays offered.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="it resembles a frozen seller")
@run_with_market(node_count=2)
async def test_seller_leaves_a_partitioned_gateway_without_being_omitted(market, monkeypatch):
    assert await collect_reasons_during_gateway_partition(market, monkeypatch) == {None}


@run_with_market(node_count=2)
async def test_seller_stays_connected_while_no_gateway_reaches_the_store(market, caplog):
    async with run_dialer(await join_clinic(market)) as record:
        await market.wait_for_reason(SimpleNamespace(seller_id=SELLER_ID, commitment_id=None), None)

        for node in market.nodes:
            refuse_writes(node)
        await wait_until(lambda: "cannot reach its store" in caplog.text)

        assert record.notices[-1].is_isolated
        for node in market.nodes:
            assert node.presence.get_unavailable_reason(SELLER_ID, None) is None


@run_with_market(node_count=2)
async def test_nodes_that_cannot_reach_each_other_relay_through_the_store(market, monkeypatch):
    def refuse_connection(*_, **__):
        raise TimeoutError

    monkeypatch.setattr(router, "connect", refuse_connection)
    await market.nodes[0].router.close()
    seller = await market.add_listed_seller(node_index=1)

    payment = await market.pay_quote([seller], node_index=0)
    reply = await market.nodes[0].router.request_seller(
        seller.seller_id, CloseTraining("pilot"), messages.Acknowledgement, 60
    )

    assert (payment.status, reply) == ("settled", messages.Acknowledgement())


@pytest.mark.parametrize("node_index", [0, 1], ids=["same gateway", "other gateway"])
@run_with_market(node_count=2)
async def test_restriction_holds_while_a_copy_of_the_node_is_connected(market, node_index):
    original = await market.add_listed_seller()
    copy = ScriptedSeller(market, original.seller_id, original.policy)
    market.sellers.append(copy)
    copy.commitment_id, copy.answer_honestly = original.commitment_id, original.answer_honestly
    await copy.connect_to_gateway(node_index)

    original.policy = messages.Policy(approved_buyer_ids=("another-buyer",), approved_purposes=())
    await market.wait_for_reason(original, "policy_unconfirmed")
    assert (await market.pay_quote([original])).void_reason == "policy_unconfirmed"

    # The gateways derived their timers from the harness's timeout, and would count stalls in full.
    for node in market.nodes:
        node.gateway._monitor_timer = IntervalTimer(0.5)
    market.configure_nodes(presence_timeout_seconds=2.0)
    await market.wait_for_reason(original, "second_node")
    for seller in (original, copy):
        await wait_until(lambda x=seller: messages.GatewayNotice(False, True) in x.requests)
    assert "second node" in (await market.get_status(original)).connection_problem

    await original.close_connection()
    await copy.connection.wait_closed()
    await copy.connect_to_gateway(node_index)
    await market.wait_for_reason(copy, None)


@asynccontextmanager
async def approve_buyers_after_restart(market, monkeypatch):
    """Yield the presence view, which still has the restrictive report of a killed gateway."""
    config, presence = await join_clinic(market), market.nodes[0].presence
    sessions = market.nodes[0].router.sessions

    async def apply_policy(record, policy):
        await wait_until(lambda: record.channels)
        request = messages.ApplyPolicy(messages.Heartbeat(None, policy, BUDGET))
        await wait_until(lambda: getattr(sessions.get(SELLER_ID), "presence", None))
        await record.channels[0].send_request(request, messages.Acknowledgement, timeout_seconds=30)

    async with run_dialer(config) as record:
        await apply_policy(record, msgspec.structs.replace(NO_PILOTS, approved_buyer_ids=()))
        stale_report = presence.sellers[SELLER_ID]
    await wait_until(lambda: SELLER_ID not in sessions)
    presence.set_report("killed gateway", SELLER_ID, stale_report)
    monkeypatch.setattr(outbox, "_INSTANCE_ID", "restarted")

    async with run_dialer(config) as record:
        await apply_policy(record, NO_PILOTS)
        yield presence


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the old report is a second node")
@run_with_market(presence_timeout_seconds=60.0)
async def test_approval_applies_at_once_after_a_restart_with_the_gateway(market, monkeypatch):
    async with approve_buyers_after_restart(market, monkeypatch) as presence:
        policy = presence.get_policy(SELLER_ID)

    assert policy == NO_PILOTS


@run_with_market(presence_timeout_seconds=60.0)
async def test_approval_applies_after_a_seller_restarts_with_its_gateway(market, monkeypatch):
    async with approve_buyers_after_restart(market, monkeypatch) as presence:
        reasons = [presence.get_unavailable_reason(SELLER_ID, None, "buyer")]
        presence.discard_report("killed gateway", SELLER_ID)
        while reasons[-1] is not None:
            await asyncio.sleep(0.001)
            reasons.append(presence.get_unavailable_reason(SELLER_ID, None, "buyer"))

        assert set(reasons) - {"presence_unconfirmed"} == {"policy_unconfirmed", None}
        assert presence.get_policy(SELLER_ID) == NO_PILOTS


@run_with_market(node_count=2)
async def test_failover_during_an_audit_does_not_withhold_the_seller(market):
    seller = await market.add_listed_seller()
    answer_allowed = seller.block_requests(messages.PossessionChallenge)
    await market.nodes[0].challenger.store_seed(seller.seller_id, seller.commitment_id, "random")

    await seller.connect_to_gateway(node_index=1)
    await wait_until(lambda: seller.list_requests(messages.PossessionChallenge))

    presence = market.nodes[1].presence
    assert presence.get_unavailable_reason(seller.seller_id, seller.commitment_id) is None
    answer_allowed.set()


@run_with_market()
async def test_joined_directory_can_be_moved(market):
    await join_clinic(market)
    directory = (market.directory / SELLER_ID).rename(market.directory / "moved")

    async with run_dialer(load_config(directory / "seller.toml")):
        await wait_until(lambda: SELLER_ID in market.nodes[0].presence.sellers)

    assert not (market.directory / SELLER_ID).exists()


@run_with_market()
async def test_clinic_reconnects_after_a_renewal_by_a_fast_market_clock(market, monkeypatch):
    config, offset = await join_clinic(market), timedelta(days=50)
    async with run_dialer(config) as record:
        (channel,) = await wait_until(lambda: record.channels)
        channel.get_gateway_time = lambda: time.time() + offset.total_seconds()
        with monkeypatch.context() as patches:
            patches.setattr(market.nodes[0].credentials, "clock", channel.get_gateway_time)
            await membership.renew_certificate(config.tls, channel)
    certificate_file = Path(config.tls.certificate_file)
    assert certificates.get_expiry_time(certificate_file) > time.time() + 130 * 86_400

    async with run_dialer(config) as record:
        (channel,) = await wait_until(lambda: record.channels)
        due_seconds = await membership.renew_certificate(config.tls, channel)

    assert due_seconds == pytest.approx(45 * 86_400, rel=0.01)
