"""Six synthetic kinds of market. No constant or setting of an estimate may be chosen on them.

Each `create_*` function draws a population from `rng`, and returns a function that samples the
features and labels of one site. A site's properties depend only on `site_rng`.
"""

import zlib
from pathlib import Path

import numpy as np
from scipy.ndimage import gaussian_filter1d

SELLER_ROW_COUNT = 20_000
VALIDATION_ROW_COUNT = 3_000
BUYER_ROW_COUNTS = {"b0000": 500, "b0001": 2_000}


def draw_labels(shares, site_rng, rng, row_count):
    """Draw labels from the site's perturbation of the class `shares`."""
    weights = shares * np.exp(0.4 * site_rng.normal(size=len(shares)))
    return rng.choice(len(shares), row_count, p=weights / weights.sum())


def create_spectra(rng):
    """Spectra of 192 channels. Each site has its own calibration, resolution and background."""
    channels, centers = np.arange(192), rng.uniform(8, 184, 40)
    means, loadings = 0.22 * rng.normal(size=(6, 40)), 0.2 * rng.normal(size=(8, 40))

    def sample_rows(site_rng, rng, row_count):
        labels = draw_labels(np.array([6.0, 4, 3, 2, 2, 1]), site_rng, rng, row_count)
        positions = centers * site_rng.normal(1, 0.008) + site_rng.normal(0, 1.2)
        peaks = np.exp(-0.5 * ((channels - positions[:, None]) / site_rng.uniform(1.2, 3)) ** 2)
        background = 8 * gaussian_filter1d(site_rng.normal(size=192), 15)
        logs = means[labels] + rng.normal(size=(row_count, 8)) @ loadings
        signal = np.exp(logs + 0.3 * rng.normal(size=logs.shape)) @ peaks
        signal += rng.gamma(4, 0.25, (row_count, 1)) * background
        return signal + site_rng.uniform(0.1, 0.4) * rng.normal(size=signal.shape), labels

    return sample_rows


def create_heartbeats(rng):
    """Shifted waveforms through 160 max-pooled filters. Baselines are about 90% or more."""
    shapes = 3 * gaussian_filter1d(rng.normal(size=(5, 3, 48)), 1.5, mode="wrap")
    filters = np.fft.rfft(rng.normal(size=(160, 9)), 48)

    def sample_rows(site_rng, rng, row_count):
        labels = draw_labels(np.array([10.0, 3, 2, 1.5, 1]), site_rng, rng, row_count)
        response = np.exp(-np.arange(25) / site_rng.uniform(12, 40)) * site_rng.uniform(0.8, 1.25)
        waves = shapes[labels, rng.integers(3, size=row_count)]
        waves = waves * rng.lognormal(0, 0.2, (row_count, 1)) + 0.44 * rng.normal(size=waves.shape)
        spectra = np.fft.rfft(waves) * response
        return np.column_stack([np.fft.irfft(spectra * x).max(axis=1) for x in filters]), labels

    return sample_rows


def create_periodograms(rng):
    """Log periodograms of 128 bins from 14 unequal classes of resonant processes."""
    poles, bins = rng.uniform(0.2, 2.9, (14, 3)), np.exp(-1j * np.linspace(0.02, 3.12, 128))

    def sample_rows(site_rng, rng, row_count):
        labels = draw_labels(1 / np.arange(1, 15) ** 0.8, site_rng, rng, row_count)
        logs = np.tile(3 * gaussian_filter1d(site_rng.normal(size=128), 10), (row_count, 1))
        for angles in (poles[labels] + 0.2 * rng.normal(size=(row_count, 3))).T:
            radii = rng.uniform(0.6, 0.95, (row_count, 1))
            polynomial = 1 - 2 * radii * np.cos(angles)[:, None] * bins + (radii * bins) ** 2
            logs -= 2 * np.log(np.abs(polynomial))
        return logs + np.log(rng.gamma(2, 0.5, logs.shape)), labels

    return sample_rows


