"""A labelled feature table, and the validation that every input format shares."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Literal, get_args

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.limits import (
    MAX_LABEL_LENGTH,
    MAX_ROW_COUNT,
    require_at_most,
)
from lattice_exchange.protocol.api import MAX_INPUT_WIDTH
from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

Role = Literal["label", "group", "patient", "site", "record"]

ROLES: tuple[Role, ...] = get_args(Role)
ID_ROLES: tuple[Role, ...] = ("patient", "record")
MISSING_CATEGORY = "(missing)"
MISSING_VALUE_SPELLINGS = ("", "NA", "N/A", "n/a", "#N/A", "NULL", "null", "\\N", "<NA>")
_SPREADSHEET_ERRORS = ("#DIV/0!", "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#NULL!")
_NULL_SPELLINGS = ("NaN", "-nan", "NaT", "N.A.", "#NA", "(null)", "<null>", "?", ".")
_LETTER_CASES = (str, str.lower, str.upper, str.capitalize)
_MISSING_LABELS = [
    spell(text)
    for text in (*MISSING_VALUE_SPELLINGS, *_NULL_SPELLINGS, *_SPREADSHEET_ERRORS, MISSING_CATEGORY)
    for spell in _LETTER_CASES
]
# These can name a class. As an ID, each would unite all the rows that lack one.
_ID_PLACEHOLDERS = ("none", "unknown", "missing", "undefined", "-", "--")
_MISSING_IDS = [*_MISSING_LABELS, *(spell(x) for x in _ID_PLACEHOLDERS for spell in _LETTER_CASES)]
# Codes for an unknown patient, as `fillna(-1)` writes them.
_MISSING_PATIENT_NUMBERS = (-1, *(1 - 10**digit_count for digit_count in range(1, 10)))
_MISSING_PATIENTS = [
    f"{number}{suffix}" for number in _MISSING_PATIENT_NUMBERS for suffix in ("", ".0", ",0", ".00")
]
_EXPONENT_FORM_PATTERN = re.compile(r"[+-]?\d(?:[.,](\d+))?[eE]\+(\d{1,3})")
_UNSIGNED_EXPONENT_FORM_PATTERN = re.compile(r"\d[.,](\d+)[eE](\d{1,3})")
# A float64 holds every integer of up to 15 digits, and a spreadsheet prints up to 11 in full.
_MAX_EXACT_EXPONENT = 14
_MAX_UNROUNDED_EXPONENT = 10
# "NA" can name a region, so it does not count for a group or a site.
_MISSING_CATEGORIES = [text for text in _MISSING_LABELS if text.upper() != "NA"]
_NUMERIC_KINDS = "biuf"
_TIME_TYPES = frozenset([np.datetime64, np.timedelta64])


@dataclass(frozen=True)
class ColumnNames:
    """Names of the columns (or NPZ arrays) that are not features. None finds the usual names.

    A named column must exist, unless its role is in `optional_roles`. `record` has no usual name.
    `excluded` names other numeric columns, such as an age. They must exist too, unless
    `has_optional_exclusions` is set. `encoding` is that of a CSV file which is not Unicode. The
    caller ignores the values of `ignored_roles`, so those can be read without it.
    """

    label: str | None = None
    group: str | None = None
    patient: str | None = None
    site: str | None = None
    record: str | None = None
    optional_roles: tuple[Role, ...] = ()
    excluded: tuple[str, ...] = ()
    has_optional_exclusions: bool = False
    ignored_roles: tuple[Role, ...] = ()
    encoding: str | None = None

    def list_required_roles(self) -> list[Role]:
        """Return the roles whose named column must exist."""
        return [role for role in ROLES if getattr(self, role) and role not in self.optional_roles]


@dataclass(frozen=True)
class ColumnUsage:
    """How the columns (or arrays) of a source were read. A source without names has none.

    Attributes:
        names: Every name that `ColumnNames.excluded` may have.
        feature_sources: The column of each feature.
        ignored_names: The columns that are no feature, label or ID, and that no caller has named.
        problems: For each ignored column that may be a feature, its cause and its remedy.
    """

    names: tuple[str, ...] = ()
    feature_sources: tuple[str, ...] = ()
    ignored_names: tuple[str, ...] = ()
    problems: tuple[str, ...] = ()


@dataclass(frozen=True)
class Table:
    """Validated rows. The arrays other than `features` hold int64 values or trimmed text.

    Attributes:
        features: Shape (row_count, width), finite and C-contiguous.
        labels: Shape (row_count,). `labels.encode_labels` maps them to class indices.
        groups: The subgroup of each row, for gains by subgroup.
        patients: The patient of each row, for patient-level privacy.
        sites: The origin of each row, for partitioning.
        record_ids: The identifier of each row, which a clinic keeps across exports.
        first_row_index: Index of the first row in the whole table, if this is one block.
        feature_names: The name of each feature, for `feature_order.align_features`. Empty if the
            source is an array or has numbered columns.
        has_text_labels: The source stores its labels as strings. False for CSV, which has no types.
        encoder_hashes: The encoders that the rows name in the column of `encoder_ids`.
        class_list: The source's names for its label indices. `labels` has the names.
        scaled_ids: The IDs of each decimal column with their trailing zeros.
    """

    features: NDArray[np.float32]
    labels: NDArray[Any]
    groups: NDArray[Any] | None = None
    patients: NDArray[Any] | None = None
    sites: NDArray[Any] | None = None
    record_ids: NDArray[Any] | None = None
    first_row_index: int = 0
    feature_names: tuple[str, ...] = ()
    has_text_labels: bool = False
    usage: ColumnUsage = ColumnUsage()
    encoder_hashes: frozenset[str] = frozenset()
    class_list: ClassList | None = None
    scaled_ids: Mapping[Role, NDArray[np.str_]] = field(default_factory=dict)


@dataclass(frozen=True)
class RawBlock:
    """Rows as a format reader decoded them.

    Attributes:
        progress: The completed and the total amount of the source, in rows or bytes.
        has_untyped_labels: A string label may stand for a number or a boolean, as in a CSV file.
        class_lists: The names of a role's integer values. Only those of the first block are used.
    """

    features: NDArray[Any]
    categories: Mapping[Role, NDArray[Any]]
    progress: tuple[int, int]
    feature_names: tuple[str, ...] = ()
    has_untyped_labels: bool = False
    usage: ColumnUsage = ColumnUsage()
    class_lists: Mapping[Role, ClassList] = field(default_factory=dict)
    encoder_hashes: frozenset[str] = frozenset()


def build_file_error(message: str) -> LatticeError:
    """Return an `invalid_file` error. `message` must not contain a record's values."""
    return LatticeError(ErrorCode.INVALID_FILE, message)


