"""The wire form of the predictions of a buyer's own model. See docs/reference/tasks.md."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lattice_exchange.datasets.columns import is_label_name, list_feature_indices, normalize_name
from lattice_exchange.datasets.feature_order import find_column_names
from lattice_exchange.datasets.label_groups import resolve_label_groups
from lattice_exchange.datasets.labels import encode_labels, infer_class_names, normalize_label
from lattice_exchange.datasets.score_files import NamedColumns, read_score_file
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.api_quotes import CurrentScores, TaskRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors
from lattice_exchange.protocol.specs import RANKING_METRICS

# The float64 probabilities of larger log odds are so close to 1 that distinct rows would tie.
_MAX_LOG_ODDS = 15.0


class CurrentScoreEncoder:
    """Matches predictions to the labels and the validation rows of one task."""

    def __init__(
        self, request: TaskRequest, class_names: Sequence[str], *, has_text_labels: bool
    ) -> None:
        self._metric, self._positive_label = request.metric, request.positive_label
        self._train_labels, self._has_text_labels = (
            sorted(set(request.train.labels)),
            has_text_labels,
        )
        self._validation_labels, self._label_groups = (
            request.validation.labels,
            request.label_groups,
        )
        self._row_count = len(request.validation.labels)
        self._class_names = list(class_names)
        self._label_names = sorted(request.label_groups or ()) or self._class_names
        self._names_by_key = {normalize_label(x): x for x in (*self._label_names, *class_names)}

    def encode_scores(self, source: Any) -> CurrentScores:
        """Encode an array, a data frame, a mapping from labels to columns, or a file."""
        with prefix_errors("current_scores"):
            if isinstance(source, str | os.PathLike):
                source = read_score_file(Path(source).expanduser(), self._row_count)
                if isinstance(source, list):
                    return self._encode_columns(source)
            if (names := find_column_names(source)) is not None or isinstance(source, Mapping):
                # Only pandas has `items`, and only its column names can be other than text.
                has_items = hasattr(source, "items")
                items = source.items() if has_items else ((x, source[x]) for x in names or ())
                return self._encode_columns([(str(x), self._convert_array(y, 1)) for x, y in items])
            values = self._convert_array(source, 2)
            if values.size == self._row_count:
                return self._encode_vector(values.ravel())
            return _encode_matrix(self._find_column_labels(values.shape[1]), values)

    def add_predictions(self, scores: CurrentScores, labels: Any) -> CurrentScores:
        """Return `scores` with the predicted `labels`, each of which must be one of its labels."""
        text = self._convert_array(labels, 2).ravel().astype(np.dtypes.StringDType())
        return replace(scores, predictions=encode_labels(text, scores.labels).tolist())

    def _convert_array(self, source: Any, max_dimension_count: int) -> NDArray[Any]:
        if isinstance(source, np.ma.MaskedArray) and np.ma.getmaskarray(source).any():
            raise _build_error("expected a prediction for each validation row, got masked entries")
        try:
            values = np.asarray(source)
        except (TypeError, ValueError, RuntimeError) as error:
            raise _build_error(f"cannot convert a {type(source).__name__} to an array") from error
        if values.shape[:1] != (self._row_count,) or values.ndim > max_dimension_count:
            raise _build_error(
                f"expected one prediction for each of the {self._row_count} validation rows, "
                f"got shape {values.shape}"
            )
        if values.dtype.kind not in "biufOSUT":
            raise _build_error(f"expected numbers or labels, got dtype {values.dtype.str}")
        return values

    def _encode_columns(self, columns: NamedColumns) -> CurrentScores:
        """Ignore indices, identifiers and the true labels. Any other column must name a label."""
        indices = list_feature_indices([name for name, _ in columns], {}, ColumnNames())
        columns = [x for index, x in enumerate(columns) if index in indices or self._is_label(x[0])]
        label_columns = {
            name: values
            for name, values in columns
            if is_label_name(name, ColumnNames()) and not self._is_label(name)
        }
        if len(label_columns) < len(columns):
            columns = [x for x in columns if x[0] not in label_columns]
            for name, values in label_columns.items():
                self._require_validation_labels(name, values)
        names = [name for name, _ in columns]
        if len(columns) == 1:
            return self._encode_vector(columns[0][1], names[0])
        if (unknown := [name for name in names if not self._is_label(name)]) or not names:
            raise _build_error(
                "expected one column of predictions, or columns named by the labels "
                f"{self._label_names}, got the columns {unknown[:10]}"
            )
        return _encode_matrix(names, np.stack([_convert_numbers(x) for _, x in columns], axis=1))

    def _require_validation_labels(self, column_name: str, values: NDArray[Any]) -> None:
        """Refuse other labels: they are predictions, or the rows are reordered."""
        groups = self._map_labels_to_groups()
        for index, labels in enumerate(zip(values, self._validation_labels, strict=True)):
            actual, expected = (groups.get(normalize_label(label)) for label in labels)
            if actual and expected and actual != expected:
                raise _build_error(
                    f"the column {column_name!r} differs from the validation labels in data row "
                    f"{index + 1}: order the rows as in the validation set, or remove that column"
                )

    def _map_labels_to_groups(self) -> dict[str, str]:
        """Return the normalized task label of each normalized class and group name."""
        groups = {key: key for key in self._names_by_key}
        if self._label_groups:
            for name, members in resolve_label_groups(
                self._label_groups, self._class_names
            ).items():
                groups |= dict.fromkeys(map(normalize_label, members), normalize_label(name))
        return groups

    def _encode_vector(self, values: NDArray[Any], column_name: str = "") -> CurrentScores:
        """Encode predicted labels, or the scores of one of two labels."""
        text = values.astype(np.dtypes.StringDType())
        # A decision tree's probabilities are 0 and 1, which may also be the labels.
        is_named = column_name != "0" and self._is_label(column_name)
        has_scores = values.dtype.kind == "f" and is_named
        has_scores = has_scores or not all(map(self._is_label, np.unique(text)))
        if len(self._label_names) == 2 and has_scores:
            return self._encode_binary_scores(_convert_numbers(values), column_name)
        if self._metric in RANKING_METRICS:
            raise _build_error(
                f"metric={self._metric!r} needs a probability or a logit for each label, "
                "got one column of predictions"
            )
        return self.add_predictions(CurrentScores(list(self._names_by_key.values())), text)

    def _encode_binary_scores(self, scores: NDArray[Any], column_name: str) -> CurrentScores:
        keys = list(map(normalize_label, self._label_names))
        if (key := normalize_label(column_name)) == "0" and key in keys:
            raise _build_error(
                "the column name '0' may be a label or a default name: pass a column for each label"
            )
        if key not in keys and self._positive_label is not None:
            key = normalize_label(self._positive_label)
        elif key not in keys and sorted(keys) in (["0", "1"], ["-1", "1"], ["false", "true"]):
            key = max(keys)
        # A name such as "p_benign" contradicts the default, and a class is only part of its group.
        name = f"_{normalize_name(column_name)}_"
        named_keys = {x for x in self._names_by_key if f"_{normalize_name(x)}_" in name}
        if key not in keys or (key != normalize_label(column_name) and named_keys - {key}):
            raise _build_error(
                f"one column of scores may belong to either of {self._label_names}: name the "
                "column by its label, as in {label: scores}"
            )
        if scores.min() >= 0 and scores.max() > 1:
            raise _build_error("expected probabilities or logits: divide percentages by 100")
        others = 1 - scores if scores.min() >= 0 else np.zeros_like(scores)
        return _encode_matrix([keys[1 - keys.index(key)], key], np.stack([others, scores], axis=1))

    def _find_column_labels(self, column_count: int) -> list[str]:
        """Return the labels of unnamed columns, if the schema and scikit-learn order them alike."""
        for names in (self._label_names, self._class_names, self._train_labels):
            if len(keys := set(map(normalize_label, names))) != column_count:
                continue
            order = [key for key in self._names_by_key if key in keys]
            spellings = {normalize_label(x): x for x in (*names, *self._train_labels)}
            spelled = np.array([spellings[key] for key in keys])
            is_numeric = not self._has_text_labels and all(map(str.isdecimal, keys))
            sorted_names = infer_class_names(spelled) if is_numeric else np.sort(spelled)
            if order == list(map(normalize_label, sorted_names)):
                return order
        raise _build_error(
            f"cannot tell which of the labels {self._label_names} each of the {column_count} "
            "columns has: name the columns, as in dict(zip(model.classes_, scores.T))"
        )

    def _is_label(self, name: object) -> bool:
        return normalize_label(name) in self._names_by_key


def _encode_matrix(labels: Sequence[str], values: NDArray[Any]) -> CurrentScores:
    """Encode probabilities, or logits if any of `values` is negative."""
    numbers = _convert_numbers(values)
    # The logit of the probability 0 is negative infinity.
    if not (is_finite := np.isfinite(numbers.max(axis=1))).all():
        raise LatticeError(
            ErrorCode.NON_FINITE_VALUE, f"data row {np.argmin(is_finite) + 1} is NaN or infinite"
        )
    if numbers.min() < 0:
        numbers -= numbers.max(axis=1, keepdims=True)
        if len(labels) == 2:  # A common factor changes neither a rank nor a prediction.
            numbers /= max(-numbers[np.isfinite(numbers)].min() / _MAX_LOG_ODDS, 1)
        numbers = np.exp(numbers)
        numbers /= numbers.sum(axis=1, keepdims=True)
    return CurrentScores(list(labels), (numbers / max(numbers.max(), 1)).astype("<f8").tobytes())


def _convert_numbers(values: NDArray[Any]) -> NDArray[np.float64]:
    if values.dtype.kind in "UT":
        values = np.strings.replace(values, ",", ".")  # A decimal comma.
    try:
        return values.astype(np.float64)
    except (TypeError, ValueError):
        raise _build_error("a value is empty, or is neither a number nor a label") from None


def _build_error(message: str) -> LatticeError:
    return LatticeError(ErrorCode.INVALID_REQUEST, message)
