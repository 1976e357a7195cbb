"""Handlers of several roles: probes, keys, the schema, the catalogue, accounts and events."""

from decimal import ROUND_DOWN, Context
from typing import Annotated

from litestar.params import Parameter

from lattice_exchange import __version__
from lattice_exchange.exchange.http.endpoints import (
    ApiCall,
    Cursor,
    PageSize,
    SchemaVersionParameter,
    implement_route,
)
from lattice_exchange.exchange.http.readiness import require_readiness
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.exchange.market.schemas import describe_schema
from lattice_exchange.exchange.paging import slice_page
from lattice_exchange.exchange.parties.accounts import (
    build_account_id,
    describe_account,
    describe_line,
)
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import (
    CatalogueEntry,
    Health,
    Identity,
    Page,
    SchemaInfo,
    SigningKeyInfo,
)
from lattice_exchange.protocol.api_events import EventPage
from lattice_exchange.protocol.api_payments import Account, StatementEntry
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.protocol.signatures import compute_key_id


@implement_route(api_routes.GET_HEALTH)
async def get_health(call: ApiCall) -> Health:
    """Answer as long as the process is running."""
    return Health(call.services.config.node_id, __version__)


@implement_route(api_routes.GET_READINESS)
async def get_readiness(call: ApiCall) -> Health:
    """Answer if the node has the store, workers, disk space and the market's cache, else 503."""
    await require_readiness(call.services)
    return Health(call.services.config.node_id, __version__)


@implement_route(api_routes.GET_SIGNING_KEY)
async def get_signing_key(call: ApiCall) -> SigningKeyInfo:
    """Return the root key, which verifies quotes and receipts through their `certificate`."""
    public_key = call.services.signer.public_key
    return SigningKeyInfo(compute_key_id(public_key), public_key)


@implement_route(api_routes.GET_IDENTITY)
async def get_identity(call: ApiCall) -> Identity:
    """Return the owner of the API key."""
    return call.identity


@implement_route(api_routes.GET_SCHEMA)
async def get_schema(
    call: ApiCall, schema_version: SchemaVersionParameter = FIRST_SCHEMA_VERSION
) -> SchemaInfo:
    """Return a schema's encoder, classes and input width."""
    return describe_schema(await call.services.schemas.require_schema(schema_version))


@implement_route(api_routes.GET_SCHEMA_FILE, media_type="application/octet-stream")
async def get_schema_file(
    call: ApiCall, sha256: str, chunk_index: Annotated[int, Parameter(ge=0)] = 0
) -> bytes:
    """Download one chunk of the schema's `encoder_file` or `probe_file`."""
    return await call.services.schemas.read_chunk(sha256, chunk_index)


@implement_route(api_routes.LIST_SELLERS)
async def list_sellers(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[CatalogueEntry]:
    """List the sellers that have a current commitment, in order of their IDs."""
    listings = (await call.services.ledger.get_catalogue()).listings
    await call.services.evidence.refresh_index()
    page = slice_page(sorted(listings), str, cursor, limit)
    await call.services.selector.prepare_reasons(page.items)
    await call.services.evidence.load_audited_row_counts(
        listings[key].commitment_id for key in page.items
    )
    buyer_id = call.identity.party_id if call.identity.role == "buyer" else None
    entries = [_describe_listing(call.services, listings[key], buyer_id) for key in page.items]
    return Page(entries, page.next_cursor)


@implement_route(api_routes.GET_ACCOUNT)
async def get_account(call: ApiCall) -> Account:
    """Return the caller's balances."""
    party = call.services.directory.require_party(call.identity.party_id)
    return describe_account(party, await call.services.ledger.get_account(build_account_id(party)))


@implement_route(api_routes.LIST_STATEMENT)
async def list_statement(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[StatementEntry]:
    """List the changes to the caller's balances, newest first."""
    account_id = build_account_id(call.services.directory.require_party(call.identity.party_id))
    page = await call.services.ledger.get_statement(account_id, cursor=cursor, limit=limit)
    return Page(list(map(describe_line, page.items)), page.next_cursor)


@implement_route(api_routes.LIST_EVENTS)
async def list_events(call: ApiCall, cursor: Cursor = None, limit: PageSize = 100) -> EventPage:
    """List the caller's events that follow `cursor`, oldest first. `latest` skips the past."""
    return await call.services.event_feed.list_events(call.identity, cursor, limit)


def _describe_listing(
    services: ApiServices, listing: Listing, buyer_id: str | None
) -> CatalogueEntry:
    cache = services.market_caches.get_commitment_cache(listing.commitment_id)
    snapshot = cache.snapshot
    profile = snapshot.profiles.get(listing.seller_id) if snapshot else None
    party = services.directory.get_party(listing.seller_id)
    class_indices = profile.class_indices if profile else ()
    commitment = services.evidence.find_commitment(listing.commitment_id)
    row_count = commitment.audited_row_count if commitment else 0
    return CatalogueEntry(
        seller_id=listing.seller_id,
        display_name=party.display_name if party else listing.seller_id,
        commitment_id=listing.commitment_id,
        row_count=int(Context(prec=2, rounding=ROUND_DOWN).create_decimal(row_count)),
        class_names=[
            services.schemas.get_schema(cache.schema_version).class_names[index]
            for index in class_indices
        ],
        pilot_count=len(services.evidence.get_solo_pilot_ids(listing.commitment_id)),
        unavailable_reason=services.selector.get_unavailable_reason(listing, snapshot, buyer_id),
        schema_version=cache.schema_version,
    )


ENDPOINTS = [
    get_health,
    get_readiness,
    get_signing_key,
    get_identity,
    get_schema,
    get_schema_file,
    list_sellers,
    get_account,
    list_statement,
    list_events,
]
