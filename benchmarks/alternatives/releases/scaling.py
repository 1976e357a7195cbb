"""Trains large mixes at several smaller sizes, from real rows or from a design's evidence."""

import numpy as np

from benchmarks.alternatives.releases.experiments import BuyerSimulation

ROW_COUNTS = (12_500, 25_000, 50_000, 100_000)


def train_at_sizes(releases, requests, variant):
    """Yield each request's accuracy with `ROW_COUNTS` seller rows. `variant` may be `real`.

    With the key `weighted`, the sellers' rows are weighted to keep their share of the full loss,
    and the penalty keeps its ratio to that loss.
    """
    sellers, random = releases.simulation.market.sellers, np.random.default_rng(0)
    buyer = BuyerSimulation(releases, requests[0].task.baseline.buyer_id, variant)

    def sample_table(seller_id, fraction):
        if variant != "real":
            evidence = releases.get_evidence(buyer.design_name, seller_id)
            return buyer.draw_table(evidence, random, fraction)
        table = sellers[seller_id]
        return table.take_first_rows(int(fraction * len(table.labels))).load_rows()

    for request in requests:
        row_count = sum(len(sellers[key].labels) for key in request.seller_ids)
        tables = [sample_table(key, ROW_COUNTS[-1] / row_count) for key in request.seller_ids]
        features, labels = map(np.concatenate, zip(*tables, strict=True))
        order, model = random.permutation(len(labels)), request.task.baseline.model
        result = {"unweighted": [], "weighted": []}
        for size in ROW_COUNTS:
            table = features[order[:size]], labels[order[:size]]
            for name, weight in (("unweighted", 1), ("weighted", row_count / size)):
                result[name].append(buyer.score_training(model, [table], weight)["accuracy"])
        yield result


def project_scores(scores, row_counts):
    """Yield each law's name and projections of `scores`, of shape (request_count, size_count).

    A law is linear in a power of the size. It is fitted to the three largest sizes.
    """
    yield "last", scores[:, -1]
    for exponent in (0.25, 0.5, 1.0):
        slopes, limits = np.polyfit(np.power(ROW_COUNTS[1:], -exponent), scores[:, 1:].T, 1)
        yield f"n^-{exponent}", limits + slopes * row_counts**-exponent
