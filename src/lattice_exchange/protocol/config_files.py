"""Reading of TOML configuration files."""

from pathlib import Path
from typing import TypeVar

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

ConfigT = TypeVar("ConfigT")


def read_config_file(path: Path, config_type: type[ConfigT]) -> ConfigT:
    """Decode the TOML file at `path`.

    Raises:
        LatticeError: `invalid_file`, or `unsupported_version`.
    """
    try:
        return decode_record(path.read_text("utf-8-sig"), config_type, msgspec.toml.decode)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"cannot read {path}: {error}") from None
