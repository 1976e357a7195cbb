"""Class weights, label groups, sensitivity and wide models, on a cluster with 114 classes."""

import re

import httpx
import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from lattice_exchange import LatticeError, ModelSpec
from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.ground_truth import measure_scores, score_probabilities
from lattice_exchange.simulation.market_directory import write_table
from testing.cli import run_lattice_json
from testing.clusters import create_buyer_task

CLASS_COUNT = 114
MALIGNANT_COUNT = 30
SELLER_IDS = ["s0000", "s0001"]
LABEL_GROUPS = {"malignant": range(MALIGNANT_COUNT), "benign": "*"}
SENSITIVITY = {"metric": "sensitivity", "positive_label": "malignant", "specificity": 0.9}
ROW_COUNTS = {
    "reference": 2 * CLASS_COUNT,
    "buyers/b0000/train": CLASS_COUNT,
    "buyers/b0000/validation": 2_280,
    "sellers/s0000": 25_000,
    "sellers/s0001": 25_000,
}


@pytest.fixture(scope="module")
def tables():
    random = np.random.default_rng(0)
    centers = random.normal(0, 0.7, (CLASS_COUNT, 24))
    centers[:MALIGNANT_COUNT] += 0.35
    tables = {}
    for name, row_count in ROW_COUNTS.items():
        labels = random.permutation(row_count) % CLASS_COUNT
        tables[name] = random.normal(centers[labels]).astype(np.float32), labels
    return tables


@pytest.fixture(scope="module")
def cluster(tables, tmp_path_factory):
    directory = tmp_path_factory.mktemp("dermatology")
    for name, rows in tables.items():
        write_table(directory / f"{name}.npz", [rows], shape=rows[0].shape, dtype="float32")
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=2)
    with LocalCluster(directory, directory / "state", options) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client("b0000") as client:
        yield client


def test_sensitivity_of_label_groups_is_quoted_and_delivered(client, tables):
    _, train, validation, *sellers = [
        (features, (labels < MALIGNANT_COUNT).astype(int)) for features, labels in tables.values()
    ]
    model, point = ModelSpec(class_weight="balanced"), OperatingPoint(1, 0.9)
    baseline, pooled = (
        measure_scores(train, validation, sources, model, operating_point=point).sensitivity
        for sources in ([], sellers)
    )

    task = client.create_task(
        train=(train[0], np.where(train[1], "Malignant", "Benign")),
        validation=tables["buyers/b0000/validation"],
        model=make_pipeline(StandardScaler(), LogisticRegression(class_weight="balanced")),
        label_groups=LABEL_GROUPS,
        **SENSITIVITY,
    )
    quote = client.request_quote(task, SELLER_IDS)
    estimator = client.fetch_estimator(client.settle_quote(quote))

    assert quote.baseline_score == pytest.approx(baseline, abs=0.5)
    assert quote.predicted_gain == pytest.approx(pooled - baseline, rel=0.4)
    assert list(estimator.classes_) == ["Benign", "Malignant"]
    assert sorted(quote.delivered_class_gains) == ["benign", "malignant"]
    assert quote.class_gains == {}
    probabilities = estimator.predict_proba(validation[0])
    delivered = score_probabilities(probabilities, np.arange(2), validation[1], point).sensitivity
    assert delivered - baseline >= quote.deliverable_gain - 0.5
    is_detected = estimator.predict(validation[0]) == "Malignant"
    assert 100 * is_detected[validation[1] == 1].mean() == pytest.approx(delivered, abs=1e-3)
    assert is_detected[validation[1] == 0].mean() == pytest.approx(0.1, abs=0.002)
    gains = quote.delivered_class_gains
    assert gains["malignant"].gain == pytest.approx(
        quote.delivered_score - quote.current_score, abs=1.1
    )
    assert (gains["benign"].current_score, gains["benign"].gain) == (90, 0)


def test_mlp_with_1024_hidden_units_is_quoted_and_delivered(cluster, client, tables):
    features, labels = tables["buyers/b0000/validation"]
    model = ModelSpec("mlp", 1_024, 5.0)

    task = create_buyer_task(cluster, client, model=model, label_groups=LABEL_GROUPS)
    quote = client.request_quote(task, SELLER_IDS)
    estimator = client.fetch_estimator(client.settle_quote(quote))

    score = estimator.score(features, np.where(labels < MALIGNANT_COUNT, "malignant", "benign"))
    assert 100 * score - quote.baseline_score >= quote.deliverable_gain - 0.5 > quote.free_gain


def test_task_with_114_classes_is_quoted_and_delivered(cluster, client, tables):
    task = create_buyer_task(cluster, client)
    quote = client.request_quote(task, SELLER_IDS)
    estimator = client.fetch_estimator(client.settle_quote(quote))

    gain = 100 * estimator.score(*tables["buyers/b0000/validation"]) - quote.baseline_score
    assert len(estimator.classes_) == CLASS_COUNT
    assert gain >= quote.deliverable_gain - 0.5 > quote.free_gain


def test_command_and_console_create_the_task_of_the_sdk(cluster, client):
    model, state = ModelSpec(class_weight="balanced"), cluster.state
    expected = create_buyer_task(
        cluster, client, model=model, label_groups=LABEL_GROUPS, **SENSITIVITY
    )
    paths = {name: cluster.market.get_buyer_path("b0000", name) for name in ("train", "validation")}
    lines = [f"malignant={','.join(map(str, range(MALIGNANT_COUNT)))}", "benign=*"]
    fields = SENSITIVITY | {"class_weight": "balanced"}
    api_url, api_key = state.api_urls[0], state.buyer_api_keys["b0000"]

    output = run_lattice_json(
        *("buyer", f"--api-url={api_url}", f"--ca-file={state.ca_file}", "create-task"),
        *(f"--{name.replace('_', '-')}={value}" for name, value in (paths | fields).items()),
        *(f"--label-group={line}" for line in lines),
        environment={"LATTICE_API_KEY": api_key},
    )
    with httpx.Client(
        base_url=f"{api_url}/console",
        headers={"Origin": api_url},
        verify=create_anonymous_context(state.ca_file),
        follow_redirects=True,
        timeout=300,
    ) as session:
        session.post("/sign-in", data={"api_key": api_key})
        token = re.search(r'name="csrf_token" value="(\w+)"', session.get("/tasks/new").text)[1]
        page = session.post(
            "/tasks",
            data=fields | {"csrf_token": token, "label_groups": "\r\n".join(lines)},
            files={name: path.read_bytes() for name, path in paths.items()},
        )

    assert "for malignant at 90% specificity" in page.text
    for task_id in (output["task_id"], page.url.path.rpartition("/")[2]):
        task = client.get_task(task_id)
        for name in ("model", "label_groups", *SENSITIVITY):
            assert getattr(task, name) == getattr(expected, name)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"metric": "sensitivity", "specificity": 0.9}, "positive_label must be set"),
        ({"metric": "sensitivity", "positive_label": 3}, "specificity must be set"),
        ({"specificity": 0.9}, "specificity must be set if and only if"),
        (SENSITIVITY | {"specificity": 90}, "specificity"),
        (SENSITIVITY, "positive_label must be one of 0, 1, "),
        ({"label_groups": {"malignant": [1], "benign": [2]}}, "112 classes are in no group"),
        ({"label_groups": ["malignant"]}, "label_groups: expected a mapping"),
    ],
)
def test_inconsistent_task_is_refused_with_its_cause(cluster, client, options, cause):
    with pytest.raises(LatticeError, match=cause):
        create_buyer_task(cluster, client, **options)
