"""Markets drawn from the built-in families and from families with random properties."""

import functools
import hashlib
from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np

from calibration.corpus.flat_families import FLAT_FAMILIES
from calibration.corpus.label_schemes import draw_uniform_errors
from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.layouts import RandomLayout
from calibration.corpus.market import (
    LARGE_SELLER_ROW_COUNT,
    LEAN_SELLER_COUNT,
    Buyer,
    CorpusMarket,
    Table,
)
from calibration.corpus.random_family import LATENTS, RandomFamily
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.families.base import Family, FeatureSampler

FAMILY_NAMES = (*FAMILIES, *LATENTS)

_FINGERPRINT_LABEL_COUNT = 256
_FINGERPRINT_FEATURE_COUNT = 16
_HAM10000_CLASS_COUNTS = np.array([6_705, 1_113, 1_099, 514, 327, 142, 115])
_SPANNED_SHIFT_RANGE = (1.0, 3.0)
_CAMERA_COUNT_RANGE = (6, 10)
_MAX_USUAL_CLASS_COUNT = 60


def draw_synthetic_market(
    name: str, family_name: str, layout: str, random: np.random.Generator
) -> CorpusMarket:
    """Draw every table of a market.

    Args:
        layout: `plain` has ten sellers of 1,000 to 400,000 rows, and `classes60` also has 60
            classes. `crowded` has 32 sellers, and its largest buyer has 100,000 rows.
            `lean` and any suffix has five sellers.
    """
    if family_name in FAMILIES:
        family = FAMILIES[family_name](random)
    else:
        family = RandomFamily(random, family_name, 60 if layout == "classes60" else None)

    def draw_table(site: sites.Site, row_count: float) -> Table:
        blocks = list(site.sample_blocks(int(row_count), random.spawn(1)[0]))
        features = np.concatenate([block[0] for block in blocks], dtype=np.float16)
        labels = np.concatenate([block[1] for block in blocks]).astype("<i8")
        return _build_table(name, site, labels, features, lambda: features)

    def draw_buyer(train_row_count: float) -> Buyer:
        site = sites.draw_buyer_site(family, random)
        return Buyer(*(draw_table(site, count) for count in (train_row_count, 2_500, 3_000)))

    is_crowded = layout == "crowded"
    max_row_count = 30_000 if is_crowded else 100_000
    row_counts = [
        draw_log_uniform(random, LARGE_SELLER_ROW_COUNT, max_row_count)
        for _ in range(32 if is_crowded else 10)
    ]
    row_counts[6:10] = 6_000, 3_500, 2_000, 1_000
    if layout == "plain":
        row_counts[5] = 400_000 * min(1, 64 / family.width)
    if layout.startswith("lean"):
        row_counts[LEAN_SELLER_COUNT - 1 :] = [draw_log_uniform(random, 1_000, 10_000)]
    train_row_counts = (
        draw_log_uniform(random, 250, 900),
        draw_log_uniform(random, 1_200, 3_000),
        100_000 if is_crowded else 10_000,
    )
    reference = draw_table(sites.draw_reference_site(family, random), 2_000)
    sellers = [draw_table(sites.draw_seller_site(family, random), count) for count in row_counts]
    buyers = list(map(draw_buyer, train_row_counts))
    return CorpusMarket.from_parties(
        name, family.width, len(family.class_prior), reference, sellers, buyers
    )


def draw_random_market(
    name: str, family_name: str, layout: RandomLayout, random: np.random.Generator
) -> CorpusMarket:
    """Draw a market of `layout`. A table's features are generated when they are first loaded."""
    family = _draw_family(family_name, layout, random)
    if layout.class_exponent_range:
        ranks = np.arange(1, len(family.class_prior) + 1)
        frequencies = ranks ** -random.uniform(*layout.class_exponent_range)
        family.class_prior = frequencies / frequencies.sum()
    for add_effect in layout.family_effects:
        family = add_effect(family, random)
    class_count = len(family.class_prior)
    has_random_labels = random.random() < layout.random_label_probability
    # A layout that lacks an option draws nothing for it, so the keys of its scores stay valid.
    has_exact_labels = (
        layout.exact_label_probability > 0 and random.random() < layout.exact_label_probability
    )
    cameras = []
    if layout.class_camera_range:
        camera_count = random.integers(*_CAMERA_COUNT_RANGE, endpoint=True)
        cameras = [family.create_sampler(random, 1.0) for _ in range(camera_count)]

    def use_all_cameras(site: sites.Site) -> sites.Site:
        indices = np.tile(np.arange(len(cameras)), (class_count, 1))
        return replace(site, sample_features=_mix_cameras(cameras, indices)) if cameras else site

    def draw_seller(row_count: int) -> Table:
        site = sites.draw_seller_site(family, random)
        if has_random_labels:
            site = replace(site, label_errors=draw_uniform_errors(site.class_probabilities, random))
        if has_exact_labels:
            site = replace(site, label_errors=sites.LabelErrors(np.eye(class_count)))
        if layout.has_complete_sellers:
            weights = family.class_prior ** random.uniform(0.7, 1)
            site = replace(site, class_probabilities=weights / weights.sum(), duplicate_share=0)
        if cameras:
            indices = layout.draw_class_cameras(class_count, len(cameras), random)
            site = replace(site, sample_features=_mix_cameras(cameras, indices))
        return _draw_lazy_table(name, site, row_count, random)

    def draw_buyer(train_row_count: int) -> Buyer:
        site = sites.draw_buyer_site(family, random)
        if (site_count := layout.draw_buyer_site_count(random)) > 1:
            site = replace(site, sample_features=_draw_site_mixture(family, site_count, random))
        site = use_all_cameras(site)
        row_counts = (train_row_count, int(random.integers(2_000, 5_001)), 3_000)
        return Buyer(*(_draw_lazy_table(name, site, count, random) for count in row_counts))

    reference_site = use_all_cameras(sites.draw_reference_site(family, random))
    reference_row_count = 2_000 if class_count <= _MAX_USUAL_CLASS_COUNT else 30 * class_count
    if (row_count := layout.draw_reference_size(random)) is not None:
        reference_site = replace(reference_site, class_probabilities=family.class_prior)
    reference = _draw_lazy_table(name, reference_site, row_count or reference_row_count, random)
    sellers = list(map(draw_seller, layout.draw_seller_row_counts(random)))
    buyers = list(map(draw_buyer, layout.draw_train_row_counts(random)))
    return CorpusMarket.from_parties(
        name, family.width, len(family.class_prior), reference, sellers, buyers
    )


