"""The ledger as an exchange node uses it."""

import asyncio
from collections.abc import Iterable, Mapping

from lattice_exchange.ledger.account_rules import (
    SetAccountSuspended,
    SetSettlementPaused,
    TransferFunds,
)
from lattice_exchange.ledger.authorization import Authorization
from lattice_exchange.ledger.catalogue import CatalogueReader
from lattice_exchange.ledger.committer import MAX_BATCH_SIZE, Committer
from lattice_exchange.ledger.idempotency import RefusePayment
from lattice_exchange.ledger.listing_rules import DelistCommitment, PublishCommitment
from lattice_exchange.ledger.payment_rules import (
    EXPIRY_VOID_REASON,
    HoldPayment,
    ReleaseCredits,
    SettlePayment,
    VoidPayment,
)
from lattice_exchange.ledger.policy_rules import RecordPolicy, SellerPolicy
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.receipt_rules import AbandonDelivery
from lattice_exchange.ledger.spending_rules import THRESHOLD_DETAIL
from lattice_exchange.ledger.types import (
    Account,
    Catalogue,
    EntryKind,
    JournalEntry,
    JournalPosition,
    Listing,
    Payment,
    PaymentLine,
    Transfer,
)
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.base import MarketClock, Store


class Ledger(LedgerReader):
    """Commands and queries on the ledger in `store`. Any number of processes may share it.

    Every command is idempotent and returns only after a quorum of replicas has it on disk. A
    refusal is a `LatticeError`. `OUTCOME_UNKNOWN` means that the same call should be repeated.
    """

    def __init__(self, store: Store, clock: MarketClock | None = None) -> None:
        super().__init__(store)
        self._clock = clock or store.read_time
        self._committer = Committer(store, self._clock)
        self._catalogue_reader = CatalogueReader(store)

    async def close(self) -> None:
        """Cancel pending calls. The store stays open."""
        await self._committer.close()
        await self._catalogue_reader.close()

    def confirm_position(self, position: JournalPosition) -> None:
        """Record that a client is told of the entry at `position`."""
        self._committer.confirm_position(position)

    async def require_confirmed_history(self) -> None:
        """Raise `unavailable` if the store lacks an entry that this node committed or reported."""
        await self._committer.require_confirmed_history()

    async def record_deposit(
        self,
        account_id: str,
        amount_cents: int,
        *,
        idempotency_key: str,
        key_name: str | None = None,
        approved_by: str | None = None,
        threshold_cents: int | None = None,
        authorization: Authorization | None = None,
        refusal: LatticeError | None = None,
    ) -> Transfer:
        """Add funds from outside the market, once for each `idempotency_key`."""
        command = TransferFunds(
            EntryKind.DEPOSIT,
            account_id,
            amount_cents,
            idempotency_key,
            key_name=key_name,
            approved_by=approved_by,
            threshold_cents=threshold_cents,
            authorization=authorization,
            refusal=refusal,
        )
        return await self._committer.submit_command(command)

    async def record_withdrawal(
        self,
        account_id: str,
        amount_cents: int,
        *,
        idempotency_key: str,
        allow_suspended: bool = False,
        key_name: str | None = None,
        approved_by: str | None = None,
        threshold_cents: int | None = None,
        authorization: Authorization | None = None,
        refusal: LatticeError | None = None,
    ) -> Transfer:
        """Remove available funds from the market, once for each `idempotency_key`."""
        command = TransferFunds(
            EntryKind.WITHDRAWAL,
            account_id,
            amount_cents,
            idempotency_key,
            allow_suspended,
            key_name,
            approved_by,
            threshold_cents,
            authorization,
            refusal,
        )
        return await self._committer.submit_command(command)

    async def import_transfer(self, entry: JournalEntry) -> Transfer:
        """Repeat the lost deposit or withdrawal of `entry`, once for its idempotency key."""
        threshold_cents = entry.details.get(THRESHOLD_DETAIL)
        command = TransferFunds(
            EntryKind.DEPOSIT if entry.kind is EntryKind.DEPOSIT else EntryKind.WITHDRAWAL,
            entry.postings[0].account_id,
            entry.amount_cents,
            entry.reference,
            allow_suspended=True,
            key_name=entry.details.get("key_name"),
            approved_by=entry.details.get("approved_by"),
            threshold_cents=None if threshold_cents is None else int(threshold_cents),
            confirmed_at=entry.timestamp,
        )
        return await self._committer.submit_command(command)

    async def hold_payment(
        self,
        *,
        buyer_id: str,
        idempotency_key: str,
        quote_id: str,
        quote_expires_at: float,
        amount_cents: int,
        lines: Iterable[PaymentLine],
        hold_seconds: float = 600.0,
        task_id: str | None = None,
        credits: Mapping[str, int] | None = None,
        free_deliveries_per_day: int | None = None,
        key_name: str | None = None,
        monthly_limits: Mapping[str, int | None] | None = None,
        authorization: Authorization | None = None,
    ) -> Payment:
        """Move the price of a verified quote into escrow.

        If the quote already has a payment, return that payment in its current state, also for a
        new key and after the quote has expired.

        Raises:
            LatticeError: `QUOTE_EXPIRED`, `COMMITMENT_REPLACED`, `INSUFFICIENT_FUNDS`,
                `SPENDING_LIMIT_EXCEEDED`, `QUOTE_OUTDATED`, `ACCOUNT_SUSPENDED` or
                `SETTLEMENT_PAUSED`, each final for `idempotency_key`; or `IDEMPOTENCY_CONFLICT`
                if the key was used for another quote.
            FreeDeliveryQuotaError: It is not final.
        """
        command = HoldPayment(
            buyer_id,
            idempotency_key,
            quote_id,
            float(quote_expires_at),
            amount_cents,
            tuple(lines),
            float(hold_seconds),
            task_id,
            dict(credits or {}),
            free_deliveries_per_day,
            key_name,
            dict(monthly_limits or {}),
            authorization,
        )
        return await self._committer.submit_command(command)

    async def settle_payment(
        self,
        payment_id: str,
        audited_commitment_ids: Iterable[str],
        pilot_seller_ids: Iterable[str] = (),
    ) -> Payment:
        """Credit the sellers of a held payment, whose credits stay pending until delivery.

        The result is voided instead if it has expired, a commitment is no longer listed, a party is
        suspended, or a seller's policy excludes the buyer or the pilots of `pilot_seller_ids`.

        Raises:
            LatticeError: `SETTLEMENT_PAUSED`, or `AUDIT_FAILED` if a line's commitment is not in
                `audited_commitment_ids`. The payment stays held.
        """
        command = SettlePayment(
            payment_id, frozenset(audited_commitment_ids), frozenset(pilot_seller_ids)
        )
        return await self._committer.submit_command(command)

    async def void_payment(
        self, payment_id: str, reason: str, seller_id: str | None = None
    ) -> Payment:
        """Return the escrow to the buyer. A payment that is already final is returned as it is."""
        return await self._committer.submit_command(VoidPayment(payment_id, str(reason), seller_id))

    async def refuse_payment(
        self, buyer_id: str, idempotency_key: str, quote_id: str, refusal: LatticeError
    ) -> None:
        """Make `refusal` final for an unused `idempotency_key`, unless the quote has a payment."""
        command = RefusePayment(buyer_id, idempotency_key, quote_id, refusal)
        await self._committer.submit_command(command)

    async def void_expired_payments(self) -> list[Payment]:
        """Void the held payments past their deadline, and return them. Needs no lease."""
        held, now = await self.list_held_payments(), self._clock()
        expired = [payment for payment in held if payment.expires_at <= now]
        results: list[Payment] = []
        for start in range(0, len(expired), MAX_BATCH_SIZE):
            results += await asyncio.gather(
                *[
                    self.void_payment(payment.payment_id, EXPIRY_VOID_REASON)
                    for payment in expired[start : start + MAX_BATCH_SIZE]
                ]
            )
        return [payment for payment in results if payment.void_reason == EXPIRY_VOID_REASON]

    async def release_credits(
        self, payment_id: str, refunds: Mapping[str, int] | None = None
    ) -> Payment:
        """Record delivery: return `refunds` (cents by seller ID) to the buyer, unlock the rest.

        Only the first call for a payment has an effect.
        """
        return await self._committer.submit_command(ReleaseCredits(payment_id, dict(refunds or {})))

    async def abandon_delivery(self, payment_id: str) -> None:
        """Release an imported payment without a refund, and record that its model is lost."""
        await self._committer.submit_command(AbandonDelivery(payment_id))

    async def publish_commitment(
        self, seller_id: str, commitment_id: str, version: int | None = None
    ) -> Listing:
        """List a commitment, replacing the seller's previous one.

        Raises:
            LatticeError: `COMMITMENT_REPLACED` if this commitment was replaced or delisted, or
                `version` does not exceed the current one.
        """
        return await self._committer.submit_command(
            PublishCommitment(seller_id, commitment_id, version)
        )

    async def delist_commitment(self, seller_id: str, commitment_id: str, reason: str) -> Listing:
        """Stop sales of `commitment_id`. Has no effect if the seller has since replaced it."""
        command = DelistCommitment(seller_id, commitment_id, str(reason))
        return await self._committer.submit_command(command)

    async def record_policy(self, seller_id: str, policy: SellerPolicy) -> None:
        """Make `policy` decide every later payout, unless a newer version is stored."""
        await self._committer.submit_command(RecordPolicy(seller_id, policy))

    async def get_catalogue(self) -> Catalogue:
        """Return the commitments listed at one instant of this call. Callers share one read."""
        return await self._catalogue_reader.get_catalogue()

    def get_cached_catalogue(self) -> Catalogue:
        """Return the catalogue as of this node's latest read, which may be outdated."""
        return self._catalogue_reader.cached_catalogue

    async def get_partial_catalogue(self) -> tuple[Catalogue, frozenset[str]]:
        """Return the catalogue without a primary, and the sellers for which it may be outdated."""
        return await self._catalogue_reader.get_partial_catalogue()

    async def set_settlement_paused(self, is_paused: bool, *, version: int) -> None:
        """Stop or resume all holds and payouts, unless a higher `version` has applied."""
        await self._committer.submit_command(SetSettlementPaused(is_paused, version))

    async def set_account_suspended(
        self, account_id: str, is_suspended: bool, *, version: int
    ) -> Account:
        """Block or unblock one account, unless a call with a higher `version` has applied."""
        return await self._committer.submit_command(
            SetAccountSuspended(account_id, is_suspended, version)
        )
