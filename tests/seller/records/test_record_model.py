"""Seeded histories of commands and faults, against `record_model` and each record's spending."""

import copy
import errno
import os
import random
import shutil
from collections import Counter
from contextlib import closing, suppress
from itertools import count

import numpy as np
import pytest

from lattice_exchange.privacy.accounting import compute_gaussian_curve, get_rho
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.changes.batch_removal import discard_batch
from lattice_exchange.seller.records.changes.corrections import correct_records
from lattice_exchange.seller.records.changes.feature_replacement import replace_features
from lattice_exchange.seller.records.changes.id_links import link_ids
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.commit_plan import request_commit
from lattice_exchange.seller.records.identifiers import find_keys, hash_ids
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import recover_store
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.state.accountant import EMPTY_CHECKPOINT, Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, Export, SketchScope
from lattice_exchange.seller.state.segments import get_committed_stop_index, list_source_batch_ids
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from tests.seller.crash_images import CrashRecorder, restore_image
from tests.seller.harness import (
    FEATURES,
    ROWS,
    SCHEMA,
    create_state,
    declare_distinct,
    erase_selection,
    list_batch_ids,
    list_export_ids,
    write_selection,
    write_sheet,
)
from tests.seller.record_model import Model, Record, RefusalError

PATIENT_COUNT = 30
RECORD_COUNT = 4 * PATIENT_COUNT
STEP_COUNT = 80
PILOT_RHO = 0.01


