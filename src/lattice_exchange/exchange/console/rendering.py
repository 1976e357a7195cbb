"""The template environment, and HTML responses."""

import re
from collections.abc import Sequence
from http import HTTPStatus

from jinja2 import Environment, PackageLoader, StrictUndefined
from litestar import MediaType, Response
from markupsafe import Markup, escape

from lattice_exchange.exchange.console import charts
from lattice_exchange.exchange.console.forms import (
    format_error_amounts,
    label_error_message,
    starts_with_id,
)
from lattice_exchange.ledger.types import EntryKind, JournalEntry
from lattice_exchange.protocol.text import explanations, quote_summary, requirement_text
from lattice_exchange.protocol.text.formatting import format_cents, format_time

RESPONSE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; "
        "base-uri 'none'; frame-ancestors 'none'"
    ),
    "Cache-Control": "no-store",
    "Referrer-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
}


def _format_sentence(text: str) -> str:
    text = text.replace("_", " ") if text.isidentifier() else text
    text = text if starts_with_id(text) else text[:1].upper() + text[1:]
    return f"{text.removesuffix('.')}."


def _describe_journal_event(entry: JournalEntry) -> str:
    """A pause and a suspension share their kind with the entry that ends them."""
    if entry.details.get("state") != "active":
        return entry.kind
    return "resume" if entry.kind is EntryKind.PAUSE else "reactivation"


def _label_cells(cells: Markup, headers: Sequence[str]) -> Markup:
    """Give each cell its column's header. Text is already escaped, so `<td` is always a tag."""
    labels = (escape(header.lstrip(">")) for header in headers)
    return Markup(re.sub("<td", lambda _: f'<td data-label="{next(labels)}"', cells))


_ENVIRONMENT = Environment(
    loader=PackageLoader("lattice_exchange.exchange.console"),
    autoescape=True,
    undefined=StrictUndefined,
    extensions=["jinja2.ext.do"],
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
)
_ENVIRONMENT.filters |= {
    "amounts": format_error_amounts,
    "count": "{:,}".format,
    "gain": "{:+.1f}".format,
    "interval": lambda bounds: "{:+.1f} to {:+.1f}".format(*bounds),
    "journal_event": _describe_journal_event,
    "label_cells": _label_cells,
    "labelled": label_error_message,
    "model": explanations.describe_model,
    "money": format_cents,
    "sentence": _format_sentence,
    "short_count": charts.format_count,
    "time": format_time,
    "words": lambda identifier: identifier.replace("_", " "),
}
_ENVIRONMENT.globals.update(
    build_gain_axis=charts.build_gain_axis,
    build_linear_axis=charts.build_linear_axis,
    build_row_count_axis=charts.build_row_count_axis,
    describe_free_alternative=explanations.describe_free_alternative,
    describe_no_sale=explanations.describe_no_sale,
    describe_ranked_model=explanations.describe_ranked_model,
    describe_requirements=requirement_text.describe_requirements,
    describe_void=explanations.describe_void,
    describe_withholding=quote_summary.describe_withholding,
    list_main_figures=quote_summary.list_main_figures,
    list_pooled_class_gains=quote_summary.list_pooled_class_gains,
    list_price_steps=quote_summary.list_price_steps,
    list_warnings=quote_summary.list_warnings,
    csrf_token=None,
    error=None,
    identity=None,
)


def render_template(
    template_name: str, status_code: int = HTTPStatus.OK, **values: object
) -> Response[str]:
    """Return the page that `template_name` gives for `values`. All text in `values` is escaped."""
    html = _ENVIRONMENT.get_template(template_name).render(values)
    return Response(
        html, status_code=status_code, media_type=MediaType.HTML, headers=RESPONSE_HEADERS
    )
