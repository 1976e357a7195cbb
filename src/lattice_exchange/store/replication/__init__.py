"""Supervised MongoDB replicas that rejoin safely. See docs/replication.md."""
