"""Delivered gain against quoted gain, over many purchases on a running cluster."""
