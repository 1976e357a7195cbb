"""Where releases up to 0.5.0 stored tasks, for their migration and their backups' verification."""

import msgspec

from lattice_exchange.exchange.tasks.task_store import build_task_key
from lattice_exchange.store.blobs import CHUNK_PREFIX

TASK_CHUNK_PREFIX = f"{CHUNK_PREFIX}task/"
# It is followed by a buyer and the hash of a chunk that only nodes' disks have.
LOCATION_PREFIX = "chunk-location/"


class PlaintextTask(msgspec.Struct, frozen=True):
    """The fields of a task's document that name its request and its chunks."""

    buyer_id: str
    task_id: str
    expires_at: float | None = None
    chunk_hashes: tuple[str, ...] = ()
    format_version: int = 1

    @property
    def request_key(self) -> str:
        """The key of the blob of its request."""
        return f"{build_task_key(self.buyer_id, self.task_id)}/{self.expires_at or 'retained'}"


def build_chunk_key(buyer_id: str, chunk_hash: str) -> str:
    """Return the key of the document that holds a chunk's bytes."""
    return f"{TASK_CHUNK_PREFIX}{buyer_id}/{chunk_hash}"
