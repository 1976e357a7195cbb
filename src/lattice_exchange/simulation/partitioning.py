"""Partitioning of a labelled feature table into a market."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.labels import (
    encode_labels,
    infer_class_names,
    require_no_placeholder_class,
)
from lattice_exchange.datasets.table import Table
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
_SIZE_REMEDY = (
    "lower `reference_rows`, `buyer_count`, `train_rows`, `validation_rows`, `seller_count` or "
    "`seller_rows`"
)


@dataclass(frozen=True, kw_only=True)
class PartitionSpec:
    """Parameters of a partition. The reference set and each buyer share no patient with anyone.

    A file takes whole patients, so it can exceed its size by less than one patient's rows.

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
        class_names: The table's classes. It confirms one that could mark a missing label.
    """

    seed: int = 0
    seller_count: int = 4
    seller_rows: int | None = None
    buyer_count: int = 2
    train_rows: int = 500
    validation_rows: int = 3_000
    reference_rows: int = 2_000
    add_label_errors: bool = False
    class_names: tuple[str, ...] = ()


class _PatientPool:
    """Weighted sampling without replacement from the patients that no party owns yet.

    In a table without patients, each row is one.
    """

    def __init__(self, table: Table, labels: IntArray, random: np.random.Generator):
        self._labels, self._random = labels, random
        self.row_patients = _encode_values(table.patients, np.arange(len(labels)))
        self._row_counts = np.bincount(self.row_patients)
        self._available_patients = np.arange(len(self._row_counts))
        self._site_indices = _encode_values(table.sites, np.zeros_like(labels))
        self._site_order = random.permutation(int(self._site_indices.max()) + 1)

    def count_rows(self, patients: IntArray | None = None) -> int:
        """Return the number of rows of `patients`, by default of all that are available."""
        return int(
            self._row_counts[self._available_patients if patients is None else patients].sum()
        )

    def sample_patients(
        self, row_count: int, class_weights: FloatArray, party_index: int
    ) -> IntArray:
        """Draw shuffled patients that favour `class_weights` and the party's home site."""
        candidates = self._available_patients
        if row_count <= 0:
            return candidates[:0]
        if row_count > self.count_rows():
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"the table's {len(self._row_counts)} patients cannot fill every file with whole "
                f"patients: {_SIZE_REMEDY}",
            )
        home_site = self._site_order[party_index % len(self._site_order)]
        row_weights = np.maximum(class_weights[self._labels], 1e-12)
        row_weights *= np.where(self._site_indices == home_site, _HOME_SITE_WEIGHT, 1.0)
        weights = np.bincount(self.row_patients, row_weights) / self._row_counts
        keys = self._random.exponential(size=len(candidates)) / weights[candidates]
        patients, _ = self.split_patients(candidates[np.argsort(keys)], row_count)
        return self._random.permutation(patients)

    def take_patients(
        self, row_count: int, class_weights: FloatArray, party_index: int
    ) -> IntArray:
        """Like `sample_patients`, and exclude the result from later samples."""
        patients = self.sample_patients(row_count, class_weights, party_index)
        self.remove_patients(patients)
        return patients

    def remove_patients(self, patients: IntArray) -> None:
        """Exclude `patients` from later samples."""
        self._available_patients = np.setdiff1d(
            self._available_patients, patients, assume_unique=True
        )

    def split_patients(self, patients: IntArray, row_count: int) -> list[IntArray]:
        """Return the shortest prefix of `patients` that has `row_count` rows, and the others."""
        last_index = np.searchsorted(np.cumsum(self._row_counts[patients]), row_count)
        return np.split(patients, [int(last_index) + 1])

    def list_rows(self, patients: IntArray) -> IntArray:
        """Return the indices of the rows of `patients`, in the order of `patients`."""
        ranks = np.full(len(self._row_counts), -1)
        ranks[patients] = np.arange(len(patients))
        row_ranks = ranks[self.row_patients]
        indices = np.flatnonzero(row_ranks >= 0)
        return indices[np.argsort(row_ranks[indices], kind="stable")]


