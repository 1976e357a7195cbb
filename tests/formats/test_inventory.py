"""Every format has a version. The formats are found in the source, so a new one is included."""

import ast
import importlib
import re
from collections import Counter
from pathlib import Path

import msgspec
import pytest
from msgspec import inspect

import lattice_exchange
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

PACKAGE_DIRECTORY = Path(lattice_exchange.__file__).parent
UNKNOWN_VERSION = 999
RAW_DECODER_PATTERN = re.compile(
    r"(msgspec\.\w+\.(decode|Decoder)|(json|tomllib|pickle|marshal|bson)\.(loads?|decode\w*)"
    r"|np\.(load\w*|fromfile|memmap|lib\.format\.(open_memmap|read_array))|sqlite3\.connect)"
)
# The position of the type among the arguments of each function that checks versions.
CHECKED_READERS = {
    "decode_record": 1,
    "decode_document": 1,
    "decode_open_json": 1,
    "verify_document": 1,
    "verify_root_document": 1,
    "verify_unrevoked": 1,
    "read_config_file": 1,
    "get_object": 1,
    "update_object": 1,
    "decode": 0,
}

# The modules that decode without `decode_record` and how often, by the version that applies. Each
# comment names the test in which another version is refused.
RAW_DECODER_COUNTS = {
    # This file.
    "protocol.formats": 1,
    # After `decode_record` has checked the same bytes.
    "protocol.later_releases": 3,
    # The store, the backup and the seller's data directory: `test_unknown_versions.py`.
    "store.sqlite": 1,
    "store.sqlite_salvage": 1,
    "exchange.market.evidence": 1,
    "exchange.market.schemas": 1,
    "exchange.tasks.task_jobs": 1,
    "migrations.backup_file": 1,
    "migrations.seller.conversion": 2,
    "migrations.seller.directory": 1,
    "migrations.seller.format_1_index": 1,
    "migrations.seller.format_2": 2,
    "migrations.seller.format_3": 1,
    "seller.records.record_store": 3,
    "seller.records.segment_store": 1,
    "seller.state.database": 5,
    # The object servers' routes: `tests/objects/test_server_faults.py`.
    "objects.link": 3,
    "objects.server": 1,
    # What a supervisor has just read with `read_config_file`, passed to its child.
    "store.replication.object_server": 1,
    # An archive's commit: this file.
    "recovery.archive.runs": 2,
    # A signed document and a delivered model: `test_unknown_versions.py`.
    "cli.buyer": 2,
    "recovery.receipt_import": 1,
    "models.export": 1,
    # Class names and frequencies in the metadata of a user's file, which other tools write.
    "datasets.sources.arrow_sources": 1,
    "datasets.sources.periods": 1,
    "datasets.class_lists": 1,
    # The HTTP API: this file.
    "client.network.messages": 1,
    "client.network.quote_stream": 1,
    "datasets.name_lists": 1,
    "exchange.http.quote_stream": 1,
    "exchange.http.requests": 2,
    # The gateway's frames: `tests/protocol/test_seller_channel.py`.
    "exchange.gateway.relay_messages": 1,
    "protocol.gateway.seller_channel": 1,
    "protocol.gateway.seller_messages": 1,
    # Audit messages: `tests/audit/test_parsers.py`.
    "audit.encoding": 2,
    # Messages between supervisors: `tests/store/test_rejoin.py`.
    "store.replication.spool_transfer": 2,
    "store.replication.transport": 2,
    # No version: a pipe to a child process, a cache keyed by code or version, or package data.
    "embedding.checkpoint": 1,
    "exchange.market.peer_queries": 2,
    "exchange.placement.peers": 4,
    "exchange.workers.aligned_pickles": 2,
    "exchange.workers.worker_process": 2,
    "seller.node.worker": 1,
    "seller.worker_main": 1,
    "simulation.truth_cache": 3,
    "valuation.estimation.constants": 1,
    "valuation.simulation.constants": 1,
    # No version: a node's own logs, whose reader skips a line that it cannot decode.
    "exchange.traces.recorder": 1,
    # No version: temporary files that only their own process reads.
    "ledger.payment_verification": 2,
    "store.external_sort": 1,
    # No version of this project: a user's NumPy file.
    "datasets.sources.memory_arrays": 1,
    "datasets.score_files": 1,
}
# The records without a version that `decode_record` reads, and what has one in their place.
ENCLOSED_TYPES = {
    "Account": "the ledger's head",
    "BuyerActivity": "the ledger's head",
    "BuyerCredit": "the ledger's head",
    "ErrorResponse": "the HTTP API's path",
    "Listing": "the ledger's head",
    "CatalogueRow": "the ledger's head",
    "Outcome": "the ledger's head",
    "SellerPolicy": "the ledger's head",
    "Payment": "the ledger's head",
    "StatementLine": "the ledger's head",
    "WithdrawalWindow": "the ledger's head",
    "SignedDocument": "its payload",
}


