"""Column commitments and the zero-knowledge proofs of enrollment and possession.

The package does no I/O. Randomness, the noise sampler and the table are arguments. The protocol
is specified in docs/internals/audit-protocol.md.
"""
