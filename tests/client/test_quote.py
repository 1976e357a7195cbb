"""Offline verification and text forms of quotes and statements."""

import csv
import io
import json
import math

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lattice_exchange import LatticeError
from lattice_exchange.client import verify_quote, verify_receipt, write_statement_csv
from lattice_exchange.client.quote import require_unmodified
from lattice_exchange.protocol.api_payments import Receipt, StatementEntry
from lattice_exchange.protocol.api_quotes import (
    DeliveredGain,
    FreeAlternative,
    FreeModelSpec,
    OmittedSeller,
    Quote,
    QuoteLine,
)
from lattice_exchange.protocol.signatures import DocumentSigner
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.protocol.text.quote_summary import list_price_steps
from testing.cli import call_lattice, run_lattice, run_lattice_json

SIGNER = DocumentSigner(Ed25519PrivateKey.generate())
KEY_OPTIONS = ("--public-key", SIGNER.public_key.hex(), "--ignore-revocations")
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


def test_command_verifies_nothing_without_the_revocations(tmp_path):
    (path := tmp_path / "quote.json").write_bytes(msgspec.json.encode({"signed": SIGNED_QUOTE}))

    process = call_lattice("buyer", "verify", path, "--public-key", SIGNER.public_key.hex())

    assert (process.returncode, process.stdout) == (1, "")
    assert "--key-ring" in process.stderr


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_saved_quote_verifies_as_a_shell_or_an_editor_encodes_it(tmp_path, encoding):
    text = msgspec.json.encode({"signed": SIGNED_QUOTE}).decode()
    (tmp_path / "quote.json").write_text(text, encoding=encoding)

    quote = run_lattice_json("buyer", "verify", tmp_path / "quote.json", *KEY_OPTIONS)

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

    arguments = path, *KEY_OPTIONS
    assert run_lattice("buyer", "verify", *arguments, check=False).returncode == expected_exit_code


@pytest.mark.parametrize("name", ["list_price_cents", "list_cents", "free_score"])
def test_saved_field_that_decoding_would_derive_again_must_be_the_signed_one(tmp_path, name):
    fields = msgspec.json.decode(
        msgspec.json.encode(verify_quote(SIGNED_QUOTE, SIGNER.public_key, None))
    )
    if name == "free_score":
        fields |= {name: math.nan, "delivered_score": 99.9}
    else:
        (fields if name in fields else fields["lines"][0])[name] = 0
    (path := tmp_path / "quote.json").write_text(json.dumps(fields))

    process = call_lattice("buyer", "verify", path, *KEY_OPTIONS)

    assert "differ from its signed payload" in process.stderr


def test_verification_names_the_fields_that_no_signature_covers(tmp_path):
    fields = {"payment_id": "p", "quote_id": "q", "buyer_id": "b", "status": "settled"}
    fields |= {"amount_cents": 9, "lines": []}
    receipt = Receipt(**fields, journal_sequence=1, journal_hash="h", replica_count=1)
    fields |= {"refunded_cents": 5, "receipt": SIGNER.sign_document(receipt)}
    (path := tmp_path / "payment.json").write_bytes(msgspec.json.encode(fields))

    process = run_lattice("buyer", "verify", path, *KEY_OPTIONS)

    assert process.stderr == "not signed, and so not verified: ['refunded_cents']\n"
    assert "refunded_cents" not in process.stdout


def test_verification_names_a_field_that_was_added_to_a_line(tmp_path):
    fields = msgspec.to_builtins(verify_quote(SIGNED_QUOTE, SIGNER.public_key, None))
    fields["lines"][0]["discount_cents"] = 5
    (path := tmp_path / "quote.json").write_bytes(msgspec.json.encode(fields))

    process = call_lattice("buyer", "verify", path, *KEY_OPTIONS)

    assert process.stderr == "not signed, and so not verified: ['lines.discount_cents']\n"


def format_quote(**changes):
    return str(
        msgspec.structs.replace(verify_quote(SIGNED_QUOTE, SIGNER.public_key, None), **changes)
    )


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


def build_quote(**changes):
    """Return a verified quote whose scores follow from its changed gains."""
    fields = msgspec.json.decode(SIGNED_QUOTE.payload)
    for name in ("current_score", "free_score", "delivered_score", "list_price_cents"):
        del fields[name]
    quote = msgspec.convert(fields | msgspec.to_builtins(changes), Quote)
    return verify_quote(SIGNER.sign_document(quote), SIGNER.public_key, None)


def split_sections(quote):
    """Return the printed lines by the title of their section, with single spaces."""
    sections = [section.splitlines() for section in str(quote).split("\n\n")]
    return {title: [" ".join(line.split()) for line in lines] for title, *lines in sections}


