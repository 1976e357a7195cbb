"""Runs the `lattice` command in a subprocess, or in this one."""

import io
import json
import os
import subprocess
import sys
from contextlib import redirect_stderr, redirect_stdout
from unittest.mock import patch

import pytest

from lattice_exchange.cli.main import main

COMMAND_TIMEOUT_SECONDS = 900


def run_lattice(*arguments, check=True, environment=None):
    """Return the completed process of `lattice *arguments`, with `environment` added."""
    process = subprocess.run(
        [sys.executable, "-m", "lattice_exchange", *map(str, arguments)],
        capture_output=True,
        text=True,
        env={**os.environ, **(environment or {})},
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    if check:
        assert process.returncode == 0, f"lattice {arguments} failed:\n{process.stderr}"
    return process


def call_lattice(*arguments):
    """Like `run_lattice` with `check=False`, but without the cost of a new interpreter."""
    command, stdout, stderr = ["lattice", *map(str, arguments)], io.StringIO(), io.StringIO()
    with (
        patch.object(sys, "argv", command),
        patch.object(sys, "excepthook"),  # Typer installs its own.
        redirect_stdout(stdout),
        redirect_stderr(stderr),
        pytest.raises(SystemExit) as exit_info,
    ):
        main()
    return subprocess.CompletedProcess(
        command, exit_info.value.code, stdout.getvalue(), stderr.getvalue()
    )


def run_lattice_json(*arguments, environment=None):
    """Return the parsed stdout of `lattice *arguments --json`."""
    return json.loads(run_lattice(*arguments, "--json", environment=environment).stdout)
