"""Randomized layouts: the distributions from which a market's parties and tasks are drawn."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np

from calibration.corpus import anomalies
from calibration.corpus.label_schemes import LabelScheme
from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.market import LARGE_SELLER_ROW_COUNT, CorpusMarket, TaskDistribution


@dataclass(frozen=True)
class RandomLayout:
    """A kind of market, by default a small one. Values are log-uniform within each range.

    Attributes:
        seller_row_range: Each seller's row count, unless `total_row_range` is set.
        total_row_range: The row count of all sellers, each of which is then large.
        train_row_ranges: The size of each buyer's training set.
        spanning_probability: That a buyer's rows come from three cameras or sites.
        random_label_probability: That a market's label errors are all uniformly random.
        label_schemes: A real market has one of these, in rotation by its index.
        widths: The widths of a random family, if they are not its usual ones.
        class_count_range: The same for its class count.
        clinical_prior_probability: That a random family has the class shares of HAM10000.
        add_anomaly: Changes the market after it is drawn.
    """

    seller_count_range: tuple[int, int] = (3, 3)
    seller_row_range: tuple[int, int] = (2_500, 25_000)
    total_row_range: tuple[int, int] | None = None
    train_row_ranges: tuple[tuple[int, int], ...] = ((240, 1_000), (800, 4_000))
    spanning_probability: float = 0.3
    random_label_probability: float = 0.2
    label_schemes: tuple[LabelScheme, ...] = ("long_tail", "coarse", "merged")
    widths: tuple[int, ...] = ()
    class_count_range: tuple[int, int] | None = None
    clinical_prior_probability: float = 0.1
    tasks: TaskDistribution = field(default_factory=TaskDistribution)
    add_anomaly: Callable[[CorpusMarket, np.random.Generator], CorpusMarket] | None = None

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

    def draw_buyer_site_count(self, random: np.random.Generator) -> int:
        """Draw the number of cameras or sites of one buyer."""
        return 3 if random.random() < self.spanning_probability else 1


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
    **SMALL_LAYOUTS,
}
