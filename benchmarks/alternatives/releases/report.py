"""Prints the tables of journal/release-designs.md."""

import json

import numpy as np
import pandas as pd

from benchmarks.alternatives.releases.scaling import project_scores
from calibration.corpus.catalogue import get_layout, get_source, is_real

_REQUEST_COLUMNS = ["data", "source", "kind", "market", "task", "sellers"]
# The fast estimate's constants of release 0.3.0 were fitted on the markets of this layout.
_FITTED_LAYOUT = "lean"


def load_results(directory, runs):
    """Return each run's results, indexed by request. A fitted market's source ends in `*`."""
    results = {}
    for run in map(directory.joinpath, runs):
        frame = pd.DataFrame([x for path in run.iterdir() for x in json.loads(path.read_text())])
        frame["data"] = ["real" if is_real(x) else "synthetic" for x in frame.market]
        frame["source"] = [
            get_source(x) + "*" * (get_layout(x) == _FITTED_LAYOUT) for x in frame.market
        ]
        results[tuple(run.name.split(":"))] = frame.set_index(_REQUEST_COLUMNS).sort_index()
    return results


def compute_errors(results):
    """Return each estimator's error of the accuracy gain, on the requests that all of them have."""
    errors = {}
    for (experiment, design), frame in results.items():
        if experiment == "fast":
            errors[f"fast {design}"] = frame.gain + frame.baseline_accuracy - frame.true_accuracy
        elif experiment == "simulated":
            errors[f"{design} raw"] = frame.accuracy - frame.true_accuracy
            errors[design] = errors[f"{design} raw"] - frame.stacked_error
    if {"today", "fast today"} <= errors.keys():
        errors["mean of both"] = (errors["today"] + errors["fast today"]) / 2
    return pd.DataFrame(errors).dropna()


def _print_errors(errors, *levels):
    groups = errors.groupby(list(levels))
    table = groups.agg(lambda x: f"{x.abs().mean():.2f} ({x.mean():+.1f})")
    print(table.assign(requests=groups.size()).to_string(), end="\n\n")


def _print_delivery(results):
    delivered = {
        design: x for (experiment, design), x in results.items() if experiment == "delivered"
    }
    scores = {design: frame.accuracy for design, frame in delivered.items()}
    scores = pd.DataFrame(scores | {"pooled": results["pooled", "real"].accuracy})
    margins = scores.sub(next(iter(delivered.values())).free_accuracy, axis=0).dropna()
    print("Test margin over the free ensemble, in points")
    for levels in (["data", "kind"], ["data", "source"]):
        print(margins.groupby(levels).mean().round(2), end="\n\n")
    print("Its share of pooled training's margin, where that is at least one point")
    groups = margins[margins.pooled >= 1].groupby(["data", "kind"])
    shares = groups.mean().div(groups.pooled.mean(), axis=0)
    print(shares.assign(requests=groups.size()).round(2), end="\n\n")


def print_report(directory, runs):
    results = load_results(directory, runs)
    if not (errors := compute_errors(results)).empty:
        print("MAE (bias) of the accuracy gain. `raw` omits the control variate")
        _print_errors(errors, "kind", "data", "source")
        _print_errors(errors, "kind", "data")
        _print_errors(errors, "kind")
    if ("pooled", "real") in results:
        _print_delivery(results)
    for (experiment, design), frame in results.items():
        if experiment == "simulated":
            seconds = frame.filter(like="_seconds").groupby(["data", "kind"]).mean()
            print(f"Core-seconds for each request of {design}\n{seconds.round(1)}\n")
        elif experiment == "sizes":
            print(f"MAE (bias) of projections from {design}")
            projections = {
                f"{weighting} {law}": scores - frame.true_accuracy
                for weighting in ("unweighted", "weighted")
                for law, scores in project_scores(np.stack(frame[weighting]), frame.row_count)
            }
            _print_errors(pd.DataFrame(projections), "kind")
