"""Admission of a local cluster's buyers and sellers, and the cause of a seller's rejection."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import msgspec

from lattice_exchange.client import OperatorClient
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.api_operator import Quota, SellerStatus, SettingsUpdate
from lattice_exchange.protocol.errors import LatticeError, prefix_errors
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.simulation.cluster.options import (
    LOCAL_FREE_DELIVERIES_PER_DAY,
    ClusterOptions,
)
from lattice_exchange.simulation.cluster.state import ClusterState
from lattice_exchange.simulation.market_classes import list_market_classes
from lattice_exchange.simulation.market_directory import MarketDirectory

ADMISSION_THREAD_COUNT = 8


def admit_parties(
    operator: OperatorClient, market: MarketDirectory, state: ClusterState, options: ClusterOptions
) -> None:
    """Admit each party of `market` that `state` or a restored store lacks, and add its key."""

    def admit_buyer(buyer_id: str) -> str:
        api_key = operator.admit_party(buyer_id, "buyer").api_key
        record_initial_deposit(operator, buyer_id, options.deposit_cents)
        return api_key

    def admit_seller(seller_id: str) -> str:
        return operator.admit_party(seller_id, "seller", keep_seller_key=True).api_key

    if not (state.buyer_api_keys or state.seller_api_keys):
        with prefix_errors("reference"):
            reference = read_table(market.reference_path)
        operator.publish_schema(reference, class_names=list_market_classes(market, reference))
        quota = Quota(options.tasks_per_day, free_deliveries_per_day=LOCAL_FREE_DELIVERIES_PER_DAY)
        operator.update_settings(SettingsUpdate(default_quota=quota))
    admitted_ids = {party.party_id for party in operator.list_parties()}
    buyer_ids = sorted({*market.list_buyer_ids()} - (state.buyer_api_keys.keys() & admitted_ids))
    seller_ids = sorted({*market.list_seller_ids()} - (state.seller_api_keys.keys() & admitted_ids))
    with ThreadPoolExecutor(ADMISSION_THREAD_COUNT) as pool:
        buyer_keys = dict(zip(buyer_ids, pool.map(admit_buyer, buyer_ids), strict=True))
        seller_keys = dict(zip(seller_ids, pool.map(admit_seller, seller_ids), strict=True))
    state.buyer_api_keys |= buyer_keys
    state.seller_api_keys |= seller_keys


def record_initial_deposit(operator: OperatorClient, buyer_id: str, amount_cents: int) -> None:
    """Fund a buyer at most once. Another amount than the first raises `idempotency_conflict`."""
    if amount_cents:
        operator.record_deposit(buyer_id, amount_cents, idempotency_key=f"initial-{buyer_id}")


def add_rejection_cause(state: ClusterState, status: SellerStatus) -> SellerStatus:
    """Return `status` with the seller's own reason, which its node never sends to the exchange."""
    if status.state != "rejected":
        return status
    config = load_config(Path(state.get_process(status.seller_id).config_file))
    with closing(Clinic(config)) as clinic:
        node_status = clinic.get_status()
        reason = node_status.enrollment_problem or status.reason
        if node_status.record_count == 0 and config.initial_data_file is not None:
            source = SourceFile(Path(config.initial_data_file))
            options = IngestionOptions(uses_feature_hashes=config.uses_feature_hashes)
            try:
                ingest_file(clinic.state, source, options, is_dry_run=True)
            except LatticeError as error:
                reason = str(error)
    return msgspec.structs.replace(status, reason=reason)
