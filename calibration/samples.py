"""The estimator's evidence on each simulated mix, beside the true outcome."""

import dataclasses
import pickle
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from calibration.markets import Request
from calibration.simulate import SimulatedMarket
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.estimator import Evidence
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile

# Quotes are also served before pilots finish, so one task in this many is seen without them too.
_TASKS_PER_PILOT_FREE_TASK = 6


@dataclass(frozen=True)
class Sample:
    """One mix on one task. Probabilities have shape (class_count, row_count)."""

    family: str
    seed: int
    task_index: int
    evidence: Evidence
    labels: IntArray
    baseline_probabilities: FloatArray
    true_probabilities: FloatArray
    projection_covariates: FloatArray


def build_samples(path: Path) -> list[Sample]:
    """Run the estimator's evidence gathering on the market that `simulate` wrote to `path`."""
    market: SimulatedMarket = pickle.loads(path.read_bytes())
    seed = int(path.stem)
    profiles = {
        seller_id: build_seller_profile(
            market.context,
            market.prior,
            seller_id=seller_id,
            commitment_id=seller_id,
            listing_sequence=0,
            sketch=sketch,
            pilots=pilots,
        )
        for seller_id, (sketch, pilots) in market.evidence.items()
    }
    bare_profiles = {
        seller_id: dataclasses.replace(profile, logistic_pilot=None, mlp_pilot=None)
        for seller_id, profile in profiles.items()
    }
    samples = []
    for index, task in enumerate(market.tasks):
        is_also_bare = (seed + index // 2) % _TASKS_PER_PILOT_FREE_TASK == 0
        for variant in [profiles, bare_profiles][: 1 + is_also_bare]:
            session = TaskSession(task)
            samples += [
                Sample(
                    market.family,
                    seed,
                    index,
                    _gather_evidence(session, variant, request),
                    task.scorer.labels,
                    task.baseline_probabilities,
                    outcome,
                    task.projection_covariates,
                )
                for request, outcome in zip(market.requests, market.outcomes, strict=True)
                if request.task_index == index
            ]
    return samples


def _gather_evidence(
    session: TaskSession, profiles: dict[str, SellerProfile], request: Request
) -> Evidence:
    mix = Mix.from_profiles(
        (profiles[key] for key in request.seller_ids), len(session.task.train.labels)
    )
    if request.buyer_share is not None:
        mix = mix.reweight_sources(np.asarray(mix.row_counts), request.buyer_share)
    return session.gather_evidence(mix, is_final=True)
