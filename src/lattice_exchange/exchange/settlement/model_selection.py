"""The worker's part of a delivery: build the candidate models, and keep the best."""

from typing import NamedTuple

from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.worker_state import MarketFiles
from lattice_exchange.exchange.settlement.purchases import ModelSource, PurchasedModel
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.valuation.estimation.delivery import (
    build_deliverable_model,
    compute_model_gain,
)
from lattice_exchange.valuation.pilots.coordinator import (
    PilotResult,
    decode_parameters,
    encode_parameters,
)


class SelectedModel(NamedTuple):
    """A model, and its gain on the task in points."""

    source: ModelSource
    gain: float
    model: PurchasedModel


def select_model(
    files: MarketFiles, task_file: FilePath, seller_ids: list[str], job_results: list[PilotResult]
) -> SelectedModel:
    """Return the best of the model from stored evidence and each job's last checkpoint."""
    session = worker_state.load_valuator(task_file).session

    def score_model(source: ModelSource, model: PurchasedModel) -> SelectedModel:
        parameters = decode_parameters(model.parameters)
        return SelectedModel(
            source, compute_model_gain(session, model.architecture, parameters), model
        )

    context, market = (
        worker_state.load_shared_object(files.context),
        worker_state.load_market(files),
    )
    architecture, parameters = build_deliverable_model(context, session, market, seller_ids)
    candidates = [
        score_model("surrogate", PurchasedModel(architecture, encode_parameters(parameters))),
        *(
            score_model(
                "training_job", PurchasedModel(x.architecture, x.checkpoints[-1].parameters)
            )
            for x in job_results
        ),
    ]
    return max(candidates, key=lambda candidate: candidate.gain)
