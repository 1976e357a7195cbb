"""A market that spans many machines. Every host runs the same commands (docs/scaling.md)."""
