"""Objects' names, and the stored form of their content.

A name is a path of letters, digits, `_`, `-` and `.`, in which no component starts with a dot. A
name that ends with `.SHA256` (64 hexadecimal digits) is *hashed*, and its content is stored as it
is. Other content is followed by a SHA-256 of the name and content. So every copy can be verified
without any key.
"""

import hashlib
import re
from collections.abc import Container, Iterable

from lattice_exchange.objects.base import MAX_OBJECT_BYTES
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MAX_NAME_LENGTH = 200
CHECKSUM_BYTES = 32

_NAME_PATTERN = re.compile(r"[\w-][\w.-]*(/[\w-][\w.-]*)*", re.ASCII)
_DIGEST_PATTERN = re.compile(r"\.([0-9a-f]{64})\Z")


def compute_digest(content: bytes) -> str:
    """Return the hexadecimal SHA-256 digest of `content`."""
    return hashlib.sha256(content).hexdigest()


def build_hashed_name(stem: str, content: bytes) -> str:
    """Return `stem`, a dot and the digest of `content`."""
    return f"{stem}.{compute_digest(content)}"


def is_valid_name(name: str) -> bool:
    """Return whether `name` can name an object."""
    return len(name) <= MAX_NAME_LENGTH and _NAME_PATTERN.fullmatch(name) is not None


def require_valid_name(name: str) -> None:
    """Raise `invalid_request` unless `name` can name an object."""
    if not is_valid_name(name):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"an object's name must be a relative path of at most {MAX_NAME_LENGTH} letters, "
            f"digits, '_', '-' and '.', with no leading dots, got {name[:MAX_NAME_LENGTH]!r}",
        )


def require_valid_prefix(prefix: str) -> None:
    """Raise `invalid_request` unless a name can start with `prefix`."""
    if not is_valid_name(prefix):
        require_valid_name(prefix + "_")


def list_enclosing_paths(name: str) -> list[str]:
    """Return each path whose deletion includes `name`, from the outermost to `name` itself."""
    components = name.split("/")
    return ["/".join(components[: index + 1]) for index in range(len(components))]


def is_enclosed(name: str, paths: Container[str]) -> bool:
    """Return whether `name` is one of `paths`, or is under one."""
    return any(path in paths for path in list_enclosing_paths(name))


def select_enclosing_paths(names: Iterable[str], paths: Container[str]) -> set[str]:
    """Return those of `paths` that include one of `names`."""
    return {path for name in names for path in list_enclosing_paths(name) if path in paths}


def encode_content(name: str, content: bytes) -> bytes:
    """Return the stored form of `content`. It does not compare a hashed name with `content`."""
    require_valid_name(name)
    if len(content) > MAX_OBJECT_BYTES:
        message = f"the object {name} has {len(content)} bytes, above {MAX_OBJECT_BYTES}"
        raise LatticeError(ErrorCode.LIMIT_EXCEEDED, message)
    return content if _DIGEST_PATTERN.search(name) else content + _compute_checksum(name, content)


def decode_content(name: str, stored: bytes) -> bytes | None:
    """Return the content in `stored`, or None if it does not match its hash."""
    if match := _DIGEST_PATTERN.search(name):
        return stored if compute_digest(stored) == match[1] else None
    content = stored[:-CHECKSUM_BYTES]
    return content if _compute_checksum(name, content) == stored[-CHECKSUM_BYTES:] else None


def _compute_checksum(name: str, content: bytes) -> bytes:
    checksum = hashlib.sha256(name.encode() + b"\0")
    checksum.update(content)
    return checksum.digest()
