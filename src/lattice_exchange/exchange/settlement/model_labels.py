"""Names a delivered model's outputs as its buyer spelled the labels."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.models.export import decode_model, encode_model
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.formats import decode_record


def apply_label_spellings(
    model_file: bytes, label_names: Sequence[str], encoded_request: bytes, has_text_labels: bool
) -> bytes:
    """Return `model_file` with the most frequent uploaded spelling of each of `label_names`."""
    request = decode_record(encoded_request, TaskRequest)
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
    if (model.class_names, model.has_text_labels) == (class_names, is_text):
        return model_file
    return encode_model(replace(model, class_names=class_names, has_text_labels=is_text))
