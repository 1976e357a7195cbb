"""The checker reports each payment and quote that no policy of the clinic explains."""

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.gateway.seller_messages import Policy
from testing.faults.history import FaultRecord
from tests.faults.example_history import build_call, build_history
from tests.faults.test_checker import list_broken_promises

EXCLUDING = Policy(approved_buyer_ids=("another-buyer",))


def build_policy_call(start, policy):
    return build_call("set_policy", start, "s", policy=policy)


def build_refused_quote_call(start, reason):
    message = f"1 sellers are unavailable: s ({reason})"
    return build_call(
        "request_quote", start, code="seller_unavailable", unavailable_message=message
    )


@pytest.mark.parametrize(
    ("calls", "expected"),
    [
        ([build_policy_call(17, EXCLUDING)], {"consent"}),
        ([build_policy_call(17, Policy(paused=True))], set()),
        ([build_policy_call(200, EXCLUDING)], set()),
        ([build_refused_quote_call(5, "paused")], {"consent"}),
        ([build_refused_quote_call(5, "offline")], {"consent"}),
        ([build_refused_quote_call(5, "second_node")], {"consent"}),
        ([build_refused_quote_call(5, "policy_unconfirmed")], {"consent"}),
        ([build_policy_call(2, Policy(paused=True))], set()),
        (
            [build_policy_call(2, Policy(paused=True)), build_refused_quote_call(5, "paused")],
            {"consent"},
        ),
    ],
)
def test_unexplained_payment_or_quote_is_reported(calls, expected):
    history = build_history()
    history.calls += calls

    assert list_broken_promises(history) == expected


@pytest.mark.parametrize(
    ("policy", "target", "expected"),
    [(EXCLUDING, "s", set()), (EXCLUDING, "exchange-0", {"consent"}), (Policy(), "s", {"consent"})],
)
def test_unconfirmed_policy_needs_a_restriction_and_a_fault_of_the_seller(policy, target, expected):
    history = build_history()
    history.faults = [FaultRecord(fault_id="f", kind="kill", target=target, start=6, end=7)]
    history.calls += [
        build_policy_call(2, policy),
        build_policy_call(4, Policy()),
        build_refused_quote_call(90, "policy_unconfirmed"),
    ]

    assert list_broken_promises(history) == expected


def test_void_for_an_unconfirmed_policy_needs_a_restriction():
    history = build_history()
    history.payments[1] = replace(history.payments[1], void_reason="policy_unconfirmed")
    history.calls[-1].payment = history.payments[1]

    assert list_broken_promises(history) == {"refusal"}
