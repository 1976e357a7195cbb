"""Servers with a known bug, which show that the checker can fail.

Run one as `python -m testing.faults.planted_bugs BUG... CONFIG`. Each bug patches the product
from the outside, and a patch fails if its target no longer exists.
"""

import asyncio
import runpy
import sys
from unittest.mock import AsyncMock, patch

from msgspec.structs import replace
from pymongo.read_concern import ReadConcern
from pymongo.write_concern import WriteConcern

from lattice_exchange.exchange.http import payment_routes as endpoints
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.quotes.quote_service import QuoteService
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.delivery_reader import DeliveryReader
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.ledger import account_rules, payment_rules
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.models import export
from lattice_exchange.simulation.cluster.processes import ROLE_MODULES
from lattice_exchange.store.mongodb_store import quorum as mongodb_quorum
from lattice_exchange.store.mongodb_store import store as mongodb
from lattice_exchange.store.mongodb_store import transactions as mongodb_transactions
from lattice_exchange.store.replication.supervisor import Supervisor

STALE_READ_SECONDS = 0.5
BUILD_DELAY_SECONDS = 2.0


def acknowledge_from_one_replica() -> None:
    """The store answers as soon as the primary alone has a write."""
    for module in (mongodb, mongodb_transactions):
        patch.object(module, "MAJORITY", WriteConcern(w=1, j=True)).start()
    patch.object(mongodb, "ReadConcern", lambda _: ReadConcern("local")).start()
    patch.object(mongodb_quorum, "QuorumMongoStore", mongodb.MongoStore).start()


def omit_idempotency_check() -> None:
    """The ledger ignores the stored outcome and owner of a key."""
    for module in (account_rules, payment_rules):
        patch.object(module, "find_outcome", lambda *_: None).start()
    patch.object(account_rules.TransferFunds, "_claim_key", lambda *_: None).start()


def skip_commitment_check() -> None:
    """The ledger holds and settles payments whose commitments were replaced."""
    require_payable_lines = payment_rules._require_payable_lines

    def require_payable_sellers(state, lines) -> None:
        current_lines = [
            replace(line, commitment_id=state.get_listing(line.seller_id).commitment_id)
            for line in lines
        ]
        require_payable_lines(state, current_lines)

    patch.object(payment_rules, "_require_payable_lines", require_payable_sellers).start()


def skip_credit_check() -> None:
    """The ledger holds payments whose credits have changed."""
    patch.object(payment_rules, "require_quoted_credits", lambda *_: None).start()


def ignore_credit_in_prices() -> None:
    """A quote states the buyer's credit, and still charges the list price."""
    build_quote = QuoteService._build_quote

    def build_list_quote(*arguments):
        quote = build_quote(*arguments)
        lines = [replace(line, amount_cents=line.list_cents) for line in quote.lines]
        return replace(quote, lines=lines, price_cents=quote.list_price_cents)

    patch.object(QuoteService, "_build_quote", build_list_quote).start()


def serve_stale_reads() -> None:
    """A node answers with a balance that it read up to `STALE_READ_SECONDS` earlier."""
    get_account, cache = LedgerReader.get_account, {}

    async def get_cached_account(reader: LedgerReader, account_id: str):
        if account_id not in cache:
            account = cache[account_id] = await get_account(reader, account_id)
            asyncio.get_running_loop().call_later(STALE_READ_SECONDS, cache.pop, account_id, None)
            return account
        return cache[account_id]

    patch.object(LedgerReader, "get_account", get_cached_account).start()


def skip_possession_audit() -> None:
    """A payment settles without an audit."""
    patch.object(PaymentService, "_audit_possession", AsyncMock(return_value=None)).start()


def cache_api_keys() -> None:
    """A node accepts every API key that it has accepted once."""
    authenticate, identities = Directory.authenticate_key, {}

    async def authenticate_once(directory: Directory, api_key: str):
        if api_key not in identities:
            identities[api_key] = await authenticate(directory, api_key)
        return identities[api_key]

    patch.object(Directory, "authenticate_key", authenticate_once).start()


def keep_suspension_from_ledger() -> None:
    """A suspension reaches only the directory."""

    async def get_unchanged_account(ledger: Ledger, account_id: str, *_, **__):
        return await ledger.get_account(account_id)

    patch.object(Ledger, "set_account_suspended", get_unchanged_account).start()


def ignore_settlement_pause() -> None:
    """The ledger holds and settles payments during a pause."""
    patch.object(payment_rules, "_require_unpaused", lambda _: None).start()


def release_before_delivery() -> None:
    """Half of the payments unlock their credits `BUILD_DELAY_SECONDS` before their model."""
    deliver_payment = DeliveryService._deliver_payment

    async def release_then_deliver(service: DeliveryService, payment) -> bool:
        if payment.payment_id[-1] < "8":
            await service.ledger.release_credits(payment.payment_id)
            await asyncio.sleep(BUILD_DELAY_SECONDS)
        return await deliver_payment(service, payment)

    patch.object(DeliveryService, "_deliver_payment", release_then_deliver).start()


def export_wrong_model() -> None:
    """The model file is not the model that was scored."""
    get_model_file = DeliveryReader.export_model

    async def get_negated_model_file(*arguments) -> bytes:
        model = export.decode_model(await get_model_file(*arguments))
        weights, _ = model.layers[0]
        weights *= -1
        return export.encode_model(model)

    patch.object(DeliveryReader, "export_model", get_negated_model_file).start()


def skip_ownership_check() -> None:
    """A buyer can read any payment."""

    async def get_any_payment(call, payment_id: str):
        return await call.services.ledger.get_payment(payment_id)

    patch.object(endpoints, "_get_visible_payment", get_any_payment).start()


def rejoin_unsafely() -> None:
    """A replica that has data starts as a voter at once, as MongoDB does without a supervisor."""

    async def start_as_voter(supervisor: Supervisor) -> None:
        if not supervisor._directory.is_empty():
            await supervisor._start_server(is_voter=True, required_position=None)

    patch.object(Supervisor, "_rejoin_if_primary_exists", start_as_voter).start()
    patch.object(Supervisor, "_coordinate_recovery", lambda _: asyncio.Event().wait()).start()


# The role whose processes get each bug.
BUGS = {
    "single_replica_acknowledgement": ("exchange", acknowledge_from_one_replica),
    "missing_idempotency_check": ("exchange", omit_idempotency_check),
    "skipped_commitment_check": ("exchange", skip_commitment_check),
    "skipped_credit_check": ("exchange", skip_credit_check),
    "ignored_credit": ("exchange", ignore_credit_in_prices),
    "stale_read": ("exchange", serve_stale_reads),
    "skipped_audit": ("exchange", skip_possession_audit),
    "cached_api_key": ("exchange", cache_api_keys),
    "suspension_not_in_ledger": ("exchange", keep_suspension_from_ledger),
    "ignored_pause": ("exchange", ignore_settlement_pause),
    "release_before_delivery": ("exchange", release_before_delivery),
    "wrong_model": ("exchange", export_wrong_model),
    "missing_ownership_check": ("exchange", skip_ownership_check),
    "unsafe_rejoin": ("replica", rejoin_unsafely),
}

if __name__ == "__main__":
    while len(sys.argv) > 2:
        role, plant_bug = BUGS[sys.argv.pop(1)]
        plant_bug()
    runpy.run_module(ROLE_MODULES[role], run_name="__main__")
