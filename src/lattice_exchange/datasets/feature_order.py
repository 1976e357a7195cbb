"""Which column is which of the encoder's features.

Arrays and numbered columns state their own order. Other columns are matched to the schema by name.
"""

import dataclasses
import re
from collections import Counter
from collections.abc import Sequence

from lattice_exchange.datasets.columns import format_names, list_included_indices, normalize_name
from lattice_exchange.datasets.name_lists import decode_name_list
from lattice_exchange.datasets.table import (
    ColumnNames,
    ColumnUsage,
    RawBlock,
    Table,
    build_file_error,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# The pattern of a data frame whose columns have the integer labels 0, 1 and so on.
INTEGER_COLUMN_PATTERN = "{int}"
_MAX_PATTERN_LENGTH = 100
# The ends of the text before a number. A hyphen after a word, as in `f-1`, only separates.
_SIGN_PATTERN = re.compile(r"(^|[^\w-]|_|\de)-$|\N{MINUS SIGN}$")
_FRACTION_MARK_PATTERN = re.compile(r"(^|[\W\d_])[.,]$|(^|[\W_])0[_p]$")


def sort_feature_indices(names: Sequence[str], indices: Sequence[int]) -> list[int]:
    """Order columns such as f0, f10, f2 by their numbers. Other names keep the file's order."""
    numbers = _parse_column_numbers([names[index] for index in indices]) or indices
    return [index for _, index in sorted(zip(numbers, indices, strict=True))]


def list_feature_names(names: Sequence[str], widths: Sequence[int]) -> tuple[str, ...]:
    """Return `Table.feature_names` for the columns `names`, which hold `widths` features each."""
    if len(names) < 2 or _parse_column_numbers(names):
        return ()
    return tuple(
        name if width == 1 else f"{name}[{index}]"
        for name, width in zip(names, widths, strict=True)
        for index in range(width)
    )


def list_feature_sources(names: Sequence[str], widths: Sequence[int]) -> tuple[str, ...]:
    """Return the column of each feature, for the columns `names` of `widths` features each."""
    return tuple(name for name, width in zip(names, widths, strict=True) for _ in range(width))


def select_named_features(block: RawBlock, names: Sequence[str], columns: ColumnNames) -> RawBlock:
    """Sort the features of `block`, which have the given `names`, and remove the excluded ones."""
    order = sort_feature_indices(names, list_included_indices(names, columns))
    sources = tuple(names[index] for index in order)
    return dataclasses.replace(
        block,
        features=block.features[:, order],
        feature_names=list_feature_names(sources, [1] * len(sources)),
        usage=ColumnUsage(tuple(names), sources),
    )


def index_feature_names(names: Sequence[str]) -> dict[str, int]:
    """Return the index of each normalized name, or raise `invalid_file` if two are equal."""
    indices: dict[str, int] = {}
    for index, name in enumerate(names):
        if (first_index := indices.setdefault(normalize_name(name), index)) != index:
            raise build_file_error(
                f"feature columns {names[first_index]!r} and {name!r} have the same name, "
                "ignoring letter case and punctuation"
            )
    return indices


def align_features(table: Table, input_width: int, schema_names: Sequence[str]) -> Table:
    """Return `table` with its features in the order of `schema_names`."""
    if not table.feature_names:
        return table
    order = find_feature_order(table.feature_names, input_width, schema_names)
    return dataclasses.replace(table, features=table.features.take(order, axis=1), feature_names=())


def find_feature_order(
    names: Sequence[str], input_width: int, schema_names: Sequence[str]
) -> list[int]:
    """Return the index in `names` of each of the encoder's features.

    Raises:
        LatticeError: `names` are not numbered, and the schema does not have the same names.
    """
    require_feature_count(names, input_width, schema_names)
    if _parse_column_numbers(names):
        return sort_feature_indices(names, range(len(names)))
    indices = index_feature_names(names)
    if not schema_names:
        raise build_file_error(
            f"the schema names no features, so the order of the columns {names[0]!r} to "
            f"{names[-1]!r} cannot be checked: number them in the encoder's order (f0, f1, ...)"
        )
    order = []
    for name in schema_names:
        if (index := indices.get(normalize_name(name))) is None:
            raise build_file_error(
                f"found no column for the schema's feature {name!r}: use the schema's names, or "
                "number the columns in the schema's order (f0, f1, ...)"
            )
        order.append(index)
    return order


def require_feature_count(
    names: Sequence[str], input_width: int, schema_names: Sequence[str] = ()
) -> None:
    """Raise `wrong_width` unless there are `input_width` names, and name the extra columns."""
    if len(names) == input_width:
        return
    message = f"expected {input_width} features, got {len(names)}"
    if len(names) > input_width:
        extra_names = _list_extra_names(names, input_width, schema_names)
        subject = format_names(extra_names) or "any other numeric column"
        message += f": remove {subject}, or use `excluded_columns`"
    elif names and (missing_names := _list_extra_names(schema_names, input_width, names)):
        message += f": found no column for {format_names(missing_names)}"
    raise LatticeError(ErrorCode.WRONG_WIDTH, message)


def _list_extra_names(
    names: Sequence[str], input_width: int, schema_names: Sequence[str]
) -> list[str]:
    """Return the `names` outside the schema, or outside a numbered series of `input_width`."""
    if schema_keys := set(map(normalize_name, schema_names)):
        return [name for name in names if normalize_name(name) not in schema_keys]
    patterns = [re.sub(r"\d+", "0", normalize_name(name)) for name in names]
    ((series, count),) = Counter(patterns).most_common(1)
    others = [name for name, pattern in zip(names, patterns, strict=True) if pattern != series]
    return others if count == input_width else []


def _parse_column_numbers(names: Sequence[str]) -> list[int]:
    """Return the number that alone distinguishes each of `names`, or [] if there is none."""
    # Text and numbers alternate: "vit16_f3" has the parts "vit", "16", "_f", "3" and "".
    parts = [re.split(r"(\d{1,9})", normalize_name(name)) for name in names]
    if len(set(map(len, parts))) != 1:
        return []
    varying_parts = [part for part in zip(*parts, strict=True) if len(set(part)) > 1]
    if len(varying_parts) != 1 or not all(map(str.isdecimal, varying_parts[0])):
        return []
    numbers = list(map(int, varying_parts[0]))
    is_distinct = len(set(numbers)) == len(numbers)
    return numbers if is_distinct and not _may_be_number_parts(names, numbers) else []


def _may_be_number_parts(names: Sequence[str], numbers: Sequence[int]) -> bool:
    """Return whether `numbers` may be negative, or fractions such as 0.11 and 0.2.

    Their order is then not that of the names' values, so such columns are matched by name.
    """
    parts = [re.split(r"(\d+)", name.casefold()) for name in names]
    for index in range(1, min(map(len, parts)), 2):
        if len(set(digits := [part[index] for part in parts])) == 1:
            continue
        prefixes = ["".join(part[:index]) for part in parts]
        if any(map(_SIGN_PATTERN.search, prefixes)):
            return True
        # Indices such as `fc1.9` and `fc1.10` have trailing zeros, and shortest fractions do not.
        is_index = any(len(x) > 1 and x.endswith("0") for x in digits)
        if not is_index and any(map(_FRACTION_MARK_PATTERN.search, prefixes)):
            by_fraction = [number for _, number in sorted(zip(digits, numbers, strict=True))]
            return by_fraction != sorted(numbers)
    return False


def find_name_pattern(names: Sequence[str]) -> str:
    """Return a pattern such as `emb_{01}` that expands to `names`, or "" if there is none."""
    first_name = names[0] if len(names) > 1 and len(names[0]) < _MAX_PATTERN_LENGTH else ""
    patterns = (
        f"{first_name[: match.start()]}{{{match[0]}}}{first_name[match.end() :]}"
        for match in re.finditer(r"[0-9]{1,9}", first_name)
    )
    return next((x for x in patterns if expand_name_pattern(x, len(names)) == tuple(names)), "")


def expand_name_pattern(pattern: str, width: int) -> tuple[str, ...]:
    """Return `width` names that count up from the number in the braces of `pattern`."""
    if (match := re.fullmatch(r"(.*)\{([0-9]{1,9})\}(.*)", pattern)) is None:
        return ()
    prefix, number, suffix = match.groups()
    return tuple(f"{prefix}{int(number) + i:0{len(number)}}{suffix}" for i in range(width))


def validate_name_pattern(pattern: str) -> None:
    """Refuse an untrusted `pattern` that no upload can have."""
    if decode_name_list(pattern) is not None:
        return
    if pattern not in ("", INTEGER_COLUMN_PATTERN) and not (
        len(pattern) <= _MAX_PATTERN_LENGTH + 1 and expand_name_pattern(pattern, 1)
    ):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "feature_name_pattern must be the first column's name with its number in braces, "
            f"such as emb_{{0}}, and that name must have under {_MAX_PATTERN_LENGTH} characters",
        )


def find_column_names(features: object) -> list[str] | None:
    """Return the column names of a data frame. An Arrow table's `columns` are its values."""
    attribute = "column_names" if hasattr(type(features), "column_names") else "columns"
    columns = getattr(features, attribute, None)
    return None if columns is None else list(map(str, columns))
