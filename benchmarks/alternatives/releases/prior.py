"""A mixture of local Gaussians, fitted to the real rows that the exchange holds for one task."""

import math

import numpy as np

from benchmarks.alternatives.releases.linear_algebra import sum_groups


def compute_validation_weight(validation_row_count, row_count):
    """Return the weight w at which a fit's optimism on validation rows cancels its own noise.

    With V validation and N other rows, the loss on the former exceeds the true model's by a
    multiple of `(N + w**2 * V) / (N + w * V) - 2 * w`.
    """
    return 1 / (1 + math.sqrt(row_count / (row_count - validation_row_count)))


class PriorMixture:
    """Components are k-means clusters within each class, with their own covariances and tails."""

    def __init__(self, schema, train, validation, settings):
        rows = np.vstack([schema.rows, *(schema.encode_rows(x[0]) for x in (train, validation))])
        labels = np.concatenate([schema.labels, train[1], validation[1]])
        weights = np.ones(len(rows), np.float32)
        weights[-len(validation[1]) :] = settings.validation_factor * compute_validation_weight(
            len(validation[1]), len(rows)
        )
        rows, labels, weights = (x[weights > 0] for x in (rows, labels, weights))
        clusters, self.classes = schema.cluster_rows(rows, labels, settings.cluster_row_count)
        self.class_count, self.masses = schema.class_count, np.bincount(clusters, weights)
        sums = sum_groups(rows * weights[:, None], clusters, len(self.masses))
        self.means = np.float32(sums / self.masses[:, None])
        residuals = rows - self.means[clusters]
        norms = np.linalg.norm(residuals, axis=1)
        self.residuals, self.clusters = residuals * np.sqrt(weights)[:, None], clusters
        self.shrinkage = settings.shrinkage
        # The schema's axes were fitted to the reference rows, which biases their variances.
        self.is_held_out = np.arange(len(rows)) >= len(schema.rows)
        self.covariance = self.compute_covariance(self.masses)
        masks = [clusters == index for index in range(len(self.masses))]
        self.factors = [x / (np.linalg.norm(x) + 1e-9) for x in (self.residuals[x] for x in masks)]
        self.norms = [norms[x] * (1 + 0.5 / int(x.sum())) if x.sum() > 4 else norms for x in masks]
        pooled_row_count = settings.pooled_rows_per_feature * rows.shape[1]
        self.pooled_shares = pooled_row_count / (pooled_row_count + self.masses)

    def compute_covariance(self, masses):
        """Return the within-component covariance under `masses`, shrunk towards its diagonal."""
        weights = np.float32(masses / masses.sum() / self.masses)[self.clusters]
        residuals = self.residuals * np.sqrt(weights)[:, None]
        covariance = residuals.T @ residuals
        ratio = self.shrinkage * len(covariance) * (weights @ weights)
        variances = np.sum(residuals[self.is_held_out] ** 2, axis=0)
        variances *= np.trace(covariance) / variances.sum()
        return (covariance + np.diag(ratio * variances + 1e-5)) / (1 + ratio)

    def normalize_masses(self, masses):
        """Return each component's share of its class."""
        return masses / np.bincount(self.classes, masses)[self.classes]

    def compute_class_means(self, masses):
        weighted = self.means * self.normalize_masses(masses)[:, None]
        return sum_groups(weighted, self.classes, self.class_count)

    def tilt_masses(self, matrix, class_shares, target_mean):
        """Reweight each class's components so that the mean of `rows @ matrix` nears the target."""
        points, log_masses = self.means @ matrix, np.log(self.masses)
        ridge = 0.1 * matrix.T @ self.covariance @ matrix
        multipliers = np.zeros(len(target_mean))
        for _ in range(12):
            masses = np.exp(log_masses + np.clip(points @ multipliers, -30, 30))
            shares = self.normalize_masses(masses) * class_shares[self.classes]
            offsets = points - (self.compute_class_means(masses) @ matrix)[self.classes]
            gradient = target_mean - shares @ points - ridge @ multipliers
            multipliers += np.linalg.solve((offsets.T * shares) @ offsets + ridge, gradient) / 2
        return self.normalize_masses(masses) + 0.02 * self.normalize_masses(self.masses)

    def draw_rows(self, masses, joint_counts, random):
        """Draw `joint_counts` by (class, label). Return rows, labels, components, covariance."""
        expected = self.normalize_masses(masses)[:, None] * joint_counts[self.classes]
        counts = np.diff(np.floor(np.cumsum(expected) + random.random()), prepend=0).astype(int)
        components, labels = np.divmod(
            np.repeat(np.arange(expected.size), counts), self.class_count
        )
        normals = random.standard_normal((len(labels), len(self.covariance)), np.float32)
        covariance = self.compute_covariance(expected.sum(axis=1))
        rows = normals @ np.linalg.cholesky(covariance / np.trace(covariance)).T
        bounds = np.searchsorted(components, np.arange(1, len(masses)))
        for index, block in enumerate(np.split(rows, bounds)):
            factor, share = self.factors[index], self.pooled_shares[index]
            normals = random.standard_normal((len(block), len(factor)), np.float32)
            block += normals @ (factor * math.sqrt(1 / share - 1))
            norms = random.choice(self.norms[index], len(block))
            block *= (norms / np.sqrt(np.vecdot(block, block)))[:, None]
            block += self.means[index]
        return rows, labels, components, covariance
