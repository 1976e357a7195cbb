"""The file format of a purchased model.

A model file is an uncompressed NumPy `.npz` archive of plain arrays, so reading it runs no code.
Its first layer takes the encoder's original features: the market's public transform is affine, and
is folded into that layer.
"""

import io
import zipfile
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MODEL_FORMAT_VERSION = 1
# A damaged header may claim that a member is encrypted or compressed.
_ARCHIVE_ERRORS = (EOFError, RuntimeError, zipfile.BadZipFile, zlib.error)

Layer = tuple[FloatArray, FloatArray]


@dataclass(frozen=True)
class ExportedModel:
    """A softmax classifier with ReLU hidden layers.

    Attributes:
        class_names: The label of each output, in order.
        layers: (weights of shape (inputs, outputs), biases) for each layer.
        feature_names: The name of each input, or empty if the market's features are only numbered.
        has_text_labels: The labels are strings, even if `class_names` spell numbers or booleans.
        has_integer_columns: The task's data frames had the column labels 0, 1 and so on.
        has_integer_names: They had other integers as labels, which `feature_names` spell.
    """

    class_names: tuple[str, ...]
    layers: tuple[Layer, ...]
    feature_names: tuple[str, ...] = ()
    has_text_labels: bool = False
    has_integer_columns: bool = False
    has_integer_names: bool = False

    def compute_logits(self, features: FloatArray) -> FloatArray:
        """Return logits of shape (class_count, row_count)."""
        values: FloatArray = features.astype(np.float64)
        for index, (weights, biases) in enumerate(self.layers):
            values = (np.maximum(values, 0) if index else values) @ weights + biases
        return np.ascontiguousarray(values.T)


def fold_transform(layers: Sequence[Layer], mean: FloatArray, matrix: FloatArray) -> list[Layer]:
    """Return layers that compute on `x` what `layers` compute on `(x - mean) @ matrix`."""
    weights, biases = layers[0]
    folded_weights = matrix.astype(np.float64) @ weights
    return [(folded_weights, biases - mean @ folded_weights), *layers[1:]]


def encode_model(model: ExportedModel) -> bytes:
    """Return the bytes of the model file."""
    arrays: dict[str, Any] = {
        "format_version": np.array(MODEL_FORMAT_VERSION),
        "class_names": np.array(model.class_names),
    }
    if model.feature_names:
        arrays["feature_names"] = np.array(model.feature_names)
    if model.has_text_labels:
        arrays["has_text_labels"] = np.array(True)
    if model.has_integer_columns:
        arrays["has_integer_columns"] = np.array(True)
    if model.has_integer_names:
        arrays["has_integer_names"] = np.array(True)
    for index, (weights, biases) in enumerate(model.layers):
        arrays |= {f"weights_{index}": weights, f"biases_{index}": biases}
    buffer = io.BytesIO()
    np.savez(buffer, **arrays)
    return buffer.getvalue()


def decode_model(source: bytes | str | Path) -> ExportedModel:
    """Read a model file from its bytes or its path.

    Raises:
        LatticeError: `invalid_file` or `unsupported_version`.
    """
    try:
        arrays = _read_arrays(source if isinstance(source, bytes) else Path(source).read_bytes())
        if (version := int(arrays["format_version"])) != MODEL_FORMAT_VERSION:
            raise LatticeError(
                ErrorCode.UNSUPPORTED_VERSION,
                f"expected model format_version {MODEL_FORMAT_VERSION}, got {version}",
            )
        layers = tuple(
            (arrays[f"weights_{index}"].astype(float), arrays[f"biases_{index}"].astype(float))
            for index in range(1 + ("weights_1" in arrays))
        )
        feature_names = tuple(map(str, arrays.get("feature_names", ())))
        class_names = tuple(map(str, arrays["class_names"]))
        flag_names = ("has_text_labels", "has_integer_columns", "has_integer_names")
        flags = {name: bool(arrays.get(name, False)) for name in flag_names}
        model = ExportedModel(class_names, layers, feature_names, **flags)
        _validate_shapes(model)
    except (OSError, KeyError, TypeError, ValueError, *_ARCHIVE_ERRORS) as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"not a model file: {error!r}") from None
    return model


def _read_arrays(data: bytes) -> dict[str, NDArray[Any]]:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        if sum(member.file_size for member in archive.infolist()) > len(data):
            raise ValueError("the archive is compressed")
        return {
            name.removesuffix(".npy"): np.lib.format.read_array(io.BytesIO(archive.read(name)))
            for name in archive.namelist()
        }


def _validate_shapes(model: ExportedModel) -> None:
    output_count = len(model.class_names)
    for weights, biases in reversed(model.layers):
        if weights.ndim != 2 or not weights.shape[1:] == biases.shape == (output_count,):
            raise ValueError(f"{weights.shape=} and {biases.shape=} do not give {output_count=}")
        output_count = len(weights)
    if len(model.feature_names) not in (0, output_count):
        raise ValueError(f"expected {output_count} feature_names, got {len(model.feature_names)}")
