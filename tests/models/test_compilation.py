"""When kernels are compiled."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import lattice_exchange

IMPORTS = "from lattice_exchange.models.compilation import Index, compile_helper, compile_kernel\n"
KERNEL = """
from factors import FACTOR
from helpers import get_offset
@compile_kernel
def add_offset(value: Index):
    return FACTOR * value + get_offset()
print(add_offset(10), sum(add_offset.stats.cache_hits.values()))
"""
START_CHILD = (
    "import subprocess, sys\n"
    "if len(sys.argv) == 1: subprocess.run([sys.executable, '-B', __file__, 'child'])"
)
STORE_KERNELS_AND_START_CHILD = """
import subprocess, sys
from lattice_exchange.exchange.workers.kernel_cache import store_uncached_kernels
if __name__ == "__main__" and len(sys.argv) == 1:
    store_uncached_kernels({directory!r}, "kernel")
    subprocess.run([sys.executable, "-B", __file__, "child"])
"""


def run_kernel(directory, offset=1, factor=1, epilogue=""):
    """Return the kernel's result and its count of cache hits, and the process's stderr."""
    helper = f"@compile_helper\ndef get_offset():\n    return {offset}\n"
    (directory / "helpers.py").write_text(IMPORTS + helper)
    (directory / "factors.py").write_text(f"FACTOR = {factor}")
    (directory / "kernel.py").write_text(IMPORTS + KERNEL + epilogue)
    process = subprocess.run(
        [sys.executable, "-B", directory / "kernel.py"],
        env=os.environ | {"XDG_CACHE_HOME": str(directory / "cache"), "NUMBA_CACHE_DIR": ""},
        capture_output=True,
        text=True,
    )
    return process.stdout.strip(), process.stderr


def test_cached_kernel_is_recompiled_only_after_an_imported_helper_or_constant_changes(tmp_path):
    results = [run_kernel(tmp_path, *values) for values in ((1, 1), (1, 1), (2, 1), (2, 3))]

    assert results == [(output, "") for output in ("11 0", "11 1", "12 0", "32 0")]


def test_kernel_runs_without_a_writable_cache_directory(tmp_path):
    for name in ("__pycache__", "cache"):  # Unlike a mode, a file also blocks the root user.
        (tmp_path / name).touch()

    output, warning = run_kernel(tmp_path)

    assert (output, "NUMBA_CACHE_DIR" in warning) == ("11 0", True)


def test_child_process_loads_the_kernel_although_the_cache_directory_is_not_writable(tmp_path):
    for name in ("__pycache__", "cache"):
        (tmp_path / name).touch()

    output, _ = run_kernel(tmp_path, epilogue=START_CHILD)

    assert sorted(output.splitlines()) == ["11 0", "11 1"]


@pytest.mark.parametrize(
    ("data_path", "expected_lines"),
    [("data", ["11 0", "11 0", "11 1", "11 1"]), ("cache/data", ["11 0", "11 0"])],
    ids=["writable", "unwritable"],
)
def test_worker_loads_the_kernel_from_the_data_directory_or_never_starts(
    tmp_path, monkeypatch, data_path, expected_lines
):
    for name in ("__pycache__", "cache"):
        (tmp_path / name).touch()
    monkeypatch.setenv("LATTICE_FALLBACK_KERNEL_CACHE", str(tmp_path / "cache"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    epilogue = STORE_KERNELS_AND_START_CHILD.format(directory=str(tmp_path / data_path))

    # Loading the kernel imports its module, so the child prints twice.
    output, errors = run_kernel(tmp_path, epilogue=epilogue)

    assert sorted(output.splitlines()) == expected_lines
    assert ("cannot store kernels" in errors) == ("11 1" not in expected_lines)


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
def test_kernel_runs_after_a_power_loss_has_truncated_its_cache(tmp_path, suffix):
    run_kernel(tmp_path)
    (path,) = tmp_path.rglob(f"*.{suffix}")
    os.truncate(path, path.stat().st_size // 2)

    assert run_kernel(tmp_path)[0] == "11 0"


def test_fork_server_loads_every_kernel_before_it_starts_a_worker():
    paths = Path(lattice_exchange.__file__).parent.rglob("*.py")
    kernel_files = [str(path) for path in paths if b"@compile_kernel" in path.read_bytes()]
    program = (
        "import sys, lattice_exchange.exchange.worker_setup\n"
        "for module in list(sys.modules.values()): print(getattr(module, '__file__', ''))"
    )

    loaded_files = subprocess.check_output([sys.executable, "-c", program], text=True).splitlines()

    assert kernel_files
    assert set(kernel_files) - set(loaded_files) == set()