def partition_market(output_directory: Path, table: Table, spec: PartitionSpec) -> MarketManifest:
    """Write a market whose parties hold the rows of `table`, each with its own class balance.

    Args:
        output_directory: Created if missing. It must not hold a market already.
        table: Its groups, patients and record IDs are kept. If it has sites, each party draws
            mostly from one.
        spec: The partition's parameters.
    """
    directory = MarketDirectory(Path(output_directory))
    directory.require_no_market()
    features, label_indices = table.features, _encode_classes(table.labels, spec.class_names)
    first_indices = np.unique(label_indices, return_index=True)[1]
    class_count = len(first_indices)
    _validate_spec(spec, len(features), class_count)
    random = np.random.default_rng(spec.seed)
    pool = _PatientPool(table, label_indices, random)
    # The rows and recorded labels of each file. None is written until all could be filled.
    files: dict[Path, tuple[IntArray, IntArray]] = {}

    def add_file(path: Path, patients: IntArray) -> None:
        indices = pool.list_rows(patients)
        files[path] = indices, label_indices[indices]

    # One patient of each class comes first, because the schema takes its classes from this set.
    first_patients = np.array(list(dict.fromkeys(pool.row_patients[first_indices])))
    pool.remove_patients(first_patients)
    row_count = spec.reference_rows - pool.count_rows(first_patients)
    patients = pool.take_patients(row_count, np.ones(class_count), -1)
    add_file(directory.reference_path, np.append(first_patients, patients))

    buyer_ids = [format_buyer_id(index) for index in range(spec.buyer_count)]
    for index, buyer_id in enumerate(buyer_ids):
        class_weights: FloatArray = random.lognormal(0, 0.4, class_count)
        patients = pool.take_patients(spec.train_rows + spec.validation_rows, class_weights, index)
        train, validation = pool.split_patients(patients, spec.train_rows)
        row_count = spec.validation_rows - pool.count_rows(validation)
        validation = np.append(validation, pool.take_patients(row_count, class_weights, index))
        add_file(directory.get_buyer_path(buyer_id, "train"), train)
        add_file(directory.get_buyer_path(buyer_id, "validation"), validation)

    sellers, surplus_count = {}, 0
    for index, row_count in enumerate(_draw_seller_sizes(spec, pool.count_rows(), random)):
        class_weights = sites.draw_seller_class_probabilities(np.ones(class_count), random)
        patients = pool.sample_patients(max(1, row_count - surplus_count), class_weights, index)
        indices = pool.list_rows(patients)
        if spec.seller_rows is None:
            pool.remove_patients(patients)
            surplus_count += len(indices) - row_count
        errors = sites.LabelErrors(np.eye(class_count))
        if spec.add_label_errors:
            errors = sites.draw_seller_label_errors(class_weights, random)
        recorded_labels = errors.corrupt_labels(label_indices[indices], random)
        files[directory.get_seller_path(format_seller_id(index))] = indices, recorded_labels
        error_rate = round(float(np.mean(recorded_labels != label_indices[indices])), 4)
        sellers[format_seller_id(index)] = SellerSummary(
            len(indices), error_rate, errors.is_systematic
        )

    for path, (indices, recorded_labels) in files.items():
        _write_rows(path, table, indices, table.labels[first_indices][recorded_labels])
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


def _encode_values(values: NDArray[Any] | None, default: IntArray) -> IntArray:
    return default if values is None else np.unique(values, return_inverse=True)[1]


def _encode_classes(labels: NDArray[Any], listed_names: tuple[str, ...]) -> IntArray:
    class_names = listed_names or infer_class_names(labels)
    if not listed_names:
        require_no_placeholder_class(class_names)
    indices = encode_labels(labels, class_names)
    if not (counts := np.bincount(indices, minlength=len(class_names))).all():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"no row has the label {class_names[counts.argmin()]!r}: correct `class_names`",
        )
    return indices


def _write_rows(path: Path, table: Table, indices: IntArray, labels: NDArray[Any]) -> None:
    groups, patients, record_ids = (
        None if values is None else values[indices]
        for values in (table.groups, table.patients, table.record_ids)
    )
    write_table(
        path,
        [(table.features[indices], labels)],
        shape=(len(indices), table.features.shape[1]),
        dtype=table.features.dtype,
        groups=groups,
        patients=patients,
        record_ids=record_ids,
    )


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
                ErrorCode.INVALID_REQUEST, f"`{name}` must be at least {minimum}, got {value}"
            )
    buyer_row_count = spec.buyer_count * (spec.train_rows + spec.validation_rows)
    seller_row_count = spec.seller_rows or spec.seller_count * _MIN_SELLER_ROW_COUNT
    if spec.reference_rows + buyer_row_count + seller_row_count > row_count:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the table has {row_count} rows, but the reference set needs {spec.reference_rows}, "
            f"the buyers {buyer_row_count} and the sellers at least {seller_row_count}: "
            f"{_SIZE_REMEDY}",
        )


def _draw_seller_sizes(
    spec: PartitionSpec, row_count: int, random: np.random.Generator
) -> list[int]:
    shares = _MAX_SELLER_SIZE_RATIO ** -random.random(spec.seller_count)
    if spec.seller_rows is not None:
        return [round(share * spec.seller_rows) for share in shares]
    boundaries = np.rint(np.cumsum(shares) / shares.sum() * row_count)
    return [int(size) for size in np.diff(boundaries, prepend=0)]