class History:
    """Applies each step to a node's state and to the model. A restore resets only those two."""

    def __init__(self, directory, seed):
        self.random, self.directory = random.Random(seed), directory
        self.state, self.model = create_state(directory / "data"), Model()
        self.backups, self.checkpoint, self.released_rhos = [], EMPTY_CHECKPOINT, Counter()
        self.batch_ids, self.unused_indices = [], count(RECORD_COUNT)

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

    def compare_outcomes(self, change_model, command):
        """Run `command`, which must be refused exactly if `change_model` is. Return if it ran."""
        try:
            change_model()
        except RefusalError:
            with pytest.raises(LatticeError, match="nothing"):
                command()
            return False
        self.run_command(command)
        return True

    def write_file(self, file):
        patients, labels, indices = map(list, zip(*file.values(), strict=True))
        features = FEATURES[indices].round(self.random.choice([4, 9]))
        arrays = {"features": features, "labels": labels, "patients": patients}
        return write_selection(self.state, indices, record_id=list(file), **arrays)

    def draw_patient(self):
        return f"p{self.random.randrange(PATIENT_COUNT + 5)}"

    def draw_export(self):
        indices = self.random.sample(range(RECORD_COUNT), self.random.choice([3, 12, 30]))
        file = {f"r{i}": Record(f"p{i % PATIENT_COUNT}", i % 2, i) for i in indices}
        return {key: self.model.stored.get(key, record) for key, record in file.items()}

    def draw_change(self, *names):
        """Return a file of one stored record, in which one of the fields `names` is drawn anew."""
        key = self.random.choice(sorted(self.model.stored))
        values = {
            "patient": self.draw_patient(),
            "label": self.random.randrange(2),
            "features": next(self.unused_indices),
        }
        name = self.random.choice(names)
        return {key: self.model.stored[key]._replace(**{name: values[name]})}

    def add_export(self, file=None, distinct_ids=()):
        file = file or self.draw_export()
        source = self.write_file(file)
        options = IngestionOptions(
            **declare_distinct(self.state, record_id=["other", *distinct_ids])
        )
        if self.compare_outcomes(
            lambda: self.model.add_file(file, len(self.batch_ids), distinct_ids),
            lambda: ingest_file(self.state, source, options),
        ):
            self.batch_ids.append(list_export_ids(self.state)[-1])

    def add_contradiction(self):
        self.add_export(self.draw_export() | self.draw_change(*Record._fields))

    def add_copy(self):
        """Add known features under a new ID, which may be linked or declared distinct first."""
        key, features = self.random.choice(sorted(self.model.seen_features))
        new_id, statement = f"r{next(self.unused_indices)}", self.random.randrange(3)
        record = self.model.stored.get(key, Record(self.draw_patient(), 0, 0))
        if statement == 1:
            self.link_names("record_id", new_id, key)
        self.add_export({new_id: record._replace(features=features)}, [new_id] * (statement == 2))

    def link_names(self, role, first, second):
        path = write_sheet(self.state, **{role: [first], "same_as": [second]})
        self.compare_outcomes(
            lambda: self.model.link_ids(first, second), lambda: link_ids(self.state, path)
        )

    def link_patients(self):
        self.link_names("patient_id", self.draw_patient(), self.draw_patient())

    def change_record(self, command, *names):
        file = self.draw_change(*names, *Record._fields)
        source = self.write_file(file)
        self.compare_outcomes(
            lambda: getattr(self.model, command.__name__)(file),
            lambda: command(self.state, source, SimilarityOptions()),
        )

    def correct_record(self):
        self.change_record(correct_records, "patient", "label")

    def replace_record(self):
        self.change_record(replace_features, "features", "features")

    def erase_names(self, names, **fields):
        self.compare_outcomes(
            lambda: self.model.erase_ids(names), lambda: erase_selection(self.state, **fields)
        )

    def erase_patient(self):
        names = [self.draw_patient()]
        self.erase_names(names, patient_ids=names)

    def erase_record(self):
        file = dict([self.draw_export().popitem()])
        requests = [{"sources": [self.write_file(file)]}, {"record_ids": list(file)}]
        self.erase_names(file, **self.random.choice(requests))

    def remove_batch(self):
        batch_id = self.random.choice(list_export_ids(self.state))
        number, export = self.batch_ids.index(batch_id), self.state.get_document(Export, batch_id)
        if self.random.random() < 0.3:
            self.erase_names(self.model.batches[number], batch_ids=[batch_id])
            if batch_id not in list_export_ids(self.state):  # It had released nothing.
                self.model.discard_batch(number)
        elif Accountant(self.state).select_released_exports([export]):
            with pytest.raises(LatticeError, match="was committed"):
                discard_batch(self.state, batch_id)
        else:
            assert not self.state.get_batch(export.batch_id).is_committed
            self.model.discard_batch(number)
            self.run_command(lambda: discard_batch(self.state, batch_id))

    def commit_batches(self):
        request_commit(RecordStore(self.state, SCHEMA))

    def buffer_exports(self):
        """Commit as if the open batch had failed its size test."""
        if (batch := self.state.find_last(Batch)).is_open:
            SketchAccountant(self.state).commit_batches([], batch.batch_id)

    def release_pilot(self):
        """Connect, and train on every committed record whose budget batch is closed."""
        accountant = Accountant(self.state)
        accountant.merge_remote_checkpoint(self.checkpoint)
        batches = [x for x in self.state.get_all(Batch) if x.is_committed and not x.is_withdrawn]
        batch_ids = tuple(batch.batch_id for batch in batches)
        new_ids = tuple(batch.batch_id for batch in batches if not batch.buffered_delta)
        SketchAccountant(self.state).charge_counts(SketchScope(0.002, new_ids, batch_ids))
        accountant.charge_batches(
            dict.fromkeys(batch_ids, compute_gaussian_curve(PILOT_RHO)), "pilot"
        )
        self.checkpoint = accountant.report_checkpoint()
        labels = RecordStore(self.state, SCHEMA).select_labels(
            list_source_batch_ids(self.state), batch_ids, get_committed_stop_index(self.state)
        )
        for key, row in zip(self.model.stored, self.find_stored_rows(), strict=True):
            self.released_rhos[key] += PILOT_RHO * (labels[row] >= 0)

    def create_backup(self):
        self.state.close()
        root = self.state.directory
        image = {p.relative_to(root): p.read_bytes() for p in root.rglob("*") if p.is_file()}
        self.backups.append((image, copy.deepcopy(self.model)))
        self.state = SellerState(root)

    def restore_backup(self, backups=None):
        image, model = self.random.choice(backups or self.backups)
        self.load_image(image)
        self.model = copy.deepcopy(model)

    def find_named_keys(self, role, names):
        ids = hash_ids(np.array(names, str), self.state.get_settings().fingerprint_key)
        return find_keys(RecordStore(self.state, SCHEMA).map_index(), role, ids)

    def find_stored_rows(self):
        keys = self.find_named_keys("record_id", list(self.model.stored))
        return RecordStore(self.state, SCHEMA).map_index().find_rows(keys)

    def check_invariants(self, *, is_connected):
        store, expected = RecordStore(self.state, SCHEMA), self.model.stored.values()
        index, rows = store.map_index(), self.find_stored_rows()
        assert sorted(rows) == np.flatnonzero(index.is_stored).tolist()
        assert not store.map_rows()[~index.is_stored].any()
        differences = store.map_rows()[rows].astype(int) - ROWS[[x.features for x in expected]]
        assert np.abs(differences).max(initial=0) <= 1
        entries, budget = index.metadata[rows], Accountant(self.state).get_budget()
        assert entries["label"].tolist() == [x.label for x in expected]
        patients = self.find_named_keys("patient_id", [x.patient for x in expected])
        np.testing.assert_array_equal(entries["patient"], patients)
        budget_ids = entries["budget_batch_id"].tolist()
        assert len(set(zip(patients, budget_ids, strict=True))) == len(set(patients))
        assert set(budget_ids) <= {0, *list_batch_ids(self.state)}
        for key, batch_id in zip(self.model.stored, budget_ids, strict=True):
            if is_connected and batch_id:
                charged_rho = get_rho(budget.get_spending(batch_id, "pilot").divergences, 4)
                assert self.released_rhos[key] <= charged_rho + 1e-9


