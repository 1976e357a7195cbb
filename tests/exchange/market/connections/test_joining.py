"""A failed `join` names its true cause, and leaves a listed node as it was."""

import asyncio
from contextlib import closing
from pathlib import Path

import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.node import joining
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Segment, SketchScope
from tests.exchange.market.connections import test_seller_connections
from tests.exchange.market.connections.test_seller_connections import SELLER_ID, join_clinic
from tests.exchange.market.harness import run_with_market


def test_api_url_is_refused_with_the_form_of_a_gateway_url(tmp_path):
    options = {"token": "token", "ca_file": tmp_path / "ca.pem"}

    with pytest.raises(LatticeError, match=r"must be wss://HOST:PORT.*'https://127.0.0.1:1'"):
        asyncio.run(joining.join_market(tmp_path, gateway_urls=["https://127.0.0.1:1"], **options))


@run_with_market()
async def test_lost_client_certificate_is_not_blamed_on_the_token(market, monkeypatch):
    # A proxy that inspects TLS presents no client certificate to the gateway.
    monkeypatch.setattr(
        joining, "create_client_context", lambda files: create_anonymous_context(files.ca_file)
    )

    with pytest.raises(LatticeError, match=r"token was accepted.*TLS inspection"):
        await join_clinic(market)


@run_with_market()
async def test_failed_join_keeps_the_trusted_authority(market):
    config = await join_clinic(market)
    expected_content = await asyncio.to_thread(Path(config.tls.ca_file).read_bytes)
    other = CertificateAuthority.load_or_create(market.directory / "other")

    with pytest.raises(LatticeError, match="certificate was rejected"):
        await joining.join_market(
            market.directory / SELLER_ID,
            token="token",
            ca_file=other.certificate_file,
            gateway_urls=config.gateway_urls,
        )

    assert await asyncio.to_thread(Path(config.tls.ca_file).read_bytes) == expected_content


@run_with_market()
async def test_token_of_another_seller_does_not_rebind_a_directory(market, monkeypatch):
    config, directory = await join_clinic(market), market.directory / SELLER_ID
    with closing(SellerState(Path(config.data_directory))) as state:
        state.put_document(Segment(1, "hash", (), {}, SketchScope(0.25, (), ())), 1)
    (market.directory / "other").symlink_to(directory)
    monkeypatch.setattr(test_seller_connections, "SELLER_ID", "other")

    with pytest.raises(LatticeError, match="the token is for seller other"):
        await join_clinic(market)

    assert load_config(directory / "seller.toml").seller_id == SELLER_ID
