"""Class names, and the mapping from the labels in a file to class indices."""

import re
import unicodedata
from collections.abc import Sequence
from decimal import Decimal
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Excluding this name ignores a source's class list, whichever array or metadata key holds it.
CLASS_LIST_NAME = "class_names"
# Each of these can name a class, or mark a row that has none.
_PLACEHOLDER_LABELS = ("none", "unknown", "missing", "undefined", "unlabeled", "unlabelled")
_INTEGER_PATTERN = re.compile(r"([+-]?\d{1,18})(?:[.,]0*)?")
# As numpy.savetxt writes every value. The exponent's sign tells it from a hexadecimal identifier.
_EXPONENT_PATTERN = re.compile(r"[+-]?\d(\.\d+)?[eE]\+[01]\d")
_LISTED_CLASS_COUNT = 30


def format_label(label: object) -> str:
    """Return `label` as trimmed text, in which 3, 3.0, "03" and "3e+00" are all "3"."""
    text = label.decode(errors="replace") if isinstance(label, bytes) else str(label)
    text = " ".join(unicodedata.normalize("NFKC", text).split())
    if _EXPONENT_PATTERN.fullmatch(text):
        text = f"{Decimal(text):f}"
    match = _INTEGER_PATTERN.fullmatch(text)
    return str(int(match[1])) if match else text


def normalize_label(label: object) -> str:
    """Return the key under which two spellings of one label are equal."""
    return format_label(label).casefold()


def infer_class_names(labels: NDArray[Any]) -> tuple[str, ...]:
    """Return the distinct classes of `labels`: integers in numeric order, then text."""
    names: dict[str, str] = {}
    for label in np.unique(labels):
        names.setdefault(normalize_label(label), format_label(label))
    keys = sorted(names, key=lambda key: (0, int(key), "") if key.isdecimal() else (1, 0, key))
    return tuple(names[key] for key in keys)


def require_no_placeholder_class(class_names: Sequence[str]) -> None:
    """Refuse inferred `class_names` of which one may be the mark of a missing label."""
    keys = set(map(normalize_label, class_names))
    placeholders = set(_PLACEHOLDER_LABELS)
    if "+" not in keys:
        placeholders.add("-")
    if {"0", "1"} <= keys and "-2" not in keys:
        placeholders.update(filter(re.compile(r"-(1|100|9+)").fullmatch, keys))
    for name in class_names:
        if normalize_label(name) in placeholders:
            raise LatticeError(
                ErrorCode.UNKNOWN_LABEL,
                f"the label {name!r} may mark rows without a class: remove those rows, or list "
                "every class in `class_names`",
            )


def encode_labels(
    labels: NDArray[Any], class_names: Sequence[str], *, first_row_index: int = 0
) -> NDArray[np.int64]:
    """Map `labels` to indices into `class_names`, ignoring letter case and padding.

    Args:
        labels: Shape (row_count,), numbers or text.
        class_names: The schema's classes.
        first_row_index: Index of `labels[0]` in its table, for the error message.

    Raises:
        LatticeError: A label is not in `class_names`. The message names the row, not the label.
    """
    index_by_key = {normalize_label(name): index for index, name in enumerate(class_names)}
    distinct_labels, inverse = np.unique(labels, return_inverse=True)
    lookup = [index_by_key.get(normalize_label(label), -1) for label in distinct_labels]
    indices = np.array(lookup, dtype=np.int64)[inverse]
    if (indices < 0).any():
        row_number = first_row_index + int(np.argmax(indices < 0)) + 1
        message = (
            f"the label of data row {row_number} is not one of the {len(class_names)} accepted "
            f"labels: {', '.join(class_names[:_LISTED_CLASS_COUNT])}"
        )
        if (indices < 0).all() and all(map(str.isdecimal, index_by_key)):
            message += (
                "; to keep the integer labels of a file that also lists class names, name "
                f"{CLASS_LIST_NAME!r} in `excluded_columns`"
            )
        raise LatticeError(ErrorCode.UNKNOWN_LABEL, message)
    return indices
