"""Values as people type them into the console's forms."""

import pytest

from lattice_exchange.exchange.console.forms import (
    convert_fields,
    label_error_message,
    parse_amount_cents,
)
from lattice_exchange.exchange.console.rendering import render_template
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec


@pytest.mark.parametrize("text", [".5", "0.50", "5e-1", " +00.5 "])
def test_every_spelling_of_a_number_is_accepted(text):
    fields = {"l2_penalty": text, "hidden_units": "064"}

    assert convert_fields(fields, ModelSpec) == ModelSpec(hidden_units=64, l2_penalty=0.5)


@pytest.mark.parametrize("text", ["0", "2.5", "many", "nan", "1e400"])
def test_error_names_the_label_and_the_range(text):
    with pytest.raises(LatticeError, match="Most sellers must be a whole number, at least 1 and"):
        convert_fields({"max_seller_count": text}, QuoteRequest, task_id="task")


@pytest.mark.parametrize(
    ("text", "expected_cents"),
    [("", None), ("350", 35_000), ("1,250.07", 125_007), (".5", 50), (" 0.29 ", 29)],
)
def test_amount_is_read_in_the_units_of_a_price(text, expected_cents):
    assert parse_amount_cents("Budget", text) == expected_cents


@pytest.mark.parametrize("text", ["12,50", "1.250", "-1", ".", "1e3", "9" * 40])
def test_ambiguous_or_invalid_amount_is_refused(text):
    with pytest.raises(LatticeError, match="Budget must be an amount"):
        parse_amount_cents("Budget", text)


def test_error_that_starts_with_an_id_keeps_its_spelling():
    error = LatticeError(ErrorCode.VERSION_CONFLICT, "apr_0123456789abcdef is rejected")

    assert label_error_message(error.message) == error.message
    assert error.message in render_template("error.html", error=error).content
