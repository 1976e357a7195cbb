"""A seller that holds no record, and trains its audit on rows from its sketch and solo pilot."""

import numpy as np

from lattice_exchange.models.input_map import InputMap, get_input_scale
from lattice_exchange.models.network import InputRows, compute_softmax
from lattice_exchange.simulation.evidence import simulate_pilot
from lattice_exchange.valuation.pilots.models import PilotModel
from lattice_exchange.valuation.pilots.start import draw_mapped_rows, estimate_moments


def simulate_synthetic_audit(context, sketch, solo, plan, generator):
    """Run `plan` with unmodified training on the sketch's Gaussian rows, labelled by `solo`."""
    (participant,), dimension = plan.participants, context.dimension
    moments, identity = estimate_moments(context, sketch), InputMap.decode(b"", dimension)
    inputs, _ = draw_mapped_rows(moments, identity, participant.row_count, generator)
    shape = len(inputs), plan.architecture.residual_width
    reference = context.transform.compute_residuals(context.reference_features)
    deviation = reference.std() if reference.size else 0.0
    residuals = generator.normal(0, deviation, shape).astype(np.float32)
    logits = PilotModel.from_result(solo).compute_logits(InputRows(inputs, residuals))
    thresholds = compute_softmax(logits).cumsum(axis=0)[:-1]
    labels = (thresholds < generator.random(len(inputs))).sum(axis=0)
    table = inputs / get_input_scale(dimension), labels, residuals
    return simulate_pilot(plan, {participant.seller_id: table}, generator)
