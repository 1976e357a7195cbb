"""The last location of compiled kernels, for a node that can write only its data directory."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from numba.core.registry import CPUDispatcher

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# `compile_kernel` appends a checksum to a kernel's name. A helper has none, and is never cached.
_KERNEL_NAME_PATTERN = re.compile(r".+_[0-9a-f]{8}")
_PROGRAM = (
    f"import importlib, sys, {__name__} as cache\n"
    "importlib.import_module(sys.argv[1])\n"
    "sys.exit(cache.has_uncached_kernels())"
)


def has_uncached_kernels() -> bool:
    """Return whether an imported module has a kernel that no other process can load."""
    return any(
        value.stats.cache_path is None and _KERNEL_NAME_PATTERN.fullmatch(value.__qualname__)
        for module in list(sys.modules.values())
        for value in list(getattr(module, "__dict__", {}).values())
        if type(value) is CPUDispatcher
    )


def store_uncached_kernels(directory: Path, module_name: str) -> None:
    """Make later child processes load the kernels of `module_name`, if this one cached not all.

    A kernel rounds differently in the process that compiles it, so a worker must not compile one.

    Raises:
        LatticeError: `unavailable`, if `directory` cannot take them either.
    """
    if not has_uncached_kernels():
        return
    shutil.rmtree(directory, ignore_errors=True)  # A crash may have truncated its files.
    os.environ["NUMBA_CACHE_DIR"] = str(directory)
    if subprocess.run([sys.executable, "-P", "-c", _PROGRAM, module_name], check=False).returncode:
        message = f"cannot store kernels in {directory}; set NUMBA_CACHE_DIR to a writable path"
        raise LatticeError(ErrorCode.UNAVAILABLE, message)
