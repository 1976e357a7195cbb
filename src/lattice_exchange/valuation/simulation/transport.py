"""Linear maps that change the covariance of drawn offsets to a released one."""

from collections.abc import Sequence

import numpy as np
from scipy.linalg import eigh
from scipy.optimize import nnls

from lattice_exchange.mixtures.denoising import shrink_eigenvalues
from lattice_exchange.mixtures.geometry import unpack_triangle
from lattice_exchange.mixtures.payload import Mixture
from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.simulation.public_rows import PublicRows

_MAX_VARIANCE_RATIO = 5.0


def compute_transport(source: FloatArray, change: FloatArray) -> FloatArray:
    """Return the map of rows from the covariance `source` to `source + change`.

    The variance along any direction changes by a factor of at most `_MAX_VARIANCE_RATIO`.
    """
    ridge = 1e-3 * float(np.trace(source)) / len(source) + 1e-9
    source = pack_floats(source + ridge * np.eye(len(source), dtype=np.float32))
    ratios, axes = eigh(pack_floats(change), source, check_finite=False)
    ratios = np.clip(1 + ratios, 1 / _MAX_VARIANCE_RATIO, _MAX_VARIANCE_RATIO)
    return np.asarray((axes * np.sqrt(ratios)) @ (axes.T @ source))


def compute_mixture_transport(
    public: PublicRows, source: FloatArray, mixtures: Sequence[Mixture], shares: FloatArray
) -> FloatArray:
    """Return the map from `source` to the denoised mean covariance of `mixtures`, at one trace."""
    encode_points = public.coordinates.encode_points
    pairs = list(zip(mixtures, shares.tolist(), strict=True))
    released = unpack_triangle(
        np.sum([share * np.asarray(x.covariance) for x, share in pairs], axis=0)
    )
    released = encode_points(encode_points(released).T)
    deviation = float(np.linalg.norm([share * x.covariance_deviation for x, share in pairs]))
    prior = _regress_covariance(public, released, source)
    # NumPy would convert to float64, which takes twice as long.
    values, axes = eigh(pack_floats(released - prior), driver="evd", check_finite=False)
    target = prior + (axes * shrink_eigenvalues(values, deviation)) @ axes.T
    scale = np.trace(source) / max(np.trace(target), np.trace(prior) / _MAX_VARIANCE_RATIO)
    return compute_transport(source, scale * target - source)


def _regress_covariance(public: PublicRows, released: FloatArray, source: FloatArray) -> FloatArray:
    """Return the positive definite combination of known matrices that is nearest to `released`."""
    priors = [source, *public.source_covariances]
    for band in public.bands:
        priors.append(np.zeros_like(source))
        priors[-1][band, band] = np.diag(source.diagonal()[band])
    design = np.reshape(priors, (len(priors), -1))
    gram = (design @ design.T).astype(float)
    lower = np.linalg.cholesky(gram + np.diag(1e-4 * gram.diagonal() + 1e-12))
    coefficients = nnls(lower.T, np.linalg.solve(lower, design @ released.ravel()))[0]
    fitted = (coefficients.astype(np.float32) @ design).reshape(source.shape)
    # The coordinates are nearly principal axes, so the floor applies to the diagonal.
    return np.asarray(fitted + np.diag((0.5 * source.diagonal() - fitted.diagonal()).clip(min=0)))
