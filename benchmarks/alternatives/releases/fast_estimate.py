"""The product's fast estimate, from the evidence of a design with the pilots of release 0.3.0."""

import time

from lattice_exchange.simulation.evidence import build_simulated_market
from lattice_exchange.valuation.estimation.session import TaskSession


def estimate_requests(releases, requests, design_name):
    simulation = releases.simulation
    seller_ids = sorted({key for request in requests for key in request.seller_ids})
    evidence = {key: releases.get_evidence(design_name, key) for key in seller_ids}
    listings = {
        key: (x.sketch, [result for _, result in x.sgd_pilots]) for key, x in evidence.items()
    }
    profiles, sessions = build_simulated_market(simulation.context, listings).profiles, {}
    for request in requests:
        if (baseline := request.task.baseline) not in sessions:
            sessions[baseline] = TaskSession(simulation.prepare_task(baseline, "validation"))
        session, start = sessions[baseline], time.process_time()
        mix = session.estimate_mix([profiles[key] for key in request.seller_ids], is_final=True)
        yield {"gain": float(mix.estimate.predicted_gain), "seconds": time.process_time() - start}
