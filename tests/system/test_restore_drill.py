"""A market is backed up under load, its clinics change, and the backup is restored.

Later, every disk of its stores is destroyed under load, and its archive is restored. The nodes keep
their caches, and no clinic runs a command after a restore.
"""

import itertools
import re
import shutil
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import TrainingSession
from lattice_exchange.store.key_families import KeyFamily, find_key_family
from testing.archives import open_backup, pause_archivers
from testing.cli import run_lattice
from testing.clusters import create_buyer_task, create_test_cluster, reissue_commitment
from testing.waiting import wait_until

ERASING, APPENDING, REISSUING, RELISTING, LATE, SPARE, PROOFLESS = (
    f"s{index:04d}" for index in range(7)
)
SELLER_IDS = (ERASING, APPENDING, REISSUING, RELISTING, LATE)


def get_config_option(cluster, process_id="exchange-0"):
    return "--config", cluster.state.get_process(process_id).config_file


def run_seller_command(cluster, seller_id, *arguments, **options):
    return run_lattice("seller", *arguments, *get_config_option(cluster, seller_id), **options)


def erase_row(cluster, seller_id, source_file, index, *arguments, **options):
    records_file = cluster.state_directory / "erased.npz"
    with np.load(source_file) as arrays:
        np.savez(records_file, **{name: arrays[name][index : index + 1] for name in arrays.files})
    run_seller_command(
        cluster, seller_id, "erase", "--records", records_file, *arguments, **options
    )


def get_statuses(cluster):
    with cluster.create_operator_client() as operator:
        return {status.seller_id: status for status in operator.get_cluster_status().sellers}


def read_node_state(cluster, seller_id):
    directory = Path(cluster.state.get_process(seller_id).data_directory)
    with closing(SellerState(directory)) as state, state.open_transaction():
        sessions = state.get_all(TrainingSession)
        return SimpleNamespace(
            charged_sessions={x.request.pilot_id: x for x in sessions if x.next_round_index},
            order=Accountant(state).get_budget().order,
            spending=Accountant(state).get_checkpoint().spending,
            references=tuple(segment.reference for segment in state.list_segments("verified")),
            published=state.get_listing().published,
        )


def assert_only_first_sessions_were_charged(earlier, later):
    """A purchase that the crash interrupted can start its seller's first audit and first job."""
    new_ids = later.charged_sessions.keys() - earlier.charged_sessions.keys()
    for pilot_id in new_ids:
        assert re.fullmatch(r"(outcome|job)-\w+", pilot_id)  # A repeated audit has a suffix.
    if any(pilot_id.startswith("job") for pilot_id in new_ids):
        assert sum(pilot_id.startswith("job") for pilot_id in later.charged_sessions) == 1
    assert sum(pilot_id.startswith("outcome") for pilot_id in new_ids) <= 1

    new_costs = {
        (batch_id, session.request.purpose): share * session.rho
        for session in map(later.charged_sessions.get, new_ids)
        for batch_id, share in zip(session.batch_ids, session.cost_shares, strict=True)
    }
    before, after = (
        {(entry.batch_id, entry.purpose): entry for entry in state.spending}
        for state in (earlier, later)
    )
    assert after.keys() == before.keys() | new_costs.keys()
    for key, entry in after.items():
        if key not in new_costs:
            assert entry == before[key]
            continue
        release_count = before[key].release_count if key in before else 0
        rho = get_rho(before[key].divergences, later.order) if key in before else 0.0
        assert entry.release_count == release_count + 1
        assert get_rho(entry.divergences, later.order) == pytest.approx(rho + new_costs[key])


def write_backup_under_load(cluster, backup_file, task):
    arguments = ("ledger", "backup", *get_config_option(cluster), "--output", backup_file)
    with (
        ThreadPoolExecutor() as executor,
        cluster.create_client("b0000") as buyer,
        cluster.create_operator_client() as operator,
    ):
        backup = executor.submit(run_lattice, *arguments)
        while not backup.done():
            quote_id = buyer.request_quote(task, [ERASING]).quote_id
            operator.record_deposit("b0000", 1, idempotency_key=quote_id)
        backup.result()


def replace_store(cluster):
    if not (replicas := cluster.state.list_processes("replica")):
        shutil.rmtree(cluster.state_directory / "store")
        return
    for replica in replicas:
        cluster.kill_process(replica.id)
    for replica in replicas:
        shutil.rmtree(replica.data_directory)
        cluster.start_process(replica.id)
    run_lattice("replica", "init", *get_config_option(cluster, replicas[0].id))


