"""The SDK: one client for each role, typed errors and offline verification."""

from lattice_exchange.client.buyer import Client
from lattice_exchange.client.errors import (
    AccessError,
    InputError,
    OutcomeUnknownError,
    PaymentError,
    RateLimitError,
    UnavailableError,
)
from lattice_exchange.client.estimators import build_model_spec
from lattice_exchange.client.operator import OperatorClient
from lattice_exchange.client.quote import Quote, verify_quote, verify_receipt
from lattice_exchange.client.seller import SellerClient
from lattice_exchange.models.export import load_estimator
from lattice_exchange.protocol.formatting import write_statement_csv

__all__ = [
    "AccessError",
    "Client",
    "InputError",
    "OperatorClient",
    "OutcomeUnknownError",
    "PaymentError",
    "Quote",
    "RateLimitError",
    "SellerClient",
    "UnavailableError",
    "build_model_spec",
    "load_estimator",
    "verify_quote",
    "verify_receipt",
    "write_statement_csv",
]