def validate_shapes(
    feature_shape: tuple[int, ...], category_shapes: Mapping[Role, tuple[int, ...]]
) -> None:
    """Check the declared shapes of a whole table, before any row is read."""
    if feature_shape[:1] == (0,):
        raise LatticeError(ErrorCode.EMPTY_DATASET, "the table has no data rows")
    if len(feature_shape) != 2 or min(feature_shape) < 1:
        raise LatticeError(
            ErrorCode.WRONG_WIDTH,
            f"features must have shape (row_count, width), got {feature_shape}",
        )
    row_count, width = feature_shape
    require_at_most("the row count", row_count, MAX_ROW_COUNT)
    require_at_most("the feature width", width, MAX_INPUT_WIDTH)
    for role, shape in category_shapes.items():
        if shape not in ((row_count,), (row_count, 1)):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"expected one {role} for each of the {row_count} rows, got shape {shape}",
            )


def validate_block(
    block: RawBlock,
    first_row_index: int,
    expected_width: int | None,
    *,
    keeps_float16: bool = False,
) -> Table:
    """Convert `block` to canonical types. Errors name rows and columns, never values."""
    width = block.features.shape[1]
    require_at_most("the row count", first_row_index + len(block.features), MAX_ROW_COUNT)
    require_at_most("the feature width", width, MAX_INPUT_WIDTH)
    if expected_width is not None and width != expected_width:
        raise LatticeError(
            ErrorCode.WRONG_WIDTH,
            f"expected {expected_width} features in data row {first_row_index + 1}, got {width}",
        )
    categories = {
        role: _convert_categories(values.reshape(-1), role, first_row_index)
        for role, values in block.categories.items()
    }
    for role, class_list in block.class_lists.items():
        names = class_list.decode_indices(categories[role], role, first_row_index)
        categories[role] = _convert_categories(names, role, first_row_index)
    dtype = np.float16 if keeps_float16 and block.features.dtype == np.float16 else np.float32
    column_names = block.usage.feature_sources
    return Table(
        features=_convert_features(block.features, column_names, first_row_index, dtype),
        labels=categories["label"],
        groups=categories.get("group"),
        patients=categories.get("patient"),
        sites=categories.get("site"),
        record_ids=categories.get("record"),
        first_row_index=first_row_index,
        feature_names=block.feature_names,
        has_text_labels=not block.has_untyped_labels
        and all(isinstance(label, str | bytes) for label in block.categories["label"].flat),
        usage=block.usage,
        encoder_hashes=block.encoder_hashes,
        class_list=block.class_lists.get("label"),
        scaled_ids={
            role: np.array([f"{x:f}" if isinstance(x, Decimal) else "" for x in values.flat])
            for role, values in block.categories.items()
            if role in ID_ROLES and values.dtype.kind == "O" and Decimal in map(type, values.flat)
        },
    )


