"""The markets of the corpus. A name is `SET-ENCODER-LAYOUT` or `FAMILY-LAYOUT`, and is the seed."""

import zlib
from pathlib import Path

import numpy as np

from calibration.corpus.embeddings import EmbeddingStore
from calibration.corpus.image_sets import IMAGE_SETS
from calibration.corpus.latents import LATENTS
from calibration.corpus.market import CorpusMarket
from calibration.corpus.real_markets import LAYOUTS, cut_real_market
from calibration.corpus.synthetic_markets import FAMILY_NAMES, draw_synthetic_market
from lattice_exchange.simulation.families import FAMILIES

HELD_OUT_SOURCES = ("imaging",)
"""No design decision or constant may depend on these, or on `HELD_OUT_ENCODER_MARKETS`."""
HELD_OUT_ENCODER_MARKETS = ("plankton-vit-tail", "plankton-vit-binary")

_REAL_MARKETS = {
    "cifar10": "resnet18-tail dinov2-native resnet50-binary resnet18-native dinov2-tail",
    "fashion": "dinov2-tail resnet18-binary resnet50-native resnet18-native dinov2-binary",
    "cifar100": "resnet18-tail dinov2-native resnet50-tail dinov2-binary",
    "gtsrb": "dinov2-tail resnet18-native resnet50-binary resnet18-binary",
    "tiny_imagenet": "dinov2-tail resnet18-large resnet50-binary dinov2-native resnet18-tail",
    "mednist": "resnet18-tail dinov2-binary resnet50-native",
    "plankton": "resnet18-tail dinov2-native resnet50-tail dinov2-binary",
}
_LEAN_MARKET_COUNTS = {"resnet18": 4, "dinov2": 4, "resnet50": 3}
_PLANKTON_LEAN_MARKETS = ("plankton-resnet50-lean1", "plankton-resnet50-lean2")


def list_market_names(*, include_held_out: bool = False) -> list[str]:
    """Return the full markets, and then the lean ones, which add variety for fitting."""
    names = [f"{key}-{name}" for key, names in _REAL_MARKETS.items() for name in names.split()]
    names += [f"{family}-{layout}" for family in FAMILY_NAMES for layout in ("plain", "crowded")]
    names += ["modes-classes60", "factors-classes60"]
    names += [f"{family}-lean{index}" for family in LATENTS for index in range(24)]
    names += [
        f"{family}-lean{index}"
        for family in FAMILIES
        if family not in HELD_OUT_SOURCES
        for index in range(5)
    ]
    names += [
        f"{image_set}-{encoder_name}-lean{index}"
        for image_set in IMAGE_SETS
        if image_set != "plankton"
        for encoder_name, count in _LEAN_MARKET_COUNTS.items()
        for index in range(count)
    ]
    names += _PLANKTON_LEAN_MARKETS
    if include_held_out:
        return [*names, *HELD_OUT_ENCODER_MARKETS]
    return [name for name in names if get_source(name) not in HELD_OUT_SOURCES]


def get_source(market_name: str) -> str:
    """Return the image set or family of a market: the unit that cross-validation leaves out."""
    return market_name.partition("-")[0]


def is_real(market_name: str) -> bool:
    """Return whether the market holds embeddings of real images."""
    return get_source(market_name) in IMAGE_SETS


def load_market(corpus_directory: Path, name: str) -> CorpusMarket:
    """Build the market `name`. Only a real market reads `corpus_directory`."""
    random = np.random.default_rng(zlib.crc32(name.encode()))
    if is_real(name):
        image_set, encoder_name, layout = name.split("-")
        store = EmbeddingStore(corpus_directory, image_set)
        return cut_real_market(name, store, encoder_name, LAYOUTS[layout], random)
    family_name, layout = name.split("-")
    return draw_synthetic_market(name, family_name, layout, random)
