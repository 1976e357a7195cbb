"""Outcome audits: a fresh pilot on each purchased commitment, scored before any funds move.

Proofs tie a sketch to a table, but nothing ties a pilot's updates to it. A seller whose solo pilots
were better than its table cannot repeat them at will, so a random share of the payments that rely
on pilots must see them reproduced. A commitment's audit pilot is stored, and later audits reuse it.
"""

import asyncio
import random
import time
from dataclasses import dataclass, replace
from enum import Enum

from lattice_exchange.exchange.audits.reports import build_report_puts, derive_audit_id
from lattice_exchange.exchange.background import Clock
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.training.runner import (
    PilotJob,
    PilotRunner,
)
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, PilotResult
from lattice_exchange.valuation.pilots.models import select_best_result
from lattice_exchange.valuation.pilots.planning import PilotCandidate, plan_outcome_pilot
from lattice_exchange.valuation.pilots.shortfall import (
    has_operator_shortfall,
    has_shortfall,
    is_informative,
)

OUTCOME_AUDIT_FAILED_REASON = "outcome_audit_failed"

_MIN_GAIN_AT_RISK = 0.5
_UNAUDITED_TABLE_FACTOR = 3.0
_HIGH_PRICE_POINTS = 10.0
_MAX_AUDITED_LINE_COUNT = 4

_random = random.SystemRandom()


class _Verdict(Enum):
    """The reason in a report. Sellers read it, so it has no figure from the buyer's task."""

    PASSED = ""
    ABSENT = "the seller did not take part in the pilot"
    SHORTFALL = "the pilot fell clearly short of the solo pilot on the buyer's task"
    CONFIRMED_SHORTFALL = "the pilot fell clearly short of the solo pilot on the operator's task"