@pytest.fixture(scope="module", params=[1, 3], ids=["sqlite", "mongodb"])
def drill(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("drill")
    backup_file = directory / "market.backup"
    cluster = create_test_cluster(
        directory,
        seller_count=7,
        replica_count=request.param,
        exchange_settings={
            "archive": str(directory / "archive"),
            # No receipt overtakes the archive, however slow the machine is.
            "archive_wait_seconds": 300.0,
            # A payment right after the restore waits for its seller's reconnection.
            "market": {"audit_timeout_seconds": 300.0},
        },
    )
    get_seller_path = cluster.market.get_seller_path
    late_file = get_seller_path(LATE).rename(directory / "late.npz")
    appended_file = get_seller_path(SPARE).rename(directory / "appended.npz")
    with cluster:
        with cluster.create_client("b0000") as buyer:
            task = create_buyer_task(cluster, buyer)
            old_quotes = {key: buyer.request_quote(task, [key]) for key in SELLER_IDS[:4]}
            revoked_api_key = buyer.create_api_key("leaked", ["read"]).api_key
        run_seller_command(cluster, RELISTING, "retire")
        wait_until(lambda: get_statuses(cluster)[RELISTING].state == "delisted", "it has retired")
        write_backup_under_load(cluster, backup_file, task)

        with cluster.create_client("b0000") as buyer:
            buyer.revoke_api_key("leaked")
        for index in range(3):
            erase_row(cluster, ERASING, get_seller_path(ERASING), index)
        erase_row(cluster, PROOFLESS, get_seller_path(PROOFLESS), 0)
        run_seller_command(cluster, APPENDING, "add", appended_file)
        run_seller_command(cluster, APPENDING, "commit")
        reissue_commitment(cluster, REISSUING)
        with cluster.create_client("b0000") as buyer:
            old_quotes["lost"] = buyer.request_quote(task, [REISSUING])
        reissue_commitment(cluster, REISSUING)
        run_seller_command(cluster, RELISTING, "commit")
        late_file.rename(get_seller_path(LATE))
        cluster.start()
        erase_row(cluster, APPENDING, appended_file, 0)
        run_seller_command(cluster, RELISTING, "approve", "--buyer", "b0000")
        cluster.start()

        statuses = get_statuses(cluster)
        cluster.kill_process("exchange-0")
        erase_row(
            cluster, ERASING, get_seller_path(ERASING), 3, "--timeout-seconds", 0, check=False
        )
        expected_states = {key: read_node_state(cluster, key) for key in (*SELLER_IDS, PROOFLESS)}
        assert expected_states[ERASING].references != expected_states[ERASING].published.segments
        data_directory = Path(cluster.state.get_process(PROOFLESS).data_directory)
        next(data_directory.rglob("update-1.bin")).unlink()  # As release 0.2.0 did.
        replace_store(cluster)
        for arguments in [
            ("restore", backup_file, "--ignore-archive"),
            ("archive", "--once", "--accept-data-loss"),
        ]:
            run_lattice("ledger", *arguments, *get_config_option(cluster))
        cluster.start()
        yield SimpleNamespace(
            cluster=cluster,
            task=task,
            archive_directory=directory / "archive",
            old_quotes=old_quotes,
            revoked_api_key=revoked_api_key,
            expected_states=expected_states,
            statuses=statuses,
        )


@pytest.mark.parametrize("name", [*SELLER_IDS[:4], "lost"])
def test_quote_of_a_replaced_commitment_does_not_settle_after_a_restore(drill, name):
    with drill.cluster.create_client("b0000") as buyer:
        try:
            outcome = buyer.settle_quote(drill.old_quotes[name]).void_reason
        except LatticeError as error:
            outcome = error.code

    assert outcome == "commitment_replaced"


@pytest.mark.parametrize("seller_id", SELLER_IDS)
def test_clinic_relists_its_segments_after_a_restore_without_spending(drill, seller_id):
    cluster, expected = drill.cluster, drill.expected_states[seller_id]

    wait_until(lambda: get_statuses(cluster)[seller_id].quotable, f"{seller_id} is quotable")

    state = read_node_state(cluster, seller_id)
    assert state.published.commitment_id == get_statuses(cluster)[seller_id].commitment_id
    assert state.published.segments == expected.references
    assert len(expected.references) == (2 if seller_id == APPENDING else 1)
    assert state.spending == expected.spending


@pytest.mark.parametrize("seller_id", [APPENDING, LATE])
def test_pilots_return_after_a_restore_without_spending(drill, seller_id):
    cluster, expected_count = drill.cluster, drill.statuses[seller_id].completed_pilot_count

    def find_status_after_pilots():
        status = get_statuses(cluster)[seller_id]
        return status.quotable and not status.pending_pilot_count and status

    status = wait_until(find_status_after_pilots, f"{seller_id} has no pending pilot")

    assert status.completed_pilot_count == expected_count >= 2
    assert read_node_state(cluster, seller_id).spending == drill.expected_states[seller_id].spending


def test_outdated_version_is_delisted_if_its_erasure_cannot_be_proven_again(drill):
    wait_until(lambda: get_statuses(drill.cluster)[PROOFLESS].state == "delisted", "it is delisted")

    status = run_seller_command(drill.cluster, PROOFLESS, "status", "--json")

    assert "the exchange has lost it" in status.stdout


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="release 0.2.0 deleted an acknowledged update"
)
def test_clinic_relists_a_segment_whose_erasure_was_made_on_release_0_2_0(drill):
    def find_final_state():
        status = get_statuses(drill.cluster)[PROOFLESS]
        published = read_node_state(drill.cluster, PROOFLESS).published
        expected = (status.commitment_id, drill.expected_states[PROOFLESS].references)
        if (
            status.quotable
            and published
            and (published.commitment_id, published.segments) == expected
        ):
            return "relisted"
        return status.state == "delisted" and "delisted"

    assert wait_until(find_final_state, "it is relisted or delisted") == "relisted"


