"""How a buyer undoes the weights that a crafted validation set gave a delivered model."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.network import Layer, apply_layers
from lattice_exchange.models.stacking import fit_stack
from lattice_exchange.protocol.arrays import FloatArray
from testing.cheating.fabrication import Records


def refit_models(
    models: Sequence[Sequence[Layer]], validation: Records, features: FloatArray
) -> FloatArray:
    """Return the refitted logits of `features`.

    Args:
        models: The honest task's free model, the crafted task's, and the delivered model. The
            difference of the last two is the seller's part, which is rescaled.
    """
    validation = validation.select_rows(np.argsort(validation.labels, kind="stable"))

    def list_sources(rows: FloatArray) -> list[FloatArray]:
        honest, crafted, delivered = (apply_layers(layers, rows) for layers in models)
        return [honest, crafted, delivered - crafted]

    fitted, scored = list_sources(validation.features), list_sources(features)
    return scored[0] + fit_stack(fitted[0], fitted, validation.labels).combine_sources(scored)
