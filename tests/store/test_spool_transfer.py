"""The transfer of spools over a slow link, and from a damaged file."""

import asyncio

import bson
import pytest

from lattice_exchange.store.replication import messages
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.provisioning import provision_replica_set
from lattice_exchange.store.replication.recovery import run_round
from lattice_exchange.store.replication.spool_transfer import SpoolTransfer
from lattice_exchange.store.replication.transport import SupervisorClient
from testing.replica_set import REPLICA_INDEXES, create_loopback_endpoints


@pytest.mark.anyio
async def test_round_stays_active_during_a_slow_spool_transfer(tmp_path, monkeypatch):
    files = provision_replica_set(tmp_path, create_loopback_endpoints(3))
    client = SupervisorClient(load_replica_config(files.replica_config_files[0]))
    has_keepalive, chunks = asyncio.Event(), {}

    async def answer_request(index, request):
        status = messages.SupervisorStatus(
            index,
            messages.Phase.STOPPED,
            report=messages.DiskReport(),
            recovery_version=messages.RECOVERY_VERSION,
        )
        if isinstance(request, messages.PreparePlan):
            has_keepalive.set()
        elif isinstance(request, messages.WriteSpool):
            chunks[index] = request.chunk
        elif isinstance(request, messages.ReadSpool) and (index, request.offset) == (2, 0):
            await asyncio.sleep(2.5)  # Exceeds the timeout of the other requests.
            await has_keepalive.wait()
            return messages.Response(status, spool_chunk=b"rows")
        return messages.Response(status)

    monkeypatch.setattr(client, "_exchange_lines", answer_request)

    await run_round(client, REPLICA_INDEXES, 0, lambda _: messages.RecoveryPlan((0, 1)))

    assert chunks == {0: b"rows", 1: b"rows"}


def test_truncated_retained_rows_send_no_partial_row(tmp_path):
    row = bson.encode({"_id": "quote/q", "value": b"quote"})
    (tmp_path / "spool.retained").write_bytes(row + row[:-3])
    transfer = SpoolTransfer(tmp_path)

    transfer.reset_files()

    assert transfer.read_chunk(0) == row
