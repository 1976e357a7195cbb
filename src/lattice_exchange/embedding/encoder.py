"""Runs an ONNX encoder from 8-bit pixels to features."""

import hashlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Self

import numpy as np
import onnxruntime
from numpy.typing import NDArray

from lattice_exchange.datasets.limits import require_at_most
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.embedding.graph_checks import require_self_contained_graph
from lattice_exchange.embedding.parallel import map_in_threads
from lattice_exchange.embedding.pixels import Pixels, decode_pixels
from lattice_exchange.protocol.api import MAX_SCHEMA_FILE_BYTES
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors

_FATAL_LOG_SEVERITY = 4


class Encoder:
    """A validated ONNX encoder. It is thread-safe.

    Attributes:
        sha256: The hexadecimal digest of its file.
        width: The number of features of an image.
    """

    def __init__(self, content: bytes) -> None:
        require_self_contained_graph(content)
        self.sha256 = hashlib.sha256(content).hexdigest()
        self._session = create_session(content)
        inputs, outputs = self._session.get_inputs(), self._session.get_outputs()
        if [x.type for x in inputs] != ["tensor(uint8)"] or [x.type for x in outputs] != [
            "tensor(float)"
        ]:
            raise build_file_error(
                "the encoder must have one uint8 input (1, height, width, 3) and one float32 "
                f"output, got {[x.type for x in inputs]} and {[x.type for x in outputs]}"
            )
        self._input_name = inputs[0].name
        with prefix_errors("the encoder must accept (1, height, width, 3) at any size"):
            samples = (np.full(shape, 128, np.uint8) for shape in ((48, 64, 3), (300, 200, 3)))
            self.width, other_width = (len(self.embed_pixels(pixels)) for pixels in samples)
            if self.width != other_width:
                raise build_file_error(f"it returned {self.width} and {other_width} features")

    @classmethod
    def from_file(cls, path: str | Path) -> Self:
        """Load the ONNX file at `path`."""
        with prefix_errors(str(path)):
            return cls(read_file(Path(path)))

    def embed_pixels(self, pixels: Pixels) -> NDArray[np.float32]:
        """Return the features of RGB `pixels` of shape (height, width, 3)."""
        try:
            (output,) = self._session.run(None, {self._input_name: pixels[None]})
        except Exception as error:  # The runtime's exceptions have no common base class.
            raise build_file_error(f"the encoder failed: {' '.join(str(error).split())}") from None
        if output.ndim != 2 or len(output) != 1:
            raise build_file_error(f"expected an output of shape (1, width), got {output.shape}")
        if not np.isfinite(output).all():
            raise LatticeError(ErrorCode.NON_FINITE_VALUE, "the encoder returned NaN or infinity")
        return np.array(output[0])

    def embed_images(self, paths: Iterable[str | Path] | str | Path) -> NDArray[np.float32]:
        """Return one row of features for each JPEG, PNG or DICOM file, using all cores."""

        def embed_image(path: str | Path) -> NDArray[np.float32]:
            with prefix_errors(str(path)):
                return self.embed_pixels(decode_pixels(read_file(Path(path))))

        rows = map_in_threads(embed_image, [paths] if isinstance(paths, str | Path) else paths)
        return np.array(list(rows), np.float32).reshape(-1, self.width)


def create_session(content: bytes) -> onnxruntime.InferenceSession:
    """Return a session that runs each call on the caller's thread only."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    options.log_severity_level = _FATAL_LOG_SEVERITY  # Errors are raised too.
    # The runtime would otherwise detect its own format, which the graph check does not read.
    options.add_session_config_entry("session.load_model_format", "ONNX")
    try:
        return onnxruntime.InferenceSession(content, options, providers=["CPUExecutionProvider"])
    except Exception as error:
        raise build_file_error(f"ONNX Runtime cannot load the encoder: {error}") from None


def read_file(path: Path) -> bytes:
    """Return the content of an encoder or an image, or raise `LatticeError`."""
    try:
        with path.open("rb") as file:
            require_at_most("the file size", os.fstat(file.fileno()).st_size, MAX_SCHEMA_FILE_BYTES)
            return file.read()
    except OSError as error:
        raise build_file_error(f"cannot read the file: {error.strerror}") from None
