"""The market's certificate authority, and keys and signing requests for its members.

A certificate's organizational unit is the holder's role, and its common name is the holder's ID.
"""

import hashlib
import ipaddress
import time
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.network.tls import Role, TlsFiles

AUTHORITY_LIFETIME = timedelta(days=3650)
# With `_CLOCK_SKEW_ALLOWANCE`, this stays below the 825 days that Apple's platforms accept.
SERVER_LIFETIME = timedelta(days=820)
SELLER_LIFETIME = timedelta(days=90)
# The current root and each earlier one, newest first, each certified by its predecessor.
SUCCESSION_FILE_NAME = "succession.pem"
LOOPBACK_HOSTS = ("localhost", "127.0.0.1")

_CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
_PEM = serialization.Encoding.PEM


@dataclass(frozen=True)
class CertificateAuthority:
    """A root certificate and its key, stored as `ca.pem` and `ca.key` in one directory."""

    certificate_file: Path
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def load_files(cls, directory: Path) -> Self:
        """Read the authority in `directory`."""
        certificate = x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes())
        return cls(directory / "ca.pem", certificate, _load_key(directory / "ca.key"))

    @classmethod
    def load_or_create(cls, directory: Path, *, is_for_sellers: bool = False) -> Self:
        """Read the authority in `directory`, creating it first if there is none.

        With `is_for_sellers`, a new one can certify no other role.
        """
        if not (directory / "ca.pem").exists():
            key = load_or_create_key(directory / "ca.key")
            name = "Lattice Exchange seller CA" if is_for_sellers else "Lattice Exchange CA"
            certificate = certify_authority(
                _build_subject("authority", name), key, key, is_for_sellers=is_for_sellers
            )
            write_private_file(directory / "ca.pem", certificate)
        return cls.load_files(directory)

    def read_unreplaced_certificates(self) -> list[x509.Certificate]:
        """Return the certificates of `certificate_file`, without this authority's former ones."""
        certificates = x509.load_pem_x509_certificates(self.certificate_file.read_bytes())
        subject = self.certificate.subject
        return [self.certificate, *(x for x in certificates if x.subject != subject)]

    def issue_files(
        self, directory: Path, role: Role, name: str, hosts: Sequence[str] = LOOPBACK_HOSTS
    ) -> TlsFiles:
        """Write a member's key, its certificate and the root certificate to `directory`.

        A server's key file also holds its certificate, which is the layout that MongoDB reads.
        Sellers get client certificates, so `hosts` does not apply to them.
        """
        files = get_tls_files(directory)
        key = load_or_create_key(Path(files.key_file))
        lifetime = SELLER_LIFETIME if role == "seller" else SERVER_LIFETIME
        certificate = self._sign_certificate(
            key.public_key(), role, name, hosts, lifetime, time.time()
        )
        if role != "seller":
            write_private_file(Path(files.key_file), _encode_key(key) + certificate)
            if (succession_file := self.certificate_file.with_name(SUCCESSION_FILE_NAME)).exists():
                certificate += succession_file.read_bytes()
        write_private_file(Path(files.certificate_file), certificate)
        write_private_file(Path(files.ca_file), self.certificate.public_bytes(_PEM))
        return files

    def sign_seller_request(
        self,
        signing_request: str,
        seller_id: str,
        lifetime: timedelta = SELLER_LIFETIME,
        *,
        issued_at: float,
    ) -> str:
        """Certify the key of an untrusted PEM request as `seller_id`, ignoring its subject.

        Raises:
            LatticeError: The request is malformed or is not signed by its own P-256 key.
        """
        try:
            request = x509.load_pem_x509_csr(signing_request.encode())
            key = request.public_key()
            if (
                isinstance(key, ec.EllipticCurvePublicKey)
                and isinstance(key.curve, ec.SECP256R1)
                and request.is_signature_valid
            ):
                return self._sign_certificate(
                    key, "seller", seller_id, (), lifetime, issued_at
                ).decode()
        except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
            raise LatticeError(ErrorCode.INVALID_REQUEST, "signing_request is malformed") from error
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "signing_request must be signed by its own P-256 key"
        )

    def _sign_certificate(
        self,
        key: ec.EllipticCurvePublicKey,
        role: Role,
        name: str,
        hosts: Sequence[str],
        lifetime: timedelta,
        issued_at: float,
    ) -> bytes:
        issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        builder = (
            _start_certificate(
                _build_subject(role, name), self.certificate.subject, key, lifetime, issued_at
            )
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(_build_key_usage(is_authority=False), critical=True)
            .add_extension(issuer_key, critical=False)
        )
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role != "seller":
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            host_names = x509.SubjectAlternativeName(map(_parse_host, hosts))
            builder = builder.add_extension(host_names, critical=False)
        builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        return builder.sign(self.key, hashes.SHA256()).public_bytes(_PEM)


