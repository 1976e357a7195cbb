"""What a clinic's commands report after a restore or a full disk, and what its node counts."""

import errno
import shutil
from contextlib import closing
from unittest.mock import Mock

import pytest

from lattice_exchange.cli import seller as commands
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import GatewayNotice, Join
from lattice_exchange.seller.config import write_config
from lattice_exchange.seller.node.outbox import Outbox
from lattice_exchange.seller.records import recovery
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.state import checkpoint_file
from lattice_exchange.seller.state.documents import NoisySize
from testing.cli import run_lattice, run_lattice_json
from testing.waiting import wait_until
from tests.seller.harness import add_selection, list_batch_ids

FULL_DISK_ERROR = OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture
def config_file(node):
    write_config(node.config_file, node.config)
    with node.open_clinic():
        return node.config_file


@pytest.mark.parametrize("starts_node", [False, True])
def test_first_command_after_a_restore_cannot_resume(node, gateway, config_file, starts_node):
    shutil.copytree(node.data_directory, node.directory / "backup")
    with node.open_clinic() as clinic:
        clinic.set_ceiling(3)
    node.restore_disk()
    if starts_node:
        node.start()
        gateway.wait_for_heartbeat(lambda heartbeat: True)

    process = run_lattice("seller", "resume", "--config", config_file, check=False)

    assert (process.returncode, "still paused" in process.stderr) == (1, True)
    assert run_lattice_json("seller", "status", "--config", config_file)["paused"]
    assert not run_lattice_json("seller", "resume", "--config", config_file)["paused"]


def test_pause_that_applied_on_a_full_disk_succeeds(config_file, monkeypatch, capsys):
    monkeypatch.setattr(checkpoint_file, "write_private_file", Mock(side_effect=FULL_DISK_ERROR))

    commands.pause_node(config=config_file)

    assert "a restore could miss it" in capsys.readouterr().err
    assert run_lattice_json("seller", "status", "--config", config_file)["paused"]


def test_erasure_that_a_full_disk_interrupts_is_not_reported_as_refused(
    state, config_file, monkeypatch
):
    add_selection(state, [0, 1], patients=["A", "B"])
    monkeypatch.setattr(recovery, "update_segments", Mock(side_effect=FULL_DISK_ERROR))

    with pytest.raises(LatticeError, match=r"outcome_unknown.*in force"):
        commands.app(
            ["erase", "--patient", "A", "--config", str(config_file)], standalone_mode=False
        )

    assert run_lattice_json("seller", "status", "--config", config_file)["record_count"] == 1


def test_broken_output_pipe_is_not_reported_as_a_storage_failure(state, config_file, monkeypatch):
    error = BrokenPipeError(errno.EPIPE, "Broken pipe")
    monkeypatch.setattr(commands, "_print_report", Mock(side_effect=error))

    with pytest.raises(BrokenPipeError):
        commands._set_paused(config_file, False, is_paused=True)

    assert state.get_settings().policy.paused


def test_log_of_sent_messages_omits_the_join_token(node, state):
    outbox = Outbox(Mock(response=None), node.config, state, node.config.gateway_urls[0])

    outbox._log_message(Join("one-time-token", b""))

    (entry,) = state.list_sent_messages()
    assert "one-time-token" not in str(entry)


@pytest.mark.usefixtures("separate_batches")
def test_negative_noisy_sizes_do_not_inflate_the_unit_count(state):
    noisy_counts = [120, -60, 80, -100]
    for index in range(len(noisy_counts)):
        add_selection(state, [index])
    for batch_id, count in zip(list_batch_ids(state), noisy_counts, strict=True):
        batch = state.get_batch(batch_id)
        batch.noisy_size = NoisySize(count, count)
        state.put_document(batch, batch_id)
    engine = Engine(state.directory)

    with closing(engine.state):
        engine.commit_batches()
        result = engine.commit_records("s0", 1, duplicate_allowance=1.25)

    assert list(result.unit_counts.values()) == [24, 1, 16, 1]


def test_status_shows_the_pause_of_the_operator(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)

    gateway.send_notification(GatewayNotice(is_paused=True))

    with node.open_clinic() as clinic:
        wait_until(lambda: clinic.get_status().paused, "the node has the notice")
        assert "operator" in clinic.get_status().pause_reason
