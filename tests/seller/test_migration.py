"""A data directory of format 1 keeps its listing, budgets and erasures, with no new release."""

import os
import shutil
import sqlite3
from contextlib import closing

import msgspec
import numpy as np
import pytest

from lattice_exchange.audit import possession
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.opening import decode_opening
from lattice_exchange.migrations.seller.conversion import convert_state
from lattice_exchange.migrations.seller.directory import migrate_data_directory
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.seller.records.commit_plan import plan_commit
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.identifiers import hash_ids
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import recover_store
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.locks import lock_data_directory
from tests.formats.conftest import paths  # noqa: F401 (a fixture)
from tests.formats.fixture import select_releases
from tests.seller.crash_images import CrashRecorder, restore_image
from tests.seller.harness import (
    FEATURES,
    LABELS,
    PROJECTED_SCHEMA,
    add_selection,
    assign_selection,
    correct_by_sheet,
    create_state,
    erase_selection,
    read_stored_bytes,
    write_selection,
)

MIGRATED_RELEASES = ["0.1.0", "0.2.0", "0.3.0"]


class Batch(msgspec.Struct):
    """That of format 1."""

    batch_id: int
    source: str
    start_index: int
    stop_index: int
    record_count: int
    max_records_per_patient: int | None


def open_migrated_state(directory, batches):
    """Write `batches` in format 1. Each is a list of `(record index, patient ID, is_stored)`."""
    indices, patient_ids, is_stored = map(
        np.array, zip(*(row for batch in batches for row in batch), strict=True)
    )
    with closing(create_state(directory, PROJECTED_SCHEMA)) as state:
        key, start = state.get_settings().fingerprint_key, 0
        for batch_id, rows in enumerate(batches, 1):
            stop, limit = start + len(rows), 2 if rows[0][1] else None
            count = int(is_stored[start:stop].sum())
            state.put_document(Batch(batch_id, "a.npz", start, stop, count, limit), batch_id)
            start = stop
    metadata = np.zeros(len(indices), [("label", "i1"), ("fingerprint", "<u8"), ("patient", "<u8")])
    metadata["label"] = np.where(is_stored, LABELS[indices], -1)
    metadata["fingerprint"] = fingerprint_records(FEATURES[indices], key)
    metadata["patient"] = hash_ids(patient_ids, key)["normalized"]
    (directory / "records").mkdir()
    metadata.tofile(directory / "records" / "metadata.bin")
    table_rows = ExactProjection(PROJECTED_SCHEMA.transform).quantize_features(FEATURES[indices])
    (table_rows * is_stored[:, None]).tofile(directory / "records" / "rows.bin")
    with closing(sqlite3.connect(directory / "state.sqlite")) as database:
        database.execute("PRAGMA user_version = 1")
    migrate_data_directory(directory)
    state = SellerState(directory)
    recover_store(state)
    return closing(state)


def record_migration_images(directory):
    """Migrate `directory`, and return what a crash at each step would have left."""
    with closing(sqlite3.connect(directory / "state.sqlite")) as database:
        (version,) = database.execute("PRAGMA user_version").fetchone()
    with closing(SellerState(directory, version)) as state:
        recorder = CrashRecorder(state)
        with recorder.record_steps():
            convert_state(state, version, directory / "records" / "metadata.bin")
            recover_store(state)
    return recorder.images


@select_releases(MIGRATED_RELEASES)
def test_listing_survives_a_crash_at_any_step_and_old_secrets_do_not(paths, tmp_path):  # noqa: F811
    directory = paths.seller_data / "commitments"
    shutil.copytree(directory / "1", directory / "2")  # A `retire` during `commit` left this.
    manifest = decode_manifest((directory / "1" / "manifest.bin").read_bytes())
    # Only format 1 kept the sketch noise.
    noises = [
        decode_opening(path.read_bytes()).noise[:64] for path in directory.glob("1/opening.bin")
    ]

    for image in record_migration_images(paths.seller_data):
        restore_image(tmp_path / "crashed", image)
        migrate_data_directory(tmp_path / "crashed")
        engine, seed = Engine(tmp_path / "crashed"), os.urandom(32)
        with closing(engine.state):
            engine.recover_store()
            (segment,), plan = engine.state.list_segments("verified"), plan_commit(engine.store)
            proof = engine.prove_possession(segment, PossessionChallenge("c", "a", seed, ()))
        challenge = possession.PossessionChallenge(segment.segment_id, "a", seed)
        possession.verify_possession(manifest, challenge, proof)
        assert (plan.action, plan.cost_rho) == ("none", 0)
        assert not any(noise in read_stored_bytes(tmp_path / "crashed") for noise in noises)


