"""The markets of the corpus. A name is `SET-ENCODER-LAYOUT` or `FAMILY-LAYOUT`, and is the seed."""

import string
import zlib
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

import numpy as np

from calibration.corpus.embeddings import EmbeddingStore
from calibration.corpus.image_sets import IMAGE_SETS
from calibration.corpus.layouts import RANDOM_LAYOUTS, SMALL_LAYOUTS
from calibration.corpus.market import CorpusMarket
from calibration.corpus.random_family import LATENTS
from calibration.corpus.real_markets import LAYOUTS, cut_random_market, cut_real_market
from calibration.corpus.synthetic_markets import (
    FAMILY_NAMES,
    draw_random_market,
    draw_synthetic_market,
)
from lattice_exchange.simulation.families import FAMILIES

SEALED_SOURCES = (
    *("faces", "ham10000", "malaria", "scenes"),
    *("flows", "imaging", "stages", "styles", "topics", "translations"),
)
"""No constant, setting or design decision may depend on an estimate's error on these sources."""

_FULL_REAL_MARKETS = {
    "cifar10": "resnet18-tail dinov2-native resnet50-binary resnet18-native dinov2-tail",
    "fashion": "dinov2-tail resnet18-binary resnet50-native resnet18-native dinov2-binary",
    "cifar100": "resnet18-tail dinov2-native resnet50-tail dinov2-binary",
    "gtsrb": "dinov2-tail resnet18-native resnet50-binary resnet18-binary",
    "tiny_imagenet": "dinov2-tail resnet18-large resnet50-binary dinov2-native resnet18-tail",
    "mednist": "resnet18-tail dinov2-binary resnet50-native",
    "plankton": "resnet18-tail dinov2-native resnet50-tail dinov2-binary vit-tail vit-binary",
}
_FULL_MARKET_LATENTS = ("modes", "factors", "parts", "manifolds", "boundary")
_LEAN_MARKET_COUNTS = {"resnet18": 4, "dinov2": 4, "resnet50": 3}
_PLANKTON_LEAN_MARKETS = ("plankton-resnet50-lean1", "plankton-resnet50-lean2")
# The embeddings from which randomized layouts are cut, with strong and with mild cameras.
_STRONG_EMBEDDINGS = (
    *("blood-resnet18", "fashion-resnet18", "gtsrb-resnet18", "mednist-resnet18"),
    *("cifar10-dinov2", "plankton-dinov2", "ham10000-dinov2", "scenes-dinov2"),
    *("faces-resnet18", "ham10000-resnet18", "malaria-resnet18"),
)
_MILD_EMBEDDINGS = ("cifar100-resnet18", "plankton-resnet18", "tiny_imagenet-resnet18")
# `boundary` samples by rejection, which may not terminate with dozens of classes.
_MANY_CLASS_SOURCES = {*LATENTS, "cifar100", "gtsrb", "plankton", "tiny_imagenet"} - {"boundary"}


def list_market_names(*, include_sealed: bool = False) -> list[str]:
    """Return the markets of the fixed layouts, and then those of the randomized ones."""
    names = _list_fixed_markets() + _list_randomized_markets()
    return [name for name in names if include_sealed or not is_sealed(get_source(name))]


def get_source(market_name: str) -> str:
    """Return the image set or family of a market: the unit that cross-validation leaves out."""
    return market_name.partition("-")[0]


def get_layout(market_name: str) -> str:
    """Return the layout of a market, without its index."""
    return market_name.rpartition("-")[2].rstrip(string.digits)


def is_sealed(source: str) -> bool:
    """Return whether `source` is reserved for scoring a finished estimator."""
    return source in SEALED_SOURCES


def is_real(market_name: str) -> bool:
    """Return whether the market holds embeddings of real images."""
    return get_source(market_name) in IMAGE_SETS


def is_available(corpus_directory: Path, name: str) -> bool:
    """Return whether the market `name` is synthetic, or `corpus_directory` has its embeddings."""
    if not is_real(name):
        return True
    store, encoder_name = _locate_embeddings(corpus_directory, name)
    return store.get_features_path(encoder_name).exists()


