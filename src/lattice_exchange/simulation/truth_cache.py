"""Ground truth for the parties of a market directory, cached on disk by content."""

import functools
import hashlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from lattice_exchange.datasets.labels import encode_labels, infer_class_names
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.ground_truth import LabelledRows, Scores, TrueGain, measure_scores
from lattice_exchange.simulation.market_directory import MarketDirectory

# Increment when the definition of a cached result changes.
_FORMAT_VERSION = 1

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class TruthCache:
    """Memoizes training runs. Any number of processes and markets can share `directory`."""

    market: MarketDirectory
    directory: Path

    def get_true_gain(
        self,
        buyer_id: str,
        seller_ids: Sequence[str],
        model: ModelSpec,
        seller_weights: Sequence[float] | None = None,
    ) -> TrueGain:
        """Return the buyer's scores without and with `seller_ids`, training on a cache miss."""
        return TrueGain(
            baseline=self.get_scores(buyer_id, (), model),
            combined=self.get_scores(buyer_id, seller_ids, model, seller_weights),
        )

    def get_scores(
        self,
        buyer_id: str,
        seller_ids: Sequence[str],
        model: ModelSpec,
        seller_weights: Sequence[float] | None = None,
    ) -> Scores:
        """Return the result of `ground_truth.measure_scores`, training on a cache miss."""
        order = np.argsort(seller_ids)
        paths = self.list_paths(buyer_id, [seller_ids[index] for index in order])
        weights = None
        if seller_weights is not None and len(seller_ids) > 0:
            weights = [float(seller_weights[index]) for index in order]

        def compute_scores() -> Scores:
            train, validation, *sellers = map(self.load_rows, paths)
            return measure_scores(train, validation, sellers, model, seller_weights=weights)

        return self.get_or_compute(paths, ("scores", model, weights), Scores, compute_scores)

    def list_paths(self, buyer_id: str, seller_ids: Sequence[str]) -> list[Path]:
        """Return the paths of the training set, the validation set and each seller's table."""
        return [
            self.market.get_buyer_path(buyer_id, "train"),
            self.market.get_buyer_path(buyer_id, "validation"),
            *map(self.market.get_seller_path, seller_ids),
        ]

    def load_rows(self, path: Path) -> LabelledRows:
        """Load one of the market's tables, with labels as the schema's class indices."""
        with np.load(self.market.reference_path) as reference, np.load(path) as table:
            class_names = infer_class_names(reference["labels"])
            return table["features"], encode_labels(table["labels"], class_names)

    def get_or_compute(
        self,
        paths: Sequence[Path],
        parameters: object,
        result_type: type[_Result],
        compute_result: Callable[[], _Result],
    ) -> _Result:
        """Return the result stored for `parameters` and the content of `paths`, or compute it."""
        digests = [_hash_file(path, path.stat().st_mtime_ns) for path in paths]
        key = hashlib.sha256(msgspec.json.encode([_FORMAT_VERSION, digests, parameters]))
        entry_path = self.directory / f"{key.hexdigest()}.json"
        if entry_path.exists():
            return msgspec.json.decode(entry_path.read_bytes(), type=result_type)
        result = compute_result()
        self.directory.mkdir(parents=True, exist_ok=True)
        write_private_file(entry_path, msgspec.json.encode(result))
        return result


@functools.cache
def _hash_file(path: Path, modified_nanoseconds: int) -> str:
    """Return the SHA-256 digest of `path`. `modified_nanoseconds` only invalidates the memo."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
