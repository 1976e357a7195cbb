"""The durable privacy accountant, and its defense against a restored disk.

A release takes three steps: `charge` in the transaction that records the release, then
`confirm_spending` so that a copy of the total exists off this disk, and only then sending.
"""

import asyncio
import logging
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from lattice_exchange.privacy.accounting import DEFAULT_DELTA, ORDERS, Curve
from lattice_exchange.privacy.budget import PrivacyBudget
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_messages import (
    Budget,
    Checkpoint,
    Purpose,
    RefusalCode,
    Spending,
)
from lattice_exchange.seller.commitments import abandon_enrollment, close_sessions
from lattice_exchange.seller.documents import Batch
from lattice_exchange.seller.outbox import REQUEST_TIMEOUT_SECONDS
from lattice_exchange.seller.state import SellerState

_logger = logging.getLogger(__name__)
# Far enough below the protocol's limit that a stored checkpoint always decodes.
_MAX_ADOPTED_VALUE = 2**48
_EMPTY_CHECKPOINT = Checkpoint(counter=0, manifest_sequence=0, spending=())


class Accountant:
    """Keeps the node's spending as one `Checkpoint` in its database."""

    def __init__(self, state: SellerState, checkpoint_file: str | None = None) -> None:
        self._state = state
        self._checkpoint_file = Path(checkpoint_file) if checkpoint_file else None
        self._confirmed_counter = 0
        self._confirmation_lock = asyncio.Lock()

    def get_checkpoint(self) -> Checkpoint:
        """Return the total spending."""
        return self._state.get(Checkpoint) or _EMPTY_CHECKPOINT

    def get_budget(self) -> PrivacyBudget:
        """Return the current ceiling and spending."""
        ceiling_epsilon = self._state.get_settings().ceiling_epsilon
        return PrivacyBudget(ceiling_epsilon, self.get_checkpoint().spending)

    def summarize_budget(self, unit_counts: Mapping[int, int]) -> Budget:
        """Return what is left for work on the batches that have these noisy sizes."""
        budget = self.get_budget()
        enrollment_counts = {
            batch_id: budget.get_spending(batch_id, "sketch").release_count
            for batch_id in unit_counts
        }
        least_count = min(enrollment_counts.values())
        fresh_ids = [key for key, count in enrollment_counts.items() if count == least_count]

        def compute_remaining(batch_ids: Iterable[int], purpose: Purpose) -> float:
            return min(budget.compute_remaining_rho(batch_id, purpose) for batch_id in batch_ids)

        return Budget(
            order=budget.order,
            sketch_rho=compute_remaining(unit_counts, "sketch"),
            pilot_rho=compute_remaining(unit_counts, "pilot"),
            training_rho=compute_remaining(unit_counts, "training"),
            fresh_pilot_rho=compute_remaining(fresh_ids, "pilot"),
            fresh_training_rho=compute_remaining(fresh_ids, "training"),
            spent_epsilon=max(map(budget.compute_spent_epsilon, unit_counts)),
            ceiling_epsilon=budget.ceiling_epsilon,
            delta=DEFAULT_DELTA,
            fresh_row_share=sum(unit_counts[key] for key in fresh_ids) / sum(unit_counts.values()),
        )

    def charge(self, costs: dict[int, Curve], purpose: Purpose, *, release_count: int = 1) -> None:
        """Charge each batch its entry in `costs`, or none of them.

        Raises:
            LatticeError: A batch cannot afford its cost.
        """
        with self._state.transaction():
            budget = self.get_budget()
            for batch_id, cost in costs.items():
                budget = budget.charge(batch_id, purpose, cost, release_count=release_count)
            previous = self.get_checkpoint()
            self._state.put(
                Checkpoint(previous.counter + 1, previous.manifest_sequence, budget.spending)
            )

    def record_manifest_sequence(self, sequence_number: int) -> None:
        """Mark `sequence_number` as used. Call this in the transaction that charges for it."""
        checkpoint = self.get_checkpoint()
        self._state.put(msgspec.structs.replace(checkpoint, manifest_sequence=sequence_number))

    async def confirm_spending(self, channel: Channel) -> None:
        """Return once the exchange, and `checkpoint_file` if set, hold all spending so far.

        Raises:
            RefusedError: The exchange did not store it, so nothing may be released yet.
        """
        async with self._confirmation_lock:
            checkpoint = self.get_checkpoint()
            if checkpoint.counter <= self._confirmed_counter:
                return
            if self._checkpoint_file is not None:
                write_private_file(self._checkpoint_file, msgspec.json.encode(checkpoint))
            try:
                stored = await channel.request(
                    checkpoint, Checkpoint, timeout_seconds=REQUEST_TIMEOUT_SECONDS
                )
            except (RefusedError, TimeoutError, ConnectionError):
                raise RefusedError(RefusalCode.UNAVAILABLE, retry_after_seconds=1.0) from None
            if stored != checkpoint:
                self._merge_checkpoint(stored)
                raise RefusedError(RefusalCode.UNAVAILABLE, retry_after_seconds=1.0)
            self._confirmed_counter = checkpoint.counter

    def recover_spending(self, stored: Checkpoint | None) -> None:
        """Catch up with the exchange's copy and `checkpoint_file`, before serving any request."""
        if self._checkpoint_file is not None and self._checkpoint_file.exists():
            content = self._checkpoint_file.read_bytes()
            self._merge_checkpoint(msgspec.json.decode(content, type=Checkpoint))
        if stored is not None:
            self._merge_checkpoint(stored)
        checkpoint = self.get_checkpoint()
        self._confirmed_counter = checkpoint.counter if stored == checkpoint else 0

    def _merge_checkpoint(self, other: Checkpoint) -> None:
        """Adopt any spending that this disk does not know about. Amounts only ever increase."""
        _validate_checkpoint(other)
        with self._state.transaction():
            local, budget = self.get_checkpoint(), self.get_budget()
            is_known = budget.merge(other.spending) == budget
            if other == local or (is_known and other.counter < local.counter):
                return
            _logger.warning("the disk is behind checkpoint counter=%d", other.counter)
            budget = budget.merge(other.spending).merge(self._spread_lost_spending(other))
            sequence_number = max(local.manifest_sequence, other.manifest_sequence)
            counter = max(local.counter, other.counter) + 1
            self._state.put(Checkpoint(counter, sequence_number, budget.spending))
            # The lost history may have used what this disk still shows as paid for and unused.
            close_sessions(self._state)
            abandon_enrollment(self._state)

    def _spread_lost_spending(self, other: Checkpoint) -> list[Spending]:
        """Give each lost batch the spending of all of them: they may return in any order."""
        batch_count = len(self._state.get_all(Batch))
        lost_entries = [entry for entry in other.spending if entry.batch_id > batch_count]
        lost_ids = {entry.batch_id for entry in lost_entries}
        combined = PrivacyBudget(0.0).merge(
            msgspec.structs.replace(entry, batch_id=1) for entry in lost_entries
        )
        return [
            msgspec.structs.replace(entry, batch_id=batch_id)
            for entry in combined.spending
            for batch_id in lost_ids
        ]


def _validate_checkpoint(checkpoint: Checkpoint) -> None:
    values: list[float] = [checkpoint.counter, checkpoint.manifest_sequence]
    for entry in checkpoint.spending:
        if len(entry.divergences) != len(ORDERS):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"a checkpoint entry must have {len(ORDERS)} divergences"
            )
        values += [entry.release_count, *entry.divergences]
    if max(values) > _MAX_ADOPTED_VALUE:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"a checkpoint's values must be at most {_MAX_ADOPTED_VALUE}"
        )
