"""The worker's part of a delivery: build the candidate models, and keep the best."""

from typing import NamedTuple

from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.worker_state import MarketFiles
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.models.export import Layer, fold_transform
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import Architecture, split_layers
from lattice_exchange.protocol.api_payments import ModelSource
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.delivery import (
    build_deliverable_model,
    compute_model_gain,
)
from lattice_exchange.valuation.pilots.coordinator import PilotResult, decode_parameters


class SelectedModel(NamedTuple):
    """A model on the encoder's original features, and its gain on the task in points."""

    source: ModelSource
    gain: float
    layers: tuple[Layer, ...]


def select_model(
    files: MarketFiles, task_file: FilePath, seller_ids: list[str], job_results: list[PilotResult]
) -> SelectedModel:
    """Return the best of the free model, the model from stored evidence, and each job's."""
    session = worker_state.load_valuator(task_file).session
    context, market = (
        worker_state.load_shared_object(files.context),
        worker_state.load_market(files),
    )

    def score_model(
        source: ModelSource, architecture: Architecture, parameters: FloatArray
    ) -> SelectedModel:
        matrix = get_input_scale(context.dimension) * context.transform.projection
        layers = fold_transform(
            split_layers(parameters, architecture), context.transform.mean, matrix
        )
        return SelectedModel(
            source, compute_model_gain(session, architecture, parameters), tuple(layers)
        )

    candidates = [
        SelectedModel("free_alternative", session.task.free_gain, session.task.free_model.layers),
        score_model("surrogate", *build_deliverable_model(context, session, market, seller_ids)),
        *(
            score_model(
                "training_job", x.architecture, decode_parameters(x.checkpoints[-1].parameters)
            )
            for x in job_results
        ),
    ]
    return max(candidates, key=lambda candidate: candidate.gain)
