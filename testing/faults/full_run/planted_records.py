"""Looks for every seller's records in all that has left the sellers' nodes."""

import asyncio
import zlib
from collections.abc import Iterator
from contextlib import aclosing, closing, suppress
from pathlib import Path

import numpy as np

from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.store.config import load_store_config, open_store
from testing.faults.checker import Violation
from testing.faults.full_run import market as parties
from testing.faults.full_run.gateway_traffic import iterate_frames
from testing.faults.full_run.record_search import RecordSearch

PLANTED, CONTROL = "planted", "control"
# The forms in which the control seller's records must be found, by source.
CONTROL_FORMS = {
    "sellers' traffic": {"stored row", "ID"},
    "logs": {"features", "ID"},
    "store": {"features", "ID"},
    "archive": {"features", "ID"},
}


class PlantedRecords:
    """Call `add_stored_records` before and after the run, because erased rows are overwritten."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._search = RecordSearch()
        market = cluster.market
        paths = [parties.get_input_path(market, name) for name in ("appended", "second-schema")]
        for path in [*paths, *map(market.get_seller_path, market.list_seller_ids())]:
            owner = _get_owner(path.stem)
            prefix = parties.CONTROL_ID_PREFIX if owner == CONTROL else parties.PLANTED_ID_PREFIX
            with np.load(path) as arrays:
                self._search.add_features(owner, arrays["features"])
                for name in {"record_id", "patient_id"}.intersection(arrays.files):
                    self._search.add_ids(owner, arrays[name].tolist(), prefix)

    def add_stored_records(self) -> None:
        """Add the rows and hashes that the sellers' nodes hold now."""
        for record in self._cluster.state.list_processes("seller"):
            with closing(SellerState(Path(record.data_directory))) as state:
                store, owner = RecordStore(state, load_schema(state)), _get_owner(record.id)
                index = store.map_index()
                self._search.add_stored_rows(owner, store.map_rows().tobytes())
                for ids in (index.record_ids, index.patient_ids):
                    self._search.add_keyed_hashes(owner, np.append(ids["exact"], ids["key"]))
                self._search.add_keyed_hashes(owner, index.identities["fingerprint"])

    def upload_control_records(self) -> None:
        """Put some of the control seller's records into the store, as a buyer's task."""
        market, buyer_id = self._cluster.market, parties.SDK_BUYER_ID
        with np.load(market.get_seller_path(parties.CONTROL_ID)) as arrays:
            train, name = (arrays["features"][:500], arrays["labels"][:500]), arrays["record_id"][0]
        with self._cluster.create_client(buyer_id) as client:
            validation = market.get_buyer_path(buyer_id, "validation")
            client.create_task(train=train, validation=validation, name=str(name))

    def check_sources(self) -> tuple[dict[str, dict], list[Violation]]:
        """Return each source's size and matches, and a violation for a leak or a missed control."""
        results, violations = {}, []
        for source, content in self._iterate_sources():
            matches = self._search.find_matches(content, is_text=source == "logs")
            results[source] = {"byte_count": len(content), "matches": sorted(matches)}
            if forms := sorted(form for owner, form in matches if owner == PLANTED):
                violations.append(Violation("leak", f"the {source} contains records as {forms}"))
            if forms := CONTROL_FORMS[source] - {x for owner, x in matches if owner == CONTROL}:
                violations.append(Violation("leak", f"the search of the {source} missed {forms}"))
        return results, violations

    def _iterate_sources(self) -> Iterator[tuple[str, bytes]]:
        state, frames = self._cluster.state, iterate_frames(self._cluster.state_directory)
        yield "sellers' traffic", b"".join(x.content for x in frames if x.is_incoming)
        yield "logs", b"".join(Path(x.log_file).read_bytes() for x in state.list_processes())
        yield "store", asyncio.run(_read_store(Path(state.get_process("exchange-0").config_file)))
        paths = (self._cluster.state_directory / "archive").rglob("[!.]*")
        yield "archive", b"".join(_read_object(path) for path in paths if path.is_file())


def _get_owner(seller_id: str) -> str:
    return CONTROL if seller_id == parties.CONTROL_ID else PLANTED


async def _read_store(config_file: Path) -> bytes:
    store = await open_store(load_store_config(config_file))
    try:
        async with aclosing(store.iterate_exported_documents("")) as documents:
            return b"".join([x.key.encode() + x.value async for x in documents])
    finally:
        await store.close()


def _read_object(path: Path) -> bytes:
    content = path.read_bytes()
    with suppress(zlib.error):
        return zlib.decompress(content)
    return content
