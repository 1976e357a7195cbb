"""Searches everything that a node sends or logs for records and per-record values."""

import hashlib
import math
import os
import re
from collections import Counter

import msgspec
import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import decode_frame
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import (
    MixtureAnswer,
    MixtureRequest,
    TrainingUpdate,
)
from lattice_exchange.seller.records.record_store import RecordStore
from testing.waiting import wait_until
from tests.seller.harness import (
    CLASS_COUNT,
    FEATURES,
    LABELS,
    PARAMETER_COUNT,
    ROWS,
    SCHEMA,
    WIDTH,
    build_open_request,
    build_round_request,
)

SINGLE_RECORD_ROUND_COUNT = 30


def list_words(data):
    """Return the 8 bytes at every offset of `data`, as integers."""
    windows = sliding_window_view(np.frombuffer(data, np.uint8), 8)
    return np.ascontiguousarray(windows).view("<u8").ravel()


def find_binary_leaks(data, fingerprints):
    words = list_words(data)
    patterns = {
        "row": list_words(ROWS.tobytes()),
        "column": list_words(ROWS.T.tobytes()),
        "float32 features": FEATURES.view("<u8"),
        "float64 features": FEATURES.astype("<f8").view("<u8"),
        "fingerprint": fingerprints,
    }
    leaks = {name for name, pattern in patterns.items() if np.isin(pattern, words).any()}
    if LABELS[:128].astype(np.int8).tobytes() in data:
        leaks.add("labels")
    inputs = InputMap.decode(b"", WIDTH).map_rows(ROWS, FEATURES[:, :0]).projected
    if any(row.tobytes() in data for row in inputs[np.isin(inputs.view("<u8")[:, 0], words)]):
        leaks.add("model inputs")
    return leaks


def find_text_leaks(text):
    """Find six consecutive values of a row, or two consecutive features to four decimals."""
    numbers = np.array(re.findall(r"(?<![\w.])-?\d+(?:\.\d+)?(?![\w.])", text), float)
    leaks = set()
    for name, values, length in (("row text", ROWS, 6), ("feature text", FEATURES, 2)):
        windows = sliding_window_view(values.astype(float).round(4), length, axis=1)
        printed = set(map(tuple, sliding_window_view(numbers.round(4), length)))
        if not printed.isdisjoint(map(tuple, windows.reshape(-1, length))):
            leaks.add(name)
    return leaks


def find_gradient_leaks(updates):
    """The weight gradient of a single record is a multiple of that record."""
    parameters = np.frombuffer(b"".join(updates), "<f4").reshape(-1, WIDTH + 1, CLASS_COUNT)
    columns, rows = parameters[:, :WIDTH, 0], ROWS.astype(float)
    norms = np.outer(np.linalg.norm(columns, axis=1), np.linalg.norm(rows, axis=1))
    return {"gradient"} if (np.abs(columns @ rows.T) > 0.999 * norms).any() else set()


def exercise_node(node, gateway):
    """Run every kind of request and failure. Return the replies to the training rounds."""
    commitment_id = gateway.enroll_node()
    challenge = messages.PossessionChallenge(
        commitment_id, "audit", os.urandom(32), gateway.segments
    )
    gateway.send_request(challenge)
    # Each round samples about one record, with the least noise that the budget allows.
    settings = {"round_count": 40, "steps_per_round": 1, "sampling_rate": 1 / 3_000}
    gateway.send_request(build_open_request(commitment_id, noise_multiplier=0.5, **settings))
    replies = [
        gateway.send_request(build_round_request(index, learning_rates=(1.0,)))
        for index in range(SINGLE_RECORD_ROUND_COUNT)
    ]
    for index, value in enumerate((math.nan, 1e6), SINGLE_RECORD_ROUND_COUNT):
        parameters = np.full(PARAMETER_COUNT, value, "<f4").tobytes()
        gateway.send_request(
            build_round_request(index, parameters=parameters, learning_rates=(1e6,))
        )
    gateway.send_request(MixtureRequest("solo-1", commitment_id, 0.02))
    gateway.send_request(build_open_request(commitment_id, "costly", noise_multiplier=0.3))
    with node.open_clinic() as clinic:
        clinic.fetch_statement(300)

    rows_file = node.data_directory / "records" / "rows.bin"
    rows_file.write_bytes(bytes(WIDTH) + ROWS[1:].tobytes())
    assert gateway.send_request(challenge) == RefusalCode.SELF_CHECK_FAILED
    node.kill()
    return replies


