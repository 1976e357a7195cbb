"""The files that hold a node's keys and its copy of the key ring."""

import hmac
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.key_ring import KeyRing, read_key_ring
from lattice_exchange.protocol.signatures import (
    DocumentSigner,
    KeyCertificate,
    compute_key_id,
    load_signer,
    read_key_file,
    write_key_file,
)
from lattice_exchange.store.groups.encryption import StorageKey

# One line for each replaced key: a root's public key, or the digest of another key's file.
REPLACED_KEYS_NAME = "replaced-keys.txt"


@dataclass(frozen=True)
class KeyFiles:
    """A node's `signing_key_file`, and beside it the part of the key ring that the node has seen.

    That copy has the key's certificate, and keeps a restore of the store from undoing a revocation.
    A copy of the provisioned directory overwrites it, so `data_directory` has a second one.
    """

    signing_key_file: Path
    root_public_key: bytes
    data_directory: Path | None = None

    @classmethod
    def locate_files(cls, config: ExchangeConfig) -> Self:
        """Return the files of the node that `config` describes."""
        key_file, data_directory = Path(config.signing_key_file), Path(config.data_directory)
        if config.root_public_key is None:
            return cls(key_file, load_signer(key_file).public_key, data_directory)
        return cls(key_file, bytes.fromhex(config.root_public_key), data_directory)

    def load_signer(self) -> DocumentSigner:
        """Read the node's key and its certificate."""
        signer = DocumentSigner(private_key := read_key_file(self.signing_key_file))
        if signer.public_key == self.root_public_key:
            return signer
        if (certificate := self.read_ring().certificates.get(signer.key_id)) is None:
            raise LatticeError(
                ErrorCode.INVALID_FILE,
                f"{self._ring_file} has no certificate for {self.signing_key_file}; run "
                "`lattice exchange init` again, and copy the node's whole directory",
            )
        return DocumentSigner(private_key, certificate)

    def replace_key(self, private_key: Ed25519PrivateKey, certificate: KeyCertificate) -> None:
        """Overwrite the node's key. After a crash, the old or the new one has its certificate."""
        self.extend_ring(KeyRing({certificate.key_id: certificate}, {}))
        write_key_file(self.signing_key_file, private_key)

    def read_ring(self) -> KeyRing:
        """Return the node's copy of the key ring."""
        key_ring = read_key_ring(self._ring_file) if self._ring_file.exists() else KeyRing({}, {})
        for path in self._ring_files[1:]:
            with suppress(LatticeError):  # The store replaces an absent or damaged second copy.
                key_ring = key_ring.merge_with(read_key_ring(path))
        return key_ring

    def extend_ring(self, key_ring: KeyRing) -> None:
        """Add the entries of `key_ring` to the node's copies."""
        content = msgspec.json.encode(self.read_ring().merge_with(key_ring))
        try:
            for path in self._ring_files[1:]:
                write_private_file(path, content)
        finally:  # Either directory may be the only writable one.
            write_private_file(self._ring_file, content)

    def read_former_root_keys(self) -> tuple[bytes, ...]:
        """Return the replaced roots' public keys, among digests that verify no signature."""
        path = self.signing_key_file.with_name(REPLACED_KEYS_NAME)
        try:
            return tuple(map(bytes.fromhex, path.read_text().split())) if path.exists() else ()
        except ValueError:
            message = f"{path} is damaged; copy it from the market's keys"
            raise LatticeError(ErrorCode.INVALID_FILE, message) from None

    def read_former_certificates(self) -> tuple[KeyCertificate, ...]:
        """Return the certificates in the node's readable copies of the replaced roots' rings."""
        certificates: list[KeyCertificate] = []
        paths = {x for path in self._ring_files for x in path.parent.glob("key-ring-*.json")}
        for path in paths.difference(self._ring_files):
            with suppress(LatticeError):
                certificates += read_key_ring(path).certificates.values()
        return tuple(certificates)

    @property
    def _ring_file(self) -> Path:
        name = f"key-ring-{compute_key_id(self.root_public_key)}.json"
        return self.signing_key_file.with_name(name)

    @property
    def _ring_files(self) -> list[Path]:
        directories = filter(None, (self.signing_key_file.parent, self.data_directory))
        return [directory / self._ring_file.name for directory in directories]


def load_derivation_secret(config: ExchangeConfig) -> DerivationSecret:
    """Read the secret of the node that `config` describes."""
    key_file = Path(config.derivation_key_file or config.signing_key_file)
    return DerivationSecret(read_key_file(key_file).private_bytes_raw())


def derive_storage_key(derivation_key_file: Path) -> Ed25519PrivateKey:
    """Return the storage key of a market that has no file of it yet. All nodes derive the same."""
    secret = read_key_file(derivation_key_file).private_bytes_raw()
    return Ed25519PrivateKey.from_private_bytes(hmac.digest(secret, b"storage key", "sha256"))


def load_storage_key(config: ExchangeConfig) -> StorageKey:
    """Read the storage key of the node that `config` describes."""
    if config.storage_key_file is None:
        key = derive_storage_key(Path(config.derivation_key_file or config.signing_key_file))
    else:
        key = read_key_file(Path(config.storage_key_file))
    return StorageKey(key.private_bytes_raw())
