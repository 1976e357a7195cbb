"""Runs the `lattice` command in a subprocess."""

import json
import os
import subprocess
import sys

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


def run_lattice_json(*arguments, environment=None):
    """Return the parsed stdout of `lattice *arguments --json`."""
    return json.loads(run_lattice(*arguments, "--json", environment=environment).stdout)
