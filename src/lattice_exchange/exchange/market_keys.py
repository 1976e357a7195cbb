"""The market's `keys/` directory, which stays on an administrator's machine."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.exchange.signing.key_files import (
    REPLACED_KEYS_NAME,
    KeyFiles,
    derive_storage_key,
)
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.network.certificates import (
    SUCCESSION_FILE_NAME,
    CertificateAuthority,
    certify_authority,
    load_or_create_key,
)
from lattice_exchange.protocol.signatures import DocumentSigner, load_signer, write_key_file

ROOT_KEY_NAME = "signing.key"
DERIVATION_KEY_NAME = "derivation.key"
STORAGE_KEY_NAME = "storage.key"
SELLER_AUTHORITY_NAME = "seller-authority"

_MIN_OPERATOR_KEY_LENGTH = 32
_COPIED_KEY_NAMES = (
    "ca.pem",
    DERIVATION_KEY_NAME,
    STORAGE_KEY_NAME,
    f"{SELLER_AUTHORITY_NAME}/ca.key",
)


@dataclass(frozen=True)
class MarketKeys:
    """The market's secrets. No node gets the key of `authority` or of `root_signer`."""

    directory: Path
    authority: CertificateAuthority
    root_signer: DocumentSigner
    operator_api_key: str

    @classmethod
    def load_or_create(cls, directory: Path, node_config_files: Iterable[Path] = ()) -> Self:
        """Read the keys in `directory`. They are generated only for a market without nodes.

        Raises:
            LatticeError: A key is absent, or differs from that of one of `node_config_files`.
        """
        for config_file in node_config_files:
            _require_node_keys(directory, config_file)
        authority = CertificateAuthority.load_or_create(directory)
        CertificateAuthority.load_or_create(directory / SELLER_AUTHORITY_NAME, is_for_sellers=True)
        for name in (DERIVATION_KEY_NAME, ROOT_KEY_NAME):
            if not (directory / name).exists():
                write_key_file(directory / name, Ed25519PrivateKey.generate())
        operator_key_file = directory / "operator-api-key"
        if not operator_key_file.exists():
            write_private_file(operator_key_file, generate_secret("lxk").encode())
        root_signer = load_signer(directory / ROOT_KEY_NAME)
        derivation_key_file = directory / DERIVATION_KEY_NAME
        # Nodes without this file derive the same key, so it precedes any change of their secret.
        if not (directory / STORAGE_KEY_NAME).exists():
            write_key_file(directory / STORAGE_KEY_NAME, derive_storage_key(derivation_key_file))
        # Release 0.3.0 derived secrets from the root key, and release 0.4.0 kept that copy.
        if load_signer(derivation_key_file).public_key == root_signer.public_key:
            _prepend_text(directory / REPLACED_KEYS_NAME, _hash_file(derivation_key_file))
            write_key_file(derivation_key_file, Ed25519PrivateKey.generate())
        return cls(directory, authority, root_signer, _read_operator_key(operator_key_file))

    def issue_signing_key(self, key_file: Path, node_id: str) -> None:
        """Write a new certified key for a node. An earlier one may have been revoked."""
        private_key = Ed25519PrivateKey.generate()
        public_key = private_key.public_key().public_bytes_raw()
        certificate = self.root_signer.certify_key(node_id, public_key)
        if replaced_keys := _read_text(self.directory / REPLACED_KEYS_NAME):
            write_private_file(key_file.with_name(REPLACED_KEYS_NAME), replaced_keys.encode())
        KeyFiles(key_file, self.root_signer.public_key).replace_key(private_key, certificate)

    def replace_root_key(self) -> DocumentSigner:
        """Destroy the root signing key and the derivation key, and return the new root."""
        replaced_keys_file = self.directory / REPLACED_KEYS_NAME
        _prepend_text(replaced_keys_file, self.root_signer.public_key.hex())
        _prepend_text(replaced_keys_file, _hash_file(self.directory / DERIVATION_KEY_NAME))
        for name in (DERIVATION_KEY_NAME, ROOT_KEY_NAME):
            write_key_file(self.directory / name, Ed25519PrivateKey.generate())
        return load_signer(self.directory / ROOT_KEY_NAME)

    def replace_authority(self) -> None:
        """Destroy the key of the root certificate, once it has certified a successor.

        Gateways go on accepting the certificates that it has issued to sellers, and no others.
        The seller authority, which every node has, is replaced too.
        """
        directory, old_key = self.directory, self.authority.key
        subject = self.authority.certificate.subject
        new_key = load_or_create_key(new_key_file := directory / "next-ca.key")
        # An interrupted call has certified the same key, and may have replaced `ca.pem`.
        if self.authority.certificate.public_key() != new_key.public_key():
            _prepend_text(directory / REPLACED_KEYS_NAME, _hash_file(directory / "ca.pem"))
            write_private_file(directory / "previous-ca.pem", (directory / "ca.pem").read_bytes())
            successor = certify_authority(subject, new_key, old_key)
            _prepend_text(directory / SUCCESSION_FILE_NAME, successor.decode())
            seller_ca_file = directory / SELLER_AUTHORITY_NAME / "ca.pem"
            former_root = certify_authority(subject, old_key, old_key, is_for_sellers=True)
            write_private_file(seller_ca_file, seller_ca_file.read_bytes() + former_root)
            write_private_file(directory / "ca.pem", certify_authority(subject, new_key, new_key))
        new_key_file.replace(directory / "ca.key")
        self._replace_seller_authority()

    def _replace_seller_authority(self) -> None:
        """Its former certificates stay in `ca.pem`, for the sellers that have joined."""
        directory = self.directory / SELLER_AUTHORITY_NAME
        certificate = CertificateAuthority.load_files(directory).certificate
        new_key = load_or_create_key(new_key_file := directory / "next-ca.key")
        if certificate.public_key() != new_key.public_key():
            _prepend_text(self.directory / REPLACED_KEYS_NAME, _hash_file(directory / "ca.key"))
            pem = certify_authority(certificate.subject, new_key, new_key, is_for_sellers=True)
            _prepend_text(directory / "ca.pem", pem.decode())
        new_key_file.replace(directory / "ca.key")


