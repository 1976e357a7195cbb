"""Many sellers that connect at once saturate neither the event loop nor the store."""

import asyncio
import socket
import ssl
from contextlib import AsyncExitStack, closing
from types import SimpleNamespace

import pytest
import uvloop

from lattice_exchange.exchange.enrollment import requests
from lattice_exchange.exchange.gateway import listener, presence_feed
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Hello, Welcome
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.network.tls import create_anonymous_context, create_server_context
from testing.waiting import await_with_timeout
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until


@run_with_market()
async def test_greetings_beyond_the_limit_wait_and_are_then_answered(market, monkeypatch):
    limit = requests._MAX_CONCURRENT_WELCOME_COUNT
    sellers = [await market.add_seller() for _ in range(limit + 4)]
    started_ids, is_released = [], asyncio.Event()

    async def get_delayed_checkpoint(_store, seller_id):
        started_ids.append(seller_id)
        await is_released.wait()

    monkeypatch.setattr(requests, "get_checkpoint", get_delayed_checkpoint)
    monkeypatch.setattr(listener, "_MAX_QUEUE_SECONDS", 1e6)
    reconnections = asyncio.gather(*(seller.connect_to_gateway() for seller in sellers))
    await wait_until(lambda: len(started_ids) >= limit)
    # A further greeting would get this far within a few reads of the store.
    for _ in range(50):
        await market.nodes[0].ledger.get_catalogue()
    assert len(started_ids) == limit

    is_released.set()
    await reconnections

    assert sorted(started_ids) == sorted(seller.seller_id for seller in sellers)


@run_with_market()
async def test_a_handshake_starts_only_after_the_event_loop_was_idle(market, monkeypatch):
    first, second = [await market.add_seller() for _ in range(2)]
    idle_periods = asyncio.Semaphore(0)
    monkeypatch.setattr(listener, "wait_for_idle_loop", idle_periods.acquire)
    monkeypatch.setattr(listener, "_MAX_QUEUE_SECONDS", 1e6)

    reconnection = asyncio.create_task(second.connect_to_gateway())
    # An accepted connection would be greeted within a few requests of another seller.
    for _ in range(50):
        await first.send_request(Hello(), Welcome)
    assert not reconnection.done()

    idle_periods.release()
    await reconnection


@run_with_market()
async def test_clients_that_never_start_a_handshake_do_not_block_a_seller(market, monkeypatch):
    monkeypatch.setattr(listener, "_HANDSHAKE_TIMEOUT_SECONDS", 1e6)
    monkeypatch.setattr(listener, "_MAX_QUEUE_SECONDS", 1e6)
    monkeypatch.setattr(listener, "_MAX_UNAUTHENTICATED_COUNT", 8)
    readers = []
    config = market.nodes[0].config

    async with AsyncExitStack() as stack:
        for _ in range(32):
            reader, writer = await asyncio.open_connection(config.listen_host, config.gateway_port)
            stack.callback(writer.close)
            readers.append(reader)
        seller = await market.add_seller()
        await market.wait_for_reason(seller, None)
        await wait_until(lambda: sum(not reader.at_eof() for reader in readers) == 7)

    assert list(market.nodes[0].presence.sellers) == [seller.seller_id]


@pytest.mark.parametrize(
    ("lag_seconds", "expected_probe_count"),
    [([0.0], 1), ([0.01, 0.003, 0.001], 3), ([0.02] * 100, 3)],
)
def test_waiting_for_an_idle_loop_ends_at_a_punctual_timer_or_the_deadline(
    monkeypatch, lag_seconds, expected_probe_count
):
    intervals = []

    async def record_interval(delay_seconds):
        intervals.append(delay_seconds + lag_seconds[len(intervals)])

    monkeypatch.setattr(listener, "time", SimpleNamespace(monotonic=lambda: sum(intervals)))
    monkeypatch.setattr(listener, "asyncio", SimpleNamespace(sleep=record_interval))

    asyncio.run(listener.wait_for_idle_loop())

    assert len(intervals) == expected_probe_count


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_client_hello_that_precedes_the_accept_is_answered(tmp_path, run_loop):
    files = CertificateAuthority.load_or_create(tmp_path).issue_files(
        tmp_path / "e", "exchange", "e"
    )
    client_hello = ssl.MemoryBIO()
    context = create_anonymous_context(files.ca_file)
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), client_hello, server_hostname="localhost").do_handshake()

    async def read_record_type():
        loop = asyncio.get_running_loop()
        acceptor = listener.TlsAcceptor(create_server_context(files, ssl.CERT_NONE))
        server = await loop.create_server(
            lambda: acceptor.wrap_protocol(asyncio.Protocol()), "127.0.0.1", 0
        )
        with closing(server), socket.create_connection(server.sockets[0].getsockname()) as client:
            client.sendall(client_hello.read())
            client.setblocking(False)
            return await await_with_timeout(loop.sock_recv(client, 1))

    assert run_loop(read_record_type()) == b"\x16"  # A TLS handshake record.


@run_with_market()
async def test_new_node_calls_no_seller_offline_before_it_could_redial(market, monkeypatch):
    seller, selector = await market.add_listed_seller(), market.nodes[0].selector
    await seller.close_connection()
    await market.wait_for_reason(seller, "offline")

    monkeypatch.setattr(presence_feed.PresenceFeed, "_have_arrivals_ended", lambda _: False)

    for is_initialized, expected_code in [(True, "seller_unavailable"), (False, "unavailable")]:
        market.nodes[0].presence.is_initialized = is_initialized
        with pytest.raises(LatticeError) as raised:
            await selector.select_sellers(BUYER_ID, [seller.seller_id])
        assert raised.value.code == expected_code
    with pytest.raises(LatticeError, match="waiting for sellers"):
        selector.require_readiness()
