"""Reading of TOML configuration files."""

from collections.abc import Collection
from pathlib import Path
from typing import TypeVar

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

ConfigT = TypeVar("ConfigT")


def read_config_file(
    path: Path, config_type: type[ConfigT], ignored_names: Collection[str] = ()
) -> ConfigT:
    """Decode the TOML file at `path`, without its top-level settings of `ignored_names`.

    Raises:
        LatticeError: `invalid_file`, or `unsupported_version`.
    """
    try:
        text = path.read_text("utf-8-sig")
        if any(name in text for name in ignored_names):
            fields = decode_record(text, dict[str, object], msgspec.toml.decode)
            text = msgspec.toml.encode(
                {x: fields[x] for x in fields.keys() - ignored_names}
            ).decode()
        return decode_record(text, config_type, msgspec.toml.decode)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"cannot read {path}: {error}") from None
