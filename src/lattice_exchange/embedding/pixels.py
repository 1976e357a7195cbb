"""Decodes JPEG, PNG and DICOM files to upright 8-bit RGB pixels."""

import io
import itertools
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from PIL import ExifTags, Image, UnidentifiedImageError
from pydicom.pixels.processing import apply_modality_lut, apply_voi_lut

from lattice_exchange.datasets.limits import require_at_most
from lattice_exchange.datasets.probes import detect_image_suffix
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.embedding.dicom_frames import decode_frame
from lattice_exchange.embedding.dicom_tables import apply_grey_table, apply_palette
from lattice_exchange.embedding.png_chunks import (
    PNG_BIT_DEPTH_OFFSET,
    PNG_SIGNATURE,
    remove_unused_chunks,
)
from lattice_exchange.protocol.errors import LatticeError

Pixels = NDArray[np.uint8]

MAX_PIXEL_COUNT = 80_000_000
_IMAGE_ATTRIBUTE_GROUP = 0x0028
# An enhanced image has its rescaling and its window in these. The later ones take precedence.
_FUNCTIONAL_GROUPS = ("SharedFunctionalGroupsSequence", "PerFrameFunctionalGroupsSequence")
_GREY_MACROS = ("PixelValueTransformationSequence", "FrameVOILUTSequence")
_STRIP_PIXEL_COUNT = 2**19
# Pillow's blocks have up to 16 MiB, so these hold an image of 16 megapixels.
_CACHED_BLOCKS_PER_THREAD = 4
_TRANSPOSITIONS = {
    2: Image.Transpose.FLIP_LEFT_RIGHT,
    3: Image.Transpose.ROTATE_180,
    4: Image.Transpose.FLIP_TOP_BOTTOM,
    5: Image.Transpose.TRANSPOSE,
    6: Image.Transpose.ROTATE_270,
    7: Image.Transpose.TRANSVERSE,
    8: Image.Transpose.ROTATE_90,
}
# "DICM", or the group of a first data element.
_BARE_DICOM_PREFIXES = (b"DICM", b"\x02\x00", b"\x08\x00", b"\x00\x08")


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
        if content.startswith(_BARE_DICOM_PREFIXES):
            raise build_file_error(
                "the file may be DICOM data, but lacks the 128-byte preamble and the prefix "
                "'DICM': export it as a DICOM Part 10 file"
            ) from None
        raise build_file_error("the file is not a JPEG, PNG or DICOM image") from None
    except Exception as error:  # The decoders raise many exception types for corrupt input.
        raise build_file_error(f"cannot decode the image: {' '.join(str(error).split())}") from None


def _decode_jpeg_or_png(content: bytes) -> Pixels:
    if content.startswith(PNG_SIGNATURE):
        content = remove_unused_chunks(content)
    image: Image.Image = Image.open(io.BytesIO(content), formats=("JPEG", "PNG"))
    require_at_most("the pixel count", image.width * image.height, MAX_PIXEL_COUNT)
    image.load()
    # `ImageOps.exif_transpose` would also write all other tags again, and fail on unusual ones.
    transposition = _TRANSPOSITIONS.get(image.getexif().get(ExifTags.Base.Orientation, 1))
    if image.format == "PNG":
        image = _convert_png_depth(image, content)
    if transposition is not None:
        image = image.transpose(transposition)
    return convert_to_rgb(image)


def convert_to_rgb(image: Image.Image) -> Pixels:
    """Return the pixels of `image`, drawn on white."""
    if image.has_transparency_data:
        image = Image.alpha_composite(Image.new("RGBA", image.size, "white"), image.convert("RGBA"))
    return _copy_pixels(image if image.mode == "RGB" else image.convert("RGB"))


def _convert_png_depth(image: Image.Image, content: bytes) -> Image.Image:
    """Return `image` with 8 bits a sample, and with its transparent color at that depth."""
    bit_depth, color = content[PNG_BIT_DEPTH_OFFSET], image.info.get("transparency")
    if bit_depth != 16 or (color is None and image.mode != "I;16"):
        return image
    values = np.asarray(image)
    if image.mode == "RGB":  # Pillow keeps only the high bytes, or in this mode the low ones.
        low_bytes = Image.open(io.BytesIO(content), formats=("PNG",))
        low_bytes.tile = [tile._replace(args="RGB;16L") for tile in low_bytes.tile]
        values = values.astype(np.uint16) << 8 | np.asarray(low_bytes)
    pixels = (values >> 8).astype(np.uint8)  # `convert` would clip the values at 255.
    if color is not None:
        pixels[np.atleast_3d(values == color).all(axis=2)] = 255
    return Image.fromarray(pixels)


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


