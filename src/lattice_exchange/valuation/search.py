"""Mixture search on a cheap proxy of the gain, to choose the few mixes worth a full estimate."""

from collections.abc import Callable, Mapping

from lattice_exchange.protocol.arrays import FloatArray

Selection = frozenset[str]

_BEAM_WIDTH = 2
# A seller must add this many points to be worth another line.
MIN_IMPROVEMENT = 0.05


def propose_mixes(
    base: FloatArray,
    contributions: Mapping[str, FloatArray],
    score: Callable[[FloatArray], float],
    max_seller_count: int,
) -> dict[Selection, float]:
    """Run a beam search on `score(base + sum of members' contributions)`.

    Returns:
        The proxy score of every mix that was visited.
    """
    scores: dict[Selection, float] = {}
    beam = {Selection(): base}
    best_score = -float("inf")
    for size in range(1, max_seller_count + 1):
        level = {
            members | {seller_id}: votes + contribution
            for members, votes in beam.items()
            for seller_id, contribution in contributions.items()
            if seller_id not in members
        }
        scores.update({members: score(votes) for members, votes in level.items()})
        leaders = sorted(level, key=lambda members: -scores[members])[:_BEAM_WIDTH]
        if not leaders or (size > 2 and scores[leaders[0]] < best_score + MIN_IMPROVEMENT):
            break
        best_score = max(best_score, scores[leaders[0]])
        beam = {members: level[members] for members in leaders}
    return scores
