import numpy as np

from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.models.pruning import prune_network


def test_pruning_keeps_the_units_that_matter():
    rng = np.random.default_rng(0)
    original = Architecture(8, 64, 3)
    parameters = initialize_parameters(original, rng)
    split_layers(parameters, original)[1][0][rng.permutation(64)[16:]] *= 1e-3
    inputs = rng.standard_normal((2000, 8), dtype=np.float32)

    architecture, pruned = prune_network(parameters, original, 16, inputs)

    assert architecture == Architecture(8, 16, 3)
    expected = compute_logits(parameters, original, inputs)
    errors = compute_logits(pruned, architecture, inputs) - expected
    assert np.abs(errors).mean() < 0.02 * expected.std()
