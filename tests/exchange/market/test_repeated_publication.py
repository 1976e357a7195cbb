"""A repeated request for a schema succeeds on a node whose fit rounds differently."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.sqlite import SqliteStore
from testing.stores import anyio_backend

__all__ = ["anyio_backend"]


@pytest.mark.anyio
async def test_schema_request_can_be_repeated_on_another_processor(tmp_path):
    features = np.random.default_rng(0).normal(size=(400, 8)).astype(np.float32)
    request = SchemaRequest(encode_dataset(features, np.arange(400) % 2), ["0", "1"])
    perturbed = encode_dataset(np.nextafter(features, np.inf), np.arange(400) % 2)

    async def fit_exactly(function, request):
        return function(request)

    async def fit_with_rounding_errors(function, request):
        return function(replace(request, reference=perturbed))

    store = await SqliteStore.open(tmp_path / "store.sqlite3")
    try:
        first, second = [
            await SchemaRegistry(store, Mock(run_job=run_job)).publish_schema(request)
            for run_job in (fit_exactly, fit_with_rounding_errors)
        ]
        registry = SchemaRegistry(store, Mock(run_job=fit_exactly))
        for other in (replace(request, reference=perturbed), replace(request, encoder="other")):
            with pytest.raises(LatticeError, match="idempotency_conflict"):
                await registry.publish_schema(other)
    finally:
        await store.close()

    assert first == second
