"""When kernels are compiled."""

import subprocess
import sys
from pathlib import Path

import lattice_exchange

IMPORTS = "from lattice_exchange.models.compilation import Index, compile_helper, compile_kernel\n"
KERNEL = """
from helpers import get_offset
@compile_kernel
def add_offset(value: Index):
    return value + get_offset()
print(add_offset(10), sum(add_offset.stats.cache_hits.values()))
"""


def test_cached_kernel_is_recompiled_only_after_a_helper_in_another_file_changes(tmp_path):
    (tmp_path / "kernel.py").write_text(IMPORTS + KERNEL)

    def run_kernel(offset):
        helper = f"@compile_helper\ndef get_offset():\n    return {offset}\n"
        (tmp_path / "helpers.py").write_text(IMPORTS + helper)
        return subprocess.check_output([sys.executable, "-B", tmp_path / "kernel.py"], text=True)

    assert [run_kernel(offset).strip() for offset in (1, 1, 2)] == ["11 0", "11 1", "12 0"]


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