def test_revoked_api_key_stays_revoked_after_a_restore(drill):
    with (
        drill.cluster.create_client("b0000", api_key=drill.revoked_api_key) as buyer,
        pytest.raises(LatticeError, match="unauthenticated"),
    ):
        buyer.get_account()


def test_narrowed_approval_stands_after_a_restore(drill):
    with drill.cluster.create_client("b0001") as buyer:
        reasons = {seller.seller_id: seller.unavailable_reason for seller in buyer.list_sellers()}

    assert reasons[RELISTING] == "buyer_not_approved"


@pytest.mark.parametrize("seller_id", SELLER_IDS)
def test_clinic_sells_after_a_restore(drill, seller_id):
    with drill.cluster.create_client("b0000") as buyer:
        quote = buyer.request_quote(drill.task, [seller_id])

        assert buyer.wait_for_delivery(buyer.settle_quote(quote)).status == "delivered"


def test_restored_market_verifies(drill):
    run_lattice("ledger", "verify", *get_config_option(drill.cluster))


class ConfirmedWrites:
    """Keeps paying and depositing until `stop_event` is set, and records each confirmation."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.payments = []
        self.deposit_keys = []

    def make_payments(self, buyer_id):
        with self.cluster.create_client(buyer_id, retry_seconds=0.0) as buyer:
            task = create_buyer_task(self.cluster, buyer, buyer_id, name="under load")
            seller_ids = itertools.cycle([ERASING, APPENDING, REISSUING, LATE])
            while not self.stop_event.wait(0.05):
                with suppress(LatticeError):
                    payment = buyer.settle_quote(buyer.request_quote(task, [next(seller_ids)]))
                    self.payments.append(payment)

    def make_deposits(self):
        with self.cluster.create_operator_client(retry_seconds=0.0) as operator:
            while not self.stop_event.wait(0.05):
                with suppress(LatticeError):
                    operator.record_deposit("b0001", 1, idempotency_key=(key := uuid.uuid4().hex))
                    self.deposit_keys.append(key)


def test_archive_has_every_confirmed_write_after_all_disks_are_destroyed_under_load(drill):
    cluster, writes = drill.cluster, ConfirmedWrites(drill.cluster)
    cluster.start()
    expected_statuses = get_statuses(cluster)
    with ThreadPoolExecutor() as executor:
        loads = [executor.submit(writes.make_payments, key) for key in ("b0000", "b0001")]
        loads.append(executor.submit(writes.make_deposits))
        try:
            wait_until(
                lambda: sum(item.amount_cents > 0 for item in writes.payments) >= 3,
                "three payments have moved funds",
            )
            # The store outlives the archiver, so that it commits writes which it never sees.
            pause_archivers(cluster)
            time.sleep(1)
            for process in cluster.state.list_processes("replica"):
                cluster.kill_process(process.id)
        finally:
            writes.stop_event.set()
            cluster.kill_process("exchange-0")
    for load in loads:
        load.result()
    expected_states = {key: read_node_state(cluster, key) for key in SELLER_IDS}
    shutil.rmtree(cluster.state.get_process("exchange-0").data_directory)

    replace_store(cluster)
    run_lattice("ledger", "restore", *get_config_option(cluster))
    cluster.start()

    for payment in writes.payments:
        with cluster.create_client(payment.buyer_id) as buyer:
            assert buyer.get_payment(payment.payment_id).receipt == payment.receipt is not None
            if payment.status == "settled":
                assert buyer.wait_for_delivery(payment).status == "delivered"
    with cluster.create_client("b0001") as buyer:
        references = {entry.reference for entry in buyer.iterate_statement()}
    assert set() < set(writes.deposit_keys) <= references
    for seller_id in SELLER_IDS:
        status, expected = get_statuses(cluster)[seller_id], expected_statuses[seller_id]
        assert (status.quotable, status.commitment_id) == (True, expected.commitment_id)
        assert status.completed_pilot_count == expected.completed_pilot_count
        state = read_node_state(cluster, seller_id)
        assert_only_first_sessions_were_charged(expected_states[seller_id], state)
    run_lattice("ledger", "verify", *get_config_option(cluster))


def test_every_archived_key_is_declared(drill):
    snapshot = open_backup(drill.archive_directory)

    families = {row.key: find_key_family(row.key) for row in snapshot.iterate_rows()}

    assert [key for key, family in families.items() if family is None] == []
    assert KeyFamily.SOLD in families.values()
