"""The wire form of the predictions of a buyer's own model. See docs/reference/tasks.md."""

import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.columns import is_label_name, list_feature_indices, normalize_name
from lattice_exchange.datasets.feature_order import find_column_names
from lattice_exchange.datasets.labels import encode_labels, normalize_label
from lattice_exchange.datasets.score_files import NamedColumns, read_score_file
from lattice_exchange.datasets.score_labels import ScoreLabels, normalize_labels
from lattice_exchange.datasets.score_names import may_name_other_label
from lattice_exchange.datasets.score_order import (
    ValidationIdReader,
    list_index_columns,
    require_validation_order,
)
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.api_quotes import CurrentScores, TaskRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors
from lattice_exchange.protocol.specs import RANKING_METRICS

# The mean rounding error of a row's sum, if the probabilities have two decimal places.
_SUM_TOLERANCE = 0.02
# Random scores are this far below an AUROC of 0.5 in about 2% of draws.
_MAX_INVERSION_DEVIATIONS = 2
# Of 1 minus a sum of probabilities: with two decimal places, and in float32.
_MAX_ROUNDING_ERROR, _MAX_FLOAT_ERROR = 0.05, 1e-6
_PREDICTION_PATTERN = re.compile("pred|class|label|output|categor", re.IGNORECASE)


