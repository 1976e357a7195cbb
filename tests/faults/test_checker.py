"""The checker accepts each legal history, and names the promise that an illegal one breaks."""

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.api import ErrorResponse
from lattice_exchange.protocol.api_operator import (
    AuditReport,
    ClusterStatus,
    OperatorAction,
    Party,
    SellerStatus,
)
from lattice_exchange.protocol.api_payments import Account
from lattice_exchange.protocol.api_quotes import OmittedSeller, QuoteLine, Task, ValuationJob
from lattice_exchange.protocol.specs import ModelSpec
from testing.faults.checker import check_history
from testing.faults.history import FaultRecord, HistoryWriter, read_history
from tests.faults.example_history import (
    build_call,
    build_delivery_call,
    build_history,
    build_line,
    build_pay_call,
    build_payment,
    build_quote_call,
    build_read_call,
)

UNKNOWN = {"outcome": "unknown", "code": "no_response"}
VOIDED = build_history().payments[1]
QUOTE_CALL = build_history().calls[1]
DEPOSIT_LINE, HOLD_LINE = build_history().statements["b"][:2]


def list_broken_promises(history):
    return {violation.promise for violation in check_history(history)}


def build_status_call(start, party_id, status, **fields):
    return build_call("set_status", start, party_id, subject=status, **fields)


def build_switch_calls(kind, party_id, value, start, end):
    """Return calls that set `value` at `start`, and undo that at `end`."""
    return [
        build_call(kind, start, party_id, subject=value),
        build_call(kind, end, party_id, subject="active"),
    ]


def build_key_call(kind, start, api_key, **fields):
    return build_call(kind, start, "t", api_key=api_key, **fields)


def build_job_call(kind, start, status, job_id="j1", **fields):
    job = ValuationJob(job_id, status, 0.0, **fields)
    request = QUOTE_CALL.quote_request
    return build_call(kind, start, idempotency_key="j", quote_request=request, job=job)


def build_model_call(start, payment_id="p1", value="x", score=55.0, **fields):
    return build_call("get_model", start, subject=payment_id, value=value, score=score, **fields)


def build_statement_call(start, *lines):
    return build_call("get_statement", start, statement=list(lines))


def build_omission_call(start, reason):
    omitted = [OmittedSeller("s", reason)]
    return build_quote_call(start, "q4", lines=[], price_cents=0, status="partial", omitted=omitted)


def extend_history(calls):
    """Return the example with `calls`, and with their entries in the action log."""
    history = build_history()
    history.calls += calls
    if any(call.kind == "issue_key" for call in calls):
        history.parties.append(Party("t", "buyer", "", "active", 0.0))
    history.actions += [
        OperatorAction(0.0, "update_party", call.party_id, {})
        for call in calls
        if call.kind in ("set_status", "pause_seller") and call.outcome == "success"
    ]
    return history


def build_transfer_call(kind, start, key, amount_cents, party_id="b", **fields):
    return build_call(
        kind, start, party_id, idempotency_key=key, amount_cents=amount_cents, **fields
    )


def build_seller_status_call(start, spent_epsilon, state="listed"):
    budget = {"spent_epsilon": spent_epsilon, "ceiling_epsilon": 10.0}
    status = ClusterStatus(
        [], [], [SellerStatus(seller_id="s", state=state, remaining_budget=budget)], 0
    )
    return build_call("get_cluster_status", start, cluster_status=status)


def build_replica_stop(target, start, end):
    return FaultRecord(
        fault_id="f", kind="kill", target=target, start=start, end=end, stops_replica=True
    )


