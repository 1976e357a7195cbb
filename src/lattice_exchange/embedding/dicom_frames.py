"""Decodes a DICOM frame, and refuses attributes that contradict its JPEG stream."""

import io
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from PIL import Image, UnidentifiedImageError
from PIL.JpegImagePlugin import JpegImageFile
from pydicom import uid
from pydicom.encaps import get_frame
from pydicom.pixels.utils import get_expected_length, pixel_array

from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.errors import LatticeError

_JPEG_SYNTAXES = (uid.JPEGBaseline8Bit, uid.JPEGExtended12Bit)
_JPEG_2000_SYNTAXES = (uid.JPEG2000Lossless, uid.JPEG2000)
# pydicom returns these without a conversion to RGB.
_UNCONVERTED_INTERPRETATIONS = ("YBR_PARTIAL_420", "YBR_PARTIAL_422", "HSV", "ARGB", "CMYK")
_JPEG_2000_INTERPRETATIONS = ("YBR_ICT", "YBR_RCT")
_CODESTREAM_START, _CODING_STYLE_MARKER = b"\xff\x4f\xff\x51", b"\xff\x52"
_COLOR_TRANSFORM_OFFSET = 8
# Besides the longest one. Each costs two passes over the frame.
_MAX_STRIDE_COUNT = 16


def decode_frame(dataset: pydicom.Dataset) -> NDArray[Any]:
    """Return the stored values of the only frame, or its RGB colors if it has three samples."""
    syntax, interpretation = dataset.file_meta.TransferSyntaxUID, dataset.PhotometricInterpretation
    if interpretation in _UNCONVERTED_INTERPRETATIONS or (
        interpretation in _JPEG_2000_INTERPRETATIONS and syntax not in uid.JPEG2000TransferSyntaxes
    ):
        raise build_file_error(
            f"PhotometricInterpretation {interpretation} is not supported in {syntax.name}"
        )
    if not syntax.is_encapsulated and "PixelData" in dataset:
        _require_native_layout(dataset)
    if syntax not in (*_JPEG_SYNTAXES, *_JPEG_2000_SYNTAXES):
        return dataset.pixel_array
    dataset.PlanarConfiguration = 0  # The stream has its own order (PS3.5, section 8.2).
    frame = get_frame(dataset.PixelData, 0, number_of_frames=1)
    try:
        image = Image.open(io.BytesIO(frame), formats=("JPEG", "JPEG2000"))
    except UnidentifiedImageError:  # pydicom names the plugin that a 12-bit stream needs.
        return dataset.pixel_array
    expected_shape = (dataset.Rows, dataset.Columns, dataset.SamplesPerPixel)
    if (shape := (image.height, image.width, len(image.getbands()))) != expected_shape:
        raise build_file_error(
            f"Rows, Columns and SamplesPerPixel are {expected_shape}, but the frame has {shape}"
        )
    if image.mode != "RGB":
        return dataset.pixel_array
    if not isinstance(image, JpegImageFile):
        if interpretation.startswith("YBR_FULL") and _has_color_transform(frame):
            raise _build_color_error(interpretation)
        return dataset.pixel_array
    return _decode_jpeg_colors(image, dataset)


def _require_native_layout(dataset: pydicom.Dataset) -> None:
    """Refuse further rows, columns or high bits, which pydicom would discard. Remove padding."""
    expected_bytes = get_expected_length(dataset)
    excess_bytes = len(dataset.PixelData) - expected_bytes
    pixel_bytes = dataset.SamplesPerPixel * dataset.BitsAllocated // 8
    is_excess = excess_bytes >= max(min(dataset.Rows, dataset.Columns) * pixel_bytes, 2)
    # pydicom itself handles a frame that is not subsampled, although its interpretation says so.
    if is_excess and dataset.PhotometricInterpretation != "YBR_FULL_422":
        data = dataset.PixelData
        # pydicom would return long padding as further frames.
        dataset.PixelData = data[: expected_bytes + expected_bytes % 2]
        if any(data[expected_bytes:]) or _has_larger_frame(dataset, len(data)):
            raise build_file_error(
                f"Rows and Columns are {dataset.Rows} and {dataset.Columns}, but PixelData has "
                f"{excess_bytes} further bytes"
            )
    if dataset.get("HighBit", 0) >= dataset.BitsStored and not np.array_equal(
        pixel_array(dataset, raw=True), pixel_array(dataset, raw=True, correct_unused_bits=False)
    ):
        raise build_file_error(
            f"HighBit {dataset.HighBit} with BitsStored {dataset.BitsStored} is not supported"
        )


