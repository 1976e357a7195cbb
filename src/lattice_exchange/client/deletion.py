"""Verified receipts of deletions."""

import msgspec

from lattice_exchange.protocol import api_quotes
from lattice_exchange.protocol.key_ring import KeyRing, verify_unrevoked
from lattice_exchange.protocol.signatures import SignedDocument


class DeletionReceipt(api_quotes.DeletionReceipt, frozen=True, kw_only=True):
    """A receipt whose signature was verified. `signed` holds the bytes that the exchange signed."""

    signed: SignedDocument


def verify_deletion_receipt(
    signed: SignedDocument, public_key: bytes, key_ring: KeyRing | None
) -> DeletionReceipt:
    """Verify and decode an untrusted receipt of a deletion, offline, like `verify_receipt`."""
    payload = verify_unrevoked(signed, api_quotes.DeletionReceipt, public_key, key_ring)
    return DeletionReceipt(**msgspec.structs.asdict(payload), signed=signed)