@dataclass(kw_only=True)
class OutcomeAuditor:
    """Selects payments for an outcome audit, and runs it."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    evidence: EvidenceStore
    presence: PresenceView
    workers: WorkerPool
    market_cache: MarketCache
    tasks: TaskService
    runner: PilotRunner
    clock: Clock = time.time

    def draw_selection(self, quote: Quote) -> bool:
        """Decide at random whether to audit `quote`: more often for high prices and new tables."""
        if quote.paid_gain - quote.surrogate_gain < _MIN_GAIN_AT_RISK:
            return False
        probability = self.config.outcome_audit_share
        probability *= max(1.0, quote.priced_gain / _HIGH_PRICE_POINTS)
        if not all(self.evidence.has_outcome_pilot(x.commitment_id) for x in quote.lines):
            probability *= _UNAUDITED_TABLE_FACTOR
        return _random.random() < probability

    async def audit_purchase(self, payment: Payment, quote: Quote) -> str | None:
        """Audit the largest lines. Return the ID of a seller that fails, or None."""
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        await self.evidence.refresh_index()
        lines = sorted(quote.lines, key=lambda line: -line.amount_cents)[:_MAX_AUDITED_LINE_COUNT]
        verdicts = await asyncio.gather(
            *(self._audit_line(payment, quote, line, task.model.kind) for line in lines)
        )
        results = zip(lines, verdicts, strict=True)
        return next((line.seller_id for line, x in results if x is not _Verdict.PASSED), None)

    async def _audit_line(
        self, payment: Payment, quote: Quote, line: QuoteLine, kind: ModelKind
    ) -> _Verdict:
        solo_ids = self.evidence.get_solo_pilot_ids(line.commitment_id)
        results = await self.evidence.get_pilot_results(solo_ids)
        if (solo := select_best_result(results, is_mlp=kind == "mlp")) is None:
            return _Verdict.PASSED  # No pilot was priced.
        if (presence := self.presence.sellers.get(line.seller_id)) is None:
            # The payment stays held, and the sweep resumes it.
            raise LatticeError(ErrorCode.UNAVAILABLE, f"seller {line.seller_id} is offline")
        is_approved = "pilot" in presence.heartbeat.policy.approved_purposes
        candidate = self.runner.build_candidate(line.seller_id, line.commitment_id, "pilot")
        if not is_approved:
            candidate = replace(candidate, remaining_rho=presence.heartbeat.budget.fresh_pilot_rho)
        plan, is_affordable = await asyncio.to_thread(_plan_pilot, candidate, solo)
        result = await self._get_pilot(plan, may_start=is_approved and is_affordable)
        if result is None and not is_affordable:
            return _Verdict.PASSED
        verdict = _Verdict.ABSENT
        if result is not None:
            context_file = await self.market_cache.get_context_file()
            task_file = await self.tasks.get_task_file(quote.buyer_id, quote.task_id)
            verdict = await self.workers.run_urgent(
                _compare_pilots, context_file, task_file, result, solo
            )
        await self._record_verdict(payment, line, verdict)
        return verdict

    async def _get_pilot(self, plan: PilotPlan, *, may_start: bool) -> PilotResult | None:
        """Return a stored or new pilot that ran to its end; None if the seller finishes none.

        An outage can end a pilot early. Its under-trained model is no evidence against the seller.
        """
        truncated_ids: set[str] = set()
        while (attempt := self.runner.choose_attempt(plan, truncated_ids)) is not None:
            is_new = self.evidence.get_pilot_entry(attempt.pilot_id) is None
            if is_new and not may_start:
                break
            if is_new:
                job = await self.runner.submit_job(PilotJob("outcome", attempt))
                await self.runner.run_job(job)
            (result,) = await self.evidence.get_pilot_results([attempt.pilot_id])
            if result.is_complete:
                return result
            if is_new:
                break
            truncated_ids.add(attempt.pilot_id)
        return None

    async def _record_verdict(self, payment: Payment, line: QuoteLine, verdict: _Verdict) -> None:
        """Log the result. A buyer chose its task, so only the operator's task marks a seller."""
        commitment = await self.evidence.get_commitment(line.commitment_id)
        # An honest seller that has erased much of a class cannot repeat its earlier pilots.
        is_marked = verdict is _Verdict.CONFIRMED_SHORTFALL and not commitment.erased_counts
        report = AuditReport(
            audit_id=derive_audit_id(payment.created_at, f"{payment.payment_id}/{line.seller_id}"),
            seller_id=line.seller_id,
            commitment_id=line.commitment_id,
            kind="outcome",
            outcome="passed" if verdict is _Verdict.PASSED else "failed",
            reason=verdict.value,
            created_at=self.clock(),
            payment_id=payment.payment_id,
        )
        await self.store.put_many(build_report_puts(report, counts_against_seller=is_marked))
        if not is_marked:
            return
        # A reissue, an erasure or an append during the audit keeps the contradicted pilot.
        listing = (await self.ledger.get_catalogue()).listings.get(line.seller_id)
        await self.evidence.refresh_index()
        if listing and self.evidence.is_evidence_for(line.commitment_id, listing.commitment_id):
            await self.ledger.delist_commitment(
                line.seller_id, listing.commitment_id, OUTCOME_AUDIT_FAILED_REASON
            )


def _plan_pilot(candidate: PilotCandidate, solo: PilotResult) -> tuple[PilotPlan, bool]:
    """Return a plan, and whether the seller's budget pays for an informative one.

    Even without any budget, the plan has the ID under which an earlier pilot was stored.
    """
    if (plan := plan_outcome_pilot(candidate, solo)) is None:
        return _plan_pilot(replace(candidate, remaining_rho=1.0), solo)[0], False
    return plan, is_informative(plan)


def _compare_pilots(
    context_file: FilePath, task_file: FilePath, audit: PilotResult, solo: PilotResult
) -> _Verdict:
    task = worker_state.load_task(task_file)
    rows = task.restore_validation_rows()
    if not has_shortfall(task.scorer, rows, audit, solo, task.merge_classes):
        return _Verdict.PASSED
    context = worker_state.load_shared_object(context_file)
    is_confirmed = has_operator_shortfall(context, audit, solo)
    return _Verdict.CONFIRMED_SHORTFALL if is_confirmed else _Verdict.SHORTFALL
