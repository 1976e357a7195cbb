"""The layout of a format fixture: the stored state of one small market, with throwaway keys."""

import math
import re
import shutil
import tarfile
from pathlib import Path

import bson
import msgspec
import pytest
from pymongo import MongoClient

from lattice_exchange.exchange.config import load_config
from lattice_exchange.migrations.backup_file import BackupFile
from lattice_exchange.simulation.cluster.state import read_state
from lattice_exchange.store.mongodb_store.client import REPLICA_SET_NAME, build_client_options
from testing.archives import open_backup

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
BUYER_ID = "b0000"
SELLER_ID = "s0000"
# From release 0.2.0: a seller with patient and record IDs, which has appended and erased.
CHANGED_SELLER_ID = "s0001"
ERASED_PATIENT_ID = "Mrn-000007"
ERASED_RECORD_ID = "Image-002500"
# From release 0.4.0: the buyer's named API keys. The first one has paid.
PAYING_KEY_NAME, REVOKED_KEY_NAME = "purchasing", "revoked"
# Replaces the directory of the original run in configuration files.
ROOT_PLACEHOLDER = "@ROOT@"
# These wrote a backup as one file, and a ledger without credit.
EARLY_RELEASES = ("0.1.0", "0.2.0", "0.3.0")
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in FIXTURE_DIRECTORY.glob("*.tar.xz"))
LATER_RELEASES = [release for release in RELEASES if release not in EARLY_RELEASES]


def select_releases(releases):
    """Return a mark that limits the fixture `paths` to `releases`."""
    archive_paths = [FIXTURE_DIRECTORY / f"{release}.tar.xz" for release in releases]
    return pytest.mark.parametrize("paths", archive_paths, ids=releases, indirect=True)


class Expectations(msgspec.Struct):
    """What the release that wrote the fixture answered, as JSON values.

    Attributes:
        ports: Every port that the configuration files name.
        answers: The results of `collect_answers`.
        spent_budget: The output of `lattice seller budget`.
        probabilities: The delivered model's output for `features`.
        changed_spent_budget: The same as `spent_budget`, for the changed seller.
        named_api_keys: The secret of each named key, by name.
    """

    ports: list[int]
    public_key: bytes
    journal_hash: str
    answers: dict[str, object]
    spent_budget: object
    features: list[list[float]]
    probabilities: list[list[float]]
    changed_spent_budget: object = None
    named_api_keys: dict[str, str] = {}


