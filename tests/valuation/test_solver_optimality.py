"""Each surrogate and stack of a quote ends near the minimum of its loss, at any `l2_penalty`."""

import numpy as np
import pytest
from scipy.optimize import minimize

from lattice_exchange.models import stacking
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.surrogates import table_fit
from lattice_exchange.valuation.estimation.surrogates.pooled_table import compute_penalized_loss
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket

# In nats a row, and in nats over all of a stack's rows.
MAX_SURROGATE_EXCESS, MAX_STACK_EXCESS = 3e-3, 3.0

draw_records = GaussianClasses().draw_records


@pytest.fixture(scope="module")
def market():
    features, labels = draw_records(6_000, 11)
    return InProcessMarket(draw_records(600, 1)).add_sellers(
        clean=draw_records(6_000, 10),
        miscoded=Records(features, np.where(labels < 4, labels ^ 1, labels)),
    )


def record_solutions(monkeypatch, module):
    calls, minimize_loss = [], module._minimize_loss

    def record_call(*arguments):
        calls.append((minimize_loss(*arguments), arguments))
        return calls[-1][0]

    monkeypatch.setattr(module, "_minimize_loss", record_call)
    return calls


def measure_surrogate_excess(weights, arguments):
    def compute_objective(values):
        trial = values.reshape(weights.shape).astype(np.float32)
        loss, gradient, _ = compute_penalized_loss(trial, *arguments[-5:])
        return loss, gradient.ravel().astype(float)

    result = minimize(compute_objective, weights.ravel(), jac=True, method="L-BFGS-B", tol=1e-9)
    return compute_objective(weights)[0] - result.fun


def measure_stack_excess(solution, arguments):
    """Return half of the squared Newton decrement."""
    point, (*rows, penalties) = solution[0], arguments
    _, gradient, hessian = stacking._differentiate_loss(point.astype(np.float32), *rows)
    gradient += penalties * point
    return gradient @ np.linalg.solve(hessian + np.diag(penalties), gradient) / 2


@pytest.mark.parametrize(
    ("class_weight", "train_row_count"), [(None, 200), ("balanced", 200), (None, 5_000)]
)
@pytest.mark.parametrize("l2_penalty", [1e-12, 1.0, 300.0, 1e12])
def test_solvers_of_a_quote_converge(
    market, monkeypatch, l2_penalty, class_weight, train_row_count
):
    surrogates = record_solutions(monkeypatch, table_fit)
    stacks = record_solutions(monkeypatch, stacking)
    model = ModelSpec(l2_penalty=l2_penalty, class_weight=class_weight)

    market.quote_task(TaskData(*draw_records(train_row_count, 2), *draw_records(3_000, 3), model))

    assert max(measure_surrogate_excess(*call) for call in surrogates) < MAX_SURROGATE_EXCESS
    assert max(measure_stack_excess(*call) for call in stacks) < MAX_STACK_EXCESS
