"""The checker reports each bug that is planted in real processes."""

import asyncio
import dataclasses
import re

import pytest

from testing.faults.checker import check_history
from testing.faults.local_run import record_history
from tests.faults.harness import WORKLOAD, create_fault_cluster, run_faults

# Long enough for several reissues and pauses, and dozens of repeated keys and reads after writes.
LOAD_SECONDS = 20.0
# A market with a bug may never reach a consistent final state.
BUG_WORKLOAD = dataclasses.replace(WORKLOAD, recovery_timeout_seconds=0.0, abandons_transfers=True)
# These bugs share one run, so each is identified by the promise and the text of its violation.
VIOLATION_PATTERNS = {
    "missing_idempotency_check": "exactly_once: .* is applied again",
    "skipped_commitment_check": "commitment: .* follows a reissue",
    "skipped_credit_check": "credit: .* was held for an outdated quote",
    "ignored_credit": "credit: the price does not follow",
    "stale_read": r"linearizability: get_account\(",
    "skipped_audit": "audit: .* credited",
    "cached_api_key": "api_key: .* with a replaced key",
    "suspension_not_in_ledger": "withdrawal: .* during a suspension",
    "ignored_pause": "pause: .* was during a pause",
    "release_before_delivery": r"refusal: get_model\(.*: internal_error",
    "wrong_model": "delivery: the model of",
    "missing_ownership_check": "isolation: ",
}


def record_history_with_bugs(directory, bugs):
    directory.mkdir()
    with create_fault_cluster(directory, replica_count=1, node_count=1, bugs=bugs) as cluster:
        recording = record_history(cluster, BUG_WORKLOAD, [], LOAD_SECONDS)
        return asyncio.run(asyncio.wait_for(recording, timeout=240))


def test_each_bug_is_found_without_faults(tmp_path):
    bugs = list(VIOLATION_PATTERNS)
    try:
        history = record_history_with_bugs(tmp_path / "first", bugs)
    except TimeoutError:  # With all of these bugs, a few runs never end. The cause is not known.
        history = record_history_with_bugs(tmp_path / "second", bugs)

    report = "\n".join(map(": ".join, check_history(history)))
    assert [bug for bug in bugs if not re.search(VIOLATION_PATTERNS[bug], report)] == []


@pytest.mark.parametrize(
    ("bug", "fault_kind"),
    [
        ("single_replica_acknowledgement", "leader_alone_then_empty_disk"),
        ("unsafe_rejoin", "old_disk_outvotes_leader"),
    ],
)
def test_bug_loses_acknowledged_writes_in_fault(tmp_path, bug, fault_kind):
    # An archive would notice the loss, and the node would then confirm nothing more.
    options = {"bugs": [bug], "exchange_settings": {"archive": ""}}
    with create_fault_cluster(tmp_path, replica_count=3, node_count=1, **options) as cluster:
        history = run_faults(cluster, [fault_kind], BUG_WORKLOAD)

    assert "durability" in {violation.promise for violation in check_history(history)}
