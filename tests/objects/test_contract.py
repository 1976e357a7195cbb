"""The behavior that every object store has."""

import asyncio
import os
import uuid
from contextlib import suppress

import pytest

from lattice_exchange.objects.base import (
    MAX_OBJECT_BYTES,
    ObjectConflictError,
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectUnavailableError,
    RepairReport,
)
from lattice_exchange.objects.names import build_hashed_name
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.config import SqliteConfig, open_object_store
from testing.archives import BUCKET_NAME, run_s3_server
from testing.object_servers import ObjectServers
from testing.waiting import await_with_timeout

pytestmark = pytest.mark.anyio


@pytest.fixture(scope="module")
def s3_variables(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as variables:
        yield variables


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    with ObjectServers(tmp_path_factory.mktemp("servers")).run() as servers:
        yield servers


@pytest.fixture(params=["directory", "bucket", "servers"])
async def objects(request, tmp_path, monkeypatch):
    if request.param == "servers":
        async with request.getfixturevalue("servers").open_store() as objects:
            yield objects
        return
    location = ""
    if request.param == "bucket":
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in request.getfixturevalue("s3_variables").items():
            monkeypatch.setenv(name, value)
        location = f"s3://{BUCKET_NAME}/{uuid.uuid4().hex}"

    async def open_when_available():
        config = SqliteConfig(str(tmp_path / "store.sqlite3"), object_location=location)
        while True:
            with suppress(ObjectUnavailableError):
                return await open_object_store(config)
            await asyncio.sleep(0.1)

    yield await await_with_timeout(open_when_available())


@pytest.fixture
def root():
    """A path that no other test has used on the shared servers."""
    return uuid.uuid4().hex


@pytest.mark.parametrize("byte_count", [0, 31, 3 * 2**20 + 1])
async def test_object_is_returned_as_it_was_written(objects, root, byte_count):
    content = os.urandom(byte_count)

    for name in (build_hashed_name(f"{root}/0", content), f"{root}/keys/a"):
        await objects.put_object(name, content)
        await objects.put_object(name, content)
        assert await objects.get_object(name) == content


async def test_absent_object_is_not_found(objects, root):
    await objects.put_object(f"{root}/a/b", b"content")

    for name in (f"{root}/b", f"{root}/a/b/c"):
        with pytest.raises(ObjectNotFoundError, match="does not exist"):
            await objects.get_object(name)


async def test_content_that_contradicts_its_name_is_refused(objects, root):
    await objects.put_object(f"{root}/key", b"first")

    with pytest.raises(ObjectConflictError):
        await objects.put_object(f"{root}/key", b"second")
    with pytest.raises(LatticeError, match=r"invalid_request.*does not match its hash"):
        await objects.put_object(build_hashed_name(f"{root}/0", b"first"), b"second")

    assert await objects.list_objects(root) == [f"{root}/key"]
    assert await objects.get_object(f"{root}/key") == b"first"


async def test_invalid_name_or_size_is_refused(objects, root):
    for name in (
        "",
        "/a",
        "a/",
        "a//b",
        "../a",
        "a/.b",
        "a~b",
        "a b",
        "a?b",
        "é",
        "a\n",
        "a" * 201,
    ):
        for call in (
            objects.get_object,
            objects.delete_objects,
            lambda x: objects.put_object(x, b""),
        ):
            with pytest.raises(LatticeError, match="name must be"):
                await call(name)
    with pytest.raises(LatticeError, match="name must be"):
        await objects.list_objects("../")
    with pytest.raises(LatticeError) as refusal:
        await objects.put_object(root, bytes(MAX_OBJECT_BYTES + 1))

    assert refusal.value.code is ErrorCode.LIMIT_EXCEEDED


async def test_listing_matches_a_prefix_of_any_length(objects, root):
    names = [f"{root}/{name}" for name in ("a-", "a/1", "a/2/x", "ab", "b")]
    for name in reversed(names):
        await objects.put_object(name, b"content")

    assert await objects.list_objects(root[:20]) == names
    assert await objects.list_objects(f"{root}/a") == names[:4]
    assert await objects.list_objects(f"{root}/a/") == names[1:3]
    assert await objects.list_objects(f"{root}/c/") == []
    assert set(await objects.list_objects()) >= set(names)


async def test_deletion_is_final_and_covers_exactly_its_path(objects, root):
    for name in ("a/1", "a/2/x", "ab", "key", "key2"):
        await objects.put_object(f"{root}/{name}", b"content")

    for path in ("a", "a", "key", "never-written"):
        assert await objects.delete_objects(f"{root}/{path}")

    for name in ("a/1", "a/2/x", "a/3", "key", "never-written"):
        with pytest.raises(ObjectDeletedError):
            await objects.put_object(f"{root}/{name}", b"content")
        with pytest.raises(ObjectDeletedError):
            await objects.get_object(f"{root}/{name}")
    report = await objects.repair_objects([], prefix=root)
    assert report == RepairReport(unknown_names=(f"{root}/ab", f"{root}/key2"))


async def test_writes_that_race_with_a_deletion_leave_nothing(objects, root):
    async def put_unless_deleted(name):
        with suppress(ObjectDeletedError):
            await objects.put_object(name, b"content")

    for group in (2, 6):
        calls = [put_unless_deleted(f"{root}/{group}/{index}") for index in range(8)]
        calls.insert(group, objects.delete_objects(f"{root}/{group}"))
        await asyncio.gather(*calls)

    assert await objects.list_objects(root) == []


async def test_repair_removes_only_deleted_paths_and_reports_the_rest(objects, root):
    live, dead, unknown, lost, deleted = (f"{root}/{group}/0" for group in "abcde")
    for name in (live, dead, unknown, deleted):
        await objects.put_object(name, b"content")
    await objects.delete_objects(f"{root}/e")

    report = await objects.repair_objects(
        [live, lost, deleted, "other"], [f"{root}/b"], prefix=root
    )

    assert (report.lost_names, report.unknown_names) == ((lost,), (unknown,))
    assert report.is_complete
    assert report.removed_count > 0
    assert await objects.list_objects(root) == [live, unknown]
    with pytest.raises(ObjectDeletedError):
        await objects.put_object(f"{root}/b/1", b"content")
