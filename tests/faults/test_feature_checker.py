"""The checks of a full run accept a legal history, and report each corruption."""

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.api_access import ApiKey
from lattice_exchange.protocol.api_events import Event, EventPage
from lattice_exchange.protocol.api_operator import AuditReport, ClusterStatus, SellerStatus
from lattice_exchange.protocol.api_payments import AuditedSeller, Provenance
from lattice_exchange.protocol.api_quotes import (
    DeletionReceipt,
    OmittedSeller,
    QuoteLine,
    QuoteRequest,
    Task,
)
from lattice_exchange.protocol.key_ring import KeyRevocation, KeyRing
from lattice_exchange.protocol.specs import ModelSpec
from testing.faults.checker import check_history
from testing.faults.checker.quotes import check_equal_offers
from testing.faults.history import FAILING_TASK_NAME, RESTORE_KIND, FaultRecord
from tests.faults.example_history import (
    SIGNER,
    build_call,
    build_history,
    build_pay_call,
    build_payment,
    build_quote_call,
)

EVENTS = [
    Event(cursor=str(index), kind=kind, created_at=0.0, amount_cents=cents, **fields)
    for index, (kind, cents, fields) in enumerate(
        [
            ("funds.deposited", 100, {"reference": "d1"}),
            ("payment.held", 60, {"payment_id": "p1"}),
            ("payment.settled", 60, {"payment_id": "p1"}),
            ("payment.refunded", 30, {"payment_id": "p1"}),
            ("delivery.finished", 30, {"payment_id": "p1"}),
            ("payment.held", 60, {"payment_id": "p2"}),
            ("payment.voided", 60, {"payment_id": "p2"}),
        ]
    )
]
TASK = Task("task", "b", "", ModelSpec("mlp"), "accuracy", "pooled", 1, 1, [], 0.0)
RESTORE = FaultRecord(fault_id="", kind=RESTORE_KIND, target="", start=95.0, end=96.0)


def list_broken_promises(calls=(), history=None, **fields):
    history = replace(history or build_history(), **fields)
    history.calls += calls
    return {violation.promise for violation in check_history(history)}


@pytest.mark.parametrize(
    ("events", "expected"),
    [
        ({"b": EVENTS, "operator": EVENTS, "s": EVENTS[2:5]}, set()),
        ({"b": EVENTS[:-1]}, {"event"}),
        ({"b": [*EVENTS, EVENTS[-1]]}, {"event"}),
        ({"b": EVENTS[::-1]}, {"event"}),
        ({"b": [replace(EVENTS[0], amount_cents=99), *EVENTS[1:]]}, {"event"}),
        ({"s": EVENTS[1:5]}, {"event"}),
    ],
)
def test_events_must_match_the_statements(events, expected):
    assert list_broken_promises(events=events) == expected


@pytest.mark.parametrize(
    ("start", "items", "has_more", "expected"),
    [
        (45, EVENTS[1:3], False, set()),
        (45, EVENTS[1:2], True, set()),
        (45, EVENTS[1:2], False, {"event"}),
        (45, EVENTS[2:3], True, {"event"}),
        (45, EVENTS[0:3], False, {"event"}),
    ],
)
def test_page_must_continue_its_cursor_up_to_the_confirmed_entries(
    start, items, has_more, expected
):
    call = build_call("list_events", start, subject="0", event_page=EventPage(items, "", has_more))

    assert list_broken_promises([call], events={"b": EVENTS}) == expected


def build_key_history(parent_limit_cents=100, spent_cents=30):
    """The key `child` makes both payments, so its parent's total is 60, 30, 90 and 30 cents."""
    history = build_history()
    fields = {"scopes": ["pay"], "created_at": 0.0, "spent_cents": spent_cents}
    parent = ApiKey(name="parent", created_by="", monthly_limit_cents=parent_limit_cents, **fields)
    history.named_keys = {"b": [parent, ApiKey(name="child", created_by="parent", **fields)]}
    history.payments = [replace(payment, key_name="child") for payment in history.payments]
    for call in history.list_calls("pay"):
        call.key_name = "child"
    return history


@pytest.mark.parametrize(
    ("limit_cents", "spent_cents", "expected"),
    [(90, 30, set()), (89, 30, {"named_key"}), (90, 60, {"named_key"})],
)
def test_payments_count_against_the_parents_limit_less_refunds(limit_cents, spent_cents, expected):
    assert list_broken_promises(history=build_key_history(limit_cents, spent_cents)) == expected


@pytest.mark.parametrize(
    ("start", "limit_cents", "expected"),
    [(72, 99, set()), (72, 100, {"durability"}), (90, 99, {"linearizability"})],
)
def test_exceeded_limit_must_be_true_during_the_call(start, limit_cents, expected):
    call = build_pay_call(start, "q3", "k3", code="spending_limit_exceeded", key_name="child")

    assert list_broken_promises([call], build_key_history(limit_cents)) == expected


