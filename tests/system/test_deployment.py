"""The deployment and operator's guides work as written, with a loopback address for each host."""

import json
import secrets

import numpy as np

from testing.guides import build_environment, read_code_blocks, run_code
from testing.markets import generate_test_market

HOST_VARIABLES = ("REPLICA_0", "REPLICA_1", "REPLICA_2", "NODE_0", "NODE_1")
STOP_SERVERS_ON_EXIT = "trap 'kill $(jobs -p); wait' EXIT"
SAVE_RESULTS = """
lattice operator status --json > status.json
lattice operator account acme --json > account.json
lattice operator parties --json > parties.json
lattice operator node-keys --json > keys.json
"""


def test_each_role_starts_from_its_own_configuration(tmp_path):
    market = generate_test_market(tmp_path, seller_count=1)
    with np.load(market.get_seller_path("s0000")) as arrays:
        ids = np.arange(len(arrays["labels"]))
        np.savez(tmp_path / "records.npz", **arrays, record_id=ids)
    # The guide uses fixed ports, so concurrent runs need different addresses.
    subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(256)}"
    hosts = {name: f"{subnet}.{index}" for index, name in enumerate(HOST_VARIABLES, start=1)}
    pages = (
        "operating/deployment.md",
        "operating/operator.md",
        "operating/keys.md",
        "operating/upgrades.md",
    )
    blocks = [block for page in pages for block in read_code_blocks(page, "sh")]
    paths = {"STATE": str(tmp_path / "state"), "ARCHIVE": str(tmp_path / "archive")}
    environment = build_environment(hosts | paths)

    run_code("\n".join([STOP_SERVERS_ON_EXIT, *blocks, SAVE_RESULTS]), "sh", tmp_path, environment)

    status, account, parties = (
        json.loads((tmp_path / f"{name}.json").read_text())
        for name in ("status", "account", "parties")
    )
    assert (len(status["nodes"]), len(status["replicas"])) == (2, 3)
    assert {seller["seller_id"]: seller["state"] for seller in status["sellers"]} == {
        "north-clinic": "admitted",
        "south-clinic": "listed",
    }
    assert status["archive_lag_seconds"] is not None
    keys = json.loads((tmp_path / "keys.json").read_text())
    assert sorted(key["status"] for key in keys) == ["active", "active", "revoked"]
    assert account["available_cents"] == 4_000_000
    assert [party["status"] for party in parties] == ["active", "revoked", "active"]
    assert parties[0]["quota"]["tasks_per_day"] == 500
