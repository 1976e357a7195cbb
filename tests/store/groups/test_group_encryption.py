"""Objects are readable only with the storage key, their group's key and their secret."""

import hashlib

import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.groups.encryption import StorageKey, parse_label
from lattice_exchange.store.groups.records import parse_group_id

STORAGE_KEY = StorageKey(bytes(32))
PLAINTEXT = b"a patient's row" * 10


def test_object_is_read_through_its_wrapped_key():
    key, wrapped_key = STORAGE_KEY.create_group_key()
    name, content = key.encrypt_object("rows", PLAINTEXT, "hash")

    unwrapped_key = STORAGE_KEY.unwrap_group_key(key.group_id, wrapped_key.content)

    assert unwrapped_key.decrypt_object(name, content, "hash") == PLAINTEXT
    assert PLAINTEXT[:15] not in content
    assert name.endswith(hashlib.sha256(content).hexdigest())
    assert (parse_group_id(name), parse_label(name)) == (key.group_id, "rows")
    assert parse_group_id(wrapped_key.name) == key.group_id


def test_other_key_secret_name_or_content_is_refused():
    key, wrapped_key = STORAGE_KEY.create_group_key()
    other_key, _ = STORAGE_KEY.create_group_key()
    name, content = key.encrypt_object("rows", PLAINTEXT, "hash")

    for decrypt in (
        lambda: StorageKey(b"x" * 32).unwrap_group_key(key.group_id, wrapped_key.content),
        lambda: other_key.decrypt_object(name, content, "hash"),
        lambda: key.decrypt_object(name, content),
        lambda: key.decrypt_object(name.replace("rows", "labels"), content, "hash"),
        lambda: key.decrypt_object(name, content[:-1], "hash"),
        lambda: key.decrypt_object(name, content[:5], "hash"),
    ):
        with pytest.raises(LatticeError, match="cannot decrypt"):
            decrypt()


def test_labels_differ_between_owners():
    assert STORAGE_KEY.derive_label("b1", "hash") == STORAGE_KEY.derive_label("b1", "hash")
    assert STORAGE_KEY.derive_label("b1", "hash") != STORAGE_KEY.derive_label("b2", "hash")
