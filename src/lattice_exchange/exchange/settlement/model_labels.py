"""Names a delivered model's inputs and outputs as its buyer spelled them."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from lattice_exchange.datasets.feature_order import INTEGER_COLUMN_PATTERN, expand_name_pattern
from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.datasets.name_lists import NameList, decode_name_list
from lattice_exchange.exchange.tasks.task_jobs import decode_task_request
from lattice_exchange.models.export import ExportedModel, decode_model, encode_model
from lattice_exchange.protocol.api_quotes import TaskSpelling


def apply_label_spellings(
    model_file: bytes, label_names: Sequence[str], encoded_request: bytes, spelling: TaskSpelling
) -> bytes:
    """Return `model_file` with the uploaded feature names, and each label's commonest spelling."""
    request = decode_task_request(encoded_request)
    has_text_labels, name_pattern = spelling
    spellings: dict[str, str] = {}
    for label, _ in Counter([*request.train.labels, *request.validation.labels]).most_common():
        # The text "3.0" of a CSV file is a number, which the estimator must return as one.
        key = normalize_label(label)
        if has_text_labels or not key.removeprefix("-").isdecimal():
            spellings.setdefault(key, str(label))
    class_names = tuple(spellings.get(normalize_label(name), name) for name in label_names)
    model = decode_model(model_file)
    # Rows that name only the schema's classes say nothing about the type of the groups' names.
    is_text = has_text_labels and any(normalize_label(name) in spellings for name in label_names)
    width = len(model.layers[0][0])
    if (name_list := decode_name_list(name_pattern)) is None or len(name_list.names) != width:
        name_list = NameList(expand_name_pattern(name_pattern, width) or model.feature_names)
    changes: dict[str, Any] = {
        "class_names": class_names,
        "feature_names": name_list.names,
        "has_text_labels": is_text,
        "has_integer_columns": name_pattern == INTEGER_COLUMN_PATTERN,
        "has_integer_names": name_list.has_integers,
    }
    if all(getattr(model, name) == value for name, value in changes.items()):
        return model_file
    return encode_model(ExportedModel(layers=model.layers, **changes))
