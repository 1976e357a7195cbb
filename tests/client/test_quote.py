"""Offline verification and text forms of quotes and statements."""

import csv
import io

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lattice_exchange import LatticeError
from lattice_exchange.client import verify_quote, verify_receipt, write_statement_csv
from lattice_exchange.client.quote import require_unmodified
from lattice_exchange.protocol.api_payments import Receipt, StatementEntry
from lattice_exchange.protocol.api_quotes import (
    FreeAlternative,
    FreeModelSpec,
    OmittedSeller,
    Quote,
    QuoteLine,
)
from lattice_exchange.protocol.formatting import format_cents
from lattice_exchange.protocol.signatures import DocumentSigner
from testing.cli import call_lattice, run_lattice, run_lattice_json

SIGNER = DocumentSigner(Ed25519PrivateKey.generate())
SIGNED_QUOTE = SIGNER.sign_document(
    Quote(
        quote_id="q1",
        buyer_id="b1",
        task_id="t1",
        metric="accuracy",
        estimator_version="1",
        issued_at=0.0,
        expires_at=3_600.0,
        status="partial",
        baseline_score=70.0,
        predicted_gain=-1.5,
        gain_interval=(-2.5, 0.5),
        deliverable_gain=1.0,
        priced_gain=0.5,
        surrogate_gain=1.0,
        reference_gain=0.5,
        price_cents=123_456,
        lines=[QuoteLine("s1", "c" * 64, 0.9, 1.25, 123_456, 7_890)],
        omitted=[OmittedSeller("s2", "<script>")],
        pilot_ids=[],
        class_gains={},
        group_gains={},
        learning_curve=[],
        validation_defect="few_rows",
    )
)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_saved_quote_verifies_as_a_shell_or_an_editor_encodes_it(tmp_path, encoding):
    text = msgspec.json.encode({"signed": SIGNED_QUOTE}).decode()
    (tmp_path / "quote.json").write_text(text, encoding=encoding)

    quote = run_lattice_json(
        "buyer", "verify", tmp_path / "quote.json", "--public-key", SIGNER.public_key.hex()
    )

    assert quote["price_cents"] == 123_456


@pytest.mark.parametrize(
    ("line_changes", "line_count", "expected_exit_code"),
    [({}, 1, 0), ({"amount_cents": 1}, 1, 1), ({}, 0, 1), ({}, 2, 1)],
)
def test_saved_line_may_lack_a_newer_field_but_not_differ(
    tmp_path, line_changes, line_count, expected_exit_code
):
    quote = msgspec.json.decode(SIGNED_QUOTE.payload, type=Quote)
    quote = msgspec.structs.replace(
        quote, lines=[msgspec.structs.replace(quote.lines[0], pilot_ids=("p1",))]
    )
    fields = msgspec.to_builtins(quote) | {"signed": SIGNER.sign_document(quote)}
    del fields["lines"][0]["pilot_ids"]  # As release 0.2.0 saves it.
    fields["lines"] = line_count * [fields["lines"][0] | line_changes]
    (path := tmp_path / "quote.json").write_bytes(msgspec.json.encode(fields))

    arguments = path, "--public-key", SIGNER.public_key.hex()
    assert run_lattice("buyer", "verify", *arguments, check=False).returncode == expected_exit_code


def test_verification_names_the_fields_that_no_signature_covers(tmp_path):
    fields = {"payment_id": "p", "quote_id": "q", "buyer_id": "b", "status": "settled"}
    fields |= {"amount_cents": 9, "lines": []}
    receipt = Receipt(**fields, journal_sequence=1, journal_hash="h", replica_count=1)
    fields |= {"refunded_cents": 5, "receipt": SIGNER.sign_document(receipt)}
    (path := tmp_path / "payment.json").write_bytes(msgspec.json.encode(fields))

    process = run_lattice("buyer", "verify", path, "--public-key", SIGNER.public_key.hex())

    assert process.stderr == "not signed, and so not verified: ['refunded_cents']\n"
    assert "refunded_cents" not in process.stdout


def test_verification_names_a_field_that_was_added_to_a_line(tmp_path):
    fields = msgspec.to_builtins(verify_quote(SIGNED_QUOTE, SIGNER.public_key))
    fields["lines"][0]["discount_cents"] = 5
    (path := tmp_path / "quote.json").write_bytes(msgspec.json.encode(fields))

    process = call_lattice("buyer", "verify", path, "--public-key", SIGNER.public_key.hex())

    assert process.stderr == "not signed, and so not verified: ['lines.discount_cents']\n"


