"""Each seller's Shapley value for the score of a mix's fusion, before that mix's own stack."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.kernels import normalize_logits
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.scores import rank_in_histograms
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pilots.fusion import combine_terms
from lattice_exchange.valuation.pricing.prices import compute_shapley_values


def compute_contributions(
    session: TaskSession, players: Sequence[SellerProfile]
) -> dict[str, float]:
    """Return the rounded values of `players` by ID on `session.sample`, or 1 for a single one."""
    if len(players) < 2:
        return {profile.seller_id: 1.0 for profile in players}
    sample, ensemble, scorer = session.sample, session.fusion.ensemble, session.sample.scorer
    rows = slice(None) if sample.indices is None else sample.indices
    decisions = pack_floats(ensemble.decisions[:, rows])

    def score_coalition(summed_terms: FloatArray) -> float:
        logits = combine_terms(ensemble.fit, decisions, summed_terms)
        if scorer.metric != "auroc":
            return scorer.score_logits(logits)
        # The sort of an exact AUROC would dominate the time.
        normalize_logits(logits, np.empty_like(logits))
        return 100 * float(rank_in_histograms(logits, scorer.labels) @ scorer.row_weights)

    terms = [sample.select_terms(session.fusion.get_terms(profile)) for profile in players]
    values = compute_shapley_values(np.zeros_like(terms[0]), terms, score_coalition)
    return {x.seller_id: round(value, 2) for x, value in zip(players, values.tolist(), strict=True)}
