"""docs/concepts/guarantees.md names every promise that the checker knows."""

import re
from typing import get_args

from testing.faults.checker.violations import Promise
from testing.faults.local_run import REPOSITORY_ROOT

PAGE = (REPOSITORY_ROOT / "docs" / "concepts/guarantees.md").read_text()


def test_last_column_has_exactly_the_promises_of_the_checker():
    promise_tables = PAGE[: PAGE.index("## What is not promised")]

    named = set(re.findall(r"\| `(\w+)` \|$", promise_tables, re.MULTILINE))

    assert named == set(get_args(Promise))
