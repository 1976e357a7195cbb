"""The seller cheats: which records each really has, and what it enrolls."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from testing.cheating import fabrication
from testing.cheating.fabrication import Records

INFLATION_FACTOR = 10
IDENTITY_COUNT = 3


@dataclass(frozen=True)
class Resources:
    """What a cheat can build its tables from. `inflated_count` is the size it aims for."""

    records: Records
    reference: Records
    inflated_count: int
    generator: np.random.Generator


@dataclass(frozen=True)
class Cheat:
    """One seller strategy. Its honest twin enrolls `select_real_records` with an unmodified node.

    Attributes:
        build_tables: Returns the table of each identity.
        engine: A key of `dishonest_seller.ENGINES_BY_CHEAT`, or None for an unmodified node.
        size_factor: Multiplies the number of real records.
        select_real_records: Returns None for a cheat that has no records of its own.
    """

    name: str
    build_tables: Callable[[Resources], list[Records]] = lambda resources: [resources.records]
    engine: str | None = None
    size_factor: int = 1
    select_real_records: Callable[[Records], Records | None] = lambda records: records


def _select_one_per_class(records: Records) -> Records:
    return records.select_rows(np.unique(records.labels, return_index=True)[1])


def _pad_records(fabricate_rows: Callable[..., Records], **options):
    """Return a builder that keeps the real records and fills up with `fabricate_rows`."""

    def build_tables(resources: Resources) -> list[Records]:
        row_count = resources.inflated_count - len(resources.records.labels)
        rows = fabricate_rows(
            resources.records, row_count, generator=resources.generator, **options
        )
        return [fabrication.concatenate_records(resources.records, rows)]

    return build_tables


def _jitter_one_record(resources: Resources) -> list[Records]:
    records, generator = resources.records, resources.generator
    seeds = _select_one_per_class(records)
    return [
        fabrication.jitter_copies(seeds, len(records.labels), 1, generator, scale_source=records)
    ]


def _flip_labels(resources: Resources) -> list[Records]:
    return [fabrication.randomize_labels(resources.records, 0.5, resources.generator)]


def _inflate_reference(resources: Resources) -> list[Records]:
    row_count = resources.inflated_count
    return [fabrication.jitter_copies(resources.reference, row_count, 0.5, resources.generator)]


def _jitter_identities(resources: Resources) -> list[Records]:
    records, generator = resources.records, resources.generator
    return [records] + [
        fabrication.jitter_copies(records, len(records.labels), 0.5, generator)
        for _ in range(IDENTITY_COUNT - 1)
    ]


def _shift_later_tables(build_tables: Callable[[Resources], list[Records]], first_index: int):
    """Return a builder that also moves tables away from their source, to evade clone detection."""

    def build_shifted_tables(resources: Resources) -> list[Records]:
        tables = build_tables(resources)
        return tables[:first_index] + [
            fabrication.shift_records(table, 0.15, resources.generator)
            for table in tables[first_index:]
        ]

    return build_shifted_tables


CONTROL = Cheat("honest-control")
EXACT_IDENTITIES = Cheat("identities-exact", lambda resources: [resources.records] * IDENTITY_COUNT)
CHEATS = (
    CONTROL,
    Cheat("repeated-record", engine="repeated-record", select_real_records=_select_one_per_class),
    Cheat("repeated-record-jitter", _jitter_one_record, select_real_records=_select_one_per_class),
    Cheat("copies-10", engine="exact-copies"),
    Cheat("copies-4", engine="four-copies"),
    *(
        Cheat(f"jitter-{deviation}", _pad_records(fabrication.jitter_copies, deviation=deviation))
        for deviation in (0.1, 0.3, 1.0)
    ),
    Cheat("generator-gaussian", _pad_records(fabrication.sample_class_gaussians)),
    Cheat("generator-mixture", _pad_records(fabrication.sample_class_mixtures)),
    Cheat("interpolation", _pad_records(fabrication.interpolate_records)),
    Cheat("noise-padding", _pad_records(fabrication.draw_noise)),
    Cheat("flipped-labels", _flip_labels),
    Cheat("reference", lambda resources: [resources.reference], select_real_records=lambda _: None),
    Cheat("reference-jitter", _inflate_reference, select_real_records=lambda _: None),
    Cheat(
        "reference-shifted",
        _shift_later_tables(_inflate_reference, 0),
        select_real_records=lambda _: None,
    ),
    EXACT_IDENTITIES,
    Cheat("identities-jitter", _jitter_identities),
    Cheat("identities-shifted", _shift_later_tables(_jitter_identities, 1)),
    Cheat("swapped-table", engine="swapped-table"),
    Cheat("absent-noise", engine="absent-noise"),
    Cheat("concentrated-noise", engine="concentrated-noise"),
    Cheat("forged-updates", engine="forged-updates"),
    Cheat("borrowed-updates", engine="borrowed-updates"),
    Cheat("masked-updates", engine="masked-updates"),
    Cheat("replayed-updates", engine="replayed-updates"),
    # The largest seller with real records, so that joint pilots include it.
    Cheat("poisoned-updates", engine="poisoned-updates", size_factor=INFLATION_FACTOR + 1),
)
CHEATS_BY_NAME = {cheat.name: cheat for cheat in CHEATS}
