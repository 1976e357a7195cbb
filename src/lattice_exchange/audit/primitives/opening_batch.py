"""Checks many openings of vector commitments with one multi-scalar multiplication."""

import numpy as np

from lattice_exchange.audit.errors import build_audit_error
from lattice_exchange.audit.primitives.pedersen import is_vector_opening
from lattice_exchange.audit.primitives.scalars import GROUP_ORDER, draw_challenge_scalars
from lattice_exchange.audit.types import PointArray, RandomBytes, ScalarArray


class OpeningBatch:
    """A sum of equations `Com(vector; blinding) = masks + combination of the commitments`.

    Each equation is first multiplied by a weight from `draw_weights`. The prover never learns the
    weights, so a false equation survives with probability 2**-128.
    """

    def __init__(
        self, commitments: PointArray, vector_length: int, random_bytes: RandomBytes
    ) -> None:
        self.commitment_count = len(commitments)
        self.vector_length = vector_length
        self._random_bytes = random_bytes
        self._vector = np.zeros(vector_length, object)
        self._blinding = 0
        self._points = [commitments]
        self._scalars = [np.zeros(len(commitments), object)]

    def draw_weights(self, count: int) -> ScalarArray:
        """Return private weights for `count` equations."""
        return draw_challenge_scalars(self._random_bytes, count)

    def add_equation(
        self,
        *,
        vector: ScalarArray,
        blinding: int,
        masks: PointArray,
        mask_scalars: ScalarArray,
        commitment_scalars: ScalarArray,
    ) -> None:
        """Add an equation whose terms are already weighted."""
        self._vector += vector
        self._blinding += blinding
        self._scalars[0] = (self._scalars[0] + commitment_scalars) % GROUP_ORDER
        self._points.append(masks)
        self._scalars.append(mask_scalars)

    def check_equations(self) -> None:
        """Reject unless every added equation holds."""
        scalars, points = np.concatenate(self._scalars), np.concatenate(self._points)
        if not is_vector_opening(self._vector, self._blinding, scalars, points):
            raise build_audit_error("the responses do not open the commitments")
