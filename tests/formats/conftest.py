import msgspec
import pytest

from tests.formats.fixture import FIXTURE_DIRECTORY, Expectations, unpack_fixture

ARCHIVE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))
assert ARCHIVE_PATHS, f"{FIXTURE_DIRECTORY} has no fixture"


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name.removesuffix(".tar.xz"))
def paths(request, tmp_path):
    """A private copy of the state that one release wrote."""
    return unpack_fixture(request.param, tmp_path)


@pytest.fixture
def expectations(paths):
    return msgspec.json.decode(paths.expectations.read_bytes(), type=Expectations)
