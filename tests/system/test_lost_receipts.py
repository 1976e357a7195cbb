"""A market without an archive restores an old backup, and imports its buyers' receipts."""

import json
import shutil

import msgspec
import pytest

from lattice_exchange import LatticeError
from testing.cli import call_lattice
from testing.clusters import create_buyer_task, create_test_cluster


def test_lost_payments_are_imported_once(tmp_path):
    cluster = create_test_cluster(tmp_path, seller_count=2)

    def run_command(*arguments):
        config_file = cluster.state.get_process("exchange-0").config_file
        return call_lattice("ledger", *arguments, "--config", config_file, "--json")

    def restore_backup():
        cluster.kill_process("exchange-0")
        shutil.rmtree(cluster.state_directory / "store")
        assert run_command("restore", tmp_path / "backup").returncode == 0
        cluster.start()

    with cluster, cluster.create_client("b0000") as buyer:
        deposit_cents = buyer.get_account().available_cents
        saved_quote = buyer.request_quote(create_buyer_task(cluster, buyer), ["s0000"])
        assert run_command("backup", "--output", tmp_path / "backup").returncode == 0
        lost_quote = buyer.request_quote(create_buyer_task(cluster, buyer, name="lost"), ["s0001"])
        payments = [buyer.settle_quote(quote) for quote in (saved_quote, lost_quote)]
        assert [(item.status, item.amount_cents > 0) for item in payments] == [
            ("settled", True)
        ] * 2
        restore_backup()
        (list_file := tmp_path / "payments.json").write_bytes(msgspec.json.encode(payments))

        content = msgspec.json.encode(payments[0])
        (forged_file := tmp_path / "forged.json").write_bytes(content.replace(b"b0000", b"b0001"))
        (buyer_file := tmp_path / "payment.json").write_bytes(content)
        assert "invalid_signature" in run_command("import-receipts", forged_file).stderr
        outcomes = [
            [row["outcome"] for row in json.loads(run_command("import-receipts", path).stdout)]
            for path in (buyer_file, list_file)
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

        restore_backup()
        new_quote = buyer.request_quote(create_buyer_task(cluster, buyer, name="lost"), ["s0001"])
        repurchase = buyer.settle_quote(new_quote)
        paid_cents = repurchase.amount_cents - buyer.wait_for_delivery(repurchase).refunded_cents
        buyer_file.write_bytes(msgspec.json.encode(payments[1]))

        assert run_command("import-receipts", buyer_file).returncode == 0

        expected_cents = max(paid_cents, payments[1].amount_cents)
        assert buyer.get_account().available_cents == deposit_cents - expected_cents
        assert buyer.get_payment(payments[1].payment_id).receipt == payments[1].receipt