@pytest.mark.parametrize(
    ("start", "code", "expected"),
    [
        (85, None, set()),
        (95, None, {"named_key"}),
        (95, "unauthenticated", set()),
        (85, "unauthenticated", {"refusal"}),
    ],
)
def test_key_works_until_its_parent_is_revoked(start, code, expected):
    calls = [
        build_call("revoke_named_key", 90, key_name="parent"),
        build_call("use_named_key", start, key_name="child", code=code),
    ]

    assert list_broken_promises(calls, build_key_history()) == expected


def test_payment_must_name_a_key_that_requested_it():
    history = build_key_history()
    history.list_calls("pay")[0].key_name = "parent"

    assert list_broken_promises(history=history) == {"named_key"}


@pytest.mark.parametrize(("start", "expected"), [(16, {"signing_key"}), (55.5, set())])
def test_replaced_key_must_sign_no_later_quote(start, expected):
    history, certificate = build_history(), SIGNER.certify_key("node", SIGNER.public_key)
    for call in history.list_calls("request_quote"):
        call.quote = replace(call.quote, certificate=certificate)
    rotation = build_call("rotate_signing_key", start, "node", value="new")

    assert list_broken_promises([rotation], history) == expected


def test_revocation_must_last_and_keep_the_paid_documents_valid():
    revocations = {SIGNER.key_id: SIGNER.sign_document(KeyRevocation(SIGNER.key_id))}
    call = build_call("revoke_signing_key", 90, value="lost")

    assert list_broken_promises(key_ring=KeyRing({}, {})) == set()
    assert list_broken_promises([call], key_ring=KeyRing({}, {})) == {"signing_key"}
    assert list_broken_promises(key_ring=KeyRing({}, revocations)) == {"signing_key"}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, set()),
        ({"model_sha256": "other"}, {"delivery"}),
        ({"journal_hash": "other"}, {"delivery"}),
        ({"sellers": []}, {"delivery"}),
    ],
)
def test_provenance_must_name_its_model_entry_and_sellers(changes, expected):
    fields = dict.fromkeys(["quote_id", "buyer_id", "task_id", "encoder", "encoder_version"], "")
    provenance = Provenance(
        payment_id="p1",
        delivered_at=0.0,
        model_sha256="digest",
        model_source="surrogate",
        sellers=[AuditedSeller("s", "c1", "a")],
        journal_hash="",
        **fields,
    )
    signed = SIGNER.sign_document(replace(provenance, **changes))
    calls = [
        build_call("get_model", 90, subject="p1", value="digest", score=55.0),
        build_call("get_provenance", 90, subject="p1", provenance=signed),
    ]

    assert list_broken_promises(calls) == expected


@pytest.mark.parametrize(
    ("move_time", "commitment_id", "version", "expected"),
    [
        (85, "c2", 2, set()),
        (95, "c2", 2, {"schema"}),
        (85, "c1", 2, {"schema"}),
        (85, "c2", 1, {"schema"}),
        (16, "c2", 2, {"schema"}),
    ],
)
def test_second_schema_sells_only_a_moved_table(move_time, commitment_id, version, expected):
    quote_call = build_quote_call(90, "q4", commitment_id, task_id="second", schema_version=version)
    quote_call.quote_request = replace(quote_call.quote_request, task_id="second")
    calls = [build_call("change_schema", move_time, "s"), quote_call]
    tasks = [replace(TASK, task_id="second", schema_version=2)]

    assert list_broken_promises(calls, tasks=tasks) == expected


def build_status_call(start, state, **fields):
    status = ClusterStatus([], [], [SellerStatus(seller_id="s", state=state, **fields)], 0)
    return build_call("get_cluster_status", start, cluster_status=status)


@pytest.mark.parametrize(
    ("start", "state", "reason", "relisting_time", "expected"),
    [
        (92, "delisted", "retired", 95, set()),
        (80, "delisted", "retired", 95, {"seller"}),
        (97, "delisted", "retired", 95, {"seller"}),
        (101, "delisted", "retired", 105, {"seller"}),
        (92, "delisted", "audit_failed", 95, {"seller"}),
        (92, "rejected", "retired", 95, {"seller"}),
        (92, "locked", None, 95, {"seller"}),
    ],
)
def test_honest_seller_is_retired_only_between_its_move_and_its_next_listing(
    start, state, reason, relisting_time, expected
):
    calls = [
        build_status_call(70, "listed", commitment_id="c1"),
        build_call("change_schema", 85, "s"),
        build_status_call(88, "listed", commitment_id="c1"),
        build_status_call(start, state, reason=reason),
        build_status_call(relisting_time, "listed", commitment_id="c2"),
    ]

    assert list_broken_promises(calls) == expected