TWO_KEYS = [build_key_call("issue_key", 2, "old"), build_key_call("issue_key", 4, "new")]
ACCEPTED_JOB = build_job_call("submit_job", 2, "pending")
FINISHED_JOB = build_job_call("get_job", 4, "succeeded", quote=QUOTE_CALL.quote)
LEGAL_CALLS = {
    "none": [],
    "old key works during its replacement, and the new one after": [
        *TWO_KEYS,
        build_key_call("use_key", 4.5, "old"),
        build_key_call("use_key", 6, "old", code="unauthenticated"),
        build_key_call("use_key", 6, "new"),
    ],
    "unknown replacement applies": [
        *TWO_KEYS,
        build_key_call("issue_key", 6, None, **UNKNOWN),
        build_key_call("use_key", 90, "new", code="unauthenticated"),
        build_read_call(92, 70),
    ],
    "refusal during a pause, and its repeat": [
        *build_switch_calls("pause_settlement", "operator", "paused", 62, 66),
        *[build_pay_call(start, "q3", "k3", code="settlement_paused") for start in (64, 90)],
    ],
    "paused seller is omitted": [
        *build_switch_calls("pause_seller", "s", "paused", 62, 66),
        build_omission_call(64, "paused_by_operator"),
    ],
    "job finishes": [ACCEPTED_JOB, FINISHED_JOB],
    "model appears": [build_model_call(42, code="not_found"), build_model_call(55)],
    "statement grows": [
        build_statement_call(5, DEPOSIT_LINE),
        build_statement_call(25, HOLD_LINE, DEPOSIT_LINE),
    ],
    "transfer key with another amount conflicts": [
        build_transfer_call("deposit", 5, "d1", 101, code="idempotency_conflict")
    ],
    "another buyer is refused": [build_call("access_foreign", 90, "c", code="not_found")],
    "concurrent reads on both sides of a hold": [
        build_read_call(20.2, 100),
        build_read_call(20.3, 40, 60),
    ],
    "slow read of an old balance": [build_read_call(5, 100, end=90)],
    "unknown deposit without effect": [build_transfer_call("deposit", 5, "d2", 7, **UNKNOWN)],
    "repeated deposit": [
        build_transfer_call("deposit", 90, "d1", 100, account=Account("b", 100, 0))
    ],
    "new key for a paid quote": [build_pay_call(90, "q2", "k3", payment=VOIDED)],
    "refusal while funds are short, and its repeat": [
        build_quote_call(16, "q4"),
        *[build_pay_call(start, "q4", "k3", code="insufficient_funds") for start in (25, 90)],
    ],
    "withdrawal of pending credits is refused": [
        build_transfer_call("withdrawal", 42, "w", 1, "s", code="insufficient_funds")
    ],
    "reused key conflicts": [build_pay_call(25, "q3", "k1", code="idempotency_conflict")],
    "refusal after a reissue": [
        build_call("reissue", 85, "s", value="c2"),
        build_pay_call(90, "q3", "k3", code="commitment_replaced"),
    ],
    "reissue concurrent with a hold": [build_call("reissue", 69.5, "s", value="c2")],
    "refusal during a suspension": [
        build_status_call(62, "b", "suspended"),
        build_pay_call(64, "q3", "k3", code="account_suspended"),
        build_status_call(66, "b", "active"),
    ],
    "unknown suspension applies late": [
        build_status_call(2, "b", "suspended", **UNKNOWN),
        build_pay_call(90, "q3", "k3", code="account_suspended"),
    ],
}
ILLEGAL_CALLS = {
    "stale balance": ("linearizability", [build_read_call(25, 100)]),
    "reads go back in time during one hold": (
        "linearizability",
        [build_read_call(20.1, 40, 60, end=20.2), build_read_call(20.3, 100, end=20.4)],
    ),
    "hold is seen before its request": ("linearizability", [build_read_call(65, 10, 60)]),
    "held after settled": (
        "linearizability",
        [build_call("get_payment", 45, subject="p1", payment=build_payment("p1", "q1", "held"))],
    ),
    "refusal despite funds": (
        "linearizability",
        [build_pay_call(65, "q3", "k3", code="insufficient_funds")],
    ),
    "balance that never existed": ("durability", [build_read_call(25, 99)]),
    "lost deposit": (
        "durability",
        [build_transfer_call("deposit", 90, "d2", 7, account=Account("b", 77, 0))],
    ),
    "lost quote": ("durability", [build_call("get_quote", 90, subject="q1", code="not_found")]),
    "one key pays twice": ("exactly_once", [build_pay_call(90, "q2", "k1", payment=VOIDED)]),
    "conflict on an unused key": (
        "refusal",
        [build_pay_call(25, "q3", "k3", code="idempotency_conflict")],
    ),
    "refused key pays later": (
        "refusal",
        [build_pay_call(25, "q2", "k2", code="insufficient_funds")],
    ),
    "current commitment is refused": (
        "refusal",
        [build_pay_call(25, "q3", "k3", code="commitment_replaced")],
    ),
    "active buyer is refused": ("refusal", [build_pay_call(25, "q3", "k3", code="forbidden")]),
    "early expiry": ("refusal", [build_pay_call(25, "q3", "k3", code="quote_expired")]),
    "internal error": ("refusal", [build_pay_call(25, "q3", "k3", code="internal_error")]),
    "hold after a reissue": ("commitment", [build_call("reissue", 65, "s", value="c2")]),
    "quote after a reissue": (
        "commitment",
        [build_call("reissue", 85, "s", value="c2"), build_quote_call(90, "q4")],
    ),
    "old commitment returns": (
        "commitment",
        [build_quote_call(85, "q4", "c2"), build_quote_call(90, "q5")],
    ),
    "lines do not sum to the price": ("quote", [build_quote_call(90, "q4", price_cents=61)]),
    "quote ID is reused": ("quote", [build_quote_call(90, "q3")]),
    "seller is dropped silently": ("quote", [build_quote_call(90, "q4", lines=[], price_cents=0)]),
    "partial quote claims to be complete": (
        "quote",
        [
            build_quote_call(
                90, "q4", lines=[], price_cents=0, omitted=[OmittedSeller("s", "offline")]
            )
        ],
    ),
    "second receipt": (
        "receipt",
        [build_pay_call(90, "q2", "k2", payment=build_payment("p2", "q2", "voided", 8))],
    ),
    "delivery changes": ("delivery", [build_delivery_call(90, realized_gain=5.1)]),
    "model changes": (
        "delivery",
        [build_model_call(90, value=digest) for digest in "xy"],
    ),
    "voided payment has a model": ("delivery", [build_model_call(90, "p2")]),
    "model lacks its realized gain": ("delivery", [build_model_call(90, score=54.5)]),
    "model is lost": ("linearizability", [build_model_call(90, code="not_found")]),
    "delivery is pending after the release": (
        "linearizability",
        [build_delivery_call(90, None, "pending")],
    ),
    "stale statement": ("linearizability", [build_statement_call(25, DEPOSIT_LINE)]),
    "statement is rewritten": (
        "durability",
        [build_statement_call(5, replace(DEPOSIT_LINE, reference="d0"))],
    ),
    "replaced key works": ("api_key", [*TWO_KEYS, build_key_call("use_key", 6, "old")]),
    "unknown replacement outlives its retry": (
        "refusal",
        [
            build_key_call("issue_key", 0, None, **UNKNOWN),
            *TWO_KEYS,
            build_key_call("use_key", 6, "new", code="unauthenticated"),
        ],
    ),
    "current key is refused": (
        "refusal",
        [*TWO_KEYS, build_key_call("use_key", 6, "new", code="unauthenticated")],
    ),
    "key of a revoked buyer works": (
        "suspension",
        [*TWO_KEYS, build_status_call(6, "t", "revoked"), build_key_call("use_key", 8, "new")],
    ),
    "revoked seller is quoted": (
        "suspension",
        [build_status_call(85, "s", "revoked"), build_quote_call(90, "q4")],
    ),
    "active seller is omitted as revoked": ("quote", [build_omission_call(90, "revoked")]),
    "unknown reactivation undoes a later suspension": (
        "suspension",
        [
            build_status_call(62, "b", "active", **UNKNOWN),
            build_status_call(65, "b", "suspended"),
        ],
    ),
    "active party cannot be suspended": (
        "refusal",
        [build_status_call(90, "b", "suspended", code="invalid_request")],
    ),
    "balance of a revoked party is stranded": (
        "refusal",
        [
            build_status_call(85, "s", "revoked"),
            build_transfer_call("withdrawal", 90, "w", 1, "s", code="account_suspended"),
        ],
    ),
    "refused transfer key applies later": (
        "refusal",
        [build_transfer_call("deposit", -5, "d1", 100, code="insufficient_funds")],
    ),
    "hold during a pause": (
        "pause",
        build_switch_calls("pause_settlement", "operator", "paused", 62, 75),
    ),
    "paused seller is quoted": ("pause", build_switch_calls("pause_seller", "s", "paused", 8, 12)),
    "refusal without a pause": (
        "refusal",
        [build_pay_call(25, "q3", "k3", code="settlement_paused")],
    ),
    "another buyer is served": ("isolation", [build_call("access_foreign", 90, "c")]),
    "job never ends": ("job", [ACCEPTED_JOB]),
    "job is lost": (
        "job",
        [ACCEPTED_JOB, FINISHED_JOB, build_call("get_job", 6, code="not_found")],
    ),
    "job restarts": ("job", [ACCEPTED_JOB, FINISHED_JOB, build_job_call("get_job", 6, "pending")]),
    "job fails for an outage": (
        "job",
        [
            ACCEPTED_JOB,
            build_job_call("get_job", 4, "failed", error=ErrorResponse("unavailable", "")),
        ],
    ),
    "one key starts two jobs": (
        "job",
        [
            build_job_call("submit_job", 2, "succeeded", job_id, quote=QUOTE_CALL.quote)
            for job_id in "ab"
        ],
    ),
    "price exceeds the deliverable gain": ("quote", [build_quote_call(90, "q4", priced_gain=10.1)]),
    "gain is not rounded": ("quote", [build_quote_call(90, "q4", predicted_gain=10.01)]),
    "suspended buyer pays": ("suspension", [build_status_call(65, "b", "suspended")]),
    "suspended seller is paid": (
        "suspension",
        [build_status_call(25, "s", "suspended"), build_status_call(45, "s", "active")],
    ),
    "revocation is undone": (
        "suspension",
        [build_status_call(62, "b", "revoked"), build_status_call(64, "b", "active")],
    ),
    "node never answers again": ("recovery", [build_call("get_account", 90, **UNKNOWN)]),
    "seller regains budget": (
        "seller",
        [build_seller_status_call(2, 8.0), build_seller_status_call(90, 7.0)],
    ),
    "seller exceeds its ceiling": ("seller", [build_seller_status_call(90, 10.1)]),
    "honest seller is delisted": ("seller", [build_seller_status_call(90, 7.0, "delisted")]),
}


