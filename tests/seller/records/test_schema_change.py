"""A node moves its records to another schema, with their budgets, IDs and erasures."""

from contextlib import closing

import msgspec
import numpy as np
import pytest

from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.migrations.seller.id_assignment import assign_ids
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode, Welcome
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.records.changes.feature_replacement import replace_features
from lattice_exchange.seller.records.changes.new_features import FeatureOptions
from lattice_exchange.seller.records.changes.schema_change import change_schema
from lattice_exchange.seller.records.commit_plan import request_commit
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.recovery import open_store_for_writing
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from tests.seller.crash_images import CrashRecorder, restore_image
from tests.seller.harness import (
    FEATURES,
    LABELS,
    ROWS,
    SCHEMA,
    WIDTH,
    add_selection,
    build_open_request,
    erase_selection,
    list_batch_ids,
    list_budget_numbers,
    list_stored_indices,
    read_stored_bytes,
    sample_records,
    write_selection,
)

ALL_ROWS = np.arange(len(LABELS))
FEATURE_HASHES = {"uses_feature_hashes": True}
ENCODER_WEIGHTS = np.random.default_rng(0).normal(size=(WIDTH, 24)).astype(np.float32)
NEW_FEATURES = np.tanh(FEATURES @ ENCODER_WEIGHTS / 4)
REVERSED_FEATURES = FEATURES[:, ::-1]


def build_second_schema(class_names=("2", "1", "0")):
    features, labels = sample_records(2_000, seed=0)
    labels[:200] = 2
    return build_schema(
        np.tanh(features @ ENCODER_WEIGHTS / 4),
        np.array(class_names[::-1])[labels],
        class_names=class_names,
        version=2,
        max_dimension=12,
    )


NEW_SCHEMA = build_second_schema()
NEW_ROWS = ExactProjection(NEW_SCHEMA.transform).quantize_features(NEW_FEATURES)


def move_selection(state, indices, schema=NEW_SCHEMA, arrays=None, **options):
    source = None
    if indices is not None:
        source = write_selection(state, indices, features=NEW_FEATURES[indices], **arrays or {})
    welcome = Welcome(schema.hash, msgspec.msgpack.encode(schema), schema_version=schema.version)
    return change_schema(state, welcome, source, **options)


def open_store(state):
    return RecordStore(state, load_schema(state))


def test_records_get_the_new_rows_and_class_indices_and_the_old_rows_are_destroyed(state):
    add_selection(state, ALL_ROWS[:100])

    report = move_selection(state, ALL_ROWS[:110][::-1])

    store, stored_bytes = open_store(state), read_stored_bytes(state.directory)
    assert (report.moved_count, report.unknown_count, store.schema) == (100, 10, NEW_SCHEMA)
    np.testing.assert_array_equal(store.map_rows(), NEW_ROWS[:100])
    np.testing.assert_array_equal(
        store.map_full_width_rows(), NEW_SCHEMA.transform.encode_full_width_rows(NEW_FEATURES[:100])
    )
    np.testing.assert_array_equal(store.map_metadata()["label"], 2 - LABELS[:100])
    assert not any(row.tobytes() in stored_bytes for row in ROWS[:100])


@pytest.mark.usefixtures("separate_batches")
def test_patients_keep_their_budgets_and_erasures(state):
    patients = np.array(["A", "B", "C", "A", "B", "C", "D"])
    add_selection(state, [0, 1, 2], patients=patients[:3])
    erase_selection(state, patient_ids=["B"])

    report = move_selection(state, [0, 1, 2], arrays={"patients": patients[:3]})
    erase_selection(state, patient_ids=["C"])
    add_selection(state, ALL_ROWS[:7], features=NEW_FEATURES[:7], patients=patients)

    assert (report.moved_count, report.erased_count) == (2, 1)
    store = open_store(state)
    np.testing.assert_array_equal(
        store.map_rows(), NEW_ROWS[[0, 1, 2, 3, 6]] * [[1], [0], [0], [1], [1]]
    )
    assert not store.map_full_width_rows()[1:3].any()
    assert list_budget_numbers(state)[3:] == [1, 2]
    with pytest.raises(LatticeError, match="have the features of"):
        add_selection(state, [2], features=NEW_FEATURES[[2]], record_id=["copy"], patients=["E"])


def change_selected_schema(state, indices, **options):
    move_selection(state, indices, options=FeatureOptions(**options))


def replace_selected_features(state, indices, **options):
    source = write_selection(state, indices, features=REVERSED_FEATURES[indices])
    replace_features(state, source, SimilarityOptions(), FeatureOptions(**options))


run_with_both_commands = pytest.mark.parametrize(
    ("change_features", "features"),
    [(change_selected_schema, NEW_FEATURES), (replace_selected_features, REVERSED_FEATURES)],
)


def add_and_erase_without_ids(state):
    """Store records 2 to 19 with IDs, after erasing records 0 and 1 without them."""
    add_selection(state, ALL_ROWS[:20], FEATURE_HASHES, record_id=None)
    erase_selection(state, sources=[write_selection(state, [0, 1], record_id=None)])
    assign_ids(state, write_selection(state, ALL_ROWS[2:20]), SimilarityOptions())


