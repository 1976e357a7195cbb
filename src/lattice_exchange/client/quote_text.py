"""A quote as text for a terminal, and as HTML for a notebook."""

from collections import Counter
from collections.abc import Mapping, Sequence
from html import escape
from typing import NamedTuple

from lattice_exchange.protocol.api_payments import Delivery
from lattice_exchange.protocol.api_quotes import DeliveredGain, Quote
from lattice_exchange.protocol.text import quote_summary
from lattice_exchange.protocol.text.formatting import format_cents, format_time
from lattice_exchange.protocol.text.requirement_text import describe_requirements

_Row = tuple[str, ...]


class _Section(NamedTuple):
    title: str
    rows: Sequence[_Row]


def format_quote(quote: Quote) -> str:
    """Return the sections of `quote` as tables with aligned columns."""
    return "\n\n".join(map(_format_section, _list_sections(quote)))


def format_realized_gains(delivery: Delivery) -> str:
    """Return a downloaded model's gains by class and by subgroup, as a quote shows them."""
    sections = _list_gain_sections(delivery.realized_class_gains, delivery.realized_group_gains)
    return "\n\n".join(_format_section(section) for section in sections if section.rows)


def render_quote_html(quote: Quote) -> str:
    """Return the sections of `quote` as HTML tables."""
    return "".join(
        f"<table><caption>{escape(title)}</caption>{''.join(map(_render_row, rows))}</table>"
        for title, rows in _list_sections(quote)
    )


def _list_sections(quote: Quote) -> list[_Section]:
    requirements = describe_requirements(quote)
    sections = [
        _Section(
            f"Quote {quote.quote_id} ({quote.status})", quote_summary.list_main_figures(quote)
        ),
        _Section("Required on your validation rows", [(requirements,)] if requirements else ()),
        _Section("Warning", [(text,) for text in quote_summary.list_warnings(quote)]),
        *_list_gain_sections(quote.delivered_class_gains, quote.delivered_group_gains),
        _Section(
            "How the price is set", quote_summary.list_price_steps(quote) if quote.lines else ()
        ),
        _Section("Sellers", _list_line_rows(quote) if quote.lines else ()),
        _Section(
            "Pooled training: what training on all of this data would give, not what you receive",
            _list_pooled_rows(quote) if quote.has_prediction else (),
        ),
        _Section("Terms", [("Expires", format_time(quote.expires_at)), *_list_omissions(quote)]),
    ]
    return [section for section in sections if section.rows]


def _list_gain_sections(
    class_gains: Mapping[str, DeliveredGain], group_gains: Mapping[str, DeliveredGain]
) -> list[_Section]:
    return [
        _Section(
            "Model you receive: recall by class", _list_gain_rows(class_gains, is_group=False)
        ),
        _Section(
            "Model you receive: score by subgroup", _list_gain_rows(group_gains, is_group=True)
        ),
    ]


def _list_gain_rows(gains: Mapping[str, DeliveredGain], *, is_group: bool) -> list[_Row]:
    rows: list[_Row] = [
        (
            name,
            f"{x.current_score:.0f}%",
            f"{x.gain:+.0f}",
            "{:+.0f} to {:+.0f}".format(*x.interval),
        )
        if x.interval
        else (name, "-", "-", quote_summary.describe_withholding(x, is_group=is_group))
        for name, x in gains.items()
    ]
    header = ("Subgroup" if is_group else "Class", "Now", "Gain", "90% interval on new rows")
    return rows and [header, *rows]


def _list_line_rows(quote: Quote) -> list[_Row]:
    rows = [
        (
            line.seller_id,
            line.commitment_id[:12],
            f"{line.weight:.3f}",
            f"{line.distance:.1f}",
            format_cents(line.list_cents),
            format_cents(line.credit_cents),
            format_cents(line.amount_cents),
            format_cents(line.reserve_cents),
        )
        for line in quote.lines
    ]
    header = ("Seller", "Commitment", "Weight", "Distance", "List", "Credit", "Amount", "Reserve")
    return [header, *rows]


def _list_pooled_rows(quote: Quote) -> list[_Row]:
    predicted, offered = (quote.predicted_gain, quote.gain_interval), quote.get_offered_gain()
    curve = "; ".join(f"{row_count:,}: {gain:+.1f}" for row_count, gain in quote.learning_curve)
    rows = [
        ("Estimate", quote.estimate),
        ("Baseline", f"{quote.baseline_score:.1f}% on your rows alone"),
        ("Predicted gain", _format_gain(*predicted)),
        (
            "Sold sellers only",
            _format_gain(*offered) if quote.lines and offered != predicted else "",
        ),
        (
            "Pooled recall gain",
            ", ".join(map(": ".join, quote_summary.list_pooled_class_gains(quote))),
        ),
        ("Pooled subgroup gain", _format_gains(quote.group_gains)),
        ("Gain by row count", curve if quote.estimate == "simulated" else ""),
    ]
    return [row for row in rows if row[1]]


def _list_omissions(quote: Quote) -> list[_Row]:
    unlisted_counts = Counter(quote.omitted_counts) - Counter(x.reason for x in quote.omitted)
    return [
        *(("Omitted", f"{seller.seller_id}: {seller.reason}") for seller in quote.omitted),
        *(("Omitted", f"{count} of the market: {x}") for x, count in unlisted_counts.items()),
    ]


def _format_gain(gain: float, interval: tuple[float, float]) -> str:
    return f"{gain:+.1f} points (90% interval {interval[0]:+.1f} to {interval[1]:+.1f})"


def _format_gains(gains: Mapping[str, float]) -> str:
    return ", ".join(f"{name}: {gain:+.0f}" for name, gain in gains.items())


def _format_section(section: _Section) -> str:
    widths = [max(map(len, column)) for column in zip(*section.rows, strict=True)]
    lines = ("  ".join(["", *map(str.ljust, row, widths)]).rstrip() for row in section.rows)
    return "\n".join([section.title, *lines])


def _render_row(cells: _Row) -> str:
    return f"<tr>{''.join(f'<td>{escape(cell)}</td>' for cell in cells)}</tr>"
