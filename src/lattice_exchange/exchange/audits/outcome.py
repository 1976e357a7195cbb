"""Outcome audits: a fresh pilot on each purchased commitment, scored before any funds move.

Proofs tie a sketch to a table, but nothing ties a pilot's updates to it. A seller whose solo pilots
were better than its table cannot repeat them at will, so a random share of the payments that rely
on pilots must see them reproduced. A commitment's audit pilot is stored, and later audits reuse it.

Several nodes may audit one payment at once. The first verdict that is stored binds all of them.
"""

import asyncio
import math
import random
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum, auto

import msgspec

from lattice_exchange.exchange.audits.audit_jobs import compare_pilots, is_audit_useless
from lattice_exchange.exchange.audits.audit_log import write_with_report
from lattice_exchange.exchange.audits.locks import OUTCOME_AUDIT_FAILED_REASON, delist_if_locked
from lattice_exchange.exchange.audits.outcome_pilots import MissingPilot, OutcomePilots
from lattice_exchange.exchange.audits.reports import build_report_puts, derive_audit_id
from lattice_exchange.exchange.audits.reviews import USELESS_UPDATES_REASON
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.presence_feed import PresenceFeed
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.training.runner import PilotRunner
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.store.base import MarketClock, Put, Store
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.models import select_best_result

_MIN_GAIN_AT_RISK = 0.5
_UNAUDITED_TABLE_FACTOR = 3.0
_HIGH_PRICE_POINTS = 10.0
_MAX_AUDITED_LINE_COUNT = 4
# Beyond the end of the payment's hold.
_VERDICT_RETENTION_SECONDS = 7 * 86_400
_SELECTION_PREFIX = "audit/selection/"

_random = random.SystemRandom()


class _Verdict(StrEnum):
    PASSED = auto()
    NOT_REQUIRED = auto()
    UNANSWERED = auto()
    NOT_APPROVED = auto()
    DECLINED = auto()
    OUTDATED = auto()
    SHORTFALL = auto()
    CONFIRMED_SHORTFALL = auto()
    # These two are stored as `DECLINED`, and differ from it only in their report.
    USELESS = auto()
    UNAFFORDABLE = auto()
    # Appended rows may explain this shortfall. It is stored as `SHORTFALL`, and has no report.
    INCONCLUSIVE = auto()


class _Selection(msgspec.Struct, frozen=True):
    """The sellers that a payment audits, and the kinds of pilot whose audit each of them owed."""

    seller_ids: list[str]
    format_version: int = 1
    due_kinds: dict[str, list[ModelKind]] = {}


class _StoredVerdict(msgspec.Struct, frozen=True):
    verdict: _Verdict
    format_version: int = 1


_VERDICTS_WITHOUT_PILOT = {
    MissingPilot.TOO_SMALL: _Verdict.NOT_REQUIRED,
    MissingPilot.UNANSWERED: _Verdict.UNANSWERED,
    MissingPilot.NOT_APPROVED: _Verdict.NOT_APPROVED,
    MissingPilot.DECLINED: _Verdict.DECLINED,
    MissingPilot.UNAFFORDABLE: _Verdict.UNAFFORDABLE,
}
_STORED_VERDICTS = {
    _Verdict.USELESS: _Verdict.DECLINED,
    _Verdict.UNAFFORDABLE: _Verdict.DECLINED,
    _Verdict.INCONCLUSIVE: _Verdict.SHORTFALL,
}
# The other verdicts get no report. Sellers read these, so none has a figure from the buyer's task.
_REPORT_REASONS = {
    _Verdict.PASSED: "",
    _Verdict.DECLINED: "the seller refused the pilot",
    _Verdict.USELESS: USELESS_UPDATES_REASON,
    _Verdict.SHORTFALL: "the pilot fell clearly short of the solo pilot on the buyer's task",
    _Verdict.CONFIRMED_SHORTFALL: (
        "the pilot fell clearly short of the solo pilot on the operator's task"
    ),
}
_VOID_REASONS = {
    _Verdict.UNANSWERED: "audit_timeout",
    _Verdict.NOT_APPROVED: "purpose_not_approved",
    _Verdict.OUTDATED: "commitment_replaced",
    _Verdict.DECLINED: OUTCOME_AUDIT_FAILED_REASON,
    _Verdict.SHORTFALL: OUTCOME_AUDIT_FAILED_REASON,
    _Verdict.CONFIRMED_SHORTFALL: OUTCOME_AUDIT_FAILED_REASON,
}


