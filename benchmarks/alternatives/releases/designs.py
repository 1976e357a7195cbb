"""Divisions of one budget among the releases, and each seller's evidence under a division."""

import functools
import math
import zlib
from dataclasses import dataclass

import numpy as np

from benchmarks.alternatives.releases import releases
from lattice_exchange.datasets.transform import MAX_ROW_NORM
from lattice_exchange.simulation.evidence import (
    select_enrolled_rows,
    simulate_pilot,
    simulate_sketch,
)
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, PilotResult
from lattice_exchange.valuation.pilots.models import PilotModel
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    build_architecture,
    plan_solo_pilots,
)
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.types import ReleasedSketch
from testing.caching import load_or_compute

# `plan_solo_pilots` spends this share of the budget that it is given.
_GENERATION_SHARE = 0.6
_LABEL_COUNT_RHO, _LOGIT_MOMENT_RHO = 0.005, 0.02
_HISTOGRAM_CELL_COUNT = 96


@dataclass(frozen=True)
class Design:
    """The rho of each release. The full-batch linear pilot gets the rest of `total_rho`.

    Attributes:
        sgd_rho: That of the linear and the MLP pilot of release 0.3.0 together.
        has_full_batch_pilot: Whether that pilot replaces the linear one, and gets its rho.
    """

    total_rho: float = 0.81
    sketch_rho: float = 0.25
    sgd_rho: float = 0.0
    cell_rho: float = 0.0
    cell_count: int = 1
    moment_rho: float = 0.0
    histogram_rho: float = 0.0
    has_full_batch_pilot: bool = True


DESIGNS = {
    "today": Design(sgd_rho=0.56, has_full_batch_pilot=False),
    "A": Design(sgd_rho=0.4, cell_rho=0.08, moment_rho=0.08, has_full_batch_pilot=False),
    "B": Design(sketch_rho=0.15, cell_rho=0.195, cell_count=48, histogram_rho=0.005),
    "C": Design(sgd_rho=0.4, cell_rho=0.1, histogram_rho=0.005),
    # A hundred times the rho gives the relative noise of ten times the rows.
    "today100": Design(81, 25, sgd_rho=56, has_full_batch_pilot=False),
    "A100": Design(81, 25, sgd_rho=40, cell_rho=8, moment_rho=8, has_full_batch_pilot=False),
}


@dataclass(frozen=True)
class Evidence:
    """What the exchange holds of one seller.

    Attributes:
        moments: The sketch in schema coordinates, any full-width moment, and any logit moments.
        linear_model: The linear pilot's weights and intercepts, in schema coordinates.
        label_counts: Its noisy histogram, and the noise deviation.
    """

    sketch: ReleasedSketch
    moments: list[releases.Moments]
    cells: releases.CellSums | None
    histogram: releases.CellSums | None
    linear_model: tuple[np.ndarray, np.ndarray]
    gradients: list[releases.Gradient]
    label_counts: tuple[np.ndarray, float]
    full_batch_rho: float
    sgd_pilots: list[tuple[PilotPlan, PilotResult]]


