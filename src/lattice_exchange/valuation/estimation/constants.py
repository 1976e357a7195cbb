"""The estimator's fitted constants. `python -m calibration fit` writes `constants.json`."""

import functools
import hashlib
from collections.abc import Iterable, Mapping
from importlib import resources

import msgspec

from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES
from lattice_exchange.valuation.estimation.covariate_network import (
    INTERCEPT,
)
from lattice_exchange.valuation.estimation.error_model import END_NAMES, ErrorModel
from lattice_exchange.valuation.estimation.score_model import ScoreModel

CONSTANTS_FILE_NAME = "constants.json"
METHOD_VERSION = 14
_FIRST_CASE_CONTROL_VERSION = 14
"""Increase it with any change to the code that changes estimates or needs new constants."""


class FittedMarkets(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The corpus markets that the fits read. After an extension, `market_count` is its own."""

    sources: list[str]
    layouts: list[str]
    market_count: int


class Manifest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the constants were fitted with and on. `digest` is the result of `compute_digest`."""

    method_version: int
    markets: FittedMarkets
    digest: str


class Constants(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of the constants file."""

    manifest: Manifest
    score_models: dict[ModelKind, ScoreModel]
    error_model: ErrorModel

    @property
    def estimator_version(self) -> str:
        """Changes with the method and with any constant."""
        return f"{self.manifest.method_version}-{self.manifest.digest[:8]}"


def has_case_control_fusion(estimator_version: str) -> bool:
    """Return the `is_case_control` of the fusion that a quote with `estimator_version` has sold."""
    method = estimator_version.partition("-")[0]
    return not method.isdigit() or int(method) >= _FIRST_CASE_CONTROL_VERSION


def compute_digest(score_models: Mapping[ModelKind, ScoreModel], error_model: ErrorModel) -> str:
    """Return the SHA-256 of the names and values in the arguments, whatever their order."""
    content = msgspec.msgpack.encode((score_models, error_model), order="sorted")
    return hashlib.sha256(content).hexdigest()


@functools.cache
def load_constants() -> Constants:
    """Return the constants that ship with the package."""
    return decode_constants((resources.files(__package__) / CONSTANTS_FILE_NAME).read_bytes())


def decode_constants(content: bytes) -> Constants:
    """Decode a constants file, or raise ValueError if it does not fit its manifest or this code."""
    constants = msgspec.json.decode(content, type=Constants)
    _require_equal("method_version", [constants.manifest.method_version], [METHOD_VERSION])
    model, score_models = constants.error_model, constants.score_models
    _require_equal("digest", [constants.manifest.digest], [compute_digest(score_models, model)])
    _require_equal("error_model inputs", model.inputs, [INTERCEPT, *model.covariates])
    _require_equal("error_model outputs", model.outputs, END_NAMES)
    _require_equal("score_models", score_models, FINAL_STAGES)
    for kind, score_model in score_models.items():
        _require_equal(f"{kind} inputs", score_model.inputs, [INTERCEPT, *score_model.covariates])
    return constants


def _require_equal(field: str, actual: Iterable[object], expected: Iterable[object]) -> None:
    actual, expected = set(actual), set(expected)
    if actual != expected:
        raise ValueError(
            f"{CONSTANTS_FILE_NAME}: {field} must have {sorted(map(str, expected - actual))} and "
            f"not {sorted(map(str, actual - expected))}; run `python -m calibration fit`"
        )
