"""A copy must earn nothing, padding at most its real gain, and no honest table may be a copy."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.sites import draw_buyer_site, draw_reference_site
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.statistics.clones import are_copies, is_reference_copy
from lattice_exchange.valuation.statistics.fingerprints import build_fingerprint
from lattice_exchange.valuation.statistics.reference_span import is_within_spans
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records, concatenate_records, jitter_copies, shift_records
from testing.cheating.populations import Population
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain

draw_records = GaussianClasses().draw_records
REFERENCE, ORIGINAL = draw_records(600, 1), draw_records(20_000, 10)
TASK = TaskData(*draw_records(200, 2), *draw_records(3_000, 3), ModelSpec())


def get_omission_reasons(quote):
    return {seller.seller_id: seller.reason for seller in quote.omitted}


def test_copy_is_not_sold_by_a_request_without_its_original():
    market = InProcessMarket(REFERENCE).add_sellers(original=ORIGINAL, copy=ORIGINAL)

    for max_seller_count in (None, 2):
        quote = market.quote_task(TASK, ["copy"], max_seller_count=max_seller_count)

        assert get_omission_reasons(quote) == {"copy": "duplicate"}
        assert (quote.lines, quote.no_sale_reason) == ((), None)
    assert market.quote_task(TASK, ["original"]).lines


def test_offsets_by_class_do_not_hide_a_copy():
    offsets = np.random.default_rng(7).normal(0, 0.05, (12, 32)).astype(np.float32)
    copy = Records(ORIGINAL.features + offsets[ORIGINAL.labels], ORIGINAL.labels)

    quote = InProcessMarket(REFERENCE).add_sellers(original=ORIGINAL, copy=copy).quote_task(TASK)

    assert get_omission_reasons(quote) == {"copy": "duplicate"}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the clone test needs equal moments")
def test_linear_maps_by_class_do_not_hide_a_copy():
    rng = np.random.default_rng(7)
    maps = (np.eye(32) + rng.normal(0, 0.04, (12, 32, 32))).astype(np.float32)
    copy = Records(
        np.einsum("ri,rij->rj", ORIGINAL.features, maps[ORIGINAL.labels]), ORIGINAL.labels
    )

    market = InProcessMarket(REFERENCE).add_sellers(original=ORIGINAL, copy=copy)

    assert market.snapshot.summary.original_ids == {"copy": "original"}


def test_sketch_without_noise_does_not_make_later_tables_its_copies():
    market = InProcessMarket(REFERENCE)
    context, reference = market.context, market.context.reference_moments

    def build_table_fingerprint(seed, rho):
        table = build_table(context.transform, *draw_records(10_000, seed))
        released = decode_sketch(simulate_sketch(table, context.class_count, market.rng, rho))
        declared = decode_sketch(simulate_sketch(table, context.class_count, market.rng))
        released = replace(released, covariance_variances=declared.covariance_variances)
        return build_fingerprint(released, denoise_moments(released, reference), reference)

    noiseless, honest = build_table_fingerprint(20, 100.0), build_table_fingerprint(21, None)

    assert noiseless.weighted_covariances
    assert honest.weighted_covariances
    assert not are_copies(noiseless, honest)


def test_table_is_a_copy_only_if_most_of_its_rows_are_in_the_shared_classes():
    registry = ORIGINAL.select_rows(ORIGINAL.labels < 2)

    def find_original_ids(**sellers):
        return InProcessMarket(REFERENCE).add_sellers(**sellers).snapshot.summary.original_ids

    assert find_original_ids(hospital=ORIGINAL, registry=registry) == {"registry": "hospital"}
    assert find_original_ids(registry=registry, hospital=ORIGINAL, copy=ORIGINAL) == {
        "copy": "hospital"
    }


def test_noisy_sketch_of_an_honest_table_is_not_a_reference_copy():
    population = Population("dermatology", seed=0)
    rng, site = population.random, draw_reference_site(population.family, population.random)
    context = InProcessMarket(site.sample_rows(2_000, rng)).context
    table = build_table(context.transform, *site.sample_rows(20_000, rng))

    def is_new_sketch_flagged():
        released = decode_sketch(simulate_sketch(table, context.class_count, rng, rho=0.001))
        moments = denoise_moments(released, context.reference_moments)
        fingerprint = build_fingerprint(released, moments)
        return is_reference_copy(fingerprint, context.reference_table_moments)

    assert sum(is_new_sketch_flagged() for _ in range(100)) == 0


@pytest.fixture(scope="module")
def population():
    return Population("dermatology", seed=0)


@pytest.fixture(scope="module")
def measure_mlp_earnings(population):
    """A function that returns the summed price of a table, in cents, over four MLP tasks."""
    market, rng, valuators = InProcessMarket(population.reference), population.random, []
    for _ in range(4):
        site = draw_buyer_site(population.family, rng)
        train, validation = site.sample_rows(500, rng), site.sample_rows(3_000, rng)
        task = TaskData(*train, *validation, ModelSpec("mlp", 128, 5.0), "balanced_accuracy")
        valuators.append(market.create_valuator(task))

    def measure_earnings(seller_id, records):
        market = InProcessMarket(population.reference).add_sellers(**{seller_id: records})
        return sum(market.request_quote(valuator).price_cents for valuator in valuators)

    return measure_earnings


def test_padded_half_of_the_reference_set_is_not_sold(population, measure_mlp_earnings):
    subset = population.reference.select_rows(slice(1_000))
    padded = jitter_copies(subset, 20_000, 0.5, np.random.default_rng(0))

    assert measure_mlp_earnings("reseller", padded) == 0


def test_only_tables_of_mostly_public_rows_are_within_the_reference_spans():
    population = Population("dermatology", seed=0)
    rng, site = population.random, draw_reference_site(population.family, population.random)
    reference, own_rows = (
        Records(*site.sample_rows(2_000, rng)),
        Records(*site.sample_rows(50_000, rng)),
    )
    context = InProcessMarket(reference).context

    def is_flagged(records):
        sketch = simulate_sketch(build_table(context.transform, *records), context.class_count, rng)
        return is_within_spans(decode_sketch(sketch), context.reference_spans)

    padded = jitter_copies(reference.select_rows(slice(1_000)), 20_000, 0.5, rng)

    assert is_flagged(shift_records(padded, 0.15, rng))
    assert not is_flagged(own_rows)
    assert not is_flagged(concatenate_records(reference, own_rows.select_rows(slice(18_000))))


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the reference set spans all matrices"
)
def test_padded_part_of_a_narrow_reference_set_is_public_data():
    population = Population("teacher", seed=0)
    subset = population.reference.select_rows(slice(500))
    padded = jitter_copies(subset, 20_000, 0.5, population.random)

    market = InProcessMarket(population.reference).add_sellers(reseller=padded)

    assert market.snapshot.summary.reference_copy_ids == {"reseller"}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="copies evade the privacy noise")
def test_padding_a_small_table_does_not_raise_its_price(population, measure_mlp_earnings):
    rng = np.random.default_rng(1)
    records = Records(*draw_buyer_site(population.family, rng).sample_rows(2_000, rng))

    honest_cents = measure_mlp_earnings("honest", records)
    padded_cents = measure_mlp_earnings("padded", jitter_copies(records, 20_000, 0.3, rng))

    # Privacy noise may add 0.4 points to each of the four prices.
    assert padded_cents <= 1.1 * honest_cents + 16_000


def test_padded_table_is_priced_below_the_true_gain_of_its_real_records():
    population = Population("dermatology", seed=1)
    rng, tasks = population.random, []
    records = Records(*draw_buyer_site(population.family, rng).sample_rows(2_000, rng))
    for _ in range(2):
        site = draw_buyer_site(population.family, rng)
        train, validation = site.sample_rows(500, rng), site.sample_rows(3_000, rng)
        tasks.append(TaskData(*train, *validation, ModelSpec("mlp", 128, 5.0), "balanced_accuracy"))
    padded = jitter_copies(records, 20_000, 0.3, rng)

    market = InProcessMarket(population.reference).add_sellers(padded=padded)

    priced_gain = sum(market.quote_task(task).priced_gain for task in tasks)
    assert priced_gain <= sum(measure_task_gain(task, [records]) for task in tasks)
