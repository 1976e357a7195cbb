"""A seller's sketch and pilots, computed in one process with seeded noise and no proofs.

The noise has the distribution that a seller's node gives it, so the estimator can be calibrated
and tested on thousands of sellers without running them. Nothing here is private.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import cast

import numpy as np

from lattice_exchange.audit.parameters import (
    compute_count_margin,
    compute_count_variance,
    compute_noise_parameters,
)
from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.mixtures.payload import MixturePayload
from lattice_exchange.mixtures.release import release_mixture
from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.private_training import PrivateTrainer
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.simulation.tables import Table, build_batch_sampler
from lattice_exchange.valuation.market.market import Market, build_market
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.pilots.coordinator import (
    Participant,
    PilotPlan,
    PilotResult,
    RoundRequest,
    apply_round,
    build_round,
    decode_parameters,
    encode_parameters,
    finish_pilot,
    start_pilot,
)
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    build_architecture,
    plan_solo_pilots,
)
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import ReleasedSketch

SellerEvidence = tuple[ReleasedSketch, list[PilotResult]]
RoundHandler = Callable[[PilotPlan, Participant, RoundRequest, Table, np.random.Generator], bytes]
"""Returns a seller's update. The default is `answer_round`, an unmodified node."""

# A patient's lifetime budget for pilots at the default ceiling.
PILOT_RHO = 0.6643
_MIN_CLASS_ROW_COUNT = 32
_BLOCK_ROW_COUNT = 2_048


def simulate_evidence(
    context: MarketContext,
    seller_id: str,
    table: Table,
    rng: np.random.Generator,
    handler: RoundHandler | None = None,
) -> SellerEvidence:
    """Return the sketch and solo pilots of `table`. `seller_id` is also the commitment ID."""
    sketch = simulate_sketch(table, context.class_count, rng)
    tables = {seller_id: select_enrolled_rows(table, sketch)}
    candidate = PilotCandidate(seller_id, seller_id, sketch.credited_row_count, PILOT_RHO)
    plans = plan_solo_pilots(candidate, build_architecture(context.transform, context.class_count))
    plans = [initialize_plan(context, plan, sketch) for plan in plans]
    return sketch, [simulate_pilot(plan, tables, rng, handler) for plan in plans]


def select_enrolled_rows(table: Table, sketch: ReleasedSketch) -> Table:
    """Return the rows of the classes that `sketch` lists."""
    is_enrolled = sketch.counts[table[1]] > 0
    if is_enrolled.all():
        return table
    return cast(Table, tuple(column[is_enrolled] for column in table))


def build_simulated_market(
    context: MarketContext, evidence: Mapping[str, SellerEvidence]
) -> Market:
    """Return the market of the sellers in `evidence`, listed in its order."""
    prior = fit_market_prior(context, [sketch for sketch, _ in evidence.values()])
    profiles = [
        build_seller_profile(
            context,
            prior,
            seller_id=seller_id,
            commitment_id=seller_id,
            listing_sequence=sequence,
            sketch=sketch,
            pilots=pilots,
        )
        for sequence, (seller_id, (sketch, pilots)) in enumerate(evidence.items())
    ]
    return build_market(profiles)


def simulate_sketch(
    table: Table, class_count: int, rng: np.random.Generator, rho: float | None = None
) -> ReleasedSketch:
    """Return the noisy moments of `table` at `rho`, or at the published one for its size."""
    rows, labels = table[:2]
    dimension = rows.shape[1]
    rho = rho or get_published_rho(len(rows))
    noise = compute_noise_parameters(rho, class_count, dimension)
    margin = compute_count_margin(rho)
    counts = np.rint(rng.normal(0, np.sqrt(compute_count_variance(rho)), class_count))
    counts += np.bincount(labels, minlength=class_count)
    counts[counts < _MIN_CLASS_ROW_COUNT + margin] = 0
    sums = np.zeros((class_count, dimension))
    second_moments = np.zeros((class_count, dimension, dimension), dtype=np.float32)
    for label in np.flatnonzero(counts):
        class_rows = rows[labels == label].astype(np.float32)
        sum_noise = rng.normal(0, np.sqrt(noise.sum_variance), dimension)
        moment_noise = rng.normal(0, np.sqrt(noise.moment_variance / 2), (dimension, dimension))
        sums[label] = class_rows.sum(axis=0, dtype=np.float64) + sum_noise
        second_moments[label] = class_rows.T @ class_rows + moment_noise + moment_noise.T
    tested_counts = np.maximum(counts - margin, 0)
    return ReleasedSketch(
        counts=tested_counts,
        sums=sums,
        second_moments=second_moments,
        sum_noise_variance=noise.sum_variance,
        moment_noise_variance=noise.moment_variance,
        credited_row_count=int(tested_counts.sum()),
        sample_counts=counts,
    )


