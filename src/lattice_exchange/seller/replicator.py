"""Copies the node's spending off its disk before each release, and reads it back on connecting."""

import asyncio

from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_messages import Checkpoint, RefusalCode
from lattice_exchange.seller.accountant import Accountant
from lattice_exchange.seller.checkpoint_file import CheckpointFile
from lattice_exchange.seller.outbox import REQUEST_TIMEOUT_SECONDS


class SpendingReplicator:
    """Keeps the exchange's checkpoint and the `CheckpointFile` current."""

    def __init__(self, accountant: Accountant, checkpoint_file: CheckpointFile) -> None:
        self._accountant = accountant
        self._checkpoint_file = checkpoint_file
        self._confirmed_counter = 0
        self._lock = asyncio.Lock()

    async def confirm_spending(self, channel: Channel) -> None:
        """Return once the file and the exchange hold everything that was charged before the call.

        Raises:
            RefusedError: The exchange did not store it, so nothing may be released yet.
        """
        async with self._lock:
            self._checkpoint_file.synchronize_state()
            checkpoint = self._accountant.get_checkpoint()
            if checkpoint.counter <= self._confirmed_counter:
                return
            try:
                stored = await channel.send_request(
                    checkpoint, Checkpoint, timeout_seconds=REQUEST_TIMEOUT_SECONDS
                )
            except (RefusedError, TimeoutError, ConnectionError):
                raise RefusedError(RefusalCode.UNAVAILABLE, retry_after_seconds=1.0) from None
            if stored != checkpoint:
                self._accountant.merge_checkpoint(stored)
                raise RefusedError(RefusalCode.UNAVAILABLE, retry_after_seconds=1.0)
            self._confirmed_counter = checkpoint.counter

    def recover_spending(self, stored: Checkpoint | None) -> None:
        """Catch up with the exchange's copy, before serving any request."""
        if stored is not None:
            self._accountant.merge_checkpoint(stored)
        checkpoint = self._accountant.get_checkpoint()
        self._confirmed_counter = checkpoint.counter if stored == checkpoint else 0