class CurrentScoreEncoder:
    """Matches predictions to the labels and the validation rows of one task.

    Args:
        class_lists: Those of the tables "train" and "validation", if they have one.
        encoding: That of a CSV file which is not Unicode.
    """

    def __init__(
        self,
        request: TaskRequest,
        class_names: Sequence[str],
        *,
        has_text_labels: bool,
        class_lists: Mapping[str, ClassList] | None = None,
        encoding: str | None = None,
    ) -> None:
        self._encoding = encoding
        self._metric, self._positive_label = request.metric, request.positive_label
        self._row_count = len(request.validation.labels)
        self._labels = ScoreLabels(
            request, class_names, class_lists or {}, has_text_labels=has_text_labels
        )

    def encode_scores(
        self, source: Any, read_ids: ValidationIdReader | None = None
    ) -> CurrentScores:
        """Encode an array, a series, a data frame, a mapping from labels to columns, or a file."""
        with prefix_errors("current_scores"):
            if isinstance(source, str | os.PathLike):
                path = Path(source).expanduser()
                source = read_score_file(
                    path, self._row_count, self._labels.is_label, self._encoding
                )
                if isinstance(source, list):
                    return self._encode_columns(source, read_ids, may_be_default=True)
            if read_ids is not None:
                require_validation_order(list_index_columns(source), read_ids)
            if (names := find_column_names(source)) is not None or isinstance(source, Mapping):
                # Only pandas has `items`, and only its column names can be other than text.
                has_items = hasattr(source, "items")
                items = source.items() if has_items else ((x, source[x]) for x in names or ())
                columns = [(str(x), self._convert_array(y, 1)) for x, y in items]
                return self._encode_columns(columns, read_ids, may_be_default=names is not None)
            values = self._convert_array(source, 2)
            if values.size == self._row_count:
                name = "" if (name := getattr(source, "name", None)) is None else str(name)
                return self._encode_vector(values.ravel(), name, may_be_default=True)
            return self._encode_matrix(self._labels.resolve_positions(values.shape[1]), values)

    def encode_model_output(
        self, classes: Any, predictions: Any, scores: Any, *, has_margins: bool
    ) -> CurrentScores:
        """Encode what an estimator with the `classes_` `classes` returns for the validation rows.

        Args:
            scores: A column for each class, or None if the metric needs none.
            has_margins: Each column scores its class against the rest, on a scale of its own.
        """
        with prefix_errors("current_scores"):
            keys = self._labels.resolve_labels(classes, is_complete=True)
            key_by_class = dict(zip(map(normalize_label, classes), keys, strict=True))
            predicted = normalize_labels(self._convert_array(predictions, 2).ravel())
            predicted = [key_by_class.get(key, key) for key in predicted]
            if scores is None:
                return self._encode_predictions(predicted)
            values = self._convert_array(scores, 2)
            if has_margins:
                encoded = self._encode_logits(keys, _convert_scores(values), has_margins=True)
            else:
                encoded = self._encode_matrix(keys, values, is_complete=True)
            labels = [
                x if x in encoded.labels else self._labels.groups.get(x, x) for x in predicted
            ]
            indices = encode_labels(np.array(labels), encoded.labels)
            return replace(encoded, predictions=indices.tolist())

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

    def _encode_columns(
        self, columns: NamedColumns, read_ids: ValidationIdReader | None, *, may_be_default: bool
    ) -> CurrentScores:
        """Ignore indices, identifiers and the true labels. Any other column must name a label."""
        is_label = self._labels.is_label
        indices = list_feature_indices([name for name, _ in columns], {}, ColumnNames())
        id_columns = [x for i, x in enumerate(columns) if not (i in indices or is_label(x[0]))]
        if read_ids is not None:
            require_validation_order(id_columns, read_ids)
        columns = [x for index, x in enumerate(columns) if index in indices or is_label(x[0])]
        label_columns = {
            name: values
            for name, values in columns
            if is_label_name(name, ColumnNames()) and not is_label(name)
        }
        if len(label_columns) < len(columns):
            columns = [x for x in columns if x[0] not in label_columns]
            for name, values in label_columns.items():
                self._require_validation_labels(name, values)
        elif len(columns) == 1:
            self._require_no_true_labels(*columns[0], id_columns)
        names = [name for name, _ in columns]
        if len(columns) == 1:
            return self._encode_vector(columns[0][1], names[0], may_be_default=may_be_default)
        if (unknown := [name for name in names if not is_label(name)]) or not names:
            raise _build_error(
                "expected one column of predictions, or columns named by the labels "
                f"{self._labels.names}, got the columns {unknown[:10]}"
            )
        labels = self._labels.resolve_labels(names, is_complete=True, may_be_default=may_be_default)
        values = np.stack([_convert_numbers(x) for _, x in columns], axis=1)
        return self._encode_matrix(labels, values)

    def _require_no_true_labels(
        self, column_name: str, values: NDArray[Any], id_columns: NamedColumns
    ) -> None:
        """Refuse a lone column with a name such as "label", if it may not have predictions."""

        def has_labels(cells: NDArray[Any]) -> bool:
            return all(map(self._labels.is_label, set(normalize_labels(cells))))

        is_perfect = has_labels(values) and self._labels.find_mismatched_row(values) is None
        # Beside the exact validation labels, either a name or the values show other predictions.
        combine = any if is_perfect else all
        if any(combine((_PREDICTION_PATTERN.search(x), has_labels(y))) for x, y in id_columns):
            raise _build_error(
                f"the column {column_name!r} may have the true labels, and the columns "
                f"{[name for name, _ in id_columns][:10]} count as identifiers: name the column of "
                "predictions 'prediction'"
            )

    def _require_validation_labels(self, column_name: str, values: NDArray[Any]) -> None:
        """Refuse other labels: they are predictions, or the rows are reordered."""
        if (index := self._labels.find_mismatched_row(values)) is not None:
            raise _build_error(
                f"the column {column_name!r} differs from the validation labels in data row "
                f"{index + 1}: order the rows as in the validation set, or remove that column"
            )

    def _encode_vector(
        self, values: NDArray[Any], column_name: str, *, may_be_default: bool
    ) -> CurrentScores:
        """Encode predicted labels, or the scores of one of two labels."""
        labels, keys = self._labels, normalize_labels(values)
        distinct_keys = sorted(set(keys))
        has_labels = all(map(labels.is_label, distinct_keys))
        # A decision tree's probabilities are 0 and 1, which may also be labels or indices.
        is_indicator = set(distinct_keys) <= {"0", "1"}
        is_named = column_name != "0" and labels.is_label(column_name)
        is_named_false = normalize_label(column_name) == "false"
        if is_named_false and not is_named:  # A model of boolean targets names its negatives so.
            raise _build_error(
                f"the column {column_name!r} is named by none of the labels {labels.names}: name "
                "the column by its label, as in {label: scores}"
            )
        if is_named_false and {*keys} <= {"false", "true"}:
            raise _build_error(
                f"the booleans of the column {column_name!r} may have predictions, or mark the "
                "rows of that label: pass predictions without a name, or scores as numbers"
            )
        is_ranked = self._metric in RANKING_METRICS
        if len(labels.names) == 2 and (
            not has_labels
            or (is_named and all(x.removeprefix("-").isdecimal() for x in distinct_keys))
            or (is_indicator and is_ranked and not {"0", "1"} & labels.names_by_key.keys())
        ):
            key = self._find_scored_label(column_name, is_indicator, may_be_default)
            scores = _convert_numbers(values)
            encoded = self._encode_binary_scores(scores, key)
            if column_name and not labels.is_label(column_name):
                self._require_plausible_ranking(column_name, scores, key)
            return encoded
        if is_ranked:
            raise _build_error(
                f"metric={self._metric!r} needs a probability or a logit for each label, "
                "got one column of predictions"
            )
        resolved = dict(zip(distinct_keys, labels.resolve_labels(distinct_keys), strict=True))
        if is_indicator and has_labels:
            self._require_predicted_labels(column_name, resolved)
        return self._encode_predictions([resolved[key] for key in keys])

    def _require_predicted_labels(self, column_name: str, resolved: Mapping[str, str]) -> None:
        """Refuse a column of 0 and 1 that may indicate one label, or a group of other classes."""
        labels = self._labels
        is_partial = len(labels.train_keys) > 2 == len(labels.names) and not all(
            labels.groups.get(key) == key for key in resolved.values()
        )
        if is_partial or self._find_named_keys(column_name) - {"0", "1"}:
            raise _build_error(
                "a column of 0 and 1 may have predicted classes, or the probabilities of one of "
                f"{labels.names}: name the column by its label, or pass the labels' names"
            )

    def _find_named_keys(self, column_name: str) -> set[str]:
        """Return the labels that are part of `column_name`, as in "p_benign"."""
        name = f"_{normalize_name(column_name)}_"
        return {x for x in self._labels.names_by_key if f"_{normalize_name(x)}_" in name}

    def _find_scored_label(self, column_name: str, is_indicator: bool, may_be_default: bool) -> str:
        """Return which of two labels the only column of scores belongs to."""
        labels, key = self._labels, ""
        keys = list(map(normalize_label, labels.names))
        if normalize_label(column_name) == "0" and (labels.keys_by_index or "0" in keys):
            raise _build_error(
                "the column name '0' may be a label or a default name: pass a column for each label"
            )
        if labels.is_label(column_name):
            (key,) = labels.resolve_labels([column_name], may_be_default=may_be_default)
        else:
            if self._positive_label is not None:
                key = normalize_label(self._positive_label)
            elif sorted(keys) in (["0", "1"], ["-1", "1"], ["false", "true"]):
                key = max(keys)
            # The label 1 may be an index, and a name such as "p_benign" contradicts the default.
            other_keys = self._find_named_keys(column_name)
            second_keys = []
            if len(labels.keys_by_index) == 2:
                second_keys.append(labels.groups.get(labels.keys_by_index.get("1", key), key))
            if is_indicator or self._positive_label is None:
                other_keys.update(second_keys)
            sorted_keys = labels.sort_labels(labels.names)
            is_default_name = may_be_default and column_name == "0"
            if other_keys - {key} or (
                not is_default_name
                and may_name_other_label(column_name, key, sorted_keys, second_keys)
            ):
                key = ""
        if key not in keys:  # A class is only part of its group.
            raise _build_error(
                f"one column of scores may belong to either of {labels.names}: name the "
                "column by its label, as in {label: scores}"
            )
        return key

    def _require_plausible_ranking(self, column_name: str, scores: NDArray[Any], key: str) -> None:
        """Refuse `scores` that are clearly lower for the validation rows of the label `key`.

        No list of words covers each name of the other label, such as "healthy" for "benign".
        """
        labels = self._labels
        is_positive = np.array([labels.groups.get(x) == key for x in labels.validation_keys])
        _, inverse, counts = np.unique(scores, return_inverse=True, return_counts=True)
        ranks = (counts.cumsum() - counts / 2 - len(scores) / 2)[inverse]
        # Mann-Whitney's statistic, with its variance under a random order of the rows.
        variance = is_positive.sum() * (~is_positive).sum() * ranks.var() / max(len(scores) - 1, 1)
        if ranks[is_positive].sum() < -_MAX_INVERSION_DEVIATIONS * np.sqrt(variance):
            raise _build_error(
                f"the column {column_name!r} is lower for the validation rows of "
                f"{labels.names_by_key[key]!r}, so it may belong to either of {labels.names}: "
                "name the column by its label, as in {label: scores}"
            )

    def _encode_binary_scores(self, scores: NDArray[Any], key: str) -> CurrentScores:
        scores = _clip_rounding_errors(scores)
        if scores.min() < 0 and np.log(0.5) < scores.max() <= 0:
            raise _build_error(
                "one column without a positive value may have logits or log probabilities, which "
                "predict different labels: pass probabilities"
            )
        if scores.min() >= 0 and scores.max() > 1:
            raise _build_error("expected probabilities or logits: divide percentages by 100")
        (other_key,) = set(map(normalize_label, self._labels.names)) - {key}
        others = 1 - scores if scores.min() >= 0 else np.zeros_like(scores)
        return self._encode_matrix([other_key, key], np.stack([others, scores], axis=1))

    def _encode_predictions(self, keys: Sequence[str]) -> CurrentScores:
        names = list(self._labels.names_by_key.values())
        return CurrentScores(names, predictions=encode_labels(np.array(keys), names).tolist())

    def _encode_matrix(
        self, keys: Sequence[str], values: NDArray[Any], *, is_complete: bool = False
    ) -> CurrentScores:
        """Encode probabilities, or logits if any of `values` is negative."""
        numbers, groups = _convert_scores(values), self._labels.groups
        numbers = _clip_rounding_errors(numbers)
        has_logits = numbers.min() < 0
        missing_keys = sorted(
            key
            for key in set(self._labels.validation_keys) & groups.keys()
            if key not in keys
            and groups[key] not in keys
            and not (key == groups[key] and key in map(groups.get, keys))
        )
        if missing_keys and not is_complete:
            # Only the probabilities of a model that lacks those labels still have a sum of 1.
            errors = numbers.sum(axis=1) / (100 if numbers.max() > 1 else 1) - 1
            has_one_label = len(set(map(groups.get, keys))) == 1
            if has_one_label or not (has_logits or np.abs(errors).mean() <= _SUM_TOLERANCE):
                raise _build_error(
                    f"found no column for the validation labels {missing_keys[:10]}: add them, "
                    "with zeros if the model never predicts them"
                )
        if has_logits:
            return self._encode_logits(keys, numbers, has_margins=False)
        probabilities = numbers / max(numbers.max(), 1)
        return CurrentScores(list(keys), probabilities.astype("<f8").tobytes())

    def _encode_logits(
        self, keys: Sequence[str], logits: NDArray[np.float64], *, has_margins: bool
    ) -> CurrentScores:
        """Encode the ranks of each task label's log odds. Large ones have equal probabilities."""
        groups = np.array([self._labels.groups.get(key, key) for key in keys])
        names = list(dict.fromkeys(groups.tolist()))
        for name in set(keys) & set(names) - self._labels.class_keys:
            if np.count_nonzero(groups == name) > 1 and name not in self._labels.train_keys:
                raise _build_error(f"pass the logits of {name!r} or of its classes, not both")
        merged = np.stack([np.logaddexp.reduce(logits[:, groups == x], axis=1) for x in names])
        predictions = merged.argmax(axis=0).tolist()
        if not (has_margins and len(names) == len(keys)):
            padded = np.pad(merged, [(1, 1), (0, 0)], constant_values=-np.inf)
            before = np.logaddexp.accumulate(padded)[:-2]
            after = np.logaddexp.accumulate(padded[::-1])[::-1][2:]
            merged = merged - np.logaddexp(before, after)
        ranks = np.stack([np.unique(row, return_inverse=True)[1] + 1 for row in merged], axis=1)
        return CurrentScores(names, (ranks / len(ranks)).astype("<f8").tobytes(), predictions)


