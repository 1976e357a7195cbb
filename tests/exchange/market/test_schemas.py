"""A listing belongs to one schema, and its evidence reaches only that schema's cache."""

from unittest.mock import patch

import pytest

from lattice_exchange.audit import segment_list
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from tests.audit.harness import create_noise_sampler, generate_records
from tests.exchange.market import harness
from tests.exchange.market.harness import DIMENSION, run_with_market


async def publish_second_schema(market):
    """Make later tables use a wider schema."""
    reference = encode_dataset(*generate_records(200, dimension=DIMENSION + 3))
    request = SchemaRequest(reference, ["0", "1"], schema_version=2)
    market.schema = await market.nodes[0].schemas.publish_schema(request)


async def list_cached_ids(node, schema_version):
    snapshot = await node.market_caches.get_cache(schema_version).refresh_snapshot()
    return [seller_id for seller_id, profile in snapshot.profiles.items() if profile.is_valid]


@run_with_market(node_count=2)
async def test_listing_moves_between_the_caches_of_every_node(market):
    moved, remaining = await market.add_listed_seller(), await market.add_listed_seller()
    await publish_second_schema(market)

    await moved.enroll_table()

    for node in market.nodes:
        assert await list_cached_ids(node, 1) == [remaining.seller_id]
        assert await list_cached_ids(node, 2) == [moved.seller_id]


@run_with_market()
async def test_listing_of_two_schemas_is_refused(market):
    seller = await market.add_listed_seller()
    await publish_second_schema(market)
    segment = await seller.enroll_segment()

    with (
        patch.object(segment_list, "MIN_APPENDED_TESTED_COUNT", 1),
        pytest.raises(RefusedError) as refusal,
    ):
        await seller.publish_segments([*seller.segments, segment])

    assert refusal.value.code is RefusalCode.INVALID_REQUEST


@run_with_market()
async def test_segment_is_not_listed_before_the_log_names_its_schema(market):
    await publish_second_schema(market)
    seller = await market.add_seller()
    segment = await seller.enroll_segment()
    market.nodes[0].evidence._schema_versions.clear()

    with pytest.raises(RefusedError) as refusal:
        await seller.publish_segments([segment])

    assert refusal.value.code is RefusalCode.UNKNOWN_COMMITMENT


@pytest.fixture
def wide_schema(monkeypatch):
    monkeypatch.setattr(harness, "DIMENSION", 128)


@pytest.mark.usefixtures("wide_schema")
@run_with_market()
async def test_copy_under_another_schema_of_its_encoder_is_a_duplicate(market):
    node, (original, copier) = market.nodes[0], [await market.add_seller() for _ in range(2)]
    sample_noise = create_noise_sampler(0)
    await original.enroll_table(original.commit_table(slice(12_000), sample_noise=sample_noise))
    reference = encode_dataset(*generate_records(300, dimension=harness.DIMENSION))
    request = SchemaRequest(reference, ["0", "1"], schema_version=2)
    market.schema = await node.schemas.publish_schema(request)

    await copier.enroll_table(copier.commit_table(slice(12_000), sample_noise=sample_noise))

    snapshot = await node.market_caches.get_cache(2).refresh_snapshot()
    assert snapshot.summary.original_ids == {copier.seller_id: original.seller_id}
