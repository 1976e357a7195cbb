"""An ablated seller keeps only the evidence that its ablation names."""

import numpy as np

from calibration.ablation import AblatedSimulation
from lattice_exchange.valuation.statistics.sketch import decode_sketch


def test_sketch_without_moments_has_the_sellers_counts_and_the_reference_means(tmp_path):
    simulation = AblatedSimulation(
        tmp_path, tmp_path, "dermatology-confounded0", has_moments=False, has_pilots=False
    )
    seller_id, seller = max(simulation.market.sellers.items(), key=lambda x: len(x[1].labels))
    counts = np.bincount(seller.labels)
    label = counts.argmax()

    sketch, pilots = simulation.get_evidence(seller_id)

    own_sketch, own_pilots = AblatedSimulation(tmp_path, tmp_path, simulation.name).get_evidence(
        seller_id
    )
    reference_mean = simulation.context.reference_moments.means[label]
    distance, own_distance = (
        np.linalg.norm(decode_sketch(x).means[label] - reference_mean) for x in (sketch, own_sketch)
    )
    assert (len(pilots), len(own_pilots)) == (0, 2)
    assert 0.9 * counts[label] < sketch.counts[label] < 1.1 * counts[label]
    assert distance < own_distance / 3
