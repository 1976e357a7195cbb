"""The optimizer of Kingma and Ba (2015), on float32 parameters."""

import numpy as np
from numpy import float32
from numpy.typing import ArrayLike

from lattice_exchange.models.compilation import (
    MutableVector,
    Scalar,
    Vector,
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
        value, mean, square = parameters[index], means[index], squares[index]
        # Without the offset, inactive units would decay to subnormal values, which are slow.
        slope = (gradient[index] + penalties[index] * value) / divisor + float32(1e-15)
        mean += mean_rate * (slope - mean)
        square += square_rate * (slope * slope - square)
        parameters[index] = value - step_size * mean / (np.sqrt(square) + float32(1e-8))
        means[index], squares[index], gradient[index] = mean, square, 0
