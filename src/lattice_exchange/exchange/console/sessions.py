"""Console sessions, which any node can resume.

The store holds the API key encrypted under the session token, and only the browser holds the
token. Each request authenticates the key again, so a revocation ends its sessions at once.
"""

import msgspec
from cryptography.fernet import Fernet

from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store

SESSION_LIFETIME_SECONDS = 12 * 3_600


class _Session(msgspec.Struct, frozen=True):
    encrypted_api_key: bytes
    expires_at: float
    format_version: int = 1


async def create_session(store: Store, api_key: str) -> str:
    """Store a session for an authenticated `api_key`, and return its token."""
    token = Fernet.generate_key().decode().rstrip("=")  # A cookie value has no padding.
    expires_at = store.read_time() + SESSION_LIFETIME_SECONDS
    session = _Session(_create_cipher(token).encrypt(api_key.encode()), expires_at)
    await store.put_document(
        _build_key(token), msgspec.msgpack.encode(session), expires_at=expires_at
    )
    return token


async def get_api_key(store: Store, token: str, *, allow_stale: bool = False) -> str:
    """Return the API key of the session, or raise `unauthenticated`."""
    session = await store.get_object(_build_key(token), _Session, allow_stale=allow_stale)
    if session is None or session.expires_at < store.read_time():
        raise LatticeError(ErrorCode.UNAUTHENTICATED, "the session has ended")
    return _create_cipher(token).decrypt(session.encrypted_api_key).decode()


async def delete_session(store: Store, token: str) -> None:
    """End the session on every node."""
    await store.delete_document(_build_key(token))


def derive_csrf_token(token: str) -> str:
    """Return the value that the session's forms carry. It does not reveal `token`."""
    return hash_secret(f"csrf:{token}")


def _create_cipher(token: str) -> Fernet:
    return Fernet(f"{token}=")


def _build_key(token: str) -> str:
    return f"console-session/{hash_secret(token)}"
