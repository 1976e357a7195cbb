"""Keeps the duration of floating-point work from depending on the values.

An x86 processor is slower on subnormal numbers, and the exchange can choose weights that produce
them for one record only. NumPy has no switch for this, so the C library sets the control register.
"""

import ctypes
import platform
from collections.abc import Iterator
from contextlib import contextmanager

IS_FLUSH_SUPPORTED = (platform.system(), platform.machine()) == ("Linux", "x86_64")

# `fenv_t` is eight 32-bit words in glibc and musl, and the last is the MXCSR register.
_Environment = ctypes.c_uint32 * 8
_MXCSR_INDEX = 7
_FLUSH_TO_ZERO = 0x8000
_DENORMALS_ARE_ZERO = 0x0040


@contextmanager
def flush_subnormals() -> Iterator[None]:
    """Treat subnormal operands and results as zero in this thread, if `IS_FLUSH_SUPPORTED`."""
    if not IS_FLUSH_SUPPORTED:
        yield
        return
    library, previous = ctypes.CDLL(None), _Environment()
    library.fegetenv(previous)
    flushing = _Environment(*previous)
    flushing[_MXCSR_INDEX] |= _FLUSH_TO_ZERO | _DENORMALS_ARE_ZERO
    library.fesetenv(flushing)
    try:
        yield
    finally:
        library.fesetenv(previous)
