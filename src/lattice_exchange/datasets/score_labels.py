"""Decides which class each of a buyer's predictions or score columns stands for.

Each function lists the readings that the stated facts allow. They must agree, or it refuses.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.label_groups import OTHER_CLASSES, resolve_label_groups
from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class ScoreLabels:
    """The labels of one task. A key is a label after `normalize_label`.

    Attributes:
        names: What the task's model predicts: its groups, or else the schema's classes.
        names_by_key: Every group and class.
        groups: For the key of each group and class, the key of its member of `names`.
        class_keys: The schema's classes.
        train_keys: The training rows' labels, as scikit-learn sorts them.
        validation_keys: The label of each validation row.
        keys_by_index: The class list of the training rows, or else of the validation rows.
    """

    def __init__(
        self,
        request: TaskRequest,
        class_names: Sequence[str],
        class_lists: Mapping[str, ClassList],
        *,
        has_text_labels: bool,
    ) -> None:
        self._class_names, self._has_text_labels = list(class_names), has_text_labels
        self._train_labels = sorted(set(request.train.labels))
        self.names = sorted(request.label_groups or ()) or self._class_names
        self.names_by_key = {normalize_label(x): x for x in (*self.names, *class_names)}
        self.groups = {key: key for key in self.names_by_key}
        if request.label_groups:
            for name, members in resolve_label_groups(request.label_groups, class_names).items():
                self.groups |= dict.fromkeys(map(normalize_label, members), normalize_label(name))
        self.class_keys = set(map(normalize_label, class_names))
        self._group_keys = set(map(normalize_label, request.label_groups or ()))
        self.train_keys = self.sort_labels(self._train_labels)
        self.validation_keys = normalize_labels(np.array(request.validation.labels, str))
        self._index_maps = [
            {i: normalize_label(x) for i, x in class_list.name_by_index.items() if i.isdecimal()}
            for class_list in map(class_lists.get, ("train", "validation"))
            if class_list is not None
        ]
        self.keys_by_index = next(iter(self._index_maps), {})
        self._group_orders = self._list_group_orders(request)

    def is_label(self, name: object) -> bool:
        """Return whether `name` is a class, a group or an index into the class list."""
        key = normalize_label(name)
        return key in self.names_by_key or key in self.keys_by_index

    def resolve_labels(
        self, names: Iterable[object], *, is_complete: bool = False, may_be_default: bool = False
    ) -> list[str]:
        """Return the key of the class or group that each of the distinct `names` stands for.

        Args:
            is_complete: `names` are all the labels that the model knows.
            may_be_default: `names` may be the positions by which a data frame names its columns.
        """
        keys = list(map(normalize_label, names))
        readings = [keys]
        if set(keys) <= self.keys_by_index.keys():
            readings = [[self.keys_by_index[key] for key in keys]]
            if set(keys) <= {*self.keys_by_index.values(), *self._group_keys}:
                readings.append(keys)
            if is_complete:
                readings = list(filter(self._covers_train_labels, readings)) or readings
        elif set(keys) <= self.names_by_key.keys():
            # A label encoder, too, numbers only the classes that it has seen.
            has_unseen_class = not set(keys) <= {*self.train_keys, *self._group_keys}
            keys_by_position = {str(i): key for i, key in enumerate(self.train_keys)}
            may_be_positions = has_unseen_class or (
                may_be_default and (is_complete or len(keys_by_position) == 2)
            )
            is_numbered = not is_complete or keys == [*keys_by_position]
            if may_be_positions and is_numbered and set(keys) <= keys_by_position.keys():
                readings.append([keys_by_position[key] for key in keys])
        if may_be_default and self.keys_by_index and keys == list(map(str, range(len(keys)))):
            orders = self._list_train_keys_by_index(), self.train_keys
            readings += [order for order in orders if len(order) == len(keys)]
        # One column of 0 and 1 may also have probabilities, so its caller judges it.
        is_indicator = not is_complete and set(keys) == {"0", "1"}
        names_groups = set(keys) <= self._group_keys
        if not (is_indicator or names_groups or self._covers_train_labels(readings[0])):
            readings += self._list_numbered_group_readings(keys)
        return self._select_reading(
            readings,
            f"the numbers {keys[:10]} may be labels, or indices into the label groups or the "
            "classes of the training rows: pass a mapping with a column for each of the task's "
            "labels, and store the rows' labels as names",
        )

    def resolve_positions(self, column_count: int) -> list[str]:
        """Return the key of each of `column_count` unnamed columns."""
        train_groups = {self.groups.get(key) for key in self.train_keys}
        seen_names = [x for x in self.names if normalize_label(x) in train_groups]
        readings = [self._list_train_keys_by_index()] if self.keys_by_index else []
        readings.append([self.keys_by_index[x] for x in sorted(self.keys_by_index, key=int)])
        readings += self._group_orders
        for names in (self.names, self._class_names, self._train_labels, seen_names):
            keys = self.sort_labels(names)
            readings += [keys, [key for key in self.names_by_key if key in keys]]
        return self._select_reading(
            [keys for keys in readings if keys and len(keys) == column_count],
            f"cannot tell which of the labels {self.names} each of the {column_count} columns "
            "has: name the columns, as in dict(zip(model.classes_, scores.T))",
        )

    def find_mismatched_row(self, values: NDArray[Any]) -> int | None:
        """Return the index of a row that shows that `values` are not the validation labels."""
        keys = normalize_labels(values)
        expected = [self.groups.get(key) for key in self.validation_keys]
        readings = [
            [self.groups.get(index_map[key]) for key in keys]
            for index_map in self._index_maps
            if set(keys) <= index_map.keys()
        ]
        if any(literal := [self.groups.get(key) for key in keys]):
            readings.append(literal)
        if not readings:  # Another coding is finer or coarser than the task's labels.
            if len(set(zip(keys, expected, strict=True))) == len(set(expected)):
                return None
            group_by_key = dict(zip(keys, expected, strict=True))
            readings = [[group_by_key[key] for key in keys]]
        mismatches = [
            next((i for i, x in enumerate(groups) if x and expected[i] not in (x, None)), None)
            for groups in readings
        ]
        return None if None in mismatches else mismatches[0]

    def _select_reading(self, readings: Sequence[list[str]], message: str) -> list[str]:
        if len({tuple(self.groups.get(key, key) for key in keys) for keys in readings}) != 1:
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        return readings[0]

    def _list_group_orders(self, request: TaskRequest) -> list[list[str]]:
        """Return the groups sorted by name, and as the values of a binary target if it is known."""
        if not request.label_groups:
            return []
        keys = self.sort_labels(self.names)
        # The training rows themselves, or numeric names, state the targets of the buyer's model.
        if len(keys) > 2 or set(self.train_keys) <= set(keys) or all(map(str.isdecimal, keys)):
            return [keys]
        if request.positive_label is not None:
            return [keys, sorted(keys, key=normalize_label(request.positive_label).__eq__)]
        rest = {normalize_label(x) for x, y in request.label_groups.items() if OTHER_CLASSES in y}
        return [keys, sorted(keys, key=lambda key: key not in rest)]

    def _list_numbered_group_readings(self, keys: Sequence[str]) -> list[list[str]]:
        """Return the groups that `keys` stand for, if a model's targets number them from 0 or 1."""
        return [
            [order[int(key) - start] for key in keys]
            for order in self._group_orders
            for start in (0, 1)
            if set(keys) == set(map(str, range(start, start + len(order))))
        ]

    def _covers_train_labels(self, keys: Sequence[str]) -> bool:
        return all(key in keys or self.groups.get(key) in keys for key in self.train_keys)

    def _list_train_keys_by_index(self) -> list[str]:
        keys = (self.keys_by_index[index] for index in sorted(self.keys_by_index, key=int))
        return [key for key in keys if key in self.train_keys]

    def sort_labels(self, names: Sequence[object]) -> list[str]:
        """Return the keys of `names` in the order of a scikit-learn model of the training rows."""
        spellings = {normalize_label(x): str(x) for x in (*names, *self._train_labels)}
        keys = set(map(normalize_label, names))
        if not self._has_text_labels and all(x.removeprefix("-").isdecimal() for x in keys):
            return sorted(keys, key=int)
        return sorted(keys, key=spellings.__getitem__)


def normalize_labels(values: NDArray[Any]) -> list[str]:
    """Return the key of each of `values`."""
    distinct, inverse = np.unique(values.astype(np.dtypes.StringDType()), return_inverse=True)
    keys = list(map(normalize_label, distinct))
    return [keys[index] for index in inverse]