def read_dicom(content: bytes) -> pydicom.Dataset:
    """Return the data set of a DICOM file, without its empty image attributes."""
    dataset = pydicom.dcmread(io.BytesIO(content))
    for element in dataset.group_dataset(_IMAGE_ATTRIBUTE_GROUP):
        if element.is_empty:  # pydicom applies its defaults only to absent attributes.
            del dataset[element.tag]
    return dataset


def _decode_dicom(content: bytes) -> Pixels:
    dataset = read_dicom(content)
    _collect_frame_attributes(dataset)
    if "Rows" not in dataset:
        raise build_file_error("the DICOM file has no image")
    if (frame_count := int(dataset.get("NumberOfFrames") or 1)) != 1:
        raise build_file_error(f"expected a DICOM file with 1 frame, got {frame_count}")
    require_at_most("the pixel count", dataset.Rows * dataset.Columns, MAX_PIXEL_COUNT)
    values = decode_frame(dataset)
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        colors, maximum = apply_palette(values, dataset)
        return scale_to_bytes(colors, 0, maximum)
    if values.ndim == 3:
        return scale_to_bytes(values, 0, 2**dataset.BitsStored - 1)
    grey = _apply_grey_transforms(values, dataset)
    if dataset.PhotometricInterpretation == "MONOCHROME1":
        grey = np.invert(grey)
    elif dataset.get("PresentationLUTShape") == "INVERSE":
        raise build_file_error("PresentationLUTShape INVERSE contradicts MONOCHROME2")
    return np.repeat(grey[..., None], 3, axis=2)


def _collect_frame_attributes(dataset: pydicom.Dataset) -> None:
    """Put the only frame's attributes at the top level of `dataset`, where pydicom reads them."""
    for groups_name, macro_name in itertools.product(_FUNCTIONAL_GROUPS, _GREY_MACROS):
        groups = (dataset.get(groups_name) or [pydicom.Dataset()])[0]
        macro = (groups.get(macro_name) or [pydicom.Dataset()])[0]
        for element in macro.group_dataset(_IMAGE_ATTRIBUTE_GROUP):
            if not element.is_empty:
                dataset.add(element)
    if "RescaleSlope" in dataset or "RescaleIntercept" in dataset:  # pydicom needs both.
        dataset.setdefault("RescaleSlope", 1)
        dataset.setdefault("RescaleIntercept", 0)


def _apply_grey_transforms(stored_values: NDArray[Any], dataset: pydicom.Dataset) -> Pixels:
    """Apply the modality transform, and then the first lookup table or window."""
    if tables := dataset.get("ModalityLUTSequence"):
        values = apply_grey_table(stored_values, tables[0], dataset)
    else:
        values = apply_modality_lut(stored_values, dataset)
    if tables := dataset.get("VOILUTSequence"):
        maximum = 2 ** tables[0].LUTDescriptor[2] - 1
        return scale_to_bytes(apply_grey_table(values, tables[0], dataset), 0, maximum)
    return apply_window(values, stored_values, dataset)


def apply_window(
    values: NDArray[Any], stored_values: NDArray[Any], dataset: pydicom.Dataset
) -> Pixels:
    """Map `values`, the rescaled `stored_values`, to 8 bits by the first window or their range."""
    if dataset.get("WindowCenter") is not None and dataset.get("WindowWidth"):
        with np.errstate(over="ignore"):  # A sigmoid window saturates.
            # A negative `RescaleSlope` reverses pydicom's output range.
            black_level, white_level = apply_voi_lut(np.array([-np.inf, np.inf]), dataset)
            return scale_to_bytes(apply_voi_lut(values, dataset), black_level, white_level)
    if stored_values.dtype == np.uint8 and np.array_equal(values, stored_values):
        return scale_to_bytes(stored_values, 0, 2**dataset.BitsStored - 1)
    return scale_to_bytes(values, float(values.min()), float(values.max()))


def scale_to_bytes(values: NDArray[Any], minimum: float, maximum: float) -> Pixels:
    """Map the range from `minimum` to `maximum` to 8 bits, and clip the other `values`."""
    if values.dtype == np.uint8 and (minimum, maximum) == (0, 255):
        return values
    scaled = (values.astype(np.float32) - minimum) * (255 / ((maximum - minimum) or 1))
    return np.asarray(scaled.round().clip(0, 255), np.uint8)
