"""A change that was authorized before a revocation, and commits after it, has no effect."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest

from lattice_exchange.exchange.cluster_version import PROGRESS_KEY, MigrationProgress
from lattice_exchange.exchange.http import (
    access_routes,
    buyer_routes,
    operator_routes,
    payment_routes,
    signing_routes,
    upgrade_routes,
)
from lattice_exchange.exchange.http.seller_routes import review_audit
from lattice_exchange.exchange.parties.directory import LOG_PREFIX
from lattice_exchange.ledger.types import build_buyer_account_id
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_access import ApiKeyRequest
from lattice_exchange.protocol.api_operator import (
    AdmissionRequest,
    AuditReview,
    PartyUpdate,
    SchemaRequest,
    SettingsUpdate,
    TransferRequest,
    UpgradeRequest,
)
from lattice_exchange.protocol.api_quotes import (
    Quote,
    QuoteRequest,
    TaskRequest,
)
from lattice_exchange.protocol.api_signing import KeyActivation, RootStatement
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRevocation
from lattice_exchange.protocol.signatures import decode_document
from tests.audit.harness import generate_records
from tests.exchange.market.access_harness import (
    call_route,
    create_key,
    hold_first_call,
    hold_ledger_command,
)
from tests.exchange.market.harness import (
    BUYER_ID,
    DEPOSIT_CENTS,
    DIMENSION,
    run_with_market,
    wait_until,
)
from tests.exchange.node.test_audit_reviews import record_failure

TRANSFER = TransferRequest(party_id=BUYER_ID, amount_cents=1, idempotency_key="wire")


async def get_available_cents(market):
    return (await market.ledger.get_account(build_buyer_account_id(BUYER_ID))).available_cents


async def admit_buyer_again(market):
    data, api_key = AdmissionRequest(BUYER_ID, "buyer"), market.keys.operator_api_key
    admission = await call_route(market.nodes[1], api_key, operator_routes.admit_party, data=data)
    return admission.api_key


@pytest.mark.parametrize("revoked_name", ["lead", "other"])
@pytest.mark.parametrize("name", ["record_deposit", "record_withdrawal"])
@run_with_market(node_count=2)
async def test_transfer_commits_only_with_a_valid_key(market, name, revoked_name):
    held_node, node, primary_key = *market.nodes, market.keys.operator_api_key
    lead_key = await create_key(node, primary_key, "lead", "transfer manage_keys")
    await create_key(node, primary_key, "other", "transfer")
    api_key = await create_key(node, lead_key, "clerk", "transfer")

    with hold_ledger_command(held_node) as (arrived, released):
        endpoint = getattr(operator_routes, name)
        call = asyncio.create_task(call_route(held_node, api_key, endpoint, data=TRANSFER))
        await arrived.wait()
        await call_route(node, primary_key, access_routes.revoke_api_key, name=revoked_name)
        released.set()
        (result,) = await asyncio.gather(call, return_exceptions=True)

    assert str(result).startswith("unauthenticated") == (revoked_name == "lead")
    assert abs(await get_available_cents(market) - DEPOSIT_CENTS) == (revoked_name == "other")


@pytest.mark.parametrize("is_primary", [False, True])
@run_with_market(node_count=2)
async def test_payment_commits_only_with_a_valid_key(market, is_primary):
    held_node, node = market.nodes
    request = market.build_payment_request([await market.add_listed_seller()])
    primary_key = await admit_buyer_again(market)
    api_key = primary_key if is_primary else await create_key(node, primary_key, "clerk", "pay")

    with hold_ledger_command(held_node) as (arrived, released):
        endpoint = payment_routes.create_payment
        call = asyncio.create_task(call_route(held_node, api_key, endpoint, data=request))
        await arrived.wait()
        if is_primary:
            await admit_buyer_again(market)
        else:
            await call_route(node, primary_key, access_routes.revoke_api_key, name="clerk")
        released.set()
        with pytest.raises(LatticeError, match="unauthenticated"):
            await call

    assert await get_available_cents(market) == DEPOSIT_CENTS


@run_with_market(node_count=2)
async def test_directory_changes_only_with_a_valid_key(market):
    held_node, node, primary_key = *market.nodes, market.keys.operator_api_key
    await create_key(node, primary_key, "other", "administer")
    suspension = {"party_id": BUYER_ID, "data": PartyUpdate(status="suspended")}
    calls = [
        (operator_routes.admit_party, {"data": AdmissionRequest(BUYER_ID, "buyer")}),
        (operator_routes.update_party, suspension),
        (operator_routes.update_settings, {"data": SettingsUpdate(settlement_paused=True)}),
        (access_routes.create_api_key, {"data": ApiKeyRequest("child", ["administer"])}),
        (access_routes.revoke_api_key, {"name": "other"}),
    ]

    for index, (endpoint, arguments) in enumerate(calls):
        api_key = await create_key(node, primary_key, f"key-{index}", "administer manage_keys")
        with hold_first_call(held_node.directory._batcher, "submit_request") as (arrived, released):
            call = asyncio.create_task(call_route(held_node, api_key, endpoint, **arguments))
            await arrived.wait()
            await call_route(node, primary_key, access_routes.revoke_api_key, name=f"key-{index}")
            version = node.directory.version
            released.set()
            with pytest.raises(LatticeError, match="unauthenticated"):
                await call
        assert held_node.directory.version == version


@pytest.mark.parametrize("revoked_name", ["clerk", "other"])
@pytest.mark.parametrize("name", ["publish_schema", "review_audit"])
@run_with_market(node_count=2)
async def test_other_operator_write_commits_only_with_a_valid_key(market, name, revoked_name):
    held_node, node, primary_key = *market.nodes, market.keys.operator_api_key
    api_key = await create_key(node, primary_key, "clerk", "administer")
    await create_key(node, primary_key, "other", "administer")
    if name == "review_audit":
        audit_id = await record_failure(node.store, node.clock())
        endpoint, arguments = review_audit, {"audit_id": audit_id, "data": AuditReview("uphold")}
    else:
        reference = encode_dataset(*generate_records(300, dimension=DIMENSION))
        data = SchemaRequest(reference, ["0", "1"], schema_version=2)
        endpoint, arguments = operator_routes.publish_schema, {"data": data}

    def is_logged(puts=(), *_):
        return any(
            put.key.startswith("directory/action/") and name.encode() in put.value for put in puts
        )

    with hold_first_call(held_node.store, "write_documents", is_logged) as (arrived, released):
        call = asyncio.create_task(call_route(held_node, api_key, endpoint, **arguments))
        await arrived.wait()
        await call_route(node, primary_key, access_routes.revoke_api_key, name=revoked_name)
        released.set()
        (result,) = await asyncio.gather(call, return_exceptions=True)

    actions = [item.action for item in (await node.directory.list_actions(None, 100)).items]
    assert str(result).startswith("unauthenticated") == (revoked_name == "clerk")
    assert actions.count(name) == (revoked_name == "other")


@pytest.mark.parametrize("revoked_name", ["clerk", "other"])
@run_with_market(node_count=2)
async def test_upgrade_and_key_ring_change_only_with_a_valid_key(market, revoked_name):
    held_node, node, primary_key = *market.nodes, market.keys.operator_api_key
    await node.store.put_object(PROGRESS_KEY, MigrationProgress(completed_count=3))
    root_signer, ring_key = market.keys.root_signer, f"key-ring/{market.keys.root_signer.key_id}"
    certificate = root_signer.certify_key("node-0", held_node.signer.get_candidate_key())
    revocation = RootStatement(root_signer.sign_document(KeyRevocation("stolen")))
    accepted = RootStatement(root_signer.sign_document(AcceptedDocuments(["stolen"], b"")))
    await held_node.signer.synchronize_ring()
    calls = [
        (upgrade_routes.finalize_upgrade, UpgradeRequest(), PROGRESS_KEY),
        (signing_routes.activate_node_key, KeyActivation(certificate), ring_key),
        (signing_routes.revoke_node_key, revocation, ring_key),
        (signing_routes.publish_accepted_documents, accepted, f"blob/{ring_key}"),
    ]

    for index, (endpoint, data, document_key) in enumerate(calls):
        api_key = await create_key(node, primary_key, f"clerk-{index}", "administer")
        await create_key(node, primary_key, f"other-{index}", "administer")
        previous = await node.store.get_document(document_key)

        def is_held(puts=(), *_, document_key=document_key):
            return any(put.key == document_key for put in puts)

        with hold_first_call(held_node.store, "write_documents", is_held) as (arrived, released):
            call = asyncio.create_task(call_route(held_node, api_key, endpoint, data=data))
            await arrived.wait()
            name = f"{revoked_name}-{index}"
            await call_route(node, primary_key, access_routes.revoke_api_key, name=name)
            released.set()
            (result,) = await asyncio.gather(call, return_exceptions=True)

        is_refused = revoked_name == "clerk"
        assert str(result).startswith("unauthenticated") == is_refused
        assert isinstance(result, Exception) == is_refused
        assert (await node.store.get_document(document_key) == previous) == is_refused
    assert (held_node.signer.key_id == certificate.key_id) == (revoked_name == "other")


def build_task_request():
    rows, labels = generate_records(440, dimension=DIMENSION)
    return TaskRequest(
        encode_dataset(rows[:40], labels[:40]), encode_dataset(rows[40:], labels[40:])
    )


async def call_during_revocation(market, hold, endpoint, data, revoked_name="clerk"):
    """Return whether the first node refuses a call of the key `clerk` that `hold` has delayed."""
    held_node, node = market.nodes
    primary_key = await admit_buyer_again(market)
    api_key = await create_key(node, primary_key, "clerk", "quote")
    await create_key(node, primary_key, "other", "quote")
    with hold as (arrived, released):
        call = asyncio.create_task(call_route(held_node, api_key, endpoint, data=data))
        arrival = asyncio.create_task(arrived.wait())
        await asyncio.wait([arrival, call], return_when=asyncio.FIRST_COMPLETED)
        if call.done():
            pytest.fail(f"the call was not held, and returned {call.result()}")
        await call_route(node, primary_key, access_routes.revoke_api_key, name=revoked_name)
        released.set()
        with suppress_error(ErrorCode.UNAUTHENTICATED):
            await call
            return False
    return True


@pytest.mark.parametrize("revoked_name", ["clerk", "other"])
@run_with_market(node_count=2)
async def test_quote_is_stored_only_with_a_valid_key(market, revoked_name):
    owner = market.nodes[0]
    await market.add_listed_seller()
    task = await owner.tasks.create_task(BUYER_ID, build_task_request())
    await owner.market_caches.get_cache().refresh_snapshot()
    data = QuoteRequest(task.task_id, max_seller_count=1)

    hold, endpoint = hold_first_call(owner.tasks, "load_task"), buyer_routes.create_quote
    is_refused = await call_during_revocation(market, hold, endpoint, data, revoked_name)

    assert is_refused == (revoked_name == "clerk")
    assert bool((await owner.quotes.list_quotes(BUYER_ID, None, 1)).items) != is_refused


@run_with_market()
async def test_revocation_is_on_the_nodes_disk_when_it_returns(market):
    (node,), primary_key = market.nodes, market.keys.operator_api_key
    path = market.directory / "node-0" / "data" / "revoked-api-keys.json"
    await create_key(node, primary_key, "clerk", "read")
    suspension = {"party_id": BUYER_ID, "data": PartyUpdate(status="suspended")}
    contents = set()

    for endpoint, arguments in [
        (access_routes.revoke_api_key, {"name": "clerk"}),
        (operator_routes.admit_party, {"data": AdmissionRequest(BUYER_ID, "buyer")}),
        (operator_routes.update_party, suspension),
    ]:
        await call_route(node, primary_key, endpoint, **arguments)
        contents.add(path.read_bytes())

    assert len(contents) == 3


@run_with_market(node_count=2)
async def test_owner_resolves_an_undecided_tariff_before_a_forwarded_quote(market):
    owner, other = market.nodes
    await market.add_listed_seller()
    task = await owner.tasks.create_task(BUYER_ID, build_task_request())
    await owner.market_caches.get_cache().refresh_snapshot()
    await wait_until(lambda: other.presence.peer_announcements)
    log, tariff = owner.directory._log, owner.directory.settings.cents_per_point + 1_000

    async def read_undecided_tail():
        return await owner.store.scan_documents(LOG_PREFIX, after=log._last_key)

    with (
        patch.object(log, "apply_committed", read_undecided_tail),
        patch.object(log, "apply_all", AsyncMock()),  # The background work calls it.
        patch.object(other.valuations, "find_owner", AsyncMock(return_value=owner.peers.own_url)),
    ):
        await other.directory.update_settings(SettingsUpdate(cents_per_point=tariff))
        request = QuoteRequest(task.task_id, max_seller_count=1)
        signed = await other.valuations.create_quote(BUYER_ID, request)

    assert decode_document(signed, Quote).cents_per_point == tariff