def create_phases(rng):
    """512 tuning curves of 12 angles. Classes differ mostly in the differences of angles."""
    differences, directions = rng.uniform(0, 2 * np.pi, (2, 8, 6))
    weights, biases = rng.normal(size=(24, 512)) / 3, rng.normal(0, 0.5, 512)

    def sample_rows(site_rng, rng, row_count):
        labels = draw_labels(np.linspace(3, 1, 8), site_rng, rng, row_count)
        first = rng.vonmises(directions[labels], 0.6)
        angles = np.hstack([first, first + rng.vonmises(differences[labels], 2.0)])
        inputs = np.hstack([np.cos(angles), np.sin(angles)]) + 0.15 * site_rng.normal(size=24)
        features = np.logaddexp(0, 3 * (inputs @ weights + biases)) / 3
        features *= site_rng.lognormal(0, 0.1, 512)
        return features + 0.35 * rng.normal(size=features.shape), labels

    return sample_rows


def create_genotypes(rng):
    """256 allele counts, with each site's own frequencies. Additive and pairwise effects."""
    frequencies = rng.uniform(0.1, 0.5, 256)
    effects = rng.normal(size=(256, 3)) * (rng.random((256, 1)) < 0.4) * 0.3
    pairs, interactions = rng.integers(256, size=(2, 12)), rng.normal(size=(12, 3))

    def sample_rows(site_rng, rng, row_count):
        site_frequencies = site_rng.beta(12 * frequencies, 12 * (1 - frequencies))
        counts = rng.binomial(2, site_frequencies, (row_count, 256)).astype(float)
        centered = counts - 2 * frequencies
        logits = (counts - 2 * site_frequencies) @ effects + np.array([1.0, -1, 0])
        logits += (centered[:, pairs[0]] * centered[:, pairs[1]]) @ interactions
        return counts, (logits + rng.gumbel(size=logits.shape)).argmax(axis=1)

    return sample_rows


def create_assays(rng):
    """48 log-normal assays and 10% positives. A site omits some, and has its own units in some."""
    loadings, risks = rng.normal(size=(10, 48)) / 5, rng.normal(size=(2, 10)) / 3

    def sample_rows(site_rng, rng, row_count):
        states = rng.normal(size=(row_count, 10)) + 0.25 * site_rng.normal(size=10)
        risk = states @ risks[0] + 1.2 * np.abs(states @ risks[1])
        risk += 0.25 * rng.logistic(size=row_count)
        features = np.exp(states @ loadings + 0.3 * rng.normal(size=(row_count, 48)))
        features *= np.where(site_rng.random(48) < 0.1, 2.5, 1)
        features *= rng.random(features.shape) > site_rng.beta(0.4, 2, 48)
        return features, (risk > np.quantile(risk, 0.9)).astype(int)

    return sample_rows


# Each kind's population, and the share of random labels at each of its sellers.
KINDS = {
    "spectra": (create_spectra, (0, 0, 0.05, 0.1)),
    "heartbeats": (create_heartbeats, (0, 0, 0.05, 0.15)),
    "periodograms": (create_periodograms, (0.3, 0.3, 0.3, 0.1)),
    "phases": (create_phases, (0,) * 8),
    "genotypes": (create_genotypes, (0, 0, 0, 0.1)),
    "assays": (create_assays, (0, 0, 0.02, 0.05)),
}


def save_rows(path: Path, features, labels) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savez(path, features=features.astype(np.float32), labels=labels)


def write_market(directory: Path, kind: str) -> None:
    """Write a market directory. Each party has its own site."""
    seed, (create_population, noise_rates) = zlib.crc32(kind.encode()), KINDS[kind]
    rng = np.random.default_rng(seed)
    sample_rows = create_population(rng)

    def sample_site(index, row_count):
        return sample_rows(np.random.default_rng([seed, index + 1]), rng, row_count)

    for index, noise_rate in enumerate(noise_rates):
        features, labels = sample_site(index, SELLER_ROW_COUNT)
        random_labels = rng.integers(labels.max() + 1, size=len(labels))
        labels = np.where(rng.random(len(labels)) < noise_rate, random_labels, labels)
        save_rows(directory / "sellers" / f"s{index:04}.npz", features, labels)
    for index, (buyer_id, row_count) in enumerate(BUYER_ROW_COUNTS.items(), 100):
        for split, count in (("train", row_count), ("validation", VALIDATION_ROW_COUNT)):
            save_rows(directory / "buyers" / buyer_id / f"{split}.npz", *sample_site(index, count))
    save_rows(directory / "reference.npz", *sample_site(200, 2_000))