@run_with_both_commands
def test_erased_record_of_the_file_stays_blocked_by_its_new_features(
    state, change_features, features
):
    add_selection(state, ALL_ROWS[:20])
    erase_selection(state, [3])

    change_features(state, ALL_ROWS[:20], **FEATURE_HASHES)

    with pytest.raises(LatticeError, match="resembles an erased record"):
        add_selection(state, [3], features=features[[3]], record_id=["copy"])
    report = add_selection(
        state, [3, 20], FEATURE_HASHES, features=features[[3, 20]], record_id=None
    )
    assert (report.erased_count, report.record_count) == (1, 1)


@run_with_both_commands
def test_record_that_was_erased_without_an_id_stays_blocked(state, change_features, features):
    add_and_erase_without_ids(state)

    with pytest.raises(LatticeError, match="recognizes 2 erased records only by their old"):
        change_features(state, ALL_ROWS[:20])

    assert list_stored_indices(state) == list(range(2, 20))
    assign_ids(state, write_selection(state, ALL_ROWS[:20]), SimilarityOptions())
    change_features(state, ALL_ROWS[2:20])
    report = add_selection(state, ALL_ROWS[:21], features=features[:21])
    assert (report.erased_count, report.record_count) == (2, 1)


@run_with_both_commands
def test_clinic_without_the_old_features_states_that_erased_images_are_excluded(
    state, change_features, features
):
    add_and_erase_without_ids(state)
    erase_selection(state, record_ids=["0", "1"])

    change_features(state, ALL_ROWS[:20], are_erased_images_excluded=True)

    report = add_selection(state, ALL_ROWS[:21], features=features[:21])
    assert (report.erased_count, report.record_count) == (2, 1)


@run_with_both_commands
def test_erased_patient_blocks_a_record_that_never_had_an_id(state, change_features, features):
    patients = ALL_ROWS[:21] + 100
    add_selection(state, ALL_ROWS[:20], FEATURE_HASHES, record_id=None, patients=patients[:20])
    erase_selection(state, patient_ids=["100"])
    source = write_selection(state, ALL_ROWS[1:20], patients=patients[1:20])
    assign_ids(state, source, SimilarityOptions())

    change_features(state, ALL_ROWS[1:20])

    report = add_selection(state, ALL_ROWS[:21], features=features[:21], patients=patients)
    assert (report.erased_count, report.record_count) == (1, 1)


@pytest.mark.parametrize("change_features", [change_selected_schema, replace_selected_features])
def test_node_that_takes_plain_files_needs_the_new_features_of_erased_ids(state, change_features):
    add_selection(state, ALL_ROWS[:20])
    erase_selection(state, [0], record_ids=["never added"])

    with pytest.raises(LatticeError, match="recognizes 1 erased records"):
        change_features(state, ALL_ROWS[1:20], **FEATURE_HASHES)


def test_node_that_has_erased_all_records_without_ids_needs_the_statement_too(state):
    add_selection(state, ALL_ROWS[:20], FEATURE_HASHES, record_id=None)
    erase_selection(state, batch_numbers=[1])

    with pytest.raises(LatticeError, match="recognizes 20 erased records"):
        move_selection(state, None)

    assert load_schema(state) == SCHEMA


def test_unchanged_features_are_refused_only_for_another_encoder(state):
    schemas = [
        msgspec.structs.replace(NEW_SCHEMA, version=version, encoder=encoder)
        for version, encoder in ((2, "resnet18"), (3, "clip"), (4, "resnet18"))
    ]
    add_selection(state, ALL_ROWS[:20])
    move_selection(state, ALL_ROWS[:20], schemas[0])

    with pytest.raises(LatticeError, match="unchanged features of encoder 'resnet18'"):
        move_selection(state, ALL_ROWS[:20], schemas[1])

    assert load_schema(state) == schemas[0]
    assert move_selection(state, ALL_ROWS[:20], schemas[2]).moved_count == 20


@pytest.mark.parametrize(
    ("indices", "schema", "arrays", "expected_message"),
    [
        (ALL_ROWS[1:20], NEW_SCHEMA, {}, "lacks 1, first data row 1 of"),
        (None, NEW_SCHEMA, {}, "lacks 20"),
        (ALL_ROWS[:20], NEW_SCHEMA, {"labels": 1 - LABELS[:20]}, "another label"),
        (ALL_ROWS[:20], NEW_SCHEMA, {"patients": ALL_ROWS[:20]}, "another patient"),
        (ALL_ROWS[:20], NEW_SCHEMA, {"record_id": None}, "no record ID"),
        (ALL_ROWS[:20], build_second_schema(("2", "1", "3")), {}, r"lacks the classes \['0'\]"),
        (ALL_ROWS[:20], SCHEMA, {}, "already has schema_version=1"),
    ],
)
def test_refusal_changes_nothing(state, indices, schema, arrays, expected_message):
    add_selection(state, ALL_ROWS[:20])
    settings = state.get_settings()

    with pytest.raises(LatticeError, match=expected_message):
        move_selection(state, indices, schema, arrays)

    assert (state.get_settings(), list_stored_indices(state)) == (settings, list(range(20)))
    assert NEW_ROWS[1].tobytes() not in read_stored_bytes(state.directory)


