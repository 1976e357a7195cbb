"""The operator publishes an encoder and probes with the schema, and parties use them."""

import asyncio
import hashlib
import json
from dataclasses import replace
from functools import partialmethod
from pathlib import Path

import msgspec
import numpy as np
import onnx
import pandas as pd
import pytest

from lattice_exchange import LatticeError, OperatorClient
from lattice_exchange.client.schema_files import fetch_file, upload_file
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.datasets.uploads import read_reference_dataset
from lattice_exchange.exchange.market.schema_files import build_chunk_key
from lattice_exchange.exchange.market.schemas import SCHEMA_KEY
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.store.config import load_store_config, open_store
from testing.cli import call_lattice, run_lattice
from testing.clusters import create_buyer_task, create_test_cluster
from testing.images import build_encoder_model, encode_image, generate_pixels

OTHER_SHA256 = "0" * 64


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("publication")


@pytest.fixture(scope="module")
def cluster(directory):
    cluster = create_test_cluster(directory, seller_count=1, worker_count=1, wait_for_pilots=False)
    model = build_encoder_model(width=read_table(cluster.market.reference_path).features.shape[1])
    model.doc_string = np.random.default_rng(0).bytes(UPLOAD_CHUNK_BYTES).hex()  # Three chunks.
    onnx.save(model, directory / "encoder.onnx")
    (directory / "probes").mkdir()
    for seed in range(2):
        (directory / "probes" / f"{seed}.png").write_bytes(encode_image(generate_pixels(seed)))
    files = {"encoder_file": directory / "encoder.onnx", "probe_directory": directory / "probes"}
    with pytest.MonkeyPatch.context() as patch:
        publish_schema = partialmethod(OperatorClient.publish_schema, **files)
        patch.setattr(OperatorClient, "publish_schema", publish_schema)
        with cluster:
            yield cluster


