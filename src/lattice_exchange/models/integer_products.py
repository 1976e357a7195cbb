"""Exact products of 8-bit matrices by ONNX Runtime, on the calling thread.

With VNNI they are about seven times as fast as in float32. The left operand must be at most
`MAX_CODE`: larger values saturate the AVX2 kernel's 16-bit sums, and the result would then depend
on the processor. A session starts no thread, so it survives a fork.
"""

import functools
import os
from typing import Annotated, Any, Literal, TypeAlias

import numpy as np
from numpy import float32, int32, uint32
from numpy.typing import NDArray
from onnx import TensorProto, helper

from lattice_exchange.models.compilation import (
    Matrix,
    MutableMatrix,
    build_array_type,
    compile_exact_kernel,
    compile_inline,
)

# ONNX Runtime uploads usage events to its vendor, unless this is set before it is imported.
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")

import onnxruntime

MAX_CODE = 127
# A signed left operand is stored with this offset.
ZERO_POINT, MAX_OFFSET_CODE = 64, 63
# Added to a range, so that the inverse of a step is finite.
MIN_RANGE = float32(1e-30)

LeftCodes: TypeAlias = Annotated[NDArray[np.uint8], build_array_type(np.uint8, 2, is_mutable=True)]
RightCodes: TypeAlias = Annotated[NDArray[np.int8], build_array_type(np.int8, 2, is_mutable=True)]
Sums: TypeAlias = Annotated[NDArray[int32], build_array_type(int32, 2, is_mutable=True)]

_ELEMENT_TYPES = {"left": TensorProto.UINT8, "right": TensorProto.INT8, "sums": TensorProto.INT32}


class IntegerProduct:
    """Writes `(left - zero_point) @ right` to `sums`. It keeps the three contiguous buffers."""

    def __init__(
        self,
        left: LeftCodes,
        right: RightCodes,
        sums: Sums,
        *,
        zero_point: int = 0,
        transposed: Literal["left", "right", "sums"] | None = None,
    ) -> None:
        """The buffer that `transposed` names holds the transpose of its matrix."""
        self._session = _get_session(zero_point, transposed)
        self._buffers: list[NDArray[Any]] = [left, right, sums]
        self._binding = self._session.io_binding()
        for name, array in zip(_ELEMENT_TYPES, self._buffers, strict=True):
            if not array.flags.c_contiguous:
                raise ValueError(f"{name} must be contiguous, got strides of {array.strides}")
            bind = self._binding.bind_output if name == "sums" else self._binding.bind_input
            bind(name, "cpu", 0, array.dtype, array.shape, array.ctypes.data)

    def run(self) -> None:
        """Multiply the current contents of the buffers."""
        self._session.run_with_iobinding(self._binding)


@functools.cache
def _get_session(zero_point: int, transposed: str | None) -> Any:
    names = ["transposed" if name == transposed else name for name in _ELEMENT_TYPES]
    nodes = [helper.make_node("MatMulInteger", [*names[:2], "zero_point"], names[2:])]
    if transposed == "sums":
        nodes.append(helper.make_node("Transpose", ["transposed"], [transposed]))
    elif transposed:
        nodes.insert(0, helper.make_node("Transpose", [transposed], ["transposed"]))
    *inputs, output = (
        helper.make_tensor_value_info(name, element_type, [None, None])
        for name, element_type in _ELEMENT_TYPES.items()
    )
    constant = helper.make_tensor("zero_point", TensorProto.UINT8, [], [zero_point])
    graph = helper.make_graph(nodes, "product", inputs, [output], [constant])
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 13)], ir_version=8)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    return onnxruntime.InferenceSession(
        model.SerializeToString(), options, providers=["CPUExecutionProvider"]
    )


@compile_inline
def get_magnitude_bits(value: Any) -> Any:
    """Return an integer that is ordered as `abs(value)`. LLVM vectorizes no maximum of floats."""
    return int32(float32(value).view(int32) & 0x7FFFFFFF)


@compile_inline
def compute_step(magnitude_bits: Any, max_code: int) -> Any:
    """Return the value of one code, if the magnitude with `magnitude_bits` gets `max_code`."""
    return (int32(magnitude_bits).view(float32) + MIN_RANGE) / float32(max_code)


@compile_inline
def round_to_code(value: Any) -> Any:
    """Return the nearest integer."""
    return int32(np.rint(value))


@compile_exact_kernel
def quantize_rows(rows: Matrix, codes: LeftCodes, scales: MutableMatrix) -> None:
    """Write `codes`, and each row's step and zero code to `scales`."""
    for index in range(len(rows)):
        row, row_codes, upper, lower = rows[index], codes[index], int32(0), uint32(1 << 31)
        for column in range(len(row)):
            upper = int32(max(upper, float32(row[column]).view(int32)))
            lower = uint32(max(lower, float32(row[column]).view(uint32)))
        minimum = uint32(lower).view(float32)
        # One code is spare, because the zero code is rounded.
        step = (int32(upper).view(float32) - minimum + MIN_RANGE) / float32(MAX_CODE - 1)
        scale = float32(1) / step
        zero_code = round_to_code(-minimum * scale)
        for column in range(len(row)):
            row_codes[column] = int32(round_to_code(row[column] * scale) + zero_code)
        scales[index, 0], scales[index, 1] = step, zero_code
