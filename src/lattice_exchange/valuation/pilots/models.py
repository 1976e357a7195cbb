"""The models that a seller's releases yield."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

import msgspec

from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.network import (
    get_residual_weights,
)
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.pilots.coordinator import (
    LabelCounts,
    PilotResult,
    decode_parameters,
)


@dataclass(frozen=True)
class PilotModel(FullWidthModel):
    """A pilot's final model, on the result of `MarketContext.build_input_rows`.

    Attributes:
        row_count: See `PilotResult`.
        effective_row_count: The noise-free single-pass rows that its training is worth.
        label_counts: None unless it is a solo pilot whose seller released them.
    """

    pilot_id: str
    row_count: int
    effective_row_count: float
    label_counts: LabelCounts | None

    @classmethod
    def from_result(cls, result: PilotResult) -> Self:
        """Decode `result`, which must have a checkpoint."""
        parameters = decode_parameters(result.checkpoints[-1].parameters)
        architecture = msgspec.structs.replace(result.architecture, residual_width=0)
        return cls(
            architecture=architecture,
            parameters=parameters[: architecture.parameter_count].copy(),
            residual_weights=get_residual_weights(parameters, result.architecture).copy(),
            pilot_id=result.pilot_id,
            row_count=result.row_count,
            effective_row_count=result.priced_size,
            label_counts=result.label_counts,
        )


@dataclass(frozen=True)
class SellerPilots:
    """The best solo pilot of each kind on one listing."""

    linear: PilotModel | None = None
    mlp: PilotModel | None = None

    def get_models(self) -> dict[ModelKind, PilotModel]:
        """Return the pilots that exist, by kind."""
        models: dict[ModelKind, PilotModel] = {}
        if self.linear is not None:
            models["logistic_regression"] = self.linear
        if self.mlp is not None:
            models["mlp"] = self.mlp
        return models


def select_best_result(results: Iterable[PilotResult], *, is_mlp: bool) -> PilotResult | None:
    """Return the pilot of one kind with the most rows and least noise; None if none has a model."""
    return max(
        (x for x in results if x.checkpoints and bool(x.architecture.hidden_units) == is_mlp),
        key=lambda result: result.priced_size * (result.row_count + 1),
        default=None,
    )


def build_seller_pilots(results: Iterable[PilotResult]) -> SellerPilots:
    """Decode the best of one listing's solo pilots, which may be of several generations."""
    candidates = list(results)
    best_results = (select_best_result(candidates, is_mlp=is_mlp) for is_mlp in (False, True))
    return SellerPilots(*(PilotModel.from_result(x) if x else None for x in best_results))