@pytest.fixture(autouse=True)
def client(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("LATTICE_API_URLS", " ".join(cluster.state.api_urls))
    monkeypatch.setenv("LATTICE_CA_FILE", str(cluster.state.ca_file))
    monkeypatch.setenv("LATTICE_API_KEY", cluster.state.seller_api_keys["s0000"])
    with cluster.create_client("b0000") as client:
        yield client


def test_download_equals_the_published_file_and_replaces_a_corrupt_cache(
    client, directory, tmp_path
):
    expected = (directory / "encoder.onnx").read_bytes()

    sha256 = client.fetch_encoder().sha256
    (cache_file,) = tmp_path.rglob(sha256)
    cache_file.write_bytes(b"corrupt")
    call_lattice("encoder", "download", "copy.onnx")

    assert sha256 == hashlib.sha256(expected).hexdigest()
    assert client.get_schema().encoder_file.chunk_count == 3
    assert (tmp_path / "copy.onnx").read_bytes() == cache_file.read_bytes() == expected


@pytest.mark.parametrize(
    ("chunk_count", "expected_message"), [(2, "has SHA-256"), (4, "not_found")]
)
def test_download_of_other_chunks_is_refused(client, chunk_count, expected_message):
    file = msgspec.structs.replace(client.get_schema().encoder_file, chunk_count=chunk_count)

    with pytest.raises(LatticeError, match=expected_message):
        fetch_file(client._transport, file, "an encoder file")


def build_invalid_encoder(fault):
    model = build_encoder_model()
    if fault == "custom operator":
        model.graph.node[-1].domain = "com.microsoft"
    elif fault == "external data":
        model.graph.initializer[0].data_location = onnx.TensorProto.EXTERNAL
    else:
        return b"PK" * 100
    model.doc_string = "x" * UPLOAD_CHUNK_BYTES  # The graph is then in the second chunk.
    return model.SerializeToString()


@pytest.mark.parametrize("fault", ["custom operator", "external data", "not an ONNX file"])
def test_exchange_refuses_an_invalid_graph_that_no_sdk_has_checked(cluster, client, fault):
    with cluster.create_operator_client() as operator:
        version = 1 + max(x for x in (1, 2) if has_schema(client, x))
        reference, _ = read_reference_dataset(cluster.market.reference_path, (), None, None)
        request = SchemaRequest(
            reference,
            client.get_schema().class_names,
            "invalid",
            "1",
            schema_version=version,
            encoder_chunks=upload_file(operator._transport, build_invalid_encoder(fault), version),
        )

        with pytest.raises(LatticeError, match=f"invalid_file.*{fault}"):
            operator._transport.call_route(api_routes.PUBLISH_SCHEMA, request)

    assert not has_schema(client, version)


def has_schema(client, version):
    try:
        client.get_schema(schema_version=version)
    except LatticeError as error:
        if error.code != "not_found":
            raise
        return False
    return True


@pytest.mark.parametrize("expected_message", ["custom operator", "external data"])
def test_graph_that_is_not_self_contained_is_neither_published_nor_downloaded(
    cluster, client, monkeypatch, expected_message
):
    Path("invalid.onnx").write_bytes(content := build_invalid_encoder(expected_message))
    monkeypatch.setattr("lattice_exchange.client.base.fetch_file", lambda *_: content)

    with (
        cluster.create_operator_client() as operator,
        pytest.raises(LatticeError, match=expected_message),
    ):
        operator.publish_schema(cluster.market.reference_path, encoder_file="invalid.onnx")
    with pytest.raises(LatticeError, match=expected_message):
        client.fetch_encoder()
    with pytest.raises(LatticeError, match=expected_message):
        client.download_encoder("copy.onnx")
    assert not Path("copy.onnx").exists()


def test_only_an_identical_publication_is_accepted(cluster, client):
    reference, schema = read_table(cluster.market.reference_path), client.get_schema()
    onnx.save(build_encoder_model(width=schema.input_width), "other.onnx")
    onnx.save(build_encoder_model(width=3), "narrow.onnx")

    with cluster.create_operator_client() as operator:
        assert operator.publish_schema(reference) == schema
        for options, expected_message in (
            ({"encoder_file": "other.onnx"}, "idempotency_conflict"),
            ({"probe_directory": None}, "idempotency_conflict"),
            ({"encoder_file": "narrow.onnx"}, "wrong_width"),
        ):
            with pytest.raises(LatticeError, match=expected_message):
                operator.publish_schema(reference, **options)
        with pytest.raises(LatticeError, match=f"reference: .*{OTHER_SHA256}"):
            operator.publish_schema(replace(reference, encoder_hashes=frozenset([OTHER_SHA256])))


def test_task_with_one_row_of_another_encoder_is_refused(cluster, client):
    table = read_table(cluster.market.get_buyer_path("b0000", "train"))
    frame = pd.DataFrame({"features": table.features.tolist(), "label": table.labels})
    frame["encoder_id"] = f"sha256:{client.get_schema().encoder_file.sha256}"
    task = create_buyer_task(cluster, client, train=frame)
    frame.loc[len(frame) - 1, "encoder_id"] = f"sha256:{OTHER_SHA256}"
    frame.to_parquet("train.parquet")
    frame.to_csv("train.csv")

    assert task.task_id == create_buyer_task(cluster, client).task_id
    for train in (frame, "train.parquet", "train.csv"):
        with pytest.raises(LatticeError, match=f"train: .*{OTHER_SHA256}"):
            create_buyer_task(cluster, client, train=train)


def test_probes_accept_the_encoder_and_reject_other_features(client):
    probes = json.loads(call_lattice("encoder", "download-probes", "probes", "--json").stdout)
    features = client.fetch_encoder().embed_images(probe["file"] for probe in probes)
    np.save("rounded.npy", features.astype(np.float16))
    np.save("scaled.npy", features * [[1], [1.1]])
    call_lattice("embed", "probes", "--output", "probes.parquet")
    frame = pd.read_parquet("probes.parquet")
    frame.assign(record_id=frame.file)[::-1].to_parquet("reversed.parquet")

    for name in ("rounded.npy", "reversed.parquet"):
        assert call_lattice("encoder", "compare-probes", name).returncode == 0
    process = call_lattice("encoder", "compare-probes", "scaled.npy", "--json")
    errors = [comparison["relative_error"] for comparison in json.loads(process.stdout)]
    assert process.returncode == 1
    assert errors == pytest.approx([0, 0.1], abs=1e-5)


def test_label_of_windows_1252_needs_its_encoding(client):
    probes = json.loads(call_lattice("encoder", "download-probes", "probes", "--json").stdout)
    rows = "".join(f"{Path(probe['file']).name},Bowen\u2019s\r\n" for probe in probes)
    Path("labels.csv").write_bytes(f"file,label\r\n{rows}".encode("cp1252"))
    arguments = ("embed", "probes", "--labels", "labels.csv", "--output", "labelled.parquet")

    refusal = call_lattice(*arguments, "--json")
    process = call_lattice(*arguments, "--encoding", "cp1252")

    assert "encoding" in refusal.stderr
    assert process.returncode == 0
    assert set(pd.read_parquet("labelled.parquet").label) == {"Bowen\u2019s"}


def test_backup_restores_the_encoder_and_verification_finds_a_lost_chunk(cluster, directory):
    config_file = next(x.config_file for x in cluster.state.processes if x.role == "exchange")
    run_lattice("ledger", "backup", "--config", config_file, "--output", "backup")
    call_lattice(
        "exchange", "init", "new", "--no-archive", "--directory", "restored", "--host", "localhost"
    )
    options = ("--config", "restored/nodes/new/config.toml")
    run_lattice("ledger", "restore", "backup", *options)

    async def read_and_delete_chunks():
        store = await open_store(load_store_config(Path(options[1])))
        schema = await store.get_object(SCHEMA_KEY, Schema)
        keys = list(map(build_chunk_key, schema.encoder_file.chunk_hashes))
        documents = await store.get_many(keys)
        await store.write_documents(deletes=keys)
        await store.close()
        return b"".join(documents[key].value for key in keys)

    assert asyncio.run(read_and_delete_chunks()) == (directory / "encoder.onnx").read_bytes()
    process = run_lattice("ledger", "verify", *options, check=False)
    assert process.returncode != 0
    assert "lacks schema/chunk/" in process.stdout + process.stderr


def test_further_schema_has_its_own_encoder_and_probes(cluster, client):
    reference = read_table(cluster.market.reference_path)
    onnx.save(build_encoder_model(width=3), "narrow.onnx")
    with cluster.create_operator_client() as operator:
        operator.publish_schema(
            (reference.features[:, -3:], reference.labels),
            encoder_file="narrow.onnx",
            schema_version=2,
        )

    call_lattice("encoder", "download", "copy.onnx", "--schema-version", 2)
    call_lattice("encoder", "download-probes", "probes", "--schema-version", 2)
    call_lattice("embed", "probes", "--output", "probes.parquet", "--schema-version", 2)

    assert Path("copy.onnx").read_bytes() == Path("narrow.onnx").read_bytes()
    assert len(pd.read_parquet("probes.parquet").features[0]) == 3
    assert client.fetch_encoder().width == reference.features.shape[1]
