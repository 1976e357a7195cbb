"""Enrollment, possession audits and the connection of a real node process."""

import os
import subprocess
import sys
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import numpy as np
import psutil
import pytest
from filelock import FileLock

from lattice_exchange.audit import possession
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.protocol import certificates
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.seller_messages import RefusalCode
from testing.waiting import wait_until
from tests.seller.harness import WIDTH, sample_records


def audit_possession(gateway, commitment_id):
    """Return True if the node proves possession, or its refusal code."""
    fields = (commitment_id, "audit-1", os.urandom(32))
    reply = gateway.send_request(messages.PossessionChallenge(*fields))
    if isinstance(reply, RefusalCode):
        return reply
    manifest = decode_manifest(gateway.manifests[-1])
    possession.verify_possession(manifest, possession.PossessionChallenge(*fields), reply.proof)
    return True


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
    assert get_rho(spending.divergences, 4) == pytest.approx(0.25 + 1e-4 + 0.01008, rel=1e-4)


def test_duplicate_verdict_is_withheld_until_the_exchange_holds_its_charge(node, gateway):
    features, labels = sample_records(20, seed=1)
    jitter = np.random.default_rng(0).normal(scale=0.02, size=(3_000, WIDTH))
    np.savez(node.data_file, features=features.repeat(150, 0) + jitter, labels=labels.repeat(150))
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))
    challenge = messages.EnrollmentChallenge(manifest_hash, bytes(32))

    gateway.stores_checkpoints = False
    assert gateway.send_request(challenge) == RefusalCode.UNAVAILABLE
    gateway.stores_checkpoints = True
    assert gateway.send_request(challenge) == RefusalCode.SELF_CHECK_FAILED

    (spending,) = gateway.checkpoint.spending
    assert get_rho(spending.divergences, 4) > 0.26


def test_changed_record_fails_the_self_check_and_retires_the_commitment(
    node, gateway, commitment_id
):
    assert audit_possession(gateway, commitment_id) is True

    rows = np.memmap(node.data_directory / "records" / "rows.bin", np.int8, "r+")
    rows[5 * WIDTH] ^= 1
    rows.flush()

    assert audit_possession(gateway, commitment_id) == RefusalCode.SELF_CHECK_FAILED
    wait_until(lambda: gateway.commitment_id is None, "the node retires the commitment")
    assert audit_possession(gateway, commitment_id) == RefusalCode.UNKNOWN_COMMITMENT
    assert len(gateway.manifests) == 1


def test_reissue_is_free_and_retirement_survives_being_offline(node, gateway, commitment_id):
    checkpoint = gateway.checkpoint
    with node.open_clinic() as clinic:
        clinic.request_reissue()
        reissued_id = clinic.wait_for_listing(300).commitment_id

        assert reissued_id == gateway.commitment_id != commitment_id
        assert audit_possession(gateway, reissued_id) is True
        assert gateway.checkpoint == checkpoint

        node.kill()
        clinic.retire_listing()
        node.start()

    wait_until(lambda: gateway.commitment_id is None, "the node retires the commitment")
    opening_file = node.data_directory / "commitments" / "1" / "opening.bin"
    wait_until(lambda: not opening_file.exists(), "the node deletes the opening")


def test_commitment_retired_before_its_verdict_is_delisted_after_it(node, gateway):
    node.start()
    manifest_hash = messages.hash_manifest(gateway.wait_for_manifest(1))
    gateway.send_request(messages.EnrollmentChallenge(manifest_hash, bytes(32)))
    with node.open_clinic() as clinic:
        clinic.retire_listing()
        clinic.wait_for_listing(300)
        gateway.commitment_id = clinic.state.get_commitment(1).commitment_id

    gateway.send_request(messages.EnrollmentVerdict(manifest_hash, gateway.commitment_id))

    wait_until(lambda: gateway.commitment_id is None, "the node retires the commitment")
    with node.open_clinic() as clinic:
        assert clinic.state.get_commitment(1).state == "retired"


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
    assert audit_possession(gateway, commitment_id) is True


def test_node_leaves_a_gateway_that_has_stopped(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    channel = gateway.channel

    with gateway.freeze_connection():
        wait_until(lambda: "connection closed" in node.log_file.read_text(), "the node gives up")

    wait_until(lambda: gateway.channel not in (None, channel), "the node reconnects")
    assert gateway.send_request(messages.CloseTraining("pilot-1")) == messages.Acknowledgement()


def test_node_follows_no_redirect(node, gateway):
    gateway.redirect_url = gateway.urls[1]

    node.start(gateway_urls=gateway.urls[:1], initial_data_file=None)

    wait_until(lambda: "HTTP 302" in node.log_file.read_text(), "the node gives up")
    assert gateway.frames == []


def test_certificate_is_renewed_at_half_of_its_lifetime(node, gateway):
    files = node.config.tls
    request = certificates.create_signing_request(Path(files.key_file))
    short_lived = gateway.authority.sign_seller_request(request, "s0", timedelta(seconds=20))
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
    assert not (node.data_directory / "records").exists()

    slot.release()

    assert gateway.enroll_node()


def test_worker_ends_when_idle_and_when_the_node_is_killed(node, gateway):
    node.start(worker_idle_seconds=0.0)
    process = psutil.Process(node.process.pid)
    assert audit_possession(gateway, gateway.enroll_node()) is True
    wait_until(lambda: not process.children(), "the idle worker exits")
    assert process.memory_info().rss < 60 * 2**20

    node.kill()
    node.start(worker_idle_seconds=3_600.0)
    assert audit_possession(gateway, gateway.commitment_id) is True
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
        ("node", {"numpy", "scipy", "opendp", "typer", "rich", "pandas", "pyarrow", "aiohttp"}),
        ("engine", {"scipy", "sklearn", "pandas", "pyarrow", "websockets", "aiohttp"}),
    ],
)
def test_import_list(module, forbidden_packages):
    script = f"import sys, lattice_exchange.seller.{module}; print(*sys.modules)"

    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()

    assert forbidden_packages.isdisjoint(loaded)
