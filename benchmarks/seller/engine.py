"""Time and peak memory of the jobs of a node's worker, each in a new process as in a node."""

import argparse
import multiprocessing
import os
import resource
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from benchmarks.seller.ingestion import CLASS_COUNT, create_node, sample_records
from lattice_exchange.models.network import Architecture, initialize_parameters
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.training_messages import OpenTraining, TrainingRound
from lattice_exchange.seller.records.changes.erasure import ErasureRequest, erase_records
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.state.documents import MixtureRelease, Segment, TrainingSession

EPOCH_COUNT = 3
ROUND_COUNT = 32
STEPS_PER_ROUND = 32


def write_records(path: Path, row_count: int, width: int) -> None:
    features, labels = sample_records(row_count, width)
    np.savez(path, features=features, labels=labels, record_id=np.arange(row_count))


def enroll_file(engine: Engine) -> None:
    engine.ingest_records(engine.state.directory.parent / "records.npz", uses_feature_hashes=True)
    engine.commit_batches()
    result = engine.commit_records("s0", 1, duplicate_allowance=1.25)
    segment = Segment(1, "", result.class_ids, result.unit_counts, result.scope, "verified")
    engine.state.put_document(segment, 1)
    segment.segment_id = engine.answer_challenge(1, os.urandom(32))
    if segment.segment_id is None:
        raise RuntimeError("the enrollment proof failed its self-check")
    engine.state.put_document(segment, 1)


def erase_record(engine: Engine) -> None:
    report = erase_records(engine.state, ErasureRequest(record_ids=["7"]))
    if report.erased_count != 1 or report.ended_segments:
        raise RuntimeError(f"expected one erased record and no ended segment, got {report}")


def prove_possession(engine: Engine) -> None:
    request = messages.PossessionChallenge("c", "a", os.urandom(32), ())
    if engine.prove_possession(engine.state.get_segment(1), request) is None:
        raise RuntimeError("the possession proof failed its self-check")


def run_pilot(engine: Engine, hidden_units: int) -> None:
    rate = EPOCH_COUNT / (ROUND_COUNT * STEPS_PER_ROUND)
    request = OpenTraining(
        "p", "c", "pilot", hidden_units, ROUND_COUNT, STEPS_PER_ROUND, rate, 1.0, 4.0
    )
    row_count = engine.store.count_rows()
    batch_ids = engine.state.get_segment(1).scope.source_batch_ids
    session = TrainingSession(request, batch_ids, row_count, rho=0.0)
    architecture = Architecture(engine.schema.dimension, hidden_units, CLASS_COUNT)
    parameters = initialize_parameters(architecture, np.random.default_rng(0)).tobytes()
    for index in range(ROUND_COUNT):
        round_request = TrainingRound("p", index, parameters, (0.1,) * STEPS_PER_ROUND, 0)
        parameters = engine.train_round(session, round_request)


def compute_mixture(engine: Engine) -> None:
    batch_ids = engine.state.get_segment(1).scope.source_batch_ids
    release = MixtureRelease("p", "c", 0, 0.16, batch_ids, (1.0,), engine.store.count_rows())
    if not engine.compute_mixture(release, os.urandom(32)):
        raise RuntimeError("the mixture is empty")


def measure_job(data_directory: Path, job: Callable[..., None], *arguments: int) -> str:
    start_time = time.perf_counter()
    job(Engine(data_directory), *arguments)
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    return f"{time.perf_counter() - start_time:.2f} s, {peak_mib:.0f} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-counts", type=int, nargs="+", default=[20_000, 200_000, 2_000_000])
    parser.add_argument("--width", type=int, default=64)
    arguments = parser.parse_args()
    jobs = (
        (enroll_file,),
        (erase_record,),
        (prove_possession,),
        (run_pilot, 0),
        (run_pilot, 128),
        (compute_mixture,),
    )
    print(
        "| Rows | Ingest and enroll | Erase | Possession | Logistic pilot | MLP pilot | Mixture |"
    )
    print("| --- " * 7 + "|")
    with multiprocessing.get_context("spawn").Pool(1, maxtasksperchild=1) as pool:
        for row_count in arguments.row_counts:
            with tempfile.TemporaryDirectory() as name:
                directory = Path(name)
                pool.apply(write_records, (directory / "records.npz", row_count, arguments.width))
                create_node(directory, arguments.width)
                results = [pool.apply(measure_job, (directory / "data", *job)) for job in jobs]
            print(f"| {row_count:,} | {' | '.join(results)} |", flush=True)


if __name__ == "__main__":
    main()
