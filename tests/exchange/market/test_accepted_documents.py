"""The list of the documents that outlast a revocation grows with the ledger."""

from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.http.requests import compute_max_list_bytes
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.ledger.payment_rules import HoldPayment
from lattice_exchange.ledger.types import LedgerHead, PaymentLine
from lattice_exchange.protocol.api import MESSAGEPACK_MEDIA_TYPE
from lattice_exchange.protocol.api_routes import PUBLISH_ACCEPTED_DOCUMENTS
from lattice_exchange.protocol.api_signing import RootStatement
from lattice_exchange.protocol.key_ring import AcceptedDocuments
from lattice_exchange.protocol.signatures import hash_payload
from tests.exchange.market.access_harness import connect_over_http
from tests.exchange.market.harness import BUYER_ID, run_with_market

MAX_UPLOAD_BYTES = 1_000


def encode_list(keys, payment_count):
    digests = 3 * payment_count * hash_payload(AcceptedDocuments, b"")
    signed = keys.root_signer.sign_document(AcceptedDocuments([], digests))
    return msgspec.msgpack.encode(RootStatement(signed))


@pytest.mark.anyio
async def test_accepted_documents_of_five_million_payments_fit_the_default_upload(tmp_path):
    defaults = {field.name: field.default for field in msgspec.structs.fields(ExchangeConfig)}
    ledger = SimpleNamespace(get_head=AsyncMock(return_value=LedgerHead(settled_count=5_000_000)))

    max_bytes = await compute_max_list_bytes(ledger, defaults["max_upload_bytes"])

    assert 1_000 * len(encode_list(MarketKeys.load_or_create(tmp_path), 5_000)) <= max_bytes


@run_with_market()
async def test_list_above_the_upload_limit_needs_as_many_payments(market):
    (node,), content = market.nodes, encode_list(market.keys, 20)
    msgspec.structs.force_setattr(node.config, "max_upload_bytes", MAX_UPLOAD_BYTES)
    headers = {
        "Authorization": f"Bearer {market.keys.operator_api_key}",
        "Content-Type": MESSAGEPACK_MEDIA_TYPE,
    }
    lines = (PaymentLine("seller", "commitment", 1),)
    await market.ledger.publish_commitment("seller", "commitment")

    async with connect_over_http(node) as http:
        publish = partial(
            http.post, PUBLISH_ACCEPTED_DOCUMENTS.path, content=content, headers=headers
        )
        refusal = await publish()
        for index in range(20):
            hold = HoldPayment(BUYER_ID, f"key-{index}", f"quote-{index}", 4e9, 1, lines, 60)
            payment = await market.ledger._committer.submit_command(hold)
            await market.ledger.void_payment(payment.payment_id, "hold_expired")
        response = await publish()

    assert len(content) > MAX_UPLOAD_BYTES
    assert (refusal.status_code, response.status_code) == (413, 200)
    assert refusal.json()["message"] == f"the body exceeds {MAX_UPLOAD_BYTES} bytes"
