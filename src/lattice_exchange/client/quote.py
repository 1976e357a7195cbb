"""Verified quotes and receipts."""

from collections import Counter
from html import escape

import msgspec

from lattice_exchange.client.errors import PaymentError
from lattice_exchange.protocol import api_quotes
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.explanations import describe_free_alternative, describe_no_sale
from lattice_exchange.protocol.formatting import format_cents, format_time
from lattice_exchange.protocol.signatures import SignedDocument, decode_document, verify_document

LINE_COLUMN_NAMES = ("Seller", "Commitment", "Weight", "Distance", "Amount", "Reserve")


class Quote(api_quotes.Quote, frozen=True, kw_only=True):
    """A quote whose signature was verified. `signed` holds the bytes that the exchange signed."""

    signed: SignedDocument

    def __str__(self) -> str:
        text_lines = [f"{name:<18}{value}" for name, value in self._list_summary_fields()]
        if self.lines:
            rows = [LINE_COLUMN_NAMES, *self._list_line_rows()]
            widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
            text_lines += ["", *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)]
        return "\n".join(text_lines)

    def _repr_html_(self) -> str:
        """Render the quote in a notebook."""
        summary = "".join(_render_row("td", field) for field in self._list_summary_fields())
        lines = "".join(_render_row("td", row) for row in self._list_line_rows())
        return (
            f"<table>{summary}</table><table>{_render_row('th', LINE_COLUMN_NAMES)}{lines}</table>"
        )

    def _list_summary_fields(self) -> list[tuple[str, str]]:
        defect = self.validation_defect
        fields = [
            ("Quote", f"{self.quote_id} ({self.status})"),
            ("Baseline", f"{self.baseline_score:.1f}% {self.metric}"),
            *self._list_gain_fields(),
            ("Recall by class", _format_gains(self.class_gains)),
            ("Gain by subgroup", _format_gains(self.group_gains)),
            ("Validation set", f"{defect}, which raises the reserve" if defect else ""),
            ("Expires", format_time(self.expires_at)),
            *(("Omitted", text) for text in self._list_omissions()),
        ]
        return [(name, text) for name, text in fields if text]

    def _list_gain_fields(self) -> list[tuple[str, str]]:
        fields = []
        if not self.lines:
            fields.append(("Nothing is sold", describe_no_sale(self)))
        elif self.offered_gain is not None:
            fields.append(("Offered gain", _format_gain(self.offered_gain, self.offered_interval)))
        deliverable = _format_gain(self.deliverable_gain, self.deliverable_interval, " on new rows")
        fields += [
            ("Price", format_cents(self.price_cents)),
            ("Priced gain", _format_gain(self.priced_gain) if self.lines else ""),
            ("Deliverable gain", deliverable if self.lines else ""),
        ]
        if (free := self.free_alternative) is not None:
            text = f"{_format_gain(free.gain)}: {describe_free_alternative(free)}"
            fields.append(("Free alternative", text))
        return [*fields, ("Predicted gain", _format_gain(self.predicted_gain, self.gain_interval))]

    def _list_omissions(self) -> list[str]:
        unlisted_counts = Counter(self.omitted_counts) - Counter(x.reason for x in self.omitted)
        return [
            *(f"{seller.seller_id}: {seller.reason}" for seller in self.omitted),
            *(f"{count} of the market: {reason}" for reason, count in unlisted_counts.items()),
        ]

    def _list_line_rows(self) -> list[tuple[str, ...]]:
        return [
            (
                line.seller_id,
                line.commitment_id[:12],
                f"{line.weight:.3f}",
                f"{line.distance:.1f}",
                format_cents(line.amount_cents),
                format_cents(line.reserve_cents),
            )
            for line in self.lines
        ]


def verify_quote(signed: SignedDocument, public_key: bytes) -> Quote:
    """Verify and decode an untrusted quote, offline.

    Raises:
        LatticeError: `invalid_signature` if `public_key` did not sign it.
    """
    payload = verify_document(signed, api_quotes.Quote, public_key)
    return Quote(**msgspec.structs.asdict(payload), signed=signed)


def verify_receipt(signed: SignedDocument, public_key: bytes) -> Receipt:
    """Verify and decode an untrusted receipt, offline.

    Raises:
        LatticeError: `invalid_signature` if `public_key` did not sign it.
    """
    return verify_document(signed, Receipt, public_key)


def require_unmodified(quote: Quote) -> None:
    """Refuse a quote whose fields differ from `quote.signed`, which is what a payment pays for."""
    fields = msgspec.structs.asdict(quote)
    signed = fields.pop("signed")
    if api_quotes.Quote(**fields) != decode_document(signed, api_quotes.Quote):
        raise PaymentError(
            ErrorCode.INVALID_SIGNATURE, "the fields of quote differ from its signed payload"
        )


def _format_gain(gain: float, interval: tuple[float, float] | None = None, scope: str = "") -> str:
    if interval is None:
        return f"{gain:+.1f} points"
    return f"{gain:+.1f} points (90% interval {interval[0]:+.1f} to {interval[1]:+.1f}{scope})"


def _format_gains(gains: dict[str, float]) -> str:
    return ", ".join(f"{name}: {gain:+.0f}" for name, gain in gains.items())


def _render_row(cell_tag: str, cells: tuple[str, ...]) -> str:
    return f"<tr>{''.join(f'<{cell_tag}>{escape(cell)}</{cell_tag}>' for cell in cells)}</tr>"
