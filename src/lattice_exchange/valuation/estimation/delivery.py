"""The model that stored evidence alone can deliver. It costs the sellers no further privacy."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    compute_softmax,
    initialize_parameters,
)
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.calibration import Calibration
from lattice_exchange.valuation.estimation.estimator import (
    compute_consensus,
    gather_evidence,
    list_teachers,
)
from lattice_exchange.valuation.estimation.experts import ExpertPanel
from lattice_exchange.valuation.estimation.mlp_surrogate import (
    TrainingSet,
    get_buyer_set,
    train_on_sources,
)
from lattice_exchange.valuation.estimation.predictors import Surrogate, fit_surrogate
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.statistics.moments import ClassMoments, pool_moments
from lattice_exchange.valuation.tasks.task import PreparedTask

_BLOCK_COUNT = 4
_BLOCK_ROW_COUNT = 16_384
_STEP_COUNT = 2_000
_L2_PENALTY = 5.0
# The share of the loss that the buyer's real rows and labels carry.
_BUYER_SHARE = 0.02
# Half of the synthetic rows are this sum of a real row, whose shape no Gaussian has, and of noise.
_REAL_ROW_FACTOR, _NOISE_FACTOR = 0.9, 0.44


def build_deliverable_model(
    context: MarketContext, session: TaskSession, market: Market, seller_ids: Sequence[str]
) -> tuple[Architecture, FloatArray]:
    """Return the logistic surrogate, or an MLP distilled from the sellers' evidence.

    The parameters apply to `MarketContext.project_features` inputs.
    """
    task = session.task
    mix = session.estimate_mix(market, [market.profiles[key] for key in seller_ids]).mix
    surrogate = fit_surrogate(task, mix)
    class_count, dimension = task.train_moments.means.shape
    if task.model.kind == "logistic_regression":
        weights = max(
            (surrogate.adjusted_weights, surrogate.weights),
            key=lambda w: session.score_votes(compute_softmax(session.panel.predict_linear(w))),
        )
        return Architecture(dimension, 0, class_count), weights.T.ravel()
    architecture = Architecture(dimension, task.model.hidden_units, class_count)
    rng = np.random.default_rng(0)
    labelled = _label_synthetic_rows(context, session, mix, surrogate, architecture, rng)
    row_count = len(labelled.inputs)
    return architecture, train_on_sources(
        initialize_parameters(architecture, rng),
        architecture,
        labelled,
        get_buyer_set(task),
        masses=((1 - _BUYER_SHARE) * row_count, _BUYER_SHARE * row_count),
        l2_penalty=_L2_PENALTY,
        step_count=_STEP_COUNT,
        rng=rng,
    )


def compute_model_gain(
    session: TaskSession, architecture: Architecture, parameters: FloatArray
) -> float:
    """Return the gain of a model on model inputs over the task's baseline, in points."""
    logits = compute_logits(parameters, architecture, session.panel.inputs)
    return session.score_votes(compute_softmax(logits))


def _predict_teachers(
    task: PreparedTask, panel: ExpertPanel, mix: Mix, surrogate: Surrogate, public: FloatArray
) -> list[FloatArray]:
    evidence = gather_evidence(task, panel, mix, surrogate, distance=0.0, is_final=False)
    return list_teachers(evidence, compute_consensus(evidence, Calibration.load_file()), public)


def _label_synthetic_rows(
    context: MarketContext,
    session: TaskSession,
    mix: Mix,
    surrogate: Surrogate,
    architecture: Architecture,
    rng: np.random.Generator,
) -> TrainingSet:
    """Draw rows like the buyer's, and label them by the teacher that scores best on the task."""
    task = session.task
    teachers = _predict_teachers(task, session.panel, mix, surrogate, task.reference_probabilities)
    teacher_index = int(np.argmax([*map(task.scorer.compute_score, teachers)]))
    inputs, labels = get_buyer_set(task).inputs, task.train.labels
    reference_inputs = context.project_features(context.reference_features)
    real_inputs = np.vstack([inputs, inputs, reference_inputs])
    if teacher_index == len(teachers) - 1:
        inputs = np.vstack([inputs, reference_inputs])
        labels = np.concatenate([labels, context.reference_labels])
    # The task keeps only its models' predictions, so the one that this teacher needs is retrained.
    buyer_model = train_mlp(
        architecture,
        inputs @ task.standardization,
        labels,
        l2_penalty=task.model.l2_penalty,
        rng=rng,
    )

    def label_rows(rows: FloatArray) -> FloatArray:
        own = compute_softmax(
            compute_logits(buyer_model, architecture, rows @ task.standardization)
        )
        panel = ExpertPanel(task, rows, own)
        return _predict_teachers(task, panel, mix, surrogate, own)[teacher_index]

    seller_weight = mix.buyer_row_count / float(surrogate.moments.counts.sum())
    moments = pool_moments([task.train_moments, surrogate.moments], [1, seller_weight])
    blocks = [_draw_rows(moments, real_inputs, rng) for _ in range(_BLOCK_COUNT)]
    return TrainingSet(np.vstack(blocks), np.hstack([*map(label_rows, blocks)]))


def _draw_rows(
    moments: ClassMoments, real_inputs: FloatArray, rng: np.random.Generator
) -> FloatArray:
    shares = np.sqrt(moments.counts) / np.sqrt(moments.counts).sum()
    labels = np.repeat(np.arange(len(shares)), rng.multinomial(_BLOCK_ROW_COUNT, shares))
    normals = rng.standard_normal((len(labels), real_inputs.shape[1]), dtype=np.float32)
    rows = draw_gaussian_rows(moments, labels, normals)
    noise = rng.permutation(rows[::2])
    rows[::2] = _REAL_ROW_FACTOR * rng.choice(real_inputs, len(noise)) + _NOISE_FACTOR * noise
    return rows
