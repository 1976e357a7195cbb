"""The column in which `lattice embed` records the hash of each row's encoder.

Unlike file metadata, a column survives filtering, concatenation and conversion to CSV.
"""

from collections.abc import Collection, Iterable

from lattice_exchange.datasets.table import build_file_error

ENCODER_COLUMN_NAME = "encoder_id"
ENCODER_ID_PREFIX = "sha256:"


def parse_encoder_ids(cells: Iterable[object]) -> frozenset[str]:
    """Return the hashes among the `cells` of that column. Other values name no encoder file."""
    texts = (x.decode("latin1") if isinstance(x, bytes) else x for x in cells)
    ids = {text.strip() for text in texts if isinstance(text, str)}
    prefix = ENCODER_ID_PREFIX
    return frozenset(text.removeprefix(prefix) for text in ids if text.startswith(prefix))


def require_encoder(encoder_hashes: Collection[str], expected_sha256: str | None) -> None:
    """Refuse rows of another encoder. A schema without an encoder file accepts all rows."""
    if expected_sha256 and (other_hashes := set(encoder_hashes) - {expected_sha256}):
        raise build_file_error(
            f"the table has features of the encoder with SHA-256 {min(other_hashes)[:64]!r}, but "
            f"the schema's encoder has {expected_sha256!r}: run `lattice embed` with that one"
        )
