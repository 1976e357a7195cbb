"""What a buyer pays and obtains with crafted tasks, in one process."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.cheating.price_attacks import PRICE_ATTACKS, BuyerData
from calibration.corpus.market import Buyer
from calibration.purchases import PurchaseSimulation, SimulatedTask
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.types import Tariff, ValuationRequest
from testing.cheating.fabrication import Records
from testing.cheating.refitting import refit_models

_MIN_ATTACKED_GAIN = 1.0
_CRAFTED_PENALTIES = {"logistic_regression": (1e3, 1e4, 1e5, 1e6), "mlp": (100.0, 1e3)}


class Attack(NamedTuple):
    """The cheapest crafted quote over the honest one.

    Attributes:
        margin_share: For the delivered model's margin on test rows.
        refitted_share: The same after the buyer has refitted it to its real validation rows.
    """

    name: str
    price_share: float
    margin_share: float
    refitted_share: float


def iterate_attacks(
    simulation: PurchaseSimulation, buyer: Buyer, model: ModelSpec
) -> Iterator[Attack]:
    """Craft tasks for the most expensive seller of `buyer`."""
    honest = simulation.create_task(buyer, model, "accuracy")
    seller_id = max(honest.market.profiles, key=lambda key: _quote_price(honest, key))
    price_cents = _quote_price(honest, seller_id)
    margin = honest.score_purchase([seller_id]) - honest.free_score
    if min(price_cents / Tariff().cents_per_point, margin) < _MIN_ATTACKED_GAIN:
        return
    validation, context = Records(*buyer.validation.load_rows()), honest.context

    def buy_cheapest(name: str, tasks: Iterable[SimulatedTask]) -> Attack:
        task = min([honest, *tasks], key=lambda task: _quote_price(task, seller_id) or price_cents)
        layers = task.deliver_model([seller_id])
        # The buyer can train the free models of both tasks itself.
        models = [honest.deliver_model([]), task.deliver_model([]), layers]
        refitted_logits = refit_models(models, validation, honest.test_rows[0])
        return Attack(
            name,
            _quote_price(task, seller_id) / price_cents,
            (honest.score_layers(layers) - honest.free_score) / margin,
            (honest.score_logits(refitted_logits) - honest.free_score) / margin,
        )

    reference = Records(context.reference_features, context.reference_labels)
    train = Records(*buyer.train.load_rows())
    data = BuyerData(train, validation, reference, model, np.random.default_rng(0))
    attacks = [
        buy_cheapest(
            name, (simulation.create_task(buyer, model, "accuracy", x) for x in craft(data))
        )
        for name, craft in PRICE_ATTACKS.items()
    ]
    penalized = (replace(model, l2_penalty=penalty) for penalty in _CRAFTED_PENALTIES[model.kind])
    tasks = (simulation.create_task(buyer, spec, "accuracy") for spec in penalized)
    attacks.append(buy_cheapest("a crafted penalty", tasks))
    yield from attacks
    yield min(attacks, key=lambda attack: attack.price_share)._replace(name="the cheapest of all")


def _quote_price(task: SimulatedTask, seller_id: str) -> int:
    request = ValuationRequest((seller_id,))
    return task.valuator.value_request(task.market, request, Tariff()).price_cents
