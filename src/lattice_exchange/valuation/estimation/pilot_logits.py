"""The costly parts of sellers' models on a task's validation rows, each evaluated once."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask


def evaluate_models(
    task: PreparedTask, cache: ResultCache, key: str, models: Sequence[FullWidthModel]
) -> list[FloatArray]:
    """Return each model's logits. `key` identifies their residual weights and their only MLP."""
    linear = [model.parameters for model in models if not model.architecture.hidden_units]
    linear_logits = iter(task.validation_blocks.compute_linear_logits(linear) if linear else ())
    logits = [
        _get_mlp_logits(task, cache, key, x) if x.architecture.hidden_units else next(linear_logits)
        for x in models
    ]
    if indices := [index for index, model in enumerate(models) if len(model.residual_weights)]:
        parts = _get_residual_logits(task, cache, key, models).reshape(-1, *logits[0].shape)
        for index, part in zip(indices, parts, strict=True):
            logits[index] = logits[index] + part
    return logits


def evaluate_teacher(
    task: PreparedTask, cache: ResultCache, profile: SellerProfile
) -> tuple[FloatArray, FloatArray | None]:
    """Return the teacher's projected logits, and what the dropped columns add if it reads them."""
    kind, key, pilots = task.model.kind, profile.evidence_id, profile.pilots
    mixing, mlp_logits = profile.pilot_mixings[kind], None
    if mixing.mlp is not None and pilots.mlp is not None:
        mlp_logits = mixing.mlp[:, :-1] @ _get_mlp_logits(task, cache, key, pilots.mlp)
        mlp_logits += mixing.mlp[:, -1:]
    logits = profile.teachers[kind].compute_projected_logits(task.validation_blocks, mlp_logits)
    if mixing.residual is None:
        return logits, None
    models = list(pilots.get_models().values())
    return logits, mixing.residual @ _get_residual_logits(task, cache, key, models)


def _get_mlp_logits(
    task: PreparedTask, cache: ResultCache, key: str, model: FullWidthModel
) -> FloatArray:
    return cache.get_local_value(
        ("mlp_logits", key),
        lambda: task.validation_blocks.compute_logits(model.parameters, model.architecture),
    )


def _get_residual_logits(
    task: PreparedTask, cache: ResultCache, key: str, models: Sequence[FullWidthModel]
) -> FloatArray:
    """Stack the residual logits of those `models` that have some, from one pass over the rows."""
    weights = [model.residual_weights for model in models if len(model.residual_weights)]
    return cache.get_local_value(
        ("residual_logits", key),
        lambda: task.validation_residuals.apply_weights(np.hstack(weights)),
    )
