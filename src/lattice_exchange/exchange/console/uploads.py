"""Parsing of an uploaded feature file, which runs in a worker process."""

import re
import tempfile
from pathlib import Path

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.api import Dataset, encode_dataset
from lattice_exchange.protocol.errors import LatticeError


def parse_upload(parameter: str, file_name: str, content: bytes) -> Dataset:
    """Read `content` in the format that the suffix of the untrusted `file_name` names."""
    suffix = re.search(r"\.[A-Za-z]{1,10}\Z", file_name)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / (parameter + (suffix[0] if suffix else ""))
        path.write_bytes(content)
        try:
            table = read_table(path)
        except LatticeError as error:
            message = error.message.replace(str(path), file_name)
            raise LatticeError(error.code, f"{parameter}: {message}") from None
    return encode_dataset(table.features, table.labels, table.groups)
