"""A short, correct history for tests to corrupt.

The buyer `b` deposits 100 cents and pays 60 to the seller `s`, of which 30 are refunded. A second
quote is then held and voided. Calls last one second, and are at least one second apart.
"""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import asdict, replace

from lattice_exchange.protocol.api_operator import OperatorAction
from lattice_exchange.protocol.api_payments import (
    Account,
    Delivery,
    Payment,
    PaymentLine,
    Receipt,
    StatementEntry,
)
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine, QuoteRequest
from lattice_exchange.protocol.signatures import DocumentSigner
from testing.faults.history import Call, History

SIGNER = DocumentSigner(Ed25519PrivateKey.from_private_bytes(bytes(32)))
PRICE_CENTS = 60
LINES = [PaymentLine("s", "c1", PRICE_CENTS)]


def build_call(kind, start, party_id="b", *, code=None, **fields):
    """Return a successful call, or a refusal if `code` is given."""
    defaults = {"end": start + 1, "outcome": "refusal" if code else "success"}
    return Call(kind=kind, party_id=party_id, start=start, code=code, **defaults | fields)


def build_quote_call(start, quote_id, commitment_id="c1", price_cents=PRICE_CENTS, /, **fields):
    """Return a request for a quote of `s`. `fields` replace those of the quote."""
    credit_cents = 30 if start > 50 else 0
    list_cents = price_cents + credit_cents
    quote = Quote(
        quote_id=quote_id,
        buyer_id="b",
        task_id="task",
        metric="accuracy",
        estimator_version="1",
        issued_at=start,
        expires_at=start + 3_600,
        status="complete",
        baseline_score=50.0,
        predicted_gain=10.0,
        gain_interval=(9.0, 11.0),
        deliverable_gain=10.0,
        priced_gain=10.0,
        surrogate_gain=10.0,
        reference_gain=0.0,
        price_cents=price_cents,
        lines=[
            QuoteLine("s", commitment_id, 1.0, 1.0, price_cents, 0, (), list_cents, credit_cents)
        ],
        omitted=[],
        pilot_ids=[],
        class_gains={},
        group_gains={},
        learning_curve=[],
    )
    signed = SIGNER.sign_document(
        Quote(
            **asdict(quote) | {"list_price_cents": 0 if "lines" in fields else list_cents} | fields
        )
    )
    return build_call(
        "request_quote", start, quote_request=QuoteRequest("task", ["s"]), quote=signed
    )


def build_payment(payment_id, quote_id, status, journal_sequence=None, **fields):
    """Return a payment, with a receipt for `journal_sequence` unless it is held."""
    terms = {
        "payment_id": payment_id,
        "quote_id": quote_id,
        "buyer_id": "b",
        "status": status,
        "amount_cents": PRICE_CENTS,
        "lines": LINES,
    }
    receipt = Receipt(**terms, journal_sequence=journal_sequence, journal_hash="", replica_count=3)
    signed = None if status == "held" else SIGNER.sign_document(receipt)
    return Payment(**terms, created_at=0.0, receipt=signed, **fields)


def build_pay_call(start, quote_id, key, **fields):
    """Return a submission of `quote_id`."""
    return build_call("pay", start, subject=quote_id, idempotency_key=key, **fields)


def build_read_call(start, available_cents, held_cents=0, **fields):
    """Return a read of the buyer's account."""
    account = Account("b", available_cents, held_cents)
    return build_call("get_account", start, account=account, **fields)


def build_delivery_call(start, realized_gain=5.0, status="delivered"):
    """Return a read of the delivery of the first payment."""
    delivery = Delivery(
        payment_id="p1",
        status=status,
        predicted_gain=10.0,
        deliverable_gain=10.0,
        priced_gain=10.0,
        realized_gain=realized_gain,
        refunded_cents=30,
    )
    return build_call("get_delivery", start, subject="p1", delivery=delivery)


def build_line(sequence, kind, amount_cents, reference, *balances):
    """Return a statement line. `balances` are the available, held and pending cents."""
    return StatementEntry(sequence, 0.0, kind, amount_cents, reference, *balances)


def build_history():
    """Return the history that the module's docstring describes."""
    first_held, second_held = build_payment("p1", "q1", "held"), build_payment("p2", "q2", "held")
    settled = build_payment("p1", "q1", "settled", 3)
    voided = build_payment("p2", "q2", "voided", 7, void_reason="audit_timeout")
    deposit = {"idempotency_key": "d1", "amount_cents": 100, "account": Account("b", 100, 0)}
    return History(
        public_key=SIGNER.public_key,
        replica_count=3,
        node_count=2,
        idle_time=100.0,
        calls=[
            build_call("deposit", 0, **deposit),
            build_quote_call(10, "q1"),
            build_quote_call(56, "q2"),
            build_quote_call(14, "q3", "c1", 10),
            build_pay_call(20, "q1", "k1", payment=first_held),
            build_call("get_payment", 30, subject="p1", payment=first_held),
            build_call("get_payment", 40, subject="p1", payment=settled),
            build_delivery_call(50),
            build_read_call(60, 70),
            build_pay_call(70, "q2", "k2", payment=second_held),
            build_call("get_payment", 80, subject="p2", payment=voided),
        ],
        statements={
            "b": [
                build_line(1, "deposit", 100, "d1", 100, 0),
                build_line(2, "hold", 0, "p1", 40, 60),
                build_line(3, "settlement", -60, "p1", 40, 0),
                build_line(4, "refund", 30, "p1", 70, 0),
                build_line(6, "hold", 0, "p2", 10, 60),
                build_line(7, "void", 0, "p2", 70, 0),
            ],
            "s": [
                build_line(3, "settlement", 60, "p1", 0, 0, 60),
                build_line(4, "refund", -30, "p1", 0, 0, 30),
                build_line(5, "release", 0, "p1", 30, 0, 0),
            ],
        },
        payments=[replace(settled, refunded_cents=30), voided],
        actions=[OperatorAction(0.0, "record_deposit", "b", {"idempotency_key": "d1"})],
    )
