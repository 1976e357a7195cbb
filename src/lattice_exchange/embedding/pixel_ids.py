"""Hashes an image for its record ID. A clinic's budgets and erasures need that ID to stay the same.

So the hash covers the pixels that release 0.4.0 decoded, also where those were wrong.
"""

import hashlib
import io

import numpy as np
from PIL import Image, ImageOps
from pydicom.pixels.processing import apply_color_lut, apply_modality_lut, apply_voi_lut

from lattice_exchange.datasets.probes import detect_image_suffix
from lattice_exchange.embedding.pixels import (
    Pixels,
    apply_window,
    convert_to_rgb,
    read_dicom,
    scale_to_bytes,
)
from lattice_exchange.embedding.png_chunks import (
    PNG_BIT_DEPTH_OFFSET,
    PNG_SIGNATURE,
    remove_unused_chunks,
)


def hash_image(content: bytes, pixels: Pixels) -> str:
    """Return the hash of the image file `content`, for which `decode_pixels` gave `pixels`."""
    former = _decode_former_pixels(content)
    # A blank result would give different images one ID.
    if former is not None and (former != former[0, 0]).any():
        pixels = former
    digest = hashlib.sha256(f"{pixels.shape[0]}x{pixels.shape[1]}\0".encode())
    digest.update(pixels.ravel().data)
    return digest.hexdigest()


def _decode_former_pixels(content: bytes) -> Pixels | None:
    """Return the pixels of 0.4.0, or None if it failed or the format's decoding is unchanged."""
    try:
        if detect_image_suffix(content) == ".dcm":
            return _decode_former_dicom(content)
        if content.startswith(PNG_SIGNATURE) and content[PNG_BIT_DEPTH_OFFSET] == 16:
            return _decode_former_png(content)
    except MemoryError:
        raise
    except Exception:  # The decoders raise many exception types, and 0.4.0 then wrote no record.
        return None
    return None


def _decode_former_png(content: bytes) -> Pixels:
    image: Image.Image = Image.open(io.BytesIO(remove_unused_chunks(content)), formats=("PNG",))
    ImageOps.exif_transpose(image, in_place=True)
    if image.mode == "I;16":
        image = Image.fromarray((np.asarray(image) >> 8).astype(np.uint8))
    return convert_to_rgb(image)


def _decode_former_dicom(content: bytes) -> Pixels:
    dataset = read_dicom(content)
    stored_values = dataset.pixel_array
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        colors = apply_color_lut(stored_values, dataset)[..., :3]
        return scale_to_bytes(colors, 0, np.iinfo(colors.dtype).max)
    if stored_values.ndim == 3:
        return scale_to_bytes(stored_values, 0, 2**dataset.BitsStored - 1)
    values = apply_modality_lut(stored_values, dataset)
    if tables := dataset.get("VOILUTSequence"):
        maximum = 2 ** tables[0].LUTDescriptor[2] - 1
        grey = scale_to_bytes(apply_voi_lut(values.astype(np.int64), dataset), 0, maximum)
    else:
        grey = apply_window(values, stored_values, dataset)
    if dataset.PhotometricInterpretation == "MONOCHROME1":
        grey = np.invert(grey)
    return np.repeat(grey[..., None], 3, axis=2)
