"""Markets whose rows belong to patients, with many classes, rare positives or large sellers.

They use the generator of the workloads `diagnosis` and `screening`, with random other settings.
"""

import hashlib
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.load.markets.generation import draw_table
from benchmarks.load.markets.patients import (
    PatientPopulation,
    PatientSite,
    PopulationSpec,
    compute_zipf_weights,
)
from calibration.corpus.latents import draw_log_uniform
from calibration.corpus.market import Buyer, CorpusMarket, Table, TaskDistribution

SOURCE = "patients"

_SELLER_COUNT = 3
_TASKS = TaskDistribution(
    mix_shares=((0, 1), (0, 0.5)),
    hidden_units=(32, 64, 64, 128),
    class_weight_probability=0.75,
    group_probability=0,
    fixed_share_probability=0,
)


@dataclass(frozen=True, kw_only=True)
class PatientLayout:
    """A kind of market. Each pair is the range of a log-uniform value.

    Attributes:
        prevalence: If it is set, the market is binary, and patients have many lesions.
        separation: The typical distance between two similar classes, in deviations of the noise.
    """

    market_count: int
    widths: tuple[int, ...]
    class_count: tuple[int, int] = (2, 2)
    prevalence: tuple[float, float] | None = None
    separation: tuple[float, float] = (3.0, 6.0)
    mean_patient_rows: tuple[float, float] = (1.2, 6.0)
    seller_rows: tuple[int, int]
    train_rows: tuple[int, int]
    validation_rows: tuple[int, int] = (2_000, 6_000)


LAYOUTS = {
    "many_diagnoses": PatientLayout(
        market_count=10,
        widths=(256, 384, 512),
        class_count=(25, 100),
        seller_rows=(15_000, 50_000),
        train_rows=(2_000, 15_000),
    ),
    "rare_screening": PatientLayout(
        market_count=10,
        widths=(256, 384, 512, 768),
        prevalence=(0.0007, 0.005),
        separation=(2.2, 3.5),
        mean_patient_rows=(20, 400),
        seller_rows=(30_000, 150_000),
        train_rows=(20_000, 80_000),
        validation_rows=(30_000, 60_000),
    ),
    "large_clinics": PatientLayout(
        market_count=10,
        widths=(96, 128, 192),
        class_count=(4, 20),
        separation=(2.0, 4.0),
        seller_rows=(150_000, 1_000_000),
        train_rows=(1_000, 15_000),
    ),
}


def list_patient_market_names() -> list[str]:
    """Return the names of these markets."""
    return [
        f"{SOURCE}-{name}{index}"
        for name, layout in LAYOUTS.items()
        for index in range(layout.market_count)
    ]


def draw_patient_market(
    name: str, layout: PatientLayout, random: np.random.Generator
) -> CorpusMarket:
    """Draw a population, three sellers and two buyers. A buyer's three sets have one site."""
    spec = _draw_spec(layout, random)
    population = PatientPopulation(spec, random)

    def draw_party_table(site: PatientSite, bounds: tuple[int, int]) -> Table:
        row_count = round(draw_log_uniform(random, *bounds))
        return _draw_table(name, site, row_count, int(random.integers(2**63)))

    def draw_buyer() -> Buyer:
        site = population.draw_buyer_sites(random)[0]
        sizes = layout.train_rows, layout.validation_rows, layout.validation_rows
        return Buyer(*(draw_party_table(site, bounds) for bounds in sizes))

    reference = draw_party_table(population.draw_reference_site(random), (2_500, 5_000))
    sellers = [
        draw_party_table(population.draw_seller_site(random), layout.seller_rows)
        for _ in range(_SELLER_COUNT)
    ]
    buyers = [draw_buyer() for _ in _TASKS.mix_shares]
    market = CorpusMarket.from_parties(
        name, spec.width, population.class_count, reference, sellers, buyers
    )
    return replace(market, task_distribution=_TASKS, positive_class=layout.prevalence and 1)


def _draw_spec(layout: PatientLayout, random: np.random.Generator) -> PopulationSpec:
    class_count = round(draw_log_uniform(random, *layout.class_count))
    prior = compute_zipf_weights(class_count, random.uniform(0.7, 1.3))
    reference_prior = np.sqrt(prior) / np.sqrt(prior).sum()
    if layout.prevalence:
        prevalence = draw_log_uniform(random, *layout.prevalence)
        prior, reference_prior = ([1 - x, x] for x in (prevalence, 5 * prevalence))
    width = int(random.choice(layout.widths))
    latent_width = round(width * random.uniform(0.2, 0.6))
    signal_width = round(latent_width * random.uniform(0.3, 0.8))
    deviation = draw_log_uniform(random, *layout.separation) / np.sqrt(2 * signal_width)
    return PopulationSpec(
        width=width,
        class_prior=tuple(prior),
        reference_prior=tuple(reference_prior),
        test_prior=tuple(prior),
        group_count=max(1, class_count // int(random.integers(3, 9))),
        subtype_count=int(random.integers(1, 9)),
        latent_width=latent_width,
        signal_width=signal_width,
        group_deviation=deviation * random.uniform(0.5, 1.5),
        class_deviation=deviation,
        subtype_deviation=deviation * random.uniform(0.4, 1.4),
        mean_patient_rows=draw_log_uniform(random, *layout.mean_patient_rows),
        has_patient_labels=not layout.prevalence,
        missing_class_shares=(0.0, 0.0 if layout.prevalence else random.uniform(0.1, 0.4)),
    )


def _draw_table(name: str, site: PatientSite, row_count: int, seed: int) -> Table:
    random = np.random.default_rng(seed)
    rows = draw_table(site, row_count, random).select_rows(random.permutation(row_count))
    content = (
        f"{name} {rows.features.shape}".encode() + rows.labels.tobytes() + rows.patients.tobytes()
    )
    return Table(
        hashlib.sha256(content).hexdigest(),
        rows.labels.astype(int),
        lambda: rows.features,
        float(1 - site.class_probabilities @ np.diag(site.label_transitions)),
        image_indices=rows.patients,
        declares_patients=True,
    )