def format_quote(**changes):
    return str(msgspec.structs.replace(verify_quote(SIGNED_QUOTE, SIGNER.public_key), **changes))


@pytest.mark.parametrize(
    ("reason", "changes", "expected_text"),
    [
        ("no_gain", {"free_alternative": FreeAlternative(5.8)}, "alternative's +5.8"),
        ("no_gain", {"status": "partial"}, "No available seller adds gain"),
        (None, {"omitted_counts": {"duplicate": 2}}, "is a copy of an earlier table."),
        ("over_budget", {"cheapest_price_cents": 4_000}, "cheapest offer, which costs 40.00"),
    ],
)
def test_quote_text_states_why_nothing_is_sold(reason, changes, expected_text):
    assert expected_text in format_quote(lines=[], no_sale_reason=reason, **changes)


def test_quote_text_leads_with_the_offered_gain_and_shows_the_breakdown():
    text = format_quote(
        offered_gain=8.0,
        offered_interval=(7.0, 9.0),
        free_alternative=FreeAlternative(0.5, FreeModelSpec("mlp", 30.0, 1.0, has_reference=True)),
        class_gains={"nevus": 4.0, "melanoma": -2.0},
        group_gains={"type VI": 11.0},
        omitted_counts={"<script>": 1, "offline": 20},
    )

    offered_line, price_line = text.splitlines()[2:4]
    assert offered_line == "Offered gain      +8.0 points (90% interval +7.0 to +9.0)"
    assert price_line == "Price             1,234.56"
    assert "the reference set, l2_penalty=30, balanced class weights" in text
    assert "nevus: +4, melanoma: -2" in text
    assert "type VI: +11" in text
    assert "20 of the market: offline" in text


def test_quote_text_states_negative_gain_price_and_omissions():
    text = str(verify_quote(SIGNED_QUOTE, SIGNER.public_key))

    assert "-1.5 points (90% interval -2.5 to +0.5)" in text
    assert "1,234.56  78.90" in text
    assert "few_rows, which raises the reserve" in text
    assert "s2: <script>" in text


def test_notebook_form_escapes_text():
    html = verify_quote(SIGNED_QUOTE, SIGNER.public_key)._repr_html_()

    assert "&lt;script&gt;" in html
    assert "<script>" not in html


def test_changed_payload_other_key_and_other_type_are_refused():
    changed = msgspec.structs.replace(
        SIGNED_QUOTE, payload=SIGNED_QUOTE.payload.replace("123456", "1")
    )
    other_key = DocumentSigner(Ed25519PrivateKey.generate()).public_key

    for verify, signed, public_key in [
        (verify_quote, changed, SIGNER.public_key),
        (verify_quote, SIGNED_QUOTE, other_key),
        (verify_receipt, SIGNED_QUOTE, SIGNER.public_key),
    ]:
        with pytest.raises(LatticeError, match="invalid_signature"):
            verify(signed, public_key)


def test_quote_with_an_edited_field_cannot_be_paid():
    quote = verify_quote(SIGNED_QUOTE, SIGNER.public_key)
    require_unmodified(quote)

    with pytest.raises(LatticeError, match="invalid_signature"):
        require_unmodified(msgspec.structs.replace(quote, price_cents=1))


@pytest.mark.parametrize(
    ("amount_cents", "expected_text"),
    [(0, "0.00"), (-5, "-0.05"), (10**13 + 1, "100,000,000,000.01")],
)
def test_format_cents(amount_cents, expected_text):
    assert format_cents(amount_cents) == expected_text


def test_statement_keeps_amounts_numeric_and_references_as_text():
    references = ["=1+1", " @SUM(A1)", 'a,"b"\nc']
    file = io.StringIO(newline="")

    write_statement_csv([StatementEntry(1, 0.0, "debit", -5, text) for text in references], file)

    rows = list(csv.DictReader(io.StringIO(file.getvalue(), newline="")))
    assert [row["reference"] for row in rows] == ["'=1+1", "' @SUM(A1)", 'a,"b"\nc']
    assert {row["amount_cents"] for row in rows} == {"-5"}
