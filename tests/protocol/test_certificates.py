import ssl
import stat
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest
from cryptography import x509

from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.network import certificates, tls
from lattice_exchange.protocol.network.authority_succession import (
    encode_succession,
    follow_succession,
)
from lattice_exchange.protocol.network.certificates import CertificateAuthority


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority.load_or_create(tmp_path / "authority")


def perform_handshake(server_files, client_files, host="127.0.0.1", seller_ca_file=None):
    """Return the client's identity as the server sees it, after a handshake in memory."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server_context = tls.create_server_context(server_files, ssl.CERT_REQUIRED)
    if seller_ca_file is not None:
        server_context.load_verify_locations(seller_ca_file)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    client_context = tls.create_client_context(client_files)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default of Python 3.13.
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    for end in (client, server) * 2:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return tls.get_peer_identity(server)


def test_signing_request_gets_the_identity_that_the_authority_chose(authority, tmp_path):
    server_files = authority.issue_files(tmp_path / "exchange", "exchange", "e0")
    files = certificates.get_tls_files(tmp_path / "seller")
    files = msgspec.structs.replace(files, ca_file=server_files.ca_file)
    request = certificates.create_signing_request(Path(files.key_file))

    certificates.install_certificate(
        files, authority.sign_seller_request(request, "s7", issued_at=time.time())
    )

    assert perform_handshake(server_files, files) == ("seller", "s7")
    for key_file in (files.key_file, server_files.key_file, tmp_path / "authority" / "ca.key"):
        assert stat.S_IMODE(Path(key_file).stat().st_mode) == 0o600


def test_handshake_rejects_wrong_issuer_host_and_role(authority, tmp_path):
    server_files = authority.issue_files(tmp_path / "exchange", "exchange", "e0")
    seller_files = authority.issue_files(tmp_path / "seller", "seller", "s0")
    other_authority = CertificateAuthority.load_or_create(tmp_path / "other")
    foreign_files = other_authority.issue_files(tmp_path / "foreign", "seller", "s0")
    foreign_files = msgspec.structs.replace(foreign_files, ca_file=server_files.ca_file)

    for arguments in (
        (server_files, foreign_files),
        (server_files, seller_files, "other.invalid"),
        (seller_files, seller_files),
    ):
        with pytest.raises(ssl.SSLError):
            perform_handshake(*arguments)


def test_malformed_request_and_foreign_certificate_are_refused(authority, tmp_path):
    files = authority.issue_files(tmp_path / "seller", "seller", "s0")
    other_request = certificates.create_signing_request(tmp_path / "other.key")

    with pytest.raises(LatticeError, match="malformed"):
        authority.sign_seller_request(other_request[:-80], "s0", issued_at=time.time())
    with pytest.raises(LatticeError, match="not for the key"):
        certificates.install_certificate(
            files, authority.sign_seller_request(other_request, "s0", issued_at=time.time())
        )


def test_server_certificate_is_valid_for_less_than_825_days(tmp_path):
    files = CertificateAuthority.load_or_create(tmp_path).issue_files(
        tmp_path / "e", "exchange", "e"
    )

    certificate = x509.load_pem_x509_certificate(Path(files.certificate_file).read_bytes())

    assert 800 < (certificate.not_valid_after_utc - certificate.not_valid_before_utc).days < 825


def replace_authority(keys):
    keys.replace_authority()
    return MarketKeys.load_or_create(keys.directory)


def test_gateway_accepts_only_sellers_from_the_seller_authority_and_former_roots(tmp_path):
    old_keys = MarketKeys.load_or_create(tmp_path / "keys")
    seller_authority = CertificateAuthority.load_files(tmp_path / "keys" / "seller-authority")
    clients = [
        (role, issuer.issue_files(tmp_path / f"{role}-{index}", role, "name"))
        for index, issuer in enumerate([old_keys.authority, seller_authority])
        for role in ("seller", "exchange")
    ]
    server_files = replace_authority(old_keys).authority.issue_files(
        tmp_path / "e", "exchange", "e"
    )
    options = {"seller_ca_file": seller_authority.certificate_file}

    for role, files in clients:
        client_files = msgspec.structs.replace(files, ca_file=server_files.ca_file)
        if role == "seller":
            assert perform_handshake(server_files, client_files, **options) == ("seller", "name")
        else:
            with pytest.raises(ssl.SSLError, match="permitted subtree violation"):
                perform_handshake(server_files, client_files, **options)


@pytest.mark.parametrize("extra_text", ["OU=exchange", "CN=other", "O=Other"])
def test_subject_that_only_starts_as_a_sellers_has_no_role(tmp_path, monkeypatch, extra_text):
    keys = MarketKeys.load_or_create(tmp_path / "keys")
    server_files = keys.authority.issue_files(tmp_path / "e", "exchange", "e")
    seller_authority = CertificateAuthority.load_files(tmp_path / "keys" / "seller-authority")
    subject = x509.Name.from_rfc4514_string(f"CN=name,{extra_text},OU=seller,O=Lattice Exchange")
    monkeypatch.setattr(certificates, "_build_subject", lambda *_: subject)
    files = seller_authority.issue_files(tmp_path / "client", "seller", "name")

    identity = perform_handshake(
        server_files,
        msgspec.structs.replace(files, ca_file=server_files.ca_file),
        seller_ca_file=seller_authority.certificate_file,
    )

    assert identity is None


def test_seller_follows_two_replacements_and_then_refuses_the_old_root(tmp_path):
    keys = MarketKeys.load_or_create(tmp_path / "keys")
    seller = keys.authority.issue_files(tmp_path / "seller", "seller", "s0")
    old_server = keys.authority.issue_files(tmp_path / "old", "exchange", "e0")
    keys = replace_authority(replace_authority(keys))
    server = keys.authority.issue_files(tmp_path / "new", "exchange", "e0")
    options = {"seller_ca_file": tmp_path / "keys" / "seller-authority" / "ca.pem"}
    assert perform_handshake(server, seller, **options) == ("seller", "s0")

    assert follow_succession(seller.ca_file, encode_succession(server))

    assert Path(seller.ca_file).read_bytes() == keys.authority.certificate_file.read_bytes()
    assert not follow_succession(seller.ca_file, encode_succession(server))
    assert perform_handshake(server, seller, **options) == ("seller", "s0")
    with pytest.raises(ssl.SSLCertVerificationError):
        perform_handshake(old_server, seller)


def test_seller_does_not_follow_a_root_that_its_own_has_not_certified(authority, tmp_path):
    seller = authority.issue_files(tmp_path / "seller", "seller", "s0")
    node = authority.issue_files(tmp_path / "node", "exchange", "e0")
    other_keys = replace_authority(MarketKeys.load_or_create(tmp_path / "other"))
    other_server = other_keys.authority.issue_files(tmp_path / "server", "exchange", "e0")
    # The root has certified a node's key too, but not as an authority.
    node_key = certificates.load_or_create_key(Path(node.key_file))
    root = certificates.certify_authority(authority.certificate.subject, node_key, node_key)
    Path(node.ca_file).write_bytes(root)
    Path(node.certificate_file).write_bytes(2 * Path(node.certificate_file).read_bytes())

    assert not follow_succession(seller.ca_file, encode_succession(other_server))
    assert not follow_succession(seller.ca_file, encode_succession(node))
    assert Path(seller.ca_file).read_bytes() == authority.certificate_file.read_bytes()
