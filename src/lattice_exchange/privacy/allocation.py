"""How a batch's ceiling is divided among purposes, and how its reserve is released.

The shares scale with the ceiling. At the default rho of 1.478, a first listing takes 0.281 of the
sketch share and 0.559 of the pilot share. The reserve is 0.44. The remaining 0.198 pays for
repeated class counts (0.044), audits and later pilots (0.106), and stored counts and jobs (0.047).
"""

import msgspec
from msgspec.structs import replace

from lattice_exchange.protocol.gateway.message_types import Purpose

# A second sketch has half of the first one's rho.
_SECOND_SKETCH_SHARE = 0.098
_TRAINING_SHARE_WITHOUT_RESERVE = 0.15


class Allocation(msgspec.Struct, frozen=True):
    """Shares of the ceiling's rho, which sum to 1. No release is ever charged to `reserve`."""

    sketch: float
    pilot: float
    training: float
    reserve: float = 0.0

    def get_share(self, purpose: Purpose) -> float:
        """Return the share that `purpose` may spend."""
        return {"sketch": self.sketch, "pilot": self.pilot, "training": self.training}[purpose]

    def spend_reserve(self) -> "Allocation":
        """Return the allocation after a change of schema: for a second sketch, and its pilots."""
        sketch_share = min(self.reserve, _SECOND_SKETCH_SHARE)
        pilot_share = self.pilot + self.reserve - sketch_share
        return replace(self, sketch=self.sketch + sketch_share, pilot=pilot_share, reserve=0.0)

    def give_up_reserve(self) -> "Allocation":
        """Return the allocation whose reserve pays for the current schema's pilots and jobs."""
        training_share = min(self.reserve, max(_TRAINING_SHARE_WITHOUT_RESERVE - self.training, 0))
        pilot_share = self.pilot + self.reserve - training_share
        return replace(
            self, pilot=pilot_share, training=self.training + training_share, reserve=0.0
        )


DEFAULT_ALLOCATION = Allocation(sketch=0.22, pilot=0.45, training=0.032, reserve=0.298)
