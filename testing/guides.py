"""Runs the code blocks of a page under docs/."""

import os
import re
import subprocess
import sys
from pathlib import Path

from testing.cli import COMMAND_TIMEOUT_SECONDS

REPOSITORY_DIRECTORY = Path(__file__).parents[1]


def read_code_blocks(page_name, language):
    """Return the fenced blocks of `language` in `docs/<page_name>`, in order."""
    text = (REPOSITORY_DIRECTORY / "docs" / page_name).read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)
    assert blocks, f"{page_name} has no {language} block"
    return blocks


def build_environment(variables, bin_directory=None):
    """Return this environment with `variables`, and with `bin_directory` first on the path."""
    bin_directory = bin_directory or Path(sys.executable).parent
    return {**os.environ, "PATH": f"{bin_directory}:{os.environ['PATH']}", **variables}


def run_code(code, language, working_directory, environment):
    """Run `sh` or `python` code, assert that it succeeds, and return its stdout."""
    interpreter = ["bash", "-euo", "pipefail"] if language == "sh" else ["python"]
    process = subprocess.run(
        [*interpreter, "-c", code],
        cwd=working_directory,
        env=environment,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    assert process.returncode == 0, f"{process.stdout}\n{process.stderr}"
    return process.stdout


def run_guide(page_name, language, working_directory, environment):
    """Run all blocks of `language` as one program, and return its stdout."""
    code = "\n".join(read_code_blocks(page_name, language))
    return run_code(code, language, working_directory, environment)
