"""TLS contexts and peer identities, using only the standard library."""

import ssl
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

Role = Literal["exchange", "replica", "seller"]


class TlsFiles(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The paths of one party's PEM files."""

    ca_file: str
    certificate_file: str
    key_file: str


class PeerIdentity(NamedTuple):
    """The subject of a verified certificate."""

    role: str
    name: str


def create_server_context(files: TlsFiles, verify_mode: ssl.VerifyMode) -> ssl.SSLContext:
    """Return a TLS 1.3 server context that treats client certificates as `verify_mode` says."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=files.ca_file)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = verify_mode
    context.num_tickets = 0  # No client resumes a session, and two tickets cost 0.7 ms.
    context.load_cert_chain(files.certificate_file, files.key_file)
    return context


def create_anonymous_context(ca_file: str | Path) -> ssl.SSLContext:
    """Return a TLS 1.3 client context that trusts only `ca_file` and has no certificate."""
    context = ssl.create_default_context(cafile=ca_file)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


def create_client_context(files: TlsFiles) -> ssl.SSLContext:
    """Return a client context for mutual TLS."""
    context = create_anonymous_context(files.ca_file)
    context.load_cert_chain(files.certificate_file, files.key_file)
    return context


def get_peer_identity(connection: ssl.SSLObject | ssl.SSLSocket) -> PeerIdentity | None:
    """Return the identity in the peer's verified certificate, or None if it has none.

    A name constraint limits only the start of a subject. The role is therefore read from that
    part, and only a subject of exactly the market's form has one.
    """
    certificate = connection.getpeercert()
    match certificate and certificate["subject"]:
        case (
            (("organizationName", "Lattice Exchange"),),
            (("organizationalUnitName", str(role)),),
            (("commonName", str(name)),),
        ):
            return PeerIdentity(role, name)
    return None
