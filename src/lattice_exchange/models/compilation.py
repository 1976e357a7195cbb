"""Compilation of numerical loops with Numba, for the exact types in their annotations.

A kernel is compiled when its module is imported, so no request waits for the compiler. Sellers and
the SDK never import this module.
"""

import atexit
import inspect
import itertools
import math
import os
import pickle
import shutil
import tempfile
import warnings
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from types import CodeType
from typing import Annotated, Any, TypeAlias, TypeVar, cast

import numba
import numpy as np
from numba.core.codegen import get_host_cpu_features
from numba.extending import is_jitted
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray, IntArray

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])


def build_array_type(dtype: type, axis_count: int, *, is_mutable: bool = False) -> Any:
    """Return the annotation of a contiguous array parameter of a kernel."""
    return numba.types.Array(
        numba.from_dtype(np.dtype(dtype)), axis_count, "C", readonly=not is_mutable
    )


def build_tuple_type(annotation: Any, length: int) -> Any:
    """Return the annotation of a tuple of `length` parameters that each have `annotation`."""
    return numba.types.UniTuple(annotation.__metadata__[0], length)


Scalar: TypeAlias = Annotated[Any, numba.float32]
Index: TypeAlias = Annotated[int, numba.int64]
Indices: TypeAlias = Annotated[IntArray, build_array_type(np.int64, 1)]
Doubles: TypeAlias = Annotated[FloatArray, build_array_type(np.float64, 1)]
Vector: TypeAlias = Annotated[FloatArray, build_array_type(np.float32, 1)]
Matrix: TypeAlias = Annotated[FloatArray, build_array_type(np.float32, 2)]
DoubleMatrix: TypeAlias = Annotated[FloatArray, build_array_type(np.float64, 2)]
MutableDoubleMatrix: TypeAlias = Annotated[
    FloatArray, build_array_type(np.float64, 2, is_mutable=True)
]
Matrices: TypeAlias = Annotated[FloatArray, build_array_type(np.float32, 3)]
MutableVector: TypeAlias = Annotated[FloatArray, build_array_type(np.float32, 1, is_mutable=True)]
MutableMatrix: TypeAlias = Annotated[FloatArray, build_array_type(np.float32, 2, is_mutable=True)]
VectorPair: TypeAlias = Annotated[tuple[FloatArray, FloatArray], build_tuple_type(Vector, 2)]

CACHE_LINE_BYTES = 64
# Sums may be reordered, which vectorizes them. NaN and infinity keep their meaning.
_FAST_MATH_FLAGS = {"arcp", "contract", "nsz", "reassoc"}
# Numba raises these without a writable directory, on a full disk, and for a truncated cache file.
_CACHE_ERRORS = (RuntimeError, OSError, EOFError, pickle.UnpicklingError)
_FALLBACK_CACHE_VARIABLE = "LATTICE_FALLBACK_KERNEL_CACHE"
_MEMORY_DIRECTORY = "/dev/shm"

# By default LLVM uses only half of each AVX-512 register on Intel (journal/task-cost.md).
if numba.config.CPU_FEATURES is None and "+avx512f" in get_host_cpu_features():
    numba.config.CPU_FEATURES = get_host_cpu_features() + ",-prefer-256-bit"
HAS_512_BIT_REGISTERS = "+avx512f" in (numba.config.CPU_FEATURES or "")


def compile_kernel(
    function: FunctionT, *, is_inlined: bool = False, is_exact: bool = False
) -> FunctionT:
    """Compile `function`, whose parameters have this module's types. It checks no index.

    If an annotation lists several types, it is compiled for each.
    """
    parameters = inspect.signature(function).parameters.values()
    signatures = [*itertools.product(*(x.annotation.__metadata__ for x in parameters))]
    # Numba's cache only notices changes to the kernel's own file. Its entries have this name.
    dependencies = sorted({Path(__file__).read_bytes(), *_read_dependencies(function)})
    function.__qualname__ += f"_{zlib.crc32(b''.join(dependencies)):08x}"
    flags = False if is_exact else _FAST_MATH_FLAGS
    options = {"fastmath": flags, "error_model": "numpy", "forceinline": is_inlined}
    with suppress(*_CACHE_ERRORS):
        return cast(FunctionT, numba.njit(signatures, cache=True, **options)(function))
    if _FALLBACK_CACHE_VARIABLE not in os.environ:
        warnings.warn(
            "Numba's cache is unusable, so every start compiles; set NUMBA_CACHE_DIR to an empty, "
            "writable directory",
            stacklevel=1,
        )
    # A kernel rounds differently in the process that compiles it than in those that load it. A
    # node's workers must therefore load it, as those of its peers do.
    with suppress(*_CACHE_ERRORS), _use_fallback_cache():
        return cast(FunctionT, numba.njit(signatures, cache=True, **options)(function))
    return cast(FunctionT, numba.njit(signatures, **options)(function))


