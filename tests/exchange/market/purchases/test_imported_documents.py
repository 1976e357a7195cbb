"""An imported payment or transfer has the effects and the signed documents of the original."""

import asyncio
import time
from unittest.mock import AsyncMock

import msgspec
import pytest

from lattice_exchange.exchange.settlement import delivery, purchases
from lattice_exchange.exchange.signing.ring_store import RingStore
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import build_seller_account_id
from lattice_exchange.migrations.node_copies.transfer_copies import import_transfers
from lattice_exchange.protocol.api_payments import Provenance
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.key_ring import Endorsement
from lattice_exchange.protocol.signatures import encode_payload, hash_payload
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.base import StoreError
from testing.archives import write_backup
from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until
from tests.exchange.market.purchases import test_delivery
from tests.exchange.market.purchases.test_delivery import (
    NOTHING_AT_RISK,
    block_deliveries,
    create_task,
    wait_for_release,
    wait_for_solo_pilots,
)
from tests.exchange.market.purchases.test_imported_deliveries import (
    BUYER_ACCOUNT_ID,
    confirm_payment,
    open_restored_store,
    purchase_after_backup,
    restore_with_copies,
    write_restore_config,
)
from tests.ledger.test_archive_losses import invoke_command

build_errors = test_delivery.build_errors


async def restore_and_restart(market):
    """Replace the store by the backup and the node's copies, and return the restarted node."""
    await market.crash_node(0)
    market.destroy_store()
    (config_file,) = (market.directory / "node-0").glob("*.toml")
    result = await restore_with_copies(market, ("--config", config_file))
    assert result.exit_code == 0, result.output
    await market.start_node("node-0")
    assert (await verify_store(market.nodes[-1].store)).problems == []
    return market.nodes[-1]


async def import_payment_without_evidence(market):
    """Return a seller, its undelivered payment, and a function that stores its lost evidence."""
    seller, task_id = await market.add_seller(), await create_task(market)
    await write_backup(market.nodes[0].store, market.directory / "backup")
    await seller.enroll_table()
    await market.wait_for_reason(seller, None)
    block_deliveries(market)
    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    await confirm_payment(market, payment)
    evidence = market.nodes[0].evidence
    commitment = await evidence.get_commitment(seller.commitment_id)
    (segment_id,) = commitment.credited_segment_ids
    segment = (
        await evidence.find_manifest(segment_id),
        await evidence.get_segment_sketch(segment_id),
    )
    await seller.close_connection()
    node = await restore_and_restart(market)

    async def resend_evidence():
        await node.ledger.publish_commitment(seller.seller_id, commitment.commitment_id)
        await node.evidence.record_segment(*segment)
        await node.evidence.record_commitment(commitment)

    return seller, await market.ledger.get_payment(payment.payment_id), resend_evidence


async def wait_for_delivery_attempts(market, payment):
    """Return once more attempts have ended than a delivery may fail, or `payment` is released."""
    queue = market.nodes[-1].deliveries._build_queue
    handler = queue._handle_payment = AsyncMock(side_effect=queue._handle_payment)

    async def has_ended():
        is_released = (await market.ledger.get_payment(payment.payment_id)).is_released
        return is_released or handler.call_count > purchases.MAX_BUILD_FAILURE_COUNT + 1

    await wait_until(has_ended)


@pytest.mark.usefixtures("build_errors")
@run_with_market()
async def test_imported_payment_waits_for_the_evidence_of_an_offline_seller(market):
    seller, payment, resend_evidence = await import_payment_without_evidence(market)
    await wait_for_delivery_attempts(market, payment)
    account = await market.ledger.get_account(build_seller_account_id(seller.seller_id))
    assert (account.available_cents, account.pending_cents) == (0, payment.amount_cents)

    await resend_evidence()
    payment = await wait_for_release(market, payment)

    assert await market.nodes[-1].delivery_reader.export_model(payment)
    provenance = await market.nodes[-1].delivery_reader.get_provenance(payment)
    assert provenance.journal_hash == payment.imported_receipt.journal_hash


