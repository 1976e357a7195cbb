"""What restricts a party's access, and which of it a restore of the store has lost."""

import math

import msgspec
from msgspec.structs import replace

from lattice_exchange.protocol.api_operator import PartyStatus

_STATUS_RANKS: dict[PartyStatus, int] = {"active": 0, "suspended": 1, "revoked": 2}


class SellerCredential(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields of a party's record that decide who connects as that seller."""

    seller_key_hash: str | None = None
    join_token_hash: str | None = None
    is_join_token_redeemed: bool = False


class PartyAccess(msgspec.Struct, frozen=True, omit_defaults=True):
    """A party's status and credential.

    Each time increases along the log, even if the nodes' clocks differ. It therefore orders a
    node's copy and a log that has been restored.
    """

    status: PartyStatus = "active"
    status_changed_at: float = 0.0
    credential: SellerCredential = SellerCredential()
    credential_changed_at: float = 0.0

    @property
    def is_restricted(self) -> bool:
        """Whether an earlier state could give more access."""
        return self.status != "active" or self.credential.seller_key_hash is not None

    def set_status(self, status: PartyStatus, now: float) -> "PartyAccess":
        """Return the state after a change of the status at `now`."""
        changed_at = max(now, math.nextafter(self.status_changed_at, math.inf))
        return replace(self, status=status, status_changed_at=changed_at)

    def set_credential(self, credential: SellerCredential, now: float) -> "PartyAccess":
        """Return the state after an admission or a join at `now`."""
        changed_at = max(now, math.nextafter(self.credential_changed_at, math.inf))
        return replace(self, credential=credential, credential_changed_at=changed_at)

    def merge_copy(self, copy: "PartyAccess") -> "PartyAccess":
        """Return this logged state with the restrictions of a node's `copy` that the log lacks.

        The copy may be outdated itself, so it reactivates no party and revives no token.
        """
        merged = self
        if _STATUS_RANKS[copy.status] > _STATUS_RANKS[self.status] and (
            copy.status == "revoked" or copy.status_changed_at > self.status_changed_at
        ):
            merged = replace(merged, status=copy.status, status_changed_at=copy.status_changed_at)
        logged, copied = self.credential, copy.credential
        if copied.seller_key_hash is None or copied == logged:
            return merged
        is_same_token = logged.join_token_hash == copied.join_token_hash
        if is_same_token and logged.is_join_token_redeemed and copied.is_join_token_redeemed:
            is_lost = copy.credential_changed_at < self.credential_changed_at  # The first use wins.
        else:
            is_lost = copy.credential_changed_at > self.credential_changed_at
        if is_lost:
            if not (is_same_token or copied.is_join_token_redeemed):
                copied = replace(copied, join_token_hash=None)
            changed_at = copy.credential_changed_at
            return replace(merged, credential=copied, credential_changed_at=changed_at)
        if logged.seller_key_hash is None:  # The seller was lost, and has been admitted anew.
            credential = replace(logged, seller_key_hash=copied.seller_key_hash)
            return replace(merged, credential=credential)
        return merged


class AccessIndex:
    """The access of each party by its ID.

    Attributes:
        logged: What the directory's log gives.
        copied: What the node had seen before its start, which the log can lack.
    """

    def __init__(self) -> None:
        self.logged: dict[str, PartyAccess] = {}
        self.copied: dict[str, PartyAccess] = {}

    def get_access(self, party_id: str) -> PartyAccess:
        """Return the state that the node enforces."""
        logged = self.logged.get(party_id, PartyAccess())
        return logged.merge_copy(self.copied[party_id]) if party_id in self.copied else logged

    def list_lost_party_ids(self) -> list[str]:
        """Return the logged parties that have a restriction only in `copied`."""
        party_ids = sorted(self.copied.keys() & self.logged.keys())
        return [x for x in party_ids if self.get_access(x) != self.logged[x]]

    def collect_restrictions(self) -> dict[str, PartyAccess]:
        """Return what the node's copy must hold, also of the parties that the log lacks."""
        states = self.copied | {party_id: self.get_access(party_id) for party_id in self.logged}
        return {party_id: access for party_id, access in states.items() if access.is_restricted}
