"""A deletion through the SDK and the command line, on replicas with an archive and a backup."""

import json
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.client import SignedDocument, verify_deletion_receipt
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.signing.key_files import load_storage_key
from lattice_exchange.protocol.chunks import split_request
from lattice_exchange.store.groups.records import KEY_PREFIX, OBJECT_PREFIX
from testing.cli import run_lattice, run_lattice_json
from testing.clusters import create_buyer_task, create_test_cluster
from testing.waiting import wait_until
from tests.system.test_chunked_uploads import build_request, build_sources

# The size of the checksum that follows a stored key.
CHECKSUM_BYTES = 32


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("erasure")
    options = {"seller_count": 1, "node_count": 2, "replica_count": 3, "worker_count": 1}
    with create_test_cluster(directory, **options) as cluster:
        yield cluster


def read_files(directory):
    contents = {}
    for path in directory.rglob("*"):
        with suppress(OSError):  # It is a directory, or has just been deleted.
            contents[path] = path.read_bytes()
    return contents


def find_rows(directories, storage_key, rows, chunk_hashes):
    """Return the files that have one of `rows`, as they are or decrypted with every stored key."""
    files = {path: x for directory in directories for path, x in read_files(directory).items()}
    keys = {
        path.name: storage_key.unwrap_group_key(path.name, content[:-CHECKSUM_BYTES])
        for path, content in files.items()
        if path.parent.match(f"live/{KEY_PREFIX}")
    }
    found_paths = []
    for path, content in files.items():
        _, _, name = str(path).partition(f"/live/{OBJECT_PREFIX}")
        if key := keys.get(name.partition("/")[0]):
            for secret in ("", *chunk_hashes):
                with suppress(LatticeError):
                    content = key.decrypt_object(OBJECT_PREFIX + name, files[path], secret)
        if any(row in content for row in rows):
            found_paths.append(path)
    return found_paths


def test_no_disk_archive_or_backup_yields_a_row_of_a_deleted_task(cluster, tmp_path):
    config_file = cluster.state.get_process("exchange-0").config_file
    config, backup = load_config(Path(config_file)), tmp_path / "backup"
    sources = build_sources(cluster, seed=0, row_count=5_000)
    # The training rows travel inside the request, and the validation rows as a chunk.
    sources["train"] = build_sources(cluster, seed=1, row_count=300)["validation"]
    rows = [features[7].astype(x).tobytes() for features, _ in sources.values() for x in "ef"]
    sent = build_request(sources)
    half = msgspec.structs.replace(
        sent.validation, features=sources["validation"][0].tobytes(), dtype="float16"
    )
    chunk_hashes = split_request(msgspec.structs.replace(sent, validation=half))[1]
    directories = {
        "nodes": [Path(x.data_directory) for x in cluster.state.list_processes("exchange")],
        "object servers": [cluster.state_directory / "replicas"],
        "archive": [Path(config.archive)],
        "backup": [backup],
    }

    def search_directories(*paths):
        return find_rows(paths, load_storage_key(config), rows, chunk_hashes)

    with cluster.create_client("b0000") as client:
        task = client.create_task(**sources)
        assert search_directories(*directories.pop("nodes"))
        payment = client.settle_quote(client.request_quote(task, ["s0000"], estimate="simulated"))
        client.wait_for_delivery(payment)
        expected_model = client.fetch_estimator(payment).predict_proba(sources["train"][0])
        run_lattice("ledger", "backup", "--config", config_file, "--output", backup)
        for name, paths in directories.items():
            found_names = {path.name.startswith("request-") for path in search_directories(*paths)}
            assert found_names == {False, True}, name

        receipt = client.delete_task(task)

        assert receipt.remaining_copies == ()
        assert search_directories(*directories["archive"], *directories["object servers"]) == []
        run_lattice("ledger", "backup", "--config", config_file, "--output", backup)
        wait_until(
            lambda: not search_directories(cluster.state_directory, backup), "no row is left"
        )
        with pytest.raises(LatticeError, match="not_found"):
            client.request_quote(task, ["s0000"])
        model = client.fetch_estimator(payment).predict_proba(sources["train"][0])
        np.testing.assert_array_equal(model, expected_model)
        assert client.get_provenance(payment).payment_id == payment.payment_id
    run_lattice("ledger", "verify", "--config", config_file)
    run_lattice("ledger", "verify-backup", backup)
    shutil.rmtree(backup)


def test_command_deletes_a_task_and_prints_its_signed_receipt(cluster, tmp_path):
    with cluster.create_client("b0001") as client:
        task = create_buyer_task(cluster, client)
        state = cluster.state
        options = "--api-url", state.api_urls[0], "--api-key", state.buyer_api_keys["b0001"]
        options += "--ca-file", state.ca_file

        output = run_lattice_json("buyer", *options, "delete-task", task.task_id)

        signed = msgspec.convert(output["signed"], SignedDocument)
        receipt = verify_deletion_receipt(signed, client.get_public_key(), client.get_key_ring())
        assert (receipt.task_id, list(client.iterate_tasks())) == (task.task_id, [])
        public_key = client.get_public_key().hex()

    path = tmp_path / "receipt.json"
    command = "buyer", *options, "verify", path, "--public-key", public_key
    for saved_fields in (output, {"signed": output["signed"]}):  # The latter is the console's.
        path.write_text(json.dumps(saved_fields))
        assert run_lattice_json(*command) == output
    path.write_text(json.dumps(output | {"task_id": "task_other"}))
    assert "invalid_signature" in run_lattice(*command, check=False).stderr
