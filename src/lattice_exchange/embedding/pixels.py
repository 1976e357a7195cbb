"""Decodes JPEG, PNG and DICOM files to upright 8-bit RGB pixels."""

import io
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from PIL import Image, ImageOps, UnidentifiedImageError
from pydicom.pixels.processing import apply_color_lut, apply_modality_lut, apply_voi_lut

from lattice_exchange.datasets.limits import require_at_most
from lattice_exchange.datasets.probes import detect_image_suffix
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.errors import LatticeError

Pixels = NDArray[np.uint8]

MAX_PIXEL_COUNT = 80_000_000
_IMAGE_ATTRIBUTE_GROUP = 0x0028
_STRIP_PIXEL_COUNT = 2**19
# Pillow's blocks have up to 16 MiB, so these hold an image of 16 megapixels.
_CACHED_BLOCKS_PER_THREAD = 4


def enable_buffer_reuse(thread_count: int) -> None:
    """Let Pillow keep its freed buffers in this process, which saves their page faults."""
    Image.core.set_blocks_max(_CACHED_BLOCKS_PER_THREAD * thread_count)  # type: ignore[attr-defined]


def decode_pixels(content: bytes) -> Pixels:
    """Return the image in `content` with shape (height, width, 3), or raise `LatticeError`."""
    is_dicom = detect_image_suffix(content) == ".dcm"
    try:
        return _decode_dicom(content) if is_dicom else _decode_jpeg_or_png(content)
    except (LatticeError, MemoryError):
        raise
    except UnidentifiedImageError:
        raise build_file_error("the file is not a JPEG, PNG or DICOM image") from None
    except Exception as error:  # The decoders raise many exception types for corrupt input.
        raise build_file_error(f"cannot decode the image: {' '.join(str(error).split())}") from None


def _decode_jpeg_or_png(content: bytes) -> Pixels:
    image: Image.Image = Image.open(io.BytesIO(content), formats=("JPEG", "PNG"))
    require_at_most("the pixel count", image.width * image.height, MAX_PIXEL_COUNT)
    ImageOps.exif_transpose(image, in_place=True)
    if image.mode == "I;16":  # `convert` would clip the values at 255.
        image = Image.fromarray((np.asarray(image) >> 8).astype(np.uint8))
    if image.has_transparency_data:
        image = Image.alpha_composite(Image.new("RGBA", image.size, "white"), image.convert("RGBA"))
    return _copy_pixels(image if image.mode == "RGB" else image.convert("RGB"))


def _copy_pixels(image: Image.Image) -> Pixels:
    """Return `np.asarray(image)`, which for a large image would fill two fresh buffers."""
    width, height = image.size
    if (strip_height := _STRIP_PIXEL_COUNT // width + 1) >= height:
        return np.asarray(image)
    pixels = np.empty((height, width, 3), np.uint8)
    for top in range(0, height, strip_height):
        bottom = min(top + strip_height, height)
        pixels[top:bottom] = np.asarray(image.crop((0, top, width, bottom)))
    return pixels


def _decode_dicom(content: bytes) -> Pixels:
    dataset = pydicom.dcmread(io.BytesIO(content))
    for element in dataset.group_dataset(_IMAGE_ATTRIBUTE_GROUP):
        if element.is_empty:  # pydicom applies its defaults only to absent attributes.
            del dataset[element.tag]
    if "Rows" not in dataset:
        raise build_file_error("the DICOM file has no image")
    if (frame_count := int(dataset.get("NumberOfFrames") or 1)) != 1:
        raise build_file_error(f"expected a DICOM file with 1 frame, got {frame_count}")
    require_at_most("the pixel count", dataset.Rows * dataset.Columns, MAX_PIXEL_COUNT)
    values = dataset.pixel_array  # pydicom converts YCbCr to RGB.
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        colors = apply_color_lut(values, dataset)[..., :3]
        return _scale_to_bytes(colors, 0, np.iinfo(colors.dtype).max)
    if values.ndim == 3:
        return _scale_to_bytes(values, 0, 2**dataset.BitsStored - 1)
    grey = _apply_grey_transforms(values, dataset)
    if dataset.PhotometricInterpretation == "MONOCHROME1":
        grey = np.invert(grey)
    return np.repeat(grey[..., None], 3, axis=2)


def _apply_grey_transforms(stored_values: NDArray[Any], dataset: pydicom.Dataset) -> Pixels:
    """Apply the modality transform, and then the first lookup table or window."""
    values = apply_modality_lut(stored_values, dataset)
    if dataset.get("VOILUTSequence"):
        bit_count = dataset.VOILUTSequence[0].LUTDescriptor[2]
        return _scale_to_bytes(apply_voi_lut(values.astype(np.int64), dataset), 0, 2**bit_count - 1)
    if dataset.get("WindowCenter") is not None and dataset.get("WindowWidth"):
        with np.errstate(over="ignore"):  # A sigmoid window saturates.
            # A negative `RescaleSlope` reverses pydicom's output range.
            black_level, white_level = apply_voi_lut(np.array([-np.inf, np.inf]), dataset)
            return _scale_to_bytes(apply_voi_lut(values, dataset), black_level, white_level)
    if stored_values.dtype == np.uint8 and np.array_equal(values, stored_values):
        return _scale_to_bytes(stored_values, 0, 2**dataset.BitsStored - 1)
    return _scale_to_bytes(values, float(values.min()), float(values.max()))


def _scale_to_bytes(values: NDArray[Any], minimum: float, maximum: float) -> Pixels:
    if values.dtype == np.uint8 and (minimum, maximum) == (0, 255):
        return values
    scaled = (values.astype(np.float32) - minimum) * (255 / ((maximum - minimum) or 1))
    return np.asarray(scaled.round().clip(0, 255), np.uint8)
