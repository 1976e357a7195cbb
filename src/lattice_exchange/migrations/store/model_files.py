"""Converts the purchased models of release 0.1.0 to the files that buyers download."""

import asyncio
import hashlib
from contextlib import suppress

import msgspec

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market.schemas import SCHEMA_KEY
from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.models import export
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import Architecture, split_layers
from lattice_exchange.store.base import DamagedStoreError, Store
from lattice_exchange.store.blobs import put_blob
from lattice_exchange.valuation.pilots.coordinator import decode_parameters

_MODEL_PREFIX = "purchased-model/"


class PurchasedModel(msgspec.Struct, frozen=True):
    """A model as release 0.1.0 stored it: float32 parameters on the transformed features."""

    architecture: Architecture
    parameters: bytes
    format_version: int = 1

    def encode_model_file(self, schema: Schema) -> bytes:
        """Convert to the format of `models.export`, in which models are now stored."""
        layers = export.fold_transform(
            split_layers(decode_parameters(self.parameters), self.architecture),
            schema.transform.mean,
            get_input_scale(schema.dimension) * schema.transform.projection,
        )
        model = export.ExportedModel(schema.class_names, tuple(layers), schema.feature_names)
        return export.encode_model(model)


async def convert_purchased_models(store: Store) -> None:
    """Give each delivered purchase its model file. Damage must not prevent the upgrade."""
    async for document in store.iterate_exported_documents(_MODEL_PREFIX):
        if not document.is_damaged:
            with suppress(DamagedStoreError, ValueError):
                await _convert_model(store, document.key, document.decode(PurchasedModel))


async def _convert_model(store: Store, key: str, model: PurchasedModel) -> None:
    purchase_key = f"purchase/{key.removeprefix(_MODEL_PREFIX)}"
    document = await store.get_document(purchase_key)
    if document is None or (schema := await store.get_object(SCHEMA_KEY, Schema)) is None:
        return
    purchase = document.decode(Purchase)
    # Without a result, its delivery builds the model again.
    if purchase.result is not None and purchase.model_sha256 is None:
        model_file = await asyncio.to_thread(model.encode_model_file, schema)
        digest = hashlib.sha256(model_file).hexdigest()
        await put_blob(store, f"{key}/{digest}", model_file)
        value = msgspec.msgpack.encode(msgspec.structs.replace(purchase, model_sha256=digest))
        if not await store.compare_and_swap(purchase_key, document.revision, value):
            return await _convert_model(store, key, model)
    await store.delete_document(key)