@dataclass(kw_only=True)
class OutcomeAuditor:
    """Selects payments for an outcome audit, and runs it."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    evidence: EvidenceStore
    presence: PresenceView
    presence_feed: PresenceFeed
    workers: WorkerPool
    market_caches: MarketCaches
    tasks: TaskService
    runner: PilotRunner
    clock: MarketClock

    def __post_init__(self) -> None:
        self._pilots = OutcomePilots(
            self.config, self.evidence, self.presence, self.presence_feed, self.runner
        )

    def draw_selection(self, quote: Quote) -> bool:
        """Decide at random whether to audit `quote`: more often for high prices and new tables."""
        if not _relies_on_pilots(quote):
            return False
        probability = self.config.outcome_audit_share
        probability *= max(1.0, quote.priced_gain / _HIGH_PRICE_POINTS)
        if not all(self.evidence.has_outcome_pilot(x.commitment_id) for x in quote.lines):
            probability *= _UNAUDITED_TABLE_FACTOR
        return _random.random() < probability

    async def select_lines(
        self, payment_id: str, quote: Quote, *, is_drawn: bool
    ) -> list[QuoteLine]:
        """Return the largest lines if `is_drawn`, and those of sellers that owe an audit.

        What a seller owes changes during a settlement, so the first selection is stored. A
        line that costs nothing puts no funds at risk, so its seller spends no budget on an audit.
        """
        # For a small gain at risk, the index is as current as it is for this node's quotes.
        if not _relies_on_pilots(quote) and not (
            quote.paid_gain > quote.surrogate_gain and any(map(self._list_due_kinds, quote.lines))
        ):
            return []
        await self.evidence.refresh_index()
        lines = sorted((x for x in quote.lines if x.amount_cents), key=lambda x: -x.amount_cents)
        drawn_count = _MAX_AUDITED_LINE_COUNT if is_drawn else 0
        due_kinds = {x.seller_id: kinds for x in lines if (kinds := self._list_due_kinds(x))}
        seller_ids = [
            line.seller_id
            for index, line in enumerate(lines)
            if index < drawn_count or line.seller_id in due_kinds
        ]
        selection = await self.store.update_object(
            _SELECTION_PREFIX + payment_id,
            _Selection,
            lambda stored: stored or _Selection(seller_ids, due_kinds=due_kinds),
            expires_at=self._compute_expiry_time(),
        )
        return [line for line in lines if line.seller_id in selection.seller_ids]

    async def audit_lines(
        self, payment: Payment, quote: Quote, lines: Sequence[QuoteLine]
    ) -> tuple[str, str] | None:
        """Return the void reason and the seller ID of a line that does not pass, or None."""
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        task_kind = task.model.get_nearest_fast_model().kind
        selection = await self.store.get_object(_SELECTION_PREFIX + payment.payment_id, _Selection)
        due_kinds = selection.due_kinds if selection else {}

        def list_kinds(line: QuoteLine) -> list[ModelKind]:
            return [*(x for x in due_kinds.get(line.seller_id, ()) if x != task_kind), task_kind]

        verdicts = await asyncio.gather(
            *(self._audit_line(payment, quote, line, list_kinds(line)) for line in lines)
        )
        for line, verdict in zip(lines, verdicts, strict=True):
            if verdict in _VOID_REASONS:
                return _VOID_REASONS[verdict], line.seller_id
        return None

    def _list_due_kinds(self, line: QuoteLine) -> list[ModelKind]:
        """The audit of a replaced pilot is due again if its successor is no longer sold."""
        entries = (
            self.evidence.get_pilot_entry(audit.solo_pilot_id)
            for audit in self.evidence.list_due_audits(line.seller_id)
            if audit.successor_id not in line.pilot_ids
        )
        kinds: set[ModelKind] = {
            "mlp" if entry and entry.hidden_units else "logistic_regression" for entry in entries
        }
        return sorted(kinds)

    async def _audit_line(
        self, payment: Payment, quote: Quote, line: QuoteLine, kinds: Sequence[ModelKind]
    ) -> _Verdict:
        key = f"audit/outcome/{payment.payment_id}/{line.seller_id}"
        while (stored := await self.store.get_object(key, _StoredVerdict)) is None:
            verdict = await self._audit_kinds(quote, line, kinds)
            expires_at = self._compute_expiry_time()
            record = _StoredVerdict(_STORED_VERDICTS.get(verdict, verdict))
            puts = [Put(key, msgspec.msgpack.encode(record), expires_at)]
            if report := self._build_report(payment, line, verdict):
                # A buyer chose its task, so only the operator's task marks a seller.
                is_marked = verdict is _Verdict.CONFIRMED_SHORTFALL
                puts += build_report_puts(report, counts_against_seller=is_marked)
            await write_with_report(self.store, report, puts, expected_revisions={key: None})
        if stored.verdict is _Verdict.CONFIRMED_SHORTFALL:
            await delist_if_locked(self.config, self.store, self.ledger, line.seller_id)
        return stored.verdict

    async def _audit_kinds(
        self, quote: Quote, line: QuoteLine, kinds: Sequence[ModelKind]
    ) -> _Verdict:
        """Audit the pilots of `kinds` in order, until one has a verdict that voids the payment."""
        line_verdict = _Verdict.NOT_REQUIRED
        for kind in kinds:
            verdict = await self._reach_verdict(quote, line, kind)
            if verdict is _Verdict.PASSED:
                line_verdict = verdict
            elif verdict is not _Verdict.NOT_REQUIRED:
                return verdict
        return line_verdict

    async def _reach_verdict(self, quote: Quote, line: QuoteLine, kind: ModelKind) -> _Verdict:
        results = await self.evidence.get_pilot_results(line.pilot_ids)
        if (solo := select_best_result(results, is_mlp=kind == "mlp")) is None:
            return _Verdict.NOT_REQUIRED  # No pilot was priced.
        result = await self._pilots.get_pilot(line, solo)
        causes = MissingPilot.DECLINED, MissingPilot.UNAFFORDABLE, MissingPilot.UNANSWERED
        if result in causes and self._is_withdrawn(line):
            return _Verdict.OUTDATED  # The audit stays due.
        if isinstance(result, MissingPilot):
            return _VERDICTS_WITHOUT_PILOT[result]
        commitment_id = await self._get_trained_commitment_id(line, solo)
        if self.evidence.is_pilot_outdated(solo.pilot_id, commitment_id):
            return _Verdict.OUTDATED
        context_file = await self.market_caches.get_context_file(line.commitment_id)
        erased_shares = await self._compute_erased_shares(solo, commitment_id)
        comparison = await self.workers.run_urgent(
            compare_pilots,
            context_file,
            await self.tasks.get_task_file(quote.buyer_id, quote.task_id),
            result,
            solo,
            erased_shares,
            await self.evidence.get_sketch(solo.commitment_ids[0]),
            await self._may_have_erasures(solo, commitment_id),
        )
        verdict = _Verdict(comparison)
        is_same_table = result.commitment_ids == solo.commitment_ids
        if not (verdict is _Verdict.CONFIRMED_SHORTFALL and is_same_table):
            sketch = await self.evidence.get_sketch(result.commitment_ids[0])
            arguments = context_file, sketch, result, solo, erased_shares
            if await self.workers.run_urgent(is_audit_useless, *arguments):
                # No budget restores the pilots, because every later audit reuses `result`.
                await self._pilots.record_state(line, solo, is_due=True, declined_rho=math.inf)
                return _Verdict.USELESS
        if verdict is not _Verdict.PASSED and not is_same_table:
            return _Verdict.INCONCLUSIVE  # The audit stays due.
        await self._pilots.record_score(line, solo)
        return verdict

    def _is_withdrawn(self, line: QuoteLine) -> bool:
        """Return whether the seller's latest heartbeat no longer offers the line's commitment."""
        consent = self.presence.consents.get(line.seller_id)
        return consent is not None and consent.heartbeat.commitment_id != line.commitment_id

    async def _get_trained_commitment_id(self, line: QuoteLine, solo: PilotResult) -> str:
        """Return a commitment with every erasure that an ended pilot of the seller has seen.

        A node answers an audit's round only after the exchange has listed its erasures.
        """
        listing = await self.ledger.get_listing(line.seller_id)
        await self.evidence.refresh_index()
        if listing and self.evidence.is_evidence_for(solo.commitment_ids[0], listing.commitment_id):
            return listing.commitment_id
        return line.commitment_id

    def _get_piloted_commitment_id(self, solo: PilotResult) -> str:
        entry = self.evidence.get_pilot_entry(solo.pilot_id)
        return (entry and entry.listed_commitment_id) or solo.commitment_ids[0]

    async def _may_have_erasures(self, solo: PilotResult, commitment_id: str) -> bool:
        """Return False if the seller still has every row that `solo` trained on.

        No segment shows an erasure of training-only rows, which stored counts can stand for.
        """
        piloted = await self.evidence.get_commitment(self._get_piloted_commitment_id(solo))
        listed = await self.evidence.get_commitment(commitment_id)
        has_stored_counts = bool(piloted.stored_counts or listed.stored_counts)
        return has_stored_counts or not set(piloted.segments).issubset(listed.segments)

    async def _compute_erased_shares(
        self, solo: PilotResult, commitment_id: str
    ) -> dict[int, float]:
        """Return the share of each class that has been erased since `solo`, if it is not 0."""
        piloted_id, table_id = self._get_piloted_commitment_id(solo), solo.commitment_ids[0]
        piloted_counts = await self._count_class_rows(piloted_id, table_id)
        erased_counts = piloted_counts - await self._count_class_rows(commitment_id, table_id)
        return {x: count / piloted_counts[x] for x, count in erased_counts.items()}

    async def _count_class_rows(self, commitment_id: str, table_id: str) -> Counter[int]:
        """Return the tested rows that a commitment retains of a table's segments, by class ID."""
        counts, segment_ids = Counter[int](), self.evidence.get_segment_ids(table_id)
        for version in await self.evidence.get_versions(commitment_id):
            if version.segment_id in segment_ids:
                header = version.header
                counts.update(dict(zip(header.class_ids, header.tested_counts, strict=True)))
                counts.subtract(dict(zip(header.class_ids, version.erased_counts, strict=True)))
        return +counts

    def _compute_expiry_time(self) -> float:
        return self.clock() + self.config.hold_seconds + _VERDICT_RETENTION_SECONDS

    def _build_report(
        self, payment: Payment, line: QuoteLine, verdict: _Verdict
    ) -> AuditReport | None:
        if verdict not in _REPORT_REASONS:
            return None
        return AuditReport(
            audit_id=derive_audit_id(payment.created_at, f"{payment.payment_id}/{line.seller_id}"),
            seller_id=line.seller_id,
            commitment_id=line.commitment_id,
            kind="outcome",
            outcome="passed" if verdict is _Verdict.PASSED else "failed",
            reason=_REPORT_REASONS[verdict],
            created_at=self.clock(),
            payment_id=payment.payment_id,
        )


def _relies_on_pilots(quote: Quote) -> bool:
    return quote.paid_gain - quote.surrogate_gain >= _MIN_GAIN_AT_RISK
