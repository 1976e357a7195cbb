"""Creates a node from a one-time token. Its key is generated here and never sent."""

import asyncio
import hashlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, closing
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
from websockets.exceptions import WebSocketException

from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_messages import (
    TRANSIENT_REFUSALS,
    IssuedCertificate,
    Join,
    RefusalCode,
    Welcome,
)
from lattice_exchange.protocol.network import certificates
from lattice_exchange.protocol.network.tls import create_anonymous_context, create_client_context
from lattice_exchange.seller.config import (
    CONFIG_FORMAT_VERSION,
    SellerConfig,
    resolve_config_paths,
    write_config,
)
from lattice_exchange.seller.node.diagnosis import explain_dial_failure
from lattice_exchange.seller.node.membership import request_schema, start_session
from lattice_exchange.seller.node.outbox import REQUEST_TIMEOUT_SECONDS, open_outbox
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.checkpoint_file import CheckpointFile
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Segment

CONFIG_FILE_NAME = "seller.toml"
_UNASSIGNED_ID = "unassigned"

ResultT = TypeVar("ResultT")


async def join_market(
    directory: Path,
    *,
    token: str,
    ca_file: Path,
    gateway_urls: Sequence[str],
    proxy_url: str | None = None,
    prepare_data_directory: Callable[[Path], None] = lambda _: None,
) -> SellerConfig:
    """Obtain a certificate and the schema, and write the node's configuration in `directory`.

    Repeating this after a failure is safe. With a new token, it replaces the key and the
    certificate, and keeps the node's records, budget and other settings.

    Args:
        prepare_data_directory: Is called before an existing data directory is opened.

    Raises:
        LatticeError: The token was refused, or no gateway could be reached.
    """
    for url in gateway_urls:
        if not url.startswith("wss://"):
            message = f"a gateway URL must be wss://HOST:PORT, not the API's URL; got {url!r}"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    settings: dict[str, object] = {"gateway_urls": gateway_urls}
    if proxy_url is not None:
        settings["proxy_url"] = proxy_url
    stored_config = _prepare_directory(directory, ca_file, settings)
    config = resolve_config_paths(stored_config, directory)
    prepare_data_directory(Path(config.data_directory))
    problems = []
    with closing(SellerState(Path(config.data_directory))) as state:
        for url in gateway_urls:
            try:
                return await _join_through(url, stored_config, state, token, directory, ca_file)
            except (OSError, WebSocketException, RefusedError) as error:
                if isinstance(error, RefusedError) and error.code not in TRANSIENT_REFUSALS:
                    raise _build_token_error(error.code) from None
                problems.append(f"{url}: {explain_dial_failure(config, url, error)}")
    raise LatticeError(ErrorCode.UNAVAILABLE, "\n".join(problems))


async def download_schema(config: SellerConfig, state: SellerState, schema_version: int) -> Welcome:
    """Ask the first reachable gateway for a schema. This would end a running node's session."""
    return await _call_gateway(
        config, state, partial(request_schema, schema_version=schema_version)
    )


async def upload_checkpoint(config: SellerConfig, state: SellerState) -> None:
    """Have the exchange store a stopped node's checkpoint. See `download_schema`."""
    replicator = SpendingReplicator(Accountant(state), CheckpointFile(config, state))

    async def confirm_checkpoint(channel: Channel) -> None:
        replicator.recover_checkpoint((await start_session(state, channel)).checkpoint)
        await replicator.confirm_checkpoint(channel)

    await _call_gateway(config, state, confirm_checkpoint)


async def _call_gateway(
    config: SellerConfig, state: SellerState, call: Callable[[Channel], Awaitable[ResultT]]
) -> ResultT:
    context, problems = create_client_context(config.tls), []
    for url in config.gateway_urls:
        try:
            async with _connect_to_gateway(config, state, url, context) as channel:
                return await call(channel)
        except (OSError, WebSocketException, RefusedError) as error:
            problems.append(f"{url}: {explain_dial_failure(config, url, error)}")
    raise LatticeError(ErrorCode.UNAVAILABLE, "\n".join(problems))


