"""Names and connection settings that the store and the replica supervisors share."""

from collections.abc import Sequence
from typing import Any

from pymongo import AsyncMongoClient

from lattice_exchange.protocol.tls import TlsFiles
from lattice_exchange.store.base import STORE_FORMAT_VERSION

REPLICA_SET_NAME = "lattice"
REPLICA_COUNT = 3
QUORUM_SIZE = 2
DATABASE_NAME = f"lattice_v{STORE_FORMAT_VERSION}"
COLLECTION_NAME = "documents"
EXPIRY_FIELD = "expires_at"

BsonDocument = dict[str, Any]
MongoClient = AsyncMongoClient[BsonDocument]


def build_client_options(tls: TlsFiles) -> dict[str, Any]:
    """Return the driver options that authenticate with a certificate and detect failures early."""
    return {
        "tls": True,
        "tlsCAFile": tls.ca_file,
        "tlsCertificateKeyFile": tls.key_file,
        "authMechanism": "MONGODB-X509",
        # The driver interrupts the operations on a silent server after the sum of these two.
        "heartbeatFrequencyMS": 500,
        "connectTimeoutMS": 2000,
    }


def create_client(addresses: Sequence[str], tls: TlsFiles, **options: Any) -> MongoClient:
    """Return a client that connects on first use."""
    return AsyncMongoClient(list(addresses), **build_client_options(tls), **options)
