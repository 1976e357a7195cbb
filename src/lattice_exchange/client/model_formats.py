"""The file formats of a downloaded model."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

from lattice_exchange.client.errors import InputError
from lattice_exchange.protocol.errors import ErrorCode

ModelFormat = Literal["npz", "onnx"]

# The tag of `ir_version`, the first field of an ONNX model.
_ONNX_SIGNATURE = b"\x08"


def get_model_converter(path: str | Path, name: str | None) -> Callable[[bytes], bytes]:
    """Return the conversion of the exchange's file to the format `name`, or to that of `path`."""
    if name is None:
        name = "onnx" if Path(path).suffix.lower() == ".onnx" else "npz"
    if name == "npz":
        return bytes
    if name != "onnx":
        raise InputError(ErrorCode.INVALID_REQUEST, f"format must be 'npz' or 'onnx', got {name!r}")
    with _require_onnx():
        from lattice_exchange.client.onnx_models import convert_to_onnx
    return convert_to_onnx


def restore_model_file(content: bytes) -> bytes:
    """Return the exchange's file, of which the downloaded `content` is a conversion."""
    if not content.startswith(_ONNX_SIGNATURE):
        return content
    with _require_onnx():
        from lattice_exchange.client.onnx_models import extract_model_file
    return extract_model_file(content)


@contextmanager
def _require_onnx() -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            f"format 'onnx' needs {error.name}: install lattice-exchange[buyer]",
        ) from None
