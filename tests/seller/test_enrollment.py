"""Enrollment, possession audits and the connection of a real node process."""

import subprocess
import sys
import time
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import numpy as np
import psutil
import pytest
from filelock import FileLock

from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.protocol.gateway.training_messages import CloseTraining
from lattice_exchange.protocol.network import certificates
from testing.waiting import wait_until
from tests.seller.harness import WIDTH, build_open_request, sample_records


def test_manifest_is_answered_for_one_seed_and_charged_once_across_a_crash(node, gateway):
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))
    challenge = messages.EnrollmentChallenge(manifest_hash, bytes(32))
    answer = gateway.send_request(challenge)

    node.restart()

    other_seed = messages.EnrollmentChallenge(manifest_hash, b"x" * 32)
    assert gateway.send_request(other_seed) == RefusalCode.CONFLICT
    assert gateway.send_request(challenge) == answer
    (spending,) = gateway.checkpoint.spending
    assert get_rho(spending.divergences, 4) == pytest.approx(0.25 * 1.08 + 1e-4 + 0.01008, rel=1e-4)


def test_duplicate_verdict_is_withheld_until_the_exchange_holds_its_charge(node, gateway):
    features, labels = sample_records(20, seed=1)
    jitter = np.random.default_rng(0).normal(scale=0.05, size=(3_000, WIDTH))
    np.savez(node.data_file, features=features.repeat(150, 0) + jitter, labels=labels.repeat(150))
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))
    challenge = messages.EnrollmentChallenge(manifest_hash, bytes(32))

    gateway.stores_checkpoints = False
    assert gateway.send_request(challenge) == RefusalCode.UNAVAILABLE
    gateway.stores_checkpoints = True
    assert gateway.send_request(challenge) == RefusalCode.SELF_CHECK_FAILED

    (spending,) = gateway.checkpoint.spending
    assert get_rho(spending.divergences, 4) == pytest.approx(1e-4 + 0.01 + 0.01008, rel=1e-3)


def test_changed_record_fails_the_self_check_and_retires_the_commitment(
    node, gateway, commitment_id
):
    assert gateway.audit_possession() is True
    segments = gateway.segments

    rows = np.memmap(node.data_directory / "records" / "rows.bin", np.int8, "r+")
    rows[5 * WIDTH] ^= 1
    rows.flush()

    assert gateway.audit_possession() == RefusalCode.SELF_CHECK_FAILED
    wait_until(lambda: gateway.commitment_id is None, "the node retires the commitment")
    assert gateway.audit_possession(segments) == RefusalCode.SUPERSEDED
    assert len(gateway.manifests) == 1


def test_reissue_is_free_and_retirement_survives_being_offline(node, gateway, commitment_id):
    checkpoint = gateway.checkpoint
    with node.open_clinic() as clinic:
        clinic.request_reissue()
        reissued_id = clinic.wait_for_listing(300).commitment_id

        assert reissued_id == gateway.commitment_id != commitment_id
        assert gateway.audit_possession() is True
        assert gateway.checkpoint == checkpoint

        node.kill()
        clinic.retire_listing()
        node.start()

    wait_until(lambda: gateway.commitment_id is None, "the node retires the commitment")
    with node.open_clinic() as clinic:
        assert clinic.plan_commit().action == "relist"
        clinic.request_commit()
        assert clinic.wait_for_listing(300).commitment_id == gateway.commitment_id
    assert gateway.audit_possession() is True
    assert gateway.checkpoint.spending == checkpoint.spending


def test_segment_retired_before_its_verdict_is_listed_only_by_the_next_commit(node, gateway):
    node.start()
    verdict = gateway.answer_manifest()
    with node.open_clinic() as clinic:
        clinic.retire_listing()

        gateway.send_request(verdict)

        assert clinic.wait_for_listing(300).commitment_id is gateway.commitment_id is None
        request = build_open_request(verdict.segment_id)
        assert gateway.send_request(request) == RefusalCode.UNKNOWN_COMMITMENT
        clinic.request_commit()
        clinic.wait_for_listing(300)
    assert gateway.list_segment_ids() == [verdict.segment_id]


@pytest.mark.parametrize(
    ("flag", "problem"), [("is_locked", "locked out"), ("is_rate_limited", "again in 60 minutes")]
)
def test_lockout_is_named_and_a_repeated_commit_offers_the_same_manifest(
    node, gateway, flag, problem
):
    setattr(gateway, flag, True)
    node.start()
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.has_enrollment_problem)
    with node.open_clinic() as clinic:
        clinic.request_commit()
        status = clinic.wait_for_listing(300)
        assert problem in status.enrollment_problem
        assert not status.is_enrolling

        setattr(gateway, flag, False)
        clinic.request_commit()

    assert gateway.enroll_node(1)


@pytest.mark.parametrize("restarts", [False, True])
def test_delisted_node_is_listed_again_only_by_a_commit(node, gateway, commitment_id, restarts):
    gateway.commitment_id, gateway.segments = None, ()
    if restarts:
        node.restart()
        gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.has_enrollment_problem)
    assert gateway.commitment_id is None

    with node.open_clinic() as clinic:
        clinic.request_commit()
        clinic.wait_for_listing(300)

    assert gateway.list_segment_ids() == [commitment_id]


