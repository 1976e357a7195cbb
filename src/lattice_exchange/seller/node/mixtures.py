"""Charges, computes, stores and sends the private mixture of a generation of pilots."""

import asyncio
import secrets
from typing import NamedTuple

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.privacy.cost_division import CostDivision
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import (
    MAX_MIXTURE_COUNT,
    MIN_MIXTURE_RHO,
    MixtureAnswer,
    MixtureRequest,
)
from lattice_exchange.seller.node.consent import require_consent
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.node.worker import Worker
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import CountRelease, MixtureRelease
from lattice_exchange.seller.state.segments import find_table_batches
from lattice_exchange.seller.state.sessions import close_mixture

MAX_ATTEMPT_COUNT = 4
_MAX_RETRY_BUDGET_SHARE = 0.75


class _Attempt(NamedTuple):
    """`noise_key` repeats a computation while the other fields are current."""

    erasure_count: int
    stored_counts: CountRelease | None
    noise_key: bytes


class MixtureService:
    """Charges before it reads a record, and sends at most one result for a `pilot_id`.

    The exchange can interrupt and time a computation. So a retry repeats it with the same noise,
    or else is charged.
    """

    def __init__(self, state: SellerState, replicator: SpendingReplicator, worker: Worker) -> None:
        self._state = state
        self._accountant = Accountant(state)
        self._replicator = replicator
        self._worker = worker
        self._lock = asyncio.Lock()
        # Never stored: with its answer, a key would reveal records that are erased later.
        self._attempts: dict[str, _Attempt] = {}

    async def answer_request(self, request: MixtureRequest, channel: Channel) -> MixtureAnswer:
        """Return the answer, which is stored before it is first sent."""
        async with self._lock:
            if (release := self._start_attempt(request)).state == "charged":
                await self._store_answer(request, release)
            self._attempts.pop(request.pilot_id, None)
        await self._replicator.confirm_checkpoint(channel)
        with self._state.open_transaction():
            release = self._open_release(request)
            if release.state == "stored":
                release.state = "sent"
                self._state.put_document(release, request.pilot_id)
                if release.erasure_count != self._state.get_settings().erasure_count:
                    # It is not computed again: this disk may be a backup from before it was sent.
                    close_mixture(self._state, release)
            return self._state.get_document(MixtureAnswer, request.pilot_id) or MixtureAnswer()

    def _start_attempt(self, request: MixtureRequest) -> MixtureRelease:
        with self._state.open_transaction():
            release = self._open_release(request)
            if release.state == "charged":
                release.attempt_count += 1
                self._state.put_document(release, request.pilot_id)
                attempt = self._plan_attempt(release)
                if attempt is None:
                    close_mixture(self._state, release)
        if release.state == "charged" and attempt is not None:  # Its charge is committed.
            self._attempts[release.pilot_id] = attempt
        return release

    def _plan_attempt(self, release: MixtureRelease) -> _Attempt | None:
        if release.attempt_count > MAX_ATTEMPT_COUNT:
            return None
        inputs = self._state.get_settings().erasure_count, self._state.get_document(CountRelease)
        if (previous := self._attempts.get(release.pilot_id)) and previous[:2] == inputs:
            return previous
        is_paid = release.attempt_count == 1 or self._charge_retry(release)
        return _Attempt(*inputs, secrets.token_bytes()) if is_paid else None

    def _charge_retry(self, release: MixtureRelease) -> bool:
        """Charge the training budget, since audits rely on the pilot budget.

        If that cannot afford `release.rho`, the retry has more noise, which its answer states.
        """
        budget = self._accountant.get_unreserved_budget()
        shares = dict(zip(release.batch_ids, release.cost_shares, strict=True))
        rho = min(budget.compute_remaining_rho(key, "training") / x for key, x in shares.items())
        if (rho := min(release.rho, _MAX_RETRY_BUDGET_SHARE * rho)) < MIN_MIXTURE_RHO:
            return False
        costs = {key: compute_gaussian_curve(share * rho) for key, share in shares.items()}
        self._accountant.charge_batches(costs, "training")
        release.retry_rho = rho
        self._state.put_document(release, release.pilot_id)
        return True

    async def _store_answer(self, request: MixtureRequest, release: MixtureRelease) -> None:
        state = self._state
        generation = state.get_store_version().generation
        noise_key = self._attempts[request.pilot_id].noise_key
        answer = MixtureAnswer(await self._worker.run_job("compute_mixture", release, noise_key))
        with state.open_transaction():
            if (release := self._open_release(request)).state == "closed":
                return
            if state.get_store_version().generation != generation:
                raise RefusedError(RefusalCode.UNAVAILABLE)  # It may have read an erased record.
            release.state, release.erasure_count = "stored", state.get_settings().erasure_count
            state.put_document(release, request.pilot_id)
            state.put_document(answer, request.pilot_id)
            # A backup that has only the charge is then behind the checkpoint, and cannot answer.
            self._accountant.record_answered_round()
            stored = [x for x in state.get_all(MixtureRelease) if x.state in ("stored", "sent")]
            for item in sorted(stored, key=lambda x: x.sequence_number)[1 : 1 - MAX_MIXTURE_COUNT]:
                close_mixture(state, item)

    def _open_release(self, request: MixtureRequest) -> MixtureRelease:
        """Check the consent and the table, and charge `request.rho` unless a release exists."""
        require_consent(self._state, "pilot")
        if (unit_counts := find_table_batches(self._state, request.table_id)) is None:
            raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)
        release = self._state.get_document(MixtureRelease, request.pilot_id)
        if release is not None and release.table_id != request.table_id:
            raise RefusedError(RefusalCode.CONFLICT)
        return release or self._charge_release(request, unit_counts)

    def _charge_release(
        self, request: MixtureRequest, unit_counts: dict[int, int]
    ) -> MixtureRelease:
        if request.rho < MIN_MIXTURE_RHO:
            raise RefusedError(RefusalCode.UNKNOWN_PILOT)
        budget = self._accountant.get_unreserved_budget()
        division = CostDivision.from_budget(budget, "pilot", unit_counts)
        shares = division.cost_shares
        costs = {key: compute_gaussian_curve(share * request.rho) for key, share in shares.items()}
        if not (costs and all(budget.can_afford(key, "pilot", x) for key, x in costs.items())):
            raise RefusedError(RefusalCode.BUDGET_EXCEEDED)
        self._accountant.charge_batches(costs, "pilot")
        release = MixtureRelease(
            request.pilot_id,
            request.table_id,
            sequence_number=len(self._state.get_all(MixtureRelease)),
            rho=request.rho,
            batch_ids=tuple(shares),
            cost_shares=tuple(shares.values()),
            unit_count=sum(unit_counts.values()),
        )
        self._state.put_document(release, request.pilot_id)
        return release