def _convert_features(
    values: NDArray[Any], column_names: Sequence[str], first_row_index: int, dtype: type
) -> NDArray[Any]:
    def describe_value(flat_index: int, problem: str) -> str:
        row_index, index = divmod(flat_index, values.shape[1])
        message = f"feature {index + 1} of data row {first_row_index + row_index + 1} is {problem}"
        if column_names:
            message += f": correct column {column_names[index]!r}, or name it in `excluded_columns`"
        return message

    if values.dtype.kind not in _NUMERIC_KINDS + "O":
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"features must be real numbers, got dtype {values.dtype.str}",
        )
    with np.errstate(over="ignore"):
        try:
            if values.dtype.kind == "O" and _TIME_TYPES.intersection(map(type, values.flat)):
                raise TypeError  # NumPy would convert NaT to a finite number.
            features: NDArray[Any] = np.ascontiguousarray(values, dtype=dtype)
        except (TypeError, ValueError, OverflowError):
            index = next((i for i, value in enumerate(values.flat) if not _is_number(value)), 0)
            problem = describe_value(index, "missing or not a number")
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"features must be real numbers, but {problem}"
            ) from None
    is_finite = np.isfinite(features)
    if not is_finite.all():
        problem = "empty, NaN, infinite or beyond the range of float32"
        raise LatticeError(
            ErrorCode.NON_FINITE_VALUE, describe_value(int(is_finite.argmin()), problem)
        )
    return features


def _is_number(value: Any) -> bool:
    try:
        float(value)
    except (TypeError, ValueError, OverflowError):
        return False
    return type(value) not in _TIME_TYPES


def find_missing_labels(labels: NDArray[np.str_]) -> BoolArray:
    """Return which of the trimmed `labels` are spellings of a missing value."""
    return np.isin(labels, _MISSING_LABELS)


def convert_ids(values: NDArray[Any], role: Role) -> NDArray[Any]:
    """Return a column of IDs as `validate_block` does. A missing one is `MISSING_CATEGORY`."""
    return _convert_categories(values, role, first_row_index=0, allows_missing=True)


def _format_decimal_id(value: Decimal) -> str:
    """Return `value` without the trailing zeros that only its column's scale gives it."""
    text = f"{value:f}"
    return text.rstrip("0").removesuffix(".") if "." in text else text


def _convert_categories(
    values: NDArray[Any], role: Role, first_row_index: int, *, allows_missing: bool = False
) -> NDArray[Any]:
    has_placeholder = (
        role == "patient"
        and values.dtype.kind in "if"
        and np.isin(values, _MISSING_PATIENT_NUMBERS).any()
    )
    if values.dtype.kind in "iu" and values.max() < 2**63 and not has_placeholder:
        return values.astype(np.int64)
    is_float = values.dtype.kind == "f"
    if is_float and role in ID_ROLES:
        is_rounded = np.abs(values) >= 2.0 ** (np.finfo(values.dtype).nmant + 1)
        _refuse_rounded_ids(np.flatnonzero(is_rounded).tolist(), role, first_row_index)
    if is_float and _find_integers(values).all() and not has_placeholder:
        return values.astype(np.int64)
    if is_float and role in ID_ROLES:
        values = np.array([np.format_float_positional(value, trim="-") for value in values])
    elif is_float:  # An integer is spelled as in a block that has only integers.
        is_integer = _find_integers(values)
        integers = np.where(is_integer, values, 0).astype(np.int64)
        values = np.where(is_integer, integers.astype(str), values.astype(str))
    text = convert_to_text(values, role)
    spellings: Sequence[str] = _MISSING_LABELS if role == "label" else _MISSING_CATEGORIES
    if role in ID_ROLES:
        rounded_indices = _find_rounded_ids(text) + _find_rounded_unsigned_ids(text)
        _refuse_rounded_ids(rounded_indices, role, first_row_index)
        spellings = _MISSING_IDS + _MISSING_PATIENTS * (role == "patient")
    is_missing: BoolArray = np.isin(text, spellings)
    if values.dtype.kind == "O":
        is_missing |= np.array([value is None for value in values])
    if not is_missing.any():
        return text
    if allows_missing or role not in ("label", "patient"):
        return np.where(is_missing, MISSING_CATEGORY, text)
    is_code = text[is_missing.argmax()] in _MISSING_PATIENTS
    raise LatticeError(
        ErrorCode.UNKNOWN_LABEL if role == "label" else ErrorCode.INVALID_REQUEST,
        f"data row {first_row_index + int(is_missing.argmax()) + 1} has no {role}"
        + ": a negative placeholder would unite all such rows as one patient" * is_code,
    )


