"""Synthetic markets whose clinics have many records a patient."""

from pathlib import Path

import numpy as np

from lattice_exchange.simulation.families.dermatology import DermatologyFamily
from lattice_exchange.simulation.market_directory import (
    MarketDirectory,
    format_seller_id,
    write_table,
)

BUYER_ID = "b0000"
# ISIC 2024 has 401,059 images of 1,042 patients at 7 sites, and 393 are malignant.
MALIGNANT_COUNTS = (174, 81, 72, 33, 14, 13, 6)
_SITE_ROW_COUNT, _SITE_PATIENT_COUNT = 57_294, 149
_VISIT_CLASS_SHARES = np.array([0.6, 0.03, 0.2, 0.11, 0.06])
_PATIENT_EFFECT_SCALE = 0.25
# The Mahalanobis length of a shift of the malignant class, which all sites share.
_MALIGNANT_OFFSET_LENGTH = 1.5


def generate_isic_market(directory: Path, seed: int) -> MarketDirectory:
    """Write seven clinics with log-normal patient sizes. Class 1 is malignant."""
    writer = _MarketWriter(directory, seed, _MALIGNANT_OFFSET_LENGTH)
    writer.write_public_tables([3_990, 10], [2_990, 10], [5_800, 200])
    for index, malignant_count in enumerate(MALIGNANT_COUNTS):
        labels = writer.draw_labels([_SITE_ROW_COUNT - malignant_count, malignant_count])
        sizes = writer.rng.lognormal(size=_SITE_PATIENT_COUNT)
        patients = writer.rng.choice(len(sizes), len(labels), p=sizes / sizes.sum())
        writer.write_seller(index, labels, patients)
    return writer.market


def generate_visit_market(directory: Path, seed: int) -> MarketDirectory:
    """Write one clinic with 6,000 patients of eight records, in five unequal classes."""
    writer = _MarketWriter(directory, seed)
    counts = np.outer([1_000, 400, 4_000, 48_000], _VISIT_CLASS_SHARES).round().astype(int)
    writer.write_public_tables(*counts[:3])
    writer.write_seller(0, writer.draw_labels(counts[3]), np.arange(48_000) // 8)
    return writer.market


class _MarketWriter:
    def __init__(self, directory: Path, seed: int, offset_length: float = 0.0) -> None:
        self.market, self.rng = MarketDirectory(directory), np.random.default_rng(seed)
        self._family = DermatologyFamily(self.rng)
        rows = self._family.create_sampler(self.rng, 0.0)(np.zeros(4_000, int), self.rng)
        offset = rows[0] - rows.mean(axis=0)
        length = np.sqrt(offset @ np.linalg.solve(np.cov(rows.T), offset))
        self._offset = offset * offset_length / length

    def _create_sampler(self):
        sampler = self._family.create_sampler(self.rng, 1.0)
        return lambda labels: sampler(labels, self.rng) + np.outer(labels == 1, self._offset)

    def draw_labels(self, class_counts):
        return self.rng.permutation(np.repeat(np.arange(len(class_counts)), class_counts))

    def write_public_tables(self, reference_counts, train_counts, validation_counts) -> None:
        reference, buyer = (self._create_sampler() for _ in range(2))
        for path, sampler, counts in (
            (self.market.reference_path, reference, reference_counts),
            (self.market.get_buyer_path(BUYER_ID, "train"), buyer, train_counts),
            (self.market.get_buyer_path(BUYER_ID, "validation"), buyer, validation_counts),
        ):
            labels = self.draw_labels(counts)
            features = sampler(labels)
            write_table(path, [(features, labels)], shape=features.shape, dtype=np.float32)

    def write_seller(self, index: int, labels, patients) -> None:
        """The records of one patient share an offset."""
        features = self._create_sampler()(labels)
        offsets = self.rng.choice(features, patients.max() + 1) - features.mean(axis=0)
        write_table(
            self.market.get_seller_path(format_seller_id(index)),
            [(features + _PATIENT_EFFECT_SCALE * offsets[patients], labels)],
            shape=features.shape,
            dtype=np.float32,
            patients=patients,
            record_ids=np.arange(len(labels)),
        )