def test_rejected_enrollment_is_not_repeated(node, gateway):
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))

    gateway.send_request(messages.EnrollmentVerdict(manifest_hash, None))
    node.restart()

    heartbeat = gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.has_enrollment_problem)
    assert (heartbeat.commitment_id, heartbeat.is_enrolling) == (None, False)


def test_node_fails_over_to_another_gateway(node, gateway, commitment_id):
    channel = gateway.channel

    gateway.close_connected_listener()

    wait_until(lambda: gateway.channel not in (None, channel), "the node reconnects")
    assert gateway.audit_possession() is True


def test_node_leaves_a_gateway_that_has_stopped(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    channel = gateway.channel

    with gateway.freeze_connection():
        wait_until(lambda: "connection closed" in node.log_file.read_text(), "the node gives up")

    wait_until(lambda: gateway.channel not in (None, channel), "the node reconnects")
    assert gateway.send_request(CloseTraining("pilot-1")) == messages.Acknowledgement()


def test_node_follows_no_redirect(node, gateway):
    gateway.redirect_url = gateway.urls[1]

    node.start(gateway_urls=gateway.urls[:1], initial_data_file=None)

    wait_until(lambda: "HTTP 302" in node.log_file.read_text(), "the node gives up")
    assert gateway.frames == []


def test_failed_renewal_is_reported_until_it_succeeds(node, gateway):
    files = node.config.tls
    request = certificates.create_signing_request(Path(files.key_file))
    certificates.install_certificate(
        files,
        gateway.authority.sign_seller_request(request, "s0", issued_at=time.time() - 89 * 86_400),
    )
    (previous_file := certificates.get_previous_file(Path(files.certificate_file))).mkdir()

    node.start(initial_data_file=None)

    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.has_renewal_problem)
    with node.open_clinic() as clinic:
        assert files.certificate_file in clinic.get_status().connection_problem
        assert clinic.fetch_statement(300).statement.available_cents == 120
        previous_file.rmdir()
        gateway.wait_for_heartbeat(lambda heartbeat: not heartbeat.has_renewal_problem)
        assert clinic.get_status().connection_problem is None


def test_certificate_is_renewed_at_half_of_its_lifetime(node, gateway):
    files = node.config.tls
    request = certificates.create_signing_request(Path(files.key_file))
    short_lived = gateway.authority.sign_seller_request(
        request, "s0", timedelta(seconds=20), issued_at=time.time()
    )
    certificates.install_certificate(files, short_lived)

    node.start(initial_data_file=None)

    certificate_file = Path(files.certificate_file)
    wait_until(lambda: certificate_file.read_text() != short_lived, "the node renews")
    node.restart()
    assert gateway.wait_for_heartbeat(lambda heartbeat: True).commitment_id is None


def test_enrollment_waits_for_a_slot(node, gateway, tmp_path):
    slot = FileLock(tmp_path / "enrollment-0.lock")
    slot.acquire()
    node.start(enrollment_lock_directory=str(tmp_path))
    gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.is_enrolling)
    frame_count = len(gateway.frames)
    wait_until(lambda: len(gateway.frames) > frame_count + 20, "20 more heartbeats arrive")
    assert not (node.data_directory / "records" / "rows.bin").exists()

    slot.release()

    assert gateway.enroll_node()


def test_worker_ends_when_idle_and_when_the_node_is_killed(node, gateway):
    node.start(worker_idle_seconds=0.0)
    process = psutil.Process(node.process.pid)
    gateway.enroll_node()
    assert gateway.audit_possession() is True
    wait_until(lambda: not process.children(), "the idle worker exits")
    assert process.memory_info().rss < 60 * 2**20

    node.kill()
    node.start(worker_idle_seconds=3_600.0)
    assert gateway.audit_possession() is True
    (worker,) = psutil.Process(node.process.pid).children()
    node.kill()

    def has_worker_ended():
        with suppress(psutil.NoSuchProcess):
            return worker.status() == psutil.STATUS_ZOMBIE
        return True

    wait_until(has_worker_ended, "the orphaned worker exits")


def test_second_node_on_the_same_directory_is_refused(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)

    command = [sys.executable, "-m", "lattice_exchange.seller", node.config_file]
    second = subprocess.run(command, capture_output=True, text=True)

    assert second.returncode == 1
    assert "another node is using" in second.stderr


@pytest.mark.parametrize(
    ("module", "forbidden_packages"),
    [
        (
            "node.node",
            {"numpy", "scipy", "opendp", "typer", "rich", "pandas", "pyarrow", "aiohttp"},
        ),
        ("records.engine", {"scipy", "sklearn", "pandas", "pyarrow", "websockets", "aiohttp"}),
    ],
)
def test_import_list(module, forbidden_packages):
    script = f"import sys, lattice_exchange.seller.{module}; print(*sys.modules)"

    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()

    assert forbidden_packages.isdisjoint(loaded)
