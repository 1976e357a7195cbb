"""The network that a fusion is, on the encoder's original features."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.datasets.transform import PublicTransform
from lattice_exchange.models.export import fold_transform
from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import Layer, split_layers
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.fusion.task_fusion import Fusion, TaskFusion
from lattice_exchange.valuation.pilots.fusion import combine_mix


class _Member(NamedTuple):
    """One fused model: the logits of `layers`, plus `centered features @ linear_weights`."""

    layers: Sequence[Layer]
    linear_weights: FloatArray | float = 0.0


def build_fused_layers(
    transform: PublicTransform, task_fusion: TaskFusion, fusion: Fusion
) -> tuple[Layer, ...]:
    """Return layers whose logits on the validation rows are `fusion.logits`.

    A logistic task gets one layer. An MLP has the hidden units of every fused model, and two for
    each class that carry the linear part. That exposes the pilots, so it must not reach a buyer.
    """
    free_members = [_Member(model.layers) for model in task_fusion.task.free_models]
    source_members = [
        [_fold_model(transform, model) for model in task_fusion.adapt_models(source)]
        for source in fusion.sources
    ]
    members = [*free_members, *(member for group in source_members for member in group)]

    def combine_members(values: Sequence[FloatArray]) -> FloatArray:
        remaining, free = iter(values), task_fusion.ensemble.fit
        free_logits = free.combine_models([next(remaining) for _ in free_members])
        terms = [
            task_fusion.get_source_fit(source).compute_terms(
                free, free_logits, [next(remaining) for _ in group]
            )
            for source, group in zip(fusion.sources, source_members, strict=True)
        ]
        return (
            combine_mix(free, free_logits, terms, fusion.stack)
            + task_fusion.ensemble.decision_offsets
        )

    # The fusion is affine in each column, so it maps coefficients as it maps logits. Its constant,
    # which the last column receives, belongs to the biases only.
    combined = combine_members(_list_coefficients(members, transform.mean)).T
    weights, biases = combined[:-2] - combined[-1], combined[-2]
    if task_fusion.task.model.kind != "mlp":
        return ((weights, biases),)
    linear, output_weights = np.split(weights, [transform.input_width])
    # relu(z) - relu(-z) = z.
    linear, identity = np.hstack([linear, -linear]), np.eye(len(biases))
    hidden_layers = [
        (linear, -transform.mean @ linear),
        *(x for m in members for x in m.layers[:-1]),
    ]
    hidden_weights, hidden_biases = map(np.hstack, zip(*hidden_layers, strict=True))
    return (
        (hidden_weights, hidden_biases),
        (np.vstack([identity, -identity, output_weights]), biases - hidden_biases[: len(biases)]),
    )


def collect_pilot_units(
    transform: PublicTransform, task_fusion: TaskFusion, fusion: Fusion
) -> FloatArray | None:
    """Return the input weights of the sellers' hidden units as columns, if the fusion has any."""
    models = (model for source in fusion.sources for model in task_fusion.adapt_models(source))
    weights = [layer[0] for model in models for layer in _fold_model(transform, model).layers[:-1]]
    return np.hstack(weights) if weights else None


def _fold_model(transform: PublicTransform, model: FullWidthModel) -> _Member:
    layers = split_layers(model.parameters, model.architecture)
    matrix = get_input_scale(transform.dimension) * transform.projection
    return _Member(
        fold_transform(layers, transform.mean, matrix),
        transform.fold_residual_weights(model.residual_weights),
    )


def _list_coefficients(members: Sequence[_Member], mean: FloatArray) -> list[FloatArray]:
    """Return each member's logits as coefficients of the features, all hidden units, 1 and 0."""
    unit_counts = [len(x.layers[0][1]) if len(x.layers) > 1 else 0 for x in members]
    stops = len(mean) + np.cumsum(unit_counts)
    matrices = []
    for member, unit_count, stop in zip(members, unit_counts, stops, strict=True):
        weights, biases = member.layers[-1]
        matrix = np.zeros((stops[-1] + 2, len(biases)))
        matrix[: len(mean)] = member.linear_weights
        matrix[-2] = biases - mean @ matrix[: len(mean)]
        matrix[slice(stop - unit_count, stop) if unit_count else slice(len(mean))] += weights
        matrices.append(matrix.T)
    return matrices
