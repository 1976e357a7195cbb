"""An exchange node of an imagined next release, which changes a stored format and the protocol.

Run it as `python -m testing.faults.next_release_node CONFIG`. It follows "Changing a format" in
docs/reference/formats.md. Format 2 of a purchase has `quote` instead of `signed_quote`, and
this release refuses it. Every write adds the field `written_by`, which this release does not know.
"""

import runpy

import msgspec

from lattice_exchange.exchange import cluster_version
from lattice_exchange.exchange.wiring import lifecycle
from lattice_exchange.exchange.wiring.node import ExchangeNode
from lattice_exchange.migrations.store import runner
from lattice_exchange.migrations.store.migration import Migration
from lattice_exchange.protocol.gateway import seller_handshake
from lattice_exchange.store.base import Document, Store

NEXT_VERSION = cluster_version.LATEST_CLUSTER_VERSION + 1
PURCHASE_PREFIX = "purchase/"


def encode_purchase(value: bytes, *, is_finalized: bool) -> bytes:
    """Return the purchase `value`, of either format, in the format of the cluster version."""
    fields = msgspec.msgpack.decode(value) | {"written_by": "next release"}
    quote = fields.pop("quote", None) or fields["signed_quote"]
    fields.pop("signed_quote", None)
    if is_finalized:
        return msgspec.msgpack.encode(fields | {"quote": quote, "format_version": 2})
    return msgspec.msgpack.encode(fields | {"signed_quote": quote, "format_version": 1})


async def convert_purchases(store: Store) -> None:
    """Rewrite every purchase, which converts it, unless a node rewrites it first."""
    async for stored in store.iterate_documents(PURCHASE_PREFIX):
        await store.compare_and_swap(
            stored.key, stored.revision, stored.value, expires_at=stored.expires_at
        )


def install_purchase_format(node: ExchangeNode) -> None:
    """Make the node read both formats, and write the one of its cluster version."""
    store = node.store
    get_many, write_documents = store.get_many, store.write_documents

    def convert_value(item, *, is_finalized):
        if not item.key.startswith(PURCHASE_PREFIX):
            return item
        value = encode_purchase(item.value, is_finalized=is_finalized)
        changes = {"checksum": ""} if isinstance(item, Document) else {}
        return msgspec.structs.replace(item, value=value, **changes)

    async def read_both_formats(*arguments, **options):
        documents = await get_many(*arguments, **options)
        return {key: convert_value(item, is_finalized=False) for key, item in documents.items()}

    async def write_current_format(puts=(), *arguments, **options):
        is_finalized = node.cluster_version.value >= NEXT_VERSION
        puts = [convert_value(put, is_finalized=is_finalized) for put in puts]
        return await write_documents(puts, *arguments, **options)

    store.get_many, store.write_documents = read_both_formats, write_current_format


class NextReleaseNode(ExchangeNode):
    """A node with the next format of purchases."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        install_purchase_format(self)


if __name__ == "__main__":
    cluster_version.LATEST_CLUSTER_VERSION = NEXT_VERSION
    runner.MIGRATIONS += (Migration("purchases", convert_purchases, is_online=True),)
    seller_handshake.PROTOCOL_VERSION += 1
    lifecycle.ExchangeNode = NextReleaseNode
    runpy.run_module("lattice_exchange.exchange", run_name="__main__")