@pytest.mark.parametrize("seed", [*range(8), 104, 145])
def test_node_agrees_with_the_model(tmp_path, seed):
    weights = {
        History.add_export: 6,
        History.add_contradiction: 1,
        History.add_copy: 2,
        History.link_patients: 2,
        History.correct_record: 2,
        History.replace_record: 2,
        History.erase_patient: 1,
        History.erase_record: 1,
        History.remove_batch: 3,
        History.commit_batches: 3,
        History.release_pilot: 4,
        History.create_backup: 2,
        History.restore_backup: 1,
    }
    with closing(History(tmp_path, seed)) as history:
        history.create_backup()
        for step in history.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            step = step if history.model.stored else History.add_export
            step(history)
            history.check_invariants(is_connected=step is History.release_pilot)


@pytest.mark.parametrize("seed", range(10))
def test_restores_of_a_growing_batch_regain_no_budget(tmp_path, seed):
    """The histories are short, since every batch inherits once a restore has lost any."""
    with closing(History(tmp_path, seed)) as history:
        nightly = [history.add_export, history.buffer_exports, history.remove_batch]
        nightly += [history.link_patients, history.correct_record, history.erase_patient]
        listing = [history.commit_batches, history.release_pilot]

        def run_steps(*last_steps):
            for step in [*history.random.choices(nightly, [6, 5, 2, 1, 1, 1], k=3), *last_steps]:
                if not history.model.stored:
                    history.add_export()
                step()

        run_steps(history.create_backup)
        for _ in range(3):
            run_steps(history.add_export, *listing, history.create_backup)
            history.check_invariants(is_connected=True)
            history.restore_backup(history.backups[-2:-1])
            if history.random.random() < 0.7:
                Accountant(history.state).merge_remote_checkpoint(history.checkpoint)


class TrainingOnlyHistory(History):
    """Only the first release has a sketch, so later batches are read on earlier ones' budgets."""

    def release_pilot(self):
        accountant = Accountant(self.state)
        batches = [x for x in self.state.get_all(Batch) if x.is_committed and not x.is_withdrawn]
        if not (paying_ids := [batch.batch_id for batch in batches if batch.buffered_delta]):
            return super().release_pilot()
        accountant.charge_batches(
            dict.fromkeys(paying_ids, compute_gaussian_curve(PILOT_RHO)), "pilot"
        )
        source_ids = [batch.batch_id for batch in batches]
        labels = RecordStore(self.state, SCHEMA).select_labels(source_ids, paying_ids)
        for key, row in zip(self.model.stored, self.find_stored_rows(), strict=True):
            self.released_rhos[key] += PILOT_RHO * (labels[row] >= 0)
        return None

    def rename_patient(self):
        """Move a record to a new patient, or to one that an earlier call has created."""
        key = self.random.choice(sorted(self.model.stored))
        file = {key: self.model.stored[key]._replace(patient=f"new{self.random.randrange(20)}")}
        source = self.write_file(file)
        self.compare_outcomes(
            lambda: self.model.correct_records(file),
            lambda: correct_records(self.state, source, SimilarityOptions()),
        )


@pytest.mark.parametrize("seed", range(3))
def test_records_without_a_sketch_keep_their_spending(tmp_path, seed):
    with closing(TrainingOnlyHistory(tmp_path, seed)) as history:
        steps = [history.add_export, history.commit_batches, history.release_pilot]
        changes = [history.rename_patient] * 3 + [history.link_patients, history.erase_record]
        for step in [*steps, *steps, *history.random.choices(steps + changes, k=40)]:
            step()
            history.check_invariants(is_connected=True)
