"""Decoding of records that carry a `format_version`. See docs/reference/formats.md."""

import contextlib
import functools
import operator
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

T = TypeVar("T")


def require_format_version(
    name: str, version: int, expected_version: int, earlier_versions: tuple[int, ...] = ()
) -> None:
    """Raise `unsupported_version` unless `version` is the expected or a readable earlier one."""
    if version != expected_version and version not in earlier_versions:
        raise LatticeError(
            ErrorCode.UNSUPPORTED_VERSION,
            f"{name} has format version {version}, expected {expected_version}; "
            "use the release of lattice-exchange that wrote it",
        )


def decode_record(
    data: bytes | str, record_type: type[T], decode: Callable[..., Any] = msgspec.msgpack.decode
) -> T:
    """Decode `data`, and require the default `format_version` of each record in it that has one.

    The versions are read first, because the other fields of another version may not decode. A
    type that also decodes earlier versions lists them in the class variable `EARLIER_VERSIONS`.

    Raises:
        LatticeError: `unsupported_version`.
        msgspec.DecodeError: `data` has the expected versions or none, and is not a `record_type`.
    """
    if (header_type := _get_header_type(record_type)) is not None:  # type: ignore[arg-type]
        with contextlib.suppress(msgspec.DecodeError):
            decode(data, type=header_type)
    record: T = decode(data, type=record_type)
    return record


@functools.cache
def _get_header_type(record_type: Any) -> Any:
    return _build_header_type(inspect.type_info(record_type))


def _build_header_type(info: inspect.Type) -> Any:
    """Return a type that decodes and checks only the versions in `info`, or None if it has none."""
    if isinstance(info, inspect.StructType):
        return _build_struct_header_type(info)
    if isinstance(info, inspect.CollectionType):
        item_type = _build_header_type(info.item_type)
        return item_type and list[item_type]  # type: ignore[valid-type]
    if isinstance(info, inspect.DictType):
        value_type = _build_header_type(info.value_type)
        return value_type and dict[Any, value_type]  # type: ignore[valid-type]
    if isinstance(info, inspect.UnionType):
        member_types = [item for item in map(_build_header_type, info.types) if item]
        return functools.reduce(operator.or_, member_types, None)
    return None


def _build_struct_header_type(info: inspect.StructType) -> Any:
    name = info.cls.__name__.lstrip("_")
    fields: list[tuple[str, Any, Any]] = [
        (field.encode_name, header_type | None, None)
        for field in info.fields
        if (header_type := _build_header_type(field.type))
    ]
    namespace = {}
    if version := next((item for item in info.fields if item.name == "format_version"), None):
        fields.append((version.name, int, version.default))
        namespace["__post_init__"] = lambda header: require_format_version(
            name, header.format_version, version.default, getattr(info.cls, "EARLIER_VERSIONS", ())
        )
    if not fields:
        return None
    return msgspec.defstruct(
        name, fields, namespace=namespace, tag=info.tag, tag_field=info.tag_field
    )
