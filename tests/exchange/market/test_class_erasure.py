"""A pilot is no evidence once most rows of one of its classes have been erased."""

import asyncio

import msgspec
import pytest

from lattice_exchange.exchange.market.evidence import (
    LOG_PREFIX,
    CommitmentEntry,
    EvidenceStore,
    PilotEntry,
    SegmentClasses,
    SketchEntry,
)
from lattice_exchange.protocol.gateway.seller_messages import SegmentReference
from lattice_exchange.store.sqlite import SqliteStore

# Ten classes of 1,700 rows.
REMAINING_ROW_COUNT = 17_000


async def list_pilots_after_erasure(store_file, erased_counts, remaining_counts=(1_700,) * 10):
    """Pilot two segments, and erase the first, whose classes have `erased_counts` rows."""
    segments = tuple(SegmentReference(key, key) for key in ("erased", "remaining"))
    classes = (
        SegmentClasses("erased", tuple(range(10 - len(erased_counts), 10)), erased_counts),
        SegmentClasses("remaining", tuple(range(len(remaining_counts))), remaining_counts),
    )
    entries = [
        SketchEntry("erased", sum(erased_counts)),
        SketchEntry("remaining", REMAINING_ROW_COUNT),
        CommitmentEntry("piloted", segments, REMAINING_ROW_COUNT + sum(erased_counts)),
        PilotEntry("pilot", "solo", ("piloted",), hidden_units=0, has_checkpoints=True),
        CommitmentEntry(
            "listed",
            segments,
            REMAINING_ROW_COUNT,
            erased_counts=(("erased", erased_counts),),
            segment_classes=classes,
        ),
    ]
    store = await SqliteStore.open(store_file)
    try:
        await store.put_if_absent(f"{LOG_PREFIX}{1:012d}", msgspec.msgpack.encode(entries))
        evidence = EvidenceStore(store)
        await evidence.refresh_index()
    finally:
        await store.close()
    return evidence.get_solo_pilot_ids("listed")


@pytest.mark.parametrize(("class_row_count", "expected_ids"), [(400, ("pilot",)), (2_000, ())])
def test_uniform_erasure_outdates_a_pilot_only_if_large(tmp_path, class_row_count, expected_ids):
    erased_counts = (class_row_count,) * 10

    pilot_ids = asyncio.run(list_pilots_after_erasure(tmp_path / "store.db", erased_counts))

    assert pilot_ids == expected_ids


def test_erasing_most_of_two_classes_outdates_a_pilot(tmp_path):
    assert asyncio.run(list_pilots_after_erasure(tmp_path / "store.db", (2_000, 2_000))) == ()


@pytest.mark.parametrize(
    ("erased_count", "remaining_count"), [(200, 200), (2_000, 0)], ids=["small", "whole"]
)
def test_erasing_few_rows_or_a_whole_class_keeps_a_pilot(tmp_path, erased_count, remaining_count):
    remaining_counts = (1_700,) * 8 + (3_400 - remaining_count, remaining_count)

    pilot_ids = asyncio.run(
        list_pilots_after_erasure(tmp_path / "store.db", (erased_count,), remaining_counts)
    )

    assert pilot_ids == ("pilot",)
