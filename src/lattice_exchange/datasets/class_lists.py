"""Class names that a source stores beside its integer labels.

A tool numbers only the classes that it has seen, so an index means nothing without its list.
"""

import json
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.labels import CLASS_LIST_NAME, format_label, normalize_label
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

CLASS_LIST_KEYS = (
    *(CLASS_LIST_NAME, "classnames", "classes", "class_labels", "categories"),
    *("label_names", "target_names", "label_map"),
    *("id2label", "idx_to_class", "label2id", "class_to_idx", "class_indices"),
)
_MISSING_INDEX = "-1"
_REMEDY = f"store the names as labels, or name {CLASS_LIST_NAME!r} in `excluded_columns`"


@dataclass(frozen=True)
class ClassList:
    """The name of each index, which is spelled as by `format_label`.

    Attributes:
        origin: The array or metadata key that holds the list.
        is_indexed: The labels are known to be indices. Otherwise they may be the names themselves.
    """

    name_by_index: Mapping[str, str]
    origin: str
    is_indexed: bool = False

    @classmethod
    def from_names(cls, names: Any, origin: str, *, is_indexed: bool = False) -> Self:
        """Convert a sequence of names, or a mapping between names and indices in either way."""
        if isinstance(names, str | bytes) or not isinstance(names, Iterable):
            raise _build_error(f"{origin!r} is not a list of class names")
        names = names.ravel() if isinstance(names, np.ndarray) else names
        pairs = list(names.items() if isinstance(names, Mapping) else enumerate(names))
        is_inverse = origin.endswith(("2id", "_idx", "_indices")) and isinstance(names, Mapping)
        if is_inverse or not all(_is_integer(index) for index, _ in pairs):
            pairs = [(index, name) for name, index in pairs]
        name_by_index = {
            format_label(index): name.decode(errors="replace")
            if isinstance(name, bytes)
            else str(name)
            for index, name in pairs
        }
        return cls(name_by_index, origin, is_indexed)

    @property
    def is_ambiguous(self) -> bool:
        """Whether a label could be an index and also the name of another class."""
        return not self.is_indexed and any(
            _is_integer(name) and format_label(name) != index
            for index, name in self.name_by_index.items()
        )

    def resolve_ambiguity(self, labels: Iterable[object]) -> Self:
        """Decide from all `labels` of the table whether they are indices or names."""
        keys = set(map(normalize_label, labels))
        is_indexed = not keys <= set(map(normalize_label, self.name_by_index.values()))
        if not is_indexed and keys <= self.name_by_index.keys():
            raise _build_error(f"the labels could be values of {self.origin!r} or indices into it")
        return replace(self, is_indexed=is_indexed)

    def decode_indices(self, values: NDArray[Any], role: str, first_row_index: int) -> NDArray[Any]:
        """Return the name of each of `values`, or None for the index -1."""
        name_by_key: dict[str, str | None] = {_MISSING_INDEX: None, **self.name_by_index}
        if not self.is_indexed:
            name_by_key |= {normalize_label(name): name for name in self.name_by_index.values()}
        distinct_values, inverse = np.unique(values, return_inverse=True)
        names = []
        for value in distinct_values:
            if (key := normalize_label(value)) not in name_by_key and _is_integer(key):
                row_number = first_row_index + int(np.argmax(values == value)) + 1
                raise _build_error(
                    f"the {role} of data row {row_number} is no index into the "
                    f"{len(self.name_by_index)} names of {self.origin!r}"
                )
            names.append(name_by_key[key] if _is_integer(key) else str(value))
        return np.array(names, dtype=object)[inverse]


def find_class_list(entries: Mapping[str, Any]) -> ClassList | None:
    """Return the class list among `entries`, whose values may be JSON text."""
    class_lists = [
        ClassList.from_names(_parse_json(entries[key]), key)
        for key in CLASS_LIST_KEYS
        if key in entries
    ]
    for other in class_lists[1:]:
        if other.name_by_index != class_lists[0].name_by_index:
            raise _build_error(
                f"{class_lists[0].origin!r} and {other.origin!r} name the labels differently"
            )
    return class_lists[0] if class_lists else None


def find_column_class_list(metadata: Mapping[str, Any], column_name: str) -> ClassList | None:
    """Return the names that Hugging Face `datasets` or Spark ML recorded for one column."""
    with suppress(KeyError, TypeError):
        names = _parse_json(metadata["huggingface"])["info"]["features"][column_name]["names"]
        return ClassList.from_names(names, "huggingface", is_indexed=True)
    with suppress(KeyError, TypeError):
        fields = _parse_json(metadata["org.apache.spark.sql.parquet.row.metadata"])["fields"]
        attributes = {field["name"]: field for field in fields}[column_name]["metadata"]["ml_attr"]
        return ClassList.from_names(attributes["vals"], "ml_attr", is_indexed=True)
    return None


def _parse_json(value: Any) -> Any:
    with suppress(TypeError, ValueError, RecursionError):
        return json.loads(value)
    return value


def _is_integer(value: object) -> bool:
    return format_label(value).removeprefix("-").isdecimal()


def _build_error(cause: str) -> LatticeError:
    return LatticeError(ErrorCode.INVALID_FILE, f"{cause}: {_REMEDY}")
