"""What really training on each mix of a calibration market gives."""

import numpy as np

from calibration.markets import CalibrationMarket, Request
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.tasks.baseline import train_and_predict


def train_request(market: CalibrationMarket, request: Request) -> FloatArray:
    """Return one seed's probabilities on the validation rows, which are sorted by label."""
    task = market.tasks[request.task_index]
    center, deviations = task.train_features.mean(axis=0), task.train_features.std(axis=0)
    deviations[deviations == 0] = 1
    validation = task.validation_features[np.argsort(task.validation_labels, kind="stable")]
    sources = [(task.train_features, task.train_labels)]
    sources += [market.sellers[seller_id] for seller_id in request.seller_ids]
    row_weights = None
    if (buyer_share := request.buyer_share) is not None:
        counts = np.array([len(task.train_labels), sum(len(y) for _, y in sources[1:])])
        weights = np.array([buyer_share, 1 - buyer_share]) * counts.sum() / counts
        row_weights = np.repeat(weights, counts).astype(np.float32)
    return train_and_predict(
        task.model,
        (np.concatenate([x for x, _ in sources]) - center) / deviations,
        np.concatenate([y for _, y in sources]),
        (validation - center) / deviations,
        class_count=market.class_count,
        row_weights=row_weights,
    )
