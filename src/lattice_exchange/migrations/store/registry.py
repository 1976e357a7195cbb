"""Every migration of the stores, in order."""

from lattice_exchange.migrations.store.migration import Migration

# A migration's number is its index plus one. Stores record that number, so only append.
MIGRATIONS: tuple[Migration, ...] = ()
