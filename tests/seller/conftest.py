from contextlib import closing

import pytest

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
