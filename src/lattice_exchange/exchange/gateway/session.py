"""One seller's connection to this node."""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import msgspec

from lattice_exchange.exchange.gateway.presence import GRACE_SECONDS, Presence, PresenceView
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import (
    Channel,
    RefusedError,
    ReplyT,
    Requester,
    encode_frame,
)
from lattice_exchange.protocol.gateway.seller_messages import (
    TRANSIENT_REFUSALS,
    GatewayNotice,
    Heartbeat,
    RefusalCode,
)
from lattice_exchange.store.base import MarketClock

# A paused seller has not rejected the request: it accepts the same one after it resumes.
_RETRYABLE_REFUSALS = TRANSIENT_REFUSALS | {RefusalCode.PAUSED}
_CLOCK_TICK_SECONDS = 0.001


class SellerUnresponsiveError(LatticeError):
    """The seller gave no final answer. The request may have taken effect, and can be repeated."""

    def __init__(self, cause: str) -> None:
        super().__init__(ErrorCode.SELLER_UNAVAILABLE, f"the seller did not answer: {cause}")
        self.cause = cause


async def send_request(
    channel: Requester, message: Message, reply_type: type[ReplyT], timeout_seconds: float
) -> ReplyT:
    """Return the reply to `message`, sorting every failure into silence or a final refusal.

    Raises:
        SellerUnresponsiveError: After a timeout, a lost connection or a refusal that is temporary.
        RefusedError: After a final refusal, or `INVALID_REQUEST` after a malformed reply.
    """
    try:
        return await channel.send_request(message, reply_type, timeout_seconds=timeout_seconds)
    except (ConnectionError, TimeoutError) as error:
        raise SellerUnresponsiveError(type(error).__name__) from None
    except RefusedError as error:
        if error.code in _RETRYABLE_REFUSALS:
            raise SellerUnresponsiveError(error.code) from None
        raise
    except LatticeError:
        raise RefusedError(RefusalCode.INVALID_REQUEST) from None


