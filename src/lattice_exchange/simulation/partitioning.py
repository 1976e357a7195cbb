"""Partitioning of a labelled feature table into a market."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.labels import encode_labels, infer_class_names
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.market_directory import (
    MAX_BUYER_COUNT,
    MAX_SELLER_COUNT,
    MarketDirectory,
    MarketManifest,
    SellerSummary,
    format_buyer_id,
    format_seller_id,
    require_range,
    write_table,
)

_HOME_SITE_WEIGHT = 30.0
_MAX_SELLER_SIZE_RATIO = 2.0
_MIN_SELLER_ROW_COUNT = 10


@dataclass(frozen=True, kw_only=True)
class PartitionSpec:
    """Parameters of a partition. The reference set and each buyer share no row with anyone.

    Attributes:
        seed: Seed of every random choice.
        seller_count: Number of sellers.
        seller_rows: Size of the largest possible seller. If set, sellers are drawn independently
            and share rows, so a small table can fill many large sellers. By default the rows
            are split between the sellers.
        buyer_count: Number of buyers.
        train_rows: Size of each training set.
        validation_rows: Size of each validation set.
        reference_rows: Size of the public reference set.
        add_label_errors: Whether sellers' labels get the errors of the synthetic markets.
    """

    seed: int = 0
    seller_count: int = 4
    seller_rows: int | None = None
    buyer_count: int = 2
    train_rows: int = 500
    validation_rows: int = 3_000
    reference_rows: int = 2_000
    add_label_errors: bool = False


class _RowPool:
    """Weighted sampling without replacement from the rows that no party owns yet."""

    def __init__(self, labels: IntArray, site_indices: IntArray, random: np.random.Generator):
        self.available_indices = np.arange(len(labels))
        self._labels = labels
        self._site_indices = site_indices
        self._site_order = random.permutation(int(site_indices.max()) + 1)
        self._random = random

    def sample_rows(self, row_count: int, class_weights: FloatArray, party_index: int) -> IntArray:
        """Draw shuffled row indices that favour `class_weights` and the party's home site."""
        candidates = self.available_indices
        home_site = self._site_order[party_index % len(self._site_order)]
        weights = np.maximum(class_weights[self._labels[candidates]], 1e-12)
        weights *= np.where(self._site_indices[candidates] == home_site, _HOME_SITE_WEIGHT, 1.0)
        keys = self._random.exponential(size=len(candidates)) / weights
        return self._random.permutation(candidates[np.argsort(keys)[:row_count]])

    def remove_rows(self, indices: IntArray) -> None:
        """Exclude `indices` from later samples."""
        self.available_indices = np.setdiff1d(self.available_indices, indices, assume_unique=True)


