"""Secrets that every node computes alike. They do not change with a signing key."""

import hmac

import msgspec


class DerivationSecret:
    """The key of the market's enrollment seeds, authentication codes and admission secrets."""

    def __init__(self, secret: bytes) -> None:
        self._secret = secret

    def derive_secret(self, purpose: str, *parts: str) -> bytes:
        """Return 32 bytes that are equal on all nodes, and unpredictable without the key."""
        return hmac.digest(self._secret, msgspec.json.encode([purpose, *parts]), "sha256")
