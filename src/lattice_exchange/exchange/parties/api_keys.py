"""Generation and hashing of API keys and join tokens."""

import base64
import hashlib
import secrets


def generate_secret(prefix: str) -> str:
    """Return a new 256-bit secret that starts with `prefix`, such as `lxk` for an API key."""
    return encode_secret(prefix, secrets.token_bytes(32))


def encode_secret(prefix: str, secret_bytes: bytes) -> str:
    """Return the text form of `secret_bytes`, which starts with `prefix`."""
    return f"{prefix}_{base64.urlsafe_b64encode(secret_bytes).decode().rstrip('=')}"


def hash_secret(secret: str) -> str:
    """Return the digest that is stored instead of `secret`.

    A secret has 256 bits of entropy, so a slow password hash would add nothing.
    """
    return hashlib.sha256(secret.encode()).hexdigest()
