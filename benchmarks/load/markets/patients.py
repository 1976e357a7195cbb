"""The populations of `diagnosis` and `screening`: rows of patients, behind a random encoder.

A row's latent vector is the sum of its subtype's center, its site's offsets, its patient's offset
and heavy-tailed noise. Only the first `signal_width` coordinates depend on the class. The encoder
gives the coordinates power-law variances in random order, so a projection on the principal
components loses part of the signal, and it adds noise of full rank.
"""

from dataclasses import dataclass, replace

import numpy as np

from benchmarks.load.markets.rows import MAX_PATIENT_ID, Rows
from lattice_exchange.simulation.families.base import draw_categories, draw_normal, draw_tail_scales

_SPECTRUM_EXPONENT = 0.35
_FEATURE_NOISE_DEVIATION = 0.45
_TAIL_DEGREES_OF_FREEDOM = 12
_PATIENT_DEVIATION = 0.5
_SITE_DEVIATION = 0.2
_CARELESS_SELLER_SHARE = 0.1


@dataclass(frozen=True, kw_only=True)
class PopulationSpec:
    """Parameters of a population. Deviations are per latent coordinate, whose noise is about 1.

    Attributes:
        width: Number of features.
        class_prior: The market's class probabilities, in descending order.
        reference_prior: Those of the reference set.
        test_prior: Those of test rows. The workloads' metrics do not depend on them, so rare
            classes are oversampled to reduce the scores' noise.
        group_count: Classes of one group are similar, and labellers confuse them.
        subtype_count: Modes of each class, whose frequencies differ between sites.
        latent_width: Coordinates before the encoder.
        signal_width: Latent coordinates that depend on the class.
        group_deviation: Spread of the groups' centers.
        class_deviation: Spread of the classes' centers in a group.
        subtype_deviation: Spread of the subtypes' centers in a class.
        mean_patient_rows: Mean of the log-normal number of rows of a patient.
        has_patient_labels: Whether all rows of a patient show one lesion.
        missing_class_shares: Range of the share of classes that a seller lacks.
    """

    width: int
    class_prior: tuple[float, ...]
    reference_prior: tuple[float, ...]
    test_prior: tuple[float, ...]
    group_count: int
    subtype_count: int
    latent_width: int
    signal_width: int
    group_deviation: float
    class_deviation: float
    subtype_deviation: float
    mean_patient_rows: float
    has_patient_labels: bool
    missing_class_shares: tuple[float, float] = (0.0, 0.0)


def compute_zipf_weights(count: int, exponent: float = 1.0) -> np.ndarray:
    """Return the probabilities of ranks 1 to `count`."""
    weights = np.arange(1, count + 1) ** -exponent
    return weights / weights.sum()


DIAGNOSIS = PopulationSpec(
    width=1_024,
    class_prior=tuple(compute_zipf_weights(60)),
    reference_prior=tuple(compute_zipf_weights(60, 0.5)),
    test_prior=tuple(compute_zipf_weights(60, 0.0)),
    group_count=10,
    subtype_count=4,
    latent_width=192,
    signal_width=96,
    group_deviation=0.4,
    class_deviation=0.36,
    subtype_deviation=0.3,
    mean_patient_rows=2.5,
    has_patient_labels=True,
    missing_class_shares=(0.1, 0.4),
)
SCREENING = PopulationSpec(
    width=1_024,
    class_prior=(0.999, 0.001),
    reference_prior=(0.995, 0.005),
    test_prior=(0.97, 0.03),
    group_count=1,
    subtype_count=6,
    latent_width=384,
    signal_width=256,
    group_deviation=0.0,
    class_deviation=0.135,
    subtype_deviation=0.15,
    mean_patient_rows=250.0,
    has_patient_labels=False,
)


@dataclass(frozen=True)
class PatientSite:
    """One party's distribution. It implements `Site`.

    Attributes:
        centers: Shape (class_count, subtype_count, latent_width).
        subtype_weights: Shape (class_count, subtype_count).
        encoder_weights: Shape (latent_width, width).
        encoder_biases: Shape (width,).
        label_transitions: Row i is the distribution of the recorded label of true class i.
    """

    spec: PopulationSpec
    centers: np.ndarray
    subtype_weights: np.ndarray
    encoder_weights: np.ndarray
    encoder_biases: np.ndarray
    class_probabilities: np.ndarray
    label_transitions: np.ndarray
    mean_patient_rows: float
    has_systematic_errors = False

    @property
    def label_error_rate(self) -> float:
        """The expected share of wrong labels, averaged over the site's classes."""
        return float(1 - np.diag(self.label_transitions)[self.class_probabilities > 0].mean())

    def draw_rows(self, row_count: int, random: np.random.Generator) -> Rows:
        """Draw rows of new patients, the last of whom may be incomplete."""
        sizes = random.lognormal(np.log(self.mean_patient_rows) - 0.32, 0.8, row_count)
        patient_ends = np.cumsum(np.maximum(1, sizes.round()))
        patient_indices = np.searchsorted(patient_ends, np.arange(row_count), "right")
        patient_count = patient_indices[-1] + 1
        lesion_indices = patient_indices if self.spec.has_patient_labels else np.arange(row_count)
        probabilities = self.class_probabilities
        classes = random.choice(len(probabilities), lesion_indices[-1] + 1, p=probabilities)
        subtypes = draw_categories(random, self.subtype_weights, classes)
        labels = draw_categories(random, self.label_transitions, classes)
        latent_width = self.spec.latent_width
        latent = draw_normal(random, row_count, latent_width)
        latent *= draw_tail_scales(random, row_count, _TAIL_DEGREES_OF_FREEDOM)
        latent += self.centers[classes[lesion_indices], subtypes[lesion_indices]]
        offsets = draw_normal(random, patient_count, latent_width, scale=_PATIENT_DEVIATION)
        latent += offsets[patient_indices]
        # Uniform noise costs a third of normal noise, and the load generator draws every new task.
        features = random.random((row_count, self.spec.width), np.float32)
        features -= np.float32(0.5)
        features *= np.float32(_FEATURE_NOISE_DEVIATION * np.sqrt(12))
        features += latent @ self.encoder_weights
        features += self.encoder_biases
        np.maximum(features, 0, out=features)
        patients = random.integers(MAX_PATIENT_ID, size=patient_count)[patient_indices]
        return Rows(features.astype(np.float16), labels[lesion_indices].astype(np.int16), patients)


