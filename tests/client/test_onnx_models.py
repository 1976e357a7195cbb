"""ONNX Runtime computes the same probabilities as the delivered scikit-learn estimator."""

import hashlib
import json
from itertools import pairwise

import numpy as np
import onnx
import onnxruntime
import pytest

from lattice_exchange.client import load_estimator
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
