"""Membership inference on everything that sellers release, beside their stated epsilon."""

import argparse
import os
import tempfile
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from sklearn.metrics import roc_auc_score

from benchmarks.cheating import recording_seller
from benchmarks.cheating.membership_attack import (
    Attacker,
    compute_epsilon_lower_bound,
    compute_separation,
)
from lattice_exchange.audit.enrollment_proof.verifier import verify_enrollment
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.parameters import NORM_BOUND
from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.datasets.schema import Schema, build_schema
from lattice_exchange.mixtures.payload import MixturePayload
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.gateway.training_messages import MixtureAnswer
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, MixtureRelease, TrainingSession
from lattice_exchange.seller.state.segment_files import SegmentFiles
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.tables import build_table
from testing.cheating.fabrication import Records, concatenate_records
from testing.cheating.markets import draw_useful_records, read_records, write_seller
from testing.cheating.offers import MODELS
from testing.cheating.seller_trials import request_complete_quote

CONTROL_ID = "no-noise"
MIN_CANARY_CLASS_SIZE = 150
REPOSITORY_ROOT = Path(__file__).parents[2]


@dataclass(frozen=True)
class Result:
    """One seller's attack scores and spent rho by kind of release, and its accountant's epsilon."""

    is_member: np.ndarray
    scores: dict[str, np.ndarray]
    rhos: dict[str, float]
    stated_epsilon: float


def widen_records(records: Records, width: int) -> Records:
    """Pass `records` through a fixed random ReLU layer, so that the projection drops columns."""
    weights = np.random.default_rng(0).normal(size=(records.features.shape[1], width))
    return Records(np.maximum(records.features @ weights, 0).astype(np.float32), records.labels)


def plant_canaries(
    records: Records, schema: Schema, canary_count: int, generator: np.random.Generator
) -> tuple[Records, Attacker, np.ndarray]:
    """Return a table, the attacker and the secret memberships. Canaries have the largest norm."""
    transform = schema.transform
    known_columns = build_table(transform, *records)[:2]
    distinct_indices = np.unique(np.column_stack(known_columns), axis=0, return_index=True)[1]
    offsets = generator.normal(size=(canary_count, schema.input_width))
    offsets *= records.features.std(axis=0, dtype=float)
    offsets *= NORM_BOUND / np.linalg.norm(offsets @ transform.projection, axis=1, keepdims=True)
    features = (transform.mean + offsets).astype(np.float32)
    large_classes = np.flatnonzero(np.bincount(records.labels) >= MIN_CANARY_CLASS_SIZE)
    canaries = Records(features, generator.choice(large_classes, canary_count))
    is_member = generator.random(canary_count) < 0.5
    kept_indices = distinct_indices[np.isin(records.labels[distinct_indices], large_classes)]
    known = records.select_rows(kept_indices)
    attacker = Attacker(build_table(transform, *known), build_table(transform, *canaries), schema)
    return concatenate_records(known, canaries.select_rows(is_member)), attacker, is_member


def attack_seller(data_directory: Path, attacker: Attacker, is_member: np.ndarray) -> Result:
    """Score the canaries from the bytes that the seller in `data_directory` sent."""
    with closing(SellerState(data_directory)) as state:
        (segment,) = state.list_segments("verified")
        files = SegmentFiles(state, segment.sequence_number)
        sessions = state.get_all(TrainingSession)
        (mixture_release,) = state.get_all(MixtureRelease)
        (mixture_answer,) = state.get_all(MixtureAnswer)
        (batch,) = state.get_all(Batch)
        stated_epsilon = Accountant(state).get_budget().compute_spent_epsilon(batch.batch_id)
    manifest = decode_manifest(files.manifest.read_bytes())
    answer = files.answer.read_bytes()
    sketch = verify_enrollment(manifest, segment.seed, answer, random_bytes=os.urandom)
    rounds = recording_seller.read_rounds(data_directory)
    scores = {
        "sketch": attacker.score_sketch(build_released_sketch(sketch, attacker.schema.class_count)),
        "training": sum(attacker.score_update(x) for x in rounds if x.request.learning_rates),
        "label counts": sum(
            attacker.score_label_counts(x) for x in rounds if not x.request.learning_rates
        ),
        "mixture": attacker.score_mixture(decode_record(mixture_answer.content, MixturePayload)),
    }
    label_rho = sum(x.rho * x.request.label_step_count / x.request.step_count for x in sessions)
    training_rho = sum(session.rho for session in sessions) - label_rho
    rhos = {"sketch": manifest.header.rho, "training": training_rho, "label counts": label_rho}
    rhos["mixture"] = mixture_release.rho
    scores["all"], rhos["all"] = sum(scores.values()), sum(rhos.values())
    return Result(is_member, scores, rhos, stated_epsilon)


