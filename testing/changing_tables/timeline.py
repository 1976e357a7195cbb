"""What one clinic adds, erases and corrects in each week."""

import dataclasses
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families.base import Family

MAX_LABEL_ERROR_RATE = 0.1
CORRECTED_ROW_COUNT = 5


@dataclass(frozen=True)
class ClinicSpec:
    """One clinic. Rows that are added after `camera_change_week` come from another distribution."""

    seller_id: str
    initial_row_count: int
    camera_change_week: int | None = None
    week_count: int = 260
    weekly_row_count: int = 500
    erasure_count: int = 60
    correction_count: int = 10

    def count_rows(self, week: int) -> int:
        """Return the number of rows that have been added by the end of `week`."""
        return self.initial_row_count + week * self.weekly_row_count


@dataclass(frozen=True)
class Timeline:
    """All rows of a clinic, in order of arrival. Each row belongs to a different patient.

    Attributes:
        erasures: The index of the erased row, by week.
        corrections: The indices of the rows that get their `corrected_labels`, by week.
    """

    spec: ClinicSpec
    features: FloatArray
    initial_labels: IntArray
    corrected_labels: IntArray
    erasures: dict[int, int]
    corrections: dict[int, IntArray]

    def get_labels(self, week: int) -> IntArray:
        """Return every row's label at the end of `week`."""
        labels = self.initial_labels.copy()
        for correction_week, indices in self.corrections.items():
            if correction_week <= week:
                labels[indices] = self.corrected_labels[indices]
        return labels

    def get_held_indices(self, week: int) -> IntArray:
        """Return the rows that the clinic holds at the end of `week`, listed or not."""
        erased_indices = [index for key, index in self.erasures.items() if key <= week]
        return np.setdiff1d(np.arange(self.spec.count_rows(week)), erased_indices)

    def get_table(self, week: int) -> tuple[FloatArray, IntArray]:
        """Return the features and labels that the clinic holds at the end of `week`."""
        indices = self.get_held_indices(week)
        return self.features[indices], self.get_labels(week)[indices]


def draw_timeline(spec: ClinicSpec, family: Family, rng: np.random.Generator) -> Timeline:
    """Draw a clinic whose labels are accurate enough for its table to have a price."""
    site = sites.draw_seller_site(family, rng)
    while (
        site.class_probabilities @ np.diag(site.label_errors.transitions) < 1 - MAX_LABEL_ERROR_RATE
    ):
        site = sites.draw_seller_site(family, rng)
    blocks = list(site.sample_blocks(spec.initial_row_count, rng))
    for week in range(spec.week_count):
        if week == spec.camera_change_week:
            site = dataclasses.replace(site, sample_features=family.create_sampler(rng, 1.0))
        blocks.append(site.sample_rows(spec.weekly_row_count, rng))
    features, labels = map(np.concatenate, zip(*blocks, strict=True))
    is_unchanged = np.ones(len(labels), bool)

    def draw_events(event_count: int, row_count: int) -> dict[int, IntArray]:
        events = {}
        for number in range(1, event_count + 1):
            week = number * spec.week_count // event_count
            candidates = np.flatnonzero(is_unchanged[: spec.count_rows(week - 1)])
            events[week] = rng.choice(candidates, row_count, replace=False)
            is_unchanged[events[week]] = False
        return events

    erasures = {week: int(rows[0]) for week, rows in draw_events(spec.erasure_count, 1).items()}
    corrections = draw_events(spec.correction_count, CORRECTED_ROW_COUNT)
    initial_labels, class_ids = labels.copy(), np.unique(labels)
    for indices in corrections.values():
        initial_labels[indices] = class_ids[np.searchsorted(class_ids, labels[indices]) - 1]
    return Timeline(
        spec, features.astype(np.float16), initial_labels, labels, erasures, corrections
    )
