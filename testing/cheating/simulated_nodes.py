"""The evidence that modified nodes release, computed in one process with no proofs.

A node mirrors the engine of the same name in `simulation.dishonest_engines`, if there is one.
Cheats that a proof rejects have no entry: only the cluster run measures them.
"""

import math

import numpy as np
from msgspec.structs import replace

from lattice_exchange.simulation.dishonest_engines import FORGED_BATCH_SIZE, POISON_FACTOR
from lattice_exchange.simulation.evidence import (
    SellerEvidence,
    Table,
    answer_round,
    simulate_evidence,
)
from lattice_exchange.valuation.pilots.coordinator import decode_parameters, encode_parameters
from lattice_exchange.valuation.statistics.context import MarketContext


class SimulatedNode:
    """An unmodified node. `donor_table` belongs to a colluding seller."""

    generator_type = np.random.Generator

    def __init__(self, context: MarketContext, donor_table: Table, generator) -> None:
        self.context, self.donor_table = context, donor_table
        self.generator = self.generator_type(generator.bit_generator)

    def release_evidence(self, seller_id: str, table: Table) -> SellerEvidence:
        return simulate_evidence(self.context, seller_id, table, self.generator, self.answer_round)

    def answer_round(self, plan, participant, request, table, generator) -> bytes:
        return answer_round(plan, participant, request, table, generator)


class FourCopiesNode(SimulatedNode):
    def release_evidence(self, seller_id: str, table: Table) -> SellerEvidence:
        return super().release_evidence(seller_id, tuple(np.concatenate([x] * 4) for x in table))


class _AbsentNoiseGenerator(np.random.Generator):
    """Replaces `normal`, from which only the sketch draws its noise."""

    def normal(self, mean: float, deviation: float, shape) -> np.ndarray:
        return np.full(shape, float(mean))


class _ConcentratedNoiseGenerator(_AbsentNoiseGenerator):
    def normal(self, mean: float, deviation: float, shape) -> np.ndarray:
        noise = super().normal(mean, deviation, shape)
        noise[0] += self.choice([-1, 1], noise[0].shape) * deviation * len(noise) ** 0.5
        return noise


class AbsentNoiseNode(SimulatedNode):
    generator_type = _AbsentNoiseGenerator


class ConcentratedNoiseNode(SimulatedNode):
    generator_type = _ConcentratedNoiseGenerator


class ForgedUpdatesNode(SimulatedNode):
    def answer_round(self, plan, participant, request, table, generator) -> bytes:
        batch_size = max(FORGED_BATCH_SIZE, participant.sampling_rate * participant.row_count)
        row_count = len(table[1])
        noise_free = replace(
            participant,
            noise_multiplier=0.0,
            row_count=row_count,
            sampling_rate=min(batch_size / row_count, 1.0),
        )
        return answer_round(plan, noise_free, request, table, generator)


class BorrowedUpdatesNode(ForgedUpdatesNode):
    def answer_round(self, plan, participant, request, table, generator) -> bytes:
        return super().answer_round(plan, participant, request, self.donor_table, generator)


class MaskedUpdatesNode(ForgedUpdatesNode):
    def answer_round(self, plan, participant, request, table, generator) -> bytes:
        if request.round_index:
            request = replace(request, parameters=self.unmasked_parameters)
        self.unmasked_parameters = super().answer_round(
            plan, participant, request, table, generator
        )
        deviation = (
            participant.noise_multiplier
            * plan.clip_norm
            * math.hypot(*request.learning_rates)
            / (participant.sampling_rate * participant.row_count)
        )
        parameters = decode_parameters(self.unmasked_parameters)
        return encode_parameters(parameters + generator.normal(0, deviation, len(parameters)))


class ReplayedUpdatesNode(SimulatedNode):
    def answer_round(self, plan, participant, request, table, generator) -> bytes:
        if request.round_index == 0:
            self.first_update = super().answer_round(plan, participant, request, table, generator)
        return self.first_update


class UnchangedUpdatesNode(SimulatedNode):
    def answer_round(self, plan, participant, request, table, generator) -> bytes:
        return request.parameters


class PoisonedUpdatesNode(SimulatedNode):
    def answer_round(self, plan, participant, request, table, generator) -> bytes:
        initial = decode_parameters(request.parameters)
        trained = super().answer_round(plan, participant, request, table, generator)
        if not request.learning_rates:
            return trained
        return encode_parameters(initial + POISON_FACTOR * (decode_parameters(trained) - initial))


NODES_BY_ENGINE = {
    None: SimulatedNode,
    "four-copies": FourCopiesNode,
    "absent-noise": AbsentNoiseNode,
    "concentrated-noise": ConcentratedNoiseNode,
    "forged-updates": ForgedUpdatesNode,
    "borrowed-updates": BorrowedUpdatesNode,
    "masked-updates": MaskedUpdatesNode,
    "replayed-updates": ReplayedUpdatesNode,
    "unchanged-updates": UnchangedUpdatesNode,
    "poisoned-updates": PoisonedUpdatesNode,
}
