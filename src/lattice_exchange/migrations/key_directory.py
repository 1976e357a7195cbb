"""Converts a market's `keys/` directory of releases up to 0.3.0."""

from collections.abc import Collection
from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file


def convert_key_directory(directory: Path, node_config_files: Collection[Path]) -> None:
    """Record the signing key that all nodes shared as their derivation key, to be replaced.

    Raises:
        LatticeError: That key differs from a node's.
    """
    root_key_file, derivation_key_file = directory / "signing.key", directory / "derivation.key"
    is_converted = derivation_key_file.exists() or (directory / "seller-authority").exists()
    if is_converted or not root_key_file.exists():
        return
    root_key = root_key_file.read_text()
    for node_file in (file.parent / "keys" / "signing.key" for file in node_config_files):
        if node_file.exists() and node_file.read_text().split() != root_key.split():
            raise LatticeError(
                ErrorCode.INVALID_FILE,
                f"{root_key_file} differs from {node_file}; copy the market's keys to {directory}. "
                "Nothing was changed",
            )
    write_private_file(derivation_key_file, root_key.encode())
