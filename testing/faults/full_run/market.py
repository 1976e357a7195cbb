"""The market of a full run, whose sellers have recognizable IDs, and its cluster."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.simulation.market_directory import (
    MarketDirectory,
    format_buyer_id,
    format_seller_id,
)
from testing.faults.full_run.partitions import build_group_command
from testing.faults.local_run import build_cluster_options
from testing.faults.roles import EXTRA_PREFIX, REISSUING_SELLER_COUNT, assign_roles

# It appends, erases, and then moves to the second schema.
MOVING_ID = f"{EXTRA_PREFIX}moving"
# It forges its outcome audits, and leaks a record as the search's positive control.
CONTROL_ID = f"{EXTRA_PREFIX}control"
EXTRA_BUYER_IDS = [EXTRA_PREFIX + x for x in ("keys", "refunds", "sdk", "schema", "simulations")]
KEY_BUYER_ID, REFUND_BUYER_ID, SDK_BUYER_ID, SCHEMA_BUYER_ID, SIMULATION_BUYER_ID = EXTRA_BUYER_IDS
PLANTED_ID_PREFIX, CONTROL_ID_PREFIX = "PLANTEDIDENTIFIER", "CONTROLIDENTIFIER"
NODE_COUNT, SELLER_COUNT, BUYER_COUNT = 3, 8, 5
ROW_COUNT, APPENDED_ROW_COUNT = 50_000, 20_000
WIDTH, CLASS_COUNT, SITE_COUNT = 32, 8, 10
# No payment is confirmed before the archive has it, however slow the machine is.
ARCHIVE_WAIT_SECONDS = 600.0


def get_input_path(market: MarketDirectory, name: str) -> Path:
    """Return the path of the `appended`, `second-schema` or `second-reference` rows."""
    return market.root / f"{name}.npz"


def create_cluster(directory: Path, seed: int) -> LocalCluster:
    """Generate the market in `directory`, and return its cluster, which is not started."""
    market = _generate_market(MarketDirectory(directory / "market"), seed)
    options = build_cluster_options(
        market,
        NODE_COUNT,
        replica_count=3,
        worker_count=1,
        exchange_settings={
            "archive_wait_seconds": ARCHIVE_WAIT_SECONDS,
            "market": {"outcome_audit_share": 1.0},
        },
    )
    modules = {f"replica-{index}": "lattice_exchange.store.replication" for index in range(3)}
    modules |= {f"exchange-{index}": f"{__package__}.node" for index in range(NODE_COUNT)}
    modules |= dict.fromkeys(market.list_seller_ids(), "lattice_exchange.seller")
    commands = {key: ["-m", module] for key, module in modules.items()}
    commands |= {key: options.commands[key] for key in assign_roles(market).cheating_seller_ids}
    commands[CONTROL_ID] = ["-m", f"{__package__}.control_seller"]
    commands = {key: build_group_command(key, command) for key, command in commands.items()}
    return LocalCluster(market.root, directory / "state", replace(options, commands=commands))


def _generate_market(market: MarketDirectory, seed: int) -> MarketDirectory:
    """Each class has two modes, so an MLP task gets outcome audits and training jobs."""
    random = np.random.default_rng(seed)
    means, modes = 0.3 * random.normal(size=(2, CLASS_COUNT, WIDTH))
    site_shifts = 0.15 * random.normal(size=(SITE_COUNT + 1, CLASS_COUNT, WIDTH))

    def draw_rows(row_count: int, sites: Sequence[int]) -> dict[str, np.ndarray]:
        labels = random.integers(CLASS_COUNT, size=row_count)
        centers = means[labels] + site_shifts[random.choice(sites, row_count), labels]
        centers += 1.3 * modes[labels] * random.choice([-1, 1], size=(row_count, 1))
        return {"features": random.normal(centers).astype("float16"), "labels": labels}

    public_sites, seller_ids = [SITE_COUNT], [*map(format_seller_id, range(SELLER_COUNT))]
    _write_rows(market.reference_path, reference := draw_rows(300, public_sites))
    _write_rows(get_input_path(market, "second-reference"), _encode_again(reference))
    for buyer_id in [*map(format_buyer_id, range(BUYER_COUNT)), *EXTRA_BUYER_IDS]:
        encode_rows = _encode_again if buyer_id == SCHEMA_BUYER_ID else dict
        train, validation = draw_rows(200, public_sites), draw_rows(2_000, range(SITE_COUNT))
        _write_rows(market.get_buyer_path(buyer_id, "train"), encode_rows(train))
        _write_rows(market.get_buyer_path(buyer_id, "validation"), encode_rows(validation))
    for index, seller_id in enumerate([*seller_ids, MOVING_ID, CONTROL_ID]):
        row_count = ROW_COUNT + APPENDED_ROW_COUNT * (seller_id == MOVING_ID)
        rows = draw_rows(row_count, [(3 * index + x) % SITE_COUNT for x in range(3)])
        # The common workload erases and appends the others' records by their features.
        if seller_id not in [*seller_ids[:REISSUING_SELLER_COUNT], *seller_ids[-2:]]:
            prefix = CONTROL_ID_PREFIX if seller_id == CONTROL_ID else PLANTED_ID_PREFIX
            for name in ("record_id", "patient_id"):
                rows[name] = np.array([f"{prefix}-{name}-{index}-{x}" for x in range(row_count)])
        _write_rows(market.get_seller_path(seller_id), rows, slice(ROW_COUNT))
        if seller_id == MOVING_ID:
            _write_rows(get_input_path(market, "appended"), rows, slice(ROW_COUNT, None))
            _write_rows(get_input_path(market, "second-schema"), _encode_again(rows))
    return market


def _write_rows(path: Path, arrays: dict[str, np.ndarray], rows: slice = slice(None)) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savez(path, **{name: array[rows] for name, array in arrays.items()})


def _encode_again(arrays: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    """Imitate another encoder of the same width, on whose features no earlier model works."""
    return arrays | {"features": -2 * arrays["features"][:, ::-1]}
