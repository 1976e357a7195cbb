"""A quote makes one read and one write, and a node's stale cache never reaches its answer."""

import asyncio
from contextlib import contextmanager
from unittest.mock import AsyncMock, patch

import pytest

from lattice_exchange.exchange.http import access_routes
from lattice_exchange.exchange.parties.accounts import build_account_id
from lattice_exchange.ledger.types import BuyerCredit
from lattice_exchange.protocol.api_operator import PartyUpdate, SettingsUpdate
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.store.base import StoreError
from tests.exchange.market.access_harness import (
    call_route,
    connect_over_http,
    create_key,
    hold_first_call,
)
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until
from tests.exchange.market.test_revoked_callers import admit_buyer_again, build_task_request


async def prepare_quote(market, seller_count=1):
    """Return a request that the first node has valued once, and so can predict the inputs of."""
    owner = market.nodes[0]
    seller_ids = [(await market.add_listed_seller()).seller_id for _ in range(seller_count)]
    task = await owner.tasks.create_task(BUYER_ID, build_task_request())
    await owner.market_caches.get_cache().refresh_snapshot()
    request = QuoteRequest(task.task_id, seller_ids)
    await owner.valuations.create_quote(BUYER_ID, request)
    return request


@contextmanager
def keep_directory_stale(node):
    """Only a request's own read then updates the directory."""
    with patch.object(node.directory._log, "apply_all", AsyncMock()):
        yield


def record_finished_jobs(node):
    """Return the list to which the arguments of each valuation job are appended."""
    jobs, run_job = [], node.workers.run_for_buyer

    async def run_and_record(*arguments, **options):
        result = await run_job(*arguments, **options)
        jobs.append(arguments)
        return result

    node.workers.run_for_buyer = run_and_record
    return jobs


async def post_request(node, api_key, path, body):
    async with connect_over_http(node) as http:
        return await http.post(path, json=body, headers={"Authorization": f"Bearer {api_key}"})


@run_with_market()
async def test_valuation_ends_before_the_read_and_nothing_is_stored_until_then(market):
    (node,), request = market.nodes, await prepare_quote(market)
    jobs = record_finished_jobs(node)

    with hold_first_call(node.ledger, "get_credit") as (_, released):
        call = asyncio.create_task(node.valuations.create_quote(BUYER_ID, request))
        await wait_until(lambda: jobs)
        assert len((await node.quotes.list_quotes(BUYER_ID, None, 9)).items) == 1
        released.set()
        await call

    assert len((await node.quotes.list_quotes(BUYER_ID, None, 9)).items) == 2


@pytest.mark.parametrize("change", ["tariff", "seller", "credit"])
@run_with_market(node_count=2)
async def test_valuation_of_outdated_inputs_is_repeated(market, change):
    (owner, other), request = market.nodes, await prepare_quote(market, seller_count=2)
    paused_id, credits = request.seller_ids[0], {}
    tariff = owner.directory.settings.cents_per_point + 1_000 * (change == "tariff")
    jobs = record_finished_jobs(owner)
    with keep_directory_stale(owner):
        if change == "tariff":
            await other.directory.update_settings(SettingsUpdate(cents_per_point=tariff))
        elif change == "seller":
            await other.directory.update_party(paused_id, PartyUpdate(paused=True))
        else:
            credits = {paused_id: 7}
        get_credit = AsyncMock(return_value=BuyerCredit(cents_by_seller=credits))
        with (
            patch.object(owner.ledger, "get_credit", get_credit),
            hold_first_call(owner.ledger, "get_credit") as (_, released),
        ):
            call = asyncio.create_task(owner.valuations.create_quote(BUYER_ID, request))
            await wait_until(lambda: jobs)
            released.set()
            quote = decode_document(await call, Quote)

    *_, valued_request, valued_tariff, valued_credits, _ = jobs[-1]
    assert len(jobs) == 2
    assert quote.cents_per_point == valued_tariff.cents_per_point == tariff
    assert (paused_id in valued_request.seller_ids) == (change != "seller")
    assert valued_credits == credits


@pytest.mark.parametrize("node_index", [0, 1])
@run_with_market(node_count=3)
async def test_revocation_stops_each_later_valuation_at_a_node_that_has_not_heard_of_it(
    market, node_index
):
    request, primary_key = await prepare_quote(market), await admit_buyer_again(market)
    node, revoking_node = market.nodes[node_index], market.nodes[2]
    body = {"task_id": request.task_id, "seller_ids": request.seller_ids}
    requests = [
        *((f"/v1/{path}", body) for path in ("quotes", "rankings", "price-curves")),
        ("/v1/quotes", body | {"estimate": "simulated"}),
        ("/v1/quotes", body | {"task_id": "task_absent"}),
        ("/v1/quotes", {"task_id": request.task_id}),
        ("/v1/quotes", {"misspelled": 1}),
    ]
    await wait_until(lambda: len(node.presence.peer_announcements) == 2)
    for index, arguments in enumerate(requests):
        api_key = await create_key(revoking_node, primary_key, f"key-{index}", "quote")
        await node.directory.authenticate_key(api_key)
        with keep_directory_stale(node):
            revoke = access_routes.revoke_api_key
            await call_route(revoking_node, primary_key, revoke, name=f"key-{index}")
            assert node.directory.find_key_owner(api_key) is not None
            response = await post_request(node, api_key, *arguments)
        assert response.json()["code"] == "unauthenticated", arguments

    assert len((await node.quotes.list_quotes(BUYER_ID, None, 9)).items) == 1


@run_with_market(node_count=2)
async def test_node_without_a_majority_does_not_return_the_owners_quote(market):
    request, api_key = await prepare_quote(market), await admit_buyer_again(market)
    node, body = market.nodes[1], {"task_id": request.task_id, "seller_ids": request.seller_ids}
    await wait_until(lambda: node.presence.peer_announcements)
    assert (await post_request(node, api_key, "/v1/quotes", body)).status_code == 200

    outage = AsyncMock(side_effect=StoreError(ErrorCode.UNAVAILABLE, "no majority"))
    with patch.object(node.store, "find_last_key", outage):
        response = await post_request(node, api_key, "/v1/quotes", body)

    assert response.json()["message"] == "no majority"


@run_with_market()
async def test_reconciliation_reads_only_changed_accounts_and_outlasts_a_delayed_command(market):
    (node,) = market.nodes
    account_id = build_account_id(node.directory.require_party(BUYER_ID))
    for status in ("suspended", "active"):  # The node of each request has failed before the ledger.
        await node.directory.update_party(BUYER_ID, PartyUpdate(status=status))
    for _ in range(2):
        await node.suspensions.reconcile_suspensions()

    await node.ledger.set_account_suspended(account_id, True, version=node.directory.version - 1)
    with patch.object(node.ledger, "get_account", AsyncMock()) as get_account:
        await node.suspensions.reconcile_suspensions()

    get_account.assert_not_called()
    assert not (await node.ledger.get_account(account_id)).is_suspended
