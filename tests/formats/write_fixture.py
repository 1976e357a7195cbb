"""Runs a small market through its main operations, and saves everything that it stored."""

import argparse
import re
import shutil
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import pytest

from lattice_exchange import LatticeError, ModelSpec, __version__
from lattice_exchange.client import load_estimator
from lattice_exchange.protocol.chunks import MAX_INLINE_BYTES
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.cluster.state import write_state
from lattice_exchange.simulation.market_directory import MarketDirectory, write_table
from lattice_exchange.store.config import SqliteConfig
from lattice_exchange.store.mongodb_store.client import DATABASE_NAME
from testing.cli import run_lattice, run_lattice_json
from testing.clusters import create_buyer_task, get_seller_status, reissue_commitment
from testing.waiting import wait_until
from tests.formats.fixture import (
    BUYER_ID,
    CHANGED_SELLER_ID,
    ERASED_PATIENT_ID,
    ERASED_RECORD_ID,
    FIXTURE_DIRECTORY,
    PAYING_KEY_NAME,
    REVOKED_KEY_NAME,
    SELLER_ID,
    Expectations,
    FixturePaths,
    collect_answers,
    pack_fixture,
)

WIDTH = 28
LABEL_SHIFT = 3.0
PUBLIC_SITE, SELLER_SITE, CHANGED_SELLER_SITE = 0, 1, 2
EXPORT_ROW_COUNTS = (2_000, 7_000, 200)
# Enough for the features to be sent as a chunk.
CHUNKED_ROW_COUNT = MAX_INLINE_BYTES // (4 * WIDTH) + 1


def generate_rows(random, row_count, sites):
    labels = random.integers(2, size=row_count)
    # Integer features compress well.
    features = random.standard_normal((row_count, WIDTH)).round()
    columns = random.choice(sites, row_count)
    features[np.arange(row_count), columns] += LABEL_SHIFT * (2 * labels - 1)
    return features.astype(np.float16), labels


def write_market(paths: FixturePaths) -> None:
    """Write tables in which each seller alone has one of the validation set's two sites."""
    market, random = MarketDirectory(paths.market), np.random.default_rng(0)
    for path, row_count, sites in [
        (market.reference_path, 300, [PUBLIC_SITE]),
        (market.get_seller_path(SELLER_ID), 1_500, [SELLER_SITE]),
        (market.get_buyer_path(BUYER_ID, "train"), 100, [PUBLIC_SITE]),
        (market.get_buyer_path(BUYER_ID, "validation"), 1_000, [SELLER_SITE, CHANGED_SELLER_SITE]),
    ]:
        features, labels = generate_rows(random, row_count, sites)
        write_table(path, [(features, labels)], shape=features.shape, dtype="float16")

    start = 0
    for path, row_count in zip(paths.exports, EXPORT_ROW_COUNTS, strict=True):
        features, labels = generate_rows(random, row_count, [CHANGED_SELLER_SITE])
        indices = range(start, start := start + row_count)
        path.parent.mkdir(exist_ok=True)
        np.savez(
            path,
            features=features,
            labels=labels,
            patient_id=[f"Mrn-{index // 2:06d}" for index in indices],
            record_id=[f"Image-{index:06d}" for index in indices],
        )
    shutil.copy(paths.exports[0], market.get_seller_path(CHANGED_SELLER_ID))


def create_named_keys(cluster: LocalCluster) -> dict[str, str]:
    """Leave a key with a monthly limit and a revoked key, and return their secrets by name."""
    with cluster.create_client(BUYER_ID) as buyer:
        secrets = {
            name: buyer.create_api_key(name, ["read", "pay"], monthly_limit_cents=10**9).api_key
            for name in (PAYING_KEY_NAME, REVOKED_KEY_NAME)
        }
        buyer.revoke_api_key(REVOKED_KEY_NAME)
    return secrets


def record_purchases(cluster: LocalCluster, paths: FixturePaths, paying_api_key: str) -> None:
    """Leave a delivered payment, a voided one, a stored refusal, an unsold quote and a job."""
    with cluster.create_client(BUYER_ID) as buyer, cluster.create_operator_client() as operator:
        task = create_buyer_task(cluster, buyer, model=ModelSpec(kind="logistic_regression"))
        sold, _unsold, refused = [buyer.request_quote(task, [SELLER_ID]) for _ in range(3)]
        buyer.wait_for_job(buyer.submit_quote_job(task, max_seller_count=1))
        with cluster.create_client(BUYER_ID, api_key=paying_api_key) as payer:
            payment = payer.settle_quote(sold, idempotency_key="sold")
        buyer.wait_for_delivery(payment)
        buyer.download_model(payment, paths.model)
        paths.quote.write_bytes(msgspec.json.encode({"signed": sold.signed}))
        paths.payment.write_bytes(msgspec.json.encode(payment))
        paths.provenance.write_bytes(msgspec.json.encode(buyer.get_provenance(payment)))
        wait_until(lambda: operator.get_account(SELLER_ID).available_cents, "credits are released")
        operator.record_withdrawal(SELLER_ID, 1, idempotency_key="payout")

        voided = buyer.request_quote(task, [SELLER_ID])
        cluster.stop_process(SELLER_ID)
        held = buyer.submit_payment(voided, idempotency_key="voided")
        for status in ("suspended", "active"):
            operator.update_party(BUYER_ID, status=status)
        wait_until(lambda: buyer.get_payment(held).status == "voided", "the payment is voided")
        cluster.start()
        reissue_commitment(cluster, SELLER_ID)
        with pytest.raises(LatticeError, match="commitment_replaced"):
            buyer.settle_quote(refused, idempotency_key="refused")


