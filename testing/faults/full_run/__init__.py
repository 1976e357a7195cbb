"""A fault run with partitions, a restore, planted records and every feature. See ../README.md."""
