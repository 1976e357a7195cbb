"""Listing, replacement and delisting of sellers' commitments."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import asdict, replace

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import CatalogueRow, EntryKind, Listing
from lattice_exchange.ledger.validation import validate_integer, validate_text
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class PublishCommitment(msgspec.Struct, frozen=True):
    """Make a commitment the seller's current one.

    Every change raises a listing's version, so one more than the version that was read makes this
    a compare-and-swap. A `version` of None means the next one.
    """

    seller_id: str
    commitment_id: str
    version: int | None

    def __post_init__(self) -> None:
        validate_text(seller_id=self.seller_id, commitment_id=self.commitment_id)
        if self.version is not None:
            validate_integer("version", self.version, minimum=0, maximum=2**62)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        retired_key = keys.build_retired_key(self.seller_id, self.commitment_id)
        return [keys.LISTING_PREFIX + self.seller_id, retired_key]

    def apply_to_state(self, state: LedgerState) -> Listing:
        previous = state.get_listing(self.seller_id)
        if previous is not None:
            if previous.is_listed and previous.commitment_id == self.commitment_id:
                return previous
            self._check_succession(state, previous)
            state.put_row(keys.build_retired_key(self.seller_id, previous.commitment_id), True)
        sequence = state.head.journal_sequence + 1
        next_version = previous.version + 1 if previous else 1
        listing = Listing(
            seller_id=self.seller_id,
            commitment_id=self.commitment_id,
            version=next_version if self.version is None else self.version,
            listing_sequence=sequence,
            first_listing_sequence=previous.first_listing_sequence if previous else sequence,
            change_sequence=sequence,
        )
        return _store_listing(state, previous, listing)

    def _check_succession(self, state: LedgerState, previous: Listing) -> None:
        is_retired = state.get_row(keys.build_retired_key(self.seller_id, self.commitment_id), bool)
        if is_retired or previous.commitment_id == self.commitment_id:
            raise LatticeError(
                ErrorCode.COMMITMENT_REPLACED,
                f"commitment {self.commitment_id} of {self.seller_id} was replaced or delisted",
            )
        if self.version is not None and self.version <= previous.version:
            raise LatticeError(
                ErrorCode.COMMITMENT_REPLACED,
                f"version={self.version} must exceed the current version {previous.version} "
                f"of {self.seller_id}",
            )


class DelistCommitment(msgspec.Struct, frozen=True):
    """End the sales of a commitment permanently. One that is no longer listed is unchanged."""

    seller_id: str
    commitment_id: str
    reason: str

    def __post_init__(self) -> None:
        validate_text(seller_id=self.seller_id, commitment_id=self.commitment_id)
        validate_text(reason=self.reason)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return [keys.LISTING_PREFIX + self.seller_id]

    def apply_to_state(self, state: LedgerState) -> Listing:
        previous = state.get_listing(self.seller_id)
        if previous is None:
            raise LatticeError(
                ErrorCode.UNKNOWN_SELLER, f"seller {self.seller_id} has never listed a commitment"
            )
        if previous.commitment_id != self.commitment_id or not previous.is_listed:
            return previous
        listing = replace(
            previous,
            version=previous.version + 1,
            is_listed=False,
            delisting_reason=self.reason,
            change_sequence=state.head.journal_sequence + 1,
        )
        return _store_listing(state, previous, listing)


def _store_listing(state: LedgerState, previous: Listing | None, listing: Listing) -> Listing:
    change = "replaced" if previous is not None and previous.is_listed else "created"
    details = {
        "commitment_id": listing.commitment_id,
        "change": change if listing.is_listed else "removed",
    }
    if listing.delisting_reason is not None:
        details["reason"] = listing.delisting_reason
    kind = EntryKind.LISTING if listing.is_listed else EntryKind.DELISTING
    state.head.catalogue_version = listing.change_sequence
    position = state.append_entry(kind, listing.seller_id, details=details)
    state.put_row(keys.LISTING_PREFIX + listing.seller_id, listing)
    if previous is not None:
        state.delete_row(keys.build_sequence_key(keys.CATALOGUE_PREFIX, previous.change_sequence))
    row = CatalogueRow(**asdict(listing), journal_hash=position.journal_hash)
    state.put_row(keys.build_sequence_key(keys.CATALOGUE_PREFIX, listing.change_sequence), row)
    return listing
