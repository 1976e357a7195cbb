"""The benchmark's two commands work with this release's command line and SDK."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

from benchmarks.load.harness.records import LedgerCheck, Request, iterate_records


def run_benchmark(*arguments):
    """Run on two cores, which gives one node of two workers."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    command = [
        "taskset",
        "-c",
        cores,
        sys.executable,
        "-m",
        "benchmarks.load",
        *map(str, arguments),
    ]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_prepared_workload_is_answered_and_reported(tmp_path):
    directory = tmp_path / "wide"
    sizes = "--sellers 4 --seller-rows 4000 5000 --buyers 2 --train-rows 300 400"

    preparation = run_benchmark("prepare", directory, "--workload", "wide", *sizes.split())
    options = "--rate 3600 --seconds 1 --session-seconds 5 --sample-size 1 --sample-scope requests"
    report = run_benchmark("run", directory, *options.split())

    assert "| piloted |" in preparation
    assert report.splitlines()[-1].startswith("CPU seconds per first answer: ")
    records = list(iterate_records(directory / "results"))
    requests = [record for record in records if isinstance(record, Request)]
    counts = Counter(x.kind for x in requests if x.phase == "load" and x.outcome != "not_sent")
    assert (counts["first_answer"], counts["mix"] + counts["search"]) == (1, 40)
    assert [record.violations for record in records if isinstance(record, LedgerCheck)] == [[]]