class PatientPopulation:
    """The sites of the market that `spec` describes. It implements `Population`."""

    def __init__(self, spec: PopulationSpec, random: np.random.Generator) -> None:
        self._spec, self.width, self.class_count = spec, spec.width, len(spec.class_prior)
        self._groups = random.permutation(self.class_count) % spec.group_count
        shape = (self.class_count, spec.subtype_count, spec.signal_width)
        group_centers = draw_normal(random, spec.group_count, 1, spec.signal_width)
        self._centers = np.zeros((*shape[:2], spec.latent_width), np.float32)
        self._centers[..., : spec.signal_width] = (
            spec.group_deviation * group_centers[self._groups]
            + draw_normal(random, shape[0], 1, shape[2], scale=spec.class_deviation)
            + draw_normal(random, *shape, scale=spec.subtype_deviation)
        )
        self._subtype_logits = random.normal(0, 0.5, shape[:2])
        scales = (1 + random.permutation(spec.latent_width)) ** -_SPECTRUM_EXPONENT
        scales /= np.sqrt(np.sum(scales**2))
        self._weights = draw_normal(random, spec.latent_width, spec.width)
        self._weights *= scales[:, None].astype(np.float32)
        self._biases = draw_normal(random, spec.width, scale=0.5) + np.float32(0.5)

    def draw_seller_site(self, random: np.random.Generator) -> PatientSite:
        """Draw a clinic that lacks some classes, mostly rare ones, and mislabels some lesions."""
        spec = self._spec
        probabilities = _perturb_probabilities(spec.class_prior, 0.6, random)
        if missing_count := round(random.uniform(*spec.missing_class_shares) * self.class_count):
            weights = np.maximum(np.arange(self.class_count) - 1, 0) ** 0.5
            weights /= weights.sum()
            probabilities[random.choice(self.class_count, missing_count, False, weights)] = 0
            probabilities /= probabilities.sum()
        is_careless = random.random() < _CARELESS_SELLER_SHARE
        error_rate = random.uniform(0.3, 0.5) if is_careless else 0.15 * random.random() ** 2
        return replace(
            self._draw_site(probabilities, random.lognormal(0, 0.4), random),
            label_transitions=self._compute_label_transitions(probabilities, error_rate),
        )

    def draw_buyer_sites(self, random: np.random.Generator) -> tuple[PatientSite, PatientSite]:
        """Draw a site with correct labels. Its test rows have more patients and rare classes."""
        probabilities = _perturb_probabilities(self._spec.class_prior, 0.25, random)
        site = self._draw_site(probabilities, 1.0, random)
        test_prior = np.array(self._spec.test_prior)
        return site, replace(site, class_probabilities=test_prior, mean_patient_rows=1.0)

    def draw_reference_site(self, random: np.random.Generator) -> PatientSite:
        """Draw a strongly shifted site with correct labels and few rows a patient."""
        site = self._draw_site(np.array(self._spec.reference_prior), 1.5, random)
        return replace(site, mean_patient_rows=1.0)

    def _draw_site(
        self, probabilities: np.ndarray, shift_scale: float, random: np.random.Generator
    ) -> PatientSite:
        deviation, latent_width = _SITE_DEVIATION * shift_scale, self._spec.latent_width
        centers = self._centers + draw_normal(random, latent_width, scale=deviation)
        centers += draw_normal(random, self.class_count, 1, latent_width, scale=deviation / 4)
        logit_shifts = random.normal(0, 0.5 * shift_scale, self._subtype_logits.shape)
        gains = np.exp(draw_normal(random, self.width, scale=0.05 * shift_scale))
        return PatientSite(
            spec=self._spec,
            centers=centers,
            subtype_weights=np.exp(self._subtype_logits + logit_shifts),
            encoder_weights=self._weights * gains,
            encoder_biases=self._biases + draw_normal(random, self.width, scale=0.03 * shift_scale),
            class_probabilities=probabilities,
            label_transitions=np.eye(self.class_count),
            mean_patient_rows=self._spec.mean_patient_rows * random.lognormal(0, 0.2),
        )

    def _compute_label_transitions(
        self, probabilities: np.ndarray, error_rate: float
    ) -> np.ndarray:
        """Exchange equally many labels between each two classes of a group.

        So each class keeps its frequency, and its recorded labels have a precision of at least
        `1 - error_rate`, however rare it is.
        """
        is_confusable = (self._groups[:, None] == self._groups) & ~np.eye(
            self.class_count, dtype=bool
        )
        flows = np.minimum.outer(probabilities, probabilities) * is_confusable
        flows *= error_rate / is_confusable.sum(axis=1).max()
        transitions = flows / np.where(probabilities > 0, probabilities, 1)[:, None]
        return transitions + np.diag(1 - transitions.sum(axis=1))


def _perturb_probabilities(
    prior: tuple[float, ...], log_deviation: float, random: np.random.Generator
) -> np.ndarray:
    weights = np.array(prior) * random.lognormal(0, log_deviation, len(prior))
    return weights / weights.sum()
