"""Everything known about one commitment, in the form that valuations read."""

import functools
import hashlib
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.network import Architecture, compute_logits
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.market.prior import MarketPrior
from lattice_exchange.valuation.pilots.consistency import compute_share_error
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.models import (
    PilotModel,
    SellerPilots,
    build_seller_pilots,
    select_best_result,
    train_sketch_model,
)
from lattice_exchange.valuation.statistics.clones import is_reference_copy
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.distance import Embedding, embed_moments
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint, build_fingerprint
from lattice_exchange.valuation.statistics.gaussian import SiteDensity
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.operator_task import OperatorTask
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.statistics.surrogate import train_surrogate
from lattice_exchange.valuation.types import ReleasedSketch


@dataclass(frozen=True)
class PilotCurve:
    """A pilot's checkpoints, in order of effective size.

    Attributes:
        parameters: Shape (checkpoint_count, parameter_count).
    """

    pilot_id: str
    seller_ids: tuple[str, ...]
    architecture: Architecture
    effective_sizes: tuple[float, ...]
    parameters: FloatArray

    @classmethod
    def from_result(cls, result: PilotResult) -> Self:
        """Decode `result`, which must have a checkpoint."""
        model = PilotModel.from_result(result)
        return cls(
            result.pilot_id,
            result.seller_ids,
            model.architecture,
            (model.effective_row_count,),
            model.parameters[None],
        )


@dataclass(frozen=True)
class SellerProfile:
    """One commitment's evidence. It depends on other sellers only through the market prior.

    Attributes:
        evidence_id: A cache key for the commitment, its denoised moments, the prior's noise and its
            pilots. It does not cover `listing_sequence`.
        row_count: The audited size.
        fingerprint: The moments before shrinkage, for clone detection.
        is_reference_copy: Whether the table was made from the public reference set.
        prior_noise: See `MarketPrior.noise`.
        linear_weights: The logistic surrogate of this seller.
        operator_gains: The gain on the operator's task, in points, by the kind of model sold: that
            surrogate's, or for the MLP the better of it and the pilot.
        pilot_share_errors: The result of `compute_share_error` for each kind that has a pilot.
        sketch_model: The logistic model of this sketch without the market prior, which would
            credit the seller with the other sellers' evidence.
    """

    seller_id: str
    commitment_id: str
    listing_sequence: int
    evidence_id: str
    row_count: int
    moments: ClassMoments
    fingerprint: Fingerprint
    is_reference_copy: bool
    prior_noise: float
    embedding: Embedding
    density: SiteDensity
    linear_weights: FloatArray
    operator_gains: dict[ModelKind, float]
    pilot_share_errors: dict[ModelKind, float]
    logistic_pilot: PilotCurve | None
    mlp_pilot: PilotCurve | None
    pilots: SellerPilots
    sketch_model: FullWidthModel

    @functools.cached_property
    def logistic_offset(self) -> FloatArray | None:
        """The logistic pilot's weights minus the surrogate's, at an equal variance of the logits.

        Clipping makes a pilot overconfident, most of all on wrong labels, which is no evidence
        about the real optimum.
        """
        if self.logistic_pilot is None:
            return None
        shares, (_, covariance) = self.moments.shares, self.moments.compute_total_moments()
        pilot_weights = self.logistic_pilot.parameters[-1].reshape(-1, len(shares)).T
        pair = np.stack([pilot_weights, self.linear_weights])
        pair -= (shares @ pair)[:, None]
        slopes = pair[:, :, :-1]
        pilot_variance, surrogate_variance = np.vecdot(slopes @ covariance, slopes) @ shares
        scale = math.sqrt(surrogate_variance / max(pilot_variance, 1e-9))
        offset: FloatArray = scale * pair[0] - pair[1]
        return offset


def build_seller_profile(
    context: MarketContext,
    prior: MarketPrior,
    *,
    seller_id: str,
    commitment_id: str,
    listing_sequence: int,
    sketch: ReleasedSketch,
    pilots: Sequence[PilotResult],
) -> SellerProfile:
    """Denoise `sketch` and attach the best pilot of each kind that ran on this commitment alone.

    Raises:
        LatticeError: `numerical_failure` if the sketch gives no finite model.
    """
    noisy = decode_sketch(sketch)
    moments = denoise_moments(noisy, prior.moments)
    fingerprint = build_fingerprint(noisy, moments)
    operator_task = context.operator_task
    weights = train_surrogate(moments, operator_task.train, operator_task.baseline_weights)
    solo_results = [result for result in pilots if result.seller_ids == (seller_id,)]
    seller_pilots = build_seller_pilots(solo_results)
    curves = {
        is_mlp: PilotCurve.from_result(result)
        for is_mlp in (False, True)
        if (result := select_best_result(solo_results, is_mlp=is_mlp))
    }
    return SellerProfile(
        seller_id=seller_id,
        commitment_id=commitment_id,
        listing_sequence=listing_sequence,
        evidence_id=f"{commitment_id}-{_hash_evidence(moments, prior, curves.values())}",
        row_count=sketch.credited_row_count,
        moments=moments,
        fingerprint=fingerprint,
        is_reference_copy=is_reference_copy(fingerprint, context.reference_table_moments),
        prior_noise=prior.noise,
        embedding=embed_moments(moments),
        density=SiteDensity.from_moments(moments),
        linear_weights=weights,
        operator_gains=_measure_operator_gains(operator_task, weights, curves.get(True)),
        pilot_share_errors={
            ("mlp" if is_mlp else "logistic_regression"): compute_share_error(
                moments, curve.architecture, curve.parameters[-1]
            )
            for is_mlp, curve in curves.items()
        },
        logistic_pilot=curves.get(False),
        mlp_pilot=curves.get(True),
        pilots=seller_pilots,
        sketch_model=train_sketch_model(context, noisy),
    )


def _hash_evidence(moments: ClassMoments, prior: MarketPrior, curves: Iterable[PilotCurve]) -> str:
    digest = hashlib.sha256(moments.means.tobytes())
    digest.update(moments.covariances.tobytes())
    digest.update(repr((prior.noise, [(c.pilot_id, c.effective_sizes) for c in curves])).encode())
    return digest.hexdigest()[:16]


def _measure_operator_gains(
    task: OperatorTask, linear_weights: FloatArray, mlp_pilot: PilotCurve | None
) -> dict[ModelKind, float]:
    linear_gain = mlp_gain = task.compute_gain(linear_weights @ task.validation_inputs.T)
    if mlp_pilot is not None:
        inputs = task.validation_inputs[:, :-1]
        logits = compute_logits(mlp_pilot.parameters[-1], mlp_pilot.architecture, inputs)
        mlp_gain = max(linear_gain, task.compute_gain(logits))
    return {"logistic_regression": linear_gain, "mlp": mlp_gain}
