from testing.stores import anyio_backend, other_store, replica_set, store, store_config

__all__ = ["anyio_backend", "other_store", "replica_set", "store", "store_config"]
