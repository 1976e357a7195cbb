"""Seller cheats in one process, which makes enough trials affordable to resolve a 10% difference.

All cheats of a trial start from the same real records, and each has the market to itself. No audit
runs, so a table that enrollment would often reject is priced all the same.
"""

from lattice_exchange.simulation.evidence import SellerEvidence
from lattice_exchange.valuation.market.market import Market, build_market
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.cheating.offers import MODELS, MarketOutcome, Outcome, Trial, request_offer
from testing.cheating.simulated_evidence import TrialEvidence


class SimulatedMarket:
    """The bystanders of one seed, and a valuator for each buyer and model."""

    def __init__(self, evidence: TrialEvidence) -> None:
        self.context = build_context(evidence.transform, *evidence.reference, evidence.class_count)
        sketches = [sketch for sketch, _ in evidence.bystanders.values()]
        self._prior = fit_market_prior(self.context, sketches)
        self._bystanders = self._build_profiles(evidence.bystanders, first_sequence=0)
        self.valuators = [
            Valuator(prepare_task(self.context, TaskData(*train, *validation, model)))
            for train, validation in evidence.buyers
            for model in MODELS
        ]

    def list_identities(self, identities: dict[str, SellerEvidence]) -> Market:
        """Return the market in which `identities` are listed after the bystanders."""
        profiles = self._build_profiles(identities, first_sequence=len(self._bystanders))
        return build_market(self._bystanders + profiles)

    def quote_identities(self, identities: dict[str, SellerEvidence]) -> Outcome:
        """Quote `identities` on every task."""
        market = self.list_identities(identities)

        def request_quote(task_index: int, seller_ids: list[str]):
            request = ValuationRequest(tuple(seller_ids))
            return self.valuators[task_index].value_request(market, request, Tariff())

        bystander_ids = [profile.seller_id for profile in self._bystanders]
        offers = [
            request_offer(request_quote, task_index, list(identities), bystander_ids)
            for task_index in range(len(self.valuators))
        ]
        return Outcome(["listed"] * len(identities), offers)

    def _build_profiles(
        self, evidence: dict[str, SellerEvidence], first_sequence: int
    ) -> list[SellerProfile]:
        return [
            build_seller_profile(
                self.context,
                self._prior,
                seller_id=seller_id,
                commitment_id=seller_id,
                listing_sequence=sequence,
                sketch=sketch,
                pilots=pilots,
            )
            for sequence, (seller_id, (sketch, pilots)) in enumerate(
                evidence.items(), first_sequence
            )
        ]


def price_trial(evidence: TrialEvidence) -> Trial:
    """Quote each cheat of `evidence` and its twin."""
    market = SimulatedMarket(evidence)
    trial = Trial(evidence.name, MarketOutcome({}, {}), MarketOutcome({}, {}), {})
    for name, cheat in evidence.cheats.items():
        trial.true_gains[name] = cheat.true_gains
        trial.honest.by_cheat[name] = market.quote_identities(cheat.twin)
        trial.dishonest.by_cheat[name] = market.quote_identities(cheat.identities)
    return trial
