"""Delivered models as ONNX graphs."""

import base64
import hashlib
import json

import onnx
from google.protobuf.message import DecodeError
from onnx import TensorProto, helper, numpy_helper

from lattice_exchange.models.export import ExportedModel, decode_model
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Old versions, which every current runtime reads.
_OPSET_VERSION = 13
_IR_VERSION = 7
_MODEL_FILE_KEY = "model_npz_base64"


def convert_to_onnx(model_file: bytes) -> bytes:
    """Return the ONNX file of the model whose `.npz` file is `model_file`."""
    model = decode_model(model_file)
    converted = helper.make_model(
        _build_graph(model),
        ir_version=_IR_VERSION,
        opset_imports=[helper.make_opsetid("", _OPSET_VERSION)],
        producer_name="lattice-exchange",
    )
    metadata = {
        "class_names": json.dumps(model.class_names),
        "feature_names": json.dumps(model.feature_names),
        "model_sha256": hashlib.sha256(model_file).hexdigest(),
        _MODEL_FILE_KEY: base64.b64encode(model_file).decode(),
    }
    helper.set_model_props(converted, metadata)
    return bytes(converted.SerializeToString())


def extract_model_file(content: bytes) -> bytes:
    """Return the `.npz` file of which the untrusted `content` is the unchanged conversion.

    Raises:
        LatticeError: `invalid_file` if it has none, or `invalid_signature` if it computes another.
    """
    try:
        model = onnx.load_model_from_string(content)
        metadata = {item.key: item.value for item in model.metadata_props}
        model_file = base64.b64decode(metadata[_MODEL_FILE_KEY], validate=True)
    except (DecodeError, KeyError, ValueError):
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"expected an NPZ file, or an ONNX file with the metadata {_MODEL_FILE_KEY}: download "
            "the model again",
        ) from None
    if model != onnx.load_model_from_string(convert_to_onnx(model_file)):
        raise LatticeError(ErrorCode.INVALID_SIGNATURE, "the ONNX model has been changed")
    return model_file


def _build_graph(model: ExportedModel) -> onnx.GraphProto:
    """Compute in float64, because the first layer's biases cancel the features' means."""
    nodes: list[onnx.NodeProto] = []
    parameters = []

    def append_node(operator: str, *inputs: str, **attributes: int) -> None:
        previous = nodes[-1].output[0] if nodes else "features"
        node = helper.make_node(operator, [previous, *inputs], [f"values_{len(nodes)}"])
        node.attribute.extend(helper.make_attribute(*item) for item in attributes.items())
        nodes.append(node)

    append_node("Cast", to=TensorProto.DOUBLE)
    for index, layer in enumerate(model.layers):
        names = f"weights_{index}", f"biases_{index}"
        parameters += list(map(numpy_helper.from_array, layer, names))
        append_node("Gemm", *names)
        append_node("Softmax" if index == len(model.layers) - 1 else "Relu")
    append_node("Cast", to=TensorProto.FLOAT)
    nodes[-1].output[0] = "probabilities"
    widths = {"features": len(model.layers[0][0]), "probabilities": len(model.class_names)}
    features, probabilities = (
        helper.make_tensor_value_info(name, TensorProto.FLOAT, ["row_count", width])
        for name, width in widths.items()
    )
    return helper.make_graph(nodes, "classifier", [features], [probabilities], parameters)
