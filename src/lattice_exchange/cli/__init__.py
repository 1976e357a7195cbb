"""The lattice command."""
