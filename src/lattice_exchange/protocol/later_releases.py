"""Tolerance for what a later release adds to a response or to a stored record."""

import enum
import types
import typing
from contextlib import suppress
from typing import Any, TypeVar

import msgspec

from lattice_exchange.protocol.formats import decode_record

T = TypeVar("T")


def decode_open_json(data: bytes | str, record_type: type[T]) -> T:
    """Like `decode_record`, but ignore unknown fields, and keep unknown enumeration values as text.

    It is for responses. A request with either is refused, because it may be misspelled.
    """
    try:
        return decode_record(data, record_type, msgspec.json.decode)
    except msgspec.ValidationError:
        return typing.cast(T, _convert_value(msgspec.json.decode(data), record_type))


def encode_update(record: object, previous: bytes | None) -> bytes:
    """Encode `record` as MessagePack, with the fields of `previous` that its type does not know."""
    encoded = msgspec.msgpack.encode(record)
    if previous is None or not isinstance(record, msgspec.Struct):
        return encoded
    try:
        known = msgspec.msgpack.encode(msgspec.msgpack.decode(previous, type=type(record)))
    except msgspec.DecodeError:  # `record` replaces a value of another type.
        return encoded
    if known == previous:
        return encoded
    old_value, known_value, new_value = map(msgspec.msgpack.decode, (previous, known, encoded))
    _copy_unknown_fields(old_value, known_value, new_value)
    return msgspec.msgpack.encode(new_value)


def _copy_unknown_fields(old: object, known: object, new: object) -> None:
    """Add to `new` what `old` has and `known` lacks. A list's item keeps them only if unchanged."""
    if isinstance(old, dict) and isinstance(known, dict) and isinstance(new, dict):
        for key, value in old.items():
            if key not in known:
                new.setdefault(key, value)
            elif key in new:
                _copy_unknown_fields(value, known[key], new[key])
    elif isinstance(old, list) and isinstance(known, list) and isinstance(new, list):
        for old_item, known_item, new_item in zip(old, known, new, strict=False):
            if known_item == new_item:
                _copy_unknown_fields(old_item, known_item, new_item)


def _convert_value(value: Any, annotation: Any) -> Any:
    try:
        return msgspec.convert(value, annotation, str_keys=True)
    except msgspec.ValidationError:
        origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
        if isinstance(value, str) and (
            origin is typing.Literal or isinstance(annotation, enum.EnumType)
        ):
            return value
        if origin is typing.Annotated:
            return _convert_value(value, arguments[0])
        if origin in (typing.Union, types.UnionType):
            for member in arguments:
                with suppress(msgspec.ValidationError):
                    return _convert_value(value, member)
        elif isinstance(value, list) and (origin in (list, set, frozenset) or ... in arguments):
            return origin(_convert_value(item, arguments[0]) for item in value)
        elif isinstance(value, dict) and origin is dict:
            key_type, item_type = arguments
            return {
                _convert_value(k, key_type): _convert_value(v, item_type) for k, v in value.items()
            }
        elif isinstance(value, dict) and isinstance(origin or annotation, msgspec.StructMeta):
            with suppress(TypeError):  # A required field is absent.
                return _convert_struct(value, annotation)
        raise


def _convert_struct(value: dict[str, Any], annotation: Any) -> msgspec.Struct:
    fields = [item for item in msgspec.structs.fields(annotation) if item.encode_name in value]
    values = {item.name: _convert_value(value[item.encode_name], item.type) for item in fields}
    # A constructor may validate its enumerations, so their unknown values are set afterwards.
    unknown_values = {
        item.name: values.pop(item.name)
        for item in fields
        if not item.required
        and isinstance(values[item.name], str)
        and not _is_known(values[item.name], item.type)
    }
    record: msgspec.Struct = (typing.get_origin(annotation) or annotation)(**values)
    for name, text in unknown_values.items():
        msgspec.structs.force_setattr(record, name, text)
    return record


def _is_known(text: str, annotation: Any) -> bool:
    with suppress(msgspec.ValidationError):
        msgspec.convert(text, annotation)
        return True
    return False