def _clip_rounding_errors(scores: NDArray[np.float64]) -> NDArray[np.float64]:
    """Keep probabilities that a subtraction has made slightly negative from counting as logits."""
    lowest, highest = scores.min(), scores.max()
    if not (-min(_MAX_ROUNDING_ERROR, highest / 10) <= lowest < 0 and highest <= 1 - lowest):
        return scores
    if lowest < -_MAX_FLOAT_ERROR:
        raise _build_error(
            "the scores lie between 0 and 1 except for slightly negative ones, so they may be "
            "rounded probabilities or logits: pass probabilities, clipped at 0"
        )
    return scores.clip(0, 1)


def _convert_scores(values: NDArray[Any]) -> NDArray[np.float64]:
    numbers = _convert_numbers(values)
    # The logit of the probability 0 is negative infinity.
    if not (is_finite := np.isfinite(numbers.max(axis=1))).all():
        raise LatticeError(
            ErrorCode.NON_FINITE_VALUE, f"data row {np.argmin(is_finite) + 1} is NaN or infinite"
        )
    return numbers


def _convert_numbers(values: NDArray[Any]) -> NDArray[np.float64]:
    if values.dtype.kind in "UT":
        values = np.strings.replace(values, ",", ".")  # A decimal comma.
    try:
        return values.astype(np.float64)
    except (TypeError, ValueError):
        raise _build_error("a value is empty, or is neither a number nor a label") from None


def _build_error(message: str) -> LatticeError:
    return LatticeError(ErrorCode.INVALID_REQUEST, message)
