"""Which of a buyer's tasks train the same model, and so share their purchases."""

import hashlib

import msgspec

from lattice_exchange.protocol.api import decode_features
from lattice_exchange.protocol.api_quotes import TaskRequest


def derive_lineage_id(request: TaskRequest, label_groups: dict[str, list[str]] | None) -> str:
    """Hash the model's kind, the resolved `label_groups` and the training features in any order.

    The name, the penalty, the metric and the validation set barely change the delivered model.
    """
    column_sums = decode_features(request.train, "train").view("<u4").sum(axis=0, dtype="<u8")
    content = msgspec.msgpack.encode([request.model.kind, label_groups, column_sums.tobytes()])
    return f"lineage_{hashlib.sha256(content).hexdigest()[:32]}"
