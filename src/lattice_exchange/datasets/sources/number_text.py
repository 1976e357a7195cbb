"""Numbers and vectors that are stored as text, in Arrow arrays."""

import bisect
import re
from typing import Literal

import pyarrow as pa
import pyarrow.compute as pc

from lattice_exchange.datasets.table import MISSING_VALUE_SPELLINGS

DecimalSeparator = Literal[".", ","]

NUMBER_PATTERN = r"(?i)^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|nan|inf|infinity)$"
_SCALAR_PREFIX = r"np\.(?:float|int|uint)\d+\("
# A list or an array in one cell, as a data frame or PostgreSQL writes it to CSV.
VECTOR_TEXT_PATTERN = (
    rf"^[\[{{]+\s*(?:{_SCALAR_PREFIX})?[+-]?\d(?:[\d\s.,eE+)-]|{_SCALAR_PREFIX})*+[\]}}]+$"
)
_GROUP_SEPARATOR = r"[,_'\x{2019} \x{a0}\x{2009}\x{202f}]"
# Only the fraction shows that the other separators group thousands.
_GROUPED_NUMBER_PATTERN = rf"^[+-]?\d{{1,3}}({_GROUP_SEPARATOR}\d{{3}})+\.\d+$"
_FORMATTED_NUMBER_PATTERN = (
    r"^([A-Z]{3} )?[-+\x{2212}(<>=~'\x{22}\x{2264}\x{2265}\p{Sc}\s]*"
    rf"(\d{{1,3}}((\.|{_GROUP_SEPARATOR})\d{{2,3}})*(\.|{_GROUP_SEPARATOR})\d{{3}}|[.,]?\d+)"
    r"([.,]\d+)?([eEdD][+-]?\d+)?[\s\x{a0}]*[^\d\s._]{0,6}$"
    r"|^(?i:true|false)$"
    r"|^([\w.]*[\[{(]\s*)+([+-]?\.?\d|nan\b)"
)


def clean_numbers(text: pa.Array, decimal_separator: DecimalSeparator) -> pa.Array:
    """Return trimmed `text` with decimal points, and with null for each missing value."""
    text = pc.utf8_trim_whitespace(text)
    if not pc.all(pc.string_is_ascii(text)).as_py():
        text = pc.replace_substring(text, "\N{MINUS SIGN}", "-")
    if decimal_separator == ",":
        # A point would be a thousands separator, which must not parse as a decimal point.
        text = pc.replace_substring(pc.replace_substring(text, ".", "_"), ",", ".")
    return pc.if_else(pc.is_in(text, pa.array([*MISSING_VALUE_SPELLINGS, "None"])), None, text)


def remove_group_separators(cleaned_text: pa.Array) -> pa.Array:
    """Convert values such as `2,594.41` to `2594.41`. An ambiguous `2,594` is unchanged."""
    is_grouped = pc.match_substring_regex(cleaned_text, _GROUPED_NUMBER_PATTERN)
    ungrouped_text = pc.replace_substring_regex(cleaned_text, _GROUP_SEPARATOR, "")
    return pc.if_else(is_grouped, ungrouped_text, cleaned_text)


def has_number(text: pa.Array, decimal_separator: DecimalSeparator) -> bool:
    """Return whether any value of `text` parses as a number."""
    # The first value nearly always decides, and Arrow's calls are slow on 6,000 columns.
    if len(text) and re.match(NUMBER_PATTERN, text[0].as_py() or "", re.ASCII):
        return True
    numbers = remove_group_separators(clean_numbers(text, decimal_separator))
    return bool(pc.any(pc.match_substring_regex(numbers, NUMBER_PATTERN)).as_py())


def has_formatted_numbers(text: pa.Array) -> bool:
    """Return whether most values look like `$5`, `12%`, `1,234`, `3 mm`, `True` or `(1, 2)`."""
    is_formatted = pc.match_substring_regex(clean_numbers(text, "."), _FORMATTED_NUMBER_PATTERN)
    return bool(is_formatted.true_count > is_formatted.false_count)


def is_vector_text(array: pa.Array) -> bool:
    """Return whether the first cell of `array` is text that `split_vector_text` converts."""
    first_value = array[0].as_py()
    return isinstance(first_value, str) and bool(re.match(VECTOR_TEXT_PATTERN, first_value.strip()))


def split_vector_text(text: pa.Array) -> pa.Array:
    """Convert cells such as `[0.5, 1]`, `[[0.5 1]]` or `{0.5,1}`, or raise `ArrowInvalid`."""
    text = pc.replace_substring(text.cast(pa.string()), ",", " ")
    if pc.any(pc.match_substring(text, "(")).as_py():
        text = pc.replace_substring_regex(text, rf"{_SCALAR_PREFIX}([^()]*)\)", r"\1")
    words = pc.utf8_split_whitespace(pc.utf8_trim(text, "[]{} \t\r\n"))
    return words.cast(pa.list_(pa.float64()))


def find_invalid_vector(text: pa.Array) -> int:
    """Return the index of the first cell that `split_vector_text` refuses."""

    def has_invalid_cell(last_index: int) -> bool:
        try:
            split_vector_text(text[: last_index + 1])
        except pa.ArrowInvalid:
            return True
        return False

    return bisect.bisect_left(range(len(text)), True, key=has_invalid_cell)