def _has_larger_frame(dataset: pydicom.Dataset, byte_count: int) -> bool:
    """Return whether a frame within `byte_count` bytes has more similar adjacent rows or planes.

    The length alone cannot tell padding from the black last rows of such a frame.
    """
    row_count, column_count = dataset.Rows, dataset.Columns
    pixel_count = 8 * byte_count // (dataset.SamplesPerPixel * dataset.BitsAllocated)
    values = pixel_array(dataset, raw=True).reshape(-1, dataset.SamplesPerPixel).astype(np.float32)
    if _has_better_stride(values, range(column_count, pixel_count // row_count + 1)):
        return True
    plane_sizes = range(row_count * column_count, pixel_count + 1, column_count)
    is_planar = dataset.SamplesPerPixel > 1 and dataset.get("PlanarConfiguration") == 1
    return is_planar and _has_better_stride(values.T.ravel(), plane_sizes)


def _has_better_stride(values: NDArray[np.float32], strides: range) -> bool:
    """Return whether `values` differ less at a later one of `strides` than at the first."""
    for stride in (*strides[1:-1][:_MAX_STRIDE_COUNT], strides[-1]):
        pair_count = max(len(values) - stride, 0)
        stated_difference, other_difference = (
            np.abs(values[offset : offset + pair_count] - values[:pair_count]).sum()
            for offset in (strides[0], stride)
        )
        if other_difference < stated_difference:
            return True
    return False


def _decode_jpeg_colors(image: JpegImageFile, dataset: pydicom.Dataset) -> NDArray[Any]:
    """A JFIF segment, an Adobe segment or the components' names take precedence, if they agree."""
    interpretation, transform = dataset.PhotometricInterpretation, image.info.get("adobe_transform")
    is_rgb, has_jfif = interpretation == "RGB", "jfif" in image.info
    component_names = bytes(layer[0] for layer in image.layer)
    has_rgb_names = component_names.upper() == b"RGB"
    if transform is None:
        is_subsampled = len({layer[1:3] for layer in image.layer}) > 1
        is_contradicted = is_rgb and is_subsampled and not (has_jfif or has_rgb_names)
    else:  # The transform 0 states RGB, but the decoder prefers JFIF, which states YCbCr.
        is_contradicted = transform == 0 and (is_rgb or has_rgb_names) == has_jfif
    if is_contradicted:
        raise _build_color_error(interpretation)
    if transform is not None or (component_names == b"RGB" and not has_jfif):
        return np.asarray(image)  # It is RGB already, and pydicom would convert it again.
    return dataset.pixel_array


def _has_color_transform(frame: bytes) -> bool:
    """Return whether a JPEG 2000 decoder converts the components of `frame` to RGB."""
    start = frame.index(_CODESTREAM_START) + 2
    while not frame.startswith(_CODING_STYLE_MARKER, start) and start < len(frame):
        start += 2 + int.from_bytes(frame[start + 2 : start + 4])
    return bool(frame[start + _COLOR_TRANSFORM_OFFSET])


def _build_color_error(interpretation: str) -> LatticeError:
    return build_file_error(
        f"PhotometricInterpretation is {interpretation}, but the JPEG frame has another color space"
    )
