"""Copies the checkpoint off its disk before each release, and reads it back on connecting."""

import asyncio

from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_messages import Checkpoint, RefusalCode
from lattice_exchange.seller.node.outbox import REQUEST_TIMEOUT_SECONDS
from lattice_exchange.seller.state.accountant import EMPTY_CHECKPOINT, Accountant
from lattice_exchange.seller.state.checkpoint_file import CheckpointFile


class SpendingReplicator:
    """Keeps the exchange's checkpoint and the `CheckpointFile` current."""

    def __init__(self, accountant: Accountant, checkpoint_file: CheckpointFile) -> None:
        self._accountant = accountant
        self._checkpoint_file = checkpoint_file
        self._confirmed = EMPTY_CHECKPOINT
        self._lock = asyncio.Lock()

    def is_spending_confirmed(self) -> bool:
        """Return whether the exchange has stored every charge."""
        return self._confirmed.spending == self._accountant.get_checkpoint().spending

    async def confirm_checkpoint(self, channel: Channel) -> None:
        """Return once the file and the exchange hold every earlier charge, round and decision.

        Raises:
            RefusedError: The exchange did not store it, so nothing may be released yet.
        """
        async with self._lock:
            self._accountant.record_decisions()
            self._checkpoint_file.synchronize_state()
            checkpoint = self._accountant.report_checkpoint()
            if checkpoint == self._confirmed:
                self._accountant.record_confirmed_decisions(checkpoint)
                return
            try:
                stored = await channel.send_request(
                    checkpoint, Checkpoint, timeout_seconds=REQUEST_TIMEOUT_SECONDS
                )
            except (RefusedError, TimeoutError, ConnectionError):
                raise RefusedError(RefusalCode.UNAVAILABLE, retry_after_seconds=1.0) from None
            if stored != checkpoint:
                self._accountant.merge_remote_checkpoint(stored)
                raise RefusedError(RefusalCode.UNAVAILABLE, retry_after_seconds=1.0)
            self._confirmed = checkpoint
            self._accountant.record_confirmed_decisions(checkpoint)

    def recover_checkpoint(self, stored: Checkpoint | None) -> None:
        """Catch up with the exchange's copy, before serving any request."""
        if stored is not None:
            self._accountant.merge_remote_checkpoint(stored)
        self._confirmed = stored or EMPTY_CHECKPOINT
