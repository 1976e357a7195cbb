"""The worker jobs that prepare a task."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.market.worker_state import (
    load_shared_object,
)
from lattice_exchange.exchange.tasks.task_validation import decode_task, validate_new_task
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object, save_object
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.chunks import derive_task_id
from lattice_exchange.valuation.tasks.baseline import TrainedNetworks
from lattice_exchange.valuation.tasks.free_alternative import TaskFit
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import prepare_task, train_networks
from lattice_exchange.valuation.types import TaskData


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


def fit_model(rows_file: FilePath, fits: Sequence[TaskFit], networks_file: FilePath) -> None:
    """Run one group of the task's fits, and write their `TrainedNetworks`."""
    save_object(train_networks(load_object(rows_file), fits), networks_file)


def write_task(
    context_file: FilePath,
    rows_file: FilePath,
    trained_files: Sequence[FilePath],
    task_file: FilePath,
    networks_file: FilePath,
) -> None:
    """Prepare the task, training only the networks that `trained_files` lack. Write them all."""
    parts: list[TrainedNetworks] = list(map(load_object, trained_files))
    networks = {key: network for part in parts for key, network in part.items()}
    context = load_shared_object(context_file)
    save_object(prepare_task(context, load_object(rows_file), networks=networks), task_file)
    save_object(networks, networks_file)
