"""Applies DICOM lookup tables.

pydicom 3.0 keeps a table's indices in the type of its entries or of the pixels, where they wrap,
and reads a palette in the machine's byte order.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels.processing import apply_color_lut

from lattice_exchange.datasets.table import build_file_error

_COLORS = ("Red", "Green", "Blue")


def apply_grey_table(
    values: NDArray[Any], table: pydicom.Dataset, dataset: pydicom.Dataset
) -> NDArray[Any]:
    """Return the entries of `values` in `table`, a modality or VOI table of `dataset`."""
    entry_count, first_value, bit_count = descriptor = table.LUTDescriptor
    entries = _read_entries(table.LUTData, descriptor, dataset)
    if bit_count == 8 and entries.max() > 255:
        raise build_file_error(
            f"LUTDescriptor states entries of 8 bits, but LUTData has the entry {entries.max()}"
        )
    # Without explicit value representations, pydicom takes the sign from `PixelRepresentation`.
    # It is that of the rescaled values (PS3.3, section C.11.2.1.1).
    if first_value >= 2**15 and _has_signed_rescale(dataset):
        first_value -= 2**16
    return _look_up_values(values, entries, (entry_count, first_value))


def apply_palette(values: NDArray[Any], dataset: pydicom.Dataset) -> tuple[NDArray[Any], int]:
    """Return the RGB colors of `values`, and the value of full intensity."""
    descriptor = dataset.RedPaletteColorLookupTableDescriptor
    if "RedPaletteColorLookupTableData" in dataset:
        channels = (dataset[f"{color}PaletteColorLookupTableData"].value for color in _COLORS)
        entries = np.stack([_read_entries(x, descriptor, dataset) for x in channels], axis=1)
    else:  # A segmented palette.
        indices = descriptor[1] + np.arange(descriptor[0] or 2**16)
        entries = apply_color_lut(indices, dataset)[:, :3]
    # An entry of 8 bits may be padded to a word, in which some writers use the high byte.
    has_bytes = entries.itemsize == 1 or (descriptor[2] == 8 and entries.max() <= 255)
    return _look_up_values(values, entries, descriptor), 255 if has_bytes else 2**16 - 1


def _has_signed_rescale(dataset: pydicom.Dataset) -> bool:
    slope, intercept = dataset.get("RescaleSlope"), dataset.get("RescaleIntercept")
    if dataset.get("ModalityLUTSequence") or slope is None or intercept is None:
        return False
    return bool(intercept + min(0, slope * (2**dataset.BitsStored - 1)) < 0)


def _read_entries(data: Any, descriptor: Sequence[int], dataset: pydicom.Dataset) -> NDArray[Any]:
    entry_count = descriptor[0] or 2**16
    if isinstance(data, bytes):
        is_little_endian = dataset.file_meta.TransferSyntaxUID.is_little_endian
        entries = np.frombuffer(data, "<u2" if is_little_endian else ">u2").astype("<u2")
    else:
        entries = np.atleast_1d(np.array(data, "<u2"))
    if len(entries) >= entry_count:
        return entries[:entry_count]
    if len(entries) != (entry_count + 1) // 2:
        raise build_file_error(
            f"a lookup table's descriptor states {entry_count} entries of {descriptor[2]} bits, "
            f"but its data has {entries.nbytes} bytes"
        )
    return entries.view(np.uint8)[:entry_count]


def _look_up_values(
    values: NDArray[Any], entries: NDArray[Any], descriptor: Sequence[int]
) -> NDArray[Any]:
    return entries.take(values.astype(np.int64) - descriptor[1], axis=0, mode="clip")
