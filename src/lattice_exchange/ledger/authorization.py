"""Orders a command after the revocations that its node has checked its API key against.

The keys are in the directory, outside the ledger's transactions. Before a revocation returns, it
therefore writes its directory version to the ledger: to its buyer's `suspension_version`, or to
`pause_version` for the operator. A command that was authorized at an earlier version is refused.
"""

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class StaleAuthorizationError(LatticeError):
    """The command changed nothing. Its key must be checked again at `directory_version`."""

    def __init__(self, directory_version: int) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, "the API keys changed during the request")
        self.directory_version = directory_version


class Authorization(msgspec.Struct, frozen=True):
    """A key was valid at `directory_version`, and is so until `expires_at` at the latest."""

    directory_version: int
    expires_at: float

    def require_current(self, ledger_version: int, now: float) -> None:
        """Refuse if the ledger has seen a later directory version, or the key has expired."""
        if self.directory_version < ledger_version or now >= self.expires_at:
            raise StaleAuthorizationError(ledger_version)
