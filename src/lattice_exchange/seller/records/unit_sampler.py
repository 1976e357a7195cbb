"""Secret Poisson samples of privacy units."""

import numpy as np

from lattice_exchange.privacy.sampling import RandomBytes, sample_poisson_indices, sample_uniform
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.seller.records.record_index import NO_PATIENT, Entries


class UnitSampler:
    """Groups rows into units: all records of one patient, or one record without a patient."""

    def __init__(self, row_indices: IntArray, metadata: Entries) -> None:
        patients = metadata["patient"][row_indices]
        self._row_indices = row_indices
        self._unit_offsets: IntArray | None = None
        self.unit_count = len(row_indices)
        if (patients != NO_PATIENT).any():
            order = np.argsort(patients, kind="stable")
            patients = patients[order]
            starts_unit = patients == NO_PATIENT
            starts_unit[0] = True
            starts_unit[1:] |= patients[1:] != patients[:-1]
            self._row_indices = row_indices[order]
            self._unit_offsets = np.append(np.flatnonzero(starts_unit), len(patients))
            self.unit_count = len(self._unit_offsets) - 1

    def sample_rows(self, sampling_rate: float, random_bytes: RandomBytes) -> IntArray:
        """Include each unit with `sampling_rate`, and return one random row of each.

        With one row per unit, a step has the same sensitivity for a patient as for a record.
        """
        positions: IntArray = sample_poisson_indices(self.unit_count, sampling_rate, random_bytes)
        if self._unit_offsets is not None:
            starts, stops = self._unit_offsets[positions], self._unit_offsets[positions + 1]
            choices = np.ceil(sample_uniform(len(positions), random_bytes) * (stops - starts))
            positions = stops - choices.astype(np.int64)
        return self._row_indices[positions]
