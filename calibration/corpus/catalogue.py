"""The markets of the corpus. A name is `SET-ENCODER-LAYOUT` or `FAMILY-LAYOUT`, and is the seed."""

import string
import zlib
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

import numpy as np

from calibration.corpus import patient_markets
from calibration.corpus.embeddings import EmbeddingStore
from calibration.corpus.image_sets import IMAGE_SETS
from calibration.corpus.layouts import RANDOM_LAYOUTS, SMALL_LAYOUTS, VARIANT_LAYOUTS, RandomLayout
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
    *("flows", "folded", "imaging", "stages", "styles", "topics", "translations"),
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
# Randomized layouts of these image sets and encoders have strong cameras, and all others mild ones.
_STRONG_EMBEDDINGS = (
    *("blood-resnet18", "fashion-resnet18", "gtsrb-resnet18", "mednist-resnet18"),
    *("cifar10-dinov2", "plankton-dinov2", "ham10000-dinov2", "scenes-dinov2"),
    *("faces-resnet18", "ham10000-resnet18", "malaria-resnet18"),
)
# These have strong cameras too. Their trainings are costly, so they have only two markets.
_WIDE_STRONG_EMBEDDINGS = ("fashion-resnet50",)
# Few markets of these layouts draw an extreme value, so the error model needs more of them.
_REPEATED_LAYOUTS = ("scales1", "scales2", "scales3", "narrow_mlp1", "rare_positives1")
_ISOTROPIC_MARKET_COUNTS = {
    "rare_positives": 8,
    "weighted": 4,
    "many_classes": 4,
    "missing_classes": 4,
    "few_rows": 4,
    "small_sellers": 5,
    "confounded": 4,
    "narrow_mlp": 4,
}
_BIMODAL_MARKET_COUNTS = {
    "small_scales": 6,
    "attenuated": 4,
    "shuffled": 3,
    "narrow_mlp": 3,
    "penalties": 2,
    "weighted": 2,
    "few_rows": 2,
    "confounded": 3,
    "class_cameras": 2,
}
_CHEAP_FAMILIES = (
    *("boundary", "hypercube", "manifolds", "modes"),
    *("parts", "shells", "teacher", "trees"),
)
_OTHER_RANDOMIZED_REAL_MARKETS = {
    "blood-resnet18": "attenuated2 cameras4 constant_buyer1 penalties2 wide_mlp1",
    "cifar10-dinov2": "attenuated0 penalties0 wide_mlp0",
    "cifar100-resnet18": "noisy0 weighted2",
    "fashion-resnet18": "cameras4 narrow_mlp2 scales2",
    "gtsrb-resnet18": "few_rows2 missing_classes1 noisy0 outliers2 separated0 wide_mlp0",
    "mednist-resnet18": "cameras3 cameras4 confounded0 weighted0",
    "mednist-resnet50": "noisy0",
    "plankton-dinov2": "narrow_mlp0 noisy0 scales0",
    "plankton-resnet18": "attenuated2 constant_buyer1 noisy0 penalties2",
    "plankton-vit": "cameras1 noisy0",
    "tiny_imagenet-resnet18": "narrow_mlp2 noisy0",
}
_LARGE_MIX_FAMILIES = {
    "wide": "boundary factors flows hypercube manifolds modes shells topics trees",
    "tall": """
        boundary dermatology hypercube imaging manifolds parts shells spherical teacher
        translations trees
    """,
    "wide_tall": "manifolds",
}
# For each of `MISCALIBRATED_LAYOUTS`, the prefixes of its markets and the number that each has.
_MISCALIBRATED_MARKET_COUNTS = {
    "small_clinics": {"isotropic": 7, "fashion-resnet18": 3},
    "distinct_sites": {"factors": 2, "modes": 3, "parts": 2},
    "strong_penalty": {"isotropic": 5, "fashion-resnet18": 2, "mednist-resnet18": 2},
    "confounded_cameras": {"factors": 3, "modes": 3, "fashion-resnet18": 3},
    "few_rows_per_feature": {"isotropic": 4, "fashion-resnet50": 2, "plankton-vit": 2},
    "nonlinear_mixes": {"bimodal": 2, "hypercube": 2, "trees": 2},
    "small_classes": {"histogram": 2, "spherical": 2},
    "large_schema": {"isotropic": 2, "modes": 2},
}
# The same for further sources, which have no held-out market.
_FURTHER_MARKET_COUNTS = {
    "small_clinics": {
        "factors": 3,
        "modes": 3,
        "parts": 2,
        "blood-resnet18": 2,
        "gtsrb-resnet18": 2,
    },
    "separable_clinics": {"isotropic": 8, "factors": 2, "modes": 2, "hypercube": 2},
    "narrow_cameras": {f"{x}-resnet18": 4 for x in ("blood", "fashion", "gtsrb", "mednist")},
    "long_tail_clinics": {
        "isotropic": 16,
        "bimodal": 8,
        "gtsrb-resnet18": 2,
        **dict.fromkeys(("factors", "hypercube", "modes", "parts", "shells"), 3),
    },
    "narrow_clinics": dict.fromkeys(
        ("bimodal", "factors", "hypercube", "isotropic", "modes", "parts"), 2
    ),
    "strict_specificity": {"isotropic": 6, "factors": 2, "modes": 2, "parts": 2},
    "encoded_mixes": {
        **dict.fromkeys(("bimodal", "hypercube", "shells", "trees"), 4),
        **dict.fromkeys(("boundary", "manifolds", "modes", "teacher"), 2),
    },
    "distinct_sites": {"hypercube": 2, "isotropic": 2, "manifolds": 2, "shells": 2, "trees": 2},
    "strong_penalty": {"factors": 2, "blood-resnet18": 2, "modes": 2, "parts": 2},
    "small_classes": {"bimodal": 2, "isotropic": 2, "modes": 2, "shells": 2},
    "confounded_cameras": {
        "isotropic": 2,
        "parts": 2,
        "hypercube": 2,
        "manifolds": 2,
        "blood-resnet18": 2,
        "gtsrb-resnet18": 2,
        "mednist-resnet18": 2,
    },
    "few_rows_per_feature": {"factors": 2, "blood-resnet18": 2, "fashion-resnet18": 2},
}
_FIRST_HELD_OUT_INDEX, _HELD_OUT_SEED_COUNT = 100, 2


