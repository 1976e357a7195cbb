"""A market without an archiver restores an old backup, and regains its payments from receipts."""

import json
import shutil
from pathlib import Path

import msgspec
import pytest

from lattice_exchange import LatticeError
from testing.cli import call_lattice
from testing.clusters import create_buyer_task, create_test_cluster


def test_lost_payments_are_never_denied_and_are_imported_once(tmp_path):
    cluster = create_test_cluster(tmp_path, seller_count=2)

    def run_command(*arguments):
        config_file = cluster.state.get_process("exchange-0").config_file
        return call_lattice("ledger", *arguments, "--config", config_file, "--json")

    def restore_backup(*options):
        cluster.kill_process("exchange-0")
        for path in [*copies_directory.glob("*.purchase"), *copies_directory.glob("*.delivery")]:
            path.unlink()  # Release 0.4.0 kept only the receipts.
        shutil.rmtree(cluster.state_directory / "store")
        restore = run_command("restore", tmp_path / "backup", *options)
        names_loss = f"lacks payment {payments[0].payment_id}" in restore.stdout
        assert (restore.returncode, names_loss) == ((1, True) if options else (0, False))
        cluster.start()

    def find_refusal_code(client, payment):
        with pytest.raises(LatticeError) as refusal:
            client.get_payment(payment.payment_id)
        return refusal.value.code

    with cluster, cluster.create_client("b0000") as buyer:
        node, deposit_cents = (
            cluster.state.get_process("exchange-0"),
            buyer.get_account().available_cents,
        )
        saved_quote = buyer.request_quote(create_buyer_task(cluster, buyer), ["s0000"])
        assert run_command("backup", "--output", tmp_path / "backup").returncode == 0
        lost_quote = buyer.request_quote(create_buyer_task(cluster, buyer, name="lost"), ["s0001"])
        payments = [buyer.settle_quote(quote) for quote in (saved_quote, lost_quote)]
        assert [(item.status, item.amount_cents > 0) for item in payments] == [
            ("settled", True)
        ] * 2
        copies_directory = Path(node.data_directory) / "receipts"
        for confirm_payments in (lambda: map(buyer.get_delivery, payments), buyer.iterate_payments):
            shutil.rmtree(copies_directory)  # As on a node that has not settled them itself.
            assert len(list(confirm_payments())) == len(list(copies_directory.glob("*.json"))) == 2
        restore_backup("--ignore-archive")
        assert f"lacks payment {payments[0].payment_id}" in run_command("verify").stdout
        for buyer_id, expected_code in [("b0000", "unavailable"), ("b0001", "not_found")]:
            with cluster.create_client(buyer_id, retry_seconds=0.0) as client:
                assert find_refusal_code(client, payments[0]) == expected_code
        with (
            cluster.create_client("b0000", retry_seconds=0.0) as client,
            pytest.raises(LatticeError, match="the store has lost payment"),
        ):
            client.settle_quote(lost_quote)

        content = msgspec.json.encode(payments[0])
        (forged_file := tmp_path / "forged.json").write_bytes(content.replace(b"b0000", b"b0001"))
        (buyer_file := tmp_path / "payment.json").write_bytes(content)
        assert "invalid_signature" in run_command("import-receipts", forged_file).stderr
        outcomes = [
            [row["outcome"] for row in json.loads(run_command("import-receipts", path).stdout)]
            for path in (buyer_file, copies_directory)
        ]

        assert outcomes == [["imported"], ["already_present", "imported"]]
        for quote, payment in zip((saved_quote, lost_quote), payments, strict=True):
            assert buyer.settle_quote(quote).receipt == payment.receipt
            assert buyer.get_payment(payment.payment_id).key_name == payment.key_name == "primary"
        delivery = buyer.wait_for_delivery(payments[0])
        assert delivery.status == "delivered"
        with pytest.raises(LatticeError, match="imported from its receipt"):
            buyer.download_model(payments[1], tmp_path / "model.npz")
        paid_cents = sum(payment.amount_cents for payment in payments) - delivery.refunded_cents
        assert buyer.get_account().available_cents == deposit_cents - paid_cents
        assert run_command("verify").returncode == 0

        restore_backup()  # By default, it imports the receipts that this node has kept.

        assert [buyer.get_payment(x.payment_id).receipt for x in payments] == [
            x.receipt for x in payments
        ]

        restore_backup("--ignore-archive")
        new_quote = buyer.request_quote(create_buyer_task(cluster, buyer, name="lost"), ["s0001"])
        repurchase = buyer.settle_quote(new_quote)
        paid_cents = repurchase.amount_cents - buyer.wait_for_delivery(repurchase).refunded_cents
        buyer_file.write_bytes(msgspec.json.encode(payments[1]))

        assert run_command("import-receipts", buyer_file).returncode == 0

        expected_cents = max(paid_cents, payments[1].amount_cents)
        assert buyer.get_account().available_cents == deposit_cents - expected_cents
        assert buyer.get_payment(payments[1].payment_id).receipt == payments[1].receipt
