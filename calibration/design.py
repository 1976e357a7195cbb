"""Which settings depend on which covariates. journal/estimator.md has the selection."""

from typing import NamedTuple

from lattice_exchange.valuation.estimation.classifiers import Stage


class StageDesign(NamedTuple):
    """Each of `varying_settings` is linear in `covariates`. Other settings are constant.

    Attributes:
        initial_settings: The start of the fit. The default is 0.
    """

    initial_settings: dict[str, float]
    varying_settings: tuple[str, ...]
    covariates: tuple[str, ...]


_SHARED_SETTINGS = ("log_sharpness", "label_bonus", "privacy_label_bonus", "privacy_noise_bias")
_SHARED_COVARIATES = (
    *("log_class_count", "log_feature_count", "log_effective_width", "log_buyer_row_count"),
    *("dropped_column_share", "log_pilot_efficiency", "buyer_influence", "surrogate_error_rate"),
    *("sketch_error_rate", "fitted_sketch_errors", "logit_noise", "shrinkage", "unpiloted_share"),
    *("log_temperature", "free_disagreement", "teachers_advantage", "baseline_advantage"),
)
_LABEL_COUNT_COVARIATES = ("seller_error_rate", "fitted_label_errors")
_LOGISTIC = StageDesign(
    {
        "log_sharpness": 2.1,
        "teachers_weight": 0.2,
        "label_bonus": 0.03,
        "memorization_log_odds": -4,
    },
    (
        *_SHARED_SETTINGS,
        "isolated_baseline_weight",
        "fitted_loss_weight_bias",
        "shrinkage_bias",
    ),
    (
        *_SHARED_COVARIATES,
        "log_l2_penalty",
        "log_sketch_noise",
        "unseen_column_share",
        "free_advantage",
    ),
)
_MLP = StageDesign(
    {"log_sharpness": 1.4, "teachers_weight": 0.4, "label_bonus": 0.1, "memorization_log_odds": -3},
    (
        *_SHARED_SETTINGS,
        *("teachers_weight", "free_weight", "linear_weight", "isolated_baseline_weight"),
        *("log_prior_bias", "log_loss_weight_bias", "choice_deficit_bias", "memorization_log_odds"),
    ),
    (
        *_SHARED_COVARIATES,
        *("log_hidden_units", "log_seller_count", "log_buyer_row_weight", "merged_class_share"),
        *("free_advantage", "linear_advantage", "teachers_disagreement"),
    ),
)
DESIGNS: dict[Stage, StageDesign] = {
    "logistic_screening": _LOGISTIC,
    "logistic": _LOGISTIC._replace(covariates=_LOGISTIC.covariates + _LABEL_COUNT_COVARIATES),
    "mlp_screening": _MLP,
    "mlp": _MLP._replace(covariates=_MLP.covariates + _LABEL_COUNT_COVARIATES),
}
RANKING_COVARIATES = (
    *("log_class_count", "log_pilot_efficiency", "dropped_column_share", "class_weighting"),
    *("capacity", "seller_error_rate", "fitted_label_errors", "surrogate_error_rate"),
    *(
        "log_feature_count",
        "log_l2_penalty",
        "logit_noise",
        "log_temperature",
        "merged_class_share",
    ),
)
INTERVAL_COVARIATES = (
    *("log_feature_count", "log_class_count", "log_hidden_units", "log_seller_count"),
    *("capacity", "class_weighting", "merged_class_share", "buyer_row_share"),
    "unpiloted_share",
)
