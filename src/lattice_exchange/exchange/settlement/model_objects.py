"""Delivered models, each in a group of its own that its purchase refers to."""

import hashlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.groups.group_store import LOSS_ERRORS, GroupStore

# The model of a build that has lost a race, or whose node has crashed, expires after this time.
_UNREFERENCED_SECONDS = 86_400.0


class StoredModel(NamedTuple):
    """A model file in the object store, which its group's record does not list yet."""

    sha256: str
    group_id: str
    byte_counts: Mapping[str, int]


async def write_model(groups: GroupStore, buyer_id: str, model_file: bytes) -> StoredModel:
    """Store `model_file` durably in a new group."""
    key = await groups.create_group(buyer_id, _UNREFERENCED_SECONDS)
    byte_counts = await groups.write_content(key, "model", model_file)
    return StoredModel(hashlib.sha256(model_file).hexdigest(), key.group_id, byte_counts)


async def read_model(groups: GroupStore, payment_id: str, group_ids: Sequence[str]) -> bytes:
    """Return the file in the group of a delivered purchase, or raise `internal_error`."""
    for group in (await groups.get_groups(group_ids)).values():
        with suppress(*LOSS_ERRORS):
            return await groups.read_content(group.object_names)
    message = f"the model of {payment_id} is lost; the operator must run `lattice ledger verify`"
    raise LatticeError(ErrorCode.INTERNAL_ERROR, message)
