"""Small local clusters, and the steps that tests repeat on them."""

import secrets
import shutil
from functools import partial

import numpy as np
import pandas as pd

from lattice_exchange.protocol.errors import ErrorCode, suppress_error
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.cluster.options import DEFAULT_DEPOSIT_CENTS
from lattice_exchange.simulation.cluster.state import write_state
from testing.cli import run_lattice
from testing.markets import generate_test_market
from testing.waiting import wait_until


def create_test_cluster(directory, *, seller_count, buyer_count=2, **options):
    """Return a cluster on the embedded store that is not started. Use it as a context manager."""
    market = generate_test_market(
        directory / "market", seller_count=seller_count, buyer_count=buyer_count
    )
    defaults = {"replica_count": 1, "node_count": 1, "worker_count": 2}
    return LocalCluster(market.root, directory / "state", ClusterOptions(**defaults | options))


def admit_new_buyer(cluster, approver=None):
    """Admit and fund a buyer, which has no credit with any seller. Return its ID.

    In a market with an approval threshold, the client `approver` approves the deposit.
    """
    buyer_id = f"buyer-{secrets.token_hex(4)}"
    with cluster.create_operator_client() as operator:
        api_key = operator.admit_party(buyer_id, "buyer").api_key
        deposit = partial(operator.record_deposit, buyer_id, DEFAULT_DEPOSIT_CENTS)
        if approver is not None:
            with suppress_error(ErrorCode.APPROVAL_REQUIRED):
                deposit(idempotency_key=buyer_id)
            approver.approve_request(next(approver.iterate_approvals()).approval_id)
        deposit(idempotency_key=buyer_id)
    cluster.state.buyer_api_keys[buyer_id] = api_key
    write_state(cluster.state_directory, cluster.state)
    return buyer_id


def create_buyer_task(cluster, client, buyer_id="b0000", **options):
    """Create a task from the files of `buyer_id`."""
    files = {
        split: cluster.market.get_buyer_path(buyer_id, split) for split in ("train", "validation")
    }
    return client.create_task(**files | options)


def shift_training_set(features, seed):
    """Add twice the sampling error of a bootstrap mean to each row, which gives another task."""
    features = features.astype(np.float32)
    sample = np.random.default_rng(seed).choice(features, len(features))
    return features + 2 * (sample.mean(axis=0) - features.mean(axis=0))


def get_seller_status(cluster, seller_id):
    """Return the exchange's view of one seller."""
    with cluster.create_seller_client(seller_id) as client:
        return client.get_status()


def get_balances(cluster):
    """Return every party's total balance in cents, by party ID."""
    with cluster.create_operator_client() as operator:
        party_ids = [party.party_id for party in operator.list_parties()]
        accounts = {party_id: operator.get_account(party_id) for party_id in party_ids}
    return {
        party_id: account.available_cents + account.held_cents + account.pending_cents
        for party_id, account in accounts.items()
    }


def reissue_commitment(cluster, seller_id):
    """Replace the commitment of `seller_id`, and return the new ID once it can be quoted."""
    previous_id = get_seller_status(cluster, seller_id).commitment_id
    run_lattice("seller", "reissue", "--config", cluster.state.get_process(seller_id).config_file)

    def get_new_commitment_id():
        status = get_seller_status(cluster, seller_id)
        return status.quotable and status.commitment_id != previous_id and status.commitment_id

    return wait_until(get_new_commitment_id, f"{seller_id} has a new commitment")


def write_buyer_files(market, directory, buyer_id="b0000"):
    """Write a buyer's `train.npz`, `validation.npz` and `validation.csv` to `directory`."""
    for split in ("train", "validation"):
        shutil.copy(market.get_buyer_path(buyer_id, split), directory)
    with np.load(directory / "validation.npz") as arrays:
        frame = pd.DataFrame(arrays["features"].astype(float)).add_prefix("feature_")
        frame.assign(label=arrays["labels"]).to_csv(directory / "validation.csv", index=False)
