"""The coordinates in which the clone test compares tables of two schemas of one encoder.

Only class means are compared there. The map makes the privacy noise of a covariance's entries
unequal, and a wrong noise variance would let independent tables match.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint, MomentEstimates
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import NoisyMoments

# A direction is shared if both transforms keep it up to this cosine. What one of them drops adds
# to the difference of two tables, so it can hide a copy but cannot feign one.
_MIN_COSINE = 0.9999


@dataclass(frozen=True)
class CoordinateMap:
    """An affine map from one schema's model inputs to the shared coordinates.

    Attributes:
        matrix: Shape (dimension, shared_dimension).
        class_matrix: Shape (shared_class_count, class_count). It is 1 for equal class names.
    """

    matrix: FloatArray
    offset: FloatArray
    class_matrix: FloatArray

    def map_fingerprint(
        self, fingerprint: Fingerprint, released: NoisyMoments, denoised: ClassMoments
    ) -> Fingerprint:
        """Return the means of `fingerprint`. The moments are those of its whole table."""
        means, matrix, classes = fingerprint.means, self.matrix, self.class_matrix
        dimension, shared_dimension = matrix.shape
        covariances = matrix.T @ denoised.covariances @ matrix
        traces = np.einsum("cii->c", covariances)
        # Denoising inflates rows that vary less than the reference set, which would feign a copy.
        released_traces = np.einsum("cij,ij->c", released.covariances @ matrix, matrix)
        variances = released_traces.clip(0, traces) / shared_dimension
        sampling_factors = variances / (np.einsum("cii->c", denoised.covariances) / dimension)
        squared_norms = denoised.shares @ np.einsum("cij,cij->c", covariances, covariances)
        values = classes @ (means.values[:, 0] @ matrix + self.offset)
        zeros = np.zeros((len(classes), 1))
        return replace(
            fingerprint,
            means=MomentEstimates(
                values[:, None].astype(np.float32),
                classes @ means.counts,
                classes @ means.noise_variances * np.sum(matrix**2) / shared_dimension,
                classes @ (means.sampling_variances * sampling_factors[:, None]),
            ),
            covariances=MomentEstimates(zeros[..., None], zeros, zeros, zeros),
            anisotropy=float(shared_dimension * squared_norms / (denoised.shares @ traces**2)),
            sample_counts=classes @ fingerprint.sample_counts,
            weighted_covariances=None,
        )


def build_coordinate_maps(first: Schema, second: Schema) -> list[CoordinateMap]:
    """Return the map of each schema, or none if their transforms share no direction."""
    if first.input_width != second.input_width:
        return []
    schemas = first, second
    projections = [
        x.transform.projection.astype(float) * get_input_scale(x.dimension) for x in schemas
    ]
    # The angles must not depend on the features' units.
    scales = np.linalg.norm(np.hstack(projections), axis=1, keepdims=True).clip(min=1e-300)
    (left_basis, left_factor), (right_basis, right_factor) = (
        np.linalg.qr(projection / scales) for projection in projections
    )
    left, cosines, right = np.linalg.svd(left_basis.T @ right_basis, full_matrices=False)
    if not (is_shared := cosines > _MIN_COSINE).any():
        return []
    matrices = [
        np.linalg.solve(left_factor, left[:, is_shared]),
        np.linalg.solve(right_factor, right[is_shared].T),
    ]
    # Each shared direction gets the same sum of the two schemas' noise.
    whitening = np.linalg.inv(np.linalg.qr(np.vstack(matrices), mode="r")) * np.sqrt(2)
    matrices = [matrix @ whitening for matrix in matrices]
    shift = first.transform.mean.astype(float) - second.transform.mean
    offsets = [shift @ projections[0] @ matrices[0], np.zeros(len(whitening))]
    class_names = sorted({*first.class_names, *second.class_names})
    return [
        CoordinateMap(matrix, offset, _match_classes(class_names, schema.class_names))
        for schema, matrix, offset in zip(schemas, matrices, offsets, strict=True)
    ]


def _match_classes(shared_names: Sequence[str], class_names: Sequence[str]) -> FloatArray:
    return np.array([[x == y for y in class_names] for x in shared_names], float)
