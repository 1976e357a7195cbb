"""Which of two matching tables is the copy, after appends and erasures."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.statistics.segments import add_sketches
from testing.cheating.fabrication import Records, concatenate_records, jitter_copies
from testing.in_process_market import GaussianClasses, InProcessMarket

draw_records = GaussianClasses().draw_records
REFERENCE, ALL_ROWS = draw_records(600, 1), draw_records(50_000, 10)
SHARED_ROWS, OWN_ROWS = map(ALL_ROWS.select_rows, (slice(30_000), slice(30_000, None)))


def find_original_ids(*enrollments, erased_share=0.0):
    """Enroll each (seller ID, records) in order, and erase `erased_share` of the first segment."""
    market, segments_by_id = InProcessMarket(REFERENCE), {}
    context = market.context
    for sequence, (seller_id, records) in enumerate(enrollments):
        table = build_table(context.transform, *records)
        sketch = simulate_sketch(table, context.class_count, market.rng)
        if sequence == 0:
            counts = (1 - erased_share) * sketch.counts
            sketch = replace(sketch, counts=counts, erased_share=erased_share)
        segments_by_id.setdefault(seller_id, []).append((sequence, sketch))
    return build_market(
        build_seller_profile(
            context,
            context.reference_moments,
            seller_id=seller_id,
            commitment_id=seller_id,
            listing_sequence=segments[0][0],
            sketch=add_sketches([sketch for _, sketch in segments]),
            pilots=[],
            segments=segments,
        )
        for seller_id, segments in segments_by_id.items()
    ).summary.original_ids


@pytest.mark.parametrize("has_later_append", [False, True])
def test_appended_copy_does_not_displace_its_original(has_later_append):
    enrollments = [("copier", OWN_ROWS), ("clinic", SHARED_ROWS), ("copier", SHARED_ROWS)]
    if has_later_append:
        enrollments.append(("clinic", draw_records(3_000, 11)))

    assert find_original_ids(*enrollments) == {"copier": "clinic"}


def test_copy_of_an_appended_segment_is_the_duplicate():
    enrollments = ("clinic", OWN_ROWS), ("clinic", SHARED_ROWS), ("copier", SHARED_ROWS)

    assert find_original_ids(*enrollments) == {"copier": "clinic"}


def test_original_that_appends_after_its_copy_stays_the_original():
    enrollments = ("clinic", SHARED_ROWS), ("copier", SHARED_ROWS), ("clinic", OWN_ROWS)

    assert find_original_ids(*enrollments) == {"copier": "clinic"}


def draw_other_site_records(row_count, seed):
    records = draw_records(row_count, seed)
    offsets = np.random.default_rng(seed).normal(0, 0.3, (12, 32)).astype(np.float32)
    return Records(records.features + offsets[records.labels], records.labels)


@pytest.mark.parametrize("copier_id", ["a-copier", "copier"])
@pytest.mark.parametrize("is_other_site", [False, True])
def test_copy_stays_a_duplicate_whatever_its_original_appends(copier_id, is_other_site):
    appended = draw_other_site_records(15_000, 11) if is_other_site else draw_records(100_000, 11)
    enrollments = [
        ("clinic", SHARED_ROWS),
        ("clinic", OWN_ROWS),
        (copier_id, ALL_ROWS),
        ("independent", draw_records(50_000, 12)),
        ("independent", draw_records(10_000, 13)),
        ("clinic", appended),
        ("clinic", draw_records(20_000, 14)),
    ]

    assert find_original_ids(*enrollments) == {copier_id: "clinic"}


def test_rows_that_the_earlier_seller_erased_are_no_duplicate_after_it_appends():
    appended = draw_other_site_records(30_000, 11)
    enrollments = ("earlier", ALL_ROWS), ("clinic", SHARED_ROWS), ("earlier", appended)

    assert find_original_ids(*enrollments, erased_share=0.01) == {"clinic": "earlier"}
    assert find_original_ids(*enrollments, erased_share=0.6) == {}


def test_rows_that_the_earlier_seller_erased_are_no_duplicate():
    enrollments = ("earlier", ALL_ROWS), ("clinic", SHARED_ROWS)

    assert find_original_ids(*enrollments) == {"clinic": "earlier"}
    assert find_original_ids(*enrollments, erased_share=0.6) == {}


def test_whole_copy_stays_a_duplicate_after_a_partial_erasure_of_its_original():
    enrollments = ("clinic", ALL_ROWS), ("copier", ALL_ROWS)

    assert find_original_ids(*enrollments, erased_share=0.3) == {"copier": "clinic"}


def test_table_with_a_majority_of_own_rows_is_no_duplicate():
    subset = ALL_ROWS.select_rows(slice(24_000))

    assert find_original_ids(("earlier", subset), ("clinic", ALL_ROWS)) == {}


@pytest.mark.parametrize("row_count", [50_000, 200_000])
def test_padding_does_not_count_as_own_rows(row_count):
    subset = ALL_ROWS.select_rows(slice(20_000))
    padded = jitter_copies(subset, row_count, 0.3, np.random.default_rng(0))

    assert find_original_ids(("clinic", subset), ("copier", padded)) == {"copier": "clinic"}


def test_transferred_rows_with_a_few_own_ones_are_no_duplicate():
    records = concatenate_records(SHARED_ROWS, draw_records(8_000, 11))

    assert find_original_ids(("earlier", ALL_ROWS), ("clinic", records), erased_share=0.6) == {}


def test_appended_copy_with_offsets_by_class_does_not_displace_its_original():
    offsets = np.random.default_rng(7).normal(0, 0.05, (12, 32)).astype(np.float32)
    copy = Records(ALL_ROWS.features + offsets[ALL_ROWS.labels], ALL_ROWS.labels)
    enrollments = ("copier", draw_records(10_000, 11)), ("clinic", ALL_ROWS), ("copier", copy)

    assert find_original_ids(*enrollments) == {"copier": "clinic"}


def test_partial_copy_stays_a_duplicate_after_its_original_erases_other_rows():
    enrollments = ("clinic", ALL_ROWS), ("copier", SHARED_ROWS)

    assert find_original_ids(*enrollments, erased_share=0.4) == {"copier": "clinic"}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="erased rows are only counted")
def test_copy_stays_a_duplicate_after_its_original_erases_as_many_other_rows():
    enrollments = ("clinic", ALL_ROWS), ("copier", ALL_ROWS.select_rows(slice(24_000)))

    assert find_original_ids(*enrollments, erased_share=0.52) == {"copier": "clinic"}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a sketch describes a whole segment")
def test_copy_of_a_small_part_of_a_table_is_a_duplicate():
    enrollments = ("clinic", ALL_ROWS), ("copier", ALL_ROWS.select_rows(slice(12_000)))

    assert find_original_ids(*enrollments) == {"copier": "clinic"}


def test_copy_with_offsets_by_class_stays_a_duplicate_after_its_original_appends():
    offsets = np.random.default_rng(7).normal(0, 0.05, (12, 32)).astype(np.float32)
    copy = Records(ALL_ROWS.features + offsets[ALL_ROWS.labels], ALL_ROWS.labels)
    enrollments = ("clinic", ALL_ROWS), ("copier", copy)
    appended = "clinic", draw_other_site_records(50_000, 11)

    original_ids = [find_original_ids(*enrollments), find_original_ids(*enrollments, appended)]

    assert original_ids == [{"copier": "clinic"}] * 2
