"""Sends segments and updates again to an exchange that was restored from a backup.

Each message repeats stored bytes that have left the node before, so it costs no privacy budget.
The exchange verifies them as it did the first time.
"""

import asyncio
from pathlib import Path

from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_messages import (
    TRANSIENT_REFUSALS,
    Acknowledgement,
    EnrollmentVerdict,
    ManifestOffer,
    RefusalCode,
    SegmentUpdate,
)
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Segment
from lattice_exchange.seller.state.segment_files import SegmentFiles

# An update is as large as a manifest, and is verified before it is acknowledged.
UPDATE_TIMEOUT_SECONDS = 300.0
# After it, the offer is repeated. The exchange's audit continues meanwhile.
_VERDICT_TIMEOUT_SECONDS = 20.0
_MAX_RATE_LIMIT_DELAY_SECONDS = 5.0


class SegmentRetransmitter:
    """Resends what the exchange has lost of one segment at a time."""

    def __init__(self, state: SellerState) -> None:
        self._state = state
        self._verdicts: dict[str, asyncio.Future[EnrollmentVerdict]] = {}

    def record_verdict(self, verdict: EnrollmentVerdict) -> None:
        """Pass `verdict` to the retransmission that waits for it, if any."""
        if (future := self._verdicts.get(verdict.manifest_hash)) and not future.done():
            future.set_result(verdict)

    async def retransmit_segment(self, segment: Segment, channel: Channel) -> bool:
        """Return whether the exchange has confirmed `segment.sent_version_number` again."""
        files = SegmentFiles(self._state, segment.sequence_number)
        paths = list(map(files.get_update_path, range(1, segment.sent_version_number + 1)))
        # Release 0.2.0 deleted each update after sending it.
        stored_paths = [path for path in paths if path.exists()]
        accepted_count = await _count_accepted_updates(stored_paths, channel)
        listed = self._state.get_listing().published.segments
        is_enrolled = accepted_count > 0 or segment.segment_id in {x.segment_id for x in listed}
        if segment.sent_version_number and not stored_paths:
            return False
        if not is_enrolled and not (
            stored_paths == paths and await self._repeat_enrollment(segment, files, channel)
        ):
            return False
        for path in stored_paths[accepted_count:]:
            if not await _resend_update(path, channel):
                return False
        return True

    async def _repeat_enrollment(
        self, segment: Segment, files: SegmentFiles, channel: Channel
    ) -> bool:
        """Offer the manifest again. `Enroller` answers only the seed that it has stored."""
        if self._state.get_settings().policy.paused:
            raise RefusedError(RefusalCode.PAUSED)
        if not (files.manifest.exists() and files.answer.exists()):
            return False
        verdict = self._verdicts[segment.manifest_hash] = asyncio.Future[EnrollmentVerdict]()
        try:
            await channel.send_request(
                ManifestOffer(files.manifest.read_bytes(), segment.receipt),
                Acknowledgement,
                timeout_seconds=UPDATE_TIMEOUT_SECONDS,
            )
            async with asyncio.timeout(_VERDICT_TIMEOUT_SECONDS):
                return (await verdict).segment_id == segment.segment_id
        except RefusedError as error:
            if error.code is not RefusalCode.CONFLICT:
                raise
            return False
        finally:
            del self._verdicts[segment.manifest_hash]


async def _count_accepted_updates(paths: list[Path], channel: Channel) -> int:
    """Find by bisection the last of `paths` whose previous version the exchange has."""
    low, high = 0, len(paths)
    while low < high:
        middle = (low + high) // 2
        if await _resend_update(paths[middle], channel):
            low = middle + 1
        else:
            high = middle
    return low


async def _resend_update(path: Path, channel: Channel) -> bool:
    update = SegmentUpdate(await asyncio.to_thread(path.read_bytes))
    while True:
        try:
            await channel.send_request(
                update, Acknowledgement, timeout_seconds=UPDATE_TIMEOUT_SECONDS
            )
        except RefusedError as error:
            if error.code not in TRANSIENT_REFUSALS:
                return False
            is_rate_limited = error.code is RefusalCode.RATE_LIMITED
            if not is_rate_limited or error.retry_after_seconds > _MAX_RATE_LIMIT_DELAY_SECONDS:
                raise
            await asyncio.sleep(error.retry_after_seconds)
        else:
            return True
