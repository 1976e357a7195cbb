"""Writes data directories with the inferred identities of release 0.3.0.

In a checkout of that release: `python -m tests.seller.write_format_3_directories ARCHIVE`.
"""

import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import numpy as np

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.protocol.seller_messages import Checkpoint, Spending
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.seller.harness import FEATURES, add_selection, create_state, erase_selection

LOST_CHECKPOINT = Checkpoint(7, 1, (Spending(1, "pilot", compute_gaussian_curve(0.5), 1),))


def write_plain_file(state):
    add_selection(state, np.arange(100))
    add_selection(state, np.arange(120), features=FEATURES[:120].round(2))
    erase_selection(state, [3, 130])


def write_spellings(state):
    arrays = {"patients": ["007", "7", "typo", "typo", "E"], "record_id": list("aAcde")}
    add_selection(state, np.arange(5), {"has_exact_ids": True}, **arrays)
    add_selection(state, [2, 3], patients=["C", "C"], record_id=["c", "d"])
    erase_selection(state, patient_ids=["E", "absent"], record_ids=["d", "never-added"])


def write_dropped_records(state):
    for indices in (np.arange(8), np.arange(8, 12)):
        add_selection(state, indices, patients=indices // 4, record_id=indices)
    SketchAccountant(state).commit_batches([1, 2])
    erase_selection(state, patient_ids=["1"], batch_ids=[2])


def write_ambiguous_undo(state):
    add_selection(state, np.arange(4), record_id=np.arange(4))
    erase_selection(state, batch_ids=[1])
    add_selection(state, [0, 5], record_id=[0, 5])
    Accountant(state).merge_remote_checkpoint(LOST_CHECKPOINT)


def write_archive(path):
    with tempfile.TemporaryDirectory() as directory, tarfile.open(path, "w:xz") as archive:
        for write_state in (
            write_plain_file,
            write_spellings,
            write_dropped_records,
            write_ambiguous_undo,
        ):
            name = f"{write_state.__name__.removeprefix('write_')}/data"
            with closing(create_state(Path(directory, name))) as state:
                write_state(state)
            archive.add(Path(directory, name), name)


if __name__ == "__main__":
    write_archive(sys.argv[1])
