"""A worker whose generators were rolled back reuses no mask and no noise for another request."""

import os
import ssl
from contextlib import closing

import numpy as np
import pytest

from lattice_exchange.audit.encoding import decode_message
from lattice_exchange.audit.possession import MAX_PROOF_SIZE, PossessionProof
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.random_stream import RandomStream
from lattice_exchange.seller.state.documents import Segment, TrainingSession
from tests.seller.harness import (
    build_open_request,
    build_round_request,
    erase_selection,
    find_batch_ids,
    write_records,
)


@pytest.fixture
def run_after_rollback(state, tmp_path, monkeypatch):
    """Return a function that runs one job, each time from the same state of all generators."""

    def run_job(method_name, *arguments):
        random_bytes = np.random.default_rng(0).bytes
        monkeypatch.setattr(os, "urandom", random_bytes)
        monkeypatch.setattr(ssl, "RAND_bytes", random_bytes)
        engine = Engine(state.directory)
        with closing(engine.state):
            return getattr(engine, method_name)(*arguments)

    run_job("ingest_records", write_records(tmp_path / "table.npz", 600, seed=1), True)
    return run_job


def test_possession_masks_differ_between_challenges_and_versions(state, run_after_rollback):
    run_after_rollback("commit_batches")
    result = run_after_rollback("commit_records", "s0", 1, 1.25)
    segment = Segment(1, "", result.class_ids, result.unit_counts, result.scope, "verified")
    state.put_document(segment, 1)
    segment.segment_id = run_after_rollback("answer_challenge", 1, bytes(32))
    state.put_document(segment, 1)

    def get_mask(seed):
        request = PossessionChallenge("c", "a", bytes([seed]) * 32, ())
        proof = run_after_rollback("prove_possession", state.get_segment(1), request)
        return decode_message(proof, PossessionProof, MAX_PROOF_SIZE).mask

    masks = [get_mask(seed) for seed in (0, 0, 1)]
    erase_selection(state, patient_ids=["absent"])

    assert get_mask(0) != masks[0] == masks[1] != masks[2]


def test_training_noise_differs_between_sessions(state, run_after_rollback):
    updates = []
    for pilot_id in ("first", "first", "second"):
        session = TrainingSession(
            build_open_request("c", pilot_id), find_batch_ids(state, [1]), 600, rho=0.0
        )
        updates.append(run_after_rollback("train_round", session, build_round_request(0, pilot_id)))

    assert updates[0] == updates[1] != updates[2]


def test_stream_repeats_neither_between_reads_nor_for_the_same_request():
    stream, blocks = RandomStream(), []
    for _ in range(2):
        stream.bind_request("request")
        blocks += [stream(16), stream(16)]

    assert len(set(blocks)) == 4
