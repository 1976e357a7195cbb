"""Decoding of records that carry a `format_version`. docs/formats.md lists the formats."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

T = TypeVar("T")


class _VersionHeader(msgspec.Struct):
    format_version: int


def require_format_version(name: str, version: int, expected_version: int) -> None:
    """Raise `unsupported_version` unless the format called `name` has `expected_version`."""
    if version != expected_version:
        raise LatticeError(
            ErrorCode.UNSUPPORTED_VERSION,
            f"{name} has format version {version}, expected {expected_version}; "
            "use the release of lattice-exchange that wrote it",
        )


def decode_record(
    data: bytes | str, record_type: type[T], decode: Callable[..., Any] = msgspec.msgpack.decode
) -> T:
    """Decode `data`, and require the default of `record_type.format_version` if there is one.

    The version is read first, because the other fields of another version may not decode.

    Raises:
        LatticeError: `unsupported_version`.
        msgspec.DecodeError: `data` has the expected version or none, and is not a `record_type`.
    """
    if (expected_version := _get_default_version(record_type)) is not None:  # type: ignore[arg-type]
        with contextlib.suppress(msgspec.DecodeError):
            version = decode(data, type=_VersionHeader).format_version
            require_format_version(record_type.__name__.lstrip("_"), version, expected_version)
    record: T = decode(data, type=record_type)
    return record


@functools.cache
def _get_default_version(record_type: Any) -> int | None:
    if "format_version" not in getattr(record_type, "__struct_fields__", ()):
        return None
    defaults = {field.name: field.default for field in msgspec.structs.fields(record_type)}
    return int(defaults["format_version"])