@contextmanager
def _use_fallback_cache() -> Iterator[None]:
    """Cache in a private directory, which child processes inherit and its creator deletes."""
    if _FALLBACK_CACHE_VARIABLE not in os.environ:
        # The default temporary directory may be on the disk that is full.
        parent = _MEMORY_DIRECTORY if os.access(_MEMORY_DIRECTORY, os.W_OK) else None
        path = tempfile.mkdtemp(prefix="lattice-kernels-", dir=parent)
        os.environ[_FALLBACK_CACHE_VARIABLE] = path
        atexit.register(shutil.rmtree, path, ignore_errors=True)
    previous_directory = numba.config.CACHE_DIR
    numba.config.CACHE_DIR = os.environ[_FALLBACK_CACHE_VARIABLE]
    try:
        yield
    finally:
        numba.config.CACHE_DIR = previous_directory


def compile_exact_kernel(function: FunctionT) -> FunctionT:
    """Like `compile_kernel`, but keep the order and the rounding of every float operation."""
    return compile_kernel(function, is_exact=True)


def compile_tile_operation(function: FunctionT) -> FunctionT:
    """Like `compile_kernel`, for a part of a tile kernel. It is inlined however long it is."""
    return compile_kernel(function, is_inlined=True)


def compile_tile_kernel(function: FunctionT) -> FunctionT:
    """Like `compile_kernel`, but vectorize adjacent scalar operations instead of loops.

    Only so can sums stay in registers along an inner loop. `function` must call only tile
    operations: a helper would get these settings too, and then no longer vectorize in a loop.
    """
    settings = numba.config.SLP_VECTORIZE, numba.config.LOOP_VECTORIZE
    numba.config.SLP_VECTORIZE, numba.config.LOOP_VECTORIZE = 1, 0
    try:
        return compile_kernel(function)
    finally:
        numba.config.SLP_VECTORIZE, numba.config.LOOP_VECTORIZE = settings


def compile_helper(function: FunctionT) -> FunctionT:
    """Make `function` callable from kernels, with the argument types of each call."""
    return cast(FunctionT, numba.njit(fastmath=_FAST_MATH_FLAGS, error_model="numpy")(function))


def compile_inline(function: FunctionT) -> FunctionT:
    """Like `compile_helper`, with each caller's flags. `function` may also take a kernel."""
    return cast(FunctionT, numba.njit(inline="always")(function))


def _read_dependencies(function: Callable[..., Any]) -> set[bytes]:
    """Return the source files and global constants of `function` and of its compiled callees."""
    dependencies = {Path(inspect.getfile(function)).read_bytes()}
    for name in _find_global_names(function.__code__) & function.__globals__.keys():
        if is_jitted(value := function.__globals__[name]):
            dependencies |= _read_dependencies(value.py_func)
        elif isinstance(value, int | float | tuple | np.generic | np.ndarray):
            dependencies.add(f"{name}={value!r}".encode())
        elif hasattr(value, "_fields"):
            dependencies.add(f"{name}{value._fields}".encode())
    return dependencies


def _find_global_names(code: CodeType) -> set[str]:
    nested_codes = (value for value in code.co_consts if isinstance(value, CodeType))
    return set(code.co_names).union(*map(_find_global_names, nested_codes))


def pack_floats(values: NDArray[Any]) -> FloatArray:
    """Return `values` as a contiguous float32 array, copying only if necessary."""
    return np.ascontiguousarray(values, np.float32)


def allocate_aligned(*shape: int, dtype: type = np.float32) -> NDArray[Any]:
    """Return an uninitialized array in which no vector load straddles a cache line."""
    size = math.prod(shape)
    memory: NDArray[Any] = np.empty(size + CACHE_LINE_BYTES, dtype)
    start = -memory.ctypes.data % CACHE_LINE_BYTES // memory.itemsize
    return memory[start : start + size].reshape(shape)


def allocate_zeros(dtype: type, *shape: int) -> NDArray[Any]:
    """Return zeros from `allocate_aligned`."""
    array = allocate_aligned(*shape, dtype=dtype)
    array.fill(0)
    return array


def copy_aligned(values: NDArray[Any]) -> FloatArray:
    """Return a copy of `values` from `allocate_aligned`."""
    aligned = allocate_aligned(*values.shape)
    aligned[...] = values
    return aligned


@compile_helper
def allocate_buffer(row_count: int, column_count: int) -> FloatArray:
    """Like `allocate_aligned`, for a matrix of zeros inside a kernel."""
    memory = np.zeros(row_count * column_count + CACHE_LINE_BYTES, np.float32)
    start = -np.int64(memory.ctypes.data) % CACHE_LINE_BYTES // memory.itemsize
    return memory[start : start + row_count * column_count].reshape(row_count, column_count)
