"""Replays one clinic's timeline through `lattice seller`, and records its quotes."""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from testing.changing_tables.quoting import Estimate, QuotingMarket
from testing.changing_tables.scenario import write_export
from testing.changing_tables.timeline import Timeline
from testing.cli import call_lattice


class Snapshot(msgspec.Struct, frozen=True):
    """A listing and its quotes at the end of a week."""

    credited_row_count: int
    segment_count: int
    pilot_count: int
    estimates: list[Estimate]


class ClinicRun(msgspec.Struct, frozen=True):
    """The result of a replay. `snapshots` has one entry for each week, from week 0.

    Attributes:
        purchase_counts: The number of purchases with each outcome.
        spent_epsilon: The highest of any ingestion batch, at the end.
    """

    snapshots: list[Snapshot]
    purchase_counts: dict[str, int]
    record_count: int
    spent_epsilon: float
    ceiling_epsilon: float


def replay_timeline(
    market: QuotingMarket,
    timeline: Timeline,
    purchase_indices: dict[int, int],
    command_process: Executor,
    report_progress: Callable[[str], None],
) -> ClinicRun:
    """Run each week's commands in `command_process`, which saves starting an interpreter for each.

    `purchase_indices` selects the purchaser, by week.
    """
    spec, seller_id = timeline.spec, timeline.spec.seller_id
    config_file = Path(market.cluster.state.get_process(seller_id).config_file)
    export_file = config_file.with_name("export.npz")

    def run_command(*arguments: object) -> Any:
        command = ("seller", *arguments, "--config", config_file, "--json")
        result = command_process.submit(call_lattice, *command).result()
        if result.returncode:
            raise RuntimeError(f"{command=} failed: {result.stderr}")
        return msgspec.json.decode(result.stdout)

    def change_records(week: int) -> None:
        if week in timeline.erasures:
            run_command("erase", "--patient", f"p{timeline.erasures[week]}")
        if week in timeline.corrections:
            write_export(export_file, timeline, week, timeline.corrections[week])
            run_command("correct-records", export_file)
        new_indices = np.arange(spec.count_rows(week - 1), spec.count_rows(week))
        write_export(export_file, timeline, week, new_indices)
        # A site has some equal rows, and a timeline gives each to another patient.
        distinct_file = config_file.with_name("distinct.csv")
        distinct_file.write_text("record_id\n" + "".join(f"r{index}\n" for index in new_indices))
        run_command("add", export_file, "--distinct-ids", distinct_file)

    snapshots, purchase_counts, quoted_id = [], Counter[str](), None
    for week in range(spec.week_count + 1):
        if week > 0:
            change_records(week)
        node_status = run_command("commit", "--no-wait")
        if node_status["plan"]["action"] != "buffer":
            node_status = run_command("commit")
        if node_status["commitment_id"] != quoted_id:
            quoted_id = node_status["commitment_id"]
            status = market.wait_until_quotable(seller_id, quoted_id)
            estimates = market.request_estimates(seller_id)
            report_progress(f"{seller_id}: {week=}, {status.row_count=}, {status.segment_count=}")
        snapshots.append(
            Snapshot(
                status.credited_row_count,
                status.segment_count,
                status.completed_pilot_count,
                estimates,
            )
        )
        if week in purchase_indices:
            purchase_counts[market.buy_model(seller_id, purchase_indices[week])] += 1
    return ClinicRun(
        snapshots,
        dict(purchase_counts),
        node_status["record_count"],
        max(batch["spent_epsilon"] for batch in run_command("budget")),
        status.remaining_budget["ceiling_epsilon"],
    )
