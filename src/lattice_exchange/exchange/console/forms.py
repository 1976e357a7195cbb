"""Conversion of submitted fields to wire types, with errors that use the form's own labels."""

import re
from collections.abc import Mapping
from decimal import Decimal
from typing import TypeVar

import msgspec
from msgspec import inspect

from lattice_exchange.protocol.api import MAX_AMOUNT_CENTS
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.protocol.validation_errors import convert_validation_error

StructT = TypeVar("StructT", bound=msgspec.Struct)

_LABELS = {"l2_penalty": "L2 penalty", "max_seller_count": "Most sellers"}
_FILE_LABELS = {"train": "Training set", "validation": "Validation set"}
_AMOUNT_LABELS = {"amount": "the price", "available": "the available balance"}
_AMOUNT_PATTERN = re.compile(r"(?=.*\d)(\d*|[1-9]\d{0,2}(,\d{3})+)(\.\d{0,2})?", re.ASCII)


def convert_fields(
    fields: Mapping[str, object], struct_type: type[StructT], **overrides: object
) -> StructT:
    """Build `struct_type` from the non-empty `fields` of the same names, and `overrides`."""
    values = dict(overrides)
    for field in msgspec.structs.fields(struct_type):
        text = str(fields.get(field.name, "")).strip()
        if field.name not in overrides and (text or field.required):
            values[field.name] = _convert_text(field.name, text, field.type)
    try:
        return msgspec.convert(values, struct_type)
    except msgspec.ValidationError as error:
        raise convert_validation_error(error) from None


def parse_amount_cents(label: str, text: str) -> int | None:
    """Return the cents of an amount in the form in which prices are shown; None if it is empty."""
    if not (text := text.strip()):
        return None
    if _AMOUNT_PATTERN.fullmatch(text):
        amount_cents = 100 * Decimal(text.replace(",", ""))
        if amount_cents <= MAX_AMOUNT_CENTS:
            return int(amount_cents)
    raise LatticeError(
        ErrorCode.INVALID_REQUEST,
        f"{label} must be an amount such as 1,250.00, from 0 to {format_cents(MAX_AMOUNT_CENTS)}",
    )


def label_error_message(message: str) -> str:
    """Replace the parameter names in an API error with the terms of the form and its files."""
    message = re.sub(r"`(\w+_columns?)`", lambda match: f'"{_get_label(match[1])}"', message)
    message = re.sub(
        r"\b(group|label)s\[(\d{1,9})\]",
        lambda match: f"the {match[1]} of data row {int(match[2]) + 1}",
        message,
    )
    if starts_with_id(message):
        return message
    return re.sub(r"\A[a-z]\w*", lambda match: _get_label(match[0]), message)


def starts_with_id(message: str) -> bool:
    """Return whether the first word is a generated ID, such as an approval's, not a parameter."""
    return re.match(r"[a-z]+_[0-9a-f]{16,}\b", message) is not None


def format_error_amounts(message: str) -> str:
    """Replace the cents in an API error with amounts in the form in which prices are shown."""
    message = re.sub(
        r"\bmonthly_limit_cents=(\d+) exceeds (\d+)",
        lambda match: "the monthly limit of {} exceeds {}".format(
            *(format_cents(int(cents)) for cents in match.groups())
        ),
        message,
    )
    return re.sub(
        r"\b(amount|available)_cents=(\d+)",
        lambda match: f"{_AMOUNT_LABELS[match[1]]} of {format_cents(int(match[2]))}",
        message,
    )


def _get_label(name: str) -> str:
    return _LABELS.get(name) or _FILE_LABELS.get(name) or name.replace("_", " ").capitalize()


def _convert_text(name: str, text: str, field_type: object) -> object:
    info = inspect.type_info(field_type)
    if isinstance(info, inspect.UnionType):
        info = info.types[0]
    try:
        # msgspec parses only JSON's numbers, and a browser also submits ".5" and "007".
        value = float(text) if isinstance(info, inspect.IntType | inspect.FloatType) else text
        return msgspec.convert(value, field_type, strict=False)
    except (ValueError, msgspec.ValidationError):
        message = f"{_get_label(name)} must be {_describe_type(info)}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message) from None


def _describe_type(info: inspect.Type) -> str:
    if isinstance(info, inspect.IntType | inspect.FloatType):
        bounds = {"at least": info.ge, "above": info.gt, "at most": info.le, "below": info.lt}
        limits = [f"{word} {bound:,}" for word, bound in bounds.items() if bound is not None]
        noun = "a whole number" if isinstance(info, inspect.IntType) else "a number"
        return ", ".join(filter(None, [noun, " and ".join(limits)]))
    if isinstance(info, inspect.StrType):
        if info.pattern is None:
            return f"plain text of at most {info.max_length} characters"
        return (
            f"at most {info.max_length} letters, digits, underscores, dots and hyphens, and start "
            "with a letter or a digit"
        )
    return "one of the offered choices"
