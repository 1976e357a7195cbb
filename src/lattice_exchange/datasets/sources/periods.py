"""Formats the ordinals that Arrow stores for pandas periods as pandas does, without pandas."""

import json
import re
from contextlib import suppress

import numpy as np
import pyarrow as pa

_EXTENSION_NAME = "pandas.period"
_FREQUENCY_PATTERN = re.compile(r"\d*([A-Za-z]+)(?:-([A-Z]{3}))?")
# By the frequency's name, including those before pandas 2.2: the units of an ordinal and its text.
_UNITS = {
    **dict.fromkeys(("Y", "A"), ("Y", "Y")),
    **dict.fromkeys(("h", "H"), ("h", "m")),
    **dict.fromkeys(("min", "T"), ("m", "m")),
    **dict.fromkeys(("s", "S"), ("s", "s")),
    **{unit: (unit, unit) for unit in ("M", "D", "ms", "us", "ns")},
}
_EPOCH = np.datetime64("1970-01-01")
# The last day of the week with ordinal 1, from `_EPOCH`.
_WEEK_END_DAYS = {"SUN": 3, "MON": 4, "TUE": 5, "WED": 6, "THU": 7, "FRI": 8, "SAT": 9}


def format_periods(batch: pa.RecordBatch, column_index: int) -> pa.RecordBatch:
    """Return `batch` with text in that column, if it has periods of a known frequency."""
    field, array = batch.field(column_index), batch.column(column_index)
    if isinstance(field.type, pa.ExtensionType):  # pandas has registered its type.
        name, parameters = field.type.extension_name, field.type.__arrow_ext_serialize__()
        array = array.storage
    else:
        metadata = field.metadata or {}
        name = metadata.get(b"ARROW:extension:name", b"").decode(errors="replace")
        parameters = metadata.get(b"ARROW:extension:metadata", b"")
    if name != _EXTENSION_NAME or array.type != pa.int64():
        return batch
    with suppress(KeyError, TypeError, ValueError, OverflowError, RecursionError):
        if match := _FREQUENCY_PATTERN.fullmatch(json.loads(parameters)["freq"]):
            encoded = array.dictionary_encode()
            texts = [_format_period(x, *match.groups()) for x in encoded.dictionary.to_pylist()]
            column = pa.array(texts, pa.string()).take(encoded.indices)
            return batch.set_column(column_index, field.name, column)
    return batch


def _format_period(ordinal: int, frequency: str, anchor: str | None) -> str:
    if frequency == "Q":
        return f"{1970 + ordinal // 4}Q{ordinal % 4 + 1}"
    if frequency == "W":
        last_day = _EPOCH + 7 * (ordinal - 1) + _WEEK_END_DAYS[anchor or "SUN"]
        return f"{last_day - 6}/{last_day}"
    if frequency == "B":
        return str(np.busday_offset(_EPOCH, ordinal))
    ordinal_unit, text_unit = _UNITS[frequency]
    time = np.array(ordinal, f"datetime64[{ordinal_unit}]").astype(f"datetime64[{text_unit}]")
    return str(time).replace("T", " ")
