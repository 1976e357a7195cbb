"""Of two tables with the same records, the one whose rows were enrolled first is the original."""

import asyncio

import msgspec

from lattice_exchange.exchange.enrollment.receipts import create_receipt, find_sequence
from lattice_exchange.exchange.market.evidence import (
    LOG_PREFIX,
    CommitmentEntry,
    EvidenceStore,
    SketchEntry,
)
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_messages import SegmentReference
from lattice_exchange.store.sqlite import SqliteStore
from tests.exchange.market.harness import run_with_market, wait_until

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


async def offer_manifest(seller, manifest, receipt=b""):
    await seller.send_request(messages.Hello(session_number=1), messages.Welcome)
    await seller.send_request(messages.ManifestOffer(manifest, receipt))
    (verdict,) = await wait_until(lambda: seller.list_requests(messages.EnrollmentVerdict))
    return verdict


@run_with_market()
async def test_receipt_from_before_a_restore_keeps_its_rank(market):
    node, verdicts = market.nodes[0], []
    sellers = [await market.add_seller() for _ in range(3)]
    manifests = [seller.commit_table() for seller in sellers]
    receipt = create_receipt(node.derivation_secret, messages.hash_manifest(manifests[1]), 7)

    # The last seller presents the receipt of the second.
    for arguments in zip(sellers, manifests, (b"", receipt, receipt), strict=True):
        verdicts.append(await offer_manifest(*arguments))

    sequences = [node.evidence.compute_enrollment_sequence(x.segment_id) for x in verdicts]
    assert 7 == sequences[1] < sequences[0] < sequences[2]
    assert [
        find_sequence(node.derivation_secret, x.manifest_hash, x.receipt) for x in verdicts
    ] == sequences


@run_with_market()
async def test_segment_ranks_after_one_from_a_clock_that_was_ahead(market):
    node, future_sequence = market.nodes[0], 2**62
    first, second = [await market.add_seller() for _ in range(2)]
    manifest = first.commit_table()
    receipt = create_receipt(
        node.derivation_secret, messages.hash_manifest(manifest), future_sequence
    )
    await offer_manifest(first, manifest, receipt)

    verdict = await offer_manifest(second, second.commit_table())

    assert node.evidence.compute_enrollment_sequence(verdict.segment_id) > future_sequence
