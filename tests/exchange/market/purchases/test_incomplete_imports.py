"""What an import does not restore, because no receipt or copy holds it."""

import time

import msgspec
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.settlement import delivery
from lattice_exchange.exchange.signing.ring_store import RingStore
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api_payments import Provenance
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import hash_payload
from testing.archives import write_backup
from tests.exchange.market.harness import BUYER_ID, DIMENSION, run_with_market
from tests.exchange.market.purchases import test_delivery
from tests.exchange.market.purchases.test_delivery import (
    NOTHING_AT_RISK,
    create_task,
    wait_for_release,
)
from tests.exchange.market.purchases.test_imported_deliveries import (
    confirm_payment,
    open_restored_store,
    purchase_after_backup,
    write_restore_config,
)
from tests.exchange.market.purchases.test_imported_documents import (
    endorse_every_quote,
    import_payment_without_evidence,
    restore_and_restart,
    wait_for_delivery_attempts,
)
from tests.exchange.market.test_schema_copies import publish_second_schema
from tests.ledger.test_archive_losses import invoke_command

build_errors = test_delivery.build_errors


async def import_buyer_receipt(market):
    """Restore a backup without the node's copies, and return the payment of an imported receipt."""
    payment = await purchase_after_backup(market)
    (receipt,) = await market.nodes[0].issued_documents.issue_receipts([payment])
    (receipt_file := market.directory / "receipt.json").write_bytes(msgspec.json.encode(receipt))
    config = write_restore_config(market, is_other_node=True)
    await invoke_command("restore", market.directory / "backup", *config)
    if (result := await invoke_command("import-receipts", receipt_file, *config)).exit_code:
        raise RuntimeError(f"import-receipts failed: {result.output}")
    return payment


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the wait ends after a day")
@pytest.mark.usefixtures("build_errors")
@run_with_market()
async def test_imported_payment_gets_its_model_if_its_seller_returns_after_a_day(
    market, monkeypatch
):
    _, payment, resend_evidence = await import_payment_without_evidence(market)
    monkeypatch.setattr(delivery, "_MAX_OUTAGE_SECONDS", 0.0)
    await wait_for_delivery_attempts(market, payment)

    await resend_evidence()

    assert not (await wait_for_release(market, payment)).is_purchase_lost


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="no receipt has the key")
@run_with_market()
async def test_idempotency_key_pays_no_other_quote_after_the_import_of_a_receipt_alone(market):
    other = await market.add_listed_seller()
    payment = await import_buyer_receipt(market)
    line = replace(payment.lines[0], seller_id=other.seller_id, commitment_id=other.commitment_id)

    async with open_restored_store(market) as store:
        with pytest.raises(LatticeError, match="already used for another request"):
            await Ledger(store).hold_payment(
                buyer_id=BUYER_ID,
                idempotency_key=payment.idempotency_key,
                quote_id="other-quote",
                quote_expires_at=time.time() + 3_600,
                amount_cents=payment.amount_cents,
                lines=[line],
            )


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no receipt has the endorsement")
@run_with_market()
async def test_quote_keeps_its_endorsement_after_the_import_of_a_receipt_alone(market):
    signer = endorse_every_quote(market)

    await import_buyer_receipt(market)

    async with open_restored_store(market) as store:
        endorsements = await RingStore(store, signer.public_key).read_endorsements()
    assert endorsements == await signer.ring_store.read_endorsements()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no copy has the schema")
@run_with_market()
async def test_provenance_is_listed_after_a_restore_has_lost_its_schema(market):
    await write_backup(market.nodes[0].store, market.directory / "backup")
    await publish_second_schema(market, DIMENSION)
    seller, task_id = await market.add_listed_seller(), await create_task(market, schema_version=2)
    payment = await market.pay_quote([seller], task_id=task_id, schema_version=2, **NOTHING_AT_RISK)
    await confirm_payment(market, payment := await wait_for_release(market, payment))
    provenance = await market.nodes[0].issued_documents.issue_provenance(payment)

    documents = (await restore_and_restart(market)).issued_documents

    digests = (await documents.list_digests(None, 10)).items
    assert hash_payload(Provenance, provenance.payload) in digests
