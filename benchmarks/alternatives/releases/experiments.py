"""Simulated training: draws a mix's tables, trains the buyer's model and scores it."""

import ast
import time
import zlib

import numpy as np

from benchmarks.alternatives.releases.control import PilotControl
from benchmarks.alternatives.releases.generator import Settings, draw_table
from benchmarks.alternatives.releases.linear_algebra import compute_softmax
from benchmarks.alternatives.releases.prior import PriorMixture
from benchmarks.alternatives.releases.training import score_predictions, train_model
from lattice_exchange.valuation.pilots.models import PilotModel


def parse_variant(variant):
    """Split `DESIGN[,SETTING=VALUE...]` into the design's name and `Settings`."""
    design_name, *assignments = variant.split(",")
    pairs = (assignment.split("=") for assignment in assignments)
    return design_name, Settings(**{name: ast.literal_eval(value) for name, value in pairs})


def draw_pilot_labels(result, inputs, random):
    """Draw labels from a pilot, at the temperature that reproduces its released error rate."""
    pilot = PilotModel.from_result(result)
    logits, counts = pilot.compute_logits(inputs), pilot.label_counts.decode_counts()
    scales = np.geomspace(0.05, 20, 40)
    accuracies = [compute_softmax(x * logits[:, ::10], axis=0).max(axis=0).mean() for x in scales]
    scale = np.interp(counts[:, 0].sum() / counts.sum(), accuracies, scales)
    return np.argmax(scale * logits + random.gumbel(size=logits.shape), axis=0)


class BuyerSimulation:
    """Simulated trainings for one buyer."""

    def __init__(self, releases, buyer_id, variant):
        self.releases, buyer = releases, releases.simulation.market.buyers[buyer_id]
        self.design_name, self.settings = parse_variant(variant)
        self.train, self.validation = buyer.train.load_rows(), buyer.validation.load_rows()
        self.prior = PriorMixture(releases.schema, self.train, self.validation, self.settings)

    def draw_table(self, evidence, random, fraction=1.0):
        """Return the features and labels of `fraction` of a seller's synthetic table."""
        rows, labels = draw_table(self.prior, evidence, self.settings, random, fraction)
        features = self.releases.schema.decode_rows(rows)
        if self.settings.has_pilot_labels:
            inputs = self.releases.simulation.context.build_input_rows(features)
            labels = draw_pilot_labels(evidence.sgd_pilots[-1][1], inputs, random)
        return features, labels

    def score_training(self, model, tables, table_weight=1):
        """Train `model` on the buyer's rows and `tables`. Return its scores and core-seconds."""
        start = time.process_time()
        predict = train_model(self.train, tables, model, np.random.default_rng(0), table_weight)
        scores = score_predictions(predict(self.validation[0]), self.validation[1])
        return scores | {"training_seconds": time.process_time() - start}


def simulate_requests(releases, requests, variant):
    """Yield the scores, the control variates and the costs of one buyer's `requests`."""
    buyer = BuyerSimulation(releases, requests[0].task.baseline.buyer_id, variant)
    control = PilotControl(releases, buyer.train, buyer.validation)
    tables, logits, seconds = {}, {}, {}
    for key in {key for request in requests for key in request.seller_ids}:
        evidence = releases.get_evidence(buyer.design_name, key)
        has_mlp = any(key in x.seller_ids and x.task.baseline.model.kind == "mlp" for x in requests)
        start, random = time.process_time(), np.random.default_rng(zlib.crc32(key.encode()))
        tables[key] = buyer.draw_table(evidence, random)
        middle = time.process_time()
        logits[key] = control.repeat_pilots(evidence, *tables[key], random, has_mlp=has_mlp)
        seconds[key] = np.diff([start, middle, time.process_time()])
    for request in requests:
        keys, model = request.seller_ids, request.task.baseline.model
        mean_logits = np.average(
            [logits[key][:, : 2 if model.kind == "mlp" else 1] for key in keys],
            axis=0,
            weights=np.float32([len(tables[key][1]) for key in keys]),
        )
        draw_seconds, control_seconds = sum(map(seconds.get, keys))
        yield (
            buyer.score_training(model, [tables[key] for key in keys])
            | control.measure_errors(mean_logits)
            | {"draw_seconds": draw_seconds, "control_seconds": control_seconds}
        )
