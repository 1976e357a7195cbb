"""The rule on which segments may form one listing.

Each segment has untested spare rows, its own duplicate test and its own sketch noise, so a listing
may not consist of many small or very noisy ones. Removing segments keeps a valid list valid.
"""

from collections.abc import Sequence

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MIN_APPENDED_TESTED_COUNT = 5_000
MIN_GROWTH_PERCENTAGE = 20
MAX_RHO_RATIO = 20


def compute_min_appended_count(headers: Sequence[ManifestHeader]) -> int:
    """Return the least number of tested rows of a segment that follows those with `headers`."""
    if not headers:
        return 0
    tested_count = sum(sum(header.tested_counts) for header in headers)
    return max(MIN_APPENDED_TESTED_COUNT, tested_count * MIN_GROWTH_PERCENTAGE // 100)


def compute_min_appended_rho(headers: Sequence[ManifestHeader]) -> float:
    """Return the least rho of a segment that follows those with `headers`."""
    return max((header.rho for header in headers), default=0.0) / MAX_RHO_RATIO


def check_segment_list(headers: Sequence[ManifestHeader]) -> None:
    """Raise `invalid_request` unless segments with `headers` may be listed in this order."""
    for index in range(1, len(headers)):
        header, earlier = headers[index], headers[:index]
        for name, value, minimum in (
            ("sequence_number", header.sequence_number, earlier[-1].sequence_number + 1),
            ("sum(tested_counts)", sum(header.tested_counts), compute_min_appended_count(earlier)),
            ("rho", header.rho, compute_min_appended_rho(earlier)),
        ):
            if value < minimum:
                raise LatticeError(
                    ErrorCode.INVALID_REQUEST,
                    f"{name} of segment {index} must be at least {minimum}, got {value}",
                )
