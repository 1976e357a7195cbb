"""Every migration of the stores, in order."""

from lattice_exchange.migrations.store.credit import convert_payments_to_credit
from lattice_exchange.migrations.store.lineages import delete_lineage_documents
from lattice_exchange.migrations.store.migration import Migration
from lattice_exchange.migrations.store.model_files import convert_purchased_models
from lattice_exchange.migrations.store.transfer_spellings import index_transfer_spellings

# A migration's number is its index plus one. Stores record that number, so only append,
# and raise `LATEST_CLUSTER_VERSION`.
MIGRATIONS: tuple[Migration, ...] = (
    Migration("credit", convert_payments_to_credit, delete_lineage_documents),
    Migration("transfer_spellings", convert_market_store=index_transfer_spellings),
    Migration("model_files", convert_market_store=convert_purchased_models),
    # These convert nothing. Each one's version excludes the nodes of the release before it.
    Migration("release_0_5_0"),
    Migration("release_0_6_0"),
)
