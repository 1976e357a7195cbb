"""Every migration of the store, in order."""

from lattice_exchange.migrations.store.buyer_stores import merge_buyer_stores
from lattice_exchange.migrations.store.credit import convert_payments_to_credit
from lattice_exchange.migrations.store.lineages import delete_lineage_documents
from lattice_exchange.migrations.store.migration import Migration
from lattice_exchange.migrations.store.model_files import convert_purchased_models
from lattice_exchange.migrations.store.task_objects import begin_task_conversion
from lattice_exchange.migrations.store.transfer_spellings import index_transfer_spellings
from lattice_exchange.store.base import Store


async def _replace_lineages_with_credit(store: Store) -> None:
    await convert_payments_to_credit(store)
    await delete_lineage_documents(store)


# A migration's number is its index plus one. Stores record that number, so only append,
# and raise `LATEST_CLUSTER_VERSION`.
MIGRATIONS: tuple[Migration, ...] = (
    Migration("credit", _replace_lineages_with_credit),
    Migration("transfer_spellings", index_transfer_spellings),
    Migration("model_files", convert_purchased_models),
    # These two convert nothing. Each one's version excludes the nodes of the release before it.
    Migration("release_0_5_0"),
    Migration("release_0_6_0"),
    Migration("buyer_stores", convert_with_config=merge_buyer_stores),
    Migration("task_objects", convert_with_config=begin_task_conversion),
)
