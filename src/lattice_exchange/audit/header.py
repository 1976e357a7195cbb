"""The public description of a committed table."""

import itertools

import msgspec

from lattice_exchange.audit import parameters
from lattice_exchange.audit.errors import build_audit_error
from lattice_exchange.privacy.sketch_budget import SKETCH_RHO_VALUES

_MAX_IDENTIFIER_LENGTH = 128
_HASH_SIZE = 32


class ManifestHeader(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a seller claims about a table. Construction validates every field.

    Attributes:
        sequence_number: Increases with each of the seller's commitments.
        schema_hash: Identifies the public transform and the class list.
        rho: The zCDP cost of the sketch, with its counts and without the duplicate verdict.
        class_ids: The enrolled classes, as strictly increasing indices into the class list.
        tested_counts: For each enrolled class, its noisy row count minus `count_margin`.
        duplicate_allowance: The mean number of copies of a row that the duplicate test accepts.
        nonce_hash: Commits to a secret that keeps the exchange from choosing the challenges.
    """

    seller_id: str
    sequence_number: int
    schema_hash: str
    dimension: int
    rho: float
    class_ids: tuple[int, ...]
    tested_counts: tuple[int, ...]
    duplicate_allowance: float
    nonce_hash: bytes

    def __post_init__(self) -> None:
        _check_range("len(seller_id)", len(self.seller_id), 1, _MAX_IDENTIFIER_LENGTH)
        _check_range("len(schema_hash)", len(self.schema_hash), 1, _MAX_IDENTIFIER_LENGTH)
        _check_range("len(nonce_hash)", len(self.nonce_hash), _HASH_SIZE, _HASH_SIZE)
        _check_range("sequence_number", self.sequence_number, 0, 2**63 - 1)
        _check_range("dimension", self.dimension, 1, parameters.MAX_DIMENSION)
        class_count = len(self.class_ids)
        _check_range("len(class_ids)", class_count, 1, parameters.MAX_CLASS_COUNT)
        _check_range("len(tested_counts)", len(self.tested_counts), class_count, class_count)
        minimum_count, maximum_count = parameters.MIN_TESTED_COUNT, parameters.MAX_ROW_COUNT
        _check_range("min(tested_counts)", min(self.tested_counts), minimum_count, maximum_count)
        _check_range("sum(tested_counts)", sum(self.tested_counts), minimum_count, maximum_count)
        if any(left >= right for left, right in itertools.pairwise((-1, *self.class_ids))):
            raise build_audit_error("class_ids must be non-negative and strictly increasing")
        _check_choice("rho", self.rho, SKETCH_RHO_VALUES)
        _check_choice(
            "duplicate_allowance", self.duplicate_allowance, parameters.DUPLICATE_ALLOWANCES
        )

    @property
    def count_margin(self) -> int:
        """The bound on the count noise. Each class has twice this many spare rows."""
        return parameters.compute_count_margin(self.rho)

    @property
    def class_sizes(self) -> tuple[int, ...]:
        """The tested and spare rows of each enrolled class."""
        return tuple(count + 2 * self.count_margin for count in self.tested_counts)

    @property
    def credited_row_count(self) -> int:
        """The rows that passed the duplicate test, discounted by the declared allowance."""
        discount = parameters.DEFAULT_DUPLICATE_ALLOWANCE / self.duplicate_allowance
        return int(sum(self.tested_counts) * discount)

    def compute_noise_parameters(self) -> parameters.NoiseParameters:
        """Return the variances and bounds of this table's sketch noise."""
        return parameters.compute_noise_parameters(self.rho, len(self.class_ids), self.dimension)

    def compute_excess_steps(self) -> list[int]:
        """Return the unit of each class's excesses in the duplicate test."""
        return parameters.compute_excess_steps(self.tested_counts, self.duplicate_allowance)

    def compute_verdict_deviation(self) -> int:
        """Return the standard deviation, in steps, of the noise on the duplicate statistic."""
        return parameters.compute_verdict_deviation(min(self.compute_excess_steps()), self.rho)

    def compute_excess_bound(self) -> int:
        """Return the duplicate test's bound on the squared norm of all excesses."""
        deviation = self.compute_verdict_deviation()
        return parameters.compute_excess_bound(len(self.class_ids), deviation)


def _check_choice(name: str, value: float, choices: tuple[float, ...]) -> None:
    if value not in choices:
        raise build_audit_error(f"{name} must be one of {choices}, got {value}")


def _check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    if not minimum <= value <= maximum:
        raise build_audit_error(f"{name} must be in [{minimum}, {maximum}], got {value}")
