"""The worker jobs that prepare a task."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from lattice_exchange.exchange.market.worker_state import (
    load_shared_object,
)
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.exchange.workers.cache_files import FilePath, save_object
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.valuation.tasks.baseline import FreeModel
from lattice_exchange.valuation.tasks.free_alternative import TaskFit, run_task_fit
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
        request = msgspec.msgpack.decode(Path(self.request_file).read_bytes(), type=TaskRequest)
        return decode_task(request, self.input_width, self.class_names)


def fit_model(upload: TaskUpload, fit: TaskFit) -> FreeModel:
    """Validate the task, and run one of its fits."""
    data, _ = upload.decode_request()
    return run_task_fit(load_shared_object(upload.context_file), data, fit)


def write_task(
    upload: TaskUpload, models: Mapping[TaskFit, FreeModel], output_file: FilePath
) -> list[str]:
    """Prepare the task from the results of `fit_model`, and return its subgroup names."""
    data, group_names = upload.decode_request()
    context = load_shared_object(upload.context_file)
    save_object(prepare_task(context, data, models), output_file)
    return group_names
