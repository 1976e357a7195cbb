"""Copies each party's status, and the pause of settlement, from the directory to the ledger.

The two writes are not atomic. The operator's request makes both, and `reconcile_suspensions`
completes a request whose node failed between them.
"""

import asyncio
from dataclasses import dataclass, field

from lattice_exchange.exchange.parties.accounts import build_account_id
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.errors import ErrorCode

RECONCILE_INTERVAL_SECONDS = 2.0


@dataclass(kw_only=True)
class SuspensionService:
    """Keeps the ledger's accounts in step with this node's directory."""

    ledger: Ledger
    directory: Directory
    payments: PaymentService
    _applied: dict[str, int] = field(default_factory=dict, init=False)

    async def apply_party_status(self, party_id: str) -> None:
        """Give the party's account its status in the directory, and void what it may not hold.

        The ledger ignores an older version of the directory than it has seen, so a delayed call
        cannot undo a later one.
        """
        party, version = self.directory.require_party(party_id), self.directory.version
        account = await self.ledger.set_account_suspended(
            build_account_id(party), party.status != "active", version=version
        )
        if account.is_suspended:
            seller_id = party_id if party.role == "seller" else None
            await asyncio.gather(
                *(
                    self.payments.void_payment(
                        payment.payment_id, ErrorCode.ACCOUNT_SUSPENDED, seller_id
                    )
                    for payment in await self.ledger.list_held_payments()
                    if party_id in (payment.buyer_id, *(line.seller_id for line in payment.lines))
                )
            )

    async def apply_settlement_pause(self) -> None:
        """Give the ledger the directory's `settlement_paused`, unless it has a later version."""
        await self.ledger.set_settlement_paused(
            self.directory.settings.settlement_paused, version=self.directory.version
        )

    async def apply_revocation(self, owner: Identity) -> None:
        """Make the ledger refuse the commands of `owner` that predate this directory version."""
        if owner.role == "operator":
            await self.apply_settlement_pause()
        elif owner.role == "buyer":
            await self.apply_party_status(owner.party_id)

    async def reconcile_suspensions(self) -> None:
        """Apply the pause if the ledger disagrees, and each change of a status that it lacks.

        An account that has a change's version ignores every delayed command, so it is not read
        again until its party's next change.
        """
        head = await self.ledger.get_head()
        await self.directory.refresh_state()
        if head.is_paused != self.directory.settings.settlement_paused:
            await self.apply_settlement_pause()
        for party_id, version in self.directory.status_versions.items() - self._applied.items():
            party = self.directory.require_party(party_id)
            account = await self.ledger.get_account(build_account_id(party))
            is_equal = account.is_suspended == (party.status != "active")
            if is_equal and account.suspension_version >= version:
                self._applied[party_id] = version
            else:
                await self.apply_party_status(party_id)