@pytest.mark.parametrize("name", LEGAL_CALLS)
def test_legal_calls_are_accepted(name):
    assert check_history(extend_history(LEGAL_CALLS[name])) == []


@pytest.mark.parametrize("name", ILLEGAL_CALLS)
def test_illegal_calls_are_reported(name):
    promise, calls = ILLEGAL_CALLS[name]

    assert promise in list_broken_promises(extend_history(calls))


@pytest.mark.parametrize(
    ("promise", "party_id", "line"),
    [
        ("exactly_once", "b", build_line(8, "deposit", 100, "d1", 170, 0)),
        ("exactly_once", "s", build_line(8, "release", 0, "p1", 60, 0, -30)),
        ("escrow", "b", build_line(8, "void", 0, "p1", 130, -60)),
        ("escrow", "b", build_line(8, "withdrawal", -71, "w", -1, 0)),
        ("escrow", "b", build_line(8, "withdrawal", -1, "w", 70, 0)),
        ("refusal", "b", build_line(8, "deposit", 5, "never-requested", 75, 0)),
        ("durability", "b", build_line(8, "hold", 0, "unlisted", 10, 60)),
    ],
)
def test_illegal_journal_entry_is_reported(promise, party_id, line):
    history = build_history()
    history.statements[party_id].append(line)

    assert promise in list_broken_promises(history)


