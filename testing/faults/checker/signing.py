"""Replaced signing keys sign nothing more, and what a payment has yielded stays verifiable."""

import math
from collections.abc import Iterator

from lattice_exchange.protocol.api_payments import Payment, Provenance, Receipt
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.key_ring import verify_unrevoked
from lattice_exchange.protocol.signatures import decode_document
from testing.faults.checker.quotes import decode_quote
from testing.faults.checker.violations import Violation
from testing.faults.history import Call, History


def check_signing_keys(history: History) -> Iterator[Violation]:
    """Check each quote's key, and each paid document against the final key ring."""
    quote_calls = history.list_calls("request_quote", outcome="success")
    rotations = history.list_calls("rotate_signing_key", outcome="success")
    for rotation in rotations:
        calls = [x for x in quote_calls if x.quote.certificate.node_id == rotation.party_id]
        old_ids = {x.quote.key_id for x in calls if x.end < rotation.start} - {rotation.value}
        for call in calls:
            if call.start > rotation.end and call.quote.key_id in old_ids:
                yield Violation("signing_key", f"{call.format_summary()} has a replaced key")
    if history.key_ring is None:
        return
    for call in history.list_calls("revoke_signing_key", outcome="success"):
        if call.value not in history.key_ring.revocations:
            yield Violation("signing_key", f"the key ring lacks {call.format_summary()}")
    # A revocation lists no quote that is paid after it, although the exchange accepts that quote.
    revoked_times = {x.value: x.start for x in history.list_calls("revoke_signing_key")[::-1]}
    paid_times = {x.payment.quote_id: x.end for x in history.calls[::-1] if x.payment}
    documents = {(x.payment.receipt, Receipt) for x in history.calls if x.payment}
    documents |= {(x.receipt, Receipt) for x in history.payments}
    documents |= {(x.provenance, Provenance) for x in history.list_calls("get_provenance")}
    documents |= {
        (x.quote, Quote)
        for x in quote_calls
        if paid_times.get(decode_quote(x).quote_id, math.inf) < revoked_times.get(x.quote.key_id, 0)
    }
    for signed, document_type in documents:
        try:
            if signed is not None:
                verify_unrevoked(signed, document_type, history.public_key, history.key_ring)
        except LatticeError as error:
            yield Violation("signing_key", f"{signed.payload[:120]}: {error}")


def check_provenances(history: History) -> Iterator[Violation]:
    """A provenance names its payment's journal entry, its sellers and its model."""
    payments = {payment.payment_id: payment for payment in history.payments}
    digests = {x.subject: x.value for x in history.list_calls("get_model", outcome="success")}
    for call in history.list_calls("get_provenance", outcome="success"):
        payment = payments.get(call.subject)
        if payment is None or not _is_provenance_correct(call, payment, digests.get(call.subject)):
            yield Violation("delivery", f"{call.format_summary()} has {call.provenance.payload}")


def _is_provenance_correct(call: Call, payment: Payment, digest: str | None) -> bool:
    provenance = decode_document(call.provenance, Provenance)
    lines = [] if provenance.model_source == "free_alternative" else payment.lines
    return (
        provenance.payment_id == payment.payment_id
        and digest in (None, provenance.model_sha256)
        and provenance.journal_hash == decode_document(payment.receipt, Receipt).journal_hash
        and {x.commitment_id for x in provenance.sellers} == {x.commitment_id for x in lines}
    )
