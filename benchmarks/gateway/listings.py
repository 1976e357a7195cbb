"""Lists sellers without processes or proofs, by writing small sketches to the store."""

import secrets
import time

import numpy as np

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import DEFAULT_DUPLICATE_ALLOWANCE
from lattice_exchange.audit.sketch import SKETCH_ENTRY_TYPE, Sketch
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.store.base import Store

_WIDTH, _CLASS_COUNT = 16, 4
_ROW_COUNT = 20_000
_SAMPLED_CLASS_ROW_COUNT = 150


class ListingWriter:
    """Lists sellers through the services of a node."""

    def __init__(self, store: Store, schema: Schema) -> None:
        self.directory = Directory(store, operator_key_hash="")
        self.ledger = Ledger(store)
        self._evidence = EvidenceStore(store)
        self._schema = schema
        self._random = np.random.default_rng()

    async def list_commitment(self, seller_id: str) -> None:
        """List a new table."""
        commitment_id = secrets.token_hex(32)
        await self._evidence.record_segment(b"", self._draw_sketch(seller_id, commitment_id))
        await self.ledger.publish_commitment(seller_id, commitment_id, int(time.time()))

    def _draw_sketch(self, seller_id: str, segment_id: str) -> Sketch:
        features, labels = draw_table(self._random)
        rows = quantize_rows(self._schema.transform.project_rows(features)).astype(float)
        classes = np.stack([rows[labels == label] for label in range(_CLASS_COUNT)])
        class_size = _ROW_COUNT // _CLASS_COUNT
        products = (classes.transpose(0, 2, 1) @ classes)[:, *np.triu_indices(rows.shape[1])]
        header = ManifestHeader(
            *(seller_id, 1, self._schema.hash, rows.shape[1], get_published_rho(_ROW_COUNT)),
            *(tuple(range(_CLASS_COUNT)), (class_size,) * _CLASS_COUNT),
            *(DEFAULT_DUPLICATE_ALLOWANCE, bytes(32)),
        )
        entries = (
            (totals * class_size / _SAMPLED_CLASS_ROW_COUNT).astype(SKETCH_ENTRY_TYPE).tobytes()
            for totals in (classes.sum(axis=1), products)
        )
        return Sketch(segment_id, header, *entries)


def draw_table(random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    """Draw the rows of one site, whose class means are displaced from the market's."""
    means = 2 * np.eye(_CLASS_COUNT, _WIDTH) + random.normal(0, 0.3, (_CLASS_COUNT, _WIDTH))
    labels = np.arange(_CLASS_COUNT * _SAMPLED_CLASS_ROW_COUNT) % _CLASS_COUNT
    return random.normal(means[labels]).astype(np.float32), labels
