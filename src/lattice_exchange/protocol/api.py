"""HTTP wire types shared by all roles: identifiers, errors, paging, schema and catalogue.

Bodies are JSON, except the uploads that carry arrays, which are MessagePack. Times are Unix
seconds, money is integer cents, and scores and gains are percentage points.
"""

from typing import Annotated, Generic, Literal, TypeVar

import msgspec
import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.protocol.validation_errors import convert_validation_error

MESSAGEPACK_MEDIA_TYPE = "application/x-msgpack"
# The seconds for which the caller still waits. A node abandons a valuation after them.
TIMEOUT_HEADER = "Lattice-Timeout-Seconds"
# In a valuation's response: how long the buyer's next one would wait for a worker of this node.
QUEUE_DELAY_HEADER = "Lattice-Queue-Seconds"
# In a response about a task: the API URL of its owner, where a request saves the forwarding.
TASK_NODE_HEADER = "Lattice-Task-Node"
# A random value for each attempt. An error repeats it, which a proxy's own response does not.
ATTEMPT_HEADER = "Lattice-Attempt-Id"
MAX_ROW_COUNT, MAX_VALIDATION_ROW_COUNT = 800_000, 240_000
MAX_INPUT_WIDTH = 8_192
MAX_CLASS_COUNT = 512
UPLOAD_CHUNK_BYTES = 2**21
MIN_UPLOAD_BYTES_PER_SECOND = 32_768
MAX_SCHEMA_FILE_BYTES = 2**30
# Both datasets of a task, and its validation set, as float32.
MAX_TASK_BYTES, MAX_VALIDATION_BYTES = 2**32, 2**30
MAX_PAGE_SIZE = 1_000
MAX_AMOUNT_CENTS = 10**13
# The key of a party's admission, or the operator's key in the nodes' configuration.
PRIMARY_KEY_NAME = "primary"

