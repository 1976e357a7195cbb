"""Lattice Exchange: a market that prices private training data before purchase.

The SDK is imported on first use, because every seller process imports this package.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import BoostingSpec, ModelSpec

if TYPE_CHECKING:
    from lattice_exchange.client import Client, OperatorClient, Quote, SellerClient

__version__ = "0.6.0"
__all__ = [
    "BoostingSpec",
    "Client",
    "ErrorCode",
    "LatticeError",
    "ModelSpec",
    "OperatorClient",
    "Quote",
    "SellerClient",
]


def __getattr__(name: str) -> object:
    if name in __all__:
        return getattr(import_module("lattice_exchange.client"), name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
