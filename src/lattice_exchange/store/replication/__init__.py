"""Supervised MongoDB replicas that rejoin safely. See docs/operating/replication.md."""
