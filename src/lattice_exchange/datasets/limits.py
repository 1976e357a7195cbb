"""Limits on input tables. Each is checked before the memory that it bounds is allocated."""

from lattice_exchange.protocol.api import MAX_VALIDATION_BYTES, MAX_VALIDATION_ROW_COUNT
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Characters in a label, group, patient or site value.
MAX_LABEL_LENGTH = 256
# A table that is streamed in blocks.
MAX_ROW_COUNT = 20_000_000
# A table that is read whole: 1 GiB as float32.
MAX_LOADED_VALUE_COUNT = 2**28
# Decoded size over file size, for a file that decodes to more than the threshold.
MAX_COMPRESSION_RATIO = 100
COMPRESSION_CHECK_THRESHOLD_BYTES = 2**26

BLOCK_VALUE_COUNT = 2**21
MAX_BLOCK_ROW_COUNT = 2**15


def require_at_most(name: str, value: int, maximum: int) -> None:
    """Refuse a `value` above `maximum` with the code `limit_exceeded`."""
    if value > maximum:
        raise LatticeError(
            ErrorCode.LIMIT_EXCEEDED, f"{name} is {value:,}, above the limit of {maximum:,}"
        )


def require_validation_size(row_count: int, width: int) -> None:
    """Refuse a validation set above the limits. The SDK does so before it uploads anything."""
    require_at_most("the row count", row_count, MAX_VALIDATION_ROW_COUNT)
    require_at_most("the byte count as float32", 4 * row_count * width, MAX_VALIDATION_BYTES)


def require_plausible_compression(decoded_bytes: int, file_bytes: int) -> None:
    """Refuse a compression bomb."""
    if decoded_bytes > COMPRESSION_CHECK_THRESHOLD_BYTES:
        ratio = decoded_bytes // max(file_bytes, 1)
        require_at_most("the compression ratio", ratio, MAX_COMPRESSION_RATIO)


def get_block_row_count(width: int) -> int:
    """Return the number of rows of `width` values in one block."""
    return max(1, min(MAX_BLOCK_ROW_COUNT, BLOCK_VALUE_COUNT // max(width, 1)))
