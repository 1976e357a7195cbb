"""The keys of groups, and the encryption of their objects with AES-256-GCM.

Invariants:
    1. The market's storage key wraps each group's random key. A wrapped key is an object under
       `keys/`, and never enters the store, whose log and archive would retain it.
    2. An object's key is derived from its group's key and a `secret`. For a chunk of rows, that is
       the hash of its plaintext, which only the encrypted requests of its tasks contain. A chunk
       thus becomes unreadable with its last task, even if other tasks keep its group alive.
    3. An object's name ends with the SHA-256 hash of its ciphertext, so servers, archives and
       backups verify and copy it without any key.
"""

import hmac
import secrets
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lattice_exchange.objects.names import build_hashed_name
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.groups.records import (
    build_key_name,
    build_object_path,
    create_group_id,
)

KEY_BYTES = 32
_FORMAT_VERSION = b"\x01"
_NONCE_BYTES = 12
_TAG_BYTES = 16
_HEADER_BYTES = len(_FORMAT_VERSION) + _NONCE_BYTES


class EncryptedObject(NamedTuple):
    """The arguments of `ObjectStore.put_object`."""

    name: str
    content: bytes


class GroupKey:
    """Encrypts and decrypts the objects of one group."""

    def __init__(self, group_id: str, key: bytes) -> None:
        self.group_id = group_id
        self._key = key

    def encrypt_object(
        self, label: str, plaintext: bytes | memoryview, secret: str = ""
    ) -> EncryptedObject:
        """Return a new object, whose name contains `label`."""
        stem = f"{build_object_path(self.group_id)}/{label}"
        content = _encrypt(_derive_key(self._key, "object", secret), stem, plaintext)
        return EncryptedObject(build_hashed_name(stem, content), content)

    def decrypt_object(self, name: str, content: bytes, secret: str = "") -> bytes:
        """Return the plaintext of the object `name`, or raise `internal_error`."""
        return _decrypt(_derive_key(self._key, "object", secret), name.rpartition(".")[0], content)


class StorageKey:
    """The market's secret, without which no object can be read."""

    def __init__(self, key: bytes) -> None:
        self._key = key

    @property
    def fingerprint(self) -> str:
        """A public value that identifies the key."""
        return _derive_key(self._key, "fingerprint", "").hex()[:16]

    def create_group_key(self, id_prefix: str = "") -> tuple[GroupKey, EncryptedObject]:
        """Return the key of a new group, and its wrapped form."""
        group_id, key = create_group_id(id_prefix), secrets.token_bytes(KEY_BYTES)
        wrapping_key, name = _derive_key(self._key, "wrapping", group_id), build_key_name(group_id)
        return GroupKey(group_id, key), EncryptedObject(name, _encrypt(wrapping_key, name, key))

    def unwrap_group_key(self, group_id: str, content: bytes) -> GroupKey:
        """Return the key in the `content` of its object, or raise `internal_error`."""
        wrapping_key = _derive_key(self._key, "wrapping", group_id)
        return GroupKey(group_id, _decrypt(wrapping_key, build_key_name(group_id), content))

    def derive_label(self, owner_id: str, content_hash: str) -> str:
        """Return a name for an owner's content that does not reveal `content_hash`."""
        return _derive_key(self._key, "label", f"{owner_id}/{content_hash}").hex()[:32]


def parse_label(object_name: str) -> str:
    """Return the `label` with which an object was encrypted."""
    return object_name.rpartition("/")[2].rpartition(".")[0]


def _derive_key(key: bytes, purpose: str, context: str) -> bytes:
    return hmac.digest(key, f"{purpose}\0{context}".encode(), "sha256")


def _encrypt(key: bytes, stem: str, plaintext: bytes | memoryview) -> bytes:
    """The stem of the name is authenticated, so that no object can stand in for another."""
    nonce = secrets.token_bytes(_NONCE_BYTES)
    return _FORMAT_VERSION + nonce + AESGCM(key).encrypt(nonce, plaintext, stem.encode())


def _decrypt(key: bytes, stem: str, content: bytes) -> bytes:
    view = memoryview(content)
    if len(content) >= _HEADER_BYTES + _TAG_BYTES and content.startswith(_FORMAT_VERSION):
        nonce = view[len(_FORMAT_VERSION) : _HEADER_BYTES]
        try:
            return AESGCM(key).decrypt(nonce, view[_HEADER_BYTES:], stem.encode())
        except InvalidTag:
            pass
    raise LatticeError(
        ErrorCode.INTERNAL_ERROR,
        f"cannot decrypt the object {stem}: it is damaged, or storage_key_file is not the market's",
    )
