"""A teacher as a function of its pilots' logits, which a fusion needs too.

Calibration only mixes a pilot's outputs. So one evaluation of the pilots' residual weights, and of
the MLP pilot's hidden layer, serves both the estimate and the delivered model.
"""

from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.models.network import split_layers
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.teachers import Teacher
from lattice_exchange.valuation.pilots.models import SellerPilots

# Smaller relative singular values are the rounding of float32 weights.
_MIN_SINGULAR_VALUE = 1e-6


class PilotMixing(NamedTuple):
    """Matrices with a row for each class. Each is None if the teacher lacks that part.

    Attributes:
        residual: From the pilots' stacked residual logits to the teacher's.
        mlp: From the MLP pilot's projected logits to those of the teacher's MLP. The last column
            has the biases.
    """

    residual: FloatArray | None
    mlp: FloatArray | None

    @classmethod
    def from_teacher(cls, teacher: Teacher, pilots: SellerPilots) -> Self:
        """Solve for the matrices. `teacher` must be built from `pilots`."""
        residual = mlp = None
        if weights := [x.residual_weights for x in teacher.models if len(x.residual_weights)]:
            sources = [x.residual_weights for x in pilots.get_models().values()]
            residual = _solve_mixing(np.hstack([*filter(len, sources)]), np.sum(weights, axis=0))
        if pilots.mlp is not None and teacher.models[-1].architecture.hidden_units:
            (source, source_biases), (target, target_biases) = (
                split_layers(x.parameters, x.architecture)[-1]
                for x in (pilots.mlp, teacher.models[-1])
            )
            matrix = _solve_mixing(source, target)
            mlp = np.column_stack([matrix, target_biases - matrix @ source_biases])
        return cls(residual, mlp)


def _solve_mixing(source: FloatArray, target: FloatArray) -> FloatArray:
    scales = np.linalg.norm(source.astype(float), axis=0).clip(min=np.finfo(np.float32).tiny)
    solution = np.linalg.lstsq(source / scales, target, rcond=_MIN_SINGULAR_VALUE)[0]
    return np.ascontiguousarray(solution.T / scales, np.float32)
