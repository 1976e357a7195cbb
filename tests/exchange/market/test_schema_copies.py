"""A copy is found under any schema of its encoder, and a change of schema keeps the original."""

import sqlite3
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import build_manifest
from lattice_exchange.audit.parameters import DEFAULT_DUPLICATE_ALLOWANCE
from lattice_exchange.audit.primitives.curve import POINT_SIZE
from lattice_exchange.audit.segment import build_enrolled_version
from lattice_exchange.audit.sketch import SKETCH_ENTRY_TYPE, build_sketch
from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.market import market_jobs, schema_copies
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.store.base import DamagedStoreError
from tests.audit.harness import RHO, Segment, generate_records
from tests.exchange.market import harness
from tests.exchange.market.harness import run_with_market

WIDTH = 128
SHARED_ROWS, OTHER_ROWS = slice(12_000), slice(12_000, 24_000)


@pytest.fixture(autouse=True)
def wide_schema(monkeypatch):
    monkeypatch.setattr(harness, "DIMENSION", WIDTH)


async def publish_second_schema(market, width=WIDTH):
    """Make later tables use it. Another `width` stands for another encoder."""
    reference = encode_dataset(*generate_records(300, dimension=width))
    request = SchemaRequest(reference, ["0", "1"], schema_version=2)
    market.schema = await market.nodes[0].schemas.publish_schema(request)


async def enroll_rows(market, seller, row_range=SHARED_ROWS, rho=RHO):
    """List the rows with a seeded sketch, and without the enrollment's proof."""
    schema = market.schema
    features, labels = generate_records(row_range.stop, dimension=schema.input_width)
    rows, labels = (
        quantize_rows(schema.transform.project_rows(features))[row_range],
        labels[row_range],
    )
    rng = np.random.default_rng([market.sellers.index(seller), schema.version])
    released = simulate_sketch((rows, labels), 2, rng, rho)
    header = ManifestHeader(
        seller_id=seller.seller_id,
        sequence_number=schema.version,
        schema_hash=schema.hash,
        dimension=schema.dimension,
        rho=rho,
        class_ids=(0, 1),
        tested_counts=tuple(map(int, released.counts)),
        duplicate_allowance=DEFAULT_DUPLICATE_ALLOWANCE,
        nonce_hash=bytes(32),
    )
    manifest = build_manifest(header, bytes(POINT_SIZE * Layout(header).manifest_commitment_count))
    triangles = released.second_moments[:, *np.triu_indices(schema.dimension)]
    entries = (x.astype(SKETCH_ENTRY_TYPE).tobytes() for x in (released.sums, triangles))
    sketch = build_sketch(manifest, b"", *entries)
    await market.nodes[0].evidence.record_segment(manifest.encoded, sketch, None, schema.version)
    version = build_enrolled_version(manifest, sketch.commitment_id)
    await seller.publish_segments([Segment(version, None, rows)])


async def find_original_ids(market):
    """Return each duplicate's original, of both schemas. All nodes must agree."""
    results = []
    for node in market.nodes:
        snapshots = [await node.market_caches.get_cache(x).refresh_snapshot() for x in (1, 2)]
        results.append(snapshots[0].summary.original_ids | snapshots[1].summary.original_ids)
    assert all(result == results[0] for result in results)
    return results[0]


@run_with_market()
async def test_original_that_follows_its_copy_to_another_schema_stays_the_original(market):
    original, copier, honest = [await market.add_seller() for _ in range(3)]
    expected_ids = {copier.seller_id: original.seller_id}
    await enroll_rows(market, original)
    await publish_second_schema(market)

    await enroll_rows(market, copier)
    await enroll_rows(market, honest, OTHER_ROWS)
    assert await find_original_ids(market) == expected_ids

    await enroll_rows(market, original)
    await market.start_node()
    assert await find_original_ids(market) == expected_ids


@pytest.mark.parametrize("is_copier_first", [False, True])
@pytest.mark.parametrize("width", [WIDTH, WIDTH + 8])
@run_with_market()
async def test_changes_of_schema_keep_the_original(market, width, is_copier_first):
    original, copier = sellers = [await market.add_seller() for _ in range(2)]
    expected_ids = {copier.seller_id: original.seller_id}
    for seller in sellers:
        await enroll_rows(market, seller)
    await publish_second_schema(market, width)
    first, second = sellers[::-1] if is_copier_first else sellers

    await enroll_rows(market, first)
    original_ids = await find_original_ids(market)
    assert (
        original_ids == expected_ids if width == WIDTH else original.seller_id not in original_ids
    )

    await enroll_rows(market, second)
    assert await find_original_ids(market) == expected_ids


@run_with_market()
async def test_clinic_that_changes_its_encoder_is_no_duplicate_of_its_copy(market):
    original, copier = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, original)
    await publish_second_schema(market, WIDTH + 8)
    await enroll_rows(market, copier)

    await enroll_rows(market, original)

    assert original.seller_id not in await find_original_ids(market)