def _build_token_error(code: RefusalCode) -> LatticeError:
    cause = "has expired" if code is RefusalCode.TOKEN_EXPIRED else "is unknown, used or revoked"
    return LatticeError(
        ErrorCode.UNAUTHENTICATED,
        f"the token {cause}; the operator issues a new one with `lattice operator admit seller`",
    )


def _prepare_directory(directory: Path, ca_file: Path, settings: dict[str, object]) -> SellerConfig:
    """Return `settings` over those of any existing file, which may be incomplete."""
    config_file = directory / CONFIG_FILE_NAME
    defaults = {
        "seller_id": _UNASSIGNED_ID,
        "data_directory": "data",  # Relative, so that the directory can be moved.
        "tls": msgspec.to_builtins(certificates.get_tls_files(Path("tls"))),
    }
    fields = read_config_file(config_file, dict[str, object]) if config_file.exists() else {}
    try:
        create_anonymous_context(ca_file)
        config = msgspec.convert(defaults | fields | settings, SellerConfig)
    except OSError as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"ca_file {ca_file}: {error}") from None
    except msgspec.DecodeError as error:
        raise LatticeError(ErrorCode.INVALID_REQUEST, str(error)) from None
    require_format_version("SellerConfig", config.format_version, CONFIG_FORMAT_VERSION)
    return config


async def _join_through(
    url: str,
    stored_config: SellerConfig,
    state: SellerState,
    token: str,
    directory: Path,
    ca_file: Path,
) -> SellerConfig:
    config = resolve_config_paths(stored_config, directory)
    # Each token gets a new key, since the old one may have been stolen. A retry reuses it.
    key_file = Path(config.tls.key_file)
    token_hash = hashlib.sha256(token.encode()).hexdigest()[:16]
    new_key_file = key_file.with_name(f"join-{token_hash}.pem")
    request = Join(token, certificates.create_signing_request(new_key_file))
    async with _connect_to_gateway(
        config, state, url, create_anonymous_context(ca_file)
    ) as channel:
        issued = await channel.send_request(
            request, IssuedCertificate, timeout_seconds=REQUEST_TIMEOUT_SECONDS
        )
    if config.seller_id not in (_UNASSIGNED_ID, issued.seller_id) and state.get_all(Segment):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the token is for seller {issued.seller_id}, but this directory has the segments of "
            f"{config.seller_id}, and is unchanged; that token is now used up",
        )
    write_private_file(Path(config.tls.ca_file), await asyncio.to_thread(ca_file.read_bytes))
    write_private_file(key_file, new_key_file.read_bytes())
    certificates.install_certificate(config.tls, issued.certificate)
    for old_key_file in set(key_file.parent.glob("join-*.pem")) - {new_key_file}:
        old_key_file.unlink()
    config = msgspec.structs.replace(config, seller_id=issued.seller_id)
    write_config(
        directory / CONFIG_FILE_NAME,
        msgspec.structs.replace(stored_config, seller_id=issued.seller_id),
    )
    if state.get_settings().schema_hash is None:
        async with _connect_to_gateway(
            config, state, url, create_client_context(config.tls)
        ) as channel:
            await _fetch_schema(state, channel)
    return config


async def _fetch_schema(state: SellerState, channel: Channel) -> None:
    try:
        await start_session(state, channel)
    except RefusedError as error:
        if error.code is not RefusalCode.UNAUTHENTICATED:
            raise
        raise LatticeError(
            ErrorCode.UNAUTHENTICATED,
            "the token was accepted, but the node's certificate does not reach the gateway; exempt "
            "the gateway from any TLS inspection, and run `lattice seller join` again",
        ) from None


@asynccontextmanager
async def _connect_to_gateway(
    config: SellerConfig, state: SellerState, url: str, context: ssl.SSLContext
) -> AsyncIterator[Channel]:
    channel = await open_outbox(config, state, url, context)
    task = asyncio.create_task(channel.serve_requests(_refuse_request, lambda error: None))
    try:
        yield channel
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        await channel.close()


async def _refuse_request(request: Message) -> Message:
    raise RefusedError(RefusalCode.UNAVAILABLE)
