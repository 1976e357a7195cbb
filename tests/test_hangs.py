"""A hung test fails the suite with its name and its stack."""

import asyncio
import subprocess
import sys

import pytest

from testing.guides import REPOSITORY_DIRECTORY
from testing.waiting import DEFAULT_TIMEOUT_SECONDS, await_with_timeout

HANGING_TESTS = """
import threading
import pytest

def wait_forever():
    threading.Event().wait()

@pytest.fixture
def hanging_teardown():
    yield
    wait_forever()

def test_hanging_call():
    wait_forever()

def test_failure_before_hanging_teardown(hanging_teardown):
    raise ValueError
"""


@pytest.mark.parametrize("name", ["test_hanging_call", "test_failure_before_hanging_teardown"])
def test_hung_test_is_reported(tmp_path, name):
    (tmp_path / "test_example.py").write_text(HANGING_TESTS)
    options = f"-c pyproject.toml -n 1 --dist loadgroup -o faulthandler_timeout=1 -k {name}".split()
    plugin_options = ["--disable-plugin-autoload", "-p", "xdist.plugin", "-p", "no:cacheprovider"]

    process = subprocess.run(
        [sys.executable, "-m", "pytest", *plugin_options, *options, tmp_path],
        cwd=REPOSITORY_DIRECTORY,
        capture_output=True,
        text=True,
        timeout=DEFAULT_TIMEOUT_SECONDS,
    )

    assert process.returncode == pytest.ExitCode.TESTS_FAILED
    assert f"{name}'" in process.stdout.partition("crashed while running")[2]
    assert process.stderr.count("in wait_forever") == 1


def test_hung_coroutine_is_reported_with_its_innermost_frame():
    async def wait_forever():
        await asyncio.Event().wait()

    async def run_scenario():
        await wait_forever()

    with pytest.raises(TimeoutError, match=r"run_scenario .* > wait_forever \(test_hangs.py:\d+\)"):
        asyncio.run(await_with_timeout(run_scenario(), timeout_seconds=0.01))
