"""The worker jobs that prepare a task."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.market.worker_state import (
    load_shared_object,
)
from lattice_exchange.exchange.tasks.task_validation import decode_task, validate_new_task
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object, save_object
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.tasks.baseline import TrainedNetworks
from lattice_exchange.valuation.tasks.free_alternative import TaskFit, run_task_fits
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData


@dataclass(frozen=True)
class TaskUpload:
    """The file of an encoded, untrusted `TaskRequest`, and the schema that it must fit."""

    request_file: FilePath
    context_file: FilePath
    input_width: int
    class_names: Sequence[str]

    def decode_request(self) -> tuple[TaskData, list[str]]:
        """Return the task's data and its subgroup names."""
        request = decode_task_request(load_object(self.request_file))
        return decode_task(request, self.input_width, self.class_names)


class _StoredTaskRequest(TaskRequest, frozen=True, forbid_unknown_fields=False):
    """A task's ID is the hash of its stored request, so that keeps options that were removed."""


def decode_task_request(encoded_request: bytes) -> TaskRequest:
    """Return the request that a node encoded."""
    return msgspec.msgpack.decode(encoded_request, type=_StoredTaskRequest)


def validate_upload(upload: TaskUpload, model: ModelSpec) -> None:
    """Refuse a new task before anything is trained on it."""
    validate_new_task(upload.decode_request()[0], model, len(upload.class_names))


def fit_model(upload: TaskUpload, fit: TaskFit, networks_file: FilePath) -> None:
    """Validate the task, run one of its fits, and write the `TrainedNetworks` of that fit."""
    data, _ = upload.decode_request()
    networks: TrainedNetworks = {}
    run_task_fits(load_shared_object(upload.context_file), data, [fit], networks)
    save_object(networks, networks_file)


def write_task(
    upload: TaskUpload,
    trained_files: Sequence[FilePath],
    task_file: FilePath,
    networks_file: FilePath,
) -> tuple[list[str], bool]:
    """Prepare the task, training only the networks that `trained_files` lack.

    Returns:
        The task's subgroup names, and whether all networks were written to `networks_file`. They
        are not if one of `trained_files` already has them.
    """
    data, group_names = upload.decode_request()
    parts: list[TrainedNetworks] = list(map(load_object, trained_files))
    networks = {key: network for part in parts for key, network in part.items()}
    context = load_shared_object(upload.context_file)
    save_object(prepare_task(context, data, networks=networks), task_file)
    if has_new_networks := all(len(part) < len(networks) for part in parts):
        save_object(networks, networks_file)
    return group_names, has_new_networks
