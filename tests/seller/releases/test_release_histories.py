"""Seeded histories of a running node, against the test's own account of what each release read."""

import random
from collections import Counter
from dataclasses import dataclass

import msgspec
import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.protocol.gateway.seller_messages import Welcome, derive_table_id
from lattice_exchange.protocol.gateway.training_messages import TrainingOpened, TrainingUpdate
from lattice_exchange.seller.records.changes.new_features import FeatureOptions
from lattice_exchange.seller.records.changes.schema_change import change_schema
from lattice_exchange.seller.records.record_index import NO_BUDGET
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import Export, TrainingSession
from lattice_exchange.seller.state.segments import is_enrolling
from testing.waiting import wait_until
from tests.seller.harness import (
    TIMEOUT_SECONDS,
    add_selection,
    assign_selection,
    build_open_request,
    build_round_request,
    correct_by_sheet,
    erase_selection,
    list_export_ids,
    sample_records,
    write_selection,
)

FEATURES, LABELS = sample_records(100_000, seed=5)
REFERENCE_FEATURES, REFERENCE_LABELS = sample_records(2_000, seed=0)
SECOND_SCHEMA = build_schema(REFERENCE_FEATURES[:, ::-1], REFERENCE_LABELS, version=2)
UNASSIGNED = -1


@dataclass
class Release:
    """A pilot or a job. `units` has each row's privacy unit, or -1 if the row was not read."""

    pilot_id: str
    purpose: str
    segment_ids: list
    revision_id: str | None
    batch_ids: set
    units: np.ndarray
    rhos: np.ndarray


