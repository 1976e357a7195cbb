"""The round of an outcome audit whose answer a seller cannot store. See journal/audit-challenge.md.

It starts from secret random output weights, so large that the softmax is saturated. The loss is
then homogeneous in them, and each row's gradient has a nonnegative component along them, whatever
the row's class. Gradient steps therefore shrink their class-specific part. They leave the part that
all classes share unchanged, since the softmax ignores it.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.arrays import FloatArray


class Challenge(msgspec.Struct, frozen=True):
    """The request of an outcome audit's first round, whose update is judged and then discarded.

    Attributes:
        parameters: Float32 bytes.
        min_descent: The least `Response.descent` that passes.
    """

    parameters: bytes
    learning_rate: float
    min_descent: float


class Response(NamedTuple):
    """How far an update has shrunk each part of the challenge's output weights.

    Attributes:
        descent: Along the class-specific part.
        drift: Along the shared part. Gradient steps add only privacy noise there.
    """

    descent: float
    drift: float


def get_output_weights(parameters: FloatArray, architecture: Architecture) -> FloatArray:
    """Return a view of the output weights, biases and residual weights, with a column per class."""
    row_count = architecture.layer_shapes[-1][0] + 1 + architecture.residual_width
    return parameters[-row_count * architecture.class_count :].reshape(row_count, -1)


def measure_response(challenge: Challenge, architecture: Architecture, update: bytes) -> Response:
    """Compare the well-formed `update` with the parameters of `challenge`."""
    sent, returned = (
        get_output_weights(np.frombuffer(encoded, "<f4"), architecture).astype(np.float64)
        for encoded in (challenge.parameters, update)
    )
    shared = np.broadcast_to(sent.mean(axis=1, keepdims=True), sent.shape)
    parts = (sent - shared, shared)
    return Response(*(float(np.vdot(sent - returned, x) / np.linalg.norm(x)) for x in parts))


def is_challenge_passed(challenge: Challenge, architecture: Architecture, update: bytes) -> bool:
    """Return whether `update` can have come from gradient steps on `challenge.parameters`."""
    descent, drift = measure_response(challenge, architecture, update)
    return descent >= max(challenge.min_descent, abs(drift))
