"""Compares sets of private releases at one budget. See journal/release-designs.md."""
