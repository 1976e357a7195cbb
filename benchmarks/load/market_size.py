"""The CPU time of the work that grows with the number of sellers, in one process."""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from lattice_exchange.exchange.market.worker_state import load_market
from lattice_exchange.valuation.estimation.seller_features import FeatureBuilder
from lattice_exchange.valuation.estimation.session import TaskSession
from testing.cheating.populations import Population
from testing.synthetic_cache import SyntheticCache


def measure_market(cache: SyntheticCache, seller_count: int) -> dict[str, float]:
    """Return the CPU milliseconds of each step, and the descriptors that a worker holds."""
    figures = {"sellers": seller_count}

    def measure_step(name: str, function: Callable, *arguments):
        started_at = time.process_time()
        result = function(*arguments)
        figures[name] = round(1e3 * (time.process_time() - started_at), 1)
        return result

    drawn = map(cache.draw_profile, range(seller_count))
    profiles = {profile.seller_id: cache.save_profile(profile) for profile in drawn}
    first = measure_step("summary_at_start", cache.build_snapshot, None, profiles)
    load_market(first.files)
    replaced = cache.draw_profile(seller_count // 2)
    profiles = profiles | {replaced.seller_id: cache.save_profile(replaced)}
    second = measure_step("summary_after_one_change", cache.build_snapshot, first, profiles)
    market = measure_step("worker_loads_change", load_market, second.files)
    builder = FeatureBuilder(TaskSession(cache.prepare_task()))
    for name in ("features_of_new_task", "features_of_known_task"):
        measure_step(name, lambda: list(map(builder.get_features, market.blocks)))
    return figures | {"descriptors": psutil.Process().num_fds()}


def main() -> None:
    """Print one JSON line for each size."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sellers", type=int, nargs="+", default=[400, 4_000])
    seller_counts = parser.parse_args().sellers
    with tempfile.TemporaryDirectory() as directory:
        cache = SyntheticCache(Path(directory), Population("dermatology", seed=0), site_count=32)
        for seller_count in seller_counts:
            print(json.dumps(measure_market(cache, seller_count)), flush=True)


if __name__ == "__main__":
    main()
