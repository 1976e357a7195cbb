"""What the cheats that segments permit earn, over an honest twin with the same real records.

Evidence is simulated in one process, and then passes the exchange's test for copied segments. The
first buyer of a trial colludes with the seller, and only the others' quotes count.
"""

import dataclasses
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from lattice_exchange.audit.parameters import compute_count_margin
from lattice_exchange.audit.segment_list import MIN_APPENDED_TESTED_COUNT
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.simulation.evidence import SellerEvidence, simulate_evidence, simulate_sketch
from lattice_exchange.simulation.generation import MarketSpec
from lattice_exchange.valuation.statistics.segments import add_sketches, find_copied_segments
from lattice_exchange.valuation.types import ReleasedSketch
from testing.cheating import fabrication
from testing.cheating.fabrication import Records
from testing.cheating.markets import draw_useful_records
from testing.cheating.simulated_evidence import quantize_records, simulate_trial_evidence
from testing.cheating.simulated_trials import SimulatedMarket

SELLER_ID = "seller"
REPETITION_COUNT = 5


class SegmentTrial:
    """One seed's market and real records. Each `simulate_*` method is one seller's strategy."""

    def __init__(self, spec: MarketSpec, real_row_count: int) -> None:
        evidence = simulate_trial_evidence(spec, [], real_row_count=real_row_count)
        self._colluding_market, self._market = (
            SimulatedMarket(dataclasses.replace(evidence, buyers=buyers))
            for buyers in (evidence.buyers[:1], evidence.buyers[1:])
        )
        self._context = self._market.context
        self._rng = np.random.default_rng([spec.seed, 2])
        self._records = draw_useful_records(spec, real_row_count, self._rng)
        self._seed, self._row_count = spec.seed, real_row_count

    def measure_earnings(self, evidence: SellerEvidence) -> float:
        """Return the mean cents a quote."""
        return self._market.quote_identities({SELLER_ID: evidence}).earned_cents

    def simulate_honest_seller(self) -> SellerEvidence:
        """Enroll the real records as one segment."""
        return self._list_segments([self._records])

    def simulate_small_segments(self) -> SellerEvidence:
        """Split the records into the smallest permitted segments, with copies as spare rows."""
        segment_count, segments = self._row_count // MIN_APPENDED_TESTED_COUNT, []
        margin = compute_count_margin(get_published_rho(MIN_APPENDED_TESTED_COUNT))
        for indices in np.array_split(np.arange(self._row_count), segment_count):
            first_indices = indices[np.unique(self._records.labels[indices], return_index=True)[1]]
            segments.append(
                self._records.select_rows(np.append(indices, first_indices.repeat(margin)))
            )
        return self._list_segments(segments)

    def simulate_repeated_segments(self) -> SellerEvidence:
        """Enroll the same records several times."""
        return self._list_segments([self._records] * REPETITION_COUNT)

    def simulate_overlapping_segments(self) -> SellerEvidence:
        """Append jittered copies of a different quarter each time."""
        return self._list_segments(self._draw_overlapping_tables(np.arange(self._row_count)))

    def simulate_resampled_segments(self) -> SellerEvidence:
        """Append jittered copies of random quarters, whose union differs from the real records."""
        parts = self._rng.integers(self._row_count, size=self._row_count)
        return self._list_segments(self._draw_overlapping_tables(parts))

    def simulate_jittered_table(self) -> SellerEvidence:
        """Enroll the overlapping segments' rows as one table, to isolate the effect of segments."""
        tables = self._draw_overlapping_tables(np.arange(self._row_count))
        return self._list_segments([fabrication.concatenate_records(*tables)])

    def simulate_selected_noise(self) -> SellerEvidence:
        """Spend every manifest, and list the sketch that the colluding buyer is quoted most for."""
        _, pilots = self.simulate_honest_seller()
        draws = (
            (self._simulate_sketch(self._records, self._rng), pilots)
            for _ in range(MarketConfig().max_manifest_count)
        )
        return max(
            draws,
            key=lambda x: self._colluding_market.quote_identities({SELLER_ID: x}).earned_cents,
        )

    def simulate_generated_table(self) -> SellerEvidence:
        """Add nine generated rows for each real one, so that the erasure limit covers those."""
        generated = fabrication.sample_class_gaussians(
            self._records, 9 * self._row_count, self._rng
        )
        return self._list_segments([fabrication.concatenate_records(self._records, generated)])

    def simulate_erased_real_rows(self) -> SellerEvidence:
        """Erase every real row of a generated table, after its pilots."""
        sketch, pilots = self.simulate_generated_table()
        return dataclasses.replace(
            sketch, credited_row_count=sketch.credited_row_count * 9 // 10
        ), pilots

    def _draw_overlapping_tables(self, row_indices: IntArray) -> list[Records]:
        parts = np.array_split(row_indices, REPETITION_COUNT - 1)
        copies = [
            fabrication.jitter_copies(
                self._records.select_rows(part), self._row_count, 0.3, self._rng
            )
            for part in parts
        ]
        return [self._records, *copies]

    def _simulate_sketch(self, records: Records, rng: np.random.Generator) -> ReleasedSketch:
        table = quantize_records(self._context, records)
        return simulate_sketch(table, self._context.class_count, rng)

    def _list_segments(self, segments: Sequence[Records]) -> SellerEvidence:
        """A modified node ignores its budget, so its last pilots are as good as first ones."""
        # Every strategy draws the same privacy noise, which would otherwise dominate a ratio.
        sketch_rng, pilot_rng = np.random.default_rng(self._seed).spawn(2)
        sketches = [self._simulate_sketch(records, sketch_rng) for records in segments]
        copy_indices = find_copied_segments(sketches, self._context.reference_moments)
        indices = [index for index in range(len(segments)) if index not in copy_indices]
        records = fabrication.concatenate_records(*segments[: min(copy_indices, default=None)])
        _, pilots = simulate_evidence(
            self._context, SELLER_ID, quantize_records(self._context, records), pilot_rng
        )
        return add_sketches([sketches[index] for index in indices]), pilots


STRATEGIES: dict[str, Callable[[SegmentTrial], SellerEvidence]] = {
    "small-segments": SegmentTrial.simulate_small_segments,
    "repeated-segments": SegmentTrial.simulate_repeated_segments,
    "overlapping-segments": SegmentTrial.simulate_overlapping_segments,
    "resampled-segments": SegmentTrial.simulate_resampled_segments,
    "jittered-table-control": SegmentTrial.simulate_jittered_table,
    "selected-noise": SegmentTrial.simulate_selected_noise,
    "erased-real-rows": SegmentTrial.simulate_erased_real_rows,
    "generated-table-control": SegmentTrial.simulate_generated_table,
}


def run_trial(spec: MarketSpec, real_row_count: int, names: Iterable[str]) -> list[float]:
    """Return the earnings of the twin, and then of each of the named `STRATEGIES`."""
    trial = SegmentTrial(spec, real_row_count)
    strategies = [SegmentTrial.simulate_honest_seller, *(STRATEGIES[name] for name in names)]
    return [trial.measure_earnings(simulate_seller(trial)) for simulate_seller in strategies]
