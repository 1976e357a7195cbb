"""Keeps the exchange's listing in step with the node's commitments, and answers for it."""

import logging

from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_messages import (
    Acknowledgement,
    PossessionAnswer,
    PossessionChallenge,
    RefusalCode,
    Reissue,
    Retire,
    derive_reissued_id,
)
from lattice_exchange.seller.node.outbox import REQUEST_TIMEOUT_SECONDS
from lattice_exchange.seller.node.worker import Worker
from lattice_exchange.seller.state import commitments
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import PENDING_STATES, Commitment

# How many reissues a restored disk may have missed and still recognize its commitment.
_MAX_MISSED_REISSUE_COUNT = 1_000

_logger = logging.getLogger(__name__)


class ListingService:
    """Reissues, retires and proves possession. None of this costs privacy."""

    def __init__(self, state: SellerState, worker: Worker) -> None:
        self._state = state
        self._worker = worker

    async def reconcile_listing(self, listed_id: str | None, channel: Channel) -> None:
        """Adopt what the exchange lists at the start of a session, or have it delisted."""
        if listed_id is not None and self._adopt_listing(listed_id):
            return
        with self._state.open_transaction():
            # An unknown ID must not let the exchange enroll a clinic that has withdrawn.
            is_active = self._state.find_commitment(*PENDING_STATES, "listed") is not None
            if commitment := self._state.find_commitment("listed"):
                _logger.warning("the exchange no longer lists %s", commitment.commitment_id)
                commitments.retire_commitment(self._state, commitment.sequence_number)
                with self._state.edit_settings() as settings:
                    settings.enrollment_problem = "the exchange delisted the commitment"
            is_lost = listed_id is not None and not commitments.find_by_id(
                self._state, listed_id, "retired", "replaced", "rejected"
            )
            if is_lost and is_active:
                with self._state.edit_settings() as settings:
                    settings.is_enrollment_requested = True
        if listed_id is not None:
            await _send_request(Retire(listed_id), channel)

    async def send_pending_requests(self, channel: Channel) -> None:
        """Tell the exchange about each retirement and reissue that it has not acknowledged."""
        for commitment in self._state.get_all(Commitment):
            if commitment.pending_request == "retire":
                for commitment_id in commitment.commitment_ids[-2:]:
                    await _send_request(Retire(commitment_id), channel)
                with self._state.edit_commitment(commitment.sequence_number) as stored:
                    stored.pending_request = None
            elif commitment.pending_request == "reissue":
                await self._reissue_commitment(commitment, channel)
        commitments.delete_unused_secrets(self._state)

    async def answer_challenge(self, request: PossessionChallenge) -> PossessionAnswer:
        """Prove possession of the table, or retire the commitment if the table has changed."""
        sequence_number = self._find_auditable(request.commitment_id)
        proof = await self._worker.run_job("prove_possession", sequence_number, request)
        self._find_auditable(request.commitment_id)  # An erasure is not a failed self-check.
        if proof is None:
            _logger.error("the table of %s has changed; retiring it", request.commitment_id)
            with self._state.edit_settings() as settings:
                settings.enrollment_problem = "the table changed after it was committed"
                commitments.retire_commitment(self._state, sequence_number)
            raise RefusedError(RefusalCode.SELF_CHECK_FAILED)
        return PossessionAnswer(proof)

    def _find_auditable(self, commitment_id: str) -> int:
        commitment = commitments.find_by_id(self._state, commitment_id, "challenged", "listed")
        if commitment is None:
            raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)
        return commitment.sequence_number

    def _adopt_listing(self, listed_id: str) -> bool:
        """Mark the commitment that `listed_id` names as listed; return whether there is one."""
        with self._state.open_transaction():
            for commitment in self._state.get_all(Commitment):
                if (
                    commitment.state not in ("challenged", "listed")
                    or not commitment.commitment_ids
                ):
                    continue
                known_ids = _extend_ids(commitment.commitment_ids, listed_id)
                if known_ids is None:
                    continue
                if known_ids != commitment.commitment_ids:
                    commitment.commitment_ids, commitment.pending_request = known_ids, None
                    self._state.put_document(commitment, commitment.sequence_number)
                commitments.mark_listed(self._state, commitment.sequence_number)
                return True
        return False

    async def _reissue_commitment(self, commitment: Commitment, channel: Channel) -> None:
        commitment_id = commitment.commitment_ids[-1]
        try:
            await _send_request(Reissue(commitment_id), channel)
        except RefusedError as error:
            if error.code is not RefusalCode.UNKNOWN_COMMITMENT:
                raise
            commitments.retire_commitment(self._state, commitment.sequence_number)
            return
        with self._state.edit_commitment(commitment.sequence_number) as stored:
            if stored.pending_request == "reissue":
                stored.commitment_ids += (derive_reissued_id(commitment_id),)
                stored.pending_request = None


async def _send_request(request: Reissue | Retire, channel: Channel) -> None:
    await channel.send_request(request, Acknowledgement, timeout_seconds=REQUEST_TIMEOUT_SECONDS)


def _extend_ids(known_ids: tuple[str, ...], listed_id: str) -> tuple[str, ...] | None:
    """Return `known_ids` continued by reissues up to `listed_id`, or None if it is not one."""
    extended_ids = list(known_ids)
    for _ in range(_MAX_MISSED_REISSUE_COUNT):
        if extended_ids[-1] == listed_id:
            return tuple(extended_ids)
        extended_ids.append(derive_reissued_id(extended_ids[-1]))
    return None
