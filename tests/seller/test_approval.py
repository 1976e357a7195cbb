"""`approve` returns once the exchange has applied it, or says that it has not."""

from lattice_exchange.protocol.gateway import seller_messages as messages
from testing.cli import run_lattice


def test_approve_waits_for_the_exchange_or_warns(node, gateway, commitment_id):
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    command = ("seller", "approve", "--config", node.config_file, "--timeout-seconds", "600")

    confirmed = run_lattice(*command, "--buyer", "first")
    (request,) = gateway.policy_requests
    node.kill()
    unconfirmed = run_lattice(*command, "--buyer", "second")

    assert request.heartbeat.policy == messages.Policy(approved_buyer_ids=("first",))
    assert "can still settle" not in confirmed.stderr
    assert "can still settle" in unconfirmed.stderr


def test_approve_does_not_warn_before_the_first_enrollment(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    node.kill()

    process = run_lattice("seller", "approve", "--config", node.config_file, "--buyer", "first")

    assert "can still settle" not in process.stderr