class SellerSession:
    """The channel to an authenticated seller, and the presence that this node reports for it.

    Attributes:
        key_hash: Identifies the key of the seller's client certificate.
        presence: None until the first heartbeat.
        silent_seconds: Time since the last heartbeat during which this node was running.
        grace_seconds: How much longer the seller stays offered although it is silent or
            disconnected, because the fault may be this node's.
        is_grace_renewable: Whether an outage may restart `grace_seconds`. Only the first outage
            after a heartbeat does.
        is_redial_expected: Whether the gateway has closed the connection to get a new greeting.
        session_number: That of the seller's `Hello`, or None before it.
        overlap_seconds: Time for which another process of the seller has also been connected.
        shortage_seconds: Time for which this node has had a shortage and another has had none.
        policy_change_count: The heartbeats that had another policy than the previous one.
        has_missing_pilots: It lacks a solo pilot or a mixture, so a new policy retries them.
        suggested_url: See `GatewayNotice`.
        suggested_at: The monotonic time of that suggestion.
        listing_lock: Orders the verdict on an audit answer before a later change of the listing.
        tasks: Work that ends with the connection.
    """

    def __init__(
        self,
        presence_view: PresenceView,
        seller_id: str,
        key_hash: str,
        instance_id: str,
        channel: Channel,
        clock: MarketClock,
    ) -> None:
        self._clock = clock
        self._presence_view = presence_view
        self.seller_id = seller_id
        self.key_hash = key_hash
        self.instance_id = instance_id
        self.channel = channel
        self.overlap_seconds = self.shortage_seconds = 0.0
        self._notice = GatewayNotice()
        self.presence: Presence | None = None
        self.silent_seconds = self.grace_seconds = 0.0
        self.is_grace_renewable = False
        self.session_number: int | None = None
        self.is_audit_overdue = self.has_pending_audit = False
        self.is_disconnected = self.is_closed = self.is_redial_expected = False
        self.policy_change_count, self.has_missing_pilots = 0, False
        self.suggested_url, self.suggested_at = "", -math.inf
        self._encoded_heartbeat = b""
        self.listing_lock = asyncio.Lock()
        self.tasks: KeyedTasks[None] = KeyedTasks(f"seller {seller_id}")

    def adopt_presence(
        self, connections: Iterable[Presence], previous: "SellerSession | None"
    ) -> None:
        """Report the latest of this process's earlier `connections` until the first heartbeat.

        A presence that the `previous` session at this node had adopted keeps its deadline, and one
        that another node has adopted is ignored. Connecting alone therefore renews nothing.
        """
        inherited = previous.presence if previous else None
        earlier = [
            item
            for item in connections
            if item.instance_id == self.instance_id and (not item.is_adopted or item == inherited)
        ]
        latest = max(earlier, key=lambda item: item.connected_at, default=None)
        # A restriction by a second node ends only through a greeting.
        if latest is None or latest.second_node_policy is not None:
            return
        self.presence, self.grace_seconds, self.is_grace_renewable = latest, GRACE_SECONDS, True
        if previous is not None and latest.is_adopted:
            self.grace_seconds = previous.grace_seconds
            self.is_grace_renewable = previous.is_grace_renewable
            self.silent_seconds = previous.silent_seconds
        view = self._presence_view
        self.update_presence(
            node_id=view.node_id,
            gateway_url=view.gateway_url,
            connected_at=self._read_connection_time(),
            is_adopted=True,
        )

    def start_grace_period(self) -> None:
        """Give the seller `GRACE_SECONDS`, unless it has had them since its latest heartbeat."""
        if self.is_grace_renewable:
            self.grace_seconds = GRACE_SECONDS

    def record_heartbeat(self, heartbeat: Heartbeat) -> None:
        """Publish the status in `heartbeat`, and mark the seller responsive."""
        self.silent_seconds, self.is_grace_renewable = 0.0, True
        self._encoded_heartbeat = encode_frame(
            "notification", 0, heartbeat, self.channel.protocol_version
        )
        previous = self.presence
        if previous is not None and not previous.is_adopted and previous.heartbeat == heartbeat:
            self.update_presence(is_responsive=True, may_be_failing_over=False)
            return
        if previous is not None and previous.heartbeat.policy != heartbeat.policy:
            self.policy_change_count += 1
            if self.has_missing_pilots:
                self.presence = msgspec.structs.replace(previous, piloted_commitment_id=None)
        known = self._presence_view.consents.get(self.seller_id)
        self.presence = self.presence or Presence(
            seller_id=self.seller_id,
            node_id=self._presence_view.node_id,
            gateway_url=self._presence_view.gateway_url,
            connected_at=self._read_connection_time(),
            is_audit_overdue=self.is_audit_overdue,
            heartbeat=heartbeat,
            instance_id=self.instance_id,
        )
        self.update_presence(
            is_responsive=True,
            may_be_failing_over=False,
            is_adopted=False,
            heartbeat=heartbeat,
            key_hash=self.key_hash,
            received_at=max(self._clock(), known.received_at + _CLOCK_TICK_SECONDS if known else 0),
            session_number=self.session_number or 0,
        )

    def accept_repeated_heartbeat(self, frame: bytes) -> bool:
        """Reset `silent_seconds` and return True if that is all that `frame` would change."""
        is_responsive = self.presence is not None and self.presence.is_responsive
        if is_repeated := is_responsive and frame == self._encoded_heartbeat:
            self.silent_seconds, self.is_grace_renewable = 0.0, True
        return is_repeated

    def has_new_heartbeat(self) -> bool:
        """Return whether the connection is open, and a heartbeat has reset `silent_seconds`."""
        return bool(self._encoded_heartbeat) and not (self.silent_seconds or self.is_disconnected)

    def is_idle(self) -> bool:
        """Return whether the seller sends heartbeats, and a move would interrupt no work."""
        presence = self.presence
        if presence is None or not presence.is_responsive or presence.heartbeat.is_enrolling:
            return False
        is_busy = self.tasks or self.has_pending_audit or self.channel.has_open_requests()
        return not (is_busy or self.grace_seconds or presence.second_node_policy)

    def set_audit_overdue(self, is_overdue: bool) -> None:
        """Withhold the seller from quotes, or offer it again."""
        self.is_audit_overdue = self.has_pending_audit = is_overdue
        self.update_presence(is_audit_overdue=is_overdue)

    def update_presence(self, **changes: Any) -> None:
        """Publish new values for the fields of `Presence` in `changes`."""
        if self.presence is not None:
            self.presence = msgspec.structs.replace(self.presence, **changes)
        if not self.is_closed and self.presence is not None:
            self._presence_view.set_local(self.seller_id, self.presence)

    def send_notice(self, notice: GatewayNotice) -> None:
        """Send `notice` in the background, unless it is the latest one that was sent."""

        async def send_notification() -> None:
            self._notice = notice
            with suppress(ConnectionError):
                await self.channel.send_notification(notice)

        if notice != self._notice:
            self.tasks.start_task("notice", send_notification)

    def withdraw_presence(self) -> None:
        """Stop reporting this connection, which has ended or was superseded."""
        if not self.is_closed:
            self.is_closed = True
            self._presence_view.set_local(self.seller_id, None)
            if self.is_redial_expected or (self.presence and self.presence.may_be_failing_over):
                self._presence_view.expect_redial(self.seller_id)

    def _read_connection_time(self) -> float:
        """Return the market time, or the least one that follows each earlier connection."""
        earlier = self._presence_view.list_connections(self.seller_id)
        return max([self._clock(), *(item.connected_at + _CLOCK_TICK_SECONDS for item in earlier)])
