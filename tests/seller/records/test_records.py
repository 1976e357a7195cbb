"""Ingestion, and the patient as the unit of privacy."""

import msgspec
import numpy as np
import pandas as pd
import pytest

from lattice_exchange.audit.enrollment_proof.verdict import compute_verdict_curve
from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.training_messages import TrainingUpdate
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.seller.state.documents import Batch
from testing.waiting import wait_until
from tests.seller.harness import (
    FEATURES,
    LABELS,
    ROWS,
    SCHEMA,
    WIDTH,
    add_selection,
    build_open_request,
    build_round_request,
    erase_selection,
    read_stored_bytes,
    write_selection,
)


def test_repeated_and_known_records_get_no_new_budget(state):
    first = add_selection(state, [*range(100), 3, 3])
    second_source = write_selection(state, np.arange(60, 200))
    options = IngestionOptions(has_no_patients=True)
    checked = ingest_file(state, second_source, options, is_dry_run=True)
    second = ingest_file(state, second_source, options)

    assert (first.record_count, first.duplicate_count, first.known_count) == (100, 2, 0)
    assert (second.record_count, second.duplicate_count, second.known_count) == (100, 0, 40)
    assert (checked.record_count, checked.batch_id) == (100, None)
    store = RecordStore(state, SCHEMA)
    labels = store.select_labels([first.batch_id])
    np.testing.assert_array_equal(store.map_rows()[labels >= 0], ROWS[:200])
    np.testing.assert_array_equal(labels[labels >= 0], LABELS[:200])


def test_named_columns_are_read_in_the_order_of_the_schema(tmp_path):
    names = [f"{side}_{index}" for side in ("left", "right") for index in range(WIDTH // 2)]
    frame = pd.DataFrame(FEATURES, columns=names).assign(label=LABELS)
    frame[frame.columns[::-1]].to_parquet(tmp_path / "reversed.parquet")
    source = SourceFile(tmp_path / "reversed.parquet")
    named_schema = msgspec.structs.replace(SCHEMA, feature_names=tuple(names))

    (block,) = source.read_blocks(named_schema)

    np.testing.assert_array_equal(block.features, FEATURES)
    with pytest.raises(LatticeError, match="the schema names no features"):
        list(source.read_blocks(SCHEMA))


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
def test_refused_file_changes_nothing(state, features, labels, expected_code):
    add_selection(state, np.arange(100))
    stored_bytes = read_stored_bytes(state.directory / "records")

    with pytest.raises(LatticeError) as raised:
        add_selection(state, np.arange(len(labels)), features=features, labels=labels)

    assert raised.value.code == expected_code
    assert len(state.get_all(Batch)) == 1
    assert read_stored_bytes(state.directory / "records") == stored_bytes


def test_rows_left_by_an_interrupted_ingestion_are_discarded(state):
    add_selection(state, np.arange(100))
    with (state.directory / "records" / "rows.bin").open("ab") as file:
        file.write(b"partial")

    add_selection(state, np.arange(100, 200))

    np.testing.assert_array_equal(RecordStore(state, SCHEMA).map_rows(), ROWS[:200])


def test_patient_bears_the_squared_cost_of_its_records(node, gateway):
    node.start(initial_data_file=None)
    initial_rho = gateway.wait_for_heartbeat(lambda heartbeat: True).budget.sketch_rho
    indices = np.arange(3_000)
    with node.open_clinic() as clinic:
        add_selection(clinic.state, indices, patients=indices // 2)
        clinic.request_commit()

    opened = gateway.send_request(build_open_request(gateway.enroll_node()))

    assert gateway.sketch.header.rho == 0.06
    expected_rho = (
        4 * 0.06 * 1.08 + (4 + 1 + 8) * 1e-4 + get_rho(compute_verdict_curve(4 * 0.06), 4)
    )
    assert initial_rho - gateway.heartbeat.budget.sketch_rho == pytest.approx(expected_rho)
    assert opened.row_count == pytest.approx(1_500, abs=500)
    assert isinstance(gateway.send_request(build_round_request(0)), TrainingUpdate)


@pytest.mark.parametrize("is_withdrawn", [False, True])
@pytest.mark.usefixtures("separate_batches")
def test_checkpoint_does_not_show_that_a_batch_is_empty(node, gateway, is_withdrawn):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_selection(clinic.state, np.arange(1_000))
        add_selection(clinic.state, [2_999])
        erase_selection(clinic.state, [2_999], batch_numbers=[2] if is_withdrawn else [])
        clinic.request_commit()

    gateway.enroll_node()

    assert len(gateway.checkpoint.spending) == (1 if is_withdrawn else 2)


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
