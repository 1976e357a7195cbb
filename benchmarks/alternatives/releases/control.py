"""A control variate: the pilots' training is repeated on the synthetic table.

The real pilot's score is known, so the repetition's excess over it measures the generator's error.
"""

import numpy as np

from benchmarks.alternatives.releases.linear_algebra import compute_softmax
from benchmarks.alternatives.releases.releases import train_full_batch_pilot
from benchmarks.alternatives.releases.training import fit_logistic
from lattice_exchange.models.stacking import fit_stack
from lattice_exchange.simulation.evidence import simulate_pilot
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.models import PilotModel

# Sharpened probabilities approximate the accuracy, with less sampling noise.
_SHARPNESS = 3


class PilotControl:
    """Scores real and repeated pilots on one buyer's validation rows."""

    def __init__(self, releases, train, validation):
        self.schema = schema = releases.schema
        self.context = releases.simulation.context
        self.rows, self.labels = schema.encode_rows(validation[0]), validation[1]
        self.inputs = self.context.build_input_rows(validation[0])
        # One zero row for each class makes every class occur.
        rows = np.pad(schema.encode_rows(train[0]), ((0, schema.class_count), (0, 0)))
        labels = np.append(train[1], np.arange(schema.class_count))
        compute_logits = fit_logistic(rows, labels, np.ones(len(labels), np.float32), 100, 20)
        self.buyer_logits = compute_logits(self.rows).T

    def repeat_pilots(self, evidence, features, labels, random, *, has_mlp):
        """Return validation logits of shape (2, pilot_count, ...): the real, then the repeated."""
        pairs = []
        if rho := evidence.full_batch_rho:
            rows, counts = self.schema.encode_rows(features), evidence.sketch.sample_counts
            model = train_full_batch_pilot(self.schema, rows, labels, counts, rho, random)[0]
            pairs.append([(self.rows @ x[0] + x[1]).T for x in (evidence.linear_model, model)])
        pilots = [x for x in evidence.sgd_pilots if has_mlp or not x[0].architecture.hidden_units]
        table = build_table(self.context.transform, features, labels) if pilots else None
        for plan, result in pilots:
            repeated = simulate_pilot(plan, {plan.participants[0].seller_id: table}, random)
            models = map(PilotModel.from_result, (result, repeated))
            pairs.append([model.compute_logits(self.inputs) for model in models])
        return np.float32(pairs).swapaxes(0, 1)

    def measure_errors(self, logits):
        """Return the repeated pilots' excess score, alone and stacked with the buyer's model."""
        errors = {}
        for name, others in (("solo_error", []), ("stacked_error", [self.buyer_logits])):
            real, repeated = (self._score_stack([*others, *members]) for members in logits)
            errors[name] = repeated - real
        return errors

    def _score_stack(self, members):
        logits = fit_stack(0 * members[0], members, self.labels).combine_sources(members)
        probabilities = compute_softmax(_SHARPNESS * logits, axis=0)
        return 100 * float(probabilities[self.labels, np.arange(len(self.labels))].mean())
