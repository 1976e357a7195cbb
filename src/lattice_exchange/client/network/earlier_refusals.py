"""Checks a refusal of a release before 0.5.0, which repeats no attempt ID, against its ledger."""

from collections.abc import Awaitable, Callable

import msgspec

from lattice_exchange.client.network.messages import Failure, Request, Response, encode_request
from lattice_exchange.ledger.types import derive_payment_id
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_operator import TransferRequest
from lattice_exchange.protocol.api_payments import PaymentRequest, StatementEntry
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

Fetch = Callable[[Request], Awaitable[Response | Failure]]

_TRANSFER_SIGNS = {api_routes.RECORD_DEPOSIT.path: 1, api_routes.RECORD_WITHDRAWAL.path: -1}
_IDENTITY_REQUEST = Request(api_routes.GET_IDENTITY, api_routes.GET_IDENTITY.path)
# A statement is newest first, so its first page has a transfer that this call has made.
_STATEMENT_QUERY = {"limit": 500}


class _QuoteReference(msgspec.Struct):
    quote_id: str


async def confirm_refusal(fetch: Fetch, request: Request, refusal: Failure) -> bool:
    """Return False if the ledger has the effect of `request`, or if reads may be replaced too."""
    identity = await fetch(_IDENTITY_REQUEST)
    if isinstance(identity, Failure):  # Every valid API key may read its identity.
        return identity.code is refusal.code is ErrorCode.UNAUTHENTICATED
    try:
        if request.route is api_routes.CREATE_PAYMENT:
            return await _confirm_absent_payment(fetch, request.content or b"")
        if sign := _TRANSFER_SIGNS.get(request.route.path):
            return await _confirm_absent_transfer(fetch, request.content or b"", sign)
    except (msgspec.DecodeError, LatticeError):
        pass  # The exchange cannot have decoded the request either.
    return True


async def _confirm_absent_payment(fetch: Fetch, content: bytes) -> bool:
    payload = msgspec.json.decode(content, type=PaymentRequest).quote.payload
    payment_id = derive_payment_id(msgspec.json.decode(payload, type=_QuoteReference).quote_id)
    request = encode_request(api_routes.GET_PAYMENT, None, {}, {"payment_id": payment_id})
    return _is_final_refusal(await fetch(request))


async def _confirm_absent_transfer(fetch: Fetch, content: bytes, sign: int) -> bool:
    transfer = msgspec.json.decode(content, type=TransferRequest)
    parameters = {"party_id": transfer.party_id}
    result = await fetch(
        encode_request(api_routes.LIST_PARTY_STATEMENT, None, _STATEMENT_QUERY, parameters)
    )
    if isinstance(result, Failure):
        return _is_final_refusal(result)
    try:
        entries = msgspec.json.decode(result.content, type=Page[StatementEntry]).items
    except msgspec.DecodeError:
        return False
    expected = transfer.idempotency_key, sign * transfer.amount_cents
    return all((entry.reference, entry.amount_cents) != expected for entry in entries)


def _is_final_refusal(result: Response | Failure) -> bool:
    """Return whether the target of a read does not exist, or the API key may not read it."""
    return (
        isinstance(result, Failure)
        and not result.is_foreign
        and result.code in (ErrorCode.NOT_FOUND, ErrorCode.FORBIDDEN)
    )
