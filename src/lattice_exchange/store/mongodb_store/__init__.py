"""The client side of the replicated store. `replication` runs its servers."""
