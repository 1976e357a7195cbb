"""Seeded histories of commands and faults, against a model of records, patients and budgets."""

import copy
import errno
import os
import random
import shutil
from collections import Counter
from contextlib import closing, suppress
from dataclasses import dataclass, field

import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve, get_rho
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.commit_plan import request_commit
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import recover_store
from lattice_exchange.seller.state.accountant import EMPTY_CHECKPOINT, Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch
from lattice_exchange.seller.state.undone_batches import list_ambiguous_undos
from tests.seller.crash_images import CrashRecorder, restore_image
from tests.seller.harness import (
    FEATURES,
    LABELS,
    ROWS,
    SCHEMA,
    add_selection,
    create_state,
    erase_selection,
)

PATIENT_COUNT = 60
RECORD_COUNT = 3 * PATIENT_COUNT
RECORD_LIMIT = 2
STEP_COUNT = 60


@dataclass
class Model:
    """What a data directory should hold. Record `i` belongs to patient `i % PATIENT_COUNT`."""

    labels: dict = field(default_factory=dict)
    batch_ids: dict = field(default_factory=dict)  # Includes erased records, which use their limit.
    erased_records: set = field(default_factory=set)
    erased_patients: set = field(default_factory=set)
    patient_ids: list = field(
        default_factory=lambda: [f"{'pP'[i % 2]}{i // 2}" for i in range(PATIENT_COUNT)]
    )

    def add_records(self, indices, labels, batch_id):
        for index, label in zip(indices, labels, strict=True):
            patient = index % PATIENT_COUNT
            used_count = sum(other % PATIENT_COUNT == patient for other in self.batch_ids)
            is_blocked = index in self.erased_records or patient in self.erased_patients
            if index in self.labels or not (is_blocked or used_count >= RECORD_LIMIT):
                self.labels[index] = label
                self.batch_ids.setdefault(index, batch_id)

    def erase_records(self, indices):
        self.erased_records.update(indices)
        self.labels = {key: label for key, label in self.labels.items() if key not in indices}