CAPPED_FIELDS = {
    "deliverable_gain": 16.7,
    "delivered_score_interval": (84.0, 88.5),
    "free_alternative": FreeAlternative(9.3, FreeModelSpec("mlp", 30.0, 1.0, has_reference=False)),
    "overfitting_deduction": 0.4,
    "cap_deduction": 6.2,
    "priced_gain": 0.8,
    "cents_per_point": 10_000,
    "list_price_cents": 37_000,
    "price_cents": 12_000,
    "validation_defect": None,
}


def test_quote_text_leads_with_three_scores_and_the_price():
    title, lines = next(iter(split_sections(build_quote(**CAPPED_FIELDS)).items()))

    assert title == "Quote q1 (partial)"
    assert lines == [
        "Your model now 70.0% accuracy, as trained on your rows alone",
        "Best free model 79.3% mlp on your rows, l2_penalty=30, balanced class weights",
        "Model you receive 86.7% 90% interval 84.0% to 88.5% on new rows",
        "Price 120.00 after your credit; the list price is 370.00",
    ]


def test_price_steps_lead_from_the_margin_to_the_price():
    steps = list_price_steps(build_quote(**CAPPED_FIELDS))

    assert [step[:2] for step in steps] == [
        ("Margin", "+7.4"),
        ("Overfitting", "-0.4"),
        ("Above the cap", "-6.2"),
        ("Priced gain", "+0.8"),
        ("Reserve", "+290.00"),
        ("List price", "370.00"),
        ("Credit", "-250.00"),
        ("Price", "120.00"),
    ]


def test_quote_text_separates_delivered_gains_from_those_of_pooled_training():
    quote = build_quote(
        offered_gain=8.0,
        offered_interval=(7.0, 9.0),
        class_gains={"melanoma": 16.0},
        delivered_class_gains={
            "melanoma": DeliveredGain(300, 41.0, -9.0, (-15.0, -2.0)),
            "vascular": DeliveredGain(12, withheld_reason="few_rows"),
        },
        delivered_group_gains={"type VI": DeliveredGain(31, withheld_reason="few_positive_rows")},
        omitted_counts={"<script>": 1, "offline": 20},
    )

    sections = split_sections(quote)

    assert sections["Warning"] == ["The model you would receive is worse than yours on: melanoma."]
    assert sections["Model you receive: recall by class"][1:] == [
        "melanoma 41% -9 -15 to -2",
        "vascular - - withheld: 12 validation rows, 20 are required",
    ]
    assert sections["Model you receive: score by subgroup"][1:] == [
        "type VI - - withheld: 31 positive validation rows, 100 are required"
    ]
    (pooled_title,) = (title for title, lines in sections.items() if "+16" in "".join(lines))
    assert pooled_title.startswith("Pooled training")
    assert "Sold sellers only +8.0 points (90% interval +7.0 to +9.0)" in sections[pooled_title]
    assert "Omitted 20 of the market: offline" in sections["Terms"]


@pytest.mark.parametrize(
    ("current_score", "expected_improvement", "expected_text"),
    [
        (90.0, "none", "is no better than your model now: 86.7% against 90.0%"),
        (86.7, "none", "is no better than your model now"),
        (84.0, "uncertain", "may not beat your model now"),
        (83.9, "clear", "83.9% accuracy, from its own predictions"),
    ],
)
def test_quote_compares_with_the_current_model(current_score, expected_improvement, expected_text):
    quote = build_quote(**CAPPED_FIELDS, current_score=current_score, has_current_scores=True)

    assert quote.improvement == expected_improvement
    assert expected_text in " ".join(str(quote).split())
    assert ("Warning" in split_sections(quote)) == (expected_improvement != "clear")


@pytest.mark.parametrize(("interval", "is_shown"), [((0.0, 0.0), False), ((-0.4, 0.3), True)])
def test_quote_without_lines_shows_pooled_training_only_if_a_mix_was_valued(interval, is_shown):
    quote = build_quote(
        lines=[], price_cents=0, priced_gain=0.0, predicted_gain=0.0, gain_interval=interval
    )

    assert ("Pooled training" in str(quote)) == is_shown


def test_quote_text_states_negative_gain_price_and_omissions():
    text = str(verify_quote(SIGNED_QUOTE, SIGNER.public_key, None))

    assert "-1.5 points (90% interval -2.5 to +0.5)" in text
    assert "1,234.56  78.90" in text
    assert "higher because the validation set has few rows" in text
    assert "s2: <script>" in text


def test_notebook_form_escapes_text():
    html = verify_quote(SIGNED_QUOTE, SIGNER.public_key, None)._repr_html_()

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
            verify(signed, public_key, None)


def test_quote_with_an_edited_field_cannot_be_paid():
    quote = verify_quote(SIGNED_QUOTE, SIGNER.public_key, None)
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


def test_simulation_names_no_seller_that_was_unavailable():
    omitted = [OmittedSeller("s2", "offline"), OmittedSeller("s3", "no_gain")]
    quote = msgspec.json.decode(SIGNED_QUOTE.payload, type=Quote)

    request = msgspec.structs.replace(quote, omitted=omitted).build_simulation_request()

    assert request.seller_ids == ["s1", "s3"]
