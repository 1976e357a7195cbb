"""A released mixture, its wire and stored format, and the validation of an untrusted one."""

import math
from dataclasses import dataclass

import msgspec
import numpy as np

from lattice_exchange.mixtures.clustering import TARGET_COMPONENT_COUNT
from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MIXTURE_FORMAT_VERSION = 1
# The covariance of wider points would be mostly noise, and would exceed 2.7 MB.
MAX_COVARIANCE_WIDTH = 1_152
MIN_MAGNITUDE, MAX_MAGNITUDE = 1e-7, 1e7
_DTYPE = np.dtype("<f4")


class MixturePayload(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A `Mixture`. Arrays are little-endian float32."""

    classes: tuple[int, ...]
    component_classes: tuple[int, ...]
    label_counts: bytes
    metric: bytes
    centers: bytes
    center_deviations: bytes
    label_shifts: bytes
    label_deviations: bytes
    variances: bytes
    covariance: bytes
    covariance_deviation: float
    format_version: int = MIXTURE_FORMAT_VERSION


@dataclass(frozen=True)
class Mixture:
    """Gaussian components in a `MixtureSpace`. A deviation is that of an entry's privacy noise.

    Attributes:
        classes: The schema's classes that the table has, in increasing order.
        component_classes: Each component's true class, as an index into `classes`.
        label_counts: Shape (component_count, len(classes)). The weight of the sampled rows.
        metric: See `Clustering`.
        centers: Shape (component_count, width).
        label_shifts: Shape (len(classes), width). Each label's mean offset from `centers`.
        variances: Each component's mean squared distance from its center and label shift.
        covariance: The lower triangle of the pooled second moment of those offsets after clipping,
            if it was released.
    """

    classes: IntArray
    component_classes: IntArray
    label_counts: FloatArray
    metric: FloatArray
    centers: FloatArray
    center_deviations: FloatArray
    label_shifts: FloatArray
    label_deviations: FloatArray
    variances: FloatArray
    covariance: FloatArray | None
    covariance_deviation: float

    @property
    def counts(self) -> FloatArray:
        """The weight of each component's rows."""
        return np.asarray(self.label_counts.sum(axis=1))

    def compute_label_means(self) -> FloatArray:
        """Return the mean point of the rows with each label."""
        shares = self.label_counts / self.label_counts.sum(axis=0)
        return np.asarray(shares.T @ self.centers + self.label_shifts)


def encode_mixture(mixture: Mixture) -> MixturePayload:
    """Return the payload of `mixture`, with its values limited to the valid range."""

    def encode_array(values: FloatArray, minimum: float = -MAX_MAGNITUDE) -> bytes:
        return values.clip(minimum, MAX_MAGNITUDE).astype(_DTYPE).tobytes()

    covariance = np.zeros(0) if mixture.covariance is None else mixture.covariance
    return MixturePayload(
        classes=tuple(mixture.classes.tolist()),
        component_classes=tuple(mixture.component_classes.tolist()),
        label_counts=encode_array(mixture.label_counts, MIN_MAGNITUDE),
        metric=encode_array(mixture.metric),
        centers=encode_array(mixture.centers),
        center_deviations=encode_array(mixture.center_deviations, MIN_MAGNITUDE),
        label_shifts=encode_array(mixture.label_shifts),
        label_deviations=encode_array(mixture.label_deviations, MIN_MAGNITUDE),
        variances=encode_array(mixture.variances, MIN_MAGNITUDE),
        covariance=encode_array(covariance),
        covariance_deviation=min(max(mixture.covariance_deviation, MIN_MAGNITUDE), MAX_MAGNITUDE),
    )


def decode_mixture(payload: MixturePayload, space: MixtureSpace, class_count: int) -> Mixture:
    """Validate and decode the untrusted `payload`.

    Raises:
        LatticeError: `invalid_request`, with the name of the invalid field.
    """
    classes, component_count = payload.classes, len(payload.component_classes)
    rank = len(payload.metric) // (_DTYPE.itemsize * space.dimension)
    checks = {
        f"format_version must be {MIXTURE_FORMAT_VERSION}": (
            payload.format_version == MIXTURE_FORMAT_VERSION
        ),
        f"classes must be increasing indices below {class_count}": (
            len(classes) > 0 and list(classes) == sorted(set(classes) & set(range(class_count)))
        ),
        f"component_classes must index all classes, at most {TARGET_COMPONENT_COUNT} times more": (
            component_count <= TARGET_COMPONENT_COUNT + len(classes)
            and set(payload.component_classes) == set(range(len(classes)))
        ),
        f"metric must have 1 to {space.dimension} columns": 1 <= rank <= space.dimension,
        f"covariance_deviation must be in [{MIN_MAGNITUDE:g}, {MAX_MAGNITUDE:g}]": (
            MIN_MAGNITUDE <= payload.covariance_deviation <= MAX_MAGNITUDE
        ),
        f"covariance must be empty above a width of {MAX_COVARIANCE_WIDTH}": (
            space.width <= MAX_COVARIANCE_WIDTH or not payload.covariance
        ),
    }
    for message, is_valid in checks.items():
        if not is_valid:
            raise _build_error(message)

    def decode_array(name: str, *shape: int, minimum: float = -MAX_MAGNITUDE) -> FloatArray:
        encoded, byte_count = getattr(payload, name), math.prod(shape) * _DTYPE.itemsize
        if len(encoded) != byte_count:
            raise _build_error(f"{name} must have {byte_count} bytes, got {len(encoded)}")
        values = np.frombuffer(encoded, _DTYPE).reshape(shape)
        if not np.all((values >= minimum) & (values <= MAX_MAGNITUDE)):
            raise _build_error(f"{name} must be in [{minimum:g}, {MAX_MAGNITUDE:g}]")
        return values

    covariance, width = None, space.width
    if payload.covariance:
        covariance = decode_array("covariance", width * (width + 1) // 2)
    return Mixture(
        np.array(classes),
        np.array(payload.component_classes),
        decode_array("label_counts", component_count, len(classes), minimum=MIN_MAGNITUDE),
        decode_array("metric", space.dimension, rank),
        decode_array("centers", component_count, width),
        decode_array("center_deviations", component_count, minimum=MIN_MAGNITUDE),
        decode_array("label_shifts", len(classes), width),
        decode_array("label_deviations", len(classes), minimum=MIN_MAGNITUDE),
        decode_array("variances", component_count, minimum=MIN_MAGNITUDE),
        covariance,
        payload.covariance_deviation,
    )


def _build_error(message: str) -> LatticeError:
    return LatticeError(ErrorCode.INVALID_REQUEST, f"mixture.{message}")
