"""The file format of a purchased model, and its conversion to a scikit-learn estimator.

A model file is an uncompressed NumPy `.npz` archive of plain arrays, so reading it runs no code.
Its first layer takes the encoder's original features: the market's public transform is affine, and
is folded into that layer.
"""

import io
import zipfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

if TYPE_CHECKING:
    from sklearn.linear_model import LogisticRegression
    from sklearn.neural_network import MLPClassifier

MODEL_FORMAT_VERSION = 1

Layer = tuple[FloatArray, FloatArray]


@dataclass(frozen=True)
class ExportedModel:
    """A softmax classifier with ReLU hidden layers.

    Attributes:
        class_names: The label of each output, in order.
        layers: (weights of shape (inputs, outputs), biases) for each layer.
    """

    class_names: tuple[str, ...]
    layers: tuple[Layer, ...]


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
        model = ExportedModel(tuple(map(str, arrays["class_names"])), layers)
        _validate_shapes(model)
    except (OSError, KeyError, TypeError, ValueError, EOFError, zipfile.BadZipFile) as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"not a model file: {error!r}") from None
    return model


def load_estimator(source: bytes | str | Path) -> "LogisticRegression | MLPClassifier":
    """Return a fitted scikit-learn estimator for a model file. Requires scikit-learn.

    Its `classes_` are sorted, as scikit-learn's metrics expect. They are integers if every class
    name is an integer, and the names otherwise.
    """
    from sklearn.linear_model import LogisticRegression
    from sklearn.neural_network import MLPClassifier
    from sklearn.preprocessing import LabelBinarizer

    model = decode_model(source)
    labels = _convert_labels(model.class_names)
    order = np.argsort(labels)
    weights, biases = (array[..., order] for array in model.layers[-1])
    if len(labels) == 2:  # scikit-learn gives a binary classifier one logit.
        weights, biases = np.diff(weights), np.diff(biases)
    if len(model.layers) == 1:
        estimator = LogisticRegression()
        estimator.coef_, estimator.intercept_ = weights.T, biases
    else:
        hidden_weights, hidden_biases = model.layers[0]
        estimator = MLPClassifier(hidden_layer_sizes=(len(hidden_biases),))
        estimator.coefs_, estimator.intercepts_ = [hidden_weights, weights], [hidden_biases, biases]
        estimator.n_layers_, estimator.n_outputs_ = 3, len(biases)
        estimator.out_activation_ = "logistic" if len(labels) == 2 else "softmax"
        # `MLPClassifier.predict` maps outputs to labels through this private attribute.
        estimator._label_binarizer = LabelBinarizer().fit(labels)
    estimator.classes_, estimator.n_features_in_ = labels[order], len(model.layers[0][0])
    return estimator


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


def _convert_labels(class_names: Sequence[str]) -> NDArray[Any]:
    try:
        return np.array([int(name) for name in class_names])
    except ValueError:
        return np.array(class_names)
