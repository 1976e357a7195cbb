"""Synthetic market families, by name."""

from collections.abc import Callable

import numpy as np

from lattice_exchange.simulation.families.base import Family
from lattice_exchange.simulation.families.dermatology import DermatologyFamily
from lattice_exchange.simulation.families.histogram import HistogramFamily
from lattice_exchange.simulation.families.imaging import ImagingFamily
from lattice_exchange.simulation.families.spherical import SphericalFamily
from lattice_exchange.simulation.families.teacher import TeacherFamily

DEFAULT_FAMILY = "dermatology"
FAMILIES: dict[str, Callable[[np.random.Generator], Family]] = {
    "dermatology": DermatologyFamily,
    "histogram": HistogramFamily,
    "imaging": ImagingFamily,
    "spherical": SphericalFamily,
    "teacher": TeacherFamily,
}
