"""Ingestion, erasure and the patient as the unit of privacy."""

import os

import msgspec
import numpy as np
import pandas as pd
import pytest

from lattice_exchange.audit.verdict import compute_verdict_curve
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_messages import RefusalCode
from lattice_exchange.seller.records.erasure import ErasureReport, erase_records
from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.ingestion import (
    SourceFile,
    check_file,
    ingest_file,
    read_blocks,
)
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_store import METADATA_DTYPE, RecordStore
from lattice_exchange.seller.records.unit_sampler import UnitSampler
from lattice_exchange.seller.state.documents import Batch
from testing.waiting import wait_until
from tests.audit.harness import estimate_row_count
from tests.seller.harness import (
    SCHEMA,
    WIDTH,
    build_open_request,
    build_round_request,
    sample_records,
)

FEATURES, LABELS = sample_records(3_000, seed=1)
ROWS = ExactProjection(SCHEMA.transform).quantize_features(FEATURES)


def write_selection(path, indices):
    np.savez(path, features=FEATURES[indices], labels=LABELS[indices])
    return SourceFile(path)


def write_patient_file(path, indices, patient_ids, **options):
    frame = pd.DataFrame(FEATURES[indices], columns=[f"f{index}" for index in range(WIDTH)])
    frame.assign(label=LABELS[indices], person=patient_ids).to_csv(path, index=False)
    return SourceFile(path, ColumnNames(patient="person"), **options)


def read_stored_bytes(directory):
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def test_repeated_and_known_records_get_no_new_budget(state, tmp_path):
    first = ingest_file(state, write_selection(tmp_path / "a.npz", [*range(100), 3, 3]))
    second_source = write_selection(tmp_path / "b.npz", np.arange(60, 200))
    checked, second = check_file(state, second_source), ingest_file(state, second_source)

    assert (first.record_count, first.duplicate_count, first.known_count) == (100, 2, 0)
    assert (second.record_count, second.duplicate_count, second.known_count) == (100, 0, 40)
    assert (checked.record_count, checked.batch_id, second.batch_id) == (100, None, 2)
    store = RecordStore(state, SCHEMA)
    labels = store.select_labels([1, 2])
    np.testing.assert_array_equal(store.map_rows()[labels >= 0], ROWS[:200])
    np.testing.assert_array_equal(labels[labels >= 0], LABELS[:200])


