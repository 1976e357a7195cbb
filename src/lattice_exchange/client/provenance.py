"""The signed statement of where a delivered model came from."""

import hashlib
from pathlib import Path

import msgspec

from lattice_exchange.client.model_formats import restore_model_file
from lattice_exchange.protocol import api_payments
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.key_ring import KeyRing, verify_unrevoked
from lattice_exchange.protocol.signatures import SignedDocument


class Provenance(api_payments.Provenance, frozen=True, kw_only=True):
    """A statement whose signature was verified. `signed_provenance` holds the signed bytes."""

    signed_provenance: SignedDocument


def verify_provenance(
    signed: SignedDocument,
    public_key: bytes,
    model_path: str | Path | None = None,
    key_ring: KeyRing | msgspec.UnsetType | None = msgspec.UNSET,
) -> Provenance:
    """Verify and decode an untrusted statement of provenance, offline.

    Args:
        model_path: A downloaded NPZ or ONNX file.
        key_ring: Required, as for `verify_receipt`.

    Raises:
        LatticeError: `invalid_signature` as for `verify_receipt`, or if it is about another file
            than `model_path`.
    """
    if key_ring is msgspec.UNSET:
        raise TypeError("verify_provenance() needs the argument key_ring")
    payload = verify_unrevoked(signed, api_payments.Provenance, public_key, key_ring)
    if model_path is not None:
        try:
            digest = hashlib.sha256(restore_model_file(Path(model_path).read_bytes())).hexdigest()
        except OSError as error:
            raise LatticeError(ErrorCode.INVALID_FILE, f"{model_path}: {error.strerror}") from None
        if digest != payload.model_sha256:
            raise LatticeError(
                ErrorCode.INVALID_SIGNATURE,
                f"the model in {model_path} has the SHA-256 digest {digest}, but "
                f"that of payment {payload.payment_id} has {payload.model_sha256}",
            )
    return Provenance(**msgspec.structs.asdict(payload), signed_provenance=signed)
