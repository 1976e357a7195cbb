import tarfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from lattice_exchange.migrations.seller.directory import migrate_data_directory
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.segments import close_open_batch
from tests.seller import harness
from tests.seller.crash_images import restore_image
from tests.seller.harness import NodeProcess, ScriptedGateway, create_state


@pytest.fixture
def gateway(tmp_path):
    with closing(ScriptedGateway(tmp_path)) as gateway:
        yield gateway
    assert gateway.errors == []


@pytest.fixture
def node(tmp_path, gateway):
    """A node that has not been started."""
    node = NodeProcess(tmp_path, gateway)
    yield node
    node.kill()


@pytest.fixture
def commitment_id(node, gateway):
    """Start the node and list its records."""
    node.start()
    return gateway.enroll_node()


@pytest.fixture
def state(tmp_path):
    with closing(create_state(tmp_path / "data")) as state:
        yield state


@pytest.fixture
def separate_batches(monkeypatch):
    """Each file that the harness adds starts a batch, as the first one after a segment does."""
    ingest_file = harness.ingest_file

    def ingest_into_new_batch(state, *arguments):
        close_open_batch(state)
        return ingest_file(state, *arguments)

    monkeypatch.setattr(harness, "ingest_file", ingest_into_new_batch)


@pytest.fixture
def open_directory(tmp_path):
    """A function that migrates and opens one of the data directories of formats 2 and 3."""
    image = {}
    for path in Path(__file__).parent.glob("format_*_directories.tar.xz"):
        with tarfile.open(path) as archive:
            image |= {x.name: archive.extractfile(x).read() for x in archive if x.isfile()}
    restore_image(tmp_path, image)
    with ExitStack() as stack:

        def open_state(name):
            migrate_data_directory(tmp_path / name / "data")
            return stack.enter_context(closing(SellerState(tmp_path / name / "data")))

        yield open_state