def test_named_columns_are_read_in_the_order_of_the_schema(tmp_path):
    names = [f"{side}_{index}" for side in ("left", "right") for index in range(WIDTH // 2)]
    frame = pd.DataFrame(FEATURES, columns=names).assign(label=LABELS)
    frame[frame.columns[::-1]].to_parquet(tmp_path / "reversed.parquet")
    source = SourceFile(tmp_path / "reversed.parquet")
    named_schema = msgspec.structs.replace(SCHEMA, feature_names=tuple(names))

    ((rows, *_),) = read_blocks(source, named_schema, bytes(32))

    np.testing.assert_array_equal(rows, ROWS)
    with pytest.raises(LatticeError, match="the schema names no features"):
        list(read_blocks(source, SCHEMA, bytes(32)))


@pytest.mark.parametrize(
    ("features", "labels", "expected_code"),
    [
        (np.where(np.arange(WIDTH) == 3, np.nan, FEATURES), LABELS, ErrorCode.NON_FINITE_VALUE),
        (FEATURES[:, 1:], LABELS, ErrorCode.WRONG_WIDTH),
        (FEATURES, LABELS + 7, ErrorCode.UNKNOWN_LABEL),
        (FEATURES[:0], LABELS[:0], ErrorCode.EMPTY_DATASET),
        (FEATURES[:50], LABELS[:50], ErrorCode.EMPTY_DATASET),
    ],
)
def test_refused_file_changes_nothing(state, tmp_path, features, labels, expected_code):
    ingest_file(state, write_selection(tmp_path / "a.npz", np.arange(100)))
    stored_bytes = read_stored_bytes(state.directory / "records")
    np.savez(tmp_path / "b.npz", features=features, labels=labels)

    with pytest.raises(LatticeError) as raised:
        ingest_file(state, SourceFile(tmp_path / "b.npz"))

    assert raised.value.code == expected_code
    assert len(state.get_all(Batch)) == 1
    assert read_stored_bytes(state.directory / "records") == stored_bytes


def test_rows_left_by_an_interrupted_ingestion_are_discarded(state, tmp_path):
    ingest_file(state, write_selection(tmp_path / "a.npz", np.arange(100)))
    with (state.directory / "records" / "rows.bin").open("ab") as file:
        file.write(b"partial")

    ingest_file(state, write_selection(tmp_path / "b.npz", np.arange(100, 200)))

    np.testing.assert_array_equal(RecordStore(state, SCHEMA).map_rows(), ROWS[:200])


def test_patient_keeps_a_bounded_number_of_records_in_one_batch(state, tmp_path):
    patient_ids = ["A", "a", "A", "B", "C", "C"]
    first = ingest_file(state, write_patient_file(tmp_path / "a.csv", np.arange(6), patient_ids))
    second = ingest_file(state, write_patient_file(tmp_path / "b.csv", [6, 7], ["b", "D"]))

    assert (first.privacy_unit, first.record_count, first.surplus_count) == ("patient", 5, 1)
    assert (second.record_count, second.known_count) == (1, 1)
    assert erase_records(state, patient_ids=["c", "Z"]) == ErasureReport(2, 1, 4)


def test_erasing_an_unreleased_batch_lets_its_file_be_added_differently(state, tmp_path):
    arguments = (tmp_path / "a.csv", np.arange(6), ["007"] * 5 + ["12"])
    ingest_file(state, write_patient_file(*arguments))

    erase_records(state, batch_ids=[1])
    report = ingest_file(state, write_patient_file(*arguments, max_records_per_patient=4))

    assert (report.batch_id, report.record_count) == (1, 5)
    assert erase_records(state, patient_ids=["007"]) == ErasureReport(4, 0, 1)


def test_patient_bears_the_squared_cost_of_its_records(node, gateway, tmp_path):
    node.start(initial_data_file=None)
    initial_rho = gateway.wait_for_heartbeat(lambda heartbeat: True).budget.sketch_rho
    indices = np.arange(3_000)
    source = write_patient_file(tmp_path / "a.csv", indices, indices // 2)
    with node.open_clinic() as clinic:
        ingest_file(clinic.state, source)
        clinic.request_enrollment()

    opened = gateway.send_request(build_open_request(gateway.enroll_node()))

    assert gateway.sketch.header.rho == 0.06
    expected_rho = 4 * 0.06 + 1e-4 + get_rho(compute_verdict_curve(4 * 0.06), 4)
    assert initial_rho - gateway.heartbeat.budget.sketch_rho == pytest.approx(expected_rho)
    assert opened.row_count == pytest.approx(1_500, abs=500)
    assert isinstance(gateway.send_request(build_round_request(0)), messages.TrainingUpdate)


def test_sample_holds_one_uniform_record_of_each_sampled_patient():
    metadata = np.zeros(7, METADATA_DTYPE)
    metadata["patient"] = [5, 0, 9, 5, 0, 5, 9]
    sampler = UnitSampler(np.arange(7), metadata)

    samples = [sampler.sample_rows(0.5, os.urandom) for _ in range(6_000)]

    assert sampler.unit_count == 4
    assert max(np.isin(sample, [0, 3, 5]).sum() for sample in samples) == 1
    expected_rates = 0.5 / np.array([3, 1, 2, 3, 1, 3, 2])
    rates = np.bincount(np.concatenate(samples)) / len(samples)
    np.testing.assert_allclose(rates, expected_rates, atol=0.04)


def test_erasure_ends_training_and_leaves_no_copy(node, gateway, commitment_id, tmp_path):
    gateway.send_request(build_open_request(commitment_id))
    erased_source = write_selection(tmp_path / "erase.npz", np.arange(500))
    assert ROWS[0].tobytes() in read_stored_bytes(node.data_directory)

    with node.open_clinic() as clinic:
        report = erase_records(clinic.state, source=erased_source)
        assert gateway.send_request(build_round_request(0)) == RefusalCode.UNKNOWN_PILOT
        clinic.wait_for_listing(300)
        assert gateway.commitment_id is None
        with pytest.raises(LatticeError, match="earlier batches"):
            ingest_file(clinic.state, erased_source)
        clinic.request_enrollment()

    assert report == ErasureReport(erased_count=500, unmatched_count=0, remaining_count=2_500)
    assert gateway.enroll_node(2) != commitment_id
    assert estimate_row_count(gateway.sketch.header) == pytest.approx(2_500, abs=120)
    stored_bytes = read_stored_bytes(node.data_directory)
    assert not any(row.tobytes() in stored_bytes for row in ROWS[:500])


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_checkpoint_does_not_show_that_a_batch_is_empty(node, gateway, tmp_path, is_withdrawn):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    single_record = write_selection(tmp_path / "b.npz", [2_999])
    with node.open_clinic() as clinic:
        ingest_file(clinic.state, write_selection(tmp_path / "a.npz", np.arange(1_000)))
        ingest_file(clinic.state, single_record)
        erase_records(clinic.state, source=single_record, batch_ids=[2] if is_withdrawn else [])
        clinic.request_enrollment()

    gateway.enroll_node()

    charged_ids = [entry.batch_id for entry in gateway.checkpoint.spending]
    assert charged_ids == ([1] if is_withdrawn else [1, 2])


def test_node_without_records_refuses_a_second_schema(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    gateway.schema = msgspec.structs.replace(SCHEMA, class_names=("0", "probe"))

    node.restart()

    wait_until(lambda: "uses schema" in node.log_file.read_text(), "the node refuses the schema")
    with node.open_clinic() as clinic:
        assert clinic.state.get_settings().schema_hash == SCHEMA.hash


def test_fingerprints_separate_rows_that_differ_only_in_sign():
    signs = 1.0 - 2 * (np.arange(2**18)[:, None] >> np.arange(18) & 1)

    assert len(np.unique(fingerprint_records(signs, bytes(32)))) == len(signs)
