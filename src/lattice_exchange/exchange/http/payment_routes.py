"""HTTP handlers for payments and deliveries."""

from lattice_exchange.exchange.http.endpoints import (
    ApiCall,
    Cursor,
    PageSize,
    WaitSeconds,
    implement_route,
)
from lattice_exchange.exchange.http.requests import TypedRequest, decode_json_body, get_api_key
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.exchange.paging import slice_page
from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.settlement.confirmations import report_unknown_outcome
from lattice_exchange.ledger import types as ledger_types
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_payments import (
    Credit,
    Delivery,
    Payment,
    PaymentLine,
    PaymentRequest,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.text.explanations import describe_void


@implement_route(api_routes.CREATE_PAYMENT)
async def create_payment(
    call: ApiCall, data: PaymentRequest, wait_seconds: WaitSeconds = 0
) -> Payment:
    """Move a quote's price into escrow, audit its sellers, and then settle or void the payment.

    A quote has at most one payment. After `outcome_unknown` or a timeout, repeat the request with
    the same `idempotency_key`.
    """
    quote = await call.services.payments.identify_quote(data.quote)
    await call.services.confirmations.admit_payment(ledger_types.derive_payment_id(quote.quote_id))
    payment = await call.services.payments.create_payment(call.identity.party_id, data, call.caller)
    with report_unknown_outcome():
        payment = await call.services.payments.wait_until_final(payment, wait_seconds)
        return await _confirm_payment(call.services, payment)


@implement_route(api_routes.GET_PAYMENT)
async def get_payment(call: ApiCall, payment_id: str, wait_seconds: WaitSeconds = 0) -> Payment:
    """Return a payment in its current state, with a signed receipt once that state is final."""
    payment = await _get_visible_payment(call, payment_id)
    payment = await call.services.payments.wait_until_final(payment, wait_seconds)
    return await _confirm_payment(call.services, payment)


@implement_route(api_routes.LIST_PAYMENTS)
async def list_payments(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 100
) -> Page[Payment]:
    """List the caller's payments, newest first."""
    page = await call.services.ledger.list_payments(
        call.identity.party_id, cursor=cursor, limit=limit
    )
    await call.services.ledger.require_confirmed_history()
    return Page(await _confirm_payments(call.services, page.items), page.next_cursor)


@implement_route(api_routes.LIST_CREDITS)
async def list_credits(
    call: ApiCall, cursor: Cursor = None, limit: PageSize = 1_000
) -> Page[Credit]:
    """List the caller's credit with each seller that it has paid, by seller ID."""
    credit = await call.services.ledger.get_credit(call.identity.party_id)
    credits = [Credit(*item) for item in sorted(credit.cents_by_seller.items())]
    return slice_page(credits, lambda item: item.seller_id, cursor, limit)


@implement_route(api_routes.GET_DELIVERY)
async def get_delivery(call: ApiCall, payment_id: str) -> Delivery:
    """Return the progress of the purchased model, and its realized gain once it is delivered."""
    payment = await _get_confirmed_payment(call, payment_id)
    return await call.services.delivery_reader.get_delivery(payment)


@implement_route(api_routes.GET_MODEL, media_type="application/octet-stream")
async def get_model(call: ApiCall, payment_id: str) -> bytes:
    """Download the delivered model, an `.npz` archive of weights for the original features."""
    payment = await _get_confirmed_payment(call, payment_id)
    return await call.services.delivery_reader.export_model(payment)


@implement_route(api_routes.GET_PROVENANCE)
async def get_provenance(call: ApiCall, payment_id: str) -> SignedDocument:
    """Return a signed `Provenance` of the delivered model, which anyone can verify offline."""
    payment = await _get_confirmed_payment(call, payment_id)
    return await call.services.issued_documents.issue_provenance(payment)


ENDPOINTS = [
    create_payment,
    get_payment,
    list_payments,
    list_credits,
    get_delivery,
    get_model,
    get_provenance,
]


async def record_forbidden_payment(
    request: TypedRequest, services: ApiServices, refusal: LatticeError
) -> None:
    """Store a suspended buyer's refusal, so that no delayed copy pays after a reactivation."""
    party = services.directory.find_identity(hash_secret(get_api_key(request.scope) or ""))
    # A key that cannot pay must not use up the idempotency key of one that can.
    if party is None or party.role != "buyer" or not party.has_scope("pay"):
        return
    try:
        data = decode_json_body(await request.body(), PaymentRequest)
        quote = await services.payments.identify_quote(data.quote)
    except LatticeError:
        return  # No copy of this request can succeed.
    if quote.buyer_id == party.party_id and services.clock() < quote.expires_at:
        await services.ledger.refuse_payment(
            party.party_id, data.idempotency_key, quote.quote_id, refusal
        )


def _describe_payment(payment: ledger_types.Payment, receipt: SignedDocument | None) -> Payment:
    return Payment(
        payment_id=payment.payment_id,
        quote_id=payment.quote_id,
        buyer_id=payment.buyer_id,
        status=payment.status.value,
        amount_cents=payment.amount_cents,
        lines=[PaymentLine(x.seller_id, x.commitment_id, x.amount_cents) for x in payment.lines],
        created_at=payment.created_at,
        void_reason=payment.void_reason,
        refunded_cents=payment.refunded_cents,
        receipt=receipt,
        task_id=payment.task_id,
        key_name=payment.key_name,
        void_seller_id=payment.void_seller_id,
        void_message=payment.void_reason
        and describe_void(payment.void_reason, payment.void_seller_id),
    )


async def _confirm_payments(
    services: ApiServices, payments: list[ledger_types.Payment]
) -> list[Payment]:
    """Describe `payments`. A receipt leaves only once the archive has its payment."""
    receipts = await services.issued_documents.issue_receipts(payments)
    for payment, receipt in zip(payments, receipts, strict=True):
        services.ledger.confirm_position(payment.receipt)
        if receipt:
            await services.confirmations.confirm_payment(payment)
    return list(map(_describe_payment, payments, receipts))


async def _confirm_payment(services: ApiServices, payment: ledger_types.Payment) -> Payment:
    return (await _confirm_payments(services, [payment]))[0]


async def _get_confirmed_payment(call: ApiCall, payment_id: str) -> ledger_types.Payment:
    """A delivery, a model and a provenance confirm a settlement, as its receipt does."""
    payment = await _get_visible_payment(call, payment_id)
    await _confirm_payment(call.services, payment)
    return payment


async def _get_visible_payment(call: ApiCall, payment_id: str) -> ledger_types.Payment:
    """Return the payment. Another buyer's is indistinguishable from one that does not exist."""
    ledger, is_operator = call.services.ledger, call.identity.role == "operator"
    if (payment := await ledger.get_payment(payment_id)) is None:
        await ledger.require_confirmed_history()
    if payment is None or not (is_operator or payment.buyer_id == call.identity.party_id):
        raise LatticeError(ErrorCode.NOT_FOUND, f"no payment has {payment_id=}")
    return payment
