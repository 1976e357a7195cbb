"""ONNX Runtime computes the same probabilities as the delivered scikit-learn estimator."""

import hashlib
import json
from itertools import pairwise

import numpy as np
import onnx
import onnxruntime
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.client import load_estimator
from lattice_exchange.client.model_formats import restore_model_file
from lattice_exchange.client.onnx_models import convert_to_onnx
from lattice_exchange.models.export import ExportedModel, encode_model, fold_transform


@pytest.mark.parametrize("widths", [(20, 2), (20, 3), (20, 16, 2), (20, 16, 3)], ids=str)
@pytest.mark.parametrize("feature_mean", [0, 1e5])
def test_runtime_agrees_with_the_estimator(widths, feature_mean):
    random, class_names = np.random.default_rng(0), ("nevus", "mélanome", "other")[: widths[-1]]
    layers = [(random.normal(size=x) / 4, random.normal(size=x[1])) for x in pairwise(widths)]
    layers = fold_transform(layers, np.full(20, feature_mean), np.eye(20))
    model_file = encode_model(ExportedModel(class_names, tuple(layers)))
    features = random.normal(feature_mean, size=(50, 20)).astype(np.float32)

    content = convert_to_onnx(model_file)

    onnx.checker.check_model(content, full_check=True)
    session, estimator = onnxruntime.InferenceSession(content), load_estimator(model_file)
    metadata = session.get_modelmeta().custom_metadata_map
    (probabilities,) = session.run(["probabilities"], {"features": features})
    order = np.argsort(json.loads(metadata["class_names"]))
    assert probabilities[:, order] == pytest.approx(estimator.predict_proba(features), abs=1e-6)
    assert metadata["model_sha256"] == hashlib.sha256(model_file).hexdigest()


def replace_weights(model):
    model.graph.initializer[0].raw_data = bytes(len(model.graph.initializer[0].raw_data))


def replace_class_names(model):
    model.metadata_props[0].value = json.dumps(["b", "a"])


@pytest.mark.parametrize(
    ("change_model", "expected_code"),
    [
        (replace_weights, "invalid_signature"),
        (replace_class_names, "invalid_signature"),
        (lambda model: model.graph.node.pop(), "invalid_signature"),
        (lambda model: model.metadata_props.pop(), "invalid_file"),
    ],
)
def test_only_an_unchanged_graph_gives_the_signed_file(change_model, expected_code):
    model_file = encode_model(ExportedModel(("a", "b"), ((np.eye(2), np.ones(2)),)))
    model = onnx.load_model_from_string(convert_to_onnx(model_file))
    assert restore_model_file(model.SerializeToString()) == model_file

    change_model(model)

    with pytest.raises(LatticeError, match=expected_code):
        restore_model_file(model.SerializeToString())
