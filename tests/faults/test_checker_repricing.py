"""The checker bounds the refund and the free gain of an outdated quote."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.api_quotes import FreeAlternative, PurchasedSeller, QuoteLine
from lattice_exchange.protocol.specs import ModelSpec
from testing.faults.checker.deliveries import check_deliveries
from testing.faults.checker.escrow_model import Timeline
from testing.faults.checker.quotes import decode_quote
from tests.faults.example_history import (
    build_delivery_call,
    build_history,
    build_payment,
    build_quote_call,
)

SHORTFALL = {"free_gain": 0.0, "realized_gain": 5.0, "refunded_cents": 300}
FULL_REFUND = {"free_gain": 0.0, "realized_gain": 0.0, "refunded_cents": 600}
TWO_LINES = {"lines": [QuoteLine(seller_id, "c1", 0.5, 1.0, 300) for seller_id in ("s0", "s1")]}
LOGISTIC_TASK = SimpleNamespace(task_id="task", model=ModelSpec(), weighting="pooled")


def count_violations(*delivery_fields, known_payment_ids, tasks=(), quote_fields=(), refunds=()):
    """Check purchases of 10 points for 600 cents, all quoted before the first delivery.

    `quote_fields` and `refunds` replace the defaults of the purchases at their indices.
    """
    history, quotes = replace(build_history(), calls=[], payments=[], tasks=list(tasks)), {}
    timeline = Timeline()
    for index, fields in enumerate(delivery_fields):
        payment_id, quote_id = f"p{index}", f"q{index}"
        quotes[quote_id] = replace(
            decode_quote(build_quote_call(index, quote_id, "c1", 600)),
            lines=[QuoteLine(f"s{index}", "c1", 1.0, 1.0, 600)],
            cents_per_point=60,
            free_alternative=FreeAlternative(0.0),
            known_payment_ids=known_payment_ids[:index],
        )
        quotes[quote_id] = replace(quotes[quote_id], **dict(quote_fields).get(index, {}))
        call = build_delivery_call(10 + index)
        call.subject = payment_id
        call.delivery = replace(call.delivery, payment_id=payment_id, **fields)
        history.calls.append(call)
        payment = build_payment(payment_id, quote_id, "settled")
        history.payments.append(
            replace(payment, amount_cents=600, refunded_cents=fields["refunded_cents"])
        )
        timeline.steps[payment_id] = {"settlement": index}
        default_refunds = {f"s{index}": fields["refunded_cents"]}
        timeline.refunds[payment_id] = dict(refunds).get(index, default_refunds)
    return len(list(check_deliveries(history, timeline, quotes)))


@pytest.mark.parametrize("known_payment_ids", [[], ["p0"]])
@pytest.mark.parametrize(
    ("free_gain", "refunded_cents", "expected_count"),
    [(5.0, 300, 0), (5.0, 599, 1), (-50.0, 300, 1), (3.0, 300, 1), (7.0, 300, 1)],
)
def test_wrong_terms_of_an_outdated_quote_are_reported(
    known_payment_ids, free_gain, refunded_cents, expected_count
):
    fields = {"free_gain": free_gain, "realized_gain": 15.0, "refunded_cents": refunded_cents}

    violation_count = count_violations(SHORTFALL, fields, known_payment_ids=known_payment_ids)

    assert violation_count == expected_count


@pytest.mark.parametrize(("refunded_cents", "expected_count"), [(0, 0), (300, 1)])
def test_fully_refunded_purchase_outdates_no_quote(refunded_cents, expected_count):
    fields = {"free_gain": 0.0, "realized_gain": 10.0, "refunded_cents": refunded_cents}

    assert count_violations(FULL_REFUND, fields, known_payment_ids=[]) == expected_count


@pytest.mark.parametrize(
    ("model_kind", "model_source", "refunded_cents", "expected_count"),
    [
        ("logistic_regression", "surrogate", 180, 0),
        ("logistic_regression", "surrogate", 230, 0),
        ("logistic_regression", "surrogate", 260, 1),
        ("logistic_regression", "training_job", 400, 0),
        ("mlp", "surrogate", 400, 0),
    ],
)
def test_refund_beyond_an_observed_margin_is_reported(
    model_kind, model_source, refunded_cents, expected_count
):
    task = SimpleNamespace(task_id="task", model=ModelSpec(model_kind), weighting="pooled")
    fields = {"free_gain": 5.0, "realized_gain": 12.0, "refunded_cents": refunded_cents}

    violation_count = count_violations(
        SHORTFALL, fields | {"model_source": model_source}, known_payment_ids=[], tasks=[task]
    )

    assert violation_count == expected_count


@pytest.mark.parametrize(("first_cents", "expected_count"), [(150, 0), (100, 1), (300, 1)])
def test_correct_total_from_the_wrong_sellers_is_reported(first_cents, expected_count):
    refunds = {"s0": first_cents, "s1": 300 - first_cents}

    violation_count = count_violations(
        SHORTFALL, known_payment_ids=[], quote_fields={0: TWO_LINES}, refunds={0: refunds}
    )

    assert violation_count == expected_count


@pytest.mark.parametrize(("first_cents", "expected_count"), [(300, 0), (299, 1), (150, 1)])
def test_second_payment_for_owned_evidence_is_reported(first_cents, expected_count):
    fields = {"free_gain": 5.0, "realized_gain": 10.0, "refunded_cents": 300}
    refunds = {"s0": first_cents, "s1": 300 - first_cents}

    violation_count = count_violations(
        SHORTFALL, fields, known_payment_ids=[], quote_fields={1: TWO_LINES}, refunds={1: refunds}
    )

    assert violation_count == expected_count


@pytest.mark.parametrize(("refunded_cents", "expected_count"), [(180, 0), (260, 1)])
def test_excess_refund_after_another_outdated_quote_is_reported(refunded_cents, expected_count):
    second = {"free_gain": 5.0, "realized_gain": 12.0, "refunded_cents": 180}
    third = {"free_gain": 12.0, "realized_gain": 19.0, "refunded_cents": refunded_cents}
    third["model_source"] = "surrogate"

    violation_count = count_violations(
        SHORTFALL, second, third, known_payment_ids=[], tasks=[LOGISTIC_TASK]
    )

    assert violation_count == expected_count


@pytest.mark.parametrize(("refunded_cents", "expected_count"), [(180, 0), (260, 1)])
def test_excess_refund_of_an_unchanged_mix_is_reported(refunded_cents, expected_count):
    fields = {"free_gain": 5.0, "realized_gain": 12.0, "refunded_cents": refunded_cents}

    violation_count = count_violations(
        SHORTFALL,
        fields | {"model_source": "surrogate"},
        known_payment_ids=["p0"],
        tasks=[LOGISTIC_TASK],
        quote_fields={1: {"purchased_sellers": [PurchasedSeller("s0", "c1", "p0")]}},
    )

    assert violation_count == expected_count