def partition_market(
    output_directory: Path,
    features: FloatArray,
    labels: NDArray[Any],
    spec: PartitionSpec,
    *,
    row_sites: NDArray[Any] | None = None,
) -> MarketManifest:
    """Write a market whose parties hold the given rows, each with its own class balance.

    Args:
        output_directory: Created if missing. It must not hold a market already.
        features: Shape (row_count, width).
        labels: Shape (row_count,), numbers or text.
        spec: The partition's parameters.
        row_sites: Shape (row_count,). If given, each party draws mostly from one site.
    """
    directory = MarketDirectory(Path(output_directory))
    directory.require_no_market()
    class_names = infer_class_names(labels)
    class_count = len(class_names)
    _validate_spec(spec, len(labels), class_count)
    label_indices = encode_labels(labels, class_names)
    first_indices = np.unique(label_indices, return_index=True)[1]
    class_labels = labels[first_indices]
    site_indices = np.zeros_like(label_indices)
    if row_sites is not None:
        site_indices = np.unique(row_sites, return_inverse=True)[1]
    random = np.random.default_rng(spec.seed)
    pool = _RowPool(label_indices, site_indices, random)

    def write_rows(path: Path, indices: IntArray, recorded_labels: IntArray) -> None:
        blocks = [(features[indices], class_labels[recorded_labels])]
        write_table(path, blocks, shape=(len(indices), features.shape[1]), dtype=features.dtype)

    # One row of each class comes first, because the schema takes its classes from this set.
    pool.remove_rows(first_indices)
    indices = pool.sample_rows(spec.reference_rows - class_count, np.ones(class_count), -1)
    pool.remove_rows(indices)
    indices = np.append(first_indices, indices)
    write_rows(directory.reference_path, indices, label_indices[indices])

    buyer_ids = [format_buyer_id(index) for index in range(spec.buyer_count)]
    for index, buyer_id in enumerate(buyer_ids):
        class_weights: FloatArray = random.lognormal(0, 0.4, class_count)
        indices = pool.sample_rows(spec.train_rows + spec.validation_rows, class_weights, index)
        pool.remove_rows(indices)
        train, validation = np.split(indices, [spec.train_rows])
        write_rows(directory.get_buyer_path(buyer_id, "train"), train, label_indices[train])
        validation_path = directory.get_buyer_path(buyer_id, "validation")
        write_rows(validation_path, validation, label_indices[validation])

    sellers = {}
    for index, row_count in enumerate(_draw_seller_sizes(spec, pool, random)):
        class_weights = sites.draw_seller_class_probabilities(np.ones(class_count), random)
        indices = pool.sample_rows(row_count, class_weights, index)
        if spec.seller_rows is None:
            pool.remove_rows(indices)
        errors = sites.LabelErrors(np.eye(class_count))
        if spec.add_label_errors:
            errors = sites.draw_seller_label_errors(class_weights, random)
        recorded_labels = errors.corrupt_labels(label_indices[indices], random)
        write_rows(directory.get_seller_path(format_seller_id(index)), indices, recorded_labels)
        error_rate = round(float(np.mean(recorded_labels != label_indices[indices])), 4)
        sellers[format_seller_id(index)] = SellerSummary(
            row_count, error_rate, errors.is_systematic
        )

    manifest = MarketManifest(
        source="partition",
        seed=spec.seed,
        width=features.shape[1],
        class_count=class_count,
        sellers=sellers,
        buyer_ids=buyer_ids,
    )
    directory.write_manifest(manifest)
    return manifest


def _validate_spec(spec: PartitionSpec, row_count: int, class_count: int) -> None:
    require_range("class_count", class_count, 2, row_count)
    require_range("seed", spec.seed, 0, 2**63 - 1)
    require_range("seller_count", spec.seller_count, 1, MAX_SELLER_COUNT)
    require_range("buyer_count", spec.buyer_count, 0, MAX_BUYER_COUNT)
    for name, value, minimum in (
        ("train_rows", spec.train_rows, 1),
        ("validation_rows", spec.validation_rows, 1),
        ("reference_rows", spec.reference_rows, class_count),
        ("seller_rows", spec.seller_rows, _MIN_SELLER_ROW_COUNT),
    ):
        if value is not None and value < minimum:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"{name} must be at least {minimum}, got {value}"
            )
    buyer_row_count = spec.buyer_count * (spec.train_rows + spec.validation_rows)
    seller_row_count = spec.seller_rows or spec.seller_count * _MIN_SELLER_ROW_COUNT
    if spec.reference_rows + buyer_row_count + seller_row_count > row_count:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the table has {row_count} rows, but the reference set needs {spec.reference_rows}, "
            f"the buyers {buyer_row_count} and the sellers at least {seller_row_count}: lower "
            "reference_rows, buyer_count, train_rows, validation_rows or seller_rows",
        )


def _draw_seller_sizes(
    spec: PartitionSpec, pool: _RowPool, random: np.random.Generator
) -> list[int]:
    shares = _MAX_SELLER_SIZE_RATIO ** -random.random(spec.seller_count)
    if spec.seller_rows is not None:
        return [round(share * spec.seller_rows) for share in shares]
    boundaries = np.rint(np.cumsum(shares) / shares.sum() * len(pool.available_indices))
    return [int(size) for size in np.diff(boundaries, prepend=0)]
