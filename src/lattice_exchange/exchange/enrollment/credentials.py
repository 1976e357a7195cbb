"""Seller certificates: the first one, renewals, and the check that one is still in force.

Joining binds a seller ID to a public key. The gateway then accepts only that key, so admitting
the seller again revokes every certificate of that key without a revocation list.
"""

from dataclasses import dataclass
from pathlib import Path

from cryptography import x509

from lattice_exchange.exchange.parties.directory import Directory, ExpiredTokenError
from lattice_exchange.exchange.parties.revocation_copy import RevocationCopy
from lattice_exchange.protocol.errors import ErrorCode, suppress_error
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_handshake import ConnectionRefusal
from lattice_exchange.protocol.gateway.seller_messages import (
    IssuedCertificate,
    Join,
    RefusalCode,
    RenewCertificate,
)
from lattice_exchange.protocol.network.certificates import (
    CertificateAuthority,
    hash_certificate_key,
    is_issued_by,
)
from lattice_exchange.store.base import MarketClock


@dataclass(kw_only=True)
class SellerCredentials:
    """Issues seller certificates with the market's certificate authority."""

    directory: Directory
    authority: CertificateAuthority
    clock: MarketClock
    revocation_copy: RevocationCopy
    root_file: Path

    def __post_init__(self) -> None:
        roots = x509.load_pem_x509_certificates(self.root_file.read_bytes())
        self._issuers = [*self.authority.read_unreplaced_certificates(), *roots]

    async def refresh_keys(self) -> None:
        """Make `find_refusal` reflect every change acknowledged before this call."""
        await self.directory.refresh_state()

    def find_refusal(self, seller_id: str, key_hash: str) -> ConnectionRefusal | None:
        """Return why, as of the latest refresh, this key may not act as `seller_id`, or None."""
        party = self.directory.get_party(seller_id)
        if party is None or party.role != "seller":
            return ConnectionRefusal.NOT_ADMITTED
        if party.status != "active":
            return ConnectionRefusal(party.status)
        if self.directory.get_seller_key_hash(seller_id) not in (None, key_hash):
            return ConnectionRefusal.KEY_REPLACED
        return None

    def is_paused(self, seller_id: str) -> bool:
        """Return whether, as of the latest refresh, the operator has paused `seller_id`."""
        party = self.directory.get_party(seller_id)
        return party is not None and party.paused

    def check_certificate(
        self, seller_id: str, certificate: x509.Certificate
    ) -> ConnectionRefusal | None:
        """Like `find_refusal`. A replaced seller authority counts only for a joined key."""
        if refusal := self.find_refusal(seller_id, hash_certificate_key(certificate)):
            return refusal
        has_joined = self.directory.get_seller_key_hash(seller_id) is not None
        if has_joined or any(is_issued_by(certificate, issuer) for issuer in self._issuers):
            return None
        return ConnectionRefusal.KEY_REPLACED

    async def redeem_token(self, request: Join) -> IssuedCertificate:
        """Certify the key in `request` for the seller that its one-time token names."""
        # Signing validates the request, so that a malformed one does not use up the token.
        _, key_hash = self._sign_request(request.signing_request, "unassigned")
        try:
            seller_id = await self.directory.redeem_join_token(request.token, key_hash)
        except ExpiredTokenError:
            raise RefusedError(RefusalCode.TOKEN_EXPIRED) from None
        with suppress_error(ErrorCode.OUTCOME_UNKNOWN):  # The other nodes copy it too.
            await self.revocation_copy.save_copy()
        return self._sign_request(request.signing_request, seller_id)[0]

    def renew_certificate(
        self, request: RenewCertificate, seller_id: str, key_hash: str
    ) -> IssuedCertificate:
        """Certify the connection's own key again. Another key needs a new join token."""
        issued, requested_key_hash = self._sign_request(request.signing_request, seller_id)
        if requested_key_hash != key_hash:
            raise RefusedError(RefusalCode.UNAUTHENTICATED)
        return issued

    def _sign_request(self, signing_request: str, seller_id: str) -> tuple[IssuedCertificate, str]:
        pem = self.authority.sign_seller_request(signing_request, seller_id, issued_at=self.clock())
        key_hash = hash_certificate_key(x509.load_pem_x509_certificate(pem.encode()))
        return IssuedCertificate(seller_id, pem), key_hash
