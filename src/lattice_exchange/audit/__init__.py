"""Column commitments and zero-knowledge audits."""
