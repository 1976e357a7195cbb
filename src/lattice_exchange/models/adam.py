"""The optimizer of Kingma and Ba (2015), on float32 parameters."""

import numpy as np
from numpy import float32
from numpy.typing import ArrayLike

from lattice_exchange.models.compilation import (
    MutableVector,
    Scalar,
    Vector,
    compile_inline,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.protocol.arrays import FloatArray

MomentDecays = tuple[float, float]
DEFAULT_MOMENT_DECAYS = (0.9, 0.999)


def compute_bias_corrections(steps: ArrayLike, decays: MomentDecays) -> FloatArray:
    """Return the factor of the learning rate at `steps`, which count from 1."""
    return np.asarray(np.sqrt(1 - np.power(decays[1], steps)) / (1 - np.power(decays[0], steps)))


class Adam:
    """Updates `parameters` in place. It adds `penalties * parameters` to each gradient."""

    def __init__(
        self,
        parameters: FloatArray,
        penalties: FloatArray,
        *,
        first_moment_decay: float = DEFAULT_MOMENT_DECAYS[0],
        second_moment_decay: float = DEFAULT_MOMENT_DECAYS[1],
    ) -> None:
        self._state = parameters, np.zeros_like(parameters), np.zeros_like(parameters), penalties
        self._decays = first_moment_decay, second_moment_decay
        self._step_count = 0

    def apply_gradient(self, gradient: FloatArray, learning_rate: float) -> None:
        """Take one step."""
        self._step_count += 1
        step_size = learning_rate * float(compute_bias_corrections(self._step_count, self._decays))
        rates = pack_floats(1 - np.array(self._decays))
        update_parameters(*self._state, gradient.astype(float32), 1, step_size, rates)


@compile_inline
def compute_adam_step(
    slope: Scalar, mean: Scalar, square: Scalar, mean_rate: Scalar, square_rate: Scalar
) -> tuple[Scalar, Scalar, Scalar]:
    """Return a parameter's decrease for a step size of 1, and its new moments."""
    # Without the offset, inactive units would decay to subnormal values, which are slow.
    value = slope + float32(1e-15)
    new_mean = mean + mean_rate * (value - mean)
    new_square = square + square_rate * (value * value - square)
    return new_mean / (np.sqrt(new_square) + float32(1e-8)), new_mean, new_square


@compile_kernel
def update_parameters(
    parameters: MutableVector,
    means: MutableVector,
    squares: MutableVector,
    penalties: Vector,
    gradient: MutableVector,
    divisor: Scalar,
    step_size: Scalar,
    moment_rates: Vector,
) -> None:
    """Take one step on the penalized `gradient` over `divisor`, and set `gradient` to zero."""
    mean_rate, square_rate = moment_rates[0], moment_rates[1]
    for index in range(len(parameters)):
        slope = (gradient[index] + penalties[index] * parameters[index]) / divisor
        change, means[index], squares[index] = compute_adam_step(
            slope, means[index], squares[index], mean_rate, square_rate
        )
        parameters[index] -= step_size * change
        gradient[index] = 0
