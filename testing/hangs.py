"""A pytest plugin that keeps `faulthandler_timeout` in force after a test has failed.

pytest cancels that timer at a failure, so a fixture that then hangs would block the suite.
"""

import faulthandler
import os
import sys

import pytest

_STDERR_KEY = pytest.StashKey[int]()


def pytest_configure(config):
    config.stash[_STDERR_KEY] = os.dup(sys.__stderr__.fileno())  # Not redirected by the capture.


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_teardown(item):
    timeout_seconds = float(item.config.getini("faulthandler_timeout"))
    faulthandler.dump_traceback_later(
        timeout_seconds, file=item.config.stash[_STDERR_KEY], exit=True
    )
