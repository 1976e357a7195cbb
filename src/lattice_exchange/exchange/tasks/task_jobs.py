"""The worker jobs that prepare a task."""

from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from lattice_exchange.exchange.market.worker_state import (
    load_shared_object,
)
from lattice_exchange.exchange.tasks.task_validation import decode_task, validate_new_task
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object, save_object
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.chunks import derive_task_id
from lattice_exchange.valuation.tasks.baseline import Network, TrainedNetworks
from lattice_exchange.valuation.tasks.free_alternative import TaskFit
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import prepare_task, train_networks
from lattice_exchange.valuation.types import TaskData

# Each task stores its networks again, so a sweep over models must not accumulate them.
_MAX_UNUSED_NETWORK_BYTES = 8 * 2**20


@dataclass(frozen=True)
class TaskUpload:
    """The files of an untrusted `TaskRequest` and its chunks, and the schema that it must fit."""

    request_file: FilePath
    chunk_files: Mapping[str, FilePath]
    context_file: FilePath
    input_width: int
    class_names: Sequence[str]

    def decode_request(self) -> tuple[TaskData, list[str]]:
        """Return the task's data and its subgroup names."""
        return decode_task(self.load_request(), self.input_width, self.class_names, self.load_chunk)

    def load_request(self) -> TaskRequest:
        """Return the request, whose large features are in chunks."""
        return decode_task_request(load_object(self.request_file))

    def load_chunk(self, chunk_hash: str) -> memoryview:
        """Map one chunk into memory."""
        return memoryview(load_object(self.chunk_files[chunk_hash]))


class _StoredTaskRequest(TaskRequest, frozen=True, forbid_unknown_fields=False):
    """A task's ID is the hash of its stored request, so that keeps options that were removed."""


def decode_task_request(encoded_request: bytes) -> TaskRequest:
    """Return the request that a node encoded."""
    return msgspec.msgpack.decode(encoded_request, type=_StoredTaskRequest)


def hash_upload(upload: TaskUpload) -> str:
    """Return the task's ID."""
    return derive_task_id(upload.load_request(), upload.load_chunk)


def write_standardized_task(upload: TaskUpload, rows_file: FilePath, is_new: bool) -> list[str]:
    """Write the `StandardizedTask` that the later jobs map, and return its subgroup names.

    A new task is refused here, before anything is trained on it.
    """
    request = upload.load_request()
    data, group_names = decode_task(
        request, upload.input_width, upload.class_names, upload.load_chunk
    )
    if is_new:
        validate_new_task(data, request.model, len(upload.class_names))
    save_object(standardize_task(load_shared_object(upload.context_file), data), rows_file)
    return group_names


def fit_model(
    rows_file: FilePath,
    fits: Sequence[TaskFit],
    known_file: FilePath | None,
    networks_file: FilePath,
) -> None:
    """Run one group of the task's fits, and write the `TrainedNetworks` that `known_file` lacks."""
    known_networks = load_object(known_file) if known_file else None
    save_object(train_networks(load_object(rows_file), fits, known_networks), networks_file)


def write_task(
    context_file: FilePath,
    rows_file: FilePath,
    trained_files: Sequence[FilePath],
    task_file: FilePath,
    networks_file: FilePath,
) -> None:
    """Prepare the task, training only the networks that `trained_files` lack.

    `networks_file` gets the task's networks, and the most recent of earlier tasks.
    """
    networks = _RecordedNetworks(x for file in trained_files for x in load_object(file).items())
    context = load_shared_object(context_file)
    save_object(prepare_task(context, load_object(rows_file), networks=networks), task_file)
    unused = [item for item in networks.items() if item[0] not in networks.used_networks]
    byte_counts = np.cumsum([parameters.nbytes for _, (_, parameters) in reversed(unused)])
    dropped_count = np.count_nonzero(byte_counts > _MAX_UNUSED_NETWORK_BYTES)
    save_object(dict(unused[dropped_count:]) | networks.used_networks, networks_file)


class _RecordedNetworks(TrainedNetworks):
    def __init__(self, items: Iterable[tuple[Hashable, Network]]) -> None:
        super().__init__(items)
        self.used_networks: TrainedNetworks = {}

    def __getitem__(self, key: Hashable) -> Network:
        return self.used_networks.setdefault(key, super().__getitem__(key))
