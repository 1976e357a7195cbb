"""Supervised MongoDB replicas that rejoin safely. See docs/internals/replicas.md."""
