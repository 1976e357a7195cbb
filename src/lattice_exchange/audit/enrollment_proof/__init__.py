"""The proof that a sketch describes a committed table."""