class MarketReleases:
    """Simulates the releases of a `MarketSimulation`'s sellers, and caches them beside it."""

    def __init__(self, simulation):
        self.simulation, market = simulation, simulation.market
        self.schema = self._get_or_compute(
            "schema", lambda _: releases.Schema(*market.reference.load_rows(), market.class_count)
        )

    def get_evidence(self, design_name, seller_id):
        compute = functools.partial(self._release_table, DESIGNS[design_name], seller_id)
        return self._get_or_compute(f"{seller_id}-design-{design_name}", compute)

    def _get_or_compute(self, key, compute_value):
        name = f"{self.simulation.name}/releases/{key}.pickle"
        random = np.random.default_rng(zlib.crc32(name.encode()))
        path = self.simulation.cache_directory / name
        return load_or_compute(path, lambda: compute_value(random))

    def _release_table(self, design, seller_id, random):
        context, schema = self.simulation.context, self.schema
        features, labels = self.simulation.market.sellers[seller_id].load_rows()
        get_table = functools.cache(lambda: build_table(context.transform, features, labels))
        sketch = self._get_or_compute(
            f"{seller_id}-sketch-{design.sketch_rho}",
            lambda rng: simulate_sketch(get_table(), context.class_count, rng, design.sketch_rho),
        )
        rows, moments, cells = schema.encode_rows(features), [self._convert_sketch(sketch)], None
        if design.moment_rho:
            moments.append(releases.release_pooled_moment(schema, rows, design.moment_rho, random))
        if design.cell_rho:
            cells = releases.build_cells(schema, design.cell_count)
            cells = releases.release_cell_sums(cells, rows, labels, design.cell_rho, random)
        histogram = None
        if rho := design.histogram_rho:
            histogram = releases.build_cells(schema, _HISTOGRAM_CELL_COUNT)
            histogram = releases.release_cell_counts(histogram, rows, labels, rho, random)
        statistics = sketch, moments, cells, histogram

        def train_pilot(plan, rng):
            plan = initialize_plan(context, plan, sketch)
            table = select_enrolled_rows(get_table(), sketch)
            return plan, simulate_pilot(plan, {seller_id: table}, rng)

        budget = design.sgd_rho / _GENERATION_SHARE
        plans = plan_solo_pilots(
            PilotCandidate(seller_id, seller_id, sketch.credited_row_count, budget),
            build_architecture(context.transform, context.class_count),
        )
        pilots = [
            self._get_or_compute(
                f"{seller_id}-{design.sketch_rho}-{design.sgd_rho}-{x.architecture.hidden_units}",
                functools.partial(train_pilot, x),
            )
            for x in plans
            if x.architecture.hidden_units or not design.has_full_batch_pilot
        ]
        rho = design.total_rho - design.sketch_rho - design.cell_rho - design.moment_rho
        rho -= design.histogram_rho
        rho -= sum(x.participants[0].rho for x in plans if x.architecture.hidden_units)
        if not design.has_full_batch_pilot:
            linear_evidence = self._convert_pilot(PilotModel.from_result(pilots[0][1]), rho)
            return Evidence(*statistics, *linear_evidence, 0, pilots)
        rho -= _LABEL_COUNT_RHO + _LOGIT_MOMENT_RHO
        model, gradients, logits = releases.train_full_batch_pilot(
            schema, rows, labels, sketch.sample_counts, rho, random
        )
        moments.append(
            releases.release_logit_moments(
                schema, model, gradients[0].center, rows, labels, _LOGIT_MOMENT_RHO, random
            )
        )
        label_counts = releases.release_label_counts(logits, labels, _LABEL_COUNT_RHO, random)
        return Evidence(*statistics, model, gradients, label_counts, rho, pilots)

    def _convert_sketch(self, sketch):
        transform = self.simulation.context.transform
        return releases.Moments(
            self.schema.decoding @ transform.projection,
            (self.schema.mean - transform.mean) @ transform.projection,
            MAX_ROW_NORM - 0.5,
            sketch.sums,
            math.sqrt(sketch.sum_noise_variance),
            sketch.second_moments,
            math.sqrt(sketch.moment_noise_variance),
        )

    def _convert_pilot(self, pilot, rho):
        """Treat an SGD linear pilot, which stores no gradient, as a stationary point."""
        width, clip_norm = len(self.schema.mean), 0.4 * self.schema.rms_norm
        probes = self.schema.decode_rows(np.eye(width + 1, width, dtype=np.float32))
        logits = pilot.compute_logits(self.simulation.context.build_input_rows(probes)).T
        weights, intercepts = logits[:-1] - logits[-1], logits[-1]
        gradient = releases.Gradient(
            center=np.zeros(width, np.float32),
            weights=weights.T[None],
            intercepts=intercepts[None],
            class_weights=np.ones_like(intercepts),
            bias_input=0.0,
            clip_norm=clip_norm,
            sums=np.zeros_like(weights.T),
            deviation=clip_norm / math.sqrt(2 * rho),
        )
        counts = pilot.label_counts
        return (weights, intercepts), [gradient], (counts.decode_counts(), counts.noise_deviation)
