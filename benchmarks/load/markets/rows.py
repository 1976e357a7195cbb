"""A table in memory, and the interface of a source of tables."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

import numpy as np

# Patient IDs are random, so that no two draws share one.
MAX_PATIENT_ID = 2**53


class Rows(NamedTuple):
    """Float16 features, recorded labels, and patient IDs if the market has patients."""

    features: np.ndarray
    labels: np.ndarray
    patients: np.ndarray | None = None

    def select_rows(self, indices: np.ndarray | slice) -> "Rows":
        """Return the rows at `indices`."""
        return Rows(*(None if column is None else column[indices] for column in self))

    def get_columns(self) -> dict[str, np.ndarray]:
        """Return the arrays by name, which `Client.create_task` accepts as a table."""
        return {name: column for name, column in self._asdict().items() if column is not None}


def concatenate_rows(blocks: Sequence[Rows]) -> Rows:
    """Return the rows of all `blocks`, in order."""
    columns = zip(*blocks, strict=True)
    return Rows(*(None if parts[0] is None else np.concatenate(parts) for parts in columns))


class Site(Protocol):
    """The distribution of one party's rows.

    Attributes:
        label_error_rate: The expected share of wrong labels, averaged over the site's classes.
        has_systematic_errors: Whether most rows of a frequent class get one wrong label.
    """

    label_error_rate: float
    has_systematic_errors: bool

    def draw_rows(self, row_count: int, random: np.random.Generator) -> Rows:
        """Draw rows of new patients. A patient's rows are adjacent."""
        ...


class Population(Protocol):
    """The sites of one market."""

    width: int
    class_count: int

    def draw_seller_site(self, random: np.random.Generator) -> Site:
        """Draw a clinic."""
        ...

    def draw_buyer_sites(self, random: np.random.Generator) -> tuple[Site, Site]:
        """Draw the site of a buyer's tasks, and that of its test rows."""
        ...

    def draw_reference_site(self, random: np.random.Generator) -> Site:
        """Draw the source of the public reference set."""
        ...