def list_market_names(*, include_sealed: bool = False) -> list[str]:
    """Return the markets of the fixed layouts, and then those of the randomized ones."""
    names = _list_fixed_markets() + _list_randomized_markets()
    return [name for name in names if include_sealed or not is_sealed(get_source(name))]


def list_held_out_names() -> list[str]:
    """Return further seeds and the variant of each of `MISCALIBRATED_LAYOUTS`.

    They only score a finished estimator, so `list_market_names` never has them.
    """
    return [
        f"{prefix}-{layout}{suffix}{_FIRST_HELD_OUT_INDEX + index}"
        for layout, counts in _MISCALIBRATED_MARKET_COUNTS.items()
        for suffix in ("", "_variant")
        for prefix in counts
        for index in range(_HELD_OUT_SEED_COUNT)
    ]


def is_held_out(market_name: str) -> bool:
    """Return whether the market has a variant layout, or an index that no fit may read."""
    layout, index = get_layout(market_name), _get_index(market_name)
    return layout in VARIANT_LAYOUTS or index >= _FIRST_HELD_OUT_INDEX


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
    suffix, layout = name.rpartition("-")[2], _get_random_layout(name)
    if get_source(name) == patient_markets.SOURCE:
        patient_layout = patient_markets.LAYOUTS[get_layout(name)]
        return patient_markets.draw_patient_market(name, patient_layout, random)
    if is_real(name):
        store, encoder_name = _locate_embeddings(corpus_directory, name)
        if layout is None:
            return cut_real_market(name, store, encoder_name, LAYOUTS[suffix], random)
        scheme = layout.label_schemes[_get_index(name) % len(layout.label_schemes)]
        market = cut_random_market(name, store, encoder_name, layout, scheme, random)
    elif layout is None:
        return draw_synthetic_market(name, get_source(name), suffix, random)
    else:
        market = draw_random_market(name, get_source(name), layout, random)
    market = replace(market, task_distribution=layout.tasks)
    return layout.add_anomaly(market, random) if layout.add_anomaly else market