def simulate_mixture(
    context: MarketContext, table: Table, rho: float, rng: np.random.Generator
) -> MixturePayload | None:
    """Return the private mixture of `table`."""
    row_count, space = len(table[0]), MixtureSpace.from_transform(context.transform)
    identity = InputMap.decode(b"", context.dimension, residual_scale=1)
    residuals = table[2] if len(table) == 3 else np.zeros((row_count, space.residual_width))

    def read_blocks() -> Iterator[TrainingRows]:
        for start in range(0, row_count, _BLOCK_ROW_COUNT):
            block = slice(start, start + _BLOCK_ROW_COUNT)
            inputs, labels = identity.map_rows(table[0][block], residuals[block]), table[1][block]
            yield TrainingRows(inputs, labels, np.ones(len(labels)))

    return release_mixture(
        read_blocks,
        space,
        class_count=context.class_count,
        public_row_count=row_count,
        rho=rho,
        sample_noise=rng.standard_normal,
        rng=rng,
    )


def simulate_pilot(
    plan: PilotPlan,
    tables: Mapping[str, Table],
    rng: np.random.Generator,
    handler: RoundHandler | None = None,
    *,
    sketch: ReleasedSketch | None = None,
) -> PilotResult:
    """Run `plan` on `tables`, keyed by seller ID. Label counts omit classes that `sketch` lacks."""
    trainers = {
        participant: _build_trainer(plan, participant, tables[participant.seller_id], rng)
        for participant in plan.participants
        if handler is None
    }
    state = start_pilot(plan)
    while state.round_index < plan.total_round_count:
        request = build_round(plan, state)
        if sketch is not None and not request.learning_rates:
            tables = {key: select_enrolled_rows(table, sketch) for key, table in tables.items()}
            handler = handler or answer_round
        updates = {
            p.seller_id: handler(plan, p, request, tables[p.seller_id], rng)
            if handler
            else _run_round(trainers[p], request)
            for p in plan.participants
        }
        state = apply_round(plan, state, updates)
    return finish_pilot(plan, state)


def answer_round(
    plan: PilotPlan,
    participant: Participant,
    request: RoundRequest,
    table: Table,
    rng: np.random.Generator,
    row_weights: FloatArray | float = 1.0,
) -> bytes:
    """Run the private steps of one round on `table`."""
    return _run_round(_build_trainer(plan, participant, table, rng, row_weights), request)


def _build_trainer(
    plan: PilotPlan,
    participant: Participant,
    table: Table,
    rng: np.random.Generator,
    row_weights: FloatArray | float = 1.0,
) -> PrivateTrainer:
    return PrivateTrainer(
        architecture=plan.architecture,
        clip_norm=plan.clip_norm,
        noise_multiplier=participant.noise_multiplier,
        expected_batch_size=participant.sampling_rate * len(table[0]) * float(np.mean(row_weights)),
        label_step_count=plan.label_step_count,
        sample_batch=build_batch_sampler(
            table,
            plan.decode_input_map(),
            plan.architecture,
            participant.sampling_rate,
            rng,
            row_weights,
        ),
        sample_noise=lambda count: rng.standard_normal(count, dtype=np.float32),
        multiply=np.matmul,
    )


def _run_round(trainer: PrivateTrainer, request: RoundRequest) -> bytes:
    parameters = decode_parameters(request.parameters)
    return encode_parameters(
        trainer.run_round(parameters, request.learning_rates, request.weight_decay)
    )
