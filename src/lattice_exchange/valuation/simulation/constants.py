"""The fitted correction of a simulated score, and the model of its remaining error."""

import functools
from importlib import resources

import msgspec

from lattice_exchange.valuation.estimation.constants import CONSTANTS_FILE_NAME, FittedMarkets
from lattice_exchange.valuation.estimation.error_model import ErrorModel
from lattice_exchange.valuation.estimation.score_model import ScoreModel
from lattice_exchange.valuation.simulation.measurements import Measurements


class SimulationConstants(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The result of `python -m calibration.simulated_fit`."""

    markets: FittedMarkets
    score_model: ScoreModel
    error_model: ErrorModel

    def correct_score(self, measurements: Measurements) -> tuple[float, tuple[float, float]]:
        """Return the median of real training's score, and its 90% interval."""
        score = self.score_model.predict_score(measurements.build_score_inputs())
        margins = self.error_model.predict_margins(measurements.build_error_inputs(score))
        return score, margins.compute_interval(score)


@functools.cache
def load_simulation_constants() -> SimulationConstants:
    """Return the constants that ship with the package."""
    content = (resources.files(__package__) / CONSTANTS_FILE_NAME).read_bytes()
    return msgspec.json.decode(content, type=SimulationConstants)