def _prepend_text(path: Path, text: str) -> None:
    write_private_file(path, f"{text.strip()}\n{_read_text(path)}\n".encode())


def _read_text(path: Path) -> str:
    return path.read_text().strip() if path.exists() else ""


def _hash_file(path: Path) -> str:
    """Ignore the line endings, which a copy between systems may have changed."""
    return hashlib.sha256("".join(_read_text(path).split()).encode()).hexdigest()


def _require_node_keys(directory: Path, config_file: Path) -> None:
    settings = read_config_file(config_file, dict[str, object])
    if problem := _find_key_problem(directory, config_file, settings.get("root_public_key")):
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{problem}; copy the market's keys to {directory}. Nothing was changed",
        )
    key_file = directory / "operator-api-key"
    key_hash = hash_secret(_read_operator_key(key_file))
    if settings.get("operator_key_hash") != key_hash:
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{config_file} does not accept the key in {key_file}. Restore that file, or set "
            f'operator_key_hash = "{key_hash}" on every node. Nothing was changed',
        )


def _find_key_problem(directory: Path, config_file: Path, root_public_key: object) -> str | None:
    node_directory = config_file.parent / "keys"
    copied_names = [name for name in _COPIED_KEY_NAMES if (node_directory / name).exists()]
    for name in ("ca.key", ROOT_KEY_NAME, "operator-api-key", *copied_names):
        if not (directory / name).exists():
            return f"{directory / name} does not exist, but {config_file} was created from it"
    replaced_keys = _read_text(directory / REPLACED_KEYS_NAME).split()
    for name in copied_names:
        if _hash_file(node_directory / name) not in (_hash_file(directory / name), *replaced_keys):
            return f"{directory / name} differs from {node_directory / name}"
    own_root_key = load_signer(directory / ROOT_KEY_NAME).public_key.hex()
    if root_public_key not in (None, own_root_key, *replaced_keys):
        return f"{directory / ROOT_KEY_NAME} differs from root_public_key in {config_file}"
    return None


def _read_operator_key(key_file: Path) -> str:
    if len(api_key := key_file.read_text().strip()) < _MIN_OPERATOR_KEY_LENGTH:
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{key_file} must hold a random key of at least {_MIN_OPERATOR_KEY_LENGTH} characters",
        )
    return api_key
