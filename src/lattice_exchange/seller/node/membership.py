"""A node's standing in the market: its certificate, the schema and its account statement."""

import asyncio
import itertools
import logging
import time
from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.gateway.seller_channel import Channel
from lattice_exchange.protocol.gateway.seller_messages import (
    MAX_STATEMENT_ENTRY_COUNT,
    Hello,
    IssuedCertificate,
    RenewCertificate,
    Statement,
    StatementRequest,
    Welcome,
)
from lattice_exchange.protocol.network import certificates
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.protocol.schema_versions import decode_schema_version, encode_schema_version
from lattice_exchange.seller.node.outbox import REQUEST_TIMEOUT_SECONDS, Outbox
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import StoredStatement

_logger = logging.getLogger(__name__)
_session_numbers = itertools.count(1)


async def start_session(state: SellerState, channel: Channel) -> Welcome:
    """Greet the gateway and store the schema that it publishes.

    Raises:
        LatticeError: The node has another schema. Only the clinic changes it, because a series of
            schemas would probe a file: each one shows whether the file has a label that it lacks.
    """
    schema_hash = state.get_settings().schema_hash
    hello = Hello(schema_hash, next(_session_numbers))
    welcome = await channel.send_request(hello, Welcome, timeout_seconds=REQUEST_TIMEOUT_SECONDS)
    if welcome.schema_hash != schema_hash:
        with state.edit_settings() as settings:
            if welcome.schema is None or schema_hash is not None:
                raise LatticeError(
                    ErrorCode.UNSUPPORTED_VERSION,
                    f"the node uses schema {schema_hash}, the exchange {welcome.schema_hash}",
                )
            write_private_file(state.schema_file, welcome.schema)
            settings.schema_hash = welcome.schema_hash
    if welcome.reference_class_counts and not state.get_settings().reference_class_counts:
        with state.edit_settings() as settings:
            settings.reference_class_counts = welcome.reference_class_counts
    return welcome


async def request_schema(channel: Channel, schema_version: int) -> Welcome:
    """Return the `Welcome` that carries a published schema, without storing anything."""
    hello = Hello(None, next(_session_numbers), encode_schema_version(schema_version))
    welcome = await channel.send_request(hello, Welcome, timeout_seconds=REQUEST_TIMEOUT_SECONDS)
    if decode_schema_version(welcome.schema_version) != schema_version:
        raise LatticeError(
            ErrorCode.NOT_FOUND, f"the operator has not published a schema with {schema_version=}"
        )
    return welcome


async def renew_certificate(files: TlsFiles, channel: Outbox) -> float:
    """Renew the certificate if it is due by the gateway's clock; return the seconds until then.

    The node cannot tell which clock is wrong, so it keeps the replaced certificate as a fallback.
    """
    certificate_file, gateway_time = Path(files.certificate_file), channel.get_gateway_time()
    has_started = gateway_time >= certificates.get_start_time(certificate_file)
    if not has_started or gateway_time >= certificates.get_renewal_time(certificate_file):
        request = RenewCertificate(certificates.create_signing_request(Path(files.key_file)))
        issued = await channel.send_request(
            request, IssuedCertificate, timeout_seconds=REQUEST_TIMEOUT_SECONDS
        )
        if has_started:
            content = await asyncio.to_thread(certificate_file.read_bytes)
            write_private_file(certificates.get_previous_file(certificate_file), content)
        certificates.install_certificate(files, issued.certificate)
        _logger.info("renewed certificate_file=%s", certificate_file)
    return certificates.get_renewal_time(certificate_file) - channel.get_gateway_time()


async def refresh_statement(state: SellerState, channel: Channel) -> None:
    """Fetch and store the account statement, if the clinic has asked for it."""
    if not state.get_settings().is_statement_requested:
        return
    request = StatementRequest(MAX_STATEMENT_ENTRY_COUNT)
    statement = await channel.send_request(
        request, Statement, timeout_seconds=REQUEST_TIMEOUT_SECONDS
    )
    with state.edit_settings() as settings:
        settings.is_statement_requested = False
        state.put_document(StoredStatement(statement, time.time()))
