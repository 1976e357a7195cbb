"""The column in which `lattice embed` records the hash of each row's encoder.

Unlike file metadata, a column survives filtering, concatenation and conversion to CSV.
"""

from collections.abc import Collection

from lattice_exchange.datasets.table import build_file_error

ENCODER_COLUMN_NAME = "encoder_id"
ENCODER_ID_PREFIX = "sha256:"


def require_encoder(encoder_hashes: Collection[str], expected_sha256: str | None) -> None:
    """Refuse rows of another encoder. A schema without an encoder file accepts all rows."""
    if expected_sha256 and (other_hashes := set(encoder_hashes) - {expected_sha256}):
        raise build_file_error(
            f"the table has features of the encoder with SHA-256 {min(other_hashes)[:64]!r}, but "
            f"the schema's encoder has {expected_sha256!r}: run `lattice embed` with that one"
        )
