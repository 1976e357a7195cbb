"""The search for planted records finds each form of a leak, and the checks of releases fail."""

import base64
import hashlib

import msgspec
import numpy as np
import pytest

from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.names import encode_content
from lattice_exchange.objects.volume import LIVE_PREFIX
from lattice_exchange.protocol.gateway.training_messages import TrainingRound, TrainingUpdate
from lattice_exchange.store.groups.encryption import StorageKey
from testing.faults.full_run.gateway_traffic import Reply, check_releases
from testing.faults.full_run.planted_records import decrypt_objects
from testing.faults.full_run.record_search import RecordSearch
from testing.faults.history import FaultRecord
from tests.faults.example_history import build_history

RANDOM = np.random.default_rng(0)
FEATURES = RANDOM.normal(size=(50, 64)).astype("float16")
ROWS = RANDOM.integers(-127, 128, (50, 64), dtype="i1")
HASHES = RANDOM.integers(2**63, size=50, dtype="u8")
NOISE = RANDOM.bytes(10_001)
PREFIX = "PLANTEDIDENTIFIER"
RECORD_ID = f"{PREFIX}-7"
PAID_JOB_ID = "job-" + hashlib.sha256(b"job/p1/0").hexdigest()[:24]
VOIDED_JOB_ID = "job-" + hashlib.sha256(b"job/p2/0").hexdigest()[:24]


@pytest.mark.parametrize(
    ("leak", "expected_form"),
    [
        (b"", None),
        *((FEATURES[7, 3:18].astype(x).tobytes(), "features") for x in ("f2", "f4", "f8")),
        (f" {FEATURES[7].tolist()} ".encode(), "features"),
        (f" {FEATURES[7]} ".encode(), "features"),
        (ROWS[7, 5:36].tobytes(), "stored row"),
        (f" {ROWS[7]} ".encode(), "stored row"),
        (HASHES[7].tobytes(), "keyed hash"),
        (RECORD_ID.lower().encode(), "ID"),
        (np.array([RECORD_ID]).tobytes(), "ID"),
        (base64.b64encode(b"x" + RECORD_ID.encode()), "ID"),
        (hashlib.sha256(RECORD_ID.encode()).digest(), "ID digest"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_leak_is_found_at_an_odd_offset(leak, expected_form):
    search = RecordSearch()
    search.add_features("s", FEATURES)
    search.add_stored_rows("s", ROWS.tobytes())
    search.add_keyed_hashes("s", HASHES)
    search.add_ids("s", [RECORD_ID], PREFIX)

    matches = search.find_matches(NOISE + leak + NOISE, is_text=True)

    assert matches == ({("s", expected_form)} if expected_form else set())


def test_request_and_its_chunk_are_decrypted_with_a_key_from_another_disk(tmp_path):
    storage_key, chunk_hash = StorageKey(bytes(32)), hashlib.sha256(NOISE).hexdigest()
    key, wrapped_key = storage_key.create_group_key()
    request = msgspec.msgpack.encode({"chunk_hashes": [chunk_hash]})
    objects = [
        wrapped_key,
        key.encrypt_object("request-0", request),
        key.encrypt_object(storage_key.derive_label("b", chunk_hash), NOISE, chunk_hash),
    ]
    directories = [tmp_path / str(index) for index in range(len(objects))]
    for directory, (name, content) in zip(directories, objects, strict=True):
        DirectoryBackend(directory).create_object(LIVE_PREFIX + name, encode_content(name, content))

    assert decrypt_objects(directories, storage_key, ["a", "b"]) == [request, NOISE]


@pytest.mark.parametrize(
    ("job_id", "second_answer", "expected_count"),
    [(PAID_JOB_ID, b"a", 0), (PAID_JOB_ID, b"b", 1), (VOIDED_JOB_ID, b"a", 1)],
)
def test_round_has_one_answer_and_a_settled_payment(job_id, second_answer, expected_count):
    request = TrainingRound(job_id, 0, b"", (), 0.0)
    replies = [Reply("s", request, TrainingUpdate(answer)) for answer in (b"a", second_answer)]

    assert len(list(check_releases(replies, build_history()))) == expected_count


@pytest.mark.parametrize(
    ("kind", "target", "charge_counts", "expected_count"),
    [
        ("old_disk_seller", "s", {0: 2}, 0),
        ("old_disk_seller", "s", {0: 1}, 1),
        ("old_disk_seller", "other", {0: 2}, 1),
        ("kill_seller", "s", {0: 2}, 1),
    ],
)
def test_round_has_a_second_answer_only_if_a_restored_disk_has_paid_again(
    kind, target, charge_counts, expected_count
):
    request, history = TrainingRound(PAID_JOB_ID, 0, b"", (), 0.0), build_history()
    history.faults.append(FaultRecord(fault_id="f", kind=kind, target=target, start=2.0, end=3.0))
    replies = [
        Reply("s", request, TrainingUpdate(b"a"), 1.0, {0: 1}),
        Reply("s", request, TrainingUpdate(b"b"), 4.0, charge_counts),
    ]

    assert len(list(check_releases(replies, history))) == expected_count


def test_charges_of_two_batches_for_one_session_do_not_pay_for_another():
    request, history = TrainingRound(PAID_JOB_ID, 0, b"", (), 0.0), build_history()
    fault = FaultRecord(fault_id="f", kind="old_disk_seller", target="s", start=2.0, end=3.0)
    history.faults.append(fault)
    other_request = TrainingRound("solo-other", 0, b"", (), 0.0)
    replies = [
        Reply("s", request, TrainingUpdate(b"a"), 1.0, {0: 1, 1: 1}),
        Reply("s", other_request, TrainingUpdate(b"a"), 3.5, {0: 2, 1: 2}),
        Reply("s", request, TrainingUpdate(b"b"), 4.0, {0: 2, 1: 2}),
    ]

    assert len(list(check_releases(replies, history))) == 1
