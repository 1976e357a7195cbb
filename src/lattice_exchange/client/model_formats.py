"""The file formats of a downloaded model."""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

from lattice_exchange.client.errors import InputError
from lattice_exchange.protocol.errors import ErrorCode

ModelFormat = Literal["npz", "onnx"]


def get_model_converter(path: str | Path, name: str | None) -> Callable[[bytes], bytes]:
    """Return the conversion of the exchange's file to the format `name`, or to that of `path`."""
    if name is None:
        name = "onnx" if Path(path).suffix.lower() == ".onnx" else "npz"
    if name == "npz":
        return bytes
    if name != "onnx":
        raise InputError(ErrorCode.INVALID_REQUEST, f"format must be 'npz' or 'onnx', got {name!r}")
    try:
        from lattice_exchange.client.onnx_models import convert_to_onnx
    except ModuleNotFoundError as error:
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            f"format 'onnx' needs {error.name}: install lattice-exchange[buyer]",
        ) from None
    return convert_to_onnx
