"""Which columns of a table are the label, the optional categories and the features."""

import re
from collections.abc import Sequence

from lattice_exchange.datasets.table import ID_ROLES, ColumnNames, Role, build_file_error

# The first tier with a match wins, so a column "y" beside a column "label" is a feature.
_USUAL_NAMES: dict[Role, tuple[tuple[str, ...], ...]] = {
    "label": (("label", "labels"), ("class", "target", "diagnosis", "dx"), ("y",)),
    "group": (("group", "groups", "subgroup"),),
    "patient": (
        ("patient", "patients", "patient_id", "patient_ids", "patientid"),
        ("subject", "subject_id", "mrn", "person_id", "participant_id"),
    ),
    "site": (("site", "sites", "site_id"),),
    "record": (),
}
_FEATURE_ARRAY_NAMES = ("features", "x", "embeddings", "embedding", "data")
_MAX_LISTED_NAME_COUNT = 20
_INDEX_PATTERN = re.compile(r"index|level_0|unnamed_[\d_]+|index_level_\d+|row|id|.*_id")


def normalize_name(name: str) -> str:
    """Return `name` in lower case, with each run of punctuation as one underscore."""
    return re.sub(r"[\W_]+", "_", name.casefold()).strip("_")


def format_names(names: Sequence[str]) -> str:
    """Return the first of `names` in quotes, for a message."""
    text = ", ".join(map(repr, names[:_MAX_LISTED_NAME_COUNT]))
    other_count = len(names) - _MAX_LISTED_NAME_COUNT
    return f"{text} and {other_count} more" if other_count > 0 else text


def list_included_indices(names: Sequence[str], columns: ColumnNames) -> list[int]:
    """Return the indices of the `names` that `columns` does not exclude."""
    excluded_keys = set(map(normalize_name, columns.excluded))
    return [index for index, name in enumerate(names) if normalize_name(name) not in excluded_keys]


def is_label_name(name: str, columns: ColumnNames) -> bool:
    """Return whether a column called `name` could be the label column."""
    return bool(match_role([normalize_name(name)], "label", columns))


def find_role_indices(names: Sequence[str], columns: ColumnNames) -> dict[Role, int]:
    """Return the index in `names` of the label, and of each optional role that is present."""
    keys = [normalize_name(name) for name in names]
    indices: dict[Role, int] = {}
    for role in _USUAL_NAMES:
        match = match_role(keys, role, columns)
        if role in columns.optional_roles:
            match = [index for index in match if index not in indices.values()]
        match = [index for index in match if names[index] == getattr(columns, role)] or match
        if len(match) > 1:
            raise build_file_error(
                f"columns {names[match[0]]!r} and {names[match[1]]!r} could both be the {role}: "
                "rename one, or name it in `excluded_columns`"
            )
        if match:
            indices[role] = match[0]
        elif role == "label" or role in columns.list_required_roles():
            raise build_file_error(describe_missing_column(role, columns))
    return indices


def find_feature_array(names: Sequence[str], columns: ColumnNames) -> int:
    """Return the index of the feature matrix among the `names` of arrays."""
    indices = list_included_indices(names, columns)
    keys = [normalize_name(names[index]) for index in indices]
    for key in _FEATURE_ARRAY_NAMES:
        if key in keys:
            return indices[keys.index(key)]
    raise build_file_error(
        f"found no feature array among {list(names[:10])}: name it one of "
        f"{', '.join(_FEATURE_ARRAY_NAMES)}"
    )


def describe_missing_column(role: Role, columns: ColumnNames) -> str:
    """Return the message for a table that has no column for `role`."""
    if (name := getattr(columns, role)) is not None:
        return f"found no {role} column named {name!r}: correct `{role}_column`"
    usual_names = ", ".join(name for tier in _USUAL_NAMES[role] for name in tier)
    return f"found no {role} column: name it one of {usual_names}, or set `{role}_column`"


def list_feature_indices(
    names: Sequence[str], role_indices: dict[Role, int], columns: ColumnNames
) -> list[int]:
    """Return the indices of the named columns that have no role and are no index or identifier."""
    ignored_keys = {"", *map(normalize_name, columns.excluded)}
    return [
        index
        for index, key in enumerate(map(normalize_name, names))
        if key not in ignored_keys
        and index not in role_indices.values()
        and not _INDEX_PATTERN.fullmatch(key)
    ]


def list_ignored_indices(
    names: Sequence[str],
    feature_indices: Sequence[int],
    role_indices: dict[Role, int],
    columns: ColumnNames,
) -> list[int]:
    """Return the indices of `ColumnUsage.ignored_names`."""
    used_indices = {
        index
        for role, index in role_indices.items()
        if role in ("label", *ID_ROLES) or getattr(columns, role)
    }.union(feature_indices)
    return [index for index in list_included_indices(names, columns) if index not in used_indices]


def match_role(keys: Sequence[str], role: Role, columns: ColumnNames) -> list[int]:
    """Return the indices of the best names for `role`. "SubjectID" matches after "subject_id"."""
    if getattr(columns, role) is None or role in columns.optional_roles:
        excluded_keys = set(map(normalize_name, columns.excluded))
        keys = ["" if key in excluded_keys else key for key in keys]
    for tier in _get_name_tiers(role, columns):
        for separator in ("_", ""):
            names = {name.replace("_", separator) for name in tier}
            indices = [i for i, key in enumerate(keys) if key.replace("_", separator) in names]
            if indices:
                return indices
    return []


def _get_name_tiers(role: Role, columns: ColumnNames) -> tuple[tuple[str, ...], ...]:
    name = getattr(columns, role)
    return _USUAL_NAMES[role] if name is None else ((normalize_name(name),),)
