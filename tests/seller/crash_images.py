"""Saves what a kill or a power loss at each step of a change to a data directory would leave.

A step ends with each `fsync`, database commit and deletion. After a kill, the files are as the
process left them. After a power loss, a file has its last synced content, and a directory its last
synced entries. SQLite's own durability is assumed.
"""

import os
import shutil
import sqlite3
from contextlib import closing, contextmanager
from pathlib import Path

import pytest


class CrashRecorder:
    """Collects `images`, each of which maps relative paths to contents."""

    def __init__(self, state):
        self.images = []
        self._state = state
        self._synced = {}
        # A second link to each synced file keeps its inode number from being reused.
        self._link_directory = state.directory.with_name("links")
        self._link_directory.mkdir()
        for path in [state.directory, *state.directory.rglob("*")]:
            self._record_sync(path)

    @contextmanager
    def record_steps(self):
        fsync, unlink, open_transaction = os.fsync, os.unlink, self._state.open_transaction

        def sync_descriptor(descriptor):
            self._save_images()
            fsync(descriptor)
            for path in [self._state.directory, *self._state.directory.rglob("*")]:
                if os.path.samestat(path.stat(), os.fstat(descriptor)):
                    self._record_sync(path)
            self._save_images()

        def unlink_path(*arguments, **options):
            unlink(*arguments, **options)
            self._save_images()

        @contextmanager
        def open_recorded_transaction():
            with open_transaction():
                yield
            self._save_images()

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(os, "fsync", sync_descriptor)
            patch.setattr(os, "unlink", unlink_path)
            patch.setattr(self._state, "open_transaction", open_recorded_transaction)
            yield

    def _record_sync(self, path):
        inode = path.stat().st_ino
        if path.is_dir():
            entries = filter(_is_tracked, path.iterdir())
            self._synced[inode] = {entry.name: entry.stat().st_ino for entry in entries}
        elif _is_tracked(path):
            self._synced[inode] = path.read_bytes()
            if not (link := self._link_directory / str(inode)).exists():
                link.hardlink_to(path)

    def _read_synced_files(self, inode, path):
        content = self._synced.get(inode, {})
        if isinstance(content, bytes):
            yield path, content
            return
        for name, entry_inode in content.items():
            yield from self._read_synced_files(entry_inode, path / name)

    def _save_images(self):
        root = self._state.directory
        with closing(sqlite3.connect(root / "state.sqlite")) as database:
            committed = {Path("state.sqlite"): database.serialize()}
        paths = [path for path in root.rglob("*") if path.is_file() and _is_tracked(path)]
        after_kill = {path.relative_to(root): path.read_bytes() for path in paths}
        after_power_loss = dict(self._read_synced_files(root.stat().st_ino, Path()))
        for image in (after_kill | committed, after_power_loss | committed):
            if image not in self.images:
                self.images.append(image)
        self.final_images = [after_kill | committed, after_power_loss | committed]


def restore_image(directory, image):
    """Replace `directory` with the files of `image`."""
    shutil.rmtree(directory, ignore_errors=True)
    for path, content in image.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)


def _is_tracked(path):
    return not path.name.startswith("state.sqlite") and path.suffix != ".lock"
