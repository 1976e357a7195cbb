"""Which sellers can be reached now, and through which node. It does no I/O.

Presence decides who is offered in a quote and where a request is routed. It may lag by the bound of
`PresenceFeed`, which keeps it current. What a seller permits never comes from a connection's report
alone, but from the seller's newest `Consent`, and from the policy of any second process.
"""

import hashlib
import math
from functools import reduce

import msgspec
from cachetools import TTLCache

from lattice_exchange.exchange.config import ProcessRole
from lattice_exchange.exchange.gateway.consent import Consent
from lattice_exchange.ledger.policy_rules import find_sale_objection
from lattice_exchange.protocol.gateway.seller_handshake import REFUSAL_MESSAGES, SECOND_NODE_MESSAGE
from lattice_exchange.protocol.gateway.seller_messages import DENY_ALL, Heartbeat, Policy
from lattice_exchange.protocol.omission_reasons import PRESENCE_UNCONFIRMED

# How long a seller has to connect again and be greeted, after a failover or a gateway's outage.
GRACE_SECONDS = 15.0

# How long a node announces a refused seller, or a node to which a request was relayed.
_ANNOUNCEMENT_SECONDS = 30.0
_LOCAL_PROCESS_ID = ""


class Presence(msgspec.Struct, frozen=True, kw_only=True):
    """A connected seller's latest heartbeat, and what its node has observed.

    Attributes:
        gateway_url: The gateway that holds the connection.
        connected_at: Unix time, used only to prefer the newer of two connections.
        is_responsive: Whether heartbeats arrive within the presence timeout.
        may_be_failing_over: Whether its silence is still short enough for a running seller that
            has lost only this gateway.
        is_audit_overdue: Whether the seller owes the answer to an earlier audit's seed.
        piloted_commitment_id: The commitment whose solo pilots have all ended.
        instance_id: Identifies the seller's process.
        second_node_policy: The latest policy of another process with the seller's key, if one was
            connected during this connection. It restricts the seller until it reconnects.
        has_second_node: Whether the two overlapped for longer than a restart can explain.
        change_number: Increases with each stored version.
        key_hash: See `Consent`.
        received_at: See `Consent`.
        session_number: That of the `Hello` before `heartbeat`, or 0.
        is_adopted: Whether `heartbeat` arrived on an earlier connection, and none on this one.
        process_id: The run of the node that has stored this version.
    """

    format_version: int = 1
    seller_id: str
    node_id: str
    gateway_url: str
    connected_at: float
    heartbeat: Heartbeat
    is_responsive: bool = True
    may_be_failing_over: bool = False
    is_audit_overdue: bool = False
    piloted_commitment_id: str | None = None
    instance_id: str = ""
    second_node_policy: Policy | None = None
    has_second_node: bool = False
    change_number: int = 0
    key_hash: str = ""
    received_at: float = 0.0
    session_number: int = 0
    is_adopted: bool = False
    process_id: str | None = None

    @property
    def consent(self) -> Consent:
        """The consent that this connection has reported, which may not be the seller's newest."""
        return Consent(self.heartbeat, self.key_hash, self.received_at)

    def is_superseded_by(self, other: "Presence") -> bool:
        """Return whether the seller's process has left this connection for that of `other`."""
        if self.instance_id != other.instance_id:
            return False
        return self.session_number < other.session_number

    @property
    def has_pilots_due(self) -> bool:
        """Whether the seller permits pilots on a commitment whose solo pilots have not ended."""
        if self.heartbeat.commitment_id in (None, self.piloted_commitment_id):
            return False
        policy = self.heartbeat.policy
        return not policy.paused and "pilot" in policy.approved_purposes


class Announcements(msgspec.Struct, frozen=True):
    """What a node tells the others apart from its connections: fields of its `PresenceView`.

    Attributes:
        refusals: The `ConnectionRefusal` of each seller that the node has recently refused.
        relay_node_ids: The nodes for which it has recently stored a request.
        outdated_reports: The seller ID and change number of other nodes' reports that predate a
            connection which this node has recently closed. A new node has not seen that one.
        redialing_seller_ids: The sellers that have just left the node, and probably still run.
        has_recent_outage: Whether the node has just refused all sellers for lack of the store.
        suspected_process_ids: The silent nodes that every other should watch.
        failure_domain: That of its configuration.
        has_shortage: Whether it lacks workers or disk space, which its sellers' requests need.
        role: Its `ExchangeConfig.process_role`.
    """

    refusals: dict[str, str] = {}
    relay_node_ids: frozenset[str] = frozenset()
    is_initialized: bool = False
    gateway_url: str = ""
    api_url: str = ""
    cache_version: str | None = None
    outdated_reports: frozenset[tuple[str, int]] = frozenset()
    redialing_seller_ids: frozenset[str] = frozenset()
    has_recent_outage: bool = False
    suspected_process_ids: frozenset[str] = frozenset()
    failure_domain: str | None = None
    has_shortage: bool = False
    role: ProcessRole = "all"

    def can_serve_sellers(self) -> bool:
        """Return whether another gateway may advise its sellers to move to this one."""
        is_impaired = self.has_recent_outage or self.has_shortage
        return self.is_initialized and not is_impaired and self.role != "buyers"


