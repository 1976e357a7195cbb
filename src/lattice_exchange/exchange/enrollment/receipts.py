"""Proofs of enrollment rank, which sellers keep for an exchange that is restored from a backup.

Without them, the first of two sellers with the same records to reconnect would be the original.
"""

import hmac

from lattice_exchange.exchange.signing.derivation import DerivationSecret

_SEQUENCE_BYTES = 8


def create_receipt(derivation_secret: DerivationSecret, manifest_hash: str, sequence: int) -> bytes:
    """Return `sequence` with a code that binds it to a manifest, which names its seller."""
    code = derivation_secret.derive_secret("enrollment-receipt", manifest_hash, str(sequence))
    return sequence.to_bytes(_SEQUENCE_BYTES) + code


def find_sequence(
    derivation_secret: DerivationSecret, manifest_hash: str, receipt: bytes
) -> int | None:
    """Return the rank in `receipt`, or None unless this market issued it for the manifest."""
    sequence = int.from_bytes(receipt[:_SEQUENCE_BYTES])
    is_valid = hmac.compare_digest(
        receipt, create_receipt(derivation_secret, manifest_hash, sequence)
    )
    return sequence if is_valid else None
