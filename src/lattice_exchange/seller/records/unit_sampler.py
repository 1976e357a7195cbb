"""Secret Poisson samples of privacy units, with equally many rows for each unit.

The exchange can time a step, so its work must not depend on the sampled patients' record counts.
Every unit therefore fills `rows_per_unit` rows, which a noisy histogram decides.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.privacy.sampling import RandomBytes, sample_poisson_indices, sample_uniform
from lattice_exchange.privacy.sketch_budget import UNIT_SIZE_VARIANCE
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.seller.records.keys import Keys
from lattice_exchange.seller.records.record_index import NO_PATIENT

MAX_ROWS_PER_UNIT = 1_024
_UNIT_SIZES = 2 ** np.arange(MAX_ROWS_PER_UNIT.bit_length())
# Padding costs only time, so it lowers a size's utility less than omitted records do.
_PADDING_EXPONENT = 0.25
# Probabilities are integer multiples of 1 / _CERTAINTY, so no unit affects another's rounding.
_CERTAINTY = 2**32


class UnitSample(NamedTuple):
    """Arrays of shape (unit_count, rows_per_unit).

    Attributes:
        record_counts: How many of its unit's records a row represents. 0 for padding.
    """

    row_indices: IntArray
    record_counts: FloatArray


def count_units(patients: Keys) -> int:
    """Return the number of distinct patients, plus that of the records without one."""
    has_patient = patients != NO_PATIENT
    return len(np.unique(patients[has_patient])) + int((~has_patient).sum())


def draw_size_histogram(patients: Keys) -> tuple[int, ...]:
    """Return the noisy number of units whose record count rounds up to each power of 2."""
    has_patient = patients != NO_PATIENT
    _, record_counts = np.unique(patients[has_patient], return_counts=True)
    counts = np.bincount(_UNIT_SIZES[:-1].searchsorted(record_counts), minlength=len(_UNIT_SIZES))
    counts[0] += (~has_patient).sum()
    return tuple((counts + sample_discrete_gaussian(UNIT_SIZE_VARIANCE, len(counts))).tolist())


def select_rows_per_unit(histograms: Iterable[Sequence[int]]) -> int:
    """Return the power of 2 that best fits these results of `draw_size_histogram`."""
    counts = np.reshape(list(filter(None, histograms)), (-1, len(_UNIT_SIZES))).sum(axis=0)
    ratios = _UNIT_SIZES[:, None] / _UNIT_SIZES
    return int(_UNIT_SIZES[np.argmax(np.minimum(ratios, ratios**-_PADDING_EXPONENT) @ counts)])


class UnitSampler:
    """Groups rows into units: all records of one patient, or one record without a patient.

    A unit of over `rows_per_unit` records gives a fresh systematic sample in each step, which
    favors its smaller classes and represents all of its records without bias.

    Args:
        patients: The patient of each of `row_indices`.
        labels: Its class index.
    """

    def __init__(
        self, row_indices: IntArray, patients: Keys, labels: IntArray, rows_per_unit: int
    ) -> None:
        self.rows_per_unit, self.unit_count = rows_per_unit, len(row_indices)
        self._row_indices = row_indices
        self._has_groups = bool((patients != NO_PATIENT).any())
        if not self._has_groups:
            return
        order = np.lexsort((labels, patients))
        self._row_indices, patients, labels = row_indices[order], patients[order], labels[order]
        starts_unit = np.append(True, patients[1:] != patients[:-1]) | (patients == NO_PATIENT)
        starts_class = starts_unit | np.append(True, labels[1:] != labels[:-1])
        probabilities = _compute_probabilities(starts_unit, starts_class, rows_per_unit)
        self._record_counts = (_CERTAINTY / probabilities).astype(np.float32)
        self._row_stops = np.cumsum(probabilities)
        self._unit_bounds = np.append(
            (self._row_stops - probabilities)[starts_unit], self._row_stops[-1]
        )
        self.unit_count = len(self._unit_bounds) - 1

    def sample_units(self, sampling_rate: float, random_bytes: RandomBytes) -> UnitSample:
        """Include each unit with `sampling_rate`."""
        units = sample_poisson_indices(self.unit_count, sampling_rate, random_bytes)
        slots = np.arange(self.rows_per_unit)
        if not self._has_groups:
            return UnitSample(
                np.repeat(self._row_indices[units, None], len(slots), axis=1),
                np.tile((slots == 0).astype(np.float32), (len(units), 1)),
            )
        offsets = ((1 - sample_uniform(len(units), random_bytes)) * _CERTAINTY).astype(np.int64)
        points = (self._unit_bounds[units] + offsets)[:, None] + slots * _CERTAINTY
        positions = self._row_stops.searchsorted(points % self._row_stops[-1], side="right")
        is_record = points < self._unit_bounds[units + 1, None]
        return UnitSample(self._row_indices[positions], self._record_counts[positions] * is_record)


def _compute_probabilities(
    starts_unit: NDArray[np.bool_], starts_class: NDArray[np.bool_], rows_per_unit: int
) -> NDArray[np.int64]:
    """Return each row's inclusion probability. A unit's sum to at most `rows_per_unit`."""
    units, classes = np.cumsum(starts_unit) - 1, np.cumsum(starts_class) - 1
    divisors = np.bincount(units[starts_class])[units] * np.bincount(classes)[classes]
    divisors[np.bincount(units)[units] <= rows_per_unit] = 1
    return np.asarray(np.minimum(rows_per_unit * _CERTAINTY // divisors, _CERTAINTY))
