"""Numbers the node's heartbeats, so that the exchange never replaces one by an older one."""

from collections.abc import Callable

from msgspec.structs import replace

from lattice_exchange.protocol.gateway.seller_messages import (
    DENY_ALL,
    MAX_ADOPTED_VALUE,
    Heartbeat,
    Policy,
)
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.state.database import SellerState


class HeartbeatSequencer:
    """Stores the latest heartbeat, and gives each different one the next sequence number."""

    def __init__(
        self,
        state: SellerState,
        replicator: SpendingReplicator,
        build_heartbeat: Callable[[], Heartbeat],
    ) -> None:
        self._state = state
        self._replicator = replicator
        self._build_heartbeat = build_heartbeat
        self._exchange_number = 0
        self._latest: Heartbeat | None = None

    def start_session(self, exchange_number: int) -> None:
        """Continue from the exchange's number, which exceeds that of a restored disk."""
        self._exchange_number, self._latest = min(exchange_number, MAX_ADOPTED_VALUE), None

    def refresh_heartbeat(self) -> Heartbeat | None:
        """Return the heartbeat to send, or None until this session has confirmed the spending.

        A heartbeat discloses the outcome of a charged step, so it waits like a release. Its policy
        depends on no record, and is always current.
        """
        if self._replicator.is_spending_confirmed():
            self._latest = self._assign_number(self._build_heartbeat())
        elif self._latest is not None:
            policy = get_reported_policy(self._state)
            self._latest = self._assign_number(replace(self._latest, policy=policy))
        return self._latest

    def _assign_number(self, heartbeat: Heartbeat) -> Heartbeat:
        stored = self._state.get_document(Heartbeat)
        number = max(stored.sequence_number if stored else 0, self._exchange_number)
        if stored is None or stored != replace(heartbeat, sequence_number=number):
            stored = replace(heartbeat, sequence_number=number + 1)
            self._state.put_document(stored)
        return stored


def get_reported_policy(state: SellerState) -> Policy:
    """Return the clinic's policy, or `DENY_ALL` if a restore has lost one of its decisions."""
    settings = state.get_settings()
    return settings.policy if settings.pause_reason is None else DENY_ALL