def replace_signing_key(cluster: LocalCluster, paths: FixturePaths) -> None:
    """Leave a key ring that revokes the key of all documents so far."""
    root_key_file = paths.state / "keys" / "signing.key"
    with cluster.create_operator_client() as operator:
        (old_key,) = operator.list_node_keys()
        operator.rotate_key(old_key.node_id, root_key_file)
        operator.revoke_key(old_key.key_id, root_key_file)
        paths.key_ring.write_bytes(msgspec.json.encode(operator.get_key_ring()))


def record_changes(cluster: LocalCluster, paths: FixturePaths) -> None:
    """Leave an appended segment, an erasure, a buffered batch, and a second purchase.

    That purchase is of a simulated quote, for a task whose validation rows are in a chunk.
    """

    def run_seller_command(*arguments):
        run_lattice("seller", *arguments, "--config", paths.changed_seller_config)

    def wait_for_new_commitment(previous_id):
        def get_new_commitment_id():
            status = get_seller_status(cluster, CHANGED_SELLER_ID)
            return status.quotable and status.commitment_id != previous_id and status.commitment_id

        return wait_until(get_new_commitment_id, "the changed table is listed")

    first_id = wait_for_new_commitment(None)
    run_seller_command("add", paths.exports[1])
    run_seller_command("commit")
    appended_id = wait_for_new_commitment(first_id)
    run_seller_command("erase", "--patient", ERASED_PATIENT_ID, "--record-id", ERASED_RECORD_ID)
    wait_for_new_commitment(appended_id)
    run_seller_command("add", paths.exports[2])
    cluster.start()
    with cluster.create_client(BUYER_ID) as buyer, cluster.create_operator_client() as operator:
        rows = generate_rows(np.random.default_rng(2), CHUNKED_ROW_COUNT, [CHANGED_SELLER_SITE])
        model = ModelSpec(kind="logistic_regression")
        task = create_buyer_task(cluster, buyer, validation=rows, model=model)
        quote = buyer.request_quote(task, seller_ids=[CHANGED_SELLER_ID], estimate="simulated")
        buyer.wait_for_delivery(buyer.settle_quote(quote, idempotency_key="second purchase"))
        wait_until(
            lambda: operator.get_account(CHANGED_SELLER_ID).available_cents, "credits are released"
        )


def save_stores(cluster: LocalCluster, paths: FixturePaths) -> str:
    """Save the replicas' content in each of its three forms, and return the journal's hash."""
    node = cluster.state.list_processes("exchange")[0]
    for process_id in (SELLER_ID, CHANGED_SELLER_ID, node.id):
        cluster.stop_process(process_id)
    with paths.connect_to_replicas() as client:
        # Only the same code reads a prepared task, so it is no stored format.
        client[DATABASE_NAME].documents.delete_many({"_id": re.compile("^blob/prepared/")})
    paths.dump_database(DATABASE_NAME)
    run_lattice("ledger", "backup", "--config", node.config_file, "--output", paths.backup)
    with tempfile.NamedTemporaryFile(suffix=".toml") as config_file:
        Path(config_file.name).write_bytes(
            msgspec.toml.encode(SqliteConfig(str(paths.sqlite_store)))
        )
        report = run_lattice_json("ledger", "restore", paths.backup, "--config", config_file.name)
    return report["journal_hash"]


def remove_transient_files(cluster: LocalCluster, paths: FixturePaths) -> None:
    for process in cluster.state.processes:
        process.pid = None
        if process.role in ("exchange", "replica"):
            shutil.rmtree(process.data_directory)
    write_state(paths.state, cluster.state)
    shutil.rmtree(paths.market / "sellers")
    for path in [*paths.root.rglob("*.log"), *paths.root.rglob("*.lock")]:
        path.unlink()


def list_ports(paths: FixturePaths) -> list[int]:
    text = "".join(path.read_text() for path in paths.list_config_files())
    return sorted({int(port) for port in re.findall(r"_port = (\d+)", text)})


def write_fixture(paths: FixturePaths) -> None:
    write_market(paths)
    options = ClusterOptions(node_count=1, worker_count=1, replica_count=3)
    with LocalCluster(paths.market, paths.state, options) as cluster:
        named_api_keys = create_named_keys(cluster)
        record_purchases(cluster, paths, named_api_keys[PAYING_KEY_NAME])
        replace_signing_key(cluster, paths)
        record_changes(cluster, paths)
        answers = collect_answers(cluster)
        with cluster.create_client(BUYER_ID) as buyer:
            public_key = buyer.get_public_key()
        journal_hash = save_stores(cluster, paths)
    features = np.random.default_rng(1).standard_normal((4, WIDTH)).round(2)
    expectations = Expectations(
        ports=list_ports(paths),
        public_key=public_key,
        journal_hash=journal_hash,
        answers=answers,
        spent_budget=run_lattice_json("seller", "budget", "--config", paths.seller_config),
        features=features.tolist(),
        probabilities=load_estimator(paths.model).predict_proba(features).tolist(),
        changed_spent_budget=run_lattice_json(
            "seller", "budget", "--config", paths.changed_seller_config
        ),
        named_api_keys=named_api_keys,
    )
    paths.expectations.write_bytes(msgspec.json.format(msgspec.json.encode(expectations)))
    remove_transient_files(cluster, paths)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replace", action="store_true", help="only before the release")
    archive_path = FIXTURE_DIRECTORY / f"{__version__}.tar.xz"
    if not parser.parse_args().replace and archive_path.exists():
        parser.error(f"{archive_path} exists, and the fixture of a release must never change")
    with tempfile.TemporaryDirectory() as directory:
        paths = FixturePaths(Path(directory).resolve())
        write_fixture(paths)
        pack_fixture(paths, archive_path)
    print(f"{archive_path}: {archive_path.stat().st_size} bytes")


if __name__ == "__main__":
    main()
