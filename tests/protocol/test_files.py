"""Atomic writes of private files."""

import os
import stat
import sys

import pytest

from lattice_exchange.protocol.files import write_private_file


def test_replaced_file_is_readable_only_by_its_owner(tmp_path):
    (tmp_path / "key").write_bytes(b"old")

    write_private_file(tmp_path / "key", b"new")

    assert (tmp_path / "key").read_bytes() == b"new"
    assert stat.S_IMODE((tmp_path / "key").stat().st_mode) == 0o600


def test_failed_write_leaves_no_copy_of_the_content(tmp_path):
    (tmp_path / "model").mkdir()

    with pytest.raises(IsADirectoryError):
        write_private_file(tmp_path / "model", b"content")

    assert [path.name for path in tmp_path.iterdir()] == ["model"]


def test_file_is_written_where_a_directory_cannot_be_opened(tmp_path, monkeypatch):
    open_descriptor = os.open

    def refuse_directory(path, *arguments):
        if os.path.isdir(path):
            raise PermissionError(path)
        return open_descriptor(path, *arguments)

    with monkeypatch.context() as patches:
        patches.setattr(sys, "platform", "win32")
        patches.setattr(os, "open", refuse_directory)
        write_private_file(tmp_path / "model.npz", b"weights")

    assert (tmp_path / "model.npz").read_bytes() == b"weights"