class History:
    """Runs commands and releases on a node. A record's ID is the index of its row."""

    def __init__(self, node, gateway, clinic, seed):
        self.node, self.gateway, self.clinic, self.state = node, gateway, clinic, clinic.state
        self.random, self.rng = random.Random(seed), np.random.default_rng(seed)
        self.features, self.labels = FEATURES, LABELS.copy()
        self.patients, self.is_stored = np.empty(0, int), np.empty(0, bool)
        self.releases, self.withdrawn_ids, self.last_move = [], set(), None
        self.next_patient, self.answered_count = 0, 0

    def draw_steps(self):
        """Return a training-only batch, and then each command in a random order."""
        steps = [
            *(self.add_new_patients, self.add_returning_patients, self.add_returning_patients),
            *(self.add_unnamed_records, self.assign_ids, self.change_schema),
            *(self.correct_labels, self.correct_patients, self.correct_patients),
            *(self.undo_correction, self.erase_patients, self.erase_batch, self.withdraw_batch),
            *(self.add_small_exports, self.give_up_reserve),
        ]
        return [self.add_returning_patients, *self.random.sample(steps, len(steps))]

    def wait_for_listing(self):
        def has_manifest():
            return len(dict.fromkeys(self.gateway.manifests)) > self.answered_count

        wait_until(lambda: has_manifest() or not is_enrolling(self.state), "the commit proceeds")
        if has_manifest():
            self.answered_count += 1
            self.gateway.enroll_node(Accountant(self.state).get_checkpoint().manifest_sequence)
        self.clinic.wait_for_listing(TIMEOUT_SECONDS)

    def create_patients(self, count):
        self.next_patient += count
        return np.arange(self.next_patient - count, self.next_patient)

    def draw_rows(self, share):
        rows = np.flatnonzero(self.is_stored & (self.patients != UNASSIGNED))
        return self.rng.choice(rows, int(np.ceil(share * len(rows))), replace=False)

    def draw_patients(self, count):
        """Return stored patients, or new ones if there is none."""
        patients = self.patients[self.draw_rows(1)]
        return self.rng.choice(patients, count) if len(patients) else self.create_patients(count)

    def describe_rows(self, rows):
        return {"features": self.features[rows], "labels": self.labels[rows], "record_id": rows}

    def add_batch(self, patients):
        arrays = self.describe_rows(len(self.patients) + np.arange(len(patients)))
        options = {"uses_feature_hashes": True, "has_only_new_records": True}
        arrays |= {"record_id": None} if UNASSIGNED in patients else {"patients": patients}
        assert add_selection(self.state, [], options, **arrays).record_count == len(patients)
        self.patients = np.append(self.patients, patients)
        self.is_stored = np.append(self.is_stored, np.ones(len(patients), bool))
        self.clinic.request_commit()

    def add_new_patients(self):
        self.add_batch(self.create_patients(self.random.choice([1_000, 7_000])))

    def add_returning_patients(self):
        self.add_batch(self.draw_patients(2_000))

    def add_small_exports(self):
        for _ in range(3):
            self.add_batch(np.append(self.draw_patients(20), self.create_patients(20)))

    def give_up_reserve(self):
        self.clinic.set_reserve(is_kept=False)

    def add_unnamed_records(self):
        self.add_batch(np.full(self.random.choice([1_000, 7_000]), UNASSIGNED))

    def assign_ids(self):
        if len(rows := np.flatnonzero(self.is_stored & (self.patients == UNASSIGNED))):
            draw = self.random.choice([self.draw_patients, self.create_patients])
            self.patients[rows] = self.rng.choice(draw(len(rows)), len(rows))
            arrays = self.describe_rows(rows) | {"patients": self.patients[rows]}
            assign_selection(self.state, [], **arrays)

    def correct_labels(self):
        if len(rows := self.draw_rows(self.random.choice([0.001, 0.6]))):
            self.labels[rows] = 1 - self.labels[rows]
            correct_by_sheet(self.state, record_id=rows, label=self.labels[rows])

    def move_records(self, rows, patients):
        if len(rows):
            self.last_move, self.patients[rows] = (rows, self.patients[rows]), patients
            correct_by_sheet(self.state, record_id=rows, patient_id=patients)

    def correct_patients(self):
        rows = self.draw_rows(self.random.choice([0.01, 0.3]))
        draw = self.random.choice([self.draw_patients, self.create_patients])
        self.move_records(rows, draw(len(rows)))

    def undo_correction(self):
        if self.last_move:
            self.move_records(*self.last_move)

    def erase_patients(self):
        if len(patients := np.unique(self.patients[self.draw_rows(0.002)])):
            erase_selection(self.state, patient_ids=list(map(str, patients)))
            self.is_stored[np.isin(self.patients, patients)], self.last_move = False, None

    def erase_batch(self, *, withdraws_evidence=False):
        # The first batch stays, so that later steps have a listing.
        if batches := [x for x in self.state.get_all(Export)[1:] if not x.is_withdrawn]:
            batch, self.last_move = self.random.choice(batches), None
            fields = {"batch_ids": [batch.export_id], "withdraws_evidence": withdraws_evidence}
            erase_selection(self.state, **fields)
            self.is_stored[batch.row_range] = False
            self.withdrawn_ids |= {batch.export_id} if withdraws_evidence else set()
            assert batch.export_id in list_export_ids(self.state)  # Otherwise its rows are removed.

    def withdraw_batch(self):
        self.erase_batch(withdraws_evidence=True)

    def change_schema(self):
        if self.gateway.schema is SECOND_SCHEMA:
            return
        self.assign_ids()
        self.node.kill()
        self.features, self.gateway.schema = FEATURES[:, ::-1], SECOND_SCHEMA
        rows = np.flatnonzero(self.is_stored)
        source = write_selection(self.state, [], **self.describe_rows(rows))
        encoded = msgspec.msgpack.encode(SECOND_SCHEMA)
        welcome = Welcome(SECOND_SCHEMA.hash, encoded, schema_version=2)
        options = FeatureOptions(are_erased_images_excluded=True)
        change_schema(self.state, welcome, source, options, allows_partial=True)
        self.node.start()
        self.gateway.wait_for_heartbeat(lambda heartbeat: True)
        self.clinic.request_commit()

    def run_pilot(self, purpose="pilot"):
        if not (segment_ids := self.gateway.list_segment_ids()):
            return
        pilot_id = f"{'solo' if purpose == 'pilot' else 'job'}-{len(self.releases)}"
        fields = {"purpose": purpose, "noise_multiplier": 8.0}
        fields |= {} if purpose == "pilot" else {"buyer_id": "buyer"}
        request = build_open_request(derive_table_id(segment_ids), pilot_id, **fields)
        assert isinstance(self.gateway.send_request(request), TrainingOpened)
        session = self.state.get_document(TrainingSession, pilot_id)
        rhos_before = self.list_spent_rhos(session)
        update = self.gateway.send_request(build_round_request(0, pilot_id))
        assert isinstance(update, TrainingUpdate)
        # The totals include counts and tests, which would hide a charge that is too low.
        charged_rhos = self.list_spent_rhos(session) - rhos_before
        assert (charged_rhos * 1.001 >= session.rho * np.array(session.cost_shares)).all()
        self.record_release(self.state.get_document(TrainingSession, pilot_id), segment_ids)

    def list_spent_rhos(self, session):
        budget = Accountant(self.state).get_budget()
        entries = (budget.get_spending(key, session.request.purpose) for key in session.batch_ids)
        return np.array([get_rho(entry.divergences, budget.order) for entry in entries])

    def run_job(self):
        self.run_pilot("training")

    def record_release(self, session, segment_ids):
        store, request = RecordStore(self.state, load_schema(self.state)), session.request
        source_ids = (*session.batch_ids, *session.later_batch_ids)
        is_read = store.select_labels(source_ids, session.batch_ids, session.stop_index) >= 0
        assert not (is_read & ~self.is_stored).any()
        batch_ids = {x.export_id for x in self.state.get_all(Export) if is_read[x.row_range].any()}
        for earlier in filter(self.is_on_sale, self.releases):
            if request.purpose == earlier.purpose == "pilot":  # It starts from that model.
                batch_ids |= earlier.batch_ids
        rhos = np.zeros(len(is_read))
        for batch_id, share in zip(session.batch_ids, session.cost_shares, strict=True):
            rhos[is_read & (store.map_metadata()["budget_batch_id"] == batch_id)] = share
        units, revision_id = np.where(is_read, self.patients, -1), self.get_revision_id()
        self.releases.append(
            Release(
                request.pilot_id,
                request.purpose,
                segment_ids,
                revision_id,
                batch_ids,
                units,
                session.rho * rhos,
            )
        )

    def get_revision_id(self):
        return self.gateway.revision and self.gateway.revision.revision_id

    def is_on_sale(self, release):
        return set(release.segment_ids) <= set(self.gateway.list_segment_ids()) and (
            release.revision_id == self.get_revision_id()
            or release.pilot_id in self.gateway.revision.retained_pilot_ids
        )

    def check_invariants(self):
        for release in filter(self.is_on_sale, self.releases):
            assert release.batch_ids.isdisjoint(self.withdrawn_ids), release.pilot_id
        metadata = RecordStore(self.state, load_schema(self.state)).map_metadata()
        np.testing.assert_array_equal(metadata["label"] >= 0, self.is_stored)
        budget, budget_ids = Accountant(self.state).get_budget(), metadata["budget_batch_id"]
        for purpose in ("pilot", "training"):
            charged_rhos = np.full(len(metadata), np.inf)
            for batch_id in set(budget_ids[self.is_stored].tolist()) - {NO_BUDGET}:
                assert budget.compute_spent_epsilon(batch_id) <= budget.ceiling_epsilon
                allocation = self.state.get_batch(batch_id).allocation
                expected_rho = allocation.reserve * budget.total_rho
                assert budget.compute_reserve_rho(batch_id) == pytest.approx(expected_rho)
                spending = budget.get_spending(batch_id, purpose)
                charged_rhos[budget_ids == batch_id] = get_rho(spending.divergences, budget.order)
            is_overspent = self.sum_patient_rhos(purpose) > charged_rhos * 1.001 + 1e-9
            assert not (is_overspent & self.is_stored).any(), purpose

    def sum_patient_rhos(self, purpose):
        """Return each row's cost, which is k^2 times as high if its patient was k units."""
        rhos = np.zeros(len(self.patients))
        for release in (x for x in self.releases if x.purpose == purpose):
            rows = np.flatnonzero((release.units >= 0) & self.is_stored[: len(release.units)])
            pairs = set(zip(self.patients[rows], release.units[rows], strict=True))
            unit_counts = Counter(patient for patient, _ in pairs)
            factors = [max(unit_counts[x], 1) ** 2 for x in self.patients[: len(release.units)]]
            rhos[: len(release.units)] += release.rhos * factors
        return rhos


@pytest.mark.parametrize("seed", range(2))
def test_releases_stay_within_their_budgets_and_end_with_their_batches(node, gateway, seed):
    node.start(initial_data_file=None)
    gateway.wait_for_heartbeat(lambda heartbeat: True)
    with node.open_clinic() as clinic:
        clinic.set_ceiling(16)
        history = History(node, gateway, clinic, seed)
        history.add_batch(history.create_patients(3_000))
        history.wait_for_listing()
        for step in history.draw_steps():
            step()
            history.wait_for_listing()
            history.check_invariants()
            history.random.choice([history.run_pilot, history.run_job])()
        history.check_invariants()
        assert history.releases
