"""Plots latency against load from the JSON lines of a sweep."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure


def main() -> None:
    """Write the figure."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweep_file", type=Path)
    parser.add_argument("output_file", type=Path)
    arguments = parser.parse_args()
    lines = map(json.loads, arguments.sweep_file.read_text().splitlines())
    periods = [line for line in lines if "offered_per_hour" in line]
    offered = [period["offered_per_hour"] / 1e3 for period in periods]
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    latency_axes, throughput_axes = figure.subplots(1, 2)
    for index, label in ((2, "p99"), (1, "p50")):
        seconds = [period["count_p50_p99_max_ms"]["quote"][index] / 1e3 for period in periods]
        latency_axes.loglog(offered, seconds, marker="o", label=label)
    latency_axes.set_ylabel("Latency of served quotes, s")
    served = [period["quotes_per_hour"] / 1e3 for period in periods]
    throughput_axes.loglog(offered, served, marker="o", label="served")
    throughput_axes.loglog(offered, offered, linestyle=":", color="gray", label="offered")
    throughput_axes.set_ylabel("Thousand quotes an hour")
    for axes in (latency_axes, throughput_axes):
        axes.set_xlabel("Offered load, thousand quotes an hour")
        axes.xaxis.set_major_formatter("{x:g}")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(which="both", alpha=0.25)
        axes.legend()
    figure.savefig(arguments.output_file, dpi=120)


if __name__ == "__main__":
    main()