def _find_integers(values: NDArray[Any]) -> BoolArray:
    is_integer: BoolArray = (np.abs(values) < np.float64(2**53)) & (values == np.trunc(values))
    return is_integer


def _find_rounded_unsigned_ids(text: NDArray[np.str_]) -> list[int]:
    """Return the indices of the IDs such as 4.10001E11, unless one of them has all its digits.

    Java writes exact values in this form, and omits only their trailing zeros.
    """
    has_separator = (np.strings.find(text, ".") == 1) | (np.strings.find(text, ",") == 1)
    matches = {
        index: match
        for index in np.flatnonzero(has_separator).tolist()
        if (match := _UNSIGNED_EXPONENT_FORM_PATTERN.fullmatch(text[index]))
    }
    is_exact = any(int(match[2]) <= len(match[1]) for match in matches.values())
    return [
        i for i, match in matches.items() if not is_exact or int(match[2]) > _MAX_EXACT_EXPONENT
    ]


def _find_rounded_ids(text: NDArray[np.str_]) -> list[int]:
    """Return the indices of the IDs in exponent form, such as 4.10001E+11, that lack digits."""
    indices = np.flatnonzero(np.strings.find(text, "+") > 0).tolist()
    rounded_indices = []
    for index in indices:
        if match := _EXPONENT_FORM_PATTERN.fullmatch(text[index]):
            exponent = int(match[2])
            has_all_digits = exponent <= min(len(match[1] or ""), _MAX_EXACT_EXPONENT)
            # Among IDs in full, R writes an exact 100000 as the shorter 1e+05.
            is_short_form = len(match[0]) <= exponent <= _MAX_UNROUNDED_EXPONENT
            if not (has_all_digits or (is_short_form and len(indices) < len(text))):
                rounded_indices.append(index)
    return rounded_indices


def _refuse_rounded_ids(indices: Sequence[int], role: Role, first_row_index: int) -> None:
    if indices:
        raise build_file_error(
            f"the {role} ID of data row {first_row_index + indices[0] + 1} is a floating-point "
            "number that may have lost digits: export the IDs as text or integers, and do not "
            "save the file from a spreadsheet"
        )


def _normalize_item(item: object, role: Role) -> object:
    if item is np.ma.masked:
        return ""
    if isinstance(item, Decimal) and role in ID_ROLES:
        return _format_decimal_id(item)
    if isinstance(item, Decimal) and item.is_zero():  # With ten decimal places, it prints "0E-10".
        return f"{item:f}"
    return item.decode() if isinstance(item, bytes) else item


def convert_to_text(values: NDArray[Any], role: Role) -> NDArray[np.str_]:
    try:
        if values.dtype.kind in "SO":
            values = np.fromiter((_normalize_item(x, role) for x in values), object, len(values))
    except UnicodeDecodeError:
        raise build_file_error(
            f"the {role} column has bytes that are not UTF-8: convert it to text"
        ) from None
    # Variable-width strings first: a fixed-width array gives every row the longest value's size.
    text = np.strings.strip(values.astype(np.dtypes.StringDType()))
    length = int(np.strings.str_len(text).max(initial=1))
    require_at_most(f"the length of a {role}", length, MAX_LABEL_LENGTH)
    return text.astype(f"U{length}")
