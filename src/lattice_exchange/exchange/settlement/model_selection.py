"""The worker's part of a delivery: build the candidate models, keep the best, compute refunds."""

from lattice_exchange.exchange import worker_state
from lattice_exchange.exchange.cache_files import FilePath
from lattice_exchange.exchange.settlement.purchases import (
    DeliveryResult,
    ModelSource,
    PurchasedModel,
)
from lattice_exchange.exchange.settlement.refunds import compute_refunds
from lattice_exchange.exchange.worker_state import MarketFiles
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.delivery import build_deliverable_model
from lattice_exchange.valuation.pilots import PilotResult, decode_parameters, encode_parameters
from lattice_exchange.valuation.pricing import compute_reserve_cents
from lattice_exchange.valuation.types import Tariff

_GAIN_DECIMALS = 1


def select_model(
    files: MarketFiles,
    task_file: FilePath,
    quote: Quote,
    tariff: Tariff,
    job_results: list[PilotResult],
) -> tuple[DeliveryResult, PurchasedModel]:
    """Return the best of the model from stored evidence and each job's last checkpoint."""
    market = worker_state.load_market(files)
    seller_ids = [line.seller_id for line in quote.lines]
    task = worker_state.load_task(task_file)
    stored = build_deliverable_model(worker_state.load_context(files), task, market, seller_ids)
    source: ModelSource = "surrogate"
    gain = stored.gain
    model = PurchasedModel(stored.architecture, encode_parameters(stored.parameters))
    for job_result in job_results:
        trained = PurchasedModel(job_result.architecture, job_result.checkpoints[-1].parameters)
        trained_gain = worker_state.load_valuator(files.context, task_file).score_parameters(
            trained.architecture, decode_parameters(trained.parameters)
        )
        if trained_gain > gain:
            source, gain, model = "training_job", trained_gain, trained
    reserve_cents = {
        seller_id: compute_reserve_cents(
            market.get_reserve_gain(seller_id, task.model.kind), tariff
        )
        for seller_id in seller_ids
    }
    refunds = compute_refunds(quote, gain, reserve_cents)
    return DeliveryResult(source, round(gain, _GAIN_DECIMALS), refunds), model
