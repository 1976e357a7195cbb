"""An erasure is true despite damaged files, a restore over a crashed node, or a stopped node."""

import errno
import shutil
from unittest.mock import Mock

import numpy as np
import pytest

from lattice_exchange.cli import seller as commands
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.config import write_config
from lattice_exchange.seller.records.record_store import RecordStore
from testing.cli import run_lattice, run_lattice_json
from tests.seller.harness import add_selection, erase_selection, list_stored_indices


def test_damaged_segment_blocks_no_erasure_and_no_retirement(node, commitment_id):
    node.back_up_disk()
    for name, change_content in (
        ("row_indices.bin", lambda content: b"\0\0\x10\0" + content[4:]),
        ("row_indices.bin", lambda content: content[:4_000]),
        ("manifest.bin", lambda content: content[:100]),
    ):
        node.restore_disk(keeps_checkpoint_file=False)
        path = node.data_directory / "commitments" / "1" / name
        path.write_bytes(change_content(path.read_bytes()))
        with node.open_clinic() as clinic:
            clinic.retire_listing()
            assert clinic.get_status().record_count == 3_000

            report = erase_selection(clinic.state, [7])

            assert report.ended_segments == (1,)
            assert 7 not in list_stored_indices(clinic.state)


@pytest.mark.parametrize("has_wal_file", [True, False])
def test_backup_over_a_crashed_node_never_shows_an_erasure_as_done(node, state, has_wal_file):
    add_selection(state, np.arange(10))
    state.close()
    backup_directory = shutil.copytree(node.data_directory, node.directory / "backup")
    if not has_wal_file:  # As release 0.4.0 left it.
        (backup_directory / "state.sqlite-wal").unlink(missing_ok=True)
    with node.open_clinic() as clinic:
        erase_selection(clinic.state, [7])
        crashed_directory = shutil.copytree(node.data_directory, node.directory / "crashed")
    shutil.rmtree(node.data_directory)
    for directory in (crashed_directory, backup_directory):
        shutil.copytree(directory, node.data_directory, dirs_exist_ok=True)
    write_config(node.config_file, node.config)

    process = run_lattice("seller", "status", "--json", "--config", node.config_file, check=False)

    expected_text = "older than an erasure" if has_wal_file else "delete the data directory"
    assert expected_text in process.stdout + process.stderr
    assert process.returncode == (not has_wal_file)


def test_erasure_on_a_stopped_node_survives_a_restore_of_the_machine(node, gateway, commitment_id):
    node.back_up_disk()
    node.kill()
    arguments = ("seller", "erase", "--record-id", 7, "--config", node.config_file)
    gateway.stores_checkpoints = False

    process = run_lattice(*arguments, check=False)

    assert (process.returncode, "erased 1 records" in process.stderr) == (4, True)
    assert "undoes it unnoticed" in run_lattice(*arguments, "--offline").stderr
    gateway.stores_checkpoints = True
    assert run_lattice_json(*arguments)["is_erasure_pending"]
    node.restore_disk(keeps_checkpoint_file=False)
    node.start()
    assert gateway.wait_for_heartbeat(lambda heartbeat: True).policy.paused


def test_erasure_before_the_first_commit_fails_if_a_restore_could_undo_it(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        add_selection(clinic.state, [0, 1])
    node.back_up_disk()
    node.kill()
    arguments = ("seller", "erase", "--record-id", 0, "--config", node.config_file)
    gateway.stores_checkpoints = False

    process = run_lattice(*arguments, check=False)

    assert (process.returncode, "erased 1 records" in process.stderr) == (4, True)
    gateway.stores_checkpoints = True
    run_lattice(*arguments)
    node.restore_disk(keeps_checkpoint_file=False)
    node.start(initial_data_file=None)
    assert gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.policy.paused)


def test_erasure_of_an_uncommitted_batch_can_be_repeated(node, gateway):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        batch_id = add_selection(clinic.state, [0, 1]).batch_id
    node.back_up_disk()
    node.kill()
    arguments = ("seller", "erase", "--config", node.config_file, "--batch")
    gateway.stores_checkpoints = False
    assert run_lattice(*arguments, batch_id, check=False).returncode == 4
    gateway.stores_checkpoints = True

    for other_names in ((), ("--record-id", 0)):
        report = run_lattice_json(*arguments, batch_id, *other_names)
        assert (report["erased_count"], report["unmatched_count"]) == (0, 0)

    assert "not_found" in run_lattice(*arguments, batch_id + 1, check=False).stderr
    node.restore_disk(keeps_checkpoint_file=False)
    node.start(initial_data_file=None)
    assert gateway.wait_for_heartbeat(lambda heartbeat: heartbeat.policy.paused)


def test_full_disk_before_a_decision_has_an_error_code(node, state, monkeypatch):
    add_selection(state, [0])
    write_config(node.config_file, node.config)
    error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(RecordStore, "write_index", Mock(side_effect=error))

    with pytest.raises(LatticeError, match=r"invalid_file.*No space left"):
        commands.app(
            ["erase", "--record-id", "0", "--config", str(node.config_file)], standalone_mode=False
        )
