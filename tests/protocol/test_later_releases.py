"""What a later release adds is ignored in a response, and kept in a rewritten record."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from lattice_exchange.client.network.messages import (
    build_final_error,
    decode_failure,
    decode_response,
)
from lattice_exchange.ledger.keys import ACCOUNT_PREFIX, HEAD_KEY
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import Account
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_payments import Payment, PaymentLine
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_handshake
from lattice_exchange.protocol.gateway.seller_handshake import ConnectionRefusal
from lattice_exchange.protocol.later_releases import decode_open_json, encode_update
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.sqlite import SqliteStore

RECEIPT = SignedDocument("{}", b"signature", "key")
PAYMENT = Payment(
    payment_id="p",
    quote_id="q",
    buyer_id="b",
    status="settled",
    amount_cents=3,
    lines=[PaymentLine("s0", "c", 1), PaymentLine("s1", "c", 2)],
    created_at=1.0,
    receipt=RECEIPT,
)


def test_page_keeps_an_unknown_status_as_text():
    later_payment = replace(PAYMENT, status="disputed")
    content = msgspec.json.encode({"items": [PAYMENT, later_payment], "next_cursor": "c"})

    page = decode_response(api_routes.LIST_PAYMENTS, content)

    assert (page.items, page.next_cursor) == ([PAYMENT, later_payment], "c")


def test_model_of_a_later_release_is_read():
    model = decode_open_json('{"kind": "forest", "l2_penalty": 2, "tree_count": 9}', ModelSpec)

    assert (model.kind, model.l2_penalty) == ("forest", 2.0)


def test_unknown_error_code_keeps_its_text_and_message():
    failure = decode_failure("url", 409, b'{"code": "later_code", "message": "cause"}', "")

    error = build_final_error(api_routes.GET_PAYMENT, failure, is_ambiguous=False)

    assert (error.code, str(error)) == ("later_code", "later_code: cause")


@pytest.mark.parametrize(
    "changes",
    [{"status": 1}, {"status": None}, {"amount_cents": "3"}, {"lines": [{}]}, {"lines": 1}],
)
def test_malformed_response_is_still_refused(changes):
    content = msgspec.json.encode(msgspec.to_builtins(PAYMENT) | changes)

    with pytest.raises(LatticeError, match="invalid response"):
        decode_response(api_routes.GET_PAYMENT, content)


def test_rewrite_keeps_unknown_fields_except_in_a_changed_item():
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(PAYMENT))
    for fields in (stored, stored["receipt"], *stored["lines"]):
        fields["later"] = 7
    updated = replace(
        PAYMENT, refunded_cents=2, lines=[PAYMENT.lines[0], PaymentLine("s2", "c", 2)]
    )

    encoded = encode_update(updated, msgspec.msgpack.encode(stored))

    assert msgspec.msgpack.decode(encoded, type=Payment) == updated
    fields = msgspec.msgpack.decode(encoded)
    assert [x.get("later") for x in (fields, fields["receipt"], *fields["lines"])] == [
        7,
        7,
        7,
        None,
    ]


def test_store_and_ledger_keep_unknown_fields(tmp_path):
    key, stored = ACCOUNT_PREFIX + "a", msgspec.msgpack.encode({"account_id": "a", "later": 7})
    state = LedgerState({HEAD_KEY: None, key: stored}, 0.0, 1, 1)
    state.put_row(key, Account("a", 5))

    async def update_document():
        store = await SqliteStore.open(tmp_path / "store.sqlite3")
        await store.put_document("a", stored)
        await store.update_object("a", Account, lambda _: Account("a", 5))
        document = await store.get_document("a")
        await store.close()
        return document.value

    for value in (state.collect_changes().updates[key], asyncio.run(update_document())):
        fields = msgspec.msgpack.decode(value)
        assert (fields["available_cents"], fields["later"]) == (5, 7)


@pytest.mark.parametrize(
    ("max_value", "min_value", "expected"),
    [
        ("", "", ConnectionRefusal.UPGRADE_REQUIRED),
        ("2", "", 2),
        ("3", "2", 3),
        ("4", "3", 3),
        ("4", "", ConnectionRefusal.EXCHANGE_TOO_OLD),
        ("x", "", ConnectionRefusal.EXCHANGE_TOO_OLD),
    ],
)
def test_gateway_of_two_versions_chooses_the_newest_common_one(
    monkeypatch, max_value, min_value, expected
):
    monkeypatch.setattr(seller_handshake, "MIN_PROTOCOL_VERSION", 2)
    monkeypatch.setattr(seller_handshake, "PROTOCOL_VERSION", 3)

    assert seller_handshake.negotiate_version(max_value, min_value) == expected
