"""Checks a request's API key again at the position where its change commits."""

import math
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import TypeVar

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.authorization import Authorization, StaleAuthorizationError
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import StoreError

T = TypeVar("T")

_MAX_ATTEMPT_COUNT = 8


@dataclass(frozen=True)
class Caller:
    """The author of a change.

    Attributes:
        key_hash: Tells a primary key from its successor, which has the same `identity`.
        approval_id: The approved request that the change carries out.
    """

    directory: Directory
    identity: Identity
    key_hash: str | None = None
    approval_id: str | None = None

    def require_valid_key(self) -> None:
        """Refuse if the key or the approval has ended, as of the directory's latest refresh."""
        directory, identity = self.directory, self.identity
        if self.approval_id is not None:
            directory.approvals.require_usable(self.approval_id)
        is_replaced = self.key_hash is not None and directory.find_identity(self.key_hash) is None
        if is_replaced or not directory.keys.is_active(identity, identity.key_name):
            message = f"the key {identity.key_name!r} is revoked, or has expired"
            raise LatticeError(ErrorCode.UNAUTHENTICATED, message)

    def require_access(self) -> None:
        """Like `require_valid_key`, and refuse an inactive party too."""
        self.require_valid_key()
        if self.identity.role != "operator":
            self.directory.require_active_party(self.identity.party_id)

    async def commit_command(self, submit: Callable[[Authorization], Awaitable[T]]) -> T:
        """Submit a command to the ledger, which applies it only while the key is valid.

        The ledger checks the party's status itself, so that it can store that refusal.
        """
        min_version = 0
        for _ in range(_MAX_ATTEMPT_COUNT):
            self.require_valid_key()
            lineage = self.directory.keys.list_lineage(self.identity)
            expires_at = min((key.expires_at or math.inf for key in lineage), default=math.inf)
            try:
                return await submit(
                    Authorization(max(self.directory.version, min_version), expires_at)
                )
            except StaleAuthorizationError as error:
                await self.directory.refresh_state()
                min_version = error.directory_version
        raise StaleAuthorizationError(min_version)

    async def commit_write(self, write: Callable[[Mapping[str, str | None]], Awaitable[T]]) -> T:
        """Make an operator's write, which must raise unless its `expected_revisions` hold."""
        condition = await self.directory.read_revocation_condition()
        while True:
            self.require_access()
            try:
                return await write(condition)
            except StoreError:
                raise
            except LatticeError:
                previous, condition = condition, await self.directory.read_revocation_condition()
                if condition == previous:
                    raise
