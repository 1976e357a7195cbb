"""The CPU time and size of a market's profiles, with the code of the working directory's checkout.

It is run by its path, on a directory from `markets.py`.
"""

import argparse
import json
import pickle
import time
from functools import partial
from pathlib import Path

import numpy as np

from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock
from lattice_exchange.valuation.market.stored_counts import build_profile_with_counts
from lattice_exchange.valuation.statistics.context import build_context
from testing.caching import load_or_compute


def main() -> None:
    """Print one JSON line with the means. The first build, which compiles, is not counted."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--market", type=Path, required=True)
    parser.add_argument("--sellers", type=int, default=8)
    arguments = parser.parse_args()
    paths = sorted((arguments.market / "evidence").iterdir())[: arguments.sellers + 1]
    reference, *evidence = (
        load_or_compute(path, partial(path.open, "rb"))
        for path in (arguments.market / "reference.pickle", *paths)
    )
    context, rows = build_context(*reference), []
    prior = fit_market_prior(context, [item[0] for item in evidence])
    for path, item in zip(paths, evidence, strict=True):
        sketch, pilots, stored = [*item, None][:3]
        names = {"seller_id": path.name, "commitment_id": path.name, "listing_sequence": 0}
        build = partial(build_seller_profile, context, prior, sketch=sketch, pilots=pilots, **names)
        started_at = time.process_time()
        profile = build_profile_with_counts(build, stored)
        entry_bytes = sum(x.nbytes for x in ProfileBlock.from_profile(profile).list_arrays())
        seconds = time.process_time() - started_at
        profile_bytes = len(pickle.dumps(profile.remove_index_inputs()))
        rows.append((np.count_nonzero(sketch.counts), seconds, profile_bytes, entry_bytes))
    names = "listed_classes", "cpu_seconds", "profile_bytes", "entry_bytes"
    print(json.dumps(dict(zip(names, np.mean(rows[1:], axis=0).round(3).tolist(), strict=True))))


if __name__ == "__main__":
    main()