def purchase_from_sellers(cluster: LocalCluster, seller_ids: list[str]) -> None:
    """Buy each seller for each model, so that audits and training jobs release all they would."""
    with cluster.create_client("b0000") as client:
        for model in MODELS:
            task = client.create_task(
                train=cluster.market.get_buyer_path("b0000", "train"),
                validation=cluster.market.get_buyer_path("b0000", "validation"),
                model=model,
            )
            for seller_id in seller_ids:
                quote = request_complete_quote(client, task, [seller_id])
                if quote.lines and (payment := client.settle_quote(quote)).status == "settled":
                    client.wait_for_delivery(payment)


def run_experiment(directory: Path, arguments: argparse.Namespace) -> dict[str, Result]:
    spec = MarketSpec(
        family=arguments.family, seed=arguments.seed, seller_row_counts=(5_000,), seller_count=1
    )
    market = MarketDirectory(directory / "market")
    generate_market(market.root, spec)
    for path in list(market.root.rglob("*.npz")):
        np.savez(path, **widen_records(read_records(path), arguments.width)._asdict())
    schema = build_schema(*read_records(market.reference_path))
    generator = np.random.default_rng(arguments.seed)
    seller_ids = [*(f"private-{index}" for index in range(arguments.seller_count)), CONTROL_ID]
    attacks = {}
    for seller_id in seller_ids:
        records = draw_useful_records(spec, arguments.row_count, generator)
        table, attacker, is_member = plant_canaries(
            widen_records(records, arguments.width), schema, arguments.canary_count, generator
        )
        write_seller(market, seller_id, table, dtype="float32")
        attacks[seller_id] = attacker, is_member
    commands = {seller_id: ["-m", recording_seller.MODULE_NAME] for seller_id in seller_ids}
    commands[CONTROL_ID].append("--no-noise")
    environment = {"PYTHONPATH": str(REPOSITORY_ROOT)}
    options = ClusterOptions(
        replica_count=1, node_count=1, worker_count=2, commands=commands, environment=environment
    )
    with LocalCluster(market.root, directory / "state", options) as cluster:
        purchase_from_sellers(cluster, seller_ids)
    return {
        seller_id: attack_seller(Path(cluster.state.get_process(seller_id).data_directory), *attack)
        for seller_id, attack in attacks.items()
    }


def format_rows(name: str, results: list[Result]) -> list[str]:
    is_member = np.concatenate([result.is_member for result in results])
    rows = []
    for release in results[0].scores:
        scores = np.concatenate([result.scores[release] for result in results])
        separation_limit = np.sqrt(2 * max(result.rhos[release] for result in results))
        stated = f"{max(r.stated_epsilon for r in results):.2f}" if release == "all" else ""
        rows.append(
            f"| {name} | {release} | {len(scores)} | {roc_auc_score(is_member, scores):.3f} "
            f"| {compute_separation(scores, is_member):.2f} ± {2 / len(scores) ** 0.5:.2f} "
            f"| {separation_limit:.2f} "
            f"| {compute_epsilon_lower_bound(scores, is_member):.2f} | {stated} |"
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--family", default="dermatology")
    parser.add_argument("--seed", type=int, default=102)
    parser.add_argument("--seller-count", type=int, default=8)
    parser.add_argument("--row-count", type=int, default=5_000)
    parser.add_argument("--width", type=int, default=384)
    parser.add_argument("--canary-count", type=int, default=500)
    with tempfile.TemporaryDirectory(prefix="lattice-membership-") as directory_name:
        results = run_experiment(Path(directory_name), parser.parse_args())
    control = results.pop(CONTROL_ID)
    print("| Sellers | Release | Canaries | AUC | Separation | Limit | Epsilon shown | Stated |")
    print("| --- " * 8 + "|")
    rows = format_rows("Unmodified", list(results.values())) + format_rows("No noise", [control])
    print("\n".join(rows))


if __name__ == "__main__":
    main()
