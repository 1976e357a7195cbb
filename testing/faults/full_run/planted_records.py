"""Looks for every seller's records in all that has left the sellers' nodes."""

import asyncio
import re
import zlib
from collections.abc import Iterator, Sequence
from contextlib import aclosing, closing, suppress
from pathlib import Path

import numpy as np

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.signing.key_files import load_storage_key
from lattice_exchange.objects.base import ObjectNotFoundError
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.volume import Volume
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.store.config import load_store_config, open_store
from lattice_exchange.store.groups.encryption import StorageKey, parse_label
from lattice_exchange.store.groups.records import KEY_PREFIX, OBJECT_PREFIX, parse_group_id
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
# A chunk's hash as a MessagePack string.
_HASH_PATTERN = re.compile(rb"\xd9\x40([0-9a-f]{64})")


class PlantedRecords:
    """Call `add_stored_records` before and after the run, because erased rows are overwritten."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._search = RecordSearch()
        self._traces: list[bytes] = []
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

    def save_traces(self) -> None:
        """Keep the traces that the nodes' disks hold now, because a restore deletes those disks."""
        paths = self._cluster.state_directory.glob("exchanges/*/data/**/requests/*.jsonl*")
        self._traces += [path.read_bytes() for path in paths]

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
        self.save_traces()
        logs = [Path(record.log_file).read_bytes() for record in state.list_processes()]
        yield "logs", b"".join(logs + self._traces)
        config_file = Path(state.get_process("exchange-0").config_file)
        key, owner_ids = load_storage_key(load_config(config_file)), list(state.buyer_api_keys)
        directories = [Path(x.data_directory, "objects") for x in state.list_processes("replica")]
        objects = decrypt_objects(directories, key, owner_ids)
        yield "store", b"".join([asyncio.run(_read_store(config_file)), *objects])
        archive_directory = self._cluster.state_directory / "archive"
        objects = decrypt_objects([archive_directory], key, owner_ids)
        paths = filter(Path.is_file, archive_directory.rglob("[!.]*"))
        yield "archive", b"".join([*map(_read_object, paths), *objects])


def decrypt_objects(
    directories: Sequence[Path], storage_key: StorageKey, owner_ids: Sequence[str]
) -> list[bytes]:
    """Return the plaintext of each object in `directories` that `storage_key` can decrypt.

    A chunk also needs its hash, which only a task's request has.
    """
    contents, plaintexts = {}, {}
    for directory in directories:
        volume = Volume(DirectoryBackend(directory), max_reserve_bytes=0)
        for name in volume.list_names(""):
            with suppress(ObjectNotFoundError):  # It was deleted after the listing.
                contents[name] = volume.read_content(name)
    keys = {
        parse_group_id(name): storage_key.unwrap_group_key(parse_group_id(name), contents[name])
        for name in contents
        if name.startswith(KEY_PREFIX)
    }
    names = {x for x in contents if x.startswith(OBJECT_PREFIX) and parse_group_id(x) in keys}

    def decrypt_contents(secrets_by_label: dict[str, str]) -> None:
        for name in names - plaintexts.keys():
            key, secret = keys[parse_group_id(name)], secrets_by_label.get(parse_label(name), "")
            with suppress(LatticeError):
                plaintexts[name] = key.decrypt_object(name, contents[name], secret)

    decrypt_contents({})
    hashes = {x.decode() for text in plaintexts.values() for x in _HASH_PATTERN.findall(text)}
    decrypt_contents({storage_key.derive_label(x, y): y for x in owner_ids for y in hashes})
    return list(plaintexts.values())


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
