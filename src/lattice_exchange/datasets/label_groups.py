"""Task labels that group the schema's classes, such as malignant and benign."""

import csv
from collections.abc import Iterable, Mapping, Sequence

from lattice_exchange.datasets.labels import format_label, normalize_label
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

OTHER_CLASSES = "*"
_LISTED_CLASS_COUNT = 10


def parse_label_groups(lines: Iterable[str]) -> dict[str, list[str]] | None:
    """Parse lines of the form `GROUP=CLASS,CLASS`. Return None if all are blank."""
    groups: dict[str, list[str]] = {}
    for line in filter(str.strip, lines):
        name, separator, members = " ".join(line.split()).partition("=")
        if not separator or len(members) > csv.field_size_limit():
            raise _build_error(f"expected GROUP=CLASS,CLASS, got {line[:80]!r}")
        fields = next(csv.reader([members], skipinitialspace=True))
        groups.setdefault(name.strip(), []).extend(filter(None, map(str.strip, fields)))
    return groups or None


def format_label_groups(label_groups: object) -> dict[str, list[str | int]]:
    """Convert a mapping from group to one class or several, of any label type, to lists of text."""
    if not isinstance(label_groups, Mapping):
        raise _build_error(f"expected a mapping, got {type(label_groups).__name__}")

    def list_members(members: object) -> list[str | int]:
        if isinstance(members, str | bytes) or not isinstance(members, Iterable):
            return [format_label(members)]
        return [*sorted(map(format_label, members))]

    groups = {format_label(name): list_members(members) for name, members in label_groups.items()}
    if len(groups) < len(label_groups):
        raise _build_error(f"two of the names {list(label_groups)} spell the same label")
    return groups


def resolve_label_groups(
    label_groups: Mapping[str, Sequence[object]], class_names: Sequence[str]
) -> dict[str, list[str]]:
    """Return the groups sorted by name, each with its classes in the schema's spelling and order.

    Raises:
        LatticeError: The untrusted `label_groups` is not a partition of `class_names`.
    """
    class_keys = [normalize_label(name) for name in class_names]
    group_names = {normalize_label(name): format_label(name) for name in label_groups}
    if len(group_names) < max(2, len(label_groups)) or "" in group_names:
        raise _build_error("expected at least 2 groups with different, non-empty names")
    group_by_class: dict[str, str] = {}
    for group_name, members in zip(group_names.values(), label_groups.values(), strict=True):
        for key in map(normalize_label, members):
            if key not in (*class_keys, OTHER_CLASSES):
                raise _build_error(f"{key!r} in {group_name!r} is not a class of the schema")
            if group_by_class.setdefault(key, group_name) != group_name:
                raise _build_error(f"{key!r} is in {group_by_class[key]!r} and in {group_name!r}")

    groups: dict[str, list[str]] = {name: [] for name in sorted(group_names.values())}
    ungrouped_names: list[str] = []
    for key, class_name in zip(class_keys, class_names, strict=True):
        group_name = group_by_class.get(key) or group_by_class.get(OTHER_CLASSES, "")
        groups.get(group_name, ungrouped_names).append(class_name)
        if group_name and group_names.get(key, group_name) != group_name:
            raise _build_error(
                f"the label {class_name!r} is ambiguous: it names a group, and a class of the "
                f"group {group_name!r}"
            )
    if ungrouped_names:
        raise _build_error(
            f"{len(ungrouped_names)} classes are in no group: "
            f"{', '.join(ungrouped_names[:_LISTED_CLASS_COUNT])}; "
            f"{OTHER_CLASSES!r} stands for all unlisted classes"
        )
    if empty_names := [name for name, members in groups.items() if not members]:
        raise _build_error(f"{empty_names[0]!r} has no class")
    return groups


def _build_error(cause: str) -> LatticeError:
    return LatticeError(ErrorCode.INVALID_REQUEST, f"label_groups: {cause}")
