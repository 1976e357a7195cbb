"""Sign-ins, keys, approvals and monthly limits expire, through a node's whole HTTP application."""

import time
from types import SimpleNamespace

import msgspec
import pytest

from lattice_exchange.exchange.console.sessions import SESSION_LIFETIME_SECONDS
from lattice_exchange.exchange.parties.approvals import APPROVAL_LIFETIME_SECONDS
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.store import sqlite
from tests.exchange.market.access_harness import connect_over_http, sign_in_over_http
from tests.exchange.market.harness import BUYER_ID, DEPOSIT_CENTS, LINE_CENTS, run_with_market

MARGIN_SECONDS = 3_000
MONTH_SECONDS = 32 * 86_400


@pytest.fixture
def clock(monkeypatch):
    """The market's time is ahead by `clock.offset_seconds`."""
    clock = SimpleNamespace(offset_seconds=0)
    monkeypatch.setattr(sqlite, "_read_host_time", lambda: time.time() + clock.offset_seconds)
    return clock


async def call_api(http, api_key, route, body=None, **path_parameters):
    response = await http.request(
        route.method,
        route.format_path(**path_parameters),
        json=body and msgspec.json.decode(msgspec.json.encode(body)),
        headers={"Authorization": f"Bearer {api_key}"},
    )
    return response.json()


async def create_key(http, api_key, name, scopes, **bounds):
    body = {"name": name, "scopes": scopes.split(), **bounds}
    return (await call_api(http, api_key, api_routes.CREATE_API_KEY, body))["api_key"]


@run_with_market()
async def test_sign_in_expires(market, clock):
    async with connect_over_http(market.nodes[0]) as http:
        await sign_in_over_http(http, market.keys.operator_api_key)

        clock.offset_seconds = SESSION_LIFETIME_SECONDS - MARGIN_SECONDS
        assert (await http.get("/console/keys")).status_code == 200

        clock.offset_seconds = SESSION_LIFETIME_SECONDS + 1
        assert (await http.get("/console/keys")).headers["location"] == "/console/sign-in"


@run_with_market()
async def test_key_expires_with_its_sign_in_and_its_descendants(market, clock):
    primary_key, expires_at = market.keys.operator_api_key, time.time() + MARGIN_SECONDS
    async with connect_over_http(market.nodes[0]) as http:
        lead_key = await create_key(
            http, primary_key, "lead", "read manage_keys", expires_at=expires_at
        )
        clerk_key = await create_key(http, lead_key, "clerk", "read")
        await sign_in_over_http(http, clerk_key)
        assert (await http.get("/console/keys")).status_code == 200

        clock.offset_seconds = MARGIN_SECONDS + 1

        assert (await http.get("/console/keys")).headers["location"] == "/console/sign-in"
        for api_key in (lead_key, clerk_key):
            refusal = await call_api(http, api_key, api_routes.GET_IDENTITY)
            assert refusal["code"] == "unauthenticated"
        keys = await call_api(http, primary_key, api_routes.LIST_API_KEYS)
        assert [key["status"] for key in keys["items"]] == ["expired", "expired"]


@run_with_market()
async def test_approval_request_expires(market, clock):
    primary_key = market.keys.operator_api_key
    transfer = {"party_id": BUYER_ID, "amount_cents": 1, "idempotency_key": "wire"}
    async with connect_over_http(market.nodes[0]) as http:
        alice_key = await create_key(http, primary_key, "alice", "transfer")
        bob_key = await create_key(http, primary_key, "bob", "approve")
        settings = {"approval_threshold_cents": 0}
        await call_api(http, primary_key, api_routes.UPDATE_SETTINGS, settings)
        await call_api(http, alice_key, api_routes.RECORD_WITHDRAWAL, transfer)
        (approval,) = (await call_api(http, bob_key, api_routes.LIST_APPROVALS))["items"]

        clock.offset_seconds = APPROVAL_LIFETIME_SECONDS + 1

        route, approval_id = api_routes.APPROVE_REQUEST, approval["approval_id"]
        refusal = await call_api(http, bob_key, route, approval_id=approval_id)
        assert refusal["message"] == f"{approval_id} is expired"
        account = await call_api(http, primary_key, api_routes.GET_PARTY_ACCOUNT, party_id=BUYER_ID)
        assert account["available_cents"] == DEPOSIT_CENTS


@run_with_market()
async def test_monthly_limit_starts_again_in_a_new_month(market, clock):
    (node,) = market.nodes
    sellers = [await market.add_listed_seller() for _ in range(2)]
    primary_key = (await node.directory.admit_party(AdmissionRequest(BUYER_ID, "buyer"))).api_key

    async def pay_seller(seller):
        request = market.build_payment_request([seller], expires_at=node.clock() + 3_600)
        return await call_api(http, api_key, api_routes.CREATE_PAYMENT, request)

    async with connect_over_http(node) as http:
        api_key = await create_key(
            http, primary_key, "clerk", "pay", monthly_limit_cents=LINE_CENTS
        )
        assert (await pay_seller(sellers[0]))["amount_cents"] == LINE_CENTS
        assert (await pay_seller(sellers[1]))["code"] == "spending_limit_exceeded"

        clock.offset_seconds = MONTH_SECONDS

        assert (await pay_seller(sellers[1]))["amount_cents"] == LINE_CENTS
