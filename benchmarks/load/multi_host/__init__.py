"""A market on many hosts, which all run the same commands (docs/measurements/scaling.md)."""
