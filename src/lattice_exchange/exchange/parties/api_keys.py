"""Generation and hashing of API keys and join tokens."""

import hashlib
import secrets


def generate_secret(prefix: str) -> str:
    """Return a new 256-bit secret that starts with `prefix`, such as `lxk` for an API key."""
    return f"{prefix}_{secrets.token_urlsafe(32)}"


def hash_secret(secret: str) -> str:
    """Return the digest that is stored instead of `secret`.

    A secret has 256 bits of entropy, so a slow password hash would add nothing.
    """
    return hashlib.sha256(secret.encode()).hexdigest()