class FixturePaths:
    """The files of an unpacked fixture."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.market = root / "market"
        # A cluster on three replicas, without the replicas' disks and the node's cache.
        self.state = root / "state"
        self.seller_config = self.state / "sellers" / SELLER_ID / "config.toml"
        self.seller_data = self.seller_config.with_name("data")
        self.changed_seller_config = self.state / "sellers" / CHANGED_SELLER_ID / "config.toml"
        # The files that the changed seller added, in order. The last one is still buffered.
        self.exports = [root / "exports" / f"{index}.npz" for index in range(3)]
        # The replicas' database in the layout of `mongodump`: one BSON file for each collection.
        self.mongodb_dump = root / "mongodb"
        self.sqlite_store = root / "lattice.sqlite3"
        # A file until release 0.3.0, and then a directory.
        self.backup = root / "market.backup"
        self.quote = root / "quote.json"
        self.payment = root / "payment.json"
        self.model = root / "model.npz"
        # From release 0.4.0. The ring revokes the key that signed the quote and the receipt.
        self.key_ring = root / "key-ring.json"
        self.provenance = root / "provenance.json"
        self.expectations = root / "expectations.json"

    def list_config_files(self) -> list[Path]:
        return [*self.state.rglob("*.toml"), self.state / "cluster.json"]

    def replace_in_configs(self, replacements: dict[str, str]) -> None:
        """Replace each key of `replacements` in one pass, unless it is part of a longer word."""
        pattern = "|".join(rf"(?<!\w){re.escape(text)}(?!\w)" for text in replacements)
        for path in self.list_config_files():
            path.write_text(re.sub(pattern, lambda match: replacements[match[0]], path.read_text()))

    def iterate_backup_documents(self, prefix: str = ""):
        saved = BackupFile(self.backup) if self.backup.is_file() else open_backup(self.backup)
        return saved.iterate_documents(prefix)

    def connect_to_replicas(self) -> MongoClient:
        """Return a client with the certificate of the exchange node."""
        node = read_state(self.state).list_processes("exchange")[0]
        config = load_config(Path(node.config_file)).store
        options = build_client_options(config.tls)
        return MongoClient(list(config.addresses), replicaSet=REPLICA_SET_NAME, **options)

    def dump_database(self, database_name: str) -> None:
        directory = self.mongodb_dump / database_name
        directory.mkdir(parents=True)
        with self.connect_to_replicas() as client:
            for name in client[database_name].list_collection_names():
                rows = client[database_name][name].find().sort("_id")
                (directory / f"{name}.bson").write_bytes(b"".join(map(bson.encode, rows)))

    def load_database_dump(self) -> None:
        with self.connect_to_replicas() as client:
            for path in self.mongodb_dump.glob("*/*.bson"):
                collection = client[path.parent.name][path.stem]
                collection.delete_many({})
                collection.insert_many(bson.decode_all(path.read_bytes()))


def collect_answers(cluster) -> dict[str, object]:
    """Return the API's answers that depend only on stored state, and never on the date."""
    with cluster.create_client(BUYER_ID) as buyer, cluster.create_operator_client() as operator:
        payments = list(buyer.iterate_payments())
        parties = operator.list_parties()
        answers = {
            "schema": buyer.get_schema(),
            "settings": operator.get_settings(),
            "parties": parties,
            "actions": list(operator.iterate_actions()),
            "accounts": [operator.get_account(party.party_id) for party in parties],
            "statements": [list(operator.iterate_statement(party.party_id)) for party in parties],
            "payments": payments,
            "credits": buyer.get_credits(),
            "events": [item for item in buyer.iterate_events() if item.payment_id],
            "quotes": [buyer.get_quote(payment.quote_id).signed for payment in payments],
            "deliveries": [
                buyer.get_delivery(item) for item in payments if item.status == "settled"
            ],
        }
    return msgspec.json.decode(msgspec.json.encode(answers))


def pack_fixture(paths: FixturePaths, archive_path: Path) -> None:
    def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
        return member.replace(uid=0, gid=0, uname="", gname="", deep=False)

    paths.replace_in_configs({str(paths.root): ROOT_PLACEHOLDER})
    archive_path.parent.mkdir(exist_ok=True)
    with tarfile.open(archive_path, "w:xz", preset=9) as archive:
        archive.add(paths.root, ".", filter=remove_owner)


def unpack_fixture(archive_path: Path, root: Path) -> FixturePaths:
    shutil.unpack_archive(archive_path, root, filter="data")
    paths = FixturePaths(root)
    paths.replace_in_configs({ROOT_PLACEHOLDER: str(root)})
    return paths


def assert_fields_preserved(
    original: object, current: object, location: str, tolerance: float = 0.0
) -> None:
    """Require that `current` has every value of `original`. A later release may add fields."""
    if isinstance(original, dict):
        for name, value in original.items():
            assert name in current, f"{location} has lost the field {name!r}"
            assert_fields_preserved(value, current[name], f"{location}.{name}", tolerance)
    elif isinstance(original, list):
        assert len(current) == len(original), location
        for index, value in enumerate(original):
            assert_fields_preserved(value, current[index], f"{location}[{index}]", tolerance)
    elif isinstance(original, float):
        assert math.isclose(current, original, rel_tol=tolerance), location
    else:
        assert current == original, location
