"""The layout of a market directory, and a streaming writer for its tables."""

import zipfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, Literal

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from lattice_exchange.protocol.api import Identifier
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

MAX_SELLER_COUNT = 4_000
MAX_BUYER_COUNT = 1_000


class SellerSummary(msgspec.Struct, frozen=True):
    """How a simulated seller was built. The exchange never reads it."""

    row_count: int
    label_error_rate: float
    has_systematic_errors: bool


class MarketManifest(msgspec.Struct, frozen=True, kw_only=True):
    """The content of `market.json`, which is written last."""

    format_version: int = 1
    source: str
    seed: int
    width: int
    class_count: int
    sellers: dict[str, SellerSummary]
    buyer_ids: list[str]


@dataclass(frozen=True)
class MarketDirectory:
    """Paths inside a market directory."""

    root: Path

    @property
    def reference_path(self) -> Path:
        """The public reference set."""
        return self.root / "reference.npz"

    def get_seller_path(self, seller_id: str) -> Path:
        """Return the path of a seller's table."""
        return self.root / "sellers" / f"{seller_id}.npz"

    def get_buyer_path(self, buyer_id: str, split: Literal["train", "validation"]) -> Path:
        """Return the path of a buyer's training or validation set."""
        return self.root / "buyers" / buyer_id / f"{split}.npz"

    def list_seller_ids(self) -> list[str]:
        """Return the sorted ids of the sellers on disk, ignoring hidden files."""
        return sorted(path.stem for path in self.root.glob("sellers/[!.]*.npz"))

    def list_buyer_ids(self) -> list[str]:
        """Return the sorted ids of the buyers on disk, ignoring hidden directories."""
        return sorted(path.parent.name for path in self.root.glob("buyers/[!.]*/train.npz"))

    def validate_party_ids(self) -> None:
        """Refuse a seller or buyer ID that the exchange would not admit."""
        seller_ids, buyer_ids = set(self.list_seller_ids()), set(self.list_buyer_ids())
        if shared_ids := sorted(seller_ids & buyer_ids):
            raise LatticeError(
                ErrorCode.INVALID_FILE,
                f"{self.root}: seller and buyer IDs must differ, got {shared_ids} in both roles",
            )
        for party_id in sorted(seller_ids | buyer_ids):
            try:
                msgspec.convert(party_id, Identifier)
            except msgspec.ValidationError as error:
                raise LatticeError(
                    ErrorCode.INVALID_FILE, f"{self.root}: invalid party ID {party_id!r}: {error}"
                ) from error

    def require_no_market(self) -> None:
        """Refuse a directory whose existing tables would be overwritten or mixed in."""
        if self.reference_path.exists() or self.list_seller_ids() or self.list_buyer_ids():
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"output directory {self.root} already holds a market"
            )

    def write_manifest(self, manifest: MarketManifest) -> None:
        """Write `market.json`."""
        (self.root / "market.json").write_bytes(msgspec.json.format(msgspec.json.encode(manifest)))

    def read_manifest(self) -> MarketManifest:
        """Read `market.json`, which only simulated markets have."""
        content = (self.root / "market.json").read_bytes()
        return decode_record(content, MarketManifest, msgspec.json.decode)


def format_seller_id(index: int) -> str:
    """Return the id of the seller with the zero-based `index`."""
    return f"s{index:04d}"


def format_buyer_id(index: int) -> str:
    """Return the id of the buyer with the zero-based `index`."""
    return f"b{index:04d}"


def require_range(name: str, value: int, minimum: int, maximum: int) -> None:
    """Refuse a market parameter outside [minimum, maximum]."""
    if not minimum <= value <= maximum:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"`{name}` must be in [{minimum}, {maximum}], got {value}"
        )


def write_table(
    path: Path,
    blocks: Iterable[tuple[FloatArray, NDArray[Any]]],
    *,
    shape: tuple[int, int],
    dtype: DTypeLike,
    groups: NDArray[Any] | None = None,
    patients: NDArray[Any] | None = None,
    record_ids: NDArray[Any] | None = None,
) -> None:
    """Stream (features, labels) `blocks` into an NPZ file that appears atomically.

    Equal input gives equal bytes. Only the labels are held in memory.
    """
    path.parent.mkdir(parents=True, exist_ok=True)
    partial_path = path.with_suffix(".partial")
    header = {"descr": np.dtype(dtype).str, "fortran_order": False, "shape": shape}
    label_blocks = []
    with zipfile.ZipFile(partial_path, "w") as archive:
        with _open_member(archive, "features") as member:
            np.lib.format.write_array_header_1_0(member, header)
            for features, labels in blocks:
                member.write(np.ascontiguousarray(features, dtype).data.cast("B"))
                label_blocks.append(labels)
        columns = {
            "labels": np.concatenate(label_blocks),
            "groups": groups,
            "patients": patients,
            "record_id": record_ids,
        }
        for name, values in columns.items():
            if values is not None:
                with _open_member(archive, name) as member:
                    np.lib.format.write_array(member, values, allow_pickle=False)
    partial_path.replace(path)


def _open_member(archive: zipfile.ZipFile, name: str) -> IO[bytes]:
    return archive.open(zipfile.ZipInfo(f"{name}.npy"), "w", force_zip64=True)