Identifier = Annotated[
    str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]*$(?!\n)", max_length=64)
]
IdempotencyKey = Annotated[str, msgspec.Meta(min_length=1, max_length=255)]
Name = Annotated[str, msgspec.Meta(max_length=200)]
Sha256 = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]
ChunkHashes = Annotated[
    list[Sha256], msgspec.Meta(max_length=MAX_TASK_BYTES // UPLOAD_CHUNK_BYTES + 1)
]
FeatureType = Literal["float16", "float32"]
Role = Literal["buyer", "seller", "operator"]
KeyScope = Literal[
    "read", "quote", "pay", "monitor", "administer", "transfer", "approve", "manage_keys"
]
ItemT = TypeVar("ItemT")


class RequestBody(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Base of request bodies: a misspelled field is an error, not a silent default."""


class ErrorResponse(msgspec.Struct, frozen=True, omit_defaults=True):
    """The body of every 4xx and 5xx response. The fields are those of `LatticeError`.

    Attributes:
        attempt_id: The `ATTEMPT_HEADER` of a request that changes something. It is empty if that
            header did not arrive.
    """

    code: ErrorCode
    message: str
    seller_id: str | None = None
    payment_id: str | None = None
    attempt_id: str | None = None
    request_id: str | None = None


class Page(msgspec.Struct, Generic[ItemT], frozen=True):
    """One page of a list. Pass `next_cursor` as `cursor` to continue; it is null at the end."""

    items: list[ItemT]
    next_cursor: str | None = None


class Chunk(RequestBody, frozen=True):
    """A part of a schema's file or of a dataset's features, which a later request names."""

    content: Annotated[bytes, msgspec.Meta(min_length=1, max_length=UPLOAD_CHUNK_BYTES)]


class StoredChunk(msgspec.Struct, frozen=True):
    """The hash by which a request names an uploaded chunk."""

    sha256: Sha256


class ChunkList(RequestBody, frozen=True):
    """The SHA-256 hashes of some chunks."""

    chunk_hashes: ChunkHashes


class Dataset(RequestBody, frozen=True):
    """Labelled feature vectors.

    Attributes:
        width: Number of features in a row.
        features: Little-endian values in row-major order. Empty if `chunk_hashes` is set.
        labels: One class name, or class index in decimal digits, for each row.
        groups: One subgroup name for each row. Used in validation sets only.
        dtype: The type of the values. Defaults to float32.
        chunk_hashes: In a task, the uploaded chunks whose concatenation replaces `features`. All
            but the last have 2 MiB.
    """

    width: Annotated[int, msgspec.Meta(ge=0, le=MAX_INPUT_WIDTH)]
    features: bytes
    labels: Annotated[list[Name], msgspec.Meta(max_length=MAX_ROW_COUNT)]
    groups: Annotated[list[Name], msgspec.Meta(max_length=MAX_ROW_COUNT)] | None = None
    dtype: FeatureType | msgspec.UnsetType = msgspec.UNSET
    chunk_hashes: ChunkHashes | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if self.features and self.chunk_hashes:
            raise ValueError("features must be empty if chunk_hashes is set")

    def get_dtype(self) -> np.dtype[np.floating]:
        """Return the NumPy type of the values."""
        return np.dtype(self.dtype or "float32").newbyteorder("<")

    def count_values(self) -> int:
        """Return the number of feature values that `labels` and `width` imply."""
        return len(self.labels) * self.width


def encode_dataset(
    features: ArrayLike, labels: ArrayLike, groups: ArrayLike | None = None
) -> Dataset:
    """Build the wire form of a (row_count, width) matrix and its label and group columns."""
    with np.errstate(over="ignore"):  # The exchange refuses the resulting infinities.
        matrix = np.asarray(features, dtype="<f4")
    if matrix.ndim != 2:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"features must have 2 dimensions, got {matrix.shape=}"
        )
    if len(matrix) > MAX_ROW_COUNT:
        message = f"the row count is {len(matrix):,}, above the limit of {MAX_ROW_COUNT:,}"
        raise LatticeError(ErrorCode.LIMIT_EXCEEDED, message)
    fields = {
        "width": matrix.shape[1],
        "features": matrix.tobytes(),
        "labels": np.asarray(labels).astype(str).tolist(),
        "groups": None if groups is None else np.asarray(groups).astype(str).tolist(),
    }
    try:
        return msgspec.convert(fields, Dataset)  # The constructor would not check the limits.
    except msgspec.ValidationError as error:
        raise convert_validation_error(error) from None


def decode_features(
    dataset: Dataset, parameter: str, dtype: DTypeLike = np.float32
) -> NDArray[np.floating]:
    """Return the (row_count, width) features, which may be read-only; errors name `parameter`."""
    row_count = len(dataset.labels)
    expected_byte_count = dataset.get_dtype().itemsize * dataset.count_values()
    if len(dataset.features) != expected_byte_count:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{parameter} has {row_count} labels and width {dataset.width}, so features must "
            f"have {expected_byte_count} bytes, got {len(dataset.features)}",
        )
    values = np.frombuffer(dataset.features, dataset.get_dtype())
    return values.astype(dtype, copy=False).reshape(row_count, dataset.width)


class Identity(msgspec.Struct, frozen=True):
    """An API key and its owner. `scopes` is null for the primary key, which has all of them."""

    role: Role
    party_id: str
    key_name: str = PRIMARY_KEY_NAME
    scopes: list[KeyScope] | None = None

    @property
    def owner(self) -> "Identity":
        """The identity of the primary key. All keys of an owner share its limits on resources."""
        return Identity(self.role, self.party_id)

    def has_scope(self, *scopes: KeyScope) -> bool:
        """Return whether the key has at least one of `scopes`."""
        return self.scopes is None or not set(scopes).isdisjoint(self.scopes)


class SigningKeyInfo(msgspec.Struct, frozen=True):
    """The raw Ed25519 root key, which certifies the keys that sign quotes and receipts."""

    key_id: str
    public_key: bytes


class SchemaFileInfo(msgspec.Struct, frozen=True):
    """A file that was published with the schema. It is the concatenation of its chunks."""

    sha256: Sha256
    size_bytes: int
    chunk_count: int


class SchemaInfo(msgspec.Struct, frozen=True):
    """What every dataset of one schema must conform to.

    Attributes:
        feature_names: The features in the order of a `Dataset`, if the reference set names them.
        encoder_file: The ONNX encoder, if the operator published it.
        probe_file: The probe images with their features, if the operator published any.
    """

    schema_hash: str
    encoder: str
    encoder_version: str
    class_names: list[str]
    input_width: int
    dimension: int
    feature_names: list[str] = []
    encoder_file: SchemaFileInfo | None = None
    probe_file: SchemaFileInfo | None = None
    schema_version: int = FIRST_SCHEMA_VERSION


class CatalogueEntry(msgspec.Struct, frozen=True):
    """A listed seller as a buyer sees it.

    Attributes:
        row_count: The audited size, rounded down to two significant digits.
        unavailable_reason: Why a quote for the caller would omit this seller now, or null.
        schema_version: Only tasks of this schema can buy from the seller.
    """

    seller_id: str
    display_name: str
    commitment_id: str
    row_count: int
    class_names: list[str]
    pilot_count: int
    unavailable_reason: str | None
    schema_version: int = FIRST_SCHEMA_VERSION


class Health(msgspec.Struct, frozen=True):
    """The answer of the liveness and readiness probes."""

    node_id: str
    version: str
