"""The model that stored evidence alone can deliver. It costs the sellers no further privacy."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.estimator import fit_linear_model
from lattice_exchange.valuation.experts import ExpertPanel, sum_votes
from lattice_exchange.valuation.market import Market
from lattice_exchange.valuation.task import PreparedTask
from lattice_exchange.valuation.valuator import Valuator

_SAMPLE_COUNT = 120_000


@dataclass(frozen=True)
class DeliverableModel:
    """A model on `MarketContext.project` inputs, and its gain on the validation set in points."""

    architecture: Architecture
    parameters: FloatArray
    gain: float


def build_deliverable_model(
    context: MarketContext, task: PreparedTask, market: Market, seller_ids: Sequence[str]
) -> DeliverableModel:
    """Return the logistic surrogate, or an MLP distilled from the sellers' experts."""
    valuator = Valuator(context, task)
    mix, _ = valuator.estimate_mix(market, [market.profiles[key] for key in seller_ids])
    if task.model.kind == "logistic_regression":
        architecture = Architecture(context.dimension, 0, context.class_count)
        parameters = fit_linear_model(task, mix).T.ravel()
    else:
        rng = np.random.default_rng(0)
        rows = task.train.inputs[:, :-1]
        first, second = rows[rng.integers(len(rows), size=(2, _SAMPLE_COUNT))]
        inputs = first + 0.7 * (second - rows.mean(axis=0))
        panel = ExpertPanel(task, inputs)
        votes = sum_votes([panel.get_expert(p) for p in mix.profiles], mix.seller_masses)
        architecture = Architecture(context.dimension, task.model.hidden_units, context.class_count)
        parameters = train_mlp(
            architecture, inputs, votes / votes.sum(axis=0), l2_penalty=1.0, rng=rng, epoch_count=8
        )
    return DeliverableModel(
        architecture, parameters, valuator.score_parameters(architecture, parameters)
    )
