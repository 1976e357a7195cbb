"""Outcome audits: a fresh pilot on purchased commitments, scored before any funds move.

Proofs tie a sketch to a table, but nothing ties a pilot's updates to it. A seller whose solo pilots
were better than its table cannot repeat them at will, so a random share of the payments that rely
on pilots must see them reproduced. The audit's pilot is stored, and later purchases reuse it.
"""

import asyncio
import math
import random
import time

from lattice_exchange.exchange import worker_state
from lattice_exchange.exchange.audits.reports import build_report_puts, derive_audit_id
from lattice_exchange.exchange.cache_files import FilePath
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement.refunds import compute_paid_gain
from lattice_exchange.exchange.training.runner import (
    PilotJob,
    PilotRunner,
    build_candidate,
    choose_attempt,
)
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine
from lattice_exchange.valuation.delivery import compute_model_gain
from lattice_exchange.valuation.pilot_planning import (
    SOLO_WIDTH,
    get_pilot_width,
    plan_outcome_pilot,
)
from lattice_exchange.valuation.pilots import PilotPlan, PilotResult, decode_parameters

OUTCOME_AUDIT_FAILED_REASON = "outcome_audit_failed"

LearningCurve = list[tuple[float, float]]  # (effective size, gain), in order of size

_MIN_GAIN_AT_RISK = 0.5
_UNAUDITED_TABLE_FACTOR = 3.0
_HIGH_PRICE_POINTS = 10.0
_SHORTFALL_MARGIN_POINTS = 4.0
_MIN_POINTS_PER_DOUBLING = 3.0

_random = random.SystemRandom()


def compute_least_expected_gain(solo_curves: list[LearningCurve], effective_size: float) -> float:
    """Return the gain below which a pilot of `effective_size` contradicts the solo pilots.

    A mix of honest sellers should do no worse than its weakest member did at the same size.
    """
    expected_gains = []
    for curve in solo_curves:
        (first_size, first_gain), (last_size, last_gain) = curve[0], curve[-1]
        doubling_count = math.log2(max(first_size / effective_size, 1.0))
        observed_slope = (last_gain - first_gain) / max(math.log2(last_size / first_size), 1.0)
        slope = max(2 * observed_slope, _MIN_POINTS_PER_DOUBLING)
        expected_gains.append(min(gain for _, gain in curve) - slope * doubling_count)
    return min(expected_gains, default=-math.inf) - _SHORTFALL_MARGIN_POINTS


class OutcomeAuditor:
    """Selects payments for an outcome audit, and runs it."""

    def __init__(self, node: NodeContext, runner: PilotRunner) -> None:
        self._node = node
        self._runner = runner

    def draw_selection(self, quote: Quote) -> bool:
        """Decide at random whether to audit `quote`: more often for high prices and new tables."""
        if compute_paid_gain(quote) - quote.surrogate_gain < _MIN_GAIN_AT_RISK:
            return False
        probability = self._node.config.market.outcome_audit_share
        probability *= max(1.0, quote.priced_gain / _HIGH_PRICE_POINTS)
        if not all(self._node.evidence.has_outcome_pilot(x.commitment_id) for x in quote.lines):
            probability *= _UNAUDITED_TABLE_FACTOR
        return _random.random() < probability

    async def audit_purchase(self, payment: Payment, quote: Quote) -> str | None:
        """Return the reason to void `payment`, or None if it may proceed."""
        if (plan := await self._plan_pilot(quote)) is None:
            return None  # No budget remains for a pilot, and sales continue from stored evidence.
        result = await self._run_pilot(plan)
        trained_ids = () if result is None else result.seller_ids
        absent_lines = [line for line in quote.lines if line.seller_id not in trained_ids]
        if result is None or absent_lines or not result.checkpoints:
            failure: str | None = "the seller did not take part in the pilot"
        else:
            failure = await self._find_shortfall(quote, result)
        await self._record_reports(payment, absent_lines or quote.lines, failure)
        return None if failure is None else OUTCOME_AUDIT_FAILED_REASON

    async def _plan_pilot(self, quote: Quote) -> PilotPlan | None:
        node, schema = self._node, self._node.schemas.get_schema()
        task = await node.tasks.get_task(quote.buyer_id, quote.task_id)
        await node.evidence.refresh()
        return await asyncio.to_thread(
            plan_outcome_pilot,
            [build_candidate(node, x.seller_id, x.commitment_id, "pilot") for x in quote.lines],
            dimension=schema.dimension,
            class_count=schema.class_count,
            hidden_units=SOLO_WIDTH if get_pilot_width(task.model) else 0,
        )

    async def _run_pilot(self, plan: PilotPlan) -> PilotResult | None:
        """Return the stored result or a new one; None if the mix has used up its attempts."""
        if (attempt := choose_attempt(self._node, plan)) is None:
            return None
        if self._node.evidence.get_pilot_entry(attempt.pilot_id) is None:
            await self._runner.run_job(await self._runner.submit_job(PilotJob("outcome", attempt)))
        (result,) = await self._node.evidence.get_pilot_results([attempt.pilot_id])
        return result

    async def _find_shortfall(self, quote: Quote, result: PilotResult) -> str | None:
        node = self._node
        solo_pilot_ids = [
            pilot_id
            for line in quote.lines
            for pilot_id in node.evidence.get_solo_pilot_ids(line.commitment_id)
            if (entry := node.evidence.get_pilot_entry(pilot_id)) is not None
            and entry.hidden_units == result.architecture.hidden_units
        ]
        solo_results = await node.evidence.get_pilot_results(solo_pilot_ids)
        task_file = await node.tasks.get_task_file(quote.buyer_id, quote.task_id)
        curve, *solo_curves = await node.workers.run(
            _score_pilots, task_file, [result, *solo_results]
        )
        least_gain = compute_least_expected_gain(solo_curves, effective_size=curve[-1][0])
        # Sellers read their audit reports, so the reason has no figure from the buyer's task.
        is_short = max(gain for _, gain in curve) < least_gain
        return "the pilot fell clearly short of the solo pilots" if is_short else None

    async def _record_reports(
        self, payment: Payment, lines: list[QuoteLine], failure: str | None
    ) -> None:
        """Log the result for review. A buyer chose the task, so it is no mark on a seller."""
        reports = [
            AuditReport(
                audit_id=derive_audit_id(
                    payment.created_at, f"{payment.payment_id}/{line.seller_id}"
                ),
                seller_id=line.seller_id,
                commitment_id=line.commitment_id,
                kind="outcome",
                outcome="passed" if failure is None else "failed",
                reason=failure or "",
                created_at=time.time(),
                payment_id=payment.payment_id,
            )
            for line in lines
        ]
        await self._node.store.put_many(
            [put for x in reports for put in build_report_puts(x, counts_against_seller=False)]
        )


def _score_pilots(task_file: FilePath, results: list[PilotResult]) -> list[LearningCurve]:
    session = worker_state.load_valuator(task_file).session
    return [
        [
            (
                checkpoint.effective_size,
                compute_model_gain(
                    session, result.architecture, decode_parameters(checkpoint.parameters)
                ),
            )
            for checkpoint in result.checkpoints
        ]
        for result in results
    ]