class PresenceView:
    """This node's view of all connected sellers. Local changes take effect at once.

    Attributes:
        sellers: The presence of each connected seller, by seller ID.
        consents: The newest known consent of each seller, whether or not it is connected.
        unstored_consent_ids: The sellers whose consent `ConsentFeed` may have yet to store.
        peer_announcements: Those of each live peer, by process ID.
        is_initialized: Whether the running sellers have had time to connect since the exchange
            started. Until then, a seller's absence says nothing about it.
        cache_version: Identifies the code of the profiles that this node offers, once it has all.
        has_recent_outage: See `Announcements`.
        suspected_process_ids: See `Announcements`.
        failure_domain: Likewise.
        has_shortage: Likewise.
        role: Likewise.
    """

    def __init__(self, node_id: str, gateway_url: str, api_url: str = "") -> None:
        self.node_id = node_id
        self.gateway_url = gateway_url
        self.api_url = api_url
        self.sellers: dict[str, Presence] = {}
        self.consents: dict[str, Consent] = {}
        self.min_prices: dict[str, int] = {}
        self.unstored_consent_ids: set[str] = set()
        self.peer_announcements: dict[str, Announcements] = {}
        self.is_initialized = False
        self.cache_version: str | None = None
        self.has_recent_outage = False
        self.suspected_process_ids: frozenset[str] = frozenset()
        self._overdue_process_ids: set[str] = set()
        self.failure_domain: str | None = None
        self.has_shortage = False
        self.role: ProcessRole = "all"
        self._policies: dict[str, tuple[Policy, ...]] = {}
        self._redialing_ids: TTLCache[str, None] = TTLCache(math.inf, GRACE_SECONDS)
        self._reports: dict[str, dict[str, Presence]] = {}  # By seller ID and process ID.
        self._changed_ids: set[str] = set()
        self._local_changes: dict[str, Presence | None] = {}
        self._refusals: TTLCache[str, str] = TTLCache(math.inf, _ANNOUNCEMENT_SECONDS)
        self._outdated_reports: TTLCache[tuple[str, int], None] = TTLCache(
            math.inf, _ANNOUNCEMENT_SECONDS
        )
        self._relay_node_ids: TTLCache[str, None] = TTLCache(math.inf, _ANNOUNCEMENT_SECONDS)

    def get_unavailable_reason(
        self, seller_id: str, commitment_id: str, buyer_id: str | None = None
    ) -> str | None:
        """Return why the listed `commitment_id` cannot be offered to `buyer_id` now, or None."""
        presence = self.sellers.get(seller_id)
        if presence is None:
            return PRESENCE_UNCONFIRMED if self._may_be_redialing(seller_id) else "offline"
        if not presence.is_responsive:
            return PRESENCE_UNCONFIRMED if presence.may_be_failing_over else "unresponsive"
        if presence.has_second_node:
            return "second_node"
        if presence.is_audit_overdue:
            return "audit_overdue"
        policy = presence.heartbeat.policy
        if policy.paused or (buyer_id is not None and policy.excludes_buyer(buyer_id)):
            return find_sale_objection(self._policies[seller_id], buyer_id, is_new_quote=True)
        return None if presence.heartbeat.commitment_id == commitment_id else "commitment_changing"

    def pop_changed_ids(self) -> set[str]:
        """Return the sellers whose presence has changed since the previous call."""
        changed_ids, self._changed_ids = self._changed_ids, set()
        return changed_ids

    def pop_local_changes(self) -> dict[str, Presence | None]:
        """Return the latest argument of `set_local` for each seller since the previous call."""
        changes, self._local_changes = self._local_changes, {}
        return changes

    def has_buyer_restrictions(self, seller_id: str) -> bool:
        """Return whether the seller is connected and its policy approves only some buyers."""
        presence = self.sellers.get(seller_id)
        return presence is not None and presence.heartbeat.policy.approved_buyer_ids is not None

    def find_heartbeat(self, seller_id: str) -> Heartbeat | None:
        """Return the seller's newest heartbeat, restricted by the policy of any second node."""
        report = self.sellers.get(seller_id) or self.consents.get(seller_id)
        return None if report is None else report.heartbeat

    def get_policy(self, seller_id: str) -> Policy:
        """Return what the seller permits, even while offline. An unknown policy is `DENY_ALL`."""
        heartbeat = self.find_heartbeat(seller_id)
        return DENY_ALL if heartbeat is None else heartbeat.policy

    def has_declined_buyer(self, seller_id: str, buyer_id: str) -> bool:
        """Return whether the result of `get_policy` excludes `buyer_id`."""
        return self.get_policy(seller_id).excludes_buyer(buyer_id)

    def list_policies(self, seller_id: str) -> tuple[Policy, ...]:
        """Return the distinct policies whose intersection is the result of `get_policy`."""
        consent = self.consents.get(seller_id)
        return self._policies.get(seller_id, (consent.heartbeat.policy,) if consent else ())

    def apply_consent(self, seller_id: str, consent: Consent) -> None:
        """Record `consent`, unless a newer one is known."""
        if self._advance_consent(seller_id, consent) and seller_id in self._reports:
            self._merge_reports(seller_id)

    def list_connections(self, seller_id: str) -> list[Presence]:
        """Return each responsive connection of `seller_id`, with its own unrestricted policy."""
        return [item for item in self._list_current_reports(seller_id) if item.is_responsive]

    def build_announcements(self) -> Announcements:
        """Return this node's current announcements."""
        with self._refusals.timer:  # Freezes the cache's time, so that no key expires mid-copy.
            refusals = dict(self._refusals)
        return Announcements(
            refusals,
            frozenset(self._relay_node_ids),
            self.is_initialized,
            self.gateway_url,
            self.api_url,
            self.cache_version,
            frozenset(self._outdated_reports),
            frozenset(self._redialing_ids),
            self.has_recent_outage,
            self.suspected_process_ids,
            self.failure_domain,
            self.has_shortage,
            self.role,
        )

    def set_announcements(self, process_id: str, announcements: Announcements) -> None:
        """Record the current announcements of a live peer."""
        self.peer_announcements[process_id] = announcements
        for seller_id, _ in announcements.outdated_reports:
            if seller_id in self._reports:
                self._merge_reports(seller_id)

    def set_overdue_processes(self, process_ids: set[str]) -> None:
        """Treat the connections of exactly `process_ids` as silent, and as possibly moving."""
        changed_ids = self._overdue_process_ids ^ process_ids
        self._overdue_process_ids = process_ids
        for seller_id, reports in list(self._reports.items()) if changed_ids else ():
            if not changed_ids.isdisjoint(reports):
                self._merge_reports(seller_id)

    def count_gateways(self) -> int:
        """Return the number of live processes that serve sellers, and at least 1."""
        nodes: list[Announcements | PresenceView] = [self, *self.peer_announcements.values()]
        return max(1, sum(node.role != "buyers" for node in nodes))

    def rank_nodes(
        self, key: str, cache_version: str | None = None, *, for_buyers: bool = False
    ) -> list[str]:
        """Return the gateway URLs of the live nodes in the rendezvous order of `key`.

        A node that joins or leaves changes the first entry only for its own share of the keys.

        Args:
            cache_version: If set, only the nodes that announce it are ranked.
            for_buyers: Omit the processes that serve only sellers.
        """
        nodes: list[Announcements | PresenceView] = [self, *self.peer_announcements.values()]
        nodes = [x for x in nodes if not (for_buyers and x.role == "sellers")]
        urls = {x.gateway_url for x in nodes if cache_version in (None, x.cache_version)}
        return sorted(urls - {""}, key=lambda x: hashlib.sha256(f"{x} {key}".encode()).digest())

    def record_refusal(self, seller_id: str, refusal: str) -> None:
        """Let every node know why this one has refused a connection of `seller_id`."""
        self._refusals[seller_id] = refusal

    def expect_redial(self, seller_id: str) -> None:
        """Keep all nodes from calling `seller_id` offline until it has had time to connect."""
        if not self.list_connections(seller_id):
            self._redialing_ids[seller_id] = None

    def describe_connection_problem(self, seller_id: str) -> str | None:
        """Return why `seller_id` is refused, or that it has a second node; otherwise None."""
        if (presence := self.sellers.get(seller_id)) is not None:
            return SECOND_NODE_MESSAGE if presence.has_second_node else None
        tables = [self._refusals, *(x.refusals for x in self.peer_announcements.values())]
        refusals = filter(None, (table.get(seller_id) for table in tables))
        return REFUSAL_MESSAGES.get(next(refusals, ""))

    def announce_relay(self, node_id: str) -> None:
        """Have `node_id` look for requests in the store."""
        self._relay_node_ids[node_id] = None

    def has_relayed_requests(self) -> bool:
        """Return whether another node has recently stored a request for this one."""
        return any(self.node_id in x.relay_node_ids for x in self.peer_announcements.values())

    def set_local(self, seller_id: str, presence: Presence | None) -> None:
        """Record the state of this node's connection to `seller_id`; None if it has closed."""
        if presence != self._reports.get(seller_id, {}).get(_LOCAL_PROCESS_ID):
            self._local_changes[seller_id] = presence
            if presence is not None:
                self.unstored_consent_ids.add(seller_id)
            self.set_report(_LOCAL_PROCESS_ID, seller_id, presence)

    def set_report(self, process_id: str, seller_id: str, presence: Presence | None) -> None:
        """Record what `process_id` reports about its connection; None if that has closed."""
        reports = self._reports.setdefault(seller_id, {})
        if presence is not None:
            reports[process_id] = presence
            self._redialing_ids.pop(seller_id, None)
            self._advance_consent(seller_id, presence.consent)
        elif (closed := reports.pop(process_id, None)) is not None:
            self._discard_outdated_reports(closed, is_local=process_id == _LOCAL_PROCESS_ID)
        self._merge_reports(seller_id)

    def discard_report(self, process_id: str, seller_id: str) -> None:
        """Forget the report of a process that has stopped."""
        if self._reports.get(seller_id, {}).pop(process_id, None) is not None:
            self._merge_reports(seller_id)

    def _may_be_redialing(self, seller_id: str) -> bool:
        peers = self.peer_announcements.values()
        return (
            self.has_recent_outage
            or seller_id in self._redialing_ids
            or any(x.has_recent_outage or seller_id in x.redialing_seller_ids for x in peers)
        )

    def _advance_consent(self, seller_id: str, consent: Consent) -> bool:
        known = self.consents.get(seller_id)
        if is_newer := known is None or consent.is_newer_than(known):
            self.consents[seller_id] = consent
        return is_newer

    def _list_current_reports(self, seller_id: str) -> list[Presence]:
        reports = [
            msgspec.structs.replace(report, is_responsive=False, may_be_failing_over=True)
            if process_id in self._overdue_process_ids and report.is_responsive
            else report
            for process_id, report in self._reports.get(seller_id, {}).items()
        ]
        return [item for item in reports if not any(map(item.is_superseded_by, reports))]

    def _discard_outdated_reports(self, closed: Presence, *, is_local: bool) -> None:
        """Keep a stopped node's older report of a seller from replacing that of `closed`.

        If the older connection is in fact open, its node publishes it again.
        """
        reports = self._reports[closed.seller_id]
        for process_id, other in list(reports.items()):
            if other.is_superseded_by(closed):
                if process_id == _LOCAL_PROCESS_ID:
                    self._local_changes[closed.seller_id] = other
                else:
                    del reports[process_id]
                    if is_local:
                        self._outdated_reports[closed.seller_id, other.change_number] = None

    def _merge_reports(self, seller_id: str) -> None:
        """Combine the newest connection, the newest consent and each other process's policy.

        After a failover, the old node briefly reports a connection of the same process too.
        """
        self._changed_ids.add(seller_id)
        outdated = {x for peer in self.peer_announcements.values() for x in peer.outdated_reports}
        reports = self._reports[seller_id] = {
            process_id: report
            for process_id, report in self._reports[seller_id].items()
            if process_id == _LOCAL_PROCESS_ID or (seller_id, report.change_number) not in outdated
        }
        if not reports:
            del self._reports[seller_id]
            self.sellers.pop(seller_id, None)
            self._policies.pop(seller_id, None)
            return
        newest = max(
            self._list_current_reports(seller_id),
            key=lambda item: (item.is_responsive, item.connected_at),
        )
        consent, heartbeat = self.consents[seller_id], newest.heartbeat
        if consent.is_newer_than(newest.consent):
            heartbeat = consent.heartbeat
        policies = [DENY_ALL if newest.has_second_node else heartbeat.policy]
        other_policies = [*filter(None, [newest.second_node_policy])]
        other_policies += [
            item.heartbeat.policy
            for item in self.list_connections(seller_id)
            if item.instance_id != newest.instance_id
        ]
        if other_policies:  # Two processes number their heartbeats independently.
            policies += [newest.heartbeat.policy, *other_policies]
        self._policies[seller_id] = tuple(dict.fromkeys(policies))
        heartbeat = msgspec.structs.replace(
            heartbeat, policy=reduce(Policy.intersect_with, policies)
        )
        self.sellers[seller_id] = msgspec.structs.replace(newest, heartbeat=heartbeat)
        self.min_prices.pop(seller_id, None)
        if heartbeat.policy.min_price_cents:
            self.min_prices[seller_id] = heartbeat.policy.min_price_cents
