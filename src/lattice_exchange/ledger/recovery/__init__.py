"""Archiving of the stores, and their recovery from an archive."""
