"""Public images with the encoder's features, against which a party checks its own pipeline."""

from pathlib import Path, PureWindowsPath

import msgspec
import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames, build_file_error

MAX_PROBE_COUNT = 32
# journal/image-embedding.md has the errors of equivalent and of wrong pipelines.
MAX_RELATIVE_ERROR = 0.04
# The reader requires a label, so the record ID takes that role.
_COLUMNS = ColumnNames(label="record_id", excluded=("label",), has_optional_exclusions=True)


class Probe(msgspec.Struct, frozen=True):
    """The content of an image file, and its features."""

    content: bytes
    features: list[float]


class ProbeComparison(msgspec.Struct, frozen=True):
    """`relative_error` is the norm of the difference over the norm of the published features."""

    probe: str
    relative_error: float
    is_match: bool


class ProbeSet(msgspec.Struct, frozen=True):
    """The probe file of a schema, as MessagePack."""

    probes: list[Probe]
    format_version: int = 1

    def list_names(self) -> list[str]:
        """Return the name of each probe, which is its file name without the extension."""
        return [f"probe-{index:02d}" for index in range(len(self.probes))]

    def write_images(self, directory: str | Path) -> list[Path]:
        """Write the image files to `directory`, and return their paths in order."""
        Path(directory).mkdir(parents=True, exist_ok=True)
        paths = []
        for name, probe in zip(self.list_names(), self.probes, strict=True):
            paths.append(Path(directory, name + detect_image_suffix(probe.content)))
            paths[-1].write_bytes(probe.content)
        return paths

    def compare_features(self, source: object) -> list[ProbeComparison]:
        """Compare a party's features of the probe images with the published ones.

        Args:
            source: A matrix or NPY file with the rows in the order of the probes, or a table whose
                column `record_id` has their names.
        """
        expected = np.array([probe.features for probe in self.probes])
        distances = np.linalg.norm(self._read_features(source) - expected, axis=1)
        errors = distances / np.maximum(np.linalg.norm(expected, axis=1), np.finfo(np.float32).tiny)
        return [
            ProbeComparison(name, error, error <= MAX_RELATIVE_ERROR)
            for name, error in zip(self.list_names(), errors.tolist(), strict=True)
        ]

    def _read_features(self, source: object) -> NDArray[np.float32]:
        names, width = self.list_names(), len(self.probes[0].features)
        is_npy_file = isinstance(source, str | Path) and Path(source).suffix.lower() == ".npy"
        if is_npy_file or isinstance(source, np.ndarray):
            return read_table((source, np.array(names)), expected_width=width).features
        table = read_table(source, columns=_COLUMNS, expected_width=width)
        row_names = [PureWindowsPath(str(label)).stem for label in table.labels]
        if sorted(row_names) != names:
            raise build_file_error(
                f"expected one row for each record_id from {names[0]} to {names[-1]}"
            )
        return table.features[np.argsort(row_names)]


def detect_image_suffix(content: bytes) -> str:
    """Return the extension for `content`, assuming that it is DICOM, PNG or JPEG."""
    if content[128:132] == b"DICM":
        return ".dcm"
    return ".png" if content.startswith(b"\x89PNG") else ".jpg"