@pytest.mark.parametrize("width", [WIDTH, WIDTH + 8])
@run_with_market()
async def test_former_table_of_other_rows_does_not_displace_an_original(market, width):
    copier, original = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, copier, OTHER_ROWS)
    await publish_second_schema(market, width)
    await enroll_rows(market, original)

    await enroll_rows(market, copier)

    assert original.seller_id not in await find_original_ids(market)


@run_with_market()
async def test_small_former_table_does_not_exempt_a_copy(market):
    copier, original = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, copier, slice(12_000, 13_000))
    await publish_second_schema(market)
    await enroll_rows(market, original)

    await enroll_rows(market, copier)

    assert await find_original_ids(market) == {copier.seller_id: original.seller_id}


@run_with_market()
async def test_former_copy_does_not_exclude_a_table_of_other_rows(market):
    original, copier = sellers = [await market.add_seller() for _ in range(2)]
    for seller in sellers:
        await enroll_rows(market, seller)
    await publish_second_schema(market)

    await enroll_rows(market, copier, OTHER_ROWS)
    await enroll_rows(market, original)

    assert await find_original_ids(market) == {}


OTHER_ENCODER = pytest.mark.xfail(raises=AssertionError, strict=True, reason="no shared features")


@pytest.mark.parametrize(
    ("width", "rho"), [pytest.param(WIDTH + 8, RHO, marks=OTHER_ENCODER), (WIDTH, 0.008)]
)
@run_with_market()
async def test_copy_stays_a_duplicate_with_another_encoder_or_a_noisy_sketch(market, width, rho):
    original, copier = sellers = [await market.add_seller() for _ in range(2)]
    for seller in sellers:
        await enroll_rows(market, seller)
    await publish_second_schema(market, width)

    await enroll_rows(market, copier, rho=rho)

    assert await find_original_ids(market) == {copier.seller_id: original.seller_id}


@run_with_market()
async def test_copy_that_is_committed_under_a_low_ceiling_is_a_duplicate(market):
    original, copier = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, original)

    await enroll_rows(market, copier, rho=0.002)
    await publish_second_schema(market)

    assert await find_original_ids(market) == {copier.seller_id: original.seller_id}
    summary = market.nodes[0].market_caches.get_cache().snapshot.summary
    assert summary.possible_copy_ids == {copier.seller_id}


@run_with_market()
async def test_original_that_erases_the_shared_rows_after_its_change_frees_the_other_table(market):
    original, recipient = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, original, slice(14_000))
    await publish_second_schema(market)
    await enroll_rows(market, recipient)
    await enroll_rows(market, original, slice(14_000))
    assert await find_original_ids(market) == {recipient.seller_id: original.seller_id}
    evidence = market.nodes[0].evidence
    listed = await evidence.get_commitment(original.commitment_id)
    erased_counts = ((listed.segment_ids[0], (6_000, 6_000)),)
    row_count = listed.row_count - 12_000

    await evidence.record_commitment(
        replace(listed, commitment_id="erased", row_count=row_count, erased_counts=erased_counts)
    )
    await market.ledger.publish_commitment(original.seller_id, "erased", 3)

    assert await find_original_ids(market) == {}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a clinic has the same evidence")
@run_with_market()
async def test_former_table_of_other_rows_does_not_exempt_a_copy(market):
    copier, original = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, copier, OTHER_ROWS)
    await publish_second_schema(market, WIDTH + 8)
    await enroll_rows(market, original)

    await enroll_rows(market, copier)

    assert await find_original_ids(market) == {copier.seller_id: original.seller_id}


@pytest.mark.parametrize(
    "error", [LatticeError(ErrorCode.INTERNAL_ERROR, "a worker raised"), WorkerCrashError("killed")]
)
@run_with_market()
async def test_failed_job_on_a_table_blocks_no_snapshot(market, monkeypatch, error):
    monkeypatch.setattr(market_jobs, "build_copy_evidence", job := Mock(side_effect=error))
    first, second = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, first)
    await publish_second_schema(market)

    await enroll_rows(market, second, OTHER_ROWS)

    assert await find_original_ids(market) == {}
    assert job.called


@run_with_market()
async def test_damaged_sketch_of_an_ended_table_blocks_no_snapshot(market, monkeypatch):
    seller = await market.add_seller()
    await enroll_rows(market, seller)
    [ended_id] = market.nodes[0].evidence.latest_commitment_ids
    await publish_second_schema(market)
    await enroll_rows(market, seller)
    get_segment_sketch = EvidenceStore.get_segment_sketch

    async def get_intact_sketch(evidence, segment_id):
        if segment_id == ended_id:
            raise DamagedStoreError("the sketch does not match its SHA-256 hash")
        return await get_segment_sketch(evidence, segment_id)

    monkeypatch.setattr(EvidenceStore, "get_segment_sketch", get_intact_sketch)
    await market.start_node()

    assert await find_original_ids(market) == {}


