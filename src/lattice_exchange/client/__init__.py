"""The SDK: one client for each role, their types, typed errors and offline verification.

These names and those of the package root are the public API. Other modules may change.
"""

from lattice_exchange.client.buyer import Client
from lattice_exchange.client.deletion import DeletionReceipt, verify_deletion_receipt
from lattice_exchange.client.errors import (
    AccessError,
    InputError,
    OutcomeUnknownError,
    PaymentError,
    RateLimitError,
    UnavailableError,
)
from lattice_exchange.client.estimators import build_model_spec, load_estimator
from lattice_exchange.client.operator import OperatorClient
from lattice_exchange.client.provenance import Provenance, verify_provenance
from lattice_exchange.client.quote import Quote, verify_quote, verify_receipt
from lattice_exchange.client.seller import SellerClient
from lattice_exchange.protocol.api import CatalogueEntry, Health, Identity, SchemaInfo
from lattice_exchange.protocol.api_access import ApiKey, Approval, CreatedApiKey
from lattice_exchange.protocol.api_events import Event
from lattice_exchange.protocol.api_operator import (
    Admission,
    AuditReport,
    ClusterStatus,
    MarketSettings,
    OperatorAction,
    Party,
    Quota,
    SellerStatus,
    SettingsUpdate,
)
from lattice_exchange.protocol.api_payments import (
    Account,
    Delivery,
    Payment,
    Receipt,
    StatementEntry,
)
from lattice_exchange.protocol.api_quotes import PriceCurve, PricePoint, Ranking, Task, ValuationJob
from lattice_exchange.protocol.key_ring import KeyRing, read_key_ring
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.text.formatting import write_statement_csv

__all__ = [
    "AccessError",
    "Account",
    "Admission",
    "ApiKey",
    "Approval",
    "AuditReport",
    "CatalogueEntry",
    "Client",
    "ClusterStatus",
    "CreatedApiKey",
    "DeletionReceipt",
    "Delivery",
    "Event",
    "Health",
    "Identity",
    "InputError",
    "KeyRing",
    "MarketSettings",
    "OperatorAction",
    "OperatorClient",
    "OutcomeUnknownError",
    "Party",
    "Payment",
    "PaymentError",
    "PriceCurve",
    "PricePoint",
    "Provenance",
    "Quota",
    "Quote",
    "Ranking",
    "RateLimitError",
    "Receipt",
    "SchemaInfo",
    "SellerClient",
    "SellerStatus",
    "SettingsUpdate",
    "SignedDocument",
    "StatementEntry",
    "Task",
    "UnavailableError",
    "ValuationJob",
    "build_model_spec",
    "load_estimator",
    "read_key_ring",
    "verify_deletion_receipt",
    "verify_provenance",
    "verify_quote",
    "verify_receipt",
    "write_statement_csv",
]
