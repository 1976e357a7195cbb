"""The schema that the operator publishes: encoder, classes and public transform."""

import hashlib
import json
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.feature_order import index_feature_names
from lattice_exchange.datasets.labels import encode_labels, infer_class_names, normalize_label
from lattice_exchange.datasets.transform import MAX_DIMENSION, PublicTransform, fit_transform
from lattice_exchange.protocol.api import MAX_CLASS_COUNT, MAX_INPUT_WIDTH
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import require_format_version

SCHEMA_FORMAT_VERSION = 1
_WIRE_DTYPE = np.dtype("<f4")


class SchemaFile(msgspec.Struct, frozen=True):
    """A published file, with the SHA-256 digests of its content and of each stored chunk."""

    sha256: str
    size_bytes: int
    chunk_hashes: tuple[str, ...]


class Schema(msgspec.Struct, frozen=True, kw_only=True):
    """What every table of a market has in common. It encodes to JSON and MessagePack.

    Attributes:
        format_version: Version of this structure.
        version: Its number among the market's schemas, from 1.
        encoder: Name of the model that computes the features.
        encoder_version: Version of that model.
        class_names: A class index is a position in this tuple.
        input_width: Number of encoder features.
        dimension: Number of table columns after the public transform.
        mean_bytes: `transform.mean` as little-endian float32.
        projection_bytes: `transform.projection` as row-major little-endian float32.
        feature_names: The name of each encoder feature, or empty if the reference set has none.
        column_scale_bytes: `transform.column_scales` as little-endian float32. Empty if no column
            is dropped, and in a schema of release 0.1.0.
        encoder_file: The ONNX encoder, if the operator published it.
        probe_file: A `ProbeSet`, if the operator published one.
    """

    format_version: int = SCHEMA_FORMAT_VERSION
    version: int = 1
    encoder: str
    encoder_version: str
    class_names: tuple[str, ...]
    input_width: int
    dimension: int
    mean_bytes: bytes
    projection_bytes: bytes
    feature_names: tuple[str, ...] = ()
    column_scale_bytes: bytes = b""
    encoder_file: SchemaFile | None = None
    probe_file: SchemaFile | None = None

    def __post_init__(self) -> None:
        require_format_version("Schema", self.format_version, SCHEMA_FORMAT_VERSION)
        _validate_shape(self.class_names, self.input_width)
        if len(index_feature_names(self.feature_names)) not in (0, self.input_width):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"expected {self.input_width} feature_names or none, got {len(self.feature_names)}",
            )
        if not (
            1 <= self.dimension <= MAX_DIMENSION
            and len(self.mean_bytes) == self.input_width * _WIRE_DTYPE.itemsize
            and len(self.projection_bytes) == self.dimension * len(self.mean_bytes)
            and len(self.column_scale_bytes) in (0, len(self.mean_bytes))
        ):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"the transform does not match input_width={self.input_width} and "
                f"dimension={self.dimension} (at most {MAX_DIMENSION})",
            )

    @property
    def class_count(self) -> int:
        """The number of classes."""
        return len(self.class_names)

    @property
    def encoder_sha256(self) -> str | None:
        """The hash of the encoder file, if there is one."""
        return self.encoder_file.sha256 if self.encoder_file else None

    @property
    def files(self) -> list[SchemaFile]:
        """The published files."""
        return [file for file in (self.encoder_file, self.probe_file) if file]

    @property
    def transform(self) -> PublicTransform:
        """The public transform, as read-only views of the stored bytes."""
        projection = np.frombuffer(self.projection_bytes, _WIRE_DTYPE)
        column_scales = np.frombuffer(self.column_scale_bytes, _WIRE_DTYPE)
        return PublicTransform(
            mean=np.frombuffer(self.mean_bytes, _WIRE_DTYPE),
            projection=projection.reshape(self.input_width, self.dimension),
            column_scales=column_scales if len(column_scales) else None,
        )

    @property
    def hash(self) -> str:
        """The hexadecimal SHA-256 digest of every field, computed on each access."""
        header = [self.format_version, self.version, self.encoder, self.encoder_version]
        header += [json.dumps(self.class_names), self.input_width, self.dimension]
        header += self.feature_names
        if self.files:
            header.append([file and file.sha256 for file in (self.encoder_file, self.probe_file)])
        digest = hashlib.sha256(b"lattice-exchange/schema\0" + json.dumps(header).encode())
        digest.update(self.mean_bytes)
        digest.update(self.projection_bytes)
        digest.update(self.column_scale_bytes)
        return digest.hexdigest()


def build_schema(
    features: FloatArray,
    labels: NDArray[Any],
    *,
    class_names: Sequence[str] | None = None,
    feature_names: Sequence[str] = (),
    encoder: str = "unspecified",
    encoder_version: str = "1",
    version: int = 1,
    max_dimension: int | None = None,
) -> Schema:
    """Fit a schema on a public reference set.

    Args:
        features: Shape (row_count, input_width).
        labels: Shape (row_count,), numbers or text, as stored in the file.
        class_names: The market's classes. Defaults to the distinct values of `labels`.
        feature_names: See `Schema`.
        encoder: See `Schema`.
        encoder_version: See `Schema`.
        version: See `Schema`.
        max_dimension: Upper bound on `Schema.dimension`. See `fit_transform` for the default.
    """
    names = infer_class_names(labels) if class_names is None else tuple(class_names)
    _validate_shape(names, features.shape[1])
    transform = fit_transform(features, encode_labels(labels, names), max_dimension=max_dimension)
    column_scales = transform.column_scales if transform.has_dropped_columns else ()
    return Schema(
        version=version,
        encoder=encoder,
        encoder_version=encoder_version,
        class_names=names,
        input_width=transform.input_width,
        dimension=transform.dimension,
        mean_bytes=transform.mean.astype(_WIRE_DTYPE).tobytes(),
        projection_bytes=transform.projection.astype(_WIRE_DTYPE).tobytes(),
        feature_names=tuple(feature_names),
        column_scale_bytes=np.asarray(column_scales, _WIRE_DTYPE).tobytes(),
    )


def _validate_shape(class_names: Sequence[str], input_width: int) -> None:
    for name, value, minimum, maximum in (
        ("class_count", len(class_names), 2, MAX_CLASS_COUNT),
        ("input_width", input_width, 1, MAX_INPUT_WIDTH),
    ):
        if not minimum <= value <= maximum:
            code = ErrorCode.LIMIT_EXCEEDED if value > maximum else ErrorCode.INVALID_REQUEST
            raise LatticeError(code, f"{name} must be in [{minimum}, {maximum}], got {value}")
    if len({normalize_label(name) for name in class_names}) < len(class_names):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "class_names must differ by more than letter case"
        )
