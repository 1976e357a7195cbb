"""Handlers for the operator. Each one that changes something adds to the action log."""

from functools import partial
from typing import Annotated

from litestar.params import Parameter
from msgspec.structs import replace
from prometheus_client import generate_latest

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.http.endpoints import (
    ApiCall,
    Cursor,
    PageSize,
    RequestId,
    SchemaVersionParameter,
    Upload,
    implement_route,
)
from lattice_exchange.exchange.http.health_metrics import collect_health_metrics
from lattice_exchange.exchange.market.schemas import describe_schema
from lattice_exchange.exchange.paging import slice_page
from lattice_exchange.exchange.parties.accounts import (
    build_account_id,
    describe_account,
    describe_line,
)
from lattice_exchange.exchange.parties.directory import build_action_put, hash_request
from lattice_exchange.exchange.parties.transfer_log import log_transfer
from lattice_exchange.exchange.settlement.confirmations import report_unknown_outcome
from lattice_exchange.ledger.types import Transfer
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Chunk, Identity, Page, SchemaInfo, StoredChunk
from lattice_exchange.protocol.api_operator import (
    Admission,
    AdmissionRequest,
    ClusterStatus,
    DirectoryVersion,
    MarketSettings,
    OperatorAction,
    Party,
    PartyUpdate,
    ReplicaStatus,
    SchemaRequest,
    SettingsUpdate,
    TransferRequest,
)
from lattice_exchange.protocol.api_payments import Account, StatementEntry
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.store.base import Put

Precondition = Annotated[
    int | None,
    Parameter(ge=0, description="Refuse if the target has changed since this directory version."),
]


@implement_route(api_routes.UPLOAD_SCHEMA_CHUNK)
async def upload_schema_chunk(
    call: ApiCall,
    data: Upload[Chunk],
    schema_version: SchemaVersionParameter = FIRST_SCHEMA_VERSION,
) -> StoredChunk:
    """Store a chunk of an encoder or probe file. It has no effect until a schema names it."""
    return StoredChunk(await call.services.schemas.store_chunk(data.content, schema_version))


@implement_route(api_routes.PUBLISH_SCHEMA)
async def publish_schema(call: ApiCall, data: Upload[SchemaRequest]) -> SchemaInfo:
    """Fit the public transform on a reference set, and publish it as a schema."""

    def build_puts(fitted: Schema) -> list[Put]:
        now, key_name = call.services.clock(), call.identity.key_name
        return [build_action_put(now, "publish_schema", fitted.hash, key_name)]

    schema = await call.caller.commit_write(
        partial(call.services.schemas.publish_schema, data, build_puts)
    )
    return describe_schema(schema)


@implement_route(api_routes.GET_DIRECTORY_VERSION)
async def get_directory_version(call: ApiCall) -> DirectoryVersion:
    """Return the version to send with a change, so that it cannot apply after a later one."""
    await call.services.directory.refresh_state()
    return DirectoryVersion(call.services.directory.version)


@implement_route(api_routes.ADMIT_PARTY)
async def admit_party(
    call: ApiCall,
    data: AdmissionRequest,
    directory_version: Precondition = None,
    request_id: RequestId = None,
) -> Admission:
    """Admit a buyer or seller, or replace its secrets. The secrets are shown only here."""
    request_hash = hash_request(request_id, data)
    admission = await call.services.directory.admit_party(
        data,
        directory_version,
        request_hash,
        lambda prefix: call.derive_secret(prefix, request_id, request_hash),
        key_name=call.identity.key_name,
        needs_approval=await _has_funds_above_threshold(call, data.party_id),
        precondition=call.caller.require_access,
    )
    if data.party_id in call.services.directory.readmitted_party_ids:
        await call.services.suspensions.apply_revocation(Identity(data.role, data.party_id))
        await call.services.revocation_copy.save_copy()
    return admission


@implement_route(api_routes.LIST_PARTIES)
async def list_parties(call: ApiCall, cursor: Cursor = None, limit: PageSize = 100) -> Page[Party]:
    """List the buyers and sellers in order of their IDs."""
    await call.services.directory.refresh_state()
    parties = call.services.directory.list_parties()
    return slice_page(parties, lambda party: party.party_id, cursor, limit)


@implement_route(api_routes.UPDATE_PARTY)
async def update_party(
    call: ApiCall,
    party_id: str,
    data: PartyUpdate,
    directory_version: Precondition = None,
    request_id: RequestId = None,
) -> Party:
    """Suspend, reactivate, revoke or pause a party, or set its quota, on every node at once."""
    if data.paused or data.quota is not None:
        await call.services.directory.refresh_state()
        role = call.services.directory.require_party(party_id).role
        if data.paused if role == "buyer" else data.quota is not None:
            message = f"{party_id=} is a {role}; paused applies to sellers, and quota to buyers"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    party = await call.services.directory.update_party(
        party_id,
        data,
        directory_version,
        hash_request(request_id, party_id, data),
        key_name=call.identity.key_name,
        precondition=call.caller.require_access,
    )
    await call.services.suspensions.apply_party_status(party_id)
    if data.status not in (None, "active"):
        await call.services.revocation_copy.save_copy()
    return party


@implement_route(api_routes.GET_PARTY_ACCOUNT)
async def get_party_account(call: ApiCall, party_id: str) -> Account:
    """Return a party's balances."""
    await call.services.directory.refresh_state()
    party = call.services.directory.require_party(party_id)
    return describe_account(party, await call.services.ledger.get_account(build_account_id(party)))


