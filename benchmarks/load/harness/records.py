"""The JSON lines that hosts write to their results directory. Times are Unix times."""

from collections.abc import Iterator
from pathlib import Path

import msgspec

SUCCESS = "ok"
# No named seller was available, which is not a miss.
CORRECT_REFUSAL = "correct_refusal"


class TaskShape(msgspec.Struct, frozen=True):
    """What a task's cost depends on."""

    model_kind: str
    change: str
    train_row_count: int
    validation_row_count: int


class Request(msgspec.Struct, tag=True, omit_defaults=True):
    """One call of the SDK, or for the kind `first_answer` its three calls.

    Attributes:
        phase: `load`, or `sample` for the requests of one kind that run by themselves.
        send_lag_seconds: The driver's own delay, which is part of the latency.
        outcome: `SUCCESS`, `CORRECT_REFUSAL`, or the cause of a miss.
        seller_count: The named sellers, or the limit of a search.
        commitments: The seller ID and commitment ID of each sold line.
    """

    run_index: int
    phase: str
    kind: str
    session_index: int
    task: TaskShape
    scheduled_at: float
    send_lag_seconds: float = 0.0
    finished_at: float = 0.0
    outcome: str = SUCCESS
    message: str = ""
    seller_count: int = 0
    commitments: list[tuple[str, str]] = []
    violations: list[str] = []

    @property
    def is_miss(self) -> bool:
        """Whether it was refused, timed out or not sent."""
        return self.outcome not in (SUCCESS, CORRECT_REFUSAL)

    @property
    def latency_seconds(self) -> float:
        """The time from its schedule to its end."""
        return self.finished_at - self.scheduled_at


class Period(msgspec.Struct, tag=True):
    """An interval in which sessions start at one rate."""

    run_index: int
    started_at: float
    duration_seconds: float
    sessions_per_hour: float


class HostSample(msgspec.Struct, tag=True):
    """A host's cumulative counters.

    Attributes:
        counters: `cpu.<state>` and `role.<name>` in core-seconds, and the network's and disks'.
    """

    host_name: str
    time: float
    core_count: int
    counters: dict[str, float]
    used_memory_bytes: int
    free_disk_bytes: int


class NodeSample(msgspec.Struct, tag=True):
    """A node's cumulative seconds from `/metrics`, by metric and labels."""

    api_url: str
    time: float
    counters: dict[str, float]


class Processor(msgspec.Struct, tag=True):
    """The float32 matrix product rate of one core of an exchange host."""

    host_name: str
    name: str
    flops_per_second: float


class SellerEvent(msgspec.Struct, tag=True):
    """The first time at which a seller was seen `started`, `listed`, `piloted` or `rejected`."""

    seller_id: str
    event: str
    time: float


class CommitmentChange(msgspec.Struct, tag=True):
    """The first catalogue of a run that had this commitment was received at `time`."""

    run_index: int
    seller_id: str
    commitment_id: str
    time: float


class Purchase(msgspec.Struct, tag=True):
    """An attempt to pay. `payment_id` and `status` are null unless the exchange confirmed them."""

    run_index: int
    buyer_id: str
    quote_id: str
    price_cents: int
    payment_id: str | None = None
    status: str | None = None


class LedgerCheck(msgspec.Struct, tag=True):
    """The comparison of a run's confirmed payments with the ledger."""

    run_index: int
    payment_count: int
    violations: list[str]


class CapturedGain(msgspec.Struct, tag=True):
    """One sampled task's test scores. `delivered` is null without a sale."""

    run_index: int
    model_kind: str
    free: float
    delivered: float | None
    pooled: float


Record = (
    Request
    | Period
    | HostSample
    | NodeSample
    | Processor
    | SellerEvent
    | CommitmentChange
    | Purchase
    | LedgerCheck
    | CapturedGain
)


def append_record(results_directory: Path, host_name: str, record: Record) -> None:
    """Add one line to the host's file. One write in append mode is safe between processes."""
    with (results_directory / f"{host_name}.jsonl").open("ab", buffering=0) as file:
        file.write(msgspec.json.encode(record) + b"\n")


def iterate_records(results_directory: Path) -> Iterator[Record]:
    """Yield the complete lines of all files in `results_directory` and below it."""
    decoder = msgspec.json.Decoder(Record)
    for path in sorted(results_directory.rglob("*.jsonl")):
        with path.open("rb") as file:
            yield from (decoder.decode(line) for line in file if line.endswith(b"\n"))
