"""Randomized layouts: the distributions from which a market's parties and tasks are drawn."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np

from calibration.corpus import anomalies
from calibration.corpus.family_effects import (
    FamilyEffect,
    add_camera_distortions,
    add_feature_crosstalk,
    add_nonlinear_encoder,
    add_power_law_spectrum,
    add_random_encoder,
    reduce_site_shifts,
)
from calibration.corpus.label_schemes import LabelScheme
from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.market import LARGE_SELLER_ROW_COUNT, CorpusMarket, TaskDistribution
from lattice_exchange.protocol.arrays import IntArray


@dataclass(frozen=True)
class RandomLayout:
    """A kind of market, by default a small one. Values are log-uniform within each range.

    Attributes:
        seller_row_range: Each seller's row count, unless `total_row_range` is set.
        total_row_range: The row count of all sellers, each of which is then large.
        train_row_ranges: The size of each buyer's training set.
        reference_row_range: If set, the size of a reference set that oversamples no rare class.
        spanning_probability: That a buyer's rows come from several cameras or sites.
        spanned_site_count: Their number. A real market has at most three.
        random_label_probability: That a market's label errors are all uniformly random.
        exact_label_probability: That the sellers of a synthetic market have no label errors.
        has_complete_sellers: Whether synthetic sellers have every class, in less unequal shares
            than the buyers, and no duplicates.
        label_schemes: A real market has one of these, in rotation by its index.
        widths: The widths of a random family, if they are not its usual ones.
        class_count_range: The same for its class count.
        class_exponent_range: If set, synthetic class shares are Zipf, with a uniform exponent.
        clinical_prior_probability: That a random family has the class shares of HAM10000.
        add_anomaly: Changes the market after it is drawn.
        family_effects: Change a synthetic family, in this order, before its sites are drawn.
        class_camera_range: If set, each class of a seller comes from this many of the market's
            cameras, and the other parties' rows come from all of them.
    """

    seller_count_range: tuple[int, int] = (3, 3)
    seller_row_range: tuple[int, int] = (2_500, 25_000)
    total_row_range: tuple[int, int] | None = None
    train_row_ranges: tuple[tuple[int, int], ...] = ((240, 1_000), (800, 4_000))
    reference_row_range: tuple[int, int] | None = None
    spanning_probability: float = 0.3
    spanned_site_count: int = 3
    random_label_probability: float = 0.2
    exact_label_probability: float = 0.0
    has_complete_sellers: bool = False
    label_schemes: tuple[LabelScheme, ...] = ("long_tail", "coarse", "merged")
    widths: tuple[int, ...] = ()
    class_count_range: tuple[int, int] | None = None
    class_exponent_range: tuple[float, float] | None = None
    clinical_prior_probability: float = 0.1
    tasks: TaskDistribution = field(default_factory=TaskDistribution)
    add_anomaly: Callable[[CorpusMarket, np.random.Generator], CorpusMarket] | None = None
    family_effects: tuple[FamilyEffect, ...] = ()
    class_camera_range: tuple[int, int] | None = None

    def draw_seller_row_counts(self, random: np.random.Generator) -> list[int]:
        """Draw the number of sellers, and the size of each."""
        seller_count = round(draw_log_uniform(random, *self.seller_count_range))
        if self.total_row_range is None:
            return [
                int(draw_log_uniform(random, *self.seller_row_range)) for _ in range(seller_count)
            ]
        total_row_count = draw_log_uniform(random, *self.total_row_range)
        extra_row_count = max(0, total_row_count - seller_count * LARGE_SELLER_ROW_COUNT)
        shares = random.dirichlet(np.ones(seller_count))
        return [LARGE_SELLER_ROW_COUNT + int(share * extra_row_count) for share in shares]

    def draw_train_row_counts(self, random: np.random.Generator) -> list[int]:
        """Draw the size of each buyer's training set."""
        return [int(draw_log_uniform(random, *bounds)) for bounds in self.train_row_ranges]

    def draw_reference_size(self, random: np.random.Generator) -> int | None:
        """Draw from `reference_row_range`, if it is set."""
        bounds = self.reference_row_range
        return int(draw_log_uniform(random, *bounds)) if bounds else None

    def draw_buyer_site_count(self, random: np.random.Generator) -> int:
        """Draw the number of cameras or sites of one buyer."""
        return self.spanned_site_count if random.random() < self.spanning_probability else 1

    def draw_class_cameras(
        self, class_count: int, camera_count: int, random: np.random.Generator
    ) -> IntArray:
        """Draw the cameras of one seller's classes, as one row for each class.

        The cameras form disjoint groups, so two classes share all their cameras or none.
        """
        group_size = int(random.integers(*self.class_camera_range or (1, 1), endpoint=True))
        groups = np.resize(
            random.permutation(camera_count), (camera_count // group_size, group_size)
        )
        return groups[random.permutation(class_count) % len(groups)]


_CAMERAS = RandomLayout(
    seller_count_range=(4, 4),
    seller_row_range=(20_000, 60_000),
    train_row_ranges=((700, 1_400), (300, 1_500), (1_000, 5_000)),
    spanning_probability=0.75,
    random_label_probability=0.4,
    label_schemes=("native", "coarse", "long_tail"),
    tasks=TaskDistribution(mix_shares=((0.25, 0.25), (0.25, 0.5), (0.25, 0.75))),
)
_WIDE = RandomLayout(
    seller_count_range=(5, 36),
    total_row_range=(250_000, 1_800_000),
    train_row_ranges=((500, 5_000), (1_000, 20_000)),
    widths=(256, 384, 512, 512, 512, 768),
    tasks=TaskDistribution(
        mix_shares=((0.25, 1), (0, 0.4)),
        hidden_units=(32, 64, 64, 128, 128),
        fixed_share_probability=0,
    ),
)
_WEIGHTED_TASKS = TaskDistribution(class_weight_probability=0.5, group_probability=0)

SMALL_LAYOUTS = {
    "outliers": RandomLayout(add_anomaly=anomalies.add_outliers),
    "scales": RandomLayout(add_anomaly=anomalies.rescale_sellers),
    "attenuated": RandomLayout(add_anomaly=anomalies.attenuate_signal),
    "confounded": RandomLayout(add_anomaly=anomalies.confound_classes),
    "separated": RandomLayout(add_anomaly=anomalies.separate_classes, spanning_probability=0.75),
    "rare_positives": RandomLayout(
        seller_row_range=(5_000, 40_000),
        tasks=_WEIGHTED_TASKS,
        add_anomaly=anomalies.make_positives_rare,
    ),
    "shuffled": RandomLayout(
        seller_row_range=(2_000, 10_000), add_anomaly=anomalies.shuffle_seller_labels
    ),
    "noisy_buyer": RandomLayout(add_anomaly=anomalies.shuffle_buyer_labels),
    "missing_classes": RandomLayout(label_schemes=("merged",), add_anomaly=anomalies.drop_classes),
    "constant_reference": RandomLayout(add_anomaly=anomalies.zero_reference_features),
    "constant_buyer": RandomLayout(add_anomaly=anomalies.shrink_buyer_features),
    "many_classes": RandomLayout(
        label_schemes=("fine",), class_count_range=(20, 60), clinical_prior_probability=0
    ),
    "few_rows": RandomLayout(
        seller_row_range=(600, 4_000), train_row_ranges=((40, 150), (100, 400))
    ),
    "narrow_mlp": RandomLayout(tasks=TaskDistribution(hidden_units=(16, 16, 20, 24))),
    "penalties": RandomLayout(
        tasks=TaskDistribution(
            logistic_penalty_ranges=((1e-4, 0.3), (300, 1e7)),
            mlp_penalty_ranges=((1e-4, 0.3), (30, 1_000)),
        )
    ),
    "weighted": RandomLayout(
        tasks=TaskDistribution(class_weight_probability=0.8, group_probability=0.4)
    ),
}
"""Cheap markets with one unusual property each."""

_SMALL_CLINICS = RandomLayout(
    seller_count_range=(4, 4),
    seller_row_range=(1_700, 3_500),
    train_row_ranges=((300, 700), (400, 1_200)),
    reference_row_range=(700, 1_400),
    spanning_probability=0,
    has_complete_sellers=True,
    exact_label_probability=0.8,
    label_schemes=("long_tail",),
    widths=(384, 512, 512, 768),
    class_count_range=(6, 10),
    class_exponent_range=(1.4, 2.1),
    tasks=TaskDistribution(
        mix_shares=((0, 0, 0, 1), (0, 0, 0.5)),
        hidden_units=(32, 64),
        logistic_penalty_ranges=((0.5, 2), (0.3, 30)),
    ),
    family_effects=(reduce_site_shifts, partial(add_power_law_spectrum, signal_range=(2.2, 3.8))),
)
_DISTINCT_SITES = RandomLayout(
    seller_row_range=(8_000, 25_000),
    spanning_probability=0,
    exact_label_probability=0.7,
    has_complete_sellers=True,
    widths=(96, 128, 192, 256),
    class_count_range=(3, 10),
    tasks=TaskDistribution(hidden_units=(32, 64)),
    family_effects=(partial(add_feature_crosstalk, angle_range=(0.3, 0.9)),),
)
_STRONG_PENALTY = RandomLayout(
    seller_row_range=(8_000, 25_000),
    train_row_ranges=((700, 1_400), (700, 1_400)),
    spanning_probability=1,
    exact_label_probability=0.7,
    has_complete_sellers=True,
    label_schemes=("coarse", "native"),
    widths=(384, 512, 512),
    class_count_range=(3, 8),
    tasks=TaskDistribution(
        hidden_units=(32, 64), logistic_penalty_ranges=((30, 300),), mlp_penalty_ranges=((10, 100),)
    ),
    family_effects=(
        partial(add_power_law_spectrum, signal_range=(2, 3.5)),
        partial(add_feature_crosstalk, angle_range=(0.2, 0.5)),
    ),
)
_CONFOUNDED_CAMERAS = RandomLayout(
    seller_row_range=(8_000, 20_000),
    train_row_ranges=((300, 700), (500, 1_500)),
    exact_label_probability=0.7,
    label_schemes=("native", "long_tail"),
    widths=(96, 128, 256),
    class_count_range=(6, 12),
    tasks=TaskDistribution(hidden_units=(32, 64), logistic_penalty_ranges=((0.5, 2), (0.3, 30))),
    family_effects=(add_camera_distortions,),
    class_camera_range=(2, 3),
)
_FEW_ROWS_PER_FEATURE = RandomLayout(
    seller_row_range=(1_500, 5_000),
    train_row_ranges=((240, 600), (400, 1_000)),
    random_label_probability=0.8,
    has_complete_sellers=True,
    widths=(768, 768, 1_024, 2_048),
    class_count_range=(3, 7),
    tasks=TaskDistribution(hidden_units=(32,), logistic_penalty_ranges=((0.1, 2),)),
    family_effects=(reduce_site_shifts, partial(add_power_law_spectrum, signal_range=(2.5, 4.5))),
)
_NONLINEAR_MIXES = RandomLayout(
    seller_count_range=(4, 24),
    seller_row_range=(2_500, 6_000),
    exact_label_probability=0.7,
    has_complete_sellers=True,
    class_count_range=(4, 12),
    tasks=TaskDistribution(
        mix_shares=((0.25, 1), (0, 0.5)), hidden_units=(64, 128), fixed_share_probability=0
    ),
    family_effects=(reduce_site_shifts, add_nonlinear_encoder),
)
_SMALL_CLASSES = RandomLayout(
    seller_count_range=(3, 6),
    seller_row_range=(1_500, 6_000),
    exact_label_probability=0.5,
    label_schemes=("fine",),
    class_count_range=(12, 40),
    clinical_prior_probability=0,
    tasks=TaskDistribution(class_weight_probability=0.7, group_probability=0),
)
_LARGE_SCHEMA = RandomLayout(
    seller_count_range=(2, 2),
    seller_row_range=(25_000, 50_000),
    train_row_ranges=((1_000, 3_000),),
    exact_label_probability=0.5,
    widths=(32, 48, 64),
    class_count_range=(130, 260),
    clinical_prior_probability=0,
    tasks=TaskDistribution(mix_shares=((0, 0, 1),), hidden_units=(32, 64), group_probability=0),
)

MISCALIBRATED_LAYOUTS = {
    "small_clinics": _SMALL_CLINICS,
    "distinct_sites": _DISTINCT_SITES,
    "strong_penalty": _STRONG_PENALTY,
    "confounded_cameras": _CONFOUNDED_CAMERAS,
    "few_rows_per_feature": _FEW_ROWS_PER_FEATURE,
    "nonlinear_mixes": _NONLINEAR_MIXES,
    "small_classes": _SMALL_CLASSES,
    "large_schema": _LARGE_SCHEMA,
}
"""Distributions around the markets on which intervals were reported to miss."""

VARIANT_LAYOUTS = {
    "small_clinics_variant": replace(
        _SMALL_CLINICS, seller_row_range=(3_000, 7_000), widths=(1_024,), class_count_range=(11, 16)
    ),
    "distinct_sites_variant": replace(
        _DISTINCT_SITES,
        family_effects=(
            *_DISTINCT_SITES.family_effects,
            partial(add_camera_distortions, is_saturating=True),
        ),
    ),
    "strong_penalty_variant": replace(
        _STRONG_PENALTY,
        spanned_site_count=2,
        tasks=replace(_STRONG_PENALTY.tasks, logistic_penalty_ranges=((300, 3_000),)),
    ),
    "confounded_cameras_variant": replace(_CONFOUNDED_CAMERAS, class_camera_range=(1, 1)),
    "few_rows_per_feature_variant": replace(
        _FEW_ROWS_PER_FEATURE, seller_row_range=(3_000, 8_000), widths=(1_280, 1_536)
    ),
    "nonlinear_mixes_variant": replace(
        _NONLINEAR_MIXES,
        family_effects=(reduce_site_shifts, partial(add_nonlinear_encoder, is_periodic=True)),
    ),
    "small_classes_variant": replace(
        _SMALL_CLASSES, seller_row_range=(6_000, 14_000), class_count_range=(50, 90)
    ),
    "large_schema_variant": replace(_LARGE_SCHEMA, class_count_range=(300, 450)),
}
"""One held-out variant of each. They are not in `RANDOM_LAYOUTS`, which the fits read."""

RANDOM_LAYOUTS = {
    "cameras": _CAMERAS,
    "noisy": replace(_CAMERAS, random_label_probability=1, label_schemes=("long_tail",)),
    "wide": _WIDE,
    "wide_short": replace(_WIDE, seller_count_range=(4, 9), total_row_range=(90_000, 220_000)),
    "tall": replace(
        _WIDE, total_row_range=(700_000, 5_000_000), widths=(), clinical_prior_probability=0.4
    ),
    "wide_tall": replace(
        _WIDE, seller_count_range=(24, 36), total_row_range=(4_000_000, 5_000_000), widths=(512,)
    ),
    "very_wide": RandomLayout(widths=(1_024, 1_536), tasks=TaskDistribution(hidden_units=(32, 64))),
    "small_sellers": RandomLayout(
        seller_count_range=(6, 20),
        seller_row_range=(700, 1_800),
        class_count_range=(12, 36),
        add_anomaly=anomalies.drop_buyer_classes,
    ),
    "wide_mlp": RandomLayout(
        seller_row_range=(4_000, 40_000), tasks=TaskDistribution(hidden_units=(512, 512, 1_024))
    ),
    "small_scales": RandomLayout(
        add_anomaly=partial(anomalies.rescale_sellers, scale_ranges=((0.4, 0.85),))
    ),
    "class_cameras": RandomLayout(add_anomaly=anomalies.assign_cameras_by_class),
    "narrow_cameras": replace(_CONFOUNDED_CAMERAS, add_anomaly=anomalies.project_features),
    "separable_clinics": replace(
        _SMALL_CLINICS,
        seller_count_range=(3, 3),
        exact_label_probability=0.9,
        family_effects=(reduce_site_shifts, partial(add_power_law_spectrum, signal_range=(3, 5.5))),
    ),
    "long_tail_clinics": replace(
        _SMALL_CLINICS,
        seller_count_range=(3, 3),
        seller_row_range=(1_500, 6_000),
        label_schemes=("long_tail", "fine"),
        widths=(256, 384, 512, 640, 768, 896),
        class_count_range=(8, 22),
        class_exponent_range=(0.8, 2.1),
        family_effects=(reduce_site_shifts, partial(add_power_law_spectrum, signal_range=(2, 4.5))),
    ),
    "narrow_clinics": replace(
        _SMALL_CLINICS,
        seller_count_range=(3, 3),
        seller_row_range=(1_500, 4_000),
        reference_row_range=(1_000, 3_000),
        widths=(48, 64, 96, 128, 160),
        class_count_range=(7, 14),
        class_exponent_range=(1.2, 2.1),
        family_effects=(reduce_site_shifts, partial(add_power_law_spectrum, signal_range=(1, 4))),
    ),
    "strict_specificity": RandomLayout(
        seller_row_range=(2_500, 10_000),
        exact_label_probability=0.5,
        widths=(32, 48, 64),
        tasks=TaskDistribution(hidden_units=(32, 64), specificities=(0.998, 0.999, 0.9999)),
    ),
    "encoded_mixes": replace(
        _NONLINEAR_MIXES,
        seller_count_range=(2, 10),
        seller_row_range=(2_500, 12_000),
        tasks=replace(_NONLINEAR_MIXES.tasks, hidden_units=(32, 64, 128)),
        family_effects=(reduce_site_shifts, add_random_encoder),
    ),
    **SMALL_LAYOUTS,
    **MISCALIBRATED_LAYOUTS,
}