def test_debit_without_credit_is_reported():
    history = build_history()
    history.statements["s"] = []

    assert "escrow" in list_broken_promises(history)


@pytest.mark.parametrize(
    ("command", "start", "expected"),
    [("erase", 75, set()), ("erase", 85, {"refusal"}), ("reissue", 75, {"refusal"})],
)
def test_only_a_started_erasure_voids_a_payment_for_a_listed_commitment(command, start, expected):
    replacement = build_call("reissue", start, "s", end=95, subject=command, value="c2")
    history = extend_history([replacement, build_quote_call(90, "q4")])
    history.payments[1] = replace(VOIDED, void_reason="commitment_replaced")
    history.calls[10].payment = history.payments[1]

    assert list_broken_promises(history) == expected


@pytest.mark.parametrize(
    ("command", "changes", "expected"),
    [
        ("reissue", {}, set()),
        ("erase", {"row_count": 90}, set()),
        ("commit", {"row_count": 150, "completed_pilot_count": 3}, set()),
        ("reissue", {"row_count": 90}, {"table"}),
        ("erase", {"row_count": 150}, {"table"}),
        ("erase", {"commitment_id": "c2"}, {"table"}),
        ("erase", {"completed_pilot_count": 0}, {"table"}),
        ("commit", {}, {"table"}),
    ],
)
def test_change_of_a_table_must_match_its_listing(command, changes, expected):
    before = SellerStatus(seller_id="s", state="listed", quotable=True, commitment_id="c2")
    before = replace(before, row_count=100, completed_pilot_count=2)
    calls = []
    for start, status in ((85, before), (90, replace(before, **{"commitment_id": "c3"} | changes))):
        cluster_status = ClusterStatus([], [], [status], 0)
        calls += [
            build_call("reissue", start, "s", subject=command, value=status.commitment_id),
            build_call("get_cluster_status", start + 2, cluster_status=cluster_status),
        ]

    assert list_broken_promises(extend_history(calls)) == expected