class History:
    """Applies each step to a node's state and to the model. A restore resets only those two."""

    def __init__(self, directory, seed):
        self.random, self.directory = random.Random(seed), directory
        self.state, self.model = create_state(directory / "data"), Model()
        with self.state.edit_settings() as settings:
            settings.fingerprint_key = self.random.randbytes(32)
        self.backups, self.checkpoint, self.released_rhos = [], EMPTY_CHECKPOINT, Counter()

    def close(self):
        self.state.close()

    def run_command(self, command):
        """Run `command` with a random fault, and again unless it took effect."""
        generation = self.state.get_store_version().generation
        fault = self.random.choices([None, "full_disk", "crash"], [8, 2, 1])[0]
        if fault == "full_disk":
            sync_count, fsync = self.random.randrange(16), os.fsync

            def sync_until_full(descriptor):
                nonlocal sync_count
                if (sync_count := sync_count - 1) < 0:
                    raise OSError(errno.ENOSPC, "No space left on device")
                fsync(descriptor)

            with pytest.MonkeyPatch.context() as patch, suppress(OSError):
                patch.setattr(os, "fsync", sync_until_full)
                command()
        elif fault == "crash":
            recorder = CrashRecorder(self.state)
            with recorder.record_steps():
                command()
            shutil.rmtree(self.directory / "links")
            self.load_image(recorder.images[int(self.random.random() * len(recorder.images))])
        recover_store(self.state)
        if self.state.get_store_version().generation == generation:
            command()

    def load_image(self, image):
        self.state.close()
        restore_image(self.state.directory, image)
        self.state = SellerState(self.state.directory)

    def add_file(self, indices, labels, patient_ids, **options):
        options |= {"has_exact_ids": True, "corrects_labels": True}
        arrays = {"features": FEATURES[indices].round(self.random.choice([4, 9])), "labels": labels}

        def run_add():
            try:
                add_selection(
                    self.state, indices, options, patients=patient_ids, record_id=indices, **arrays
                )
            except LatticeError as error:
                if error.code is not ErrorCode.EMPTY_DATASET:
                    raise

        earlier_ids = self.list_batch_ids()
        self.run_command(run_add)
        return max(set(self.list_batch_ids()) - set(earlier_ids), default=None)

    def erase_names(self, **fields):
        self.run_command(lambda: erase_selection(self.state, **fields))

    def list_batch_ids(self):
        return [batch.batch_id for batch in self.state.get_all(Batch) if not batch.is_erased]

    def add_export(self, indices=None):
        indices = indices or self.random.sample(
            range(RECORD_COUNT), self.random.choice([3, 12, 30])
        )
        labels = [self.model.labels.get(index, LABELS[index]) for index in indices]
        patient_ids = [self.model.patient_ids[index % PATIENT_COUNT] for index in indices]
        self.model.add_records(indices, labels, self.add_file(indices, labels, patient_ids))

    def correct_label(self):
        if self.model.labels:
            index = self.random.choice(sorted(self.model.labels))
            self.model.labels[index] ^= 1
            self.add_export([index])

    def correct_patient_id(self):
        if self.model.labels:
            index = self.random.choice(sorted(self.model.labels))
            self.model.patient_ids[index % PATIENT_COUNT] += "+"
            self.add_export([index])

    def undo_wrong_export(self):
        """Add a file with a wrong patient column and wrong labels, and erase its batch."""
        indices = [RECORD_COUNT, *(i for i in self.model.labels if self.random.random() < 0.5)]
        divisor = self.random.choice([1, 20])
        patient_ids = [f"visit-{index // divisor}" for index in indices]
        batch_id = self.add_file(indices, [0] * len(indices), patient_ids, merges_patients=True)
        self.erase_names(batch_ids=[batch_id])

    def erase_patient(self):
        patient = self.random.randrange(PATIENT_COUNT)
        self.erase_names(patient_ids=[self.model.patient_ids[patient]])
        self.model.erased_patients.add(patient)
        self.model.erase_records(range(patient, RECORD_COUNT, PATIENT_COUNT))

    def erase_record(self):
        index = self.random.randrange(RECORD_COUNT)
        self.erase_names(**self.random.choice([{"indices": [index]}, {"record_ids": [str(index)]}]))
        self.model.erase_records([index])

    def erase_batch(self):
        if not (batch_ids := self.list_batch_ids()):
            return
        batch_id = self.random.choice(batch_ids)
        indices = [index for index, key in self.model.batch_ids.items() if key == batch_id]
        is_committed = self.state.get_batch(batch_id).is_committed
        if is_committed:
            self.model.erase_records(indices)
        else:
            for index in indices:
                self.model.labels.pop(index, None)
                del self.model.batch_ids[index]
        if len(batch_ids) == 1:  # Every batch is withdrawn, and pays for no further record.
            self.model.erased_patients.update(i % PATIENT_COUNT for i in self.model.batch_ids)
        try:
            self.erase_names(batch_ids=[batch_id])
        except LatticeError as error:
            # Only a lost history can have spent under the ID of an uncommitted batch.
            is_spent = any(entry.batch_id == batch_id for entry in self.checkpoint.spending)
            if is_committed or not is_spent or "--uncommitted" not in str(error):
                raise
            self.erase_names(batch_ids=[batch_id], was_committed=False)

    def commit_batches(self):
        request_commit(RecordStore(self.state, SCHEMA))

    def release_pilot(self):
        """Connect, and train on every patient of a committed batch."""
        accountant = Accountant(self.state)
        accountant.merge_remote_checkpoint(self.checkpoint)
        for batch in list_ambiguous_undos(self.state):
            assert any(entry.batch_id == batch.batch_id for entry in self.checkpoint.spending)
            erase_selection(self.state, was_committed=False)
        batch_ids = [batch.batch_id for batch in self.state.get_all(Batch) if batch.is_committed]
        accountant.charge_batches(dict.fromkeys(batch_ids, compute_gaussian_curve(0.01)), "pilot")
        self.checkpoint = accountant.report_checkpoint()
        entries = self.read_entries().items()
        for patient in {
            i % PATIENT_COUNT for i, entry in entries if entry["budget_batch_id"] in batch_ids
        }:
            self.released_rhos[patient] += 0.01

    def create_backup(self):
        self.state.close()
        root = self.state.directory
        image = {p.relative_to(root): p.read_bytes() for p in root.rglob("*") if p.is_file()}
        self.backups.append((image, copy.deepcopy(self.model)))
        self.state = SellerState(root)

    def restore_backup(self):
        image, model = self.random.choice(self.backups)
        self.load_image(image)
        self.model = copy.deepcopy(model)

    def read_entries(self):
        store = RecordStore(self.state, SCHEMA)
        metadata, rows = store.map_metadata(), store.map_rows()
        is_stored = metadata["label"] != NO_LABEL
        indices = (
            np.abs(rows[is_stored, None] - ROWS[: RECORD_COUNT + 1].astype(int))
            .sum(axis=2)
            .argmin(axis=1)
            .tolist()
        )
        assert not rows[~is_stored].any()
        assert len(set(indices)) == len(indices)
        return dict(zip(indices, metadata[is_stored], strict=True))

    def check_invariants(self, *, is_connected):
        entries, budget = self.read_entries(), Accountant(self.state).get_budget()
        assert {index: entry["label"] for index, entry in entries.items()} == self.model.labels
        units = {
            (i % PATIENT_COUNT, int(entry["patient"]), int(entry["budget_batch_id"]))
            for i, entry in entries.items()
        }
        assert len(units) == len({unit[0] for unit in units}) == len({unit[1] for unit in units})
        for patient, _, batch_id in units if is_connected else ():
            charged_rho = get_rho(budget.get_spending(batch_id, "pilot").divergences, 4)
            assert self.released_rhos[patient] <= charged_rho + 1e-9


@pytest.mark.parametrize("seed", [*range(8), 18, 42])
def test_node_agrees_with_the_model(tmp_path, seed):
    weights = {
        History.add_export: 6,
        History.correct_label: 1,
        History.correct_patient_id: 2,
        History.undo_wrong_export: 2,
        History.erase_patient: 1,
        History.erase_record: 2,
        History.erase_batch: 2,
        History.commit_batches: 3,
        History.release_pilot: 3,
        History.create_backup: 1,
        History.restore_backup: 1,
    }
    with closing(History(tmp_path, seed)) as history:
        history.create_backup()
        for step in history.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            step(history)
            history.check_invariants(is_connected=step is History.release_pilot)
