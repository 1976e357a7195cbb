"""What a simulation reads of a seller."""

import contextlib
from dataclasses import dataclass

import numpy as np

from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.mixtures.payload import Mixture, MixturePayload, decode_mixture
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.valuation.statistics.sketch import NoisyMoments, decode_sketch
from lattice_exchange.valuation.types import ReleasedSketch

_MAX_DISAGREEMENT = 0.5
# A coordinate's variance within a class is about 1 in the reference set.
_MIN_VARIANCE, _MAX_VARIANCE = 1e-3, 1e3
# The sketch's rows are clipped, which contracts its means by at most about this factor.
_MIN_CONTRACTION = 0.05


@dataclass(frozen=True)
class SellerReleases:
    """A listing's stored releases.

    Attributes:
        sketch: The sum of its segments' sketches.
        mixtures: Unproven, and oldest first. Each describes the table as it was at some time.
    """

    sketch: ReleasedSketch
    mixtures: tuple[MixturePayload, ...] = ()

    def select_mixture(self, space: MixtureSpace) -> Mixture | None:
        """Return the most precise of the valid mixtures that agree with the proven sketch."""
        mixtures = []
        for payload in self.mixtures:
            with contextlib.suppress(LatticeError):
                mixtures.append(decode_mixture(payload, space, len(self.sketch.counts)))
        moments = decode_sketch(self.sketch)
        consistent = (x for x in mixtures if _is_consistent(x, moments))
        return max(consistent, key=lambda x: float(np.sum(1 / x.label_deviations)), default=None)


def _is_consistent(mixture: Mixture, sketch: NoisyMoments) -> bool:
    variance = np.average(mixture.variances, weights=mixture.counts) / mixture.centers.shape[1]
    is_plausible = bool(_MIN_VARIANCE <= variance <= _MAX_VARIANCE)
    return is_plausible and _measure_disagreement(mixture, sketch) <= _MAX_DISAGREEMENT


def _measure_disagreement(mixture: Mixture, sketch: NoisyMoments) -> float:
    """Return the squared distance between both releases' label means, less that of their noise.

    It is relative to the variance between the sketch's label means, plus that of one model input.
    """
    counts, dimension = sketch.counts[mixture.classes], sketch.means.shape[1]
    if not counts.any():
        return np.inf
    shares, proven = counts / counts.sum(), sketch.means[mixture.classes].astype(float)
    means = mixture.compute_label_means()[:, :dimension].astype(float)
    contraction = shares @ np.vecdot(proven, means) / (shares @ np.vecdot(means, means) + 1e-9)
    differences = proven - np.clip(contraction, _MIN_CONTRACTION, 1) * means
    # A seller that overstates its noise gains nothing, because denoising then ignores its means.
    noise = sketch.mean_variances[mixture.classes] + mixture.label_deviations.astype(float) ** 2
    offsets = proven - shares @ proven
    excess = shares @ (np.vecdot(differences, differences) - 1.5 * dimension * noise)
    return float(excess / (1 + shares @ np.vecdot(offsets, offsets)))
