"""The durability, the races and the full disk of one directory, and the probe of a bucket."""

import errno
import os
from pathlib import Path

import pytest

from lattice_exchange.objects import directory
from lattice_exchange.objects.backend import require_conditional_writes
from lattice_exchange.objects.base import (
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectStoreFullError,
    ObjectUnavailableError,
)
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.names import build_hashed_name, encode_content
from lattice_exchange.objects.replicated import compute_spare_bytes
from lattice_exchange.objects.single import open_location
from lattice_exchange.objects.volume import Volume
from lattice_exchange.protocol.errors import LatticeError
from testing.object_servers import damage_objects

SECRET = b"the content of a key"


@pytest.fixture
def backend(tmp_path):
    return DirectoryBackend(tmp_path / "objects")


@pytest.fixture
def volume(backend):
    return Volume(backend, max_reserve_bytes=1000)


def write_content(volume, name, content=SECRET):
    volume.write_object(name, encode_content(name, content))


def has_secret(path):
    return any(SECRET in file.read_bytes() for file in path.rglob("*") if file.is_file())


def test_content_is_synced_before_its_name_and_every_directory_before_the_return(
    volume, tmp_path, monkeypatch
):
    root, events = tmp_path / "objects", []
    target = root / "live/group/a"
    target.parent.mkdir(parents=True)  # As by another writer, which has not synced them yet.
    monkeypatch.setattr(directory, "sync_path", lambda x: events.append((x, target.exists())))

    write_content(volume, "group/a")

    assert {(root, False), (root / "live", False)} <= set(events)
    assert (events[-2][0].parent.name, events[-2][1]) == (".staging", False)
    assert events[-1] == (target.parent, True)


@pytest.mark.parametrize("name", ["keys/a", build_hashed_name("group/0", SECRET)])
def test_damaged_copy_is_refused_until_it_is_written_again(volume, tmp_path, name):
    write_content(volume, name)
    damage_objects(tmp_path / "objects")

    with pytest.raises(ObjectDamagedError):
        volume.read_content(name)
    write_content(volume, name)

    assert volume.read_content(name) == SECRET


def test_file_of_another_name_is_not_returned(volume, tmp_path):
    write_content(volume, "keys/a")
    (tmp_path / "objects/live/keys/a").rename(tmp_path / "objects/live/keys/b")

    with pytest.raises(ObjectDamagedError):
        volume.read_content("keys/b")


@pytest.mark.parametrize("step", ["mkstemp", "link"])
def test_deletion_during_a_write_leaves_no_byte(volume, tmp_path, monkeypatch, step):
    module = directory.tempfile if step == "mkstemp" else os
    run_step = getattr(module, step)

    def delete_first(*arguments, **options):
        monkeypatch.setattr(module, step, run_step)
        volume.delete_objects("keys/a")
        return run_step(*arguments, **options)

    monkeypatch.setattr(module, step, delete_first)

    with pytest.raises(ObjectDeletedError):
        write_content(volume, "keys/a")
    assert not has_secret(tmp_path)


def test_deletion_removes_the_file_that_a_crashed_write_has_left(volume, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(Path, "unlink", lambda *_, **__: None)
        write_content(volume, "keys/a")

    volume.delete_objects("keys/a")

    assert not has_secret(tmp_path)


def test_deletion_makes_space_for_its_tombstone(volume, backend, tmp_path, monkeypatch):
    write_content(volume, "group/a")
    create_object = backend.create_object

    def create_unless_full(name, content):
        if has_secret(tmp_path):
            raise OSError(errno.ENOSPC, "No space left on device")
        return create_object(name, content)

    monkeypatch.setattr(backend, "create_object", create_unless_full)

    with pytest.raises(ObjectStoreFullError):
        write_content(volume, "other/a")
    volume.delete_objects("group")
    assert volume.find_tombstone("group/a") == "group"


def test_half_of_the_reserve_is_for_writes_beyond_the_spare_space(volume, backend, monkeypatch):
    monkeypatch.setattr(backend, "measure_disk", lambda: (10_000, 900))

    assert volume.measure_spare_bytes() == -100
    write_content(volume, build_hashed_name("a", bytes(400)), bytes(400))
    with pytest.raises(ObjectStoreFullError):
        write_content(volume, build_hashed_name("b", bytes(401)), bytes(401))


def test_absent_parent_directory_is_not_created(tmp_path):
    volume = Volume(DirectoryBackend(tmp_path / "unmounted" / "objects"), max_reserve_bytes=0)

    with pytest.raises(ObjectUnavailableError, match="unmounted"):
        write_content(volume, "a")


@pytest.mark.anyio
async def test_layout_of_a_later_release_is_refused(tmp_path):
    (tmp_path / "format-version").write_text("2\n")

    with pytest.raises(LatticeError, match="unsupported_version"):
        await open_location(str(tmp_path))


def test_iteration_resumes_after_any_name(backend):
    names = sorted(["a-", "a/1", "a/2/x", "a/2/y", "a0", "b/1"])
    for name in names:
        backend.create_object(name, b"")

    for index, name in enumerate(["", *names]):
        assert list(backend.iterate_names("", after=name)) == names[index:]


@pytest.mark.parametrize(
    ("server_spare_bytes", "expected_bytes"),
    [([10, 10, 10], 15), ([100, 10, 4], 14), ([10, -5, 8], 8), ([10, -5, -7], -5), ([6, 9], 6)],
)
def test_spare_space_counts_two_copies(server_spare_bytes, expected_bytes):
    assert compute_spare_bytes(server_spare_bytes) == expected_bytes


def test_backend_that_ignores_the_condition_of_a_write_is_refused(backend, monkeypatch):
    require_conditional_writes(backend)
    monkeypatch.setattr(backend, "create_object", lambda *x: not backend.replace_object(*x))

    with pytest.raises(LatticeError, match="ignores If-None-Match"):
        require_conditional_writes(backend)
    assert backend.list_names("") == []
