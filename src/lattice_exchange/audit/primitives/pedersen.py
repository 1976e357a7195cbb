"""Pedersen commitments to vectors and scalars, and batched checks of their openings.

A vector commitment is `sum(v[i] * G[i]) + r * H` and a scalar commitment is `x * U + r * H`, where
H is the curve's base point and the other generators are hashed to the curve.
"""

from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.primitives import curve
from lattice_exchange.audit.primitives.scalars import build_scalars
from lattice_exchange.audit.types import PointArray, ScalarArray
from lattice_exchange.protocol.arrays import IntArray


@cache
def get_vector_generators(vector_length: int) -> PointArray:
    """Return G, the generators of the vector entries."""
    return np.concatenate([curve.hash_to_point(f"G{index}") for index in range(vector_length)])


@cache
def get_scalar_generator() -> PointArray:
    """Return U, the generator of committed scalars."""
    return curve.hash_to_point("U")


@cache
def get_blinding_generator() -> PointArray:
    """Return H, the generator of blinding factors."""
    return curve.multiply_base_point(build_scalars([1]))


@cache
def _get_multiple_table(vector_length: int) -> curve.MultipleTable:
    # Up to 16 MiB. Only an enrollment commits to integer vectors, so only it builds the table.
    return curve.MultipleTable(get_vector_generators(vector_length))


def commit_scalar(value: int, blinding: int) -> PointArray:
    """Return the commitment to one scalar."""
    return _add_blindings(
        curve.scale_points(get_scalar_generator(), value), build_scalars([blinding])
    )


def commit_scalar_vector(vector: ScalarArray, blinding: int) -> PointArray:
    """Return the commitment to one vector of full-size scalars."""
    unblinded = curve.sum_products(vector, get_vector_generators(len(vector)))
    return _add_blindings(unblinded, build_scalars([blinding]))


def commit_integer_vectors(vectors: NDArray[Any], blindings: ScalarArray) -> PointArray:
    """Return a commitment to each row of the integer array `vectors`."""
    digit_planes = [vectors] if vectors.dtype == np.int8 else split_signed_digits(vectors)
    return commit_digit_planes(digit_planes, blindings)


def commit_digit_planes(digit_planes: list[IntArray], blindings: ScalarArray) -> PointArray:
    """Commit to the rows of `sum(256**i * digit_planes[i])`, where each plane is int8."""
    table = _get_multiple_table(digit_planes[0].shape[1])
    total = table.sum_multiples(digit_planes[-1])
    for digits in reversed(digit_planes[:-1]):
        total = curve.add_points(curve.scale_points(total, 256), table.sum_multiples(digits))
    return _add_blindings(total, blindings)


def split_signed_digits(values: NDArray[Any]) -> list[IntArray]:
    """Return the base-256 digits of `values`, each in [-128, 127], least significant first."""
    digit_planes: list[IntArray] = []
    while not digit_planes or values.any():
        shifted = values + 128
        digit_planes.append(((shifted & 255) - 128).astype(np.int8))
        values = shifted >> 8
    return digit_planes


def is_vector_opening(
    vector: ScalarArray, blinding: int, scalars: ScalarArray, points: PointArray
) -> bool:
    """Return whether (`vector`, `blinding`) opens the commitment `scalars @ points`."""
    return _is_opening(vector, get_vector_generators(len(vector)), blinding, scalars, points)


def is_scalar_opening(value: int, blinding: int, scalars: ScalarArray, points: PointArray) -> bool:
    """Return whether (`value`, `blinding`) opens the commitment `scalars @ points`."""
    return _is_opening(build_scalars([value]), get_scalar_generator(), blinding, scalars, points)


def _is_opening(
    values: ScalarArray,
    generators: PointArray,
    blinding: int,
    scalars: ScalarArray,
    points: PointArray,
) -> bool:
    # Negating the opening, not `scalars`, keeps 128-bit challenges short: zero digits are free.
    difference = curve.sum_products(
        np.concatenate([-values, build_scalars([-blinding]), scalars]),
        np.concatenate([generators, get_blinding_generator(), points]),
    )
    return not curve.find_finite_points(difference).any()


def _add_blindings(points: PointArray, blindings: ScalarArray) -> PointArray:
    return curve.add_points(points, curve.multiply_base_point(blindings))