def load_market(corpus_directory: Path, name: str) -> CorpusMarket:
    """Build the market `name`. Only a real market reads `corpus_directory`."""
    random = np.random.default_rng(zlib.crc32(name.encode()))
    suffix, layout = name.rpartition("-")[2], RANDOM_LAYOUTS.get(get_layout(name))
    if is_real(name):
        store, encoder_name = _locate_embeddings(corpus_directory, name)
        if layout is None:
            return cut_real_market(name, store, encoder_name, LAYOUTS[suffix], random)
        index = int(suffix.removeprefix(get_layout(name)))
        scheme = layout.label_schemes[index % len(layout.label_schemes)]
        market = cut_random_market(name, store, encoder_name, layout, scheme, random)
    elif layout is None:
        return draw_synthetic_market(name, get_source(name), suffix, random)
    else:
        market = draw_random_market(name, get_source(name), layout, random)
    market = replace(market, task_distribution=layout.tasks)
    return layout.add_anomaly(market, random) if layout.add_anomaly else market


def _locate_embeddings(corpus_directory: Path, name: str) -> tuple[EmbeddingStore, str]:
    """Return the store and the encoder of the real market `name`."""
    image_set, encoder_name, _ = name.split("-")
    is_strong = get_layout(name) in RANDOM_LAYOUTS and name.startswith(_STRONG_EMBEDDINGS)
    return EmbeddingStore(
        corpus_directory, image_set, "strong" if is_strong else "mild"
    ), encoder_name


def _list_fixed_markets() -> list[str]:
    families = (*FAMILIES, *_FULL_MARKET_LATENTS)
    names = [f"{key}-{name}" for key, names in _FULL_REAL_MARKETS.items() for name in names.split()]
    names += [f"{family}-{layout}" for family in families for layout in ("plain", "crowded")]
    names += ["modes-classes60", "factors-classes60"]
    names += _format_names(_FULL_MARKET_LATENTS, "lean", 24)
    names += _format_names([family for family in FAMILIES if not is_sealed(family)], "lean", 5)
    names += [
        f"{image_set}-{encoder_name}-lean{index}"
        for image_set in _FULL_REAL_MARKETS
        if image_set != "plankton"
        for encoder_name, count in _LEAN_MARKET_COUNTS.items()
        for index in range(count)
    ]
    return [*names, *_PLANKTON_LEAN_MARKETS]


def _list_randomized_markets() -> list[str]:
    names = _format_names(_STRONG_EMBEDDINGS, "cameras", 5, sealed_count=3)
    names += _format_names(FAMILY_NAMES, "cameras", 1, sealed_count=2)
    names += _format_names((*_MILD_EMBEDDINGS, "plankton-dinov2", "gtsrb-resnet18"), "noisy", 2)
    names += _format_names(LATENTS, "wide", 2, sealed_count=1)
    names += _format_names(FAMILY_NAMES, "tall", 1, sealed_count=1)
    names.append("manifolds-wide_tall0")
    for layout_index, layout in enumerate(SMALL_LAYOUTS):
        for prefix_index, prefix in enumerate(
            (*FAMILY_NAMES, *_STRONG_EMBEDDINGS, *_MILD_EMBEDDINGS)
        ):
            source, rotation = get_source(prefix), layout_index + prefix_index
            if layout == "many_classes" and source not in _MANY_CLASS_SOURCES:
                continue
            if not is_real(prefix) and not is_sealed(source):
                names.append(f"{prefix}-{layout}0")
            elif rotation % 4 == 0:
                names.append(f"{prefix}-{layout}{rotation % 3}")
    return names


def _format_names(
    prefixes: Iterable[str], layout: str, count: int, sealed_count: int = 0
) -> list[str]:
    """Return `count` markets for each prefix, or `sealed_count` if its source is sealed."""
    return [
        f"{prefix}-{layout}{index}"
        for prefix in prefixes
        for index in range(sealed_count if is_sealed(get_source(prefix)) else count)
    ]
