"""Moves the delivered models of releases up to 0.5.0 from the store into encrypted groups."""

import structlog

from lattice_exchange.exchange.settlement.model_objects import write_model
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.migrations.store.damage import suppress_damage
from lattice_exchange.store.base import DamagedStoreError, Document
from lattice_exchange.store.blobs import MANIFEST_PREFIX, find_intact_blob, list_chunk_keys
from lattice_exchange.store.groups.group_store import GroupStore

# It is followed by a payment's ID and the model's digest.
_MODEL_PREFIX = f"{MANIFEST_PREFIX}purchased-model/"


async def convert_models(groups: GroupStore) -> bool:
    """Convert and delete each blob. Return False if damage has left one for a later call."""
    is_complete = True
    async for manifest in groups.store.iterate_exported_documents(_MODEL_PREFIX):
        is_converted = False
        with suppress_damage():
            await _convert_model(groups, manifest)
            is_converted = True
        if not is_converted:
            structlog.get_logger().error("model_not_converted", key=manifest.key)
            is_complete = False
    return is_complete


async def _convert_model(groups: GroupStore, manifest: Document) -> None:
    """A blob that its purchase does not name is of a build that did not finish."""
    store, purchases = groups.store, PurchaseStore(groups.store)
    payment_id, _, digest = manifest.key.removeprefix(_MODEL_PREFIX).partition("/")

    def select_unconverted(purchase: Purchase | None) -> Purchase | None:
        is_selected = purchase and purchase.model_sha256 == digest and not purchase.group_ids
        return purchase if is_selected else None

    if (stored := await purchases.find_purchase(payment_id)) is None:
        return  # A verification reports the purchase, which a repair may need the blob for.
    if purchase := select_unconverted(stored):
        blob_key = manifest.key.removeprefix(MANIFEST_PREFIX)
        if (model_file := await find_intact_blob(store, blob_key)) is None:
            raise DamagedStoreError(f"it lacks an intact value of {manifest.key}")
        model = await write_model(groups, purchase.decode_quote().buyer_id, model_file)
        await purchases.update_with_model(payment_id, select_unconverted, model)
    await store.write_documents(deletes=[manifest.key, *list_chunk_keys(manifest)])