def test_node_without_records_takes_any_schema_without_a_file(state):
    schema = build_second_schema(("a", "b", "c"))

    assert move_selection(state, None, schema).moved_count == 0

    add_selection(state, [0, 1], features=NEW_FEATURES[:2], labels=["a", "c"])
    assert open_store(state).map_metadata()["label"].tolist() == [0, 2]


def test_dry_run_refuses_records_without_budget_like_the_change(node, commitment_id):
    node.kill()
    with closing(SellerState(node.data_directory)) as state:
        with state.edit_settings() as settings:
            settings.ceiling_epsilon = 3.0

        with pytest.raises(LatticeError, match="only 0 of the 3000 listed records have budget"):
            move_selection(state, ALL_ROWS, is_dry_run=True)
        plan = move_selection(state, ALL_ROWS, is_dry_run=True, allows_partial=True)

        assert (plan.relistable_count, load_schema(state)) == (0, SCHEMA)


def test_second_listing_pays_from_what_the_first_has_left(node, gateway, commitment_id, tmp_path):
    node.kill()
    with closing(SellerState(node.data_directory)) as state:
        (batch_id,), first_budget = list_batch_ids(state), Accountant(state).get_budget()
        plan = move_selection(state, ALL_ROWS, is_dry_run=True)
        assert (load_schema(state), len(state.list_segments("verified"))) == (SCHEMA, 1)
        with state.edit_settings() as settings:
            ceiling_epsilon, settings.ceiling_epsilon = settings.ceiling_epsilon, 3.0
        with pytest.raises(LatticeError, match="only 0 of the 3000 listed records have budget"):
            move_selection(state, ALL_ROWS)
        with state.edit_settings() as settings:
            settings.ceiling_epsilon = ceiling_epsilon
        recorder = CrashRecorder(state)
        with recorder.record_steps():
            assert move_selection(state, ALL_ROWS) == plan
        moved_budget = Accountant(state).get_budget()
        assert moved_budget.spending == first_budget.spending
        request_commit(open_store(state))

    moved_states = set()
    for image in recorder.images:
        restore_image(tmp_path / "crashed", image)
        with (
            closing(SellerState(tmp_path / "crashed")) as state,
            open_store_for_writing(state) as store,
        ):
            moved_states.add(is_moved := store.schema == NEW_SCHEMA)
            rows, other_rows = (NEW_ROWS, ROWS) if is_moved else (ROWS, NEW_ROWS)
            np.testing.assert_array_equal(store.map_rows(), rows)
            assert other_rows[0].tobytes() not in read_stored_bytes(state.directory)
            assert len(state.list_segments("verified")) == (not is_moved)
    assert moved_states == {False, True}

    gateway.schema = NEW_SCHEMA
    node.start()
    gateway.enroll_node(2)
    first, second = (decode_manifest(gateway.wait_for_manifest(x)).header for x in (1, 2))
    assert (second.schema_hash, second.rho) == (NEW_SCHEMA.hash, plan.sketch_rho)
    assert (first.rho, second.rho) == (0.25, 0.125)
    assert gateway.audit_possession() is True
    assert isinstance(gateway.send_request(build_open_request(commitment_id)), RefusalCode)
    with closing(SellerState(node.data_directory)) as state:
        budget = Accountant(state).get_budget()
    remaining_rhos = [x.compute_remaining_rho(batch_id, "sketch") for x in (moved_budget, budget)]
    assert 0 < remaining_rhos[1] < remaining_rhos[0] - second.rho
    assert first.rho + second.rho < budget.get_share_rho(batch_id, "sketch")


def test_raised_ceiling_pays_for_a_better_second_sketch(node, gateway):
    with closing(Clinic(node.config)) as clinic:
        clinic.set_ceiling(7.0)
        node.start()
        gateway.enroll_node()
        node.kill()
        clinic.set_ceiling(10.0)

        report = move_selection(clinic.state, ALL_ROWS)

        clinic.request_commit()
        gateway.schema = NEW_SCHEMA
        node.start()
        gateway.enroll_node(2)
        (budget,) = clinic.list_budgets()
    rhos = [decode_manifest(gateway.wait_for_manifest(x)).header.rho for x in (1, 2)]
    assert rhos == [0.125, report.sketch_rho] == [0.125, 0.25]
    assert budget.sketch_rho > 0


def test_node_moves_to_first_schemas_that_were_published_again(state):
    add_selection(state, np.arange(10))
    features, labels = sample_records(2_000, seed=0)

    for dimension in (12, 10):
        encoded = np.tanh(features @ ENCODER_WEIGHTS / 4)
        schema = build_schema(encoded, labels, max_dimension=dimension)
        move_selection(state, np.arange(10), schema)

        expected_rows = ExactProjection(schema.transform).quantize_features(NEW_FEATURES[:10])
        np.testing.assert_array_equal(open_store(state).map_rows(), expected_rows)
    assert ROWS[0].tobytes() not in read_stored_bytes(state.directory)