@pytest.mark.parametrize("cause", ["timeout", "other_table"])
@pytest.mark.usefixtures("build_errors")
@run_with_market()
async def test_imported_payment_ends_if_its_evidence_does_not_return(market, monkeypatch, cause):
    seller, payment, _ = await import_payment_without_evidence(market)

    if cause == "timeout":
        monkeypatch.setattr(delivery, "_MAX_OUTAGE_SECONDS", 0.0)
    else:
        seller.commitment_id = None
        await seller.connect_to_gateway(-1)
        await seller.enroll_table()
    payment = await wait_for_release(market, payment)

    assert (payment.is_purchase_lost, payment.refunded_cents) == (True, 0)


@pytest.mark.parametrize("cause", ["timeout", "withdrawn_approval"])
@pytest.mark.usefixtures("build_errors")
@run_with_market()
async def test_lost_pilot_of_an_imported_payment_causes_no_refund(market, monkeypatch, cause):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await write_backup(market.nodes[0].store, market.directory / "backup")
    policy_without_pilots = seller.policy
    await wait_for_solo_pilots(market, seller)
    block_deliveries(market)
    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    await confirm_payment(market, payment)
    await seller.close_connection()
    await restore_and_restart(market)

    if cause == "timeout":
        monkeypatch.setattr(delivery, "_MAX_OUTAGE_SECONDS", 0.0)
    else:
        seller.policy = policy_without_pilots
        await seller.connect_to_gateway(-1)
    payment = await wait_for_release(market, payment)

    assert (payment.is_purchase_lost, payment.refunded_cents) == (True, 0)
    account = await market.ledger.get_account(build_seller_account_id(seller.seller_id))
    assert account.available_cents == payment.amount_cents


@pytest.mark.parametrize("has_settlement", [False, True])
@run_with_market()
async def test_imported_payment_keeps_its_provenance(market, has_settlement):
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await write_backup(market.nodes[0].store, market.directory / "backup")
    is_unblocked = block_deliveries(market)
    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    if has_settlement:
        await write_backup(market.nodes[0].store, market.directory / "backup")
    is_unblocked.set()
    market.nodes[0].deliveries.start_delivery(payment)
    await confirm_payment(market, payment := await wait_for_release(market, payment))
    original = await market.nodes[0].issued_documents.issue_provenance(payment)

    documents = (await restore_and_restart(market)).issued_documents

    digests = (await documents.list_digests(None, 10)).items
    imported = await market.ledger.get_payment(payment.payment_id)
    assert (await documents.issue_provenance(imported)).payload == original.payload
    assert hash_payload(Provenance, original.payload) in digests


@run_with_market()
async def test_stored_provenance_with_the_hash_of_the_import_is_listed(market):
    payment = await purchase_after_backup(market)
    node = await restore_and_restart(market)
    payment = await node.ledger.get_payment(payment.payment_id)
    provenance = msgspec.structs.replace(
        await node.delivery_reader.get_provenance(payment),
        journal_hash=payment.receipt.journal_hash,
    )
    digest = hash_payload(Provenance, encode_payload(provenance))
    assert digest not in (await node.issued_documents.list_digests(None, 10)).items

    await node.issued_documents._issue_documents([provenance])  # As a node of 0.4.0 does.

    assert digest in (await node.issued_documents.list_digests(None, 10)).items


