"""The least work that a request needs, counted from the definition of its answer.

Only dense matrix products count, in float32. Each count is a lower bound for a design that trains
the task's model as `simulation/ground_truth.py` does, and measures each offer on all validation
rows. A design that takes fewer steps, or reuses an earlier task's work, can be below it.
"""

from dataclasses import dataclass

from benchmarks.load.harness.records import Request, TaskShape

# Of L-BFGS, for the baseline and for the free model each.
_LOGISTIC_ITERATION_COUNT = 30
_MLP_SEED_COUNT, _MLP_EPOCH_COUNT, _MLP_MIN_ROW_COUNT, _MLP_HIDDEN_UNITS = 3, 12, 1_500 * 256, 128
# The width of the projection in which a seller is screened.
_SCREENING_WIDTH = 64
_EXACT_SELLER_COUNT = 8
# A quote's read and write. An upload also asks where to send, and stores its rows.
_ROUND_TRIP_COUNTS = {"upload": 4, "first_answer": 10}
_QUOTE_ROUND_TRIP_COUNT = 3
# To the node, to two more disks, and to the archive.
_UPLOAD_COPY_COUNT = 4
FIRST_ANSWER_STEPS = ("upload", "ranking", "first_search")


@dataclass(frozen=True)
class MarketShape:
    """What a request's cost depends on, besides its task."""

    width: int
    class_count: int
    seller_count: int
    reference_row_count: int


def count_flops(request: Request, market: MarketShape) -> float:
    """Return the floating-point operations of `request`. Payments and deletions have none."""
    task, output_count = request.task, 1 if market.class_count == 2 else market.class_count
    scoring_flops = 2 * task.validation_row_count * market.width * output_count
    screening_flops = scoring_flops * _SCREENING_WIDTH / market.width
    match request.kind:
        case "upload":
            return _count_training_flops(task, market, output_count) + 2 * scoring_flops
        case "ranking":
            return market.seller_count * screening_flops + _EXACT_SELLER_COUNT * scoring_flops
        case "first_search" | "search" | "budget" | "target":
            # Each greedy step screens the leaders. A budget or a target measures each step's offer.
            offer_count = 1 if request.kind == "search" else request.seller_count
            step_flops = _EXACT_SELLER_COUNT * screening_flops
            return request.seller_count * step_flops + offer_count * scoring_flops
        case "mix":
            return request.seller_count * screening_flops + scoring_flops
        case "simulated":
            return _count_training_flops(task, market, output_count) + scoring_flops
    return 0.0


def count_sent_bytes(request: Request, market: MarketShape) -> int:
    """Return the bytes of the new float16 rows of `request`, on all links."""
    task = request.task
    if request.kind != "upload" or task.change != "new_rows":
        return 0
    row_count = task.train_row_count + task.validation_row_count
    return _UPLOAD_COPY_COUNT * 2 * row_count * market.width


def count_round_trips(kind: str) -> int:
    """Return the sequential round trips of a request, between any two machines."""
    return _ROUND_TRIP_COUNTS.get(kind, _QUOTE_ROUND_TRIP_COUNT)


def _count_training_flops(task: TaskShape, market: MarketShape, output_count: int) -> float:
    """The baseline, and a logistic free model that also has the reference rows."""
    logistic_row_flops = _LOGISTIC_ITERATION_COUNT * 4 * market.width * output_count
    free_flops = (task.train_row_count + market.reference_row_count) * logistic_row_flops
    if task.model_kind != "mlp":
        return free_flops + task.train_row_count * logistic_row_flops
    row_count = _MLP_SEED_COUNT * max(_MLP_MIN_ROW_COUNT, _MLP_EPOCH_COUNT * task.train_row_count)
    return free_flops + row_count * _MLP_HIDDEN_UNITS * (4 * market.width + 6 * output_count)