def test_other_schema_needs_a_move():
    omitted = [OmittedSeller("s", "other_schema")]
    call = build_quote_call(90, "q4", lines=[], price_cents=0, omitted=omitted, status="partial")

    assert list_broken_promises([call]) == {"schema"}


@pytest.mark.parametrize(("gain", "expected"), [(10.2, 0), (10.3, 1)])
def test_equal_evidence_must_have_one_deliverable_gain(gain, expected):
    history = build_history()
    history.calls.append(build_quote_call(90, "q4", deliverable_gain=gain))

    assert len(list(check_equal_offers(history))) == expected


def test_quote_must_have_the_requested_estimate():
    assert list_broken_promises([build_quote_call(90, "q4", estimate="simulated")]) == {"quote"}


def test_build_that_cannot_succeed_must_be_refunded_in_full():
    history = build_history()
    history.payments[0] = replace(history.payments[0], task_id="task")

    tasks = [replace(TASK, name=FAILING_TASK_NAME)]
    assert list_broken_promises(history=history, tasks=tasks) == {"refund"}


@pytest.mark.parametrize(
    ("payment_ids", "expected"), [(["p2"], set()), ([], {"refusal"}), (["p1", "p2"], {"audit"})]
)
def test_payment_is_voided_exactly_for_a_failed_outcome_audit(payment_ids, expected):
    history = build_history()
    history.payments[1] = replace(history.payments[1], void_reason="outcome_audit_failed")
    fields = {"audit_id": "a", "seller_id": "s", "commitment_id": "c1", "created_at": 0.0}
    history.failed_audits = [
        AuditReport(kind="outcome", outcome="failed", reason="buyer's task", payment_id=x, **fields)
        for x in payment_ids
    ]

    assert list_broken_promises(history=history) == expected


@pytest.mark.parametrize(("surrogate_gain", "expected"), [(9.6, set()), (9.0, {"audit"})])
def test_forging_seller_must_earn_nothing_for_its_pilot(surrogate_gain, expected):
    history = build_history()
    lines = [QuoteLine("s", "c1", 1.0, 1.0, 60, pilot_ids=("pilot",))]
    history.calls[1] = build_quote_call(10, "q1", lines=lines, surrogate_gain=surrogate_gain)

    assert list_broken_promises(history=history, forging_seller_ids=["s"]) == expected


@pytest.mark.parametrize(
    ("start", "status", "expected"),
    [(90, "held", False), (82, "held", True), (90, "settled", True)],
)
def test_restore_may_lose_only_a_recent_hold(start, status, expected):
    payment = build_payment("p3", "q2", status, 9)
    call = build_call("get_payment", start, subject="p3", payment=payment)

    assert ("durability" in list_broken_promises([call], faults=[RESTORE])) == expected


def build_deletion_call(start, task_id="task", deleted_at=1.0):
    receipt = SIGNER.sign_document(DeletionReceipt("b", task_id, deleted_at))
    return build_call("delete_task", start, subject="task", deletion=receipt)


REFUSED_QUOTE_CALL = build_call(
    "request_quote", 92, code="not_found", quote_request=QuoteRequest("task", ["s"])
)


@pytest.mark.parametrize(
    ("calls", "expected"),
    [
        ([build_deletion_call(90), build_deletion_call(95), REFUSED_QUOTE_CALL], set()),
        ([build_call("delete_task", 25, subject="task", code="task_in_use")], set()),
        ([build_call("delete_task", 15, subject="task", code="task_in_use")], {"deletion"}),
        ([build_deletion_call(95), REFUSED_QUOTE_CALL], {"refusal"}),
        ([build_deletion_call(90), build_quote_call(92, "q4")], {"deletion"}),
        ([build_deletion_call(90), build_deletion_call(95, deleted_at=2.0)], {"deletion"}),
        ([build_deletion_call(90, task_id="other")], {"deletion"}),
        ([build_call("delete_task", 90, subject="task")], {"deletion"}),
    ],
)
def test_deleted_task_has_one_receipt_and_no_later_quote(calls, expected):
    assert list_broken_promises(calls) == expected


def test_payment_follows_no_deletion():
    history = build_history()
    history.calls.append(build_deletion_call(17))
    assert "p1 has bought a deleted task" in [x.message for x in check_history(history)]


@pytest.mark.parametrize(("deletion_starts", "expected"), [([], True), ([90], True), ([79], False)])
def test_payment_is_voided_for_a_lost_task_only_after_its_deletion(deletion_starts, expected):
    history = build_history()
    history.payments[1] = replace(history.payments[1], void_reason="task_lost")
    history.calls.extend(map(build_deletion_call, deletion_starts))

    assert any("false payment.void_reason" in x.message for x in check_history(history)) == expected
