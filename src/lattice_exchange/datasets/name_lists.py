"""Encodes any column names as a `feature_name_pattern` that is short enough for a URL."""

import base64
import re
import zlib
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec

from lattice_exchange.protocol.api import MAX_INPUT_WIDTH

# Common proxies refuse a request line of over 8 KiB.
MAX_NAME_LIST_LENGTH = 6_000
_PREFIX = "list."
_MAX_NAME_LENGTH = 256

_Text = Annotated[str, msgspec.Meta(max_length=_MAX_NAME_LENGTH)]
_Step = Annotated[int, msgspec.Meta(gt=-(10**9), lt=10**9)]
# The text around a name's last number, and that number's difference from the previous one.
_Entry = tuple[_Text, _Step | None, _Text]
_Payload = tuple[bool, Annotated[list[_Entry], msgspec.Meta(max_length=MAX_INPUT_WIDTH)]]


class NameList(NamedTuple):
    """A column name for each feature. With `has_integers`, a data frame's labels are integers."""

    names: tuple[str, ...]
    has_integers: bool = False


def encode_name_list(names: Sequence[str], *, has_integers: bool) -> str:
    """Return the pattern of `names`, or "" if they are too long."""
    entries: list[_Entry] = []
    previous_number = 0
    for name in names:
        if match := re.fullmatch(r"(.*?)([1-9][0-9]{0,8}|0)([^0-9]*)", name[:_MAX_NAME_LENGTH]):
            entries.append((match[1], int(match[2]) - previous_number, match[3]))
            previous_number = int(match[2])
        else:
            entries.append((name, None, ""))
    content = zlib.compress(msgspec.msgpack.encode((has_integers, entries)), 9)
    pattern = _PREFIX + base64.urlsafe_b64encode(content).decode()
    return pattern if decode_name_list(pattern) == (tuple(names), has_integers) else ""


def decode_name_list(pattern: str) -> NameList | None:
    """Return the names in the untrusted `pattern`, or None if it is no valid list."""
    if not pattern.startswith(_PREFIX) or len(pattern) > MAX_NAME_LIST_LENGTH:
        return None
    try:  # Deflate expands at most 1,032-fold.
        content = zlib.decompress(base64.urlsafe_b64decode(pattern.removeprefix(_PREFIX)))
        has_integers, entries = msgspec.msgpack.decode(content, type=_Payload)
    except (ValueError, zlib.error):
        return None
    names, number = [], 0
    for prefix, step, suffix in entries:
        number += step or 0
        names.append(f"{prefix}{'' if step is None else number}{suffix}")
    if len(set(names)) < len(names) or (has_integers and not has_integer_names(names)):
        return None
    return NameList(tuple(names), has_integers)


def has_integer_names(names: Sequence[str]) -> bool:
    """Return whether each of `names` is the text of a non-negative integer."""
    return all(re.fullmatch(r"0|[1-9][0-9]{0,8}", name) for name in names)
