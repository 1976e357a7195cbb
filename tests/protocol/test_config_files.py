"""Configuration files as editors save them."""

import msgspec
import pytest

from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import LatticeError


class ExampleConfig(msgspec.Struct):
    name: str


def test_byte_order_mark_and_windows_line_ends_are_accepted(tmp_path):
    (tmp_path / "config.toml").write_bytes('name = "Zürich"\r\n'.encode("utf-8-sig"))

    assert read_config_file(tmp_path / "config.toml", ExampleConfig) == ExampleConfig("Zürich")


@pytest.mark.parametrize(
    ("content", "cause"),
    [('name = "Zürich"'.encode("cp1252"), "utf-8"), (b"name = 1", r"\$\.name"), (b"name", "=")],
)
def test_invalid_file_is_refused_with_its_path_and_cause(tmp_path, content, cause):
    (tmp_path / "config.toml").write_bytes(content)

    with pytest.raises(LatticeError, match=rf"invalid_file: .*config\.toml: .*{cause}"):
        read_config_file(tmp_path / "config.toml", ExampleConfig)
