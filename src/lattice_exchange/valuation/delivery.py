"""The model that stored evidence alone can deliver. It costs the sellers no further privacy."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    compute_softmax,
    initialize_parameters,
)
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.calibration import Calibration
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.estimator import compute_consensus, gather_evidence
from lattice_exchange.valuation.experts import ExpertPanel
from lattice_exchange.valuation.market import Market
from lattice_exchange.valuation.mix import Mix
from lattice_exchange.valuation.moments import pool_moments
from lattice_exchange.valuation.predictors import fit_surrogate
from lattice_exchange.valuation.session import TaskSession
from lattice_exchange.valuation.task import PreparedTask
from lattice_exchange.valuation.twin import (
    TrainingSet,
    draw_gaussian_rows,
    get_buyer_set,
    train_briefly,
)

_BLOCK_COUNT = 8
_BLOCK_ROW_COUNT = 16_384
_STEP_COUNT = 3000
# Sharper targets spend the student's capacity on the decision boundary.
_TARGET_SHARPNESS = 1.5
_BUYER_SHARE = 0.01


@dataclass(frozen=True)
class DeliverableModel:
    """A model on `MarketContext.project` inputs, and its gain on the validation set in points."""

    architecture: Architecture
    parameters: FloatArray
    gain: float


def build_deliverable_model(
    context: MarketContext, task: PreparedTask, market: Market, seller_ids: Sequence[str]
) -> DeliverableModel:
    """Return the logistic surrogate, or an MLP distilled from the sellers' evidence."""
    session = TaskSession(task)
    mix = session.estimate_mix(market, [market.profiles[key] for key in seller_ids]).mix
    if task.model.kind == "logistic_regression":
        architecture = Architecture(context.dimension, 0, context.class_count)
        candidates = [fit_surrogate(task, mix).weights.T.ravel()]
    else:
        architecture = Architecture(context.dimension, task.model.hidden_units, context.class_count)
        candidates = list(_distill_evidence(task, mix, architecture))
    gains = [
        session.score_votes(compute_softmax(compute_logits(p, architecture, session.panel.inputs)))
        for p in candidates
    ]
    return DeliverableModel(architecture, candidates[int(np.argmax(gains))], max(gains))


def _distill_evidence(
    task: PreparedTask, mix: Mix, architecture: Architecture
) -> Iterator[FloatArray]:
    """Yield a student of the mixture, then of the consensus, trained on synthetic rows."""
    rng = np.random.default_rng(0)
    buyer, surrogate = get_buyer_set(task), fit_surrogate(task, mix)
    own_model = train_mlp(
        architecture,
        buyer.inputs @ task.standardization,
        task.train.labels,
        l2_penalty=task.model.l2_penalty,
        rng=rng,
    )
    # Rows are drawn like the buyer's, where the model will be used, with the sellers' spread.
    seller_weight = mix.buyer_row_count / float(surrogate.moments.counts.sum())
    moments = pool_moments([task.train_moments, surrogate.moments], [1, seller_weight])
    shares = np.sqrt(moments.counts) / np.sqrt(moments.counts).sum()
    blocks, targets = [], []
    for _ in range(_BLOCK_COUNT):
        labels = np.repeat(np.arange(len(shares)), rng.multinomial(_BLOCK_ROW_COUNT, shares))
        normals = rng.standard_normal((len(labels), architecture.dimension), dtype=np.float32)
        rows = draw_gaussian_rows(moments, labels, normals)
        # Half of the rows lie near real ones, whose shape no Gaussian has.
        rows[::2] = 0.8 * rng.choice(buyer.inputs, len(rows[::2])) + 0.55 * rng.permutation(
            rows[::2]
        )
        own_logits = compute_logits(own_model, architecture, rows @ task.standardization)
        panel = ExpertPanel(task, rows, compute_softmax(own_logits))
        evidence = gather_evidence(task, panel, mix, surrogate, distance=0.0, is_final=False)
        mixture = compute_softmax(_TARGET_SHARPNESS * evidence.predictions.mixture)
        blocks.append(rows)
        targets.append((mixture, compute_consensus(evidence, Calibration.load())))
    parameters = initialize_parameters(architecture, rng)
    for teacher_index in (0, 1):
        taught = TrainingSet(
            np.vstack(blocks), np.hstack([pair[teacher_index] for pair in targets])
        )
        parameters = train_briefly(
            parameters,
            architecture,
            taught,
            buyer,
            masses=((1 - _BUYER_SHARE) * len(taught.inputs), _BUYER_SHARE * len(taught.inputs)),
            l2_penalty=5.0,
            step_count=_STEP_COUNT,
            rng=rng,
        )
        yield parameters
