"""What the operator learns from the nodes' heartbeats."""

import asyncio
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


@run_with_market()
async def test_delayed_heartbeat_does_not_restore_a_replaced_key(market, monkeypatch):
    node = market.nodes[0]
    write_documents = node.store.write_documents
    is_delayed, is_rotated = asyncio.Event(), asyncio.Event()

    async def delay_first_heartbeat(puts=(), *arguments, **options):
        if any(put.key == "node/node-0" for put in puts) and not is_delayed.is_set():
            is_delayed.set()
            await is_rotated.wait()
        return await write_documents(puts, *arguments, **options)

    monkeypatch.setattr(node.store, "write_documents", delay_first_heartbeat)
    delayed_heartbeat = asyncio.create_task(node.nodes.publish_heartbeat())
    await is_delayed.wait()
    certificate = market.keys.root_signer.certify_key("node-0", node.signer.get_candidate_key())
    await node.signer.activate_key(certificate, [])
    await node.nodes.publish_heartbeat()

    is_rotated.set()
    await delayed_heartbeat

    (status,) = await node.nodes.read_current_statuses()
    assert status.key_id == certificate.key_id
