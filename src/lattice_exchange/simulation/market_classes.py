"""The classes of a market directory."""

import zipfile
from collections import Counter
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.labels import (
    CLASS_LIST_NAME,
    infer_class_names,
    normalize_label,
    require_no_placeholder_class,
)
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import Table
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.simulation.market_directory import MarketDirectory


def list_market_classes(market: MarketDirectory, reference: Table) -> tuple[str, ...]:
    """Return the classes of `reference`, and each other label that two or more parties use.

    A small reference set can lack a rare class. A label of only one party is that party's error,
    which its enrollment or task reports. Only the reference set can name a class like "unknown".
    """
    party_paths = [[market.get_seller_path(seller_id)] for seller_id in market.list_seller_ids()]
    party_paths += [
        [market.get_buyer_path(buyer_id, "train"), market.get_buyer_path(buyer_id, "validation")]
        for buyer_id in market.list_buyer_ids()
    ]
    party_classes = [sorted(set().union(*map(_read_class_names, paths))) for paths in party_paths]
    party_counts = Counter(key for names in party_classes for key in {*map(normalize_label, names)})
    class_names = {normalize_label(name): name for name in infer_class_names(reference.labels)}
    for names in party_classes:
        for name in names:
            key = normalize_label(name)
            if key not in class_names and party_counts[key] > 1 and not _is_placeholder(name):
                class_names[key] = name
    return infer_class_names(np.array(list(class_names.values())))


def _read_class_names(path: Path) -> tuple[str, ...]:
    """Return the classes of a table without reading its features, or none if it is invalid."""
    try:
        with path.open("rb") as file, np.lib.npyio.NpzFile(file) as arrays:
            columns = {name: arrays[name] for name in ("labels", CLASS_LIST_NAME) if name in arrays}
        features = np.zeros((len(columns["labels"]), 1), np.float32)
        return infer_class_names(read_table({"features": features, **columns}).labels)
    except (OSError, EOFError, KeyError, TypeError, ValueError, zipfile.BadZipFile, LatticeError):
        return ()


def _is_placeholder(name: str) -> bool:
    try:
        require_no_placeholder_class(["0", "1", name])
    except LatticeError:
        return True
    return False
