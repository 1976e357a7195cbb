"""A tiny ONNX encoder, and generated images whose class it can tell."""

import io

import numpy as np
from onnx import TensorProto, helper, numpy_helper
from PIL import Image

GRID_SIZE = 4


def build_encoder_model(seed=0, width=16):
    """Return a model that resizes an image to a small grid, and projects that at random."""
    weights = np.random.default_rng(seed).normal(size=(3 * GRID_SIZE**2, width)) / 255
    graph = helper.make_graph(
        [
            helper.make_node("Cast", ["pixels"], ["values"], to=TensorProto.FLOAT),
            helper.make_node("Resize", ["values", "", "", "sizes"], ["grid"], mode="linear"),
            helper.make_node("Flatten", ["grid"], ["row"]),
            helper.make_node("MatMul", ["row", "weights"], ["features"]),
        ],
        "encoder",
        [helper.make_tensor_value_info("pixels", TensorProto.UINT8, [1, "height", "width", 3])],
        [helper.make_tensor_value_info("features", TensorProto.FLOAT, [1, width])],
        [
            numpy_helper.from_array(weights.astype(np.float32), "weights"),
            numpy_helper.from_array(np.array([1, GRID_SIZE, GRID_SIZE, 3]), "sizes"),
        ],
    )
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 18)], ir_version=10)


def generate_pixels(seed, shape=(6, 8, 3)):
    """Return uniformly random 8-bit pixels."""
    return np.random.default_rng(seed).integers(0, 256, shape, np.uint8)


def generate_class_pixels(class_index, random):
    """Return the faint pattern of `class_index` under strong noise."""
    shape = (GRID_SIZE, GRID_SIZE, 3)
    grid = np.random.default_rng(class_index).normal(128, 9, shape) + random.normal(0, 30, shape)
    return grid.clip(0, 255).astype(np.uint8).repeat(4, axis=0).repeat(6, axis=1)


def encode_image(image, image_format="PNG", **options):
    """Return the file content of a Pillow image or an array."""
    buffer = io.BytesIO()
    image = Image.fromarray(image) if isinstance(image, np.ndarray) else image
    image.save(buffer, image_format, **options)
    return buffer.getvalue()
