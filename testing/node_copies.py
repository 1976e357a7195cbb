"""Writes a node's `receipts/` as release 0.5.0 did while its archiver had stalled."""

import hashlib
from contextlib import suppress

import msgspec

from lattice_exchange.exchange.settlement.issued_documents import build_receipt
from lattice_exchange.exchange.settlement.model_objects import read_model
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.migrations.node_copies import copy_files
from lattice_exchange.migrations.node_copies.purchase_copies import KeyCopy, PurchaseCopy
from lattice_exchange.migrations.node_copies.receipt_copies import get_receipt_directory
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.signatures import hash_payload


def write_copy(directory, name, record):
    content = msgspec.msgpack.encode(record)
    write_private_file(directory / name, hashlib.sha256(content).digest() + content)


def copy_transfer(node, entry):
    write_copy(_prepare_directory(node), f"{entry.sequence}{copy_files.TRANSFER_SUFFIX}", entry)


async def copy_payment(node, payment):
    directory, payment_id = _prepare_directory(node), payment.payment_id
    if payment.status == "settled":
        purchases, model_file = PurchaseStore(node.store), None
        purchase = await purchases.get_purchase(payment_id)
        with suppress(LatticeError):
            model_file = await read_model(node.groups, payment_id, purchase.group_ids)
        digest = hash_payload(Quote, purchase.signed_quote.payload)
        copy = PurchaseCopy(
            purchase,
            model_file,
            delivered_at=payment.delivered_at if payment.is_released else None,
            endorsement=await node.signer.ring_store.find_endorsement(digest),
            root_public_key=node.signer.public_key,
        )
        suffix = copy_files.RELEASED_SUFFIX if payment.is_released else copy_files.SETTLED_SUFFIX
        write_copy(directory, payment_id + suffix, copy)
    write_copy(directory, payment_id + copy_files.KEY_SUFFIX, KeyCopy(payment.idempotency_key))
    receipt = node.signer.sign_document(build_receipt(payment))
    write_private_file(directory / f"{payment_id}.json", msgspec.json.encode(receipt))


def _prepare_directory(node):
    directory, name = get_receipt_directory(node.config.data_directory), copy_files._PROOF_NAME
    write_private_file(directory / name, node.derivation_secret.derive_secret(name))
    return directory
