"""Which of a buyer's tasks train the same model, and so share their purchases."""

import hashlib

import msgspec
import numpy as np

from lattice_exchange.protocol.api import decode_features
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.arrays import FloatArray


def derive_lineage_id(request: TaskRequest, label_groups: dict[str, list[str]] | None) -> str:
    """Hash the model's kind, the resolved `label_groups` and the training features' signature.

    The name, the penalty, the metric and the validation set barely change the delivered model.
    """
    signature = _compute_signature(decode_features(request.train, "train"))
    content = msgspec.msgpack.encode([request.model.kind, label_groups, signature])
    return f"lineage_{hashlib.sha256(content).hexdigest()[:32]}"


def _compute_signature(features: FloatArray) -> list[int]:
    """Identify a table in any row order, and after an export that rounds its values.

    The signature is the row count and the extreme columns of the two rows that are extreme along a
    fixed direction. A collision has the effect of `builds_on`, which any buyer may set.
    """
    if not (features.size and np.isfinite(features).all()):
        return []  # Task validation refuses the table.
    direction = np.cos(np.arange(features.shape[1]) ** 2)
    projections = np.einsum("rc,c->r", features, direction)
    extreme_rows = features[[projections.argmin(), projections.argmax()]]
    offsets = extreme_rows.mean(axis=0, dtype=float) - features.mean(axis=0, dtype=float)
    return [len(features), int(offsets.argmin()), int(offsets.argmax())]
