"""The checker reports a quote or a ledger entry that a wrong clock has dated."""

import pytest
from msgspec.structs import replace

from tests.faults.example_history import build_history, build_quote_call
from tests.faults.test_checker import list_broken_promises

pytestmark = pytest.mark.parametrize("offset_seconds", [-3_600, 3_600])


def test_misdated_quote_is_reported(offset_seconds):
    history = build_history()
    history.calls.append(build_quote_call(16, "q4", issued_at=16 + offset_seconds))

    assert list_broken_promises(history) == {"clock"}


def test_misdated_statement_line_is_reported(offset_seconds):
    history = build_history()
    history.statements["b"][0] = replace(history.statements["b"][0], created_at=offset_seconds)

    assert list_broken_promises(history) == {"clock"}
