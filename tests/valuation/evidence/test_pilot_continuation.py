"""A continued pilot starts at the previous pilot's model, in its own coordinates."""

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture
from lattice_exchange.valuation.pilots import coordinator
from lattice_exchange.valuation.pilots.models import select_best_result
from lattice_exchange.valuation.pilots.planning import PilotCandidate, plan_solo_pilots
from lattice_exchange.valuation.pilots.start import continue_plan

DIMENSION = 6
ROW_COUNT = 20_000


def build_plan(rng, plan_index, *, residual_width, mean_row_weight):
    candidate = PilotCandidate("seller", "table", ROW_COUNT, 0.9, mean_row_weight=mean_row_weight)
    plan = plan_solo_pilots(candidate, Architecture(DIMENSION, 0, 3, residual_width))[plan_index]
    matrix = np.eye(DIMENSION) + rng.normal(0, 0.1, (DIMENSION, DIMENSION))
    parameters = rng.normal(size=plan.architecture.parameter_count)
    return replace(
        plan,
        input_map=InputMap.from_center(rng.normal(size=DIMENSION), matrix).encode(),
        residual_scale=0.5,
        initial_parameters=coordinator.encode_parameters(parameters),
    )


def run_without_gradients(plan):
    state = coordinator.start_pilot(plan)
    for _ in range(plan.round_count):
        request = coordinator.build_round(plan, state)
        factor = np.prod(1 - np.multiply(request.learning_rates, request.weight_decay))
        update = coordinator.encode_parameters(
            factor * coordinator.decode_parameters(state.parameters)
        )
        state = coordinator.apply_round(plan, state, {"seller": update})
    return coordinator.finish_pilot(plan, state)


@pytest.mark.parametrize("plan_index", [0, 1], ids=["linear", "mlp"])
@pytest.mark.parametrize("previous_residual_width", [0, 9])
def test_continued_pilot_keeps_the_model_and_adds_its_size(plan_index, previous_residual_width):
    rng = np.random.default_rng(0)
    previous = run_without_gradients(
        build_plan(rng, plan_index, residual_width=previous_residual_width, mean_row_weight=1)
    )
    plan = build_plan(rng, plan_index, residual_width=9, mean_row_weight=0.5)

    continued = run_without_gradients(continue_plan(plan, previous))

    old, new, alone = (
        x.checkpoints[-1] for x in (previous, continued, run_without_gradients(plan))
    )
    expected, actual = map(coordinator.decode_parameters, (old.parameters, new.parameters))
    assert actual == pytest.approx(np.pad(expected, (0, len(actual) - len(expected))), abs=1e-4)
    assert new.effective_size == pytest.approx(old.effective_size + alone.effective_size)
    assert continued.row_count == ROW_COUNT
    assert select_best_result([previous, continued], is_mlp=bool(plan_index)) is continued
