"""The populations of `wide` and `aged`: eight classes in 768 features."""

from dataclasses import dataclass, replace

import numpy as np

from benchmarks.load.markets.rows import MAX_PATIENT_ID, Rows
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families.base import FeatureSampler, draw_normal
from lattice_exchange.simulation.families.dermatology import DermatologyFamily

_NUISANCE_WIDTH = 192


class WideFamily:
    """The default family and class-independent factors, seen through `width` random ReLU units.

    As in a real embedding, the spectrum decays slowly, and a projection loses part of the signal.
    """

    def __init__(self, random: np.random.Generator, width: int = 768) -> None:
        self._source = DermatologyFamily(random)
        self.width, self.class_prior = width, self._source.class_prior
        self._signal_weights = draw_normal(random, self._source.width, self.width, scale=0.125)
        spectrum = np.arange(1, _NUISANCE_WIDTH + 1, dtype=np.float32)[:, None] ** -0.5
        self._nuisance_weights = draw_normal(random, _NUISANCE_WIDTH, self.width) * (
            spectrum / np.linalg.norm(spectrum)
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site of the default family."""
        sample_signal = self._source.create_sampler(random, shift_scale)

        def sample_features(labels: np.ndarray, random: np.random.Generator) -> np.ndarray:
            features = sample_signal(labels, random) @ self._signal_weights
            features += draw_normal(random, len(labels), _NUISANCE_WIDTH) @ self._nuisance_weights
            return features.clip(min=-1)

        return sample_features


@dataclass(frozen=True)
class _WideSite:
    source: sites.Site

    @property
    def has_systematic_errors(self) -> bool:
        return self.source.label_errors.is_systematic

    @property
    def label_error_rate(self) -> float:
        correct_rates = np.diag(self.source.label_errors.transitions)
        return float(1 - correct_rates[self.source.class_probabilities > 0].mean())

    def draw_rows(self, row_count: int, random: np.random.Generator) -> Rows:
        features, labels = self.source.sample_rows(row_count, random)
        return Rows(features.astype(np.float16), labels.astype(np.int16))


class WidePopulation:
    """`WideFamily` at the sites of `lattice market generate`. It implements `Population`."""

    def __init__(self, random: np.random.Generator) -> None:
        self._family = WideFamily(random)
        self.width, self.class_count = self._family.width, len(self._family.class_prior)

    def draw_seller_site(self, random: np.random.Generator) -> _WideSite:
        """Draw a clinic with missing classes, label errors and repeated lesions."""
        return self._wrap_site(sites.draw_seller_site(self._family, random))

    def draw_buyer_sites(self, random: np.random.Generator) -> tuple[_WideSite, _WideSite]:
        """Draw one site for both uses, because accuracy depends on the class probabilities."""
        site = self._wrap_site(sites.draw_buyer_site(self._family, random))
        return site, site

    def draw_reference_site(self, random: np.random.Generator) -> _WideSite:
        """Draw a strongly shifted site."""
        return self._wrap_site(sites.draw_reference_site(self._family, random))

    def _wrap_site(self, source: sites.Site) -> _WideSite:
        return _WideSite(source)


@dataclass(frozen=True)
class _AgedSite(_WideSite):
    encoder_weights: np.ndarray | None

    def draw_rows(self, row_count: int, random: np.random.Generator) -> Rows:
        features, labels = self.source.sample_rows(row_count, random)
        if self.encoder_weights is not None:
            features = (features @ self.encoder_weights).clip(min=-1)
        patients = random.integers(MAX_PATIENT_ID, size=row_count)
        return Rows(features.astype(np.float16), labels.astype(np.int16), patients)


class AgedPopulation(WidePopulation):
    """`WidePopulation` with one row a patient. Both encoder versions draw the same records."""

    def __init__(self, random: np.random.Generator, encoder_version: int) -> None:
        super().__init__(random)
        weights = draw_normal(random, self.width, self.width, scale=self.width**-0.5)
        self._encoder_weights = weights if encoder_version > 1 else None

    def _wrap_site(self, source: sites.Site) -> _WideSite:
        return _AgedSite(replace(source, duplicate_share=0.0), self._encoder_weights)
