"""A directory that the node cannot read hides no buyer's chunks from their repair."""

import os
from pathlib import Path

from lattice_exchange.exchange.tasks.chunk_directory import ChunkDirectory, ChunkId


def test_chunks_are_listed_beside_an_unreadable_lost_and_found(tmp_path, monkeypatch):
    chunk, list_directory = ChunkId("mercy", "0" * 64), os.listdir
    (tmp_path / "lost+found").mkdir()
    (tmp_path / chunk.buyer_id).mkdir()
    (tmp_path / chunk.buyer_id / chunk.chunk_hash).touch()

    def list_without_root_privileges(path):
        if Path(path).name == "lost+found":
            raise PermissionError(path)
        return list_directory(path)

    monkeypatch.setattr(os, "listdir", list_without_root_privileges)

    assert list(ChunkDirectory(tmp_path).iterate_batches(256)) == [[chunk]]
