"""The evidence that a payment buys, in the forms in which deliveries and workers read it."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import cast

import msgspec

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.market.profile import SellerProfile


class SoldEvidence(msgspec.Struct, frozen=True):
    """Segments of one seller's commitment, and pilots of those segments."""

    seller_id: str
    commitment_id: str
    segment_ids: tuple[str, ...]
    pilot_ids: tuple[str, ...]


async def list_line_evidence(evidence: EvidenceStore, quote: Quote) -> list[SoldEvidence]:
    """Return what each line of `quote` sells."""
    sellers = []
    for line in quote.lines:
        commitment = await evidence.get_commitment(line.commitment_id)
        segment_ids = tuple(commitment.credited_segment_ids)
        sellers.append(
            SoldEvidence(line.seller_id, line.commitment_id, segment_ids, line.pilot_ids)
        )
    return sellers


@dataclass(frozen=True)
class ProfileFiles(Mapping[str, SellerProfile]):
    """Profiles by seller ID, which the worker that receives them loads from `files`."""

    files: Mapping[str, FilePath]

    def __getitem__(self, seller_id: str) -> SellerProfile:
        return cast(SellerProfile, load_object(self.files[seller_id]))

    def __iter__(self) -> Iterator[str]:
        return iter(self.files)

    def __len__(self) -> int:
        return len(self.files)
