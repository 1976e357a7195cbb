"""Of two tables with the same records, the one whose rows were enrolled first is the original."""

import asyncio

import msgspec

from lattice_exchange.exchange.market.evidence import (
    LOG_PREFIX,
    CommitmentEntry,
    EvidenceStore,
    SketchEntry,
)
from lattice_exchange.protocol.seller_messages import SegmentReference
from lattice_exchange.store.sqlite import SqliteStore

# In the order of enrollment.
ROW_COUNTS = {"small": 300, "erased": 2_000, "original": 2_000, "copy": 2_000, "append": 3_000}


def build_commitment(commitment_id, *segment_ids):
    return CommitmentEntry(
        commitment_id,
        tuple(SegmentReference(key, key) for key in segment_ids),
        sum(ROW_COUNTS[key] for key in segment_ids if key != "erased"),
        erased_counts=(("erased", (1_000, 1_000)),) if "erased" in segment_ids else (),
    )


def test_older_segments_of_a_copier_do_not_precede_the_original(tmp_path):
    commitments = [
        build_commitment("grown", "original", "append"),
        build_commitment("prefixed", "small", "copy"),
        build_commitment("replaced", "erased", "copy"),
    ]
    entries = [*(SketchEntry(*item) for item in ROW_COUNTS.items()), *commitments]

    async def compute_sequences():
        store = await SqliteStore.open(tmp_path / "store.db")
        try:
            await store.put_if_absent(f"{LOG_PREFIX}{1:012d}", msgspec.msgpack.encode(entries))
            evidence = EvidenceStore(store)
            await evidence.refresh_index()
        finally:
            await store.close()
        return [evidence.compute_enrollment_sequence(x.commitment_id) for x in commitments]

    assert asyncio.run(compute_sequences()) == [2, 3, 3]
