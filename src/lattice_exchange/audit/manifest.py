"""The manifest: a header, and the commitments to a table and its sketch noise."""

from dataclasses import dataclass, field

from lattice_exchange.audit.encoding import VersionedMessage, decode_message, encode_message
from lattice_exchange.audit.errors import build_audit_error, check_length
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.parameters import MAX_MANIFEST_SIZE
from lattice_exchange.audit.primitives.curve import POINT_SIZE


class ManifestMessage(VersionedMessage, frozen=True):
    """The wire form of a manifest. `commitments` concatenates compressed points."""

    header: ManifestHeader
    commitments: bytes


@dataclass(frozen=True)
class Manifest:
    """A well-formed manifest. Each audit validates the points that it uses."""

    header: ManifestHeader
    commitments: bytes = field(repr=False)
    encoded: bytes = field(repr=False)


def build_manifest(header: ManifestHeader, commitments: bytes) -> Manifest:
    """Return the manifest with this `header` and these encoded `commitments`."""
    return decode_manifest(encode_message(ManifestMessage(header, commitments)))


def decode_manifest(encoded: bytes) -> Manifest:
    """Decode the untrusted `encoded`.

    Raises:
        LatticeError: It is malformed, or its header is out of range or implies another length.
    """
    message = decode_message(encoded, ManifestMessage, MAX_MANIFEST_SIZE)
    expected_size = Layout(message.header).manifest_commitment_count * POINT_SIZE
    check_length("commitments", len(message.commitments), expected_size)
    return Manifest(message.header, message.commitments, encoded)


def check_manifest_scope(
    manifest: Manifest, *, seller_id: str, schema_hash: str, dimension: int, class_count: int
) -> None:
    """Reject a `manifest` made for another seller or another schema."""
    header = manifest.header
    for name, actual, expected in (
        ("seller_id", header.seller_id, seller_id),
        ("schema_hash", header.schema_hash, schema_hash),
        ("dimension", header.dimension, dimension),
    ):
        if actual != expected:
            raise build_audit_error(f"manifest {name} must be {expected!r}, got {actual!r}")
    if header.class_ids[-1] >= class_count:
        raise build_audit_error(
            f"manifest class_ids must be below {class_count}, got {header.class_ids[-1]}"
        )
