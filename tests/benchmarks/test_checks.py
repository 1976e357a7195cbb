"""The benchmark's checks notice wrong answers."""

from types import SimpleNamespace

import pytest

from benchmarks.load.harness import checks
from benchmarks.load.harness.records import CommitmentChange, Purchase, Request, TaskShape
from benchmarks.load.harness.traffic import QuoteRequest

TASK = SimpleNamespace(buyer_id="buyer", task_id="task")
LINE = SimpleNamespace(seller_id="a", commitment_id="a1", amount_cents=100, distance=0.5)
QUOTE = {
    "buyer_id": "buyer",
    "task_id": "task",
    "lines": [LINE],
    "omitted": [],
    "price_cents": 100,
    "predicted_gain": 2.0,
    "gain_interval": (1.0, 3.0),
    "delivered_score": 81.0,
    "estimate": "fast",
    "status": "complete",
}
PAYMENT = {
    "payment_id": "payment",
    "quote_id": "quote",
    "buyer_id": "buyer",
    "lines": [LINE],
    "status": "settled",
    "amount_cents": 100,
    "refunded_cents": 0,
}


@pytest.mark.parametrize(
    ("request_fields", "quote_fields", "offline_ids", "expected_violations"),
    [
        ({"seller_ids": ("a",)}, {}, [], []),
        ({"budget_cents": 100, "target_margin": 1.0}, {}, [], []),
        ({"budget_cents": 99}, {}, [], ["over_budget"]),
        ({"target_margin": 1.1}, {}, [], ["below_target"]),
        ({"excluded_seller_ids": frozenset("a")}, {}, [], ["excluded_seller_sold"]),
        ({"seller_ids": ("a", "b")}, {}, ["b"], ["wrong_sellers", "not_partial"]),
        ({}, {}, ["a"], ["offline_seller_sold"]),
        ({}, {"price_cents": 101}, [], ["wrong_sum"]),
        ({}, {"predicted_gain": 3.5, "task_id": "other"}, [], ["wrong_owner", "wrong_interval"]),
    ],
)
def test_quote(request_fields, quote_fields, offline_ids, expected_violations):
    arguments = QuoteRequest("search", **request_fields).get_arguments(free_score=80.0)
    quote = SimpleNamespace(**QUOTE | quote_fields)

    assert checks.check_quote(quote, TASK, arguments, offline_ids) == expected_violations


@pytest.mark.parametrize(
    ("commitment_id", "sent_at", "expected_violations"),
    [
        ("old", 19.0, []),
        ("new", 15.0, []),
        ("old", 21.0, ["stale_commitment"]),
        ("other", 15.0, ["unknown_commitment"]),
    ],
)
def test_commitment(commitment_id, sent_at, expected_violations):
    changes = [CommitmentChange(0, "a", "new", 20.0), CommitmentChange(0, "a", "old", 10.0)]
    task, commitments = TaskShape("mlp", "new_rows", 1, 1), [("a", commitment_id)]
    request = Request(0, "load", "mix", 0, task, sent_at, commitments=commitments)

    assert checks.check_commitments([request], changes) == expected_violations


@pytest.mark.parametrize(
    ("payment_changes", "debits", "credits", "expected_violations"),
    [
        ([{}], [-100], [100], []),
        ([{"refunded_cents": 30}], [-100, 30], [100, -30], []),
        ([], [], [], ["lost_payment"]),
        ([{}], [-100, -100], [100, 100], ["wrong_debit"]),
        ([{}], [-100], [99], ["unbalanced_payment"]),
        ([{"status": "voided"}], [-100], [100], ["changed_payment"]),
        ([{}, {"payment_id": "second"}], [-100], [100], ["repeated_payment"]),
        ([{}, {"payment_id": "second", "quote_id": "x"}], [-100], [100], ["unrequested_payment"]),
    ],
)
def test_ledger(payment_changes, debits, credits, expected_violations):
    payments = [SimpleNamespace(**PAYMENT | changes) for changes in payment_changes]
    operator = SimpleNamespace(
        get_payment=lambda _: payments[0],
        iterate_statement=lambda party_id: [
            SimpleNamespace(reference="payment", amount_cents=amount_cents)
            for amount_cents in {"buyer": debits, "a": credits}[party_id]
        ],
    )
    purchase = Purchase(0, "buyer", "quote", 100, "payment", "settled")

    assert checks.check_ledger(operator, [purchase], payments) == expected_violations
