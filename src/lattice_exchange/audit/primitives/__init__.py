"""Curve arithmetic, commitments and the general proofs from which the audits are built."""