@pytest.mark.parametrize("status", ["settled", "voided"])
@run_with_market()
async def test_idempotency_key_of_an_imported_payment_pays_no_other_quote(market, status):
    seller = await market.add_listed_seller()
    await write_backup(market.nodes[0].store, market.directory / "backup")
    market.nodes[0].payments.start_settlement = lambda _: None
    payment = await market.hold_payment([seller])
    if status == "settled":
        block_deliveries(market)
        payment = await market.ledger.settle_payment(payment.payment_id, [seller.commitment_id])
    else:
        payment = await market.ledger.void_payment(payment.payment_id, "hold_expired")
    await confirm_payment(market, payment)

    await restore_with_copies(market, write_restore_config(market))

    async with open_restored_store(market) as store:
        assert (await Ledger(store).get_payment(payment.payment_id)).status == status
        with pytest.raises(LatticeError, match="already used for another request"):
            await Ledger(store).hold_payment(
                buyer_id=BUYER_ID,
                idempotency_key=payment.quote_id,
                quote_id="other-quote",
                quote_expires_at=time.time() + 3_600,
                amount_cents=payment.amount_cents,
                lines=payment.lines,
            )
        assert (await verify_store(store)).problems == []


def endorse_every_quote(market):
    """Return the first node's signer, which now acts as after the revocation of a quote's key."""
    signer = market.nodes[0].signer

    async def endorse_document(signed, document_type):
        digest = hash_payload(document_type, signed.payload)
        await signer.ring_store.put_endorsement(digest, signer.sign_document(Endorsement(digest)))

    signer.endorse_document = endorse_document
    return signer


@run_with_market()
async def test_import_restores_the_endorsement_of_a_quote(market):
    signer = endorse_every_quote(market)
    payment = await purchase_after_backup(market)
    purchase = await purchases.PurchaseStore(market.nodes[0].store).get_purchase(payment.payment_id)

    await restore_with_copies(market, write_restore_config(market))

    async with open_restored_store(market) as store:
        endorsements = await RingStore(store, signer.public_key).read_endorsements()
    assert list(endorsements) == [hash_payload(Quote, purchase.signed_quote.payload).hex()]
    assert endorsements == await signer.ring_store.read_endorsements()


@run_with_market()
async def test_lost_schema_omits_only_the_provenance_from_the_listed_documents(market):
    await purchase_after_backup(market)
    documents, schemas = market.nodes[0].issued_documents, market.nodes[0].schemas
    all_digests = set((await documents.list_digests(None, 10)).items)

    schemas.wait_for_schema = lambda _: schemas.require_schema(2)
    digests = set((await documents.list_digests(None, 10)).items)

    assert (len(all_digests), len(digests), digests < all_digests) == (3, 2, True)
    schemas.wait_for_schema = AsyncMock(side_effect=StoreError(ErrorCode.UNAVAILABLE, "timeout"))
    with pytest.raises(StoreError):
        await documents.list_digests(None, 10)


@pytest.mark.parametrize("kind", ["deposit", "withdrawal"])
@pytest.mark.parametrize(("age_hours", "later_cents"), [(0, 0), (0, 90), (26, 0)])
@run_with_market()
async def test_recent_imported_transfer_counts_against_the_threshold(
    market, kind, age_hours, later_cents
):
    def record_transfer(ledger, amount_cents, key):
        return getattr(ledger, f"record_{kind}")(
            BUYER_ACCOUNT_ID, amount_cents, idempotency_key=key, threshold_cents=100
        )

    await write_backup(market.nodes[0].store, market.directory / "backup")
    transfer = await record_transfer(market.ledger, 90, "lost")
    ((entry, _),) = await market.ledger.get_entries([transfer.receipt.journal_sequence])
    entry = msgspec.structs.replace(entry, timestamp=entry.timestamp - 3_600 * age_hours)
    await invoke_command("restore", market.directory / "backup", *write_restore_config(market))

    async with open_restored_store(market) as store:
        if later_cents:
            await record_transfer(Ledger(store), later_cents, "later")
        assert await import_transfers(store, [entry]) == []
        (result,) = await asyncio.gather(
            record_transfer(Ledger(store), 11, "next"), return_exceptions=True
        )

        expected_code = None if age_hours else ErrorCode.APPROVAL_REQUIRED
        assert getattr(result, "code", None) == expected_code
        assert (await verify_store(store)).problems == []
