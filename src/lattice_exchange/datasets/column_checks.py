"""Checks that no column of a source, and no column that a caller names, is silently ignored."""

import logging
from collections.abc import Iterable, Sequence

from lattice_exchange.datasets.columns import format_names, normalize_name
from lattice_exchange.datasets.table import ColumnUsage, build_file_error
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_logger = logging.getLogger(__name__)


def require_excluded_columns(excluded_names: Sequence[str], names: Iterable[str]) -> None:
    """Refuse an excluded column that is not among `names`, such as a misspelled one."""
    keys = set(map(normalize_name, names))
    if unknown_names := [name for name in excluded_names if normalize_name(name) not in keys]:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"found no column named {format_names(unknown_names)}: correct `excluded_columns`",
        )


def require_enough_features(usage: ColumnUsage, width: int, expected_width: int) -> None:
    """Name the ignored columns of a table that has fewer features than the schema."""
    if width < expected_width and usage.ignored_names:
        message = f"expected {expected_width} features, got {width}; {_describe_ignored(usage)}"
        raise LatticeError(ErrorCode.WRONG_WIDTH, "; ".join([message, *usage.problems[:1]]))


def require_unambiguous_features(usage: ColumnUsage) -> None:
    """Refuse an ignored column that may be a feature, where no schema gives the width."""
    if usage.problems:
        raise build_file_error(f"{usage.problems[0]}, or name it in `excluded_columns`")


def log_ignored_columns(usage: ColumnUsage) -> None:
    """Name the columns that are not features. Unless logging is configured, this goes to stderr."""
    if usage.ignored_names:
        _logger.warning(_describe_ignored(usage))


def _describe_ignored(usage: ColumnUsage) -> str:
    return f"these columns are not read as features: {format_names(usage.ignored_names)}"
