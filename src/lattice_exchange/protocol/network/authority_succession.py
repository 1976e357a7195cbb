"""Replacement of the root certificate authority, without a new `join` (RFC 4210, section 4.4).

The old root certifies the new one. Servers present that certificate, so every client that trusts
the old root still connects. A seller's node then follows it, and trusts the new root alone.
"""

import base64
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.network.certificates import is_issued_by
from lattice_exchange.protocol.network.tls import TlsFiles

SUCCESSION_HEADER = "Lattice-Authority-Succession"


def encode_succession(files: TlsFiles) -> list[str]:
    """Return the values of `SUCCESSION_HEADER`: each successor, oldest first, and then the root."""
    _, *successors = _read_certificates(files.certificate_file)
    certificates = [*reversed(successors), _read_certificates(files.ca_file)[0]]
    return [
        base64.b64encode(x.public_bytes(Encoding.DER)).decode() for x in certificates if successors
    ]


def follow_succession(ca_file: str, header_values: list[str]) -> bool:
    """Replace a root in `ca_file` that has certified a successor, and return whether one had.

    Only the old root's own key can move a node. A gateway's key cannot.

    Raises:
        ValueError: `header_values`, which are untrusted, are not certificates.
    """
    if not header_values:
        return False
    *successors, root = [x509.load_der_x509_certificate(base64.b64decode(x)) for x in header_values]
    trusted = _read_certificates(ca_file)
    if replaced := [x for x in trusted if _is_succeeded_by(x, successors, root)]:
        kept = [x for x in trusted if x not in replaced and x != root]
        content = b"".join(x.public_bytes(Encoding.PEM) for x in (root, *kept))
        write_private_file(Path(ca_file), content)
    return bool(replaced)


def _is_succeeded_by(
    trusted: x509.Certificate, successors: list[x509.Certificate], root: x509.Certificate
) -> bool:
    latest = trusted
    for successor in successors:
        if _is_issued_by(successor, latest):
            latest = successor
    is_new = root.public_key() != trusted.public_key()
    return is_new and root.public_key() == latest.public_key() and _is_issued_by(root, root)


def _is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    """A member's certificate has another subject than its issuer, so it is never a successor."""
    return is_issued_by(certificate, issuer) and certificate.subject == issuer.subject


def _read_certificates(path: str) -> list[x509.Certificate]:
    return x509.load_pem_x509_certificates(Path(path).read_bytes())
