"""Only a self-contained graph from pixels to features is run."""

import numpy as np
import pytest
from onnx import TensorProto, helper

from lattice_exchange.embedding.encoder import Encoder
from lattice_exchange.protocol.errors import LatticeError
from testing.images import build_encoder_model


def set_custom_domain(model):
    model.graph.node[-1].domain = "com.microsoft"


def set_nonstandard_operator(model):
    model.graph.node[-1].op_type = "SimplifiedLayerNormalization"


def add_custom_subgraph(model):
    branch = helper.make_graph([helper.make_node("Run", [], ["y"], domain="custom")], "g", [], [])
    model.graph.node.append(helper.make_node("If", ["c"], ["y"], then_branch=branch))


def set_external_weights(model):
    model.graph.initializer[0].data_location = TensorProto.EXTERNAL


def add_external_constant_in_function(model):
    node = helper.make_node("Constant", [], ["y"], value=TensorProto(data_location="EXTERNAL"))
    model.functions.append(helper.make_function("local", "f", [], ["y"], [node], []))


def set_fixed_height(model):
    model.graph.input[0].type.tensor_type.shape.dim[1].dim_value = 224


def set_float_input(model):
    model.graph.input[0].type.tensor_type.elem_type = TensorProto.FLOAT


def set_nan_weight(model):
    weights = model.graph.initializer[0]
    weights.raw_data = np.float32("nan").tobytes() + weights.raw_data[4:]


@pytest.mark.parametrize(
    ("change_model", "expected_message"),
    [
        (set_custom_domain, "custom operator 'MatMul'"),
        (set_nonstandard_operator, "custom operator"),
        (add_custom_subgraph, "custom operator 'Run'"),
        (set_external_weights, "'weights' is external data"),
        (add_external_constant_in_function, "external data"),
        (set_fixed_height, "at any size"),
        (set_float_input, "one uint8 input"),
        (set_nan_weight, "NaN"),
    ],
)
def test_invalid_graph_is_refused(change_model, expected_message):
    change_model(model := build_encoder_model())

    with pytest.raises(LatticeError, match=expected_message):
        Encoder(model.SerializeToString())


@pytest.mark.parametrize("content", [b"", b"PK\x03\x04 a PyTorch checkpoint"])
def test_other_file_is_refused(content):
    with pytest.raises(LatticeError, match=r"invalid_file: .*ONNX"):
        Encoder(content)