def certify_authority(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    issuer_key: ec.EllipticCurvePrivateKey,
    *,
    is_for_sellers: bool = False,
) -> bytes:
    """Return a PEM certificate for an authority's `key`, whose issuer has the same `subject`.

    Such a certificate does not count towards the issuer's `path_length` (RFC 5280, section 6.1).
    """
    issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    builder = (
        _start_certificate(subject, subject, key.public_key(), AUTHORITY_LIFETIME, time.time())
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_build_key_usage(is_authority=True), critical=True)
        .add_extension(issuer_id, critical=False)
    )
    if is_for_sellers:
        seller_names = x509.DirectoryName(x509.Name(_build_subject("seller", "any").rdns[:-1]))
        builder = builder.add_extension(x509.NameConstraints([seller_names], None), critical=True)
    return builder.sign(issuer_key, hashes.SHA256()).public_bytes(_PEM)


def get_tls_files(directory: Path) -> TlsFiles:
    """Return the standard paths of a member's files in `directory`."""
    return TlsFiles(
        ca_file=str(directory / "ca.pem"),
        certificate_file=str(directory / "certificate.pem"),
        key_file=str(directory / "key.pem"),
    )


def load_or_create_key(key_file: Path) -> ec.EllipticCurvePrivateKey:
    """Read the P-256 key in `key_file`, generating it first if there is none."""
    if not key_file.exists():
        write_private_file(key_file, _encode_key(ec.generate_private_key(ec.SECP256R1())))
    return _load_key(key_file)


def create_signing_request(key_file: Path) -> str:
    """Return a PEM signing request for the key in `key_file`, which is generated if missing."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    return builder.sign(load_or_create_key(key_file), hashes.SHA256()).public_bytes(_PEM).decode()


def get_renewal_time(certificate_file: Path) -> float:
    """Return the Unix time at which half of the certificate's lifetime has passed."""
    certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
    issue_time = certificate.not_valid_before_utc + _CLOCK_SKEW_ALLOWANCE
    return (issue_time.timestamp() + certificate.not_valid_after_utc.timestamp()) / 2


def get_start_time(certificate_file: Path) -> float:
    """Return the Unix time from which the certificate is valid."""
    certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
    return certificate.not_valid_before_utc.timestamp()


def get_previous_file(certificate_file: Path) -> Path:
    """Return where a renewal keeps the certificate that it replaces."""
    return certificate_file.with_suffix(".previous.pem")


def get_expiry_time(certificate_file: Path) -> float:
    """Return the Unix time at which the certificate expires."""
    certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
    return certificate.not_valid_after_utc.timestamp()


def install_certificate(files: TlsFiles, certificate_pem: str) -> None:
    """Replace `files.certificate_file` with a certificate received from the exchange.

    Raises:
        LatticeError: The certificate is not for the key in `files.key_file`.
    """
    certificate = x509.load_pem_x509_certificate(certificate_pem.encode())
    if certificate.public_key() != _load_key(Path(files.key_file)).public_key():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"the certificate is not for the key in {files.key_file}"
        )
    write_private_file(Path(files.certificate_file), certificate.public_bytes(_PEM))


def _load_key(key_file: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise LatticeError(ErrorCode.INVALID_FILE, f"{key_file} is not an elliptic-curve key")
    return key


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _build_subject(role: str, name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, "Lattice Exchange"),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )


def _start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePublicKey,
    lifetime: timedelta,
    issued_at: float,
) -> x509.CertificateBuilder:
    now = datetime.fromtimestamp(issued_at, UTC)
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key,
        serial_number=x509.random_serial_number(),
        not_valid_before=now - _CLOCK_SKEW_ALLOWANCE,
        not_valid_after=now + lifetime,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)


def _build_key_usage(*, is_authority: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    """Return whether the key of `issuer` has signed `certificate`."""
    try:
        certificate.verify_directly_issued_by(issuer)
    except (InvalidSignature, TypeError, ValueError):
        return False
    return True


def hash_certificate_key(certificate: x509.Certificate) -> str:
    """Return the SHA-256 digest of the certified public key."""
    encoded = certificate.public_key().public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    return hashlib.sha256(encoded).hexdigest()