def test_settlement_after_reissue_is_reported():
    history = build_history()
    history.calls = history.calls[:9] + [build_call("reissue", 25, "s", value="c2")]  # noqa: RUF005
    del history.calls[2]  # The second quote follows the reissue.
    history.payments, history.statements["b"] = history.payments[:1], history.statements["b"][:4]

    [violation] = check_history(history)

    assert violation == ("commitment", "the settlement of p1 follows a reissue by ['s']")


def test_remaining_hold_is_reported():
    history = build_history()
    history.calls.pop()
    history.statements["b"].pop()
    history.payments[1] = build_payment("p2", "q2", "held")

    assert list_broken_promises(history) == {"recovery"}


@pytest.mark.parametrize("free_gain", [-3.0, 3.0])
def test_refund_that_follows_from_a_false_free_gain_is_reported(free_gain):
    history = build_history()
    call = history.calls[7] = build_delivery_call(50, realized_gain=5.0 + free_gain)
    call.delivery = replace(call.delivery, free_gain=free_gain)

    assert list_broken_promises(history) == {"refund"}


@pytest.mark.parametrize("realized_gain", [2.0, 8.0])
def test_refund_that_differs_from_shortfall_is_reported(realized_gain):
    history = build_history()
    history.calls[7] = build_delivery_call(50, realized_gain)

    assert list_broken_promises(history) == {"refund"}


@pytest.mark.parametrize(
    ("model_kind", "later_deliverable_gain", "expected"),
    [
        ("logistic_regression", 10.0, {"delivery"}),
        ("logistic_regression", 11.0, set()),
        ("mlp", 10.0, set()),
    ],
)
def test_logistic_shortfall_is_reported_unless_the_evidence_changed(
    model_kind, later_deliverable_gain, expected
):
    history = extend_history([build_quote_call(90, "q4", deliverable_gain=later_deliverable_gain)])
    history.tasks = [
        Task("task", "b", "", ModelSpec(model_kind), "accuracy", "pooled", 1, 1, [], 0)
    ]

    assert list_broken_promises(history) == expected


def test_lost_admission_is_reported():
    history = replace(extend_history(TWO_KEYS), parties=[])

    assert list_broken_promises(history) == {"durability"}


def test_failed_delivery_is_reported():
    history = build_history()
    history.calls[7] = build_delivery_call(50, None, "failed")

    assert list_broken_promises(history) == {"delivery"}


@pytest.mark.parametrize(
    ("status", "expected"), [("suspended", {"withdrawal"}), ("revoked", set()), ("active", set())]
)
def test_only_a_suspension_blocks_a_withdrawal(status, expected):
    withdrawal = build_transfer_call("withdrawal", 90, "w", 1, account=Account("b", 69, 0))
    history = extend_history([build_status_call(85, "b", status), withdrawal])
    history.statements["b"].append(build_line(8, "withdrawal", -1, "w", 69, 0))
    history.actions.append(OperatorAction(0.0, "record_withdrawal", "b", {"idempotency_key": "w"}))

    assert list_broken_promises(history) == expected


@pytest.mark.parametrize(
    ("final_status", "expected"),
    [("suspended", set()), ("active", {"suspension"}), ("revoked", {"suspension", "durability"})],
)
def test_unknown_suspension_must_apply_to_both_key_and_funds(final_status, expected):
    history = extend_history(
        [
            build_status_call(90, "b", "suspended", **UNKNOWN),
            build_transfer_call("withdrawal", 110, "w", 1, code="account_suspended"),
        ]
    )
    history.parties = [Party("b", "buyer", "", final_status, 0.0)]

    assert list_broken_promises(history) == expected


@pytest.mark.parametrize("entry_count", [0, 2])
def test_transfer_that_is_not_logged_once_is_reported(entry_count):
    history = build_history()
    history.actions *= entry_count

    assert list_broken_promises(history) == {"action_log"}


@pytest.mark.parametrize(("stop_time", "expected"), [(15, {"audit"}), (25, set())])
def test_seller_that_was_stopped_since_the_hold_is_not_paid(stop_time, expected):
    stop = replace(build_replica_stop("s", stop_time, 45), stops_replica=False, stops_seller=True)

    assert list_broken_promises(replace(build_history(), faults=[stop])) == expected