@pytest.fixture
def immediate_retries(monkeypatch):
    monkeypatch.setattr(schema_copies, "_RETRY_DELAY_RANGE_SECONDS", (0.0, 0.0))


def toggle_damage(market, segment_id, kind="sketch"):
    """Invert the last byte of a segment's row in the SQLite file."""
    key = f"blob/evidence/{kind}/{segment_id}"
    with closing(sqlite3.connect(market.directory / "store.db")) as connection, connection:
        [(value,)] = connection.execute("SELECT value FROM documents WHERE key = ?", [key])
        value = value[:-1] + bytes([value[-1] ^ 255])
        connection.execute("UPDATE documents SET value = ? WHERE key = ?", [value, key])


async def list_original_and_copy(market):
    """Return both sellers, and the original's segment, which alone has the first schema."""
    original, copier = [await market.add_seller() for _ in range(2)]
    await enroll_rows(market, original)
    [segment_id] = market.nodes[0].evidence.latest_commitment_ids
    await publish_second_schema(market)
    await enroll_rows(market, copier)
    return original, copier, segment_id


@pytest.mark.usefixtures("immediate_retries")
@run_with_market()
async def test_damaged_former_sketch_excludes_no_original_and_is_read_after_its_repair(market):
    original, copier, segment_id = await list_original_and_copy(market)
    await enroll_rows(market, original)
    await find_original_ids(market)
    toggle_damage(market, segment_id)
    await market.start_node()

    snapshot = await market.nodes[1].market_caches.get_cache(2).refresh_snapshot()
    assert snapshot.profiles.keys() == {original.seller_id, copier.seller_id}
    assert original.seller_id not in snapshot.summary.original_ids

    toggle_damage(market, segment_id)
    assert await find_original_ids(market) == {copier.seller_id: original.seller_id}


async def restart_with_damaged_sketch(market, segment_id):
    """Return the caches of a new node, which has no stored profile."""
    await find_original_ids(market)
    await market.crash_node(0)
    toggle_damage(market, segment_id)
    with closing(sqlite3.connect(market.directory / "store.db")) as connection, connection:
        connection.execute("DELETE FROM documents WHERE key LIKE 'index/%'")
    await market.start_node()
    return market.nodes[-1].market_caches


@pytest.mark.xfail(raises=DamagedStoreError, strict=True, reason="the refresh reads each sketch")
@run_with_market()
async def test_damaged_listed_sketch_blocks_no_other_seller_of_its_schema(market):
    other = await market.add_seller()
    _, _, segment_id = await list_original_and_copy(market)
    market.schema = await market.nodes[0].schemas.require_schema(1)
    await enroll_rows(market, other, OTHER_ROWS)
    caches = await restart_with_damaged_sketch(market, segment_id)

    assert other.seller_id in (await caches.get_cache(1).refresh_snapshot()).profiles


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the comparison omits that table")
@run_with_market()
async def test_copy_stays_a_duplicate_while_the_sketch_of_its_original_is_damaged(market):
    original, copier, segment_id = await list_original_and_copy(market)
    caches = await restart_with_damaged_sketch(market, segment_id)

    snapshot = await caches.get_cache(2).refresh_snapshot()

    assert snapshot.summary.original_ids == {copier.seller_id: original.seller_id}


@pytest.mark.usefixtures("immediate_retries")
@run_with_market()
async def test_damaged_listed_sketch_blocks_no_other_schema(market):
    original, copier, segment_id = await list_original_and_copy(market)
    caches = await restart_with_damaged_sketch(market, segment_id)

    with pytest.raises(DamagedStoreError):
        await caches.refresh_snapshots()
    assert caches.get_cache(2).snapshot.profiles.keys() == {copier.seller_id}

    toggle_damage(market, segment_id)
    snapshot = await caches.get_cache(2).refresh_snapshot()
    assert snapshot.summary.original_ids == {copier.seller_id: original.seller_id}


@pytest.mark.usefixtures("immediate_retries")
@run_with_market()
async def test_table_whose_comparison_crashed_a_worker_is_compared_later(market, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(market_jobs, "build_copy_evidence", Mock(side_effect=WorkerCrashError("")))
        original, copier, _ = await list_original_and_copy(market)
        assert await find_original_ids(market) == {}

    assert await find_original_ids(market) == {copier.seller_id: original.seller_id}


@pytest.mark.xfail(raises=DamagedStoreError, strict=True, reason="no other row names its seller")
@run_with_market()
async def test_damaged_sketch_and_manifest_of_an_ended_table_block_no_snapshot(market):
    original, _, segment_id = await list_original_and_copy(market)
    await enroll_rows(market, original)
    await find_original_ids(market)
    for kind in ("sketch", "manifest"):
        toggle_damage(market, segment_id, kind)
    await market.start_node()

    snapshot = await market.nodes[1].market_caches.get_cache(2).refresh_snapshot()

    assert original.seller_id not in snapshot.summary.original_ids
