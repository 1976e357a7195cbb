"""Names a delivered model's outputs as its buyer spelled the labels."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.models.export import decode_model, encode_model
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.formats import decode_record


def apply_label_spellings(
    model_file: bytes, label_names: Sequence[str], encoded_request: bytes
) -> bytes:
    """Return `model_file` with the most frequent uploaded spelling of each of `label_names`."""
    request = decode_record(encoded_request, TaskRequest)
    spellings: dict[str, str] = {}
    for label, _ in Counter([*request.train.labels, *request.validation.labels]).most_common():
        # The text "3.0" of a CSV file is a number, which the estimator must return as one.
        if not (key := normalize_label(label)).removeprefix("-").isdecimal():
            spellings.setdefault(key, str(label))
    class_names = tuple(spellings.get(normalize_label(name), name) for name in label_names)
    model = decode_model(model_file)
    if model.class_names == class_names:
        return model_file
    return encode_model(replace(model, class_names=class_names))