def test_cheating_seller_that_is_paid_or_stays_listed_is_reported():
    history = extend_history([build_seller_status_call(110, 7.0)])
    history.cheating_seller_ids = ["s"]
    fields = dict.fromkeys(["audit_id", "commitment_id", "kind", "outcome", "reason"], "")
    history.failed_audits = [AuditReport(seller_id="s", created_at=0.0, **fields)]

    assert check_history(history) == [
        ("audit", "p1 credited ['s']"),
        ("audit", "s is listed after a failed audit"),
    ]


@pytest.mark.parametrize(
    ("void_reason", "promise"),
    [
        ("audit_failed", "seller"),
        ("hold_expired", "refusal"),
        ("buyer_not_approved", "refusal"),
        ("account_suspended", "refusal"),
        ("commitment_replaced", "refusal"),
    ],
)
def test_false_void_reason_is_reported(void_reason, promise):
    history = build_history()
    history.payments[1] = replace(VOIDED, void_reason=void_reason)

    assert list_broken_promises(history) == {promise}


@pytest.mark.parametrize(("outcome", "expected"), [("unknown", set()), ("refusal", {"refusal"})])
def test_only_unknown_call_may_take_effect(outcome, expected):
    history = build_history()
    history.calls[0] = replace(history.calls[0], outcome=outcome, code="unavailable", account=None)

    assert list_broken_promises(history) == expected


def test_forged_quote_is_reported():
    history = build_history()
    history.calls[3].quote = replace(history.calls[3].quote, signature=bytes(64))

    assert list_broken_promises(history) == {"quote"}


@pytest.mark.parametrize(
    ("faults", "expected"),
    [
        ([build_replica_stop("r0", 15, 25)], set()),
        ([build_replica_stop("r0", 15, 25), build_replica_stop("r1", 20.5, 25)], set()),
        ([build_replica_stop("r0", 15, 25), build_replica_stop("r1", 18, 28)], {"minority"}),
        ([replace(build_replica_stop("r0", 15, 25), minority_node_indices=[1])], set()),
        ([replace(build_replica_stop("r0", 15, 25), minority_node_indices=[0])], {"minority"}),
    ],
)
def test_answer_without_majority_is_reported(faults, expected):
    assert list_broken_promises(replace(build_history(), faults=faults)) == expected


@pytest.mark.parametrize(
    ("code", "expected"), [("commitment_replaced", set()), ("quote_outdated", {"commitment"})]
)
def test_outdated_credit_does_not_hide_a_missing_commitment_check(code, expected):
    calls = [build_call("reissue", 85, "s", value="c2"), build_pay_call(90, "q3", "k3", code=code)]

    assert list_broken_promises(extend_history(calls)) == expected


def test_hold_for_a_quote_from_before_an_earlier_payment_is_reported():
    history = build_history()
    history.calls[2] = build_quote_call(12, "q2")

    assert list_broken_promises(history) == {"credit"}


@pytest.mark.parametrize(
    ("start", "expected"), [(16, {"linearizability"}), (24, set()), (90, set())]
)
def test_quote_outdated_needs_an_open_payment_or_another_credit(start, expected):
    history = extend_history([build_pay_call(start, "q3", "k3", code="quote_outdated")])

    assert list_broken_promises(history) == expected


@pytest.mark.parametrize(
    ("credit_cents", "price_cents", "expected"),
    [(30, 20, set()), (30, 50, {"credit"}), (60, 0, {"linearizability"}), (7, 43, {"durability"})],
)
def test_quote_must_state_and_deduct_the_current_credit(credit_cents, price_cents, expected):
    lines = [QuoteLine("s", "c1", 1.0, 1.0, price_cents, list_cents=50, credit_cents=credit_cents)]
    call = build_quote_call(90, "q4", lines=lines, price_cents=price_cents, list_price_cents=50)

    assert list_broken_promises(extend_history([call])) == expected


def test_history_survives_file_round_trip(tmp_path):
    history, writer = build_history(), HistoryWriter(tmp_path / "history.gz")
    writer.write_state(history)
    for index, call in reversed(list(enumerate(history.calls))):
        writer.write_call(index, replace(call, outcome="unknown"))
        writer.write_call(index, call)

    assert read_history(tmp_path / "history.gz") == history
    writer.close()