@implement_route(api_routes.LIST_PARTY_STATEMENT)
async def list_party_statement(
    call: ApiCall, party_id: str, cursor: Cursor = None, limit: PageSize = 100
) -> Page[StatementEntry]:
    """List the changes to a party's balances, newest first, whatever its status."""
    await call.services.directory.refresh_state()
    account_id = build_account_id(call.services.directory.require_party(party_id))
    page = await call.services.ledger.get_statement(account_id, cursor=cursor, limit=limit)
    return Page(list(map(describe_line, page.items)), page.next_cursor)


@implement_route(api_routes.RECORD_DEPOSIT)
async def record_deposit(call: ApiCall, data: TransferRequest) -> Account:
    """Credit a party once for each idempotency key, and return the balances after the credit.

    Above `approval_threshold_cents`, it is stored for a second key and gets `approval_required`.
    """
    await call.services.directory.refresh_state()
    party = call.services.directory.require_party(data.party_id)
    transfer = await call.services.withdrawals.record_transfer(call.caller, "record_deposit", data)
    return await _confirm_transfer(call, party, transfer)


@implement_route(api_routes.RECORD_WITHDRAWAL)
async def record_withdrawal(call: ApiCall, data: TransferRequest) -> Account:
    """Debit a party once for each idempotency key, and return the balances after the debit.

    Above `approval_threshold_cents`, it is stored for a second key and gets `approval_required`.
    """
    await call.services.directory.refresh_state()
    party = call.services.directory.require_party(data.party_id)
    transfer = await call.services.withdrawals.record_transfer(
        call.caller, "record_withdrawal", data
    )
    return await _confirm_transfer(call, party, transfer)


@implement_route(api_routes.GET_SETTINGS)
async def get_settings(call: ApiCall) -> MarketSettings:
    """Return the tariff, the default quota and the state of settlement."""
    await call.services.directory.refresh_state()
    head = await call.services.ledger.get_head()
    return replace(call.services.directory.settings, settlement_paused=head.is_paused)


@implement_route(api_routes.UPDATE_SETTINGS)
async def update_settings(
    call: ApiCall,
    data: SettingsUpdate,
    directory_version: Precondition = None,
    request_id: RequestId = None,
) -> MarketSettings:
    """Change the tariff or the default quota, or pause settlement. Issued quotes stay valid."""
    settings = await call.services.directory.update_settings(
        data,
        directory_version,
        hash_request(request_id, data),
        key_name=call.identity.key_name,
        precondition=call.caller.require_access,
    )
    # This also makes the ledger refuse a transfer that was checked against another threshold.
    if data.settlement_paused is not None or data.approval_threshold_cents is not None:
        await call.services.suspensions.apply_settlement_pause()
    if data.settlement_paused is not None:
        return settings
    return replace(settings, settlement_paused=(await call.services.ledger.get_head()).is_paused)


@implement_route(api_routes.LIST_ACTIONS)
async def list_actions(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[OperatorAction]:
    """List the operator's actions, newest first."""
    return await call.services.directory.list_actions(cursor, limit)


@implement_route(api_routes.GET_CLUSTER_STATUS)
async def get_cluster_status(call: ApiCall) -> ClusterStatus:
    """Return the nodes, the replicas, and each seller's enrollment and pilot progress."""
    await call.services.directory.refresh_state()
    sellers = [party for party in call.services.directory.list_parties() if party.role == "seller"]
    store_status = await call.services.store.get_status()
    nodes, offline_nodes = await call.services.nodes.list_nodes()
    return ClusterStatus(
        nodes=nodes,
        offline_nodes=offline_nodes,
        archive_lag_seconds=call.services.archive.measure_lag(),
        archive_warning=call.services.archive.find_warning(),
        replicas=[ReplicaStatus(item.address, item.role) for item in store_status.replicas],
        sellers=await call.services.seller_statuses.list_seller_statuses(
            [party.party_id for party in sellers]
        ),
    )


@implement_route(api_routes.GET_METRICS, media_type="text/plain")
async def get_metrics(call: ApiCall) -> bytes:
    """Return this node's metrics in the Prometheus text format."""
    health_registry = await collect_health_metrics(call.services)
    return generate_latest(call.services.metrics.registry) + generate_latest(health_registry)


async def _confirm_transfer(call: ApiCall, party: Party, transfer: Transfer) -> Account:
    with report_unknown_outcome():
        ((entry, _),) = await call.services.ledger.get_entries([transfer.receipt.journal_sequence])
        await call.services.confirmations.confirm_transfer(entry.sequence)
    await log_transfer(call.services.directory, entry)
    return describe_account(party, transfer.account)


async def _has_funds_above_threshold(call: ApiCall, party_id: str) -> bool:
    """Whoever replaces a buyer's key can spend its funds, which is as good as withdrawing them."""
    directory = call.services.directory
    await directory.refresh_state()
    party, threshold_cents = (
        directory.get_party(party_id),
        directory.settings.approval_threshold_cents,
    )
    if party is None or party.role != "buyer" or threshold_cents is None:
        return False
    account = await call.services.ledger.get_account(build_account_id(party))
    return account.available_cents + account.held_cents > threshold_cents


ENDPOINTS = [
    upload_schema_chunk,
    publish_schema,
    get_directory_version,
    admit_party,
    list_parties,
    update_party,
    get_party_account,
    list_party_statement,
    record_deposit,
    record_withdrawal,
    get_settings,
    update_settings,
    list_actions,
    get_cluster_status,
    get_metrics,
]