def _get_index(market_name: str) -> int:
    return int(market_name.removeprefix(market_name.rstrip(string.digits)) or 0)


def _get_random_layout(market_name: str) -> RandomLayout | None:
    return (RANDOM_LAYOUTS | VARIANT_LAYOUTS).get(get_layout(market_name))


def _locate_embeddings(corpus_directory: Path, name: str) -> tuple[EmbeddingStore, str]:
    """Return the store and the encoder of the real market `name`."""
    image_set, encoder_name, _ = name.split("-")
    strong_prefixes = _STRONG_EMBEDDINGS + _WIDE_STRONG_EMBEDDINGS
    is_strong = _get_random_layout(name) is not None and name.startswith(strong_prefixes)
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
    names = [
        f"{prefix}-{layout}"
        for prefix, layouts in _OTHER_RANDOMIZED_REAL_MARKETS.items()
        for layout in layouts.split()
    ]
    for prefix in _STRONG_EMBEDDINGS:
        names += _format_names([prefix], "cameras", 2 if is_sealed(get_source(prefix)) else 3)
    names += _format_names(_WIDE_STRONG_EMBEDDINGS, "cameras", 2)
    names += _format_names(filter(is_sealed, FAMILY_NAMES), "cameras", 2)
    names.append("folded-cameras0")
    for layout, families in _LARGE_MIX_FAMILIES.items():
        names += _format_names(families.split(), layout, 1)
    unsealed_latents = [family for family in LATENTS if not is_sealed(family)]
    names += _format_names(unsealed_latents, "wide_short", 4)
    names += [f"{family}-wide1" for family in unsealed_latents if family != "boundary"]
    names += _format_names(unsealed_latents[::2], "very_wide", 1)
    names += _format_names(("hypercube", "modes", "parts", "spherical"), "small_sellers", 1)
    names += _format_names(_CHEAP_FAMILIES, "wide_mlp", 1)
    names += _format_names(_CHEAP_FAMILIES, "small_scales", 2)
    for layout in (*SMALL_LAYOUTS, "small_sellers"):
        names += _format_names(["isotropic"], layout, _ISOTROPIC_MARKET_COUNTS.get(layout, 1))
    names += _format_names(["isotropic"], "class_cameras", 5)
    names += _format_names(("boundary", "modes", "teacher"), "class_cameras", 1)
    for layout, count in _BIMODAL_MARKET_COUNTS.items():
        names += _format_names(["bimodal"], layout, count)
    for layout_index, layout in enumerate(SMALL_LAYOUTS):
        for family_index, family in enumerate(FAMILY_NAMES):
            # Built-in families have fixed classes, and `boundary` may never draw one of dozens.
            if layout == "many_classes" and family in (*FAMILIES, "boundary"):
                continue
            rotation = layout_index + family_index
            if is_sealed(family) and rotation % 4 == 0:
                names.append(f"{family}-{layout}{rotation % 3}")
            elif not is_sealed(family):
                names.append(f"{family}-{layout}0")
    for layout, counts in (*_MISCALIBRATED_MARKET_COUNTS.items(), *_FURTHER_MARKET_COUNTS.items()):
        for prefix, count in counts.items():
            names += _format_names([prefix], layout, count)
    return names + [
        f"{family}-{suffix}" for family in _CHEAP_FAMILIES for suffix in _REPEATED_LAYOUTS
    ]


def _format_names(prefixes: Iterable[str], layout: str, count: int) -> list[str]:
    return [f"{prefix}-{layout}{index}" for prefix in prefixes for index in range(count)]
