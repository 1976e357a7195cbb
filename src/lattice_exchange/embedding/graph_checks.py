"""Refuses an ONNX graph that needs code or files other than itself."""

from typing import Any

import onnx
from google.protobuf.message import DecodeError, Message

from lattice_exchange.datasets.table import build_file_error


def require_self_contained_graph(content: bytes) -> None:
    """Raise `invalid_file` if the model in `content` has a custom operator or external data."""
    try:
        model = onnx.load_model_from_string(content)
    except DecodeError:
        raise build_file_error("the encoder is not an ONNX file") from None
    if not model.graph.node:  # Protobuf parses some other files as a model with unknown fields.
        raise build_file_error("the encoder is not an ONNX file with a graph")
    _check_message(model)


def _check_message(message: Any) -> None:
    """Visit every nested message, which includes subgraphs, functions and attribute tensors."""
    if isinstance(message, onnx.TensorProto):
        if message.data_location == onnx.TensorProto.EXTERNAL or message.external_data:
            raise build_file_error(
                f"the encoder's tensor {message.name!r} is external data: export a single file"
            )
        return
    if isinstance(message, onnx.NodeProto) and not (
        message.domain in ("", "ai.onnx") and onnx.defs.has(message.op_type)
    ):
        raise build_file_error(
            f"the encoder has the custom operator {message.op_type!r} of domain "
            f"{message.domain!r}: export it with standard operators and inlined functions"
        )
    for field, value in message.ListFields():
        if field.message_type is not None:
            for child in [value] if isinstance(value, Message) else value:
                _check_message(child)
