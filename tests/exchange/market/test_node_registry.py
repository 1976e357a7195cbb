"""What the operator learns from the nodes' heartbeats."""

import time

from tests.exchange.market.harness import run_with_market


@run_with_market(node_count=2)
async def test_silent_node_and_expiring_certificate_are_reported(market):
    silent, live = (node.nodes for node in market.nodes)
    live.clock = lambda: time.time() + 800 * 86_400
    await silent.publish_heartbeat()
    await live.publish_heartbeat()

    (live_status,), (silent_status,) = await live.list_nodes()

    assert (silent_status.node_id, silent_status.certificate_warning) == ("node-0", None)
    assert live_status.certificate_warning.startswith(f"{live.config.certificate_file} expires")