@select_releases(MIGRATED_RELEASES)
def test_directory_of_a_running_node_is_not_migrated(paths):  # noqa: F811
    with lock_data_directory(paths.seller_data), pytest.raises(LatticeError, match="stop it first"):
        migrate_data_directory(paths.seller_data)


def test_assigned_ids_supply_the_full_width_rows_and_the_tokens(tmp_path):
    rounded = FEATURES[:1_100].round(4)
    with open_migrated_state(tmp_path / "data", [[(i, "", True) for i in range(1_000)]]) as state:
        store = RecordStore(state, PROJECTED_SCHEMA)
        assert not store.map_full_width_rows().any()
        assert (
            erase_selection(
                state, sources=[write_selection(state, [7], record_id=None)]
            ).erased_count
            == 1
        )
        with pytest.raises(LatticeError, match="999 stored records have no ID"):
            add_selection(state, np.arange(1_100), features=rounded)

        assignment = assign_selection(state, np.arange(1_100))
        report = add_selection(state, np.arange(1_100), features=rounded)

        assert (assignment.record_id_count, assignment.remaining_count) == (1_000, 0)
        assert (report.erased_count, report.known_count, report.record_count) == (1, 999, 100)
        with pytest.raises(LatticeError, match="have the features of"):
            add_selection(state, [3], features=rounded[[3]], record_id=["copy"])
        features = np.concatenate([FEATURES[:1_000], rounded[1_000:]])
        expected_rows = PROJECTED_SCHEMA.transform.encode_full_width_rows(features)
        expected_rows[7] = 0
        np.testing.assert_array_equal(store.map_full_width_rows(), expected_rows)


@pytest.mark.parametrize("first_ids", [("", ""), ("typo", "B")])
def test_patient_that_a_later_export_named_can_be_erased(tmp_path, first_ids):
    first = [(index, patient_id, True) for index, patient_id in enumerate(first_ids)]
    second = [(0, "A", False), (1, "B", False), (2, "A", True)]
    with open_migrated_state(tmp_path / "data", [first, second]) as state:
        report = erase_selection(state, patient_ids=["A"])

        assert (report.erased_count, report.remaining_count) == (2, 1)


def test_id_that_was_stored_with_its_quotes_can_be_corrected(tmp_path):
    with open_migrated_state(tmp_path / "data", [[(0, '"P7"', True), (1, "P8", True)]]) as state:
        assign_selection(state, [0, 1], patients=["P7", "P8"])
        with pytest.raises(LatticeError, match="another patient"):
            add_selection(state, [0, 1, 2], patients=["P7", "P8", "P7"])
        correct_by_sheet(state, record_id=[0], patient_id=["P7"])

        report = erase_selection(state, patient_ids=["P7"])

        assert (report.erased_count, report.unmatched_count) == (1, 0)


def test_erased_patient_stays_out_and_a_returning_one_gets_in(tmp_path):
    first = [(0, "erased", False), (1, "B", True), (2, "C", True), (3, "C", False)]
    second = [(3, "C", False), (4, "B", False), (5, "D", True)]
    with open_migrated_state(tmp_path / "data", [first, second]) as state:
        assign_selection(state, np.arange(6), patients=["erased", *"BCCBD"])
        report = add_selection(state, [3, 4, 6], patients=["C", "B", "erased"])

        assert (report.erased_count, report.record_count) == (2, 1)
        assert RecordStore(state, PROJECTED_SCHEMA).map_metadata()["budget_batch_id"][-1] == 1
