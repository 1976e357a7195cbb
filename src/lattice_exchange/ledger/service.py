"""The ledger as an exchange node uses it."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec.structs import replace

from lattice_exchange.ledger.account_rules import (
    SetAccountSuspended,
    SetSettlementPaused,
    TransferFunds,
)
from lattice_exchange.ledger.catalogue import CatalogueReader
from lattice_exchange.ledger.committer import MAX_BATCH_SIZE, Committer
from lattice_exchange.ledger.idempotency import RefusePayment
from lattice_exchange.ledger.listing_rules import DelistCommitment, PublishCommitment
from lattice_exchange.ledger.payment_rules import (
    EXPIRY_VOID_REASON,
    AssignLineage,
    HoldPayment,
    ReleaseCredits,
    SettlePayment,
    VoidPayment,
)
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.types import (
    Account,
    Catalogue,
    EntryKind,
    Listing,
    Payment,
    PaymentLine,
    PaymentStatus,
    PurchaseScope,
    Transfer,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import CLOCK_TOLERANCE_SECONDS, Store
from lattice_exchange.store.purge_clock import ClockReading

# A smaller difference between `created_at` and a hold's appearance may be the delay of its commit.
_MAX_COMMIT_DELAY_SECONDS = 60.0


class Ledger(LedgerReader):
    """Commands and queries on the ledger in `store`. Any number of processes may share it.

    Every command is idempotent and returns only after a quorum of replicas has it on disk. A
    refusal is a `LatticeError`. `OUTCOME_UNKNOWN` means that the same call should be repeated.
    """

    def __init__(self, store: Store, clock: Callable[[], float] = time.time) -> None:
        super().__init__(store)
        self._clock = clock
        self._committer = Committer(store, clock)
        self._catalogue_reader = CatalogueReader(store)
        self._earlier_transfer_keys: set[str] | None = None
        # By payment ID, the monotonic time of the first sweep that found the payment held.
        self._observation_times: dict[str, float] = {}
        # By payment ID, the start of the last sweep that did not find the payment.
        self._earliest_hold_times: dict[str, ClockReading] = {}
        self._sweep_time = ClockReading(-math.inf, -math.inf)

    async def close(self) -> None:
        """Cancel pending calls. The store stays open."""
        await self._committer.close()
        await self._catalogue_reader.close()

    async def record_deposit(
        self, account_id: str, amount_cents: int, *, idempotency_key: str
    ) -> Transfer:
        """Add funds from outside the market, once for each `idempotency_key`."""
        command = TransferFunds(EntryKind.DEPOSIT, account_id, amount_cents, idempotency_key)
        return await self._submit_transfer(command)

    async def record_withdrawal(
        self,
        account_id: str,
        amount_cents: int,
        *,
        idempotency_key: str,
        allow_suspended: bool = False,
    ) -> Transfer:
        """Remove available funds from the market, once for each `idempotency_key`."""
        command = TransferFunds(
            EntryKind.WITHDRAWAL, account_id, amount_cents, idempotency_key, allow_suspended
        )
        return await self._submit_transfer(command)

    async def _submit_transfer(self, command: TransferFunds) -> Transfer:
        # One scan suffices, because each later key has an owner row, which the command reads.
        if self._earlier_transfer_keys is None:
            self._earlier_transfer_keys = await self.list_transfer_keys()
        is_key_used = command.idempotency_key in self._earlier_transfer_keys
        return await self._committer.submit_command(replace(command, is_key_used=is_key_used))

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
        scope: PurchaseScope | None = None,
    ) -> Payment:
        """Move the price of a verified quote into escrow.

        If the quote already has a payment, return that payment in its current state, also for a
        new key and after the quote has expired.

        Raises:
            LatticeError: `QUOTE_EXPIRED`, `COMMITMENT_REPLACED`, `INSUFFICIENT_FUNDS`,
                `ALREADY_PURCHASED`, `PURCHASE_REFUNDED`, `ACCOUNT_SUSPENDED` or
                `SETTLEMENT_PAUSED`, each final for `idempotency_key`; or `IDEMPOTENCY_CONFLICT` if
                the key was used for another quote.
        """
        command = HoldPayment(
            buyer_id,
            idempotency_key,
            quote_id,
            float(quote_expires_at),
            amount_cents,
            tuple(lines),
            float(hold_seconds),
            scope,
            self._store.measure_clock_lag(self._clock()),
        )
        return await self._committer.submit_command(command)

    async def settle_payment(
        self,
        payment_id: str,
        audited_commitment_ids: Iterable[str],
        scope: PurchaseScope | None = None,
    ) -> Payment:
        """Credit the sellers of a held payment, whose credits stay pending until delivery.

        The result is voided instead if it has expired, a commitment is no longer listed, a party is
        suspended, or a purchase that `scope` builds on was refunded.

        Raises:
            LatticeError: `SETTLEMENT_PAUSED`, or `AUDIT_FAILED` if a line's commitment is not in
                `audited_commitment_ids`, or `UNAVAILABLE` if it has expired only by this node's
                clock. The payment stays held.
        """
        command = SettlePayment(payment_id, frozenset(audited_commitment_ids), scope)
        payment = await self._committer.submit_command(command)
        if payment.status is PaymentStatus.HELD and (
            (deadline := self.compute_hold_deadline(payment)) > payment.expires_at
        ):
            payment = await self._committer.submit_command(replace(command, deadline=deadline))
        if payment.status is not PaymentStatus.HELD:
            return payment
        if not await self._confirm_expiry([payment]):
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"payment {payment_id} has expired only by this node's clock, which may be wrong",
            )
        return await self.void_payment(payment_id, EXPIRY_VOID_REASON)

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

    async def observe_held_payments(self) -> list[Payment]:
        """Return the held payments, and record when each appeared. Call it in every sweep."""
        sweep_time = ClockReading(self._clock(), time.monotonic())
        held = await self.list_held_payments()
        self._earliest_hold_times = {
            item.payment_id: self._get_earliest_hold_time(item) for item in held
        }
        self._sweep_time = sweep_time
        self._observation_times = {
            item.payment_id: self._observation_times.get(item.payment_id, time.monotonic())
            for item in held
        }
        return held

    def compute_hold_deadline(self, payment: Payment) -> float:
        """Return `expires_at`, or a later time if the holding node's clock was behind this one.

        A hold is younger than the last sweep that did not find it, by both clocks of this node.
        Its `clock_lag_seconds` dates it without a sweep, but never after its first observation,
        because the store's clock may have been ahead.
        """
        now, monotonic_now = self._clock(), time.monotonic()
        wall_time, monotonic_time = self._get_earliest_hold_time(payment)
        observation_time = self._observation_times.get(payment.payment_id, monotonic_now)
        relative_lag_seconds = payment.clock_lag_seconds - self._store.measure_clock_lag(now)
        start_time = max(
            min(wall_time, now - (monotonic_now - monotonic_time)),
            min(
                payment.created_at + relative_lag_seconds, now - (monotonic_now - observation_time)
            ),
        )
        lag_seconds = start_time - payment.created_at
        return payment.expires_at + (lag_seconds if lag_seconds > _MAX_COMMIT_DELAY_SECONDS else 0)

    async def void_expired_payments(self) -> list[Payment]:
        """Void the held payments past their deadline, and return them. Needs no lease."""
        now, held = self._clock(), await self.observe_held_payments()
        expired = await self._confirm_expiry(
            [item for item in held if self.compute_hold_deadline(item) <= now]
        )
        results: list[Payment] = []
        for start in range(0, len(expired), MAX_BATCH_SIZE):
            results += await asyncio.gather(
                *[
                    self.void_payment(payment.payment_id, EXPIRY_VOID_REASON)
                    for payment in expired[start : start + MAX_BATCH_SIZE]
                ]
            )
        return [payment for payment in results if payment.void_reason == EXPIRY_VOID_REASON]

    def _get_earliest_hold_time(self, payment: Payment) -> ClockReading:
        return self._earliest_hold_times.get(payment.payment_id, self._sweep_time)

    async def _confirm_expiry(self, payments: Sequence[Payment]) -> list[Payment]:
        """Return those of `payments`, all expired by this node's clock, for which another agrees.

        The monotonic clock ends a hold if it is the store's clock that is wrong.
        """
        if not payments:
            return []
        lead_seconds = time.time() - await self._store.read_purge_time()
        if lead_seconds <= CLOCK_TOLERANCE_SECONDS:
            return list(payments)
        store_time, now = self._clock() - lead_seconds, time.monotonic()
        return [
            item
            for item in payments
            if self.compute_hold_deadline(item) <= store_time
            or now - self._observation_times.get(item.payment_id, now)
            >= item.expires_at - item.created_at
        ]

    async def release_credits(
        self, payment_id: str, refunds: Mapping[str, int] | None = None
    ) -> Payment:
        """Record delivery: return `refunds` (cents by seller ID) to the buyer, unlock the rest.

        Only the first call for a payment has an effect.
        """
        return await self._committer.submit_command(ReleaseCredits(payment_id, dict(refunds or {})))

    async def assign_lineage(self, payment_id: str, scope: PurchaseScope) -> Payment:
        """Add a payment to the lineage of `scope`, unless it already has a lineage."""
        return await self._committer.submit_command(AssignLineage(payment_id, scope))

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

    async def get_catalogue(self) -> Catalogue:
        """Return the commitments listed at one instant of this call. Callers share one read."""
        return await self._catalogue_reader.get_catalogue()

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