def find_leaks(node, gateway, replies):
    with node.open_clinic() as clinic:
        identities = RecordStore(clinic.state, SCHEMA).map_index().identities
        logged = node.log_file.read_bytes() + msgspec.json.encode(clinic.state.list_sent_messages())
    output = b"".join([*gateway.frames, *gateway.assembler.contents.values(), logged])
    updates = [reply.parameters for reply in replies if isinstance(reply, TrainingUpdate)]
    return (
        find_binary_leaks(output, np.append(identities["fingerprint"], identities["tokens"]))
        | find_text_leaks(output.decode("latin-1"))
        | find_gradient_leaks(updates)
    )


def test_node_leaks_nothing_and_logs_all_that_it_sends(node, gateway):
    node.start(keep_sent_messages=True)

    replies = exercise_node(node, gateway)

    assert all(isinstance(reply, TrainingUpdate) for reply in replies)
    assert find_leaks(node, gateway, replies) == set()
    with node.open_clinic() as clinic:
        logged = Counter(entry.sha256 for entry in clinic.state.list_sent_messages())
    bodies = Counter(bytes(decode_frame(frame).body) for frame in gateway.frames)
    assert any(
        isinstance(x, MixtureAnswer) and x.content for x in map(messages.decode_message, bodies)
    )
    for body, sent_count in bodies.items():
        digest = hashlib.sha256(body).hexdigest()
        is_heartbeat = isinstance(messages.decode_message(body), messages.Heartbeat)
        assert logged[digest] >= (1 if is_heartbeat else sent_count)
        assert (node.data_directory / "sent" / f"{digest}.msgpack").read_bytes() == body


def test_record_in_an_exception_or_on_a_standard_stream_stays_in_the_worker(node, gateway):
    node.start("tests.seller.leaky_node", "FailingEngine")

    replies = exercise_node(node, gateway)

    assert replies[2] == RefusalCode.INTERNAL_ERROR
    assert "ValueError at" in node.log_file.read_text()
    assert find_leaks(node, gateway, replies) == set()


@pytest.mark.parametrize(
    ("defect", "expected_leak"),
    [
        ("RowInProofEngine", "row"),
        ("FingerprintInProofEngine", "fingerprint"),
        ("RowInMixtureEngine", "model inputs"),
        ("NoiselessEngine", "gradient"),
        ("LoggingNode", "row text"),
    ],
)
def test_planted_leak_is_found(node, gateway, defect, expected_leak):
    node.start("tests.seller.leaky_node", defect)

    replies = exercise_node(node, gateway)

    assert expected_leak in find_leaks(node, gateway, replies)


def test_invalid_file_is_logged_by_its_error_code_only(node, gateway):
    labels = LABELS.astype("U20")
    labels[100] = "Jane Example"
    np.savez(node.data_file, features=FEATURES, labels=labels)
    node.start()

    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.has_enrollment_problem)

    assert "unknown_label" in node.log_file.read_text()
    assert b"Jane" not in node.log_file.read_bytes() + b"".join(gateway.frames)


def test_worker_imports_nothing_from_the_working_directory(node, gateway, tmp_path):
    for name in ("secrets", "numpy", "lattice_exchange"):
        (tmp_path / f"{name}.py").write_text("open('imported', 'w')")
    # The `lattice` script does not have the working directory on its own module path either.
    node.working_directory, node.python_options = tmp_path, ("-P",)

    node.start()

    wait_until(lambda: gateway.manifests or (tmp_path / "imported").exists(), "the worker has run")
    assert not (tmp_path / "imported").exists()