def _draw_family(family_name: str, layout: RandomLayout, random: np.random.Generator) -> Family:
    if family_name in FAMILIES:
        return FAMILIES[family_name](random)
    width = int(random.choice(layout.widths)) if layout.widths else None
    if family_name not in FLAT_FAMILIES and random.random() < layout.clinical_prior_probability:
        family = RandomFamily(random, family_name, len(_HAM10000_CLASS_COUNTS), width)
        family.class_prior = _HAM10000_CLASS_COUNTS / _HAM10000_CLASS_COUNTS.sum()
        return family
    bounds = layout.class_count_range
    class_count = round(draw_log_uniform(random, *bounds)) if bounds else None
    if family_name in FLAT_FAMILIES:
        return FLAT_FAMILIES[family_name](random, class_count, width)
    return RandomFamily(random, family_name, class_count, width)


def _draw_site_mixture(
    family: Family, site_count: int, random: np.random.Generator
) -> FeatureSampler:
    """Draw a sampler whose rows come equally from `site_count` strongly shifted sites."""
    shift_scale = draw_log_uniform(random, *_SPANNED_SHIFT_RANGE)
    samplers = [family.create_sampler(random, shift_scale) for _ in range(site_count)]

    def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
        features = np.empty((len(labels), family.width), np.float32)
        for index, sample_rows in enumerate(samplers[: len(labels)]):
            features[index::site_count] = sample_rows(labels[index::site_count], random)
        return features

    return sample_features


def _mix_cameras(cameras: list[FeatureSampler], class_cameras: IntArray) -> FeatureSampler:
    """Return a sampler that gives a row of class c a random camera of `class_cameras[c]`."""

    def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
        indices = class_cameras[labels, random.integers(class_cameras.shape[1], size=len(labels))]
        blocks = [cameras[index](labels[indices == index], random) for index in np.unique(indices)]
        return np.concatenate(blocks)[np.argsort(np.argsort(indices, kind="stable"))]

    return sample_features


def _draw_lazy_table(
    name: str, site: sites.Site, row_count: int, random: np.random.Generator
) -> Table:
    """Draw the labels now. The features have their own generator, so they can be drawn later."""
    label_seed, feature_seed = random.integers(2**63, size=2)

    def sample_blocks(sample_features: FeatureSampler) -> Iterator[tuple[FloatArray, IntArray]]:
        feature_random = np.random.default_rng(feature_seed)
        seeded_site = replace(
            site, sample_features=lambda labels, _: sample_features(labels, feature_random)
        )
        return seeded_site.sample_blocks(row_count, np.random.default_rng(label_seed))

    @functools.cache
    def load_features() -> FloatArray:
        blocks = sample_blocks(site.sample_features)
        return np.concatenate([features.astype(np.float16) for features, _ in blocks])

    blocks = sample_blocks(lambda labels, _: np.empty((len(labels), 0), np.float32))
    labels = np.concatenate([labels for _, labels in blocks])
    sample = site.sample_features(labels[:2], np.random.default_rng(feature_seed))
    return _build_table(name, site, labels, sample, load_features)


def _build_table(
    name: str,
    site: sites.Site,
    labels: IntArray,
    sample: FloatArray,
    load_features: Callable[[], FloatArray],
) -> Table:
    # The order of two rows' features identifies the generator, whatever the rounding.
    order = np.greater(*sample[:2, :_FINGERPRINT_FEATURE_COUNT])
    order_text = np.array2string(order, max_line_width=75, threshold=len(order))
    shape = (len(labels), sample.shape[1])
    content = f"{name} {shape} {order_text} {labels[:_FINGERPRINT_LABEL_COUNT].tolist()}"
    error_rate = 1 - site.class_probabilities @ np.diag(site.label_errors.transitions)
    fingerprint = hashlib.sha256(content.encode()).hexdigest()
    return Table(fingerprint, labels, load_features, float(error_rate))
