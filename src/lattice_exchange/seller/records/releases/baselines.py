"""Tracks the changes to the rows that pilots and jobs have read, and outdates them if large."""

from collections import Counter, defaultdict

import numpy as np

from lattice_exchange.privacy import table_changes
from lattice_exchange.privacy.accounting import ZERO_CURVE, Curve, compute_gaussian_curve
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.record_index import NO_LABEL, Entries, number_units
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state import revisions
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, TrainingBaseline, TrainingSession
from lattice_exchange.seller.state.segments import list_training_batches

_CHANGE_DTYPE = np.dtype([("row_index", "<u4"), ("label", "<i2")])
# Of a purpose's remaining budget, for all unpaid tests. Those at `MAX_NOISE_SCALE` may exceed it.
_MAX_BUDGET_SHARE = 1 / 2


def record_row_changes(
    store: RecordStore, old: Entries, new: Entries, *, is_correction: bool
) -> None:
    """Add a change of `RecordIndex.metadata` to each baseline, in the transaction that commits it.

    A session gets its baseline at the first change after it started, from the `old` rows.

    Args:
        is_correction: The command can change labels or features, whether or not it has.
    """
    state, sessions = store.state, revisions.list_current_sessions(store.state)
    current_ids, baselines = {session.request.pilot_id for session in sessions}, []
    for baseline in state.get_all(TrainingBaseline):
        if current_ids.isdisjoint(baseline.pilot_ids):
            state.delete_document(TrainingBaseline, baseline.key)
        else:
            baselines.append(baseline)
    known_ids = {key for baseline in baselines for key in baseline.pilot_ids}
    has_patients = bool(new["patient"].any())
    groups = defaultdict(list)
    for session in sessions:
        is_new = session.next_round_index and session.request.pilot_id not in known_ids
        if is_new and (is_correction or has_patients or _has_unsketched_rows(session)):
            groups[session.batch_ids, session.later_batch_ids, session.stop_index].append(session)
    unpaid_count = len(groups) + sum(baseline.threshold_noise is None for baseline in baselines)
    baselines += [_create_baseline(store, old, group, unpaid_count) for group in groups.values()]
    old_labels, labels = old["label"][: len(new)], new["label"].copy()
    labels[store.map_replacements()["row_index"]] = NO_LABEL
    for baseline in baselines:
        _add_changes(baseline, _select_rows(state, baseline, new), old_labels, labels)
        state.put_document(baseline, baseline.key)
    if baselines:
        status = revisions.get_revision_status(state)
        status.is_test_due = True
        state.put_document(status)


def outdate_changed_sessions(store: RecordStore) -> None:
    """Compare each baseline with the records if that is due, and pay for its first comparison."""
    state = store.state
    with state.open_transaction():
        status = revisions.get_revision_status(state)
        if not status.is_test_due or state.get_store_version().pending_step == "prove":
            return
        status.is_test_due = False
        state.put_document(status)
        current_ids = {x.request.pilot_id for x in revisions.list_current_sessions(state)}
        for baseline in state.get_all(TrainingBaseline):
            if current_ids.isdisjoint(baseline.pilot_ids):
                state.delete_document(TrainingBaseline, baseline.key)
            elif _has_large_change(store, baseline):
                state.delete_document(TrainingBaseline, baseline.key)
                revisions.start_revision(state, baseline.pilot_ids)
                # The checkpoint must change, or a restored disk would repeat the test unpaid.
                Accountant(state).charge_paying_purposes(baseline.paying_ids, ZERO_CURVE)


def _has_unsketched_rows(session: TrainingSession) -> bool:
    """Return False if, without patients, the segments' erased counts show every large erasure."""
    return bool(session.later_batch_ids or session.erasure_count)


def _create_baseline(
    store: RecordStore, metadata: Entries, sessions: list[TrainingSession], unpaid_count: int
) -> TrainingBaseline:
    state, first = store.state, sessions[0]
    noise_scale, paying_ids = _plan_test(state, first.batch_ids, unpaid_count)
    baseline = TrainingBaseline(
        pilot_ids=tuple(session.request.pilot_id for session in sessions),
        batch_ids=first.batch_ids,
        later_batch_ids=first.later_batch_ids,
        paying_ids=paying_ids,
        noise_scale=noise_scale,
        stop_index=first.stop_index,
    )
    is_read = _select_rows(state, baseline, metadata) & (metadata["label"] != NO_LABEL)
    entries = metadata[is_read & np.isin(metadata["budget_batch_id"], baseline.paying_ids)]
    baseline.unit_weights = table_changes.draw_unit_weights(
        number_units(entries["patient"]), entries["label"], store.schema.class_count, noise_scale
    )
    return baseline


def _plan_test(
    state: SellerState, batch_ids: tuple[int, ...], unpaid_count: int
) -> tuple[int, tuple[int, ...]]:
    """Return the noise scale and the paying batches.

    A small table pays more, if those batches can afford that for each of the `unpaid_count` tests.
    """
    accountant, max_scale = Accountant(state), table_changes.MAX_NOISE_SCALE
    paying_ids = tuple(accountant.find_paying_purposes(batch_ids, _compute_test_cost(max_scale)))
    unit_count = sum(list_training_batches(state, state.list_segments("verified")).values())
    for scale in range(table_changes.select_noise_scale(unit_count), max_scale):
        required_rho = unpaid_count * table_changes.compute_test_rho(scale) / _MAX_BUDGET_SHARE
        purposes = accountant.find_paying_purposes(paying_ids, compute_gaussian_curve(required_rho))
        if len(purposes) == len(paying_ids):
            return scale, paying_ids
    return max_scale, paying_ids