def parse_modules():
    """Return the syntax tree of each module by its name within the package."""
    return {
        ".".join(path.relative_to(PACKAGE_DIRECTORY).with_suffix("").parts): ast.parse(
            path.read_text()
        )
        for path in sorted(PACKAGE_DIRECTORY.rglob("*.py"))
        if not path.name.startswith("__")
    }


def get_namespace(module_name):
    return vars(importlib.import_module(f"lattice_exchange.{module_name}"))


def get_callee_name(call):
    return ast.unparse(call.func).rpartition(".")[2]


def list_calls(tree):
    return [node for node in ast.walk(tree) if isinstance(node, ast.Call)]


def count_raw_decoders(tree):
    """Count the references to a decoder, less those that are passed to `decode_record`."""
    checked_nodes = {
        argument
        for call in list_calls(tree)
        if get_callee_name(call) == "decode_record"
        for argument in call.args
    }
    names = [
        ast.unparse(node)
        for node in ast.walk(tree)
        if isinstance(node, ast.Attribute) and node not in checked_nodes
    ]
    names += [
        f"{node.module}.{alias.name}"
        for node in ast.walk(tree)
        if isinstance(node, ast.ImportFrom)
        for alias in node.names
    ]
    return sum(bool(RAW_DECODER_PATTERN.fullmatch(name)) for name in names)


def list_read_types():
    """Return the structs that are named in a call of `CHECKED_READERS`."""
    read_types = set()
    for module_name, tree in parse_modules().items():
        namespace = get_namespace(module_name)
        for call in list_calls(tree):
            if (index := CHECKED_READERS.get(get_callee_name(call))) is not None:
                for argument in call.args[index : index + 1]:
                    read_types.update(list_named_structs(argument, namespace))
    return read_types


def list_named_structs(expression, namespace):
    def resolve_name(node):
        if isinstance(node, ast.Attribute):
            return getattr(resolve_name(node.value), node.attr, None)
        return namespace.get(node.id) if isinstance(node, ast.Name) else None

    return [value for value in map(resolve_name, ast.walk(expression)) if is_struct(value)]


def is_struct(value):
    return isinstance(value, msgspec.StructMeta)


def list_outermost_types():
    """Return every struct of the package, and every type of the HTTP API's responses."""
    values = [value for name in parse_modules() for value in get_namespace(name).values()]
    routes = [value for value in values if isinstance(value, api_routes.Route)]
    types = {*filter(is_struct, values), *(route.response_type for route in routes)}
    return list(filter(is_decodable, types))


def is_decodable(record_type):
    try:
        msgspec.msgpack.Decoder(record_type)
    except TypeError:
        return False
    return True


def iterate_later_values(info, ancestors=()):
    """For each version within `info`, yield a value in which only that version is present."""
    if isinstance(info, inspect.StructType) and info.cls not in ancestors:
        tag, ancestors = {info.tag_field: info.tag} if info.tag else {}, (*ancestors, info.cls)
        for field in info.fields:
            is_version = field.name == "format_version"
            values = (
                [UNKNOWN_VERSION] if is_version else iterate_later_values(field.type, ancestors)
            )
            for value in values:
                yield {**tag, field.encode_name: value}
    elif isinstance(info, inspect.CollectionType):
        yield from ([value] for value in iterate_later_values(info.item_type, ancestors))
    elif isinstance(info, inspect.DictType):
        yield from ({"key": value} for value in iterate_later_values(info.value_type, ancestors))
    elif isinstance(info, inspect.TupleType):
        for item_type in info.item_types:
            yield from ([value] for value in iterate_later_values(item_type, ancestors))
    elif isinstance(info, inspect.UnionType):
        for member in info.types:
            yield from iterate_later_values(member, ancestors)


def test_every_version_field_is_checked_at_any_depth():
    refused_count = 0
    for record_type in list_outermost_types():
        for value in iterate_later_values(inspect.type_info(record_type)):
            with pytest.raises(LatticeError, match=str(UNKNOWN_VERSION)) as raised:
                decode_record(msgspec.msgpack.encode(value), record_type)
            assert raised.value.code is ErrorCode.UNSUPPORTED_VERSION
            refused_count += 1

    assert refused_count > 50


def test_every_decoder_that_checks_no_version_is_accounted_for():
    counts = Counter({name: count_raw_decoders(tree) for name, tree in parse_modules().items()})

    assert dict(+counts) == RAW_DECODER_COUNTS


def test_every_record_has_a_version_or_an_enclosing_format():
    unversioned_names = {
        record_type.__name__
        for record_type in list_read_types()
        if "format_version" not in record_type.__struct_fields__
    }

    assert unversioned_names == ENCLOSED_TYPES.keys()


def test_every_route_has_the_version_in_its_path():
    paths = [item.path for item in vars(api_routes).values() if isinstance(item, api_routes.Route)]

    # Load balancers and Prometheus define the other three.
    assert {path.split("/")[1] for path in paths} == {"v1", "health", "ready", "metrics"}
