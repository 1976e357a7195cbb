"""The division of features into chunks, and task IDs."""

import hashlib

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES, Dataset, encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest, encode_task_request
from lattice_exchange.protocol.chunks import (
    derive_task_id,
    iterate_chunk_values,
    split_dataset,
    split_request,
)
from lattice_exchange.protocol.errors import LatticeError


@pytest.mark.parametrize(
    "shape", [(0, 1), (63, 1), (64, 1), (16_383, 1), (16_384, 1), (1_024, 1_024), (1_100, 1_001)]
)
def test_task_id_is_the_hash_of_the_inline_float32_request_in_every_form(shape):
    features = np.random.default_rng(0).standard_normal(shape).astype(np.float16)
    single = encode_dataset(features, np.arange(len(features)) % 2)
    half = replace(single, features=features.tobytes(), dtype="float16")
    digest = hashlib.sha256(encode_task_request(TaskRequest(single, single))).hexdigest()

    for request in (TaskRequest(single, half), TaskRequest(half, single)):
        chunked, chunks = split_request(request)
        task_ids = {derive_task_id(request), derive_task_id(chunked, chunks.__getitem__)}
        assert task_ids == {f"task_{digest[:32]}"}
        assert bool(chunks) == (shape[1] > 1)


@pytest.mark.parametrize(
    ("chunk_sizes", "expected_text"),
    [
        ([UPLOAD_CHUNK_BYTES], "must have 2 items, got 1"),
        ([4_096, UPLOAD_CHUNK_BYTES], f"must have {UPLOAD_CHUNK_BYTES} bytes, got 4096"),
        ([UPLOAD_CHUNK_BYTES, 4_100], "must have 4096 bytes, got 4100"),
    ],
)
def test_chunks_must_match_the_shape(chunk_sizes, expected_text):
    dataset = Dataset(1_024, b"", ["a"] * 513, chunk_hashes=tuple(map(str, chunk_sizes)))

    with pytest.raises(LatticeError, match=expected_text):
        list(iterate_chunk_values(dataset, "train", lambda size: bytes(int(size))))


def test_dataset_cannot_have_both_features_and_chunks():
    fields = {"width": 1, "features": bytes(4), "labels": ["a"], "chunk_hashes": ["0" * 64]}

    with pytest.raises(msgspec.ValidationError, match="features must be empty"):
        msgspec.convert(fields, Dataset)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="chunks end at fixed offsets")
def test_removed_row_changes_few_chunks():
    features = np.random.default_rng(0).standard_normal((4_096, 1_024), np.float32)

    before, after = (
        split_dataset(encode_dataset(x, np.arange(len(x)) % 2))[1] for x in (features, features[1:])
    )

    assert len(after.keys() - before.keys()) <= 2