def _compute_test_cost(noise_scale: int) -> Curve:
    return compute_gaussian_curve(table_changes.compute_test_rho(noise_scale))


def _select_rows(state: SellerState, baseline: TrainingBaseline, metadata: Entries) -> BoolArray:
    is_selected = np.zeros(len(metadata), bool)
    for batch in state.get_all(Batch):
        if batch.batch_id in baseline.batch_ids or batch.batch_id in baseline.later_batch_ids:
            is_selected[: baseline.stop_index][batch.row_range] = True
    return is_selected


def _add_changes(
    baseline: TrainingBaseline, is_selected: BoolArray, old_labels: IntArray, labels: IntArray
) -> None:
    """Update `baseline.changed_rows`. An erased or a replaced row has `NO_LABEL` in `labels`."""
    earlier = np.frombuffer(baseline.changed_rows, _CHANGE_DTYPE)
    trained_labels, was_read = old_labels.copy(), is_selected & (old_labels != NO_LABEL)
    trained_labels[earlier["row_index"]], was_read[earlier["row_index"]] = earlier["label"], True
    trained_labels[labels == NO_LABEL] = NO_LABEL
    rows = np.flatnonzero(was_read & ((trained_labels != labels) | (labels == NO_LABEL)))
    changes = np.zeros(len(rows), _CHANGE_DTYPE)
    changes["row_index"], changes["label"] = rows, trained_labels[rows]
    baseline.changed_rows = changes.tobytes()


def _charge_test(state: SellerState, baseline: TrainingBaseline) -> bool:
    """Pay for the comparison without the budget of an outcome audit; False if that is impossible.

    A table with a lower noise scale is too small for an audit.
    """
    accountant, cost = Accountant(state), _compute_test_cost(baseline.noise_scale)
    is_exhausted = revisions.count_pilot_tests(state) >= table_changes.MAX_PILOT_TEST_COUNT
    if is_exhausted and baseline.noise_scale == table_changes.MAX_NOISE_SCALE:
        budget = accountant.get_unreserved_budget()
        if not all(budget.can_afford(key, "training", cost) for key in baseline.paying_ids):
            return False
        accountant.charge_batches(dict.fromkeys(baseline.paying_ids, cost), "training")
        return True
    if len(accountant.find_paying_purposes(baseline.paying_ids, cost)) < len(baseline.paying_ids):
        return False
    accountant.charge_paying_purposes(baseline.paying_ids, cost)
    revisions.record_pilot_tests(state, 1)
    return True


def _has_large_change(store: RecordStore, baseline: TrainingBaseline) -> bool:
    """A baseline that can no longer pay for its test counts as changed."""
    state, metadata = store.state, store.map_metadata()
    if not baseline.paying_ids:  # Only the erasure of a whole batch is public.
        return any(state.get_batch(key).is_erased for key in baseline.later_batch_ids)
    if baseline.threshold_noise is None:
        if not _charge_test(state, baseline):
            return True
        baseline.threshold_noise = table_changes.draw_threshold_noise(baseline.noise_scale)
        state.put_document(baseline, baseline.key)
    is_changed = np.zeros(len(metadata), bool)
    is_changed[np.frombuffer(baseline.changed_rows, _CHANGE_DTYPE)["row_index"]] = True
    is_read = _select_rows(state, baseline, metadata) & (is_changed | (metadata["label"] >= 0))
    is_read &= np.isin(metadata["budget_batch_id"], baseline.paying_ids)
    unit_counts = list_training_batches(state, state.list_segments("verified"))
    unread_ids = set(baseline.batch_ids) - set(baseline.paying_ids)
    unread_count = sum(unit_counts.get(batch_id, 0) for batch_id in unread_ids)
    change = table_changes.measure_table_change(
        number_units(metadata["patient"][is_read]),
        metadata["label"][is_read],
        is_changed[is_read],
        baseline.unit_weights,
        _list_erased_class_ids(store),
        table_changes.compute_table_offset(
            baseline.unit_weights, baseline.noise_scale, unread_count
        ),
    )
    return table_changes.is_change_large(change, baseline.threshold_noise, baseline.noise_scale)


def _list_erased_class_ids(store: RecordStore) -> list[int]:
    """Return the classes that the public erased counts show as empty. Profiles ignore them."""
    counts = Counter[int]()
    for segment in store.state.list_segments("verified"):
        stored = SegmentStore(store, segment.sequence_number)
        version = stored.read_version(segment.version_number)[0]
        header = version.header
        for class_id, tested_count, erased_count in zip(
            header.class_ids, header.tested_counts, version.erased_counts, strict=True
        ):
            counts[class_id] += max(tested_count - erased_count, 0)
    return [class_id for class_id, count in counts.items() if not count]
