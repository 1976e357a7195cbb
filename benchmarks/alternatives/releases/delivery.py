"""Test accuracy of the product's fusion of a design's models, before any distillation."""

import numpy as np

from benchmarks.alternatives.releases.training import score_predictions, train_model
from benchmarks.alternatives.releases.workload import load_true_scores
from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.network import Architecture, apply_layers
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.fused_layers import build_fused_layers
from lattice_exchange.valuation.estimation.task_fusion import ModelSource, TaskFusion
from lattice_exchange.valuation.pilots.models import PilotModel, train_sketch_model
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.statistics.sketch import decode_sketch

_TUNING_PENALTIES = (100, 1_000)


def _convert_linear_model(context, schema, weights, intercepts):
    """Return the `FullWidthModel` that equals a linear model in schema coordinates."""
    transform, width = context.transform, len(weights)
    probes = np.eye(width + 1, width, dtype=np.float32)
    inputs = context.build_input_rows(schema.decode_rows(probes))
    design = np.hstack([inputs.projected, np.ones((width + 1, 1)), inputs.residual])
    solution = np.float32(np.linalg.lstsq(design, probes @ weights + intercepts, 1e-6)[0])
    parameters, residual_weights = np.split(solution, [transform.dimension + 1])
    architecture = Architecture(transform.dimension, 0, context.class_count)
    return FullWidthModel(architecture, parameters.ravel(), residual_weights.copy())


def _build_source(releases, design_name, seller_id):
    context, evidence = releases.simulation.context, releases.get_evidence(design_name, seller_id)
    models = (
        train_sketch_model(context, decode_sketch(evidence.sketch)),
        _convert_linear_model(context, releases.schema, *evidence.linear_model),
        *(PilotModel.from_result(x) for _, x in evidence.sgd_pilots if x.architecture.hidden_units),
    )
    return ModelSource(seller_id, evidence.sketch.counts, models)


def deliver_requests(releases, requests, design_name):
    """Yield the test scores of the fused model, and those of the free ensemble."""
    simulation, fusions = releases.simulation, {}
    seller_ids = {key for request in requests for key in request.seller_ids}
    sources = {key: _build_source(releases, design_name, key) for key in seller_ids}
    for request in requests:
        if (baseline := request.task.baseline) not in fusions:
            task = simulation.prepare_task(baseline, "validation")
            fusions[baseline] = TaskFusion(task, LocalResultCache())
        fusion, result = fusions[baseline], {}
        features, labels = simulation.market.buyers[baseline.buyer_id].test.load_rows()
        for prefix, keys in (("", request.seller_ids), ("free_", ())):
            fused = fusion.fuse_sources(map(sources.get, keys))
            layers = build_fused_layers(simulation.context.transform, fusion, fused)
            scores = score_predictions(apply_layers(layers, features).argmax(axis=0), labels)
            result |= {prefix + name: value for name, value in scores.items()}
        yield result


def train_pooled_requests(releases, requests, _variant):
    """Yield the test accuracy of the buyer's model or a logistic one, chosen on validation rows."""
    market = releases.simulation.market
    true_scores = load_true_scores(releases.simulation.corpus_directory)
    for request in requests:
        training = request.task.get_training(request.seller_ids)
        buyer, splits = market.buyers[training.buyer_id], ("validation", "test")
        scores = [[true_scores.get_score(market, training, "accuracy", x) for x in splits]]
        tables = [market.sellers[key].load_rows() for key in request.seller_ids]
        for penalty in _TUNING_PENALTIES:
            model = ModelSpec("logistic_regression", l2_penalty=penalty)
            predict = train_model(buyer.train.load_rows(), tables, model, None)
            rows = (buyer.get_split(split).load_rows() for split in splits)
            scores.append([score_predictions(predict(x), y)["accuracy"] for x, y in rows])
        yield {"accuracy": max(scores)[1]}
